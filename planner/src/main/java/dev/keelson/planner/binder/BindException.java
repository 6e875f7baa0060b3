package dev.keelson.planner.binder;

import dev.keelson.columnar.ErrorCode;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;

/** An error at a position in the text of a query. */
public final class BindException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode errorCode;
  private final SqlParserPos position;

  BindException(ErrorCode errorCode, SqlParserPos position, String reason) {
    super(reason);
    this.errorCode = errorCode;
    this.position = position;
  }

  /** Creates the error for invalid SQL at {@code node}. */
  BindException(SqlNode node, String reason) {
    this(ErrorCode.INVALID_SQL, node.getParserPosition(), reason);
  }

  static BindException createUnsupported(SqlNode node, String feature) {
    return new BindException(
        ErrorCode.UNSUPPORTED, node.getParserPosition(), feature + " is not supported");
  }

  public ErrorCode getErrorCode() {
    return errorCode;
  }

  public SqlParserPos getPosition() {
    return position;
  }
}
