package dev.keelson.planner;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import org.jspecify.annotations.Nullable;

/** An error at a position in a script. The message starts with that position. */
public final class SqlException extends KeelsonException {
  private static final long serialVersionUID = 1;

  private final String reason;

  /** Creates an error at {@code line} and {@code column}, which both start at 1. */
  public SqlException(
      ErrorCode errorCode, int line, int column, String reason, @Nullable Throwable cause) {
    super(errorCode, "line %d, column %d: %s".formatted(line, column, reason), cause);
    this.reason = reason;
  }

  /** Returns the message without the position. */
  public String getReason() {
    return reason;
  }
}
