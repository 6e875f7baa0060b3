package dev.keelson.planner.sql;

import java.util.Locale;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.util.SqlBasicVisitor;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites {@code f(x) FILTER (WHERE c) OVER w}, which Calcite parses but refuses, to {@code f(CASE
 * WHEN c THEN x END) OVER w}, for the functions that ignore NULL.
 */
final class WindowFilterSyntax extends SqlBasicVisitor<@Nullable Void> {
  private static final Set<String> NULL_IGNORING_NAMES =
      Set.of("COUNT", "SUM", "AVG", "MIN", "MAX", "BOOL_AND", "BOOL_OR");

  private WindowFilterSyntax() {}

  static void rewriteFilters(SqlNode query) {
    query.accept(new WindowFilterSyntax());
  }

  @Override
  public @Nullable Void visit(SqlCall call) {
    if (call.getKind() == SqlKind.OVER
        && call.operand(0) instanceof SqlCall filter
        && filter.getKind() == SqlKind.FILTER
        && filter.operand(0) instanceof SqlCall function
        && function.operandCount() == 1
        && NULL_IGNORING_NAMES.contains(
            function.getOperator().getName().toUpperCase(Locale.ROOT))) {
      SqlParserPos position = filter.getParserPosition();
      boolean isStar =
          function.operand(0) instanceof SqlIdentifier identifier && identifier.isStar();
      SqlNode value = isStar ? SqlLiteral.createBoolean(true, position) : function.operand(0);
      SqlNode condition = filter.operand(1);
      function.setOperand(
          0,
          SqlCase.createSwitched(
              position, null, SqlNodeList.of(condition), SqlNodeList.of(value), null));
      call.setOperand(0, function);
    }
    return super.visit(call);
  }
}
