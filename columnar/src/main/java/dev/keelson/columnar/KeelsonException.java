package dev.keelson.columnar;

import org.jspecify.annotations.Nullable;

/** A failure whose message is shown to the user as is, so it must not contain a secret. */
public class KeelsonException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode errorCode;

  public KeelsonException(ErrorCode errorCode, String message) {
    this(errorCode, message, null);
  }

  public KeelsonException(ErrorCode errorCode, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.errorCode = errorCode;
  }

  public ErrorCode getErrorCode() {
    return errorCode;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
