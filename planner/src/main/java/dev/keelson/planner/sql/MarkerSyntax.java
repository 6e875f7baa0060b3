package dev.keelson.planner.sql;

import dev.keelson.planner.script.QueryText;
import java.util.Set;
import java.util.TreeSet;
import org.apache.calcite.sql.SqlBasicCall;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.util.SqlBasicVisitor;
import org.jspecify.annotations.Nullable;

/** Completes the syntax that {@link QueryText} passes through Calcite's parser as a marker. */
final class MarkerSyntax extends SqlBasicVisitor<@Nullable Void> {
  private final Set<String> aggregateNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final SqlOperatorTable operators;

  private MarkerSyntax(SqlOperatorTable operators) {
    this.operators = operators;
  }

  static void rewriteMarkers(SqlNode query, SqlOperatorTable operators) {
    query.accept(new MarkerSyntax(operators));
  }

  @Override
  public @Nullable Void visit(SqlCall call) {
    if (call instanceof SqlBasicCall product && call.getKind() == SqlKind.TIMES) {
      rewriteOperator(product, QueryText.TIME_ZONE_MARKER, "AT_TIME_ZONE");
      rewriteOperator(product, QueryText.DIV_MARKER, "DIV");
    }
    SqlNodeList keys = call instanceof SqlSelect select ? select.getGroup() : null;
    if (call instanceof SqlSelect select
        && keys != null
        && keys.size() == 1
        && isMarker(keys.getFirst(), QueryText.ALL_KEYS_MARKER)) {
      select.setGroupBy(listKeyOrdinals(select.getSelectList(), keys.getParserPosition()));
    }
    return super.visit(call);
  }

  private static boolean isMarker(SqlNode node, String marker) {
    return node instanceof SqlCharStringLiteral literal && marker.equals(literal.toValue());
  }

  /** Rewrites {@code left * marker * right} to {@code functionName(left, right)}. */
  private static void rewriteOperator(SqlBasicCall product, String marker, String functionName) {
    if (product.operand(0) instanceof SqlCall left
        && left.getKind() == SqlKind.TIMES
        && isMarker(left.operand(1), marker)) {
      product.setOperand(0, left.operand(0));
      product.setOperator(
          new SqlUnresolvedFunction(
              new SqlIdentifier(functionName, product.getParserPosition()),
              null,
              null,
              null,
              null,
              SqlFunctionCategory.USER_DEFINED_FUNCTION));
    }
  }

  /** Returns the positions of the outputs that contain no aggregate or window function. */
  private SqlNodeList listKeyOrdinals(SqlNodeList outputs, SqlParserPos position) {
    operators.getOperatorList().stream()
        .filter(SqlOperator::isAggregator)
        .forEach(operator -> aggregateNames.add(operator.getName()));
    SqlNodeList ordinals = new SqlNodeList(position);
    for (int index = 0; index < outputs.size(); index++) {
      if (!hasAggregate(outputs.get(index))) {
        ordinals.add(SqlLiteral.createExactNumeric(String.valueOf(index + 1), position));
      }
    }
    return ordinals;
  }

  private boolean hasAggregate(@Nullable SqlNode node) {
    return switch (node) {
      case SqlNodeList list -> list.stream().anyMatch(this::hasAggregate);
      case SqlCall call when !call.isA(SqlKind.QUERY) ->
          aggregateNames.contains(call.getOperator().getName())
              || call.getOperandList().stream().anyMatch(this::hasAggregate);
      case null, default -> false;
    };
  }
}
