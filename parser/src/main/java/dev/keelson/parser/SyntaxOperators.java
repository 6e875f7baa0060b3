package dev.keelson.parser;

import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlInternalOperator;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSpecialOperator;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;

/** The operators of the syntax tree nodes that Calcite lacks. */
public final class SyntaxOperators {
  /** The only key of {@code GROUP BY ALL}. It has no operands. */
  public static final SqlOperator GROUP_BY_ALL = new SqlInternalOperator("ALL", SqlKind.OTHER);

  /** The offset of a GROUPS frame. Its operand counts peer groups instead of rows. */
  public static final SqlOperator PEER_GROUPS =
      new SqlInternalOperator("PEER_GROUPS", SqlKind.OTHER);

  /** Spark's form of UNNEST, in which an element that is a ROW stays one column. */
  public static final SqlOperator EXPLODE = new SqlInternalOperator("EXPLODE", SqlKind.UNNEST);

  /**
   * EXTRACT(DAYOFWEEK FROM value). Its operands are the unit DOW, which Calcite makes of that name,
   * and the value.
   */
  public static final SqlOperator EXTRACT_DAY_OF_WEEK =
      new SqlSpecialOperator("$extract_day_of_week", SqlKind.OTHER);

  /**
   * An earlier version of a table. Its operands are the table's name, and the version's number as a
   * string.
   */
  public static final SqlOperator VERSION_AS_OF =
      new SqlInternalOperator("FOR VERSION AS OF", SqlKind.SNAPSHOT);

  /** Like {@link #VERSION_AS_OF}, with the text of a timestamp. */
  public static final SqlOperator TIMESTAMP_AS_OF =
      new SqlInternalOperator("FOR TIMESTAMP AS OF", SqlKind.SNAPSHOT);

  /** The right input of a temporal join. Its operands are the table's name and the time. */
  public static final SqlOperator SYSTEM_TIME_AS_OF =
      new SqlInternalOperator("FOR SYSTEM_TIME AS OF", SqlKind.SNAPSHOT);

  private SyntaxOperators() {}

  /** Returns a function that the validator resolves by its name. */
  public static SqlOperator createFunction(String name, SqlParserPos position) {
    return new SqlUnresolvedFunction(
        new SqlIdentifier(name, position),
        null,
        null,
        null,
        null,
        SqlFunctionCategory.USER_DEFINED_FUNCTION);
  }

  public static SqlOperator getComparison(SqlKind kind) {
    return switch (kind) {
      case EQUALS -> SqlStdOperatorTable.EQUALS;
      case NOT_EQUALS -> SqlStdOperatorTable.NOT_EQUALS;
      case LESS_THAN -> SqlStdOperatorTable.LESS_THAN;
      case LESS_THAN_OR_EQUAL -> SqlStdOperatorTable.LESS_THAN_OR_EQUAL;
      case GREATER_THAN -> SqlStdOperatorTable.GREATER_THAN;
      case GREATER_THAN_OR_EQUAL -> SqlStdOperatorTable.GREATER_THAN_OR_EQUAL;
      default -> throw new IllegalArgumentException("kind is " + kind + "; expected a comparison");
    };
  }
}
