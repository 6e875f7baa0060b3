package dev.keelson.planner.script;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.SqlException;
import org.jspecify.annotations.Nullable;

/** A query that starts at {@code line} and {@code column} of its script. */
public record QueryText(String sql, int line, int column) {
  /** Returns an error at a position within the query, or at its start if that position is 0. */
  public SqlException createError(
      ErrorCode errorCode,
      int queryLine,
      int queryColumn,
      String reason,
      @Nullable Throwable cause) {
    return queryLine <= 1
        ? new SqlException(errorCode, line, column + Math.max(0, queryColumn - 1), reason, cause)
        : new SqlException(errorCode, line + queryLine - 1, queryColumn, reason, cause);
  }
}
