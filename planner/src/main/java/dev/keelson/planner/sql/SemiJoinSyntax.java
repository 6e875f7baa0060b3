package dev.keelson.planner.sql;

import java.util.List;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.util.SqlBasicVisitor;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites Spark's {@code LEFT SEMI JOIN} and {@code LEFT ANTI JOIN}, which Calcite parses but
 * cannot convert, to {@code [NOT] EXISTS}. The validator refuses the forms that remain.
 */
final class SemiJoinSyntax extends SqlBasicVisitor<@Nullable Void> {
  private SemiJoinSyntax() {}

  static void rewriteJoins(SqlNode query) {
    query.accept(new SemiJoinSyntax());
  }

  @Override
  public @Nullable Void visit(SqlCall call) {
    if (call instanceof SqlSelect select && select.getFrom() instanceof SqlJoin join) {
      select.setFrom(moveToWhere(join, select));
    }
    return super.visit(call);
  }

  /** A filter on the left input of a join can move above it, unless the join pads that input. */
  private static SqlNode moveToWhere(SqlNode from, SqlSelect select) {
    if (!(from instanceof SqlJoin join) || join.getJoinType().generatesNullsOnLeft()) {
      return from;
    }
    join.setLeft(moveToWhere(join.getLeft(), select));
    boolean isAnti = join.getJoinType() == JoinType.LEFT_ANTI_JOIN;
    if ((!isAnti && join.getJoinType() != JoinType.LEFT_SEMI_JOIN)
        || join.getConditionType() != JoinConditionType.ON) {
      return join;
    }
    SqlParserPos position = join.getParserPosition();
    SqlNodeList outputs =
        new SqlNodeList(List.of(SqlLiteral.createBoolean(true, position)), position);
    SqlNode matches =
        new SqlSelect(
            position,
            null,
            outputs,
            join.getRight(),
            join.getCondition(),
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null);
    SqlNode exists = SqlStdOperatorTable.EXISTS.createCall(position, matches);
    select.setWhere(
        SqlUtil.andExpressions(
            select.getWhere(),
            isAnti ? SqlStdOperatorTable.NOT.createCall(position, exists) : exists));
    return join.getLeft();
  }
}
