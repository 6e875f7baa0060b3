package dev.keelson.execution.expression.function.kernel;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import org.jspecify.annotations.Nullable;

/**
 * A function's arguments are valid, but exceed one of its limits. TRY does not turn that into NULL.
 */
public final class FunctionLimitException extends KeelsonException {
  private static final long serialVersionUID = 1;

  public FunctionLimitException(String message, @Nullable Throwable cause) {
    super(ErrorCode.INVALID_ARGUMENT, message, cause);
  }
}
