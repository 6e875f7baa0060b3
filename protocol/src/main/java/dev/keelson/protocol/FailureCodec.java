package dev.keelson.protocol;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.plan.Failure;
import java.io.PrintWriter;
import java.io.StringWriter;

/** Converts errors to and from their wire form. */
public final class FailureCodec {
  private static final int MAX_TEXT_LENGTH = 16_384;

  private FailureCodec() {}

  public static Failure createFailure(ErrorCode code, String message) {
    return Failure.newBuilder().setCode(code.name()).setMessage(truncateText(message)).build();
  }

  public static Failure encodeFailure(Throwable error) {
    Failure failure =
        switch (error) {
          case KeelsonException known -> createFailure(known.getErrorCode(), known.getMessage());
          case OutOfMemoryError _ -> createFailure(ErrorCode.OUT_OF_MEMORY, error.toString());
          default -> createFailure(ErrorCode.INTERNAL_ERROR, error.toString());
        };
    StringWriter stackTrace = new StringWriter();
    error.printStackTrace(new PrintWriter(stackTrace));
    return failure.toBuilder().setStackTrace(truncateText(stackTrace.toString())).build();
  }

  /** Returns {@link ErrorCode#INTERNAL_ERROR} for a code that a later version added. */
  public static ErrorCode getErrorCode(Failure failure) {
    for (ErrorCode code : ErrorCode.values()) {
      if (code.name().equals(failure.getCode())) {
        return code;
      }
    }
    return ErrorCode.INTERNAL_ERROR;
  }

  private static String truncateText(String text) {
    return text.length() <= MAX_TEXT_LENGTH ? text : text.substring(0, MAX_TEXT_LENGTH) + "...";
  }
}
