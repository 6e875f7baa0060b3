package dev.keelson.planner.binder;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.parser.SyntaxOperators;
import dev.keelson.planner.logical.IndexedList;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.relational.BoundRelation;
import dev.keelson.planner.relational.Operation;
import dev.keelson.planner.relational.RexNodes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.util.ImmutableBitSet;

/** The keys and grouping sets of one SELECT, and the expressions over its groups. */
final class Grouping {
  private static final int MAX_GROUPING_SET_COUNT = 4096;

  private final BoundRelation input;
  private final List<Column> outputs;
  private final ExpressionBinder expressions;
  private final List<RexNode> keys = new ArrayList<>();
  private final List<RexCall> calls = new IndexedList<>(List.of());
  private final List<ImmutableBitSet> groupingSets;

  /** Binds the elements of GROUP BY. Without any, all rows form one group. */
  Grouping(BoundRelation input, List<SqlNode> elements, Scope scope, List<Column> outputs) {
    this.input = input;
    this.outputs = outputs;
    this.expressions = new ExpressionBinder(scope.addAliases(outputs, _ -> true));
    this.groupingSets =
        ImmutableBitSet.ORDERING.sortedCopy(multiplyElements(elements, this::bindElement));
  }

  /** Returns every union that takes one set from each element. */
  private static List<ImmutableBitSet> multiplyElements(
      List<SqlNode> elements, Function<SqlNode, List<ImmutableBitSet>> listSets) {
    List<ImmutableBitSet> products = List.of(ImmutableBitSet.of());
    for (SqlNode element : elements) {
      List<ImmutableBitSet> factors = listSets.apply(element);
      if ((long) products.size() * factors.size() > MAX_GROUPING_SET_COUNT) {
        throw new BindException(
            ErrorCode.LIMIT_EXCEEDED,
            element.getParserPosition(),
            "The query has too many grouping sets; expected at most %d"
                .formatted(MAX_GROUPING_SET_COUNT));
      }
      products =
          products.stream().flatMap(product -> factors.stream().map(product::union)).toList();
    }
    return products;
  }

  private List<ImmutableBitSet> bindElement(SqlNode element) {
    List<SqlNode> operands = element instanceof SqlCall call ? call.getOperandList() : List.of();
    return switch (element.getKind()) {
      case GROUP_BY_DISTINCT ->
          multiplyElements(operands, this::bindElement).stream().distinct().toList();
      case GROUPING_SETS ->
          operands.stream().flatMap(operand -> bindElement(operand).stream()).toList();
      case CUBE ->
          multiplyElements(operands, operand -> List.of(bindKeys(operand), ImmutableBitSet.of()));
      case ROLLUP -> {
        List<ImmutableBitSet> prefixes = new ArrayList<>(List.of(ImmutableBitSet.of()));
        operands.forEach(operand -> prefixes.add(prefixes.getLast().union(bindKeys(operand))));
        yield prefixes;
      }
      default -> List.of(bindKeys(element));
    };
  }

  /** Binds one key, a list of keys in parentheses, or ALL. */
  private ImmutableBitSet bindKeys(SqlNode node) {
    if (node instanceof SqlNodeList) {
      return ImmutableBitSet.of();
    }
    if (node.getKind() == SqlKind.ROW) {
      return ImmutableBitSet.union(
          ((SqlCall) node).getOperandList().stream().map(this::bindKeys).toList());
    }
    if (SqlUtil.isCallTo(node, SyntaxOperators.GROUP_BY_ALL)) {
      return ImmutableBitSet.of(
          Column.listValues(outputs).stream()
              .filter(value -> !RexNodes.hasCall(value, Operation.Aggregation.class))
              .filter(value -> !RexNodes.hasCall(value, Operation.WindowFunction.class))
              .map(value -> Nodes.findOrAdd(keys, value))
              .toList());
    }
    RexNode key =
        SelectList.findByOrdinal(outputs, node).orElseGet(() -> expressions.bindExpression(node));
    return ImmutableBitSet.of(
        Nodes.findOrAdd(keys, ExpressionBinder.requireScalar(key, "GROUP BY")));
  }

  boolean isKey(Column column) {
    return keys.contains(column.value());
  }

  /** Returns the aggregation, with every call that {@link #rewriteExpression} has met. */
  BoundRelation createAggregate() {
    return new BoundRelation.Aggregate(input, List.copyOf(keys), groupingSets, List.copyOf(calls));
  }

  /** Converts an expression over the input row to one over the keys and the aggregates' results. */
  RexNode rewriteExpression(RexNode expression) {
    return findKey(expression)
        .orElseGet(() -> RexNodes.replaceNodes(expression, this::findGroupValue));
  }

  private Optional<RexNode> findGroupValue(RexNode node) {
    // A literal operand stays a literal, even if the same constant is a key.
    if (node instanceof RexLiteral) {
      return Optional.of(node);
    }
    if (keys.contains(node)) {
      return findKey(node);
    }
    if (RexNodes.findOperation(node) instanceof Operation.Aggregation aggregation) {
      RexCall call = (RexCall) node;
      boolean isPlainCount =
          aggregation.function().getKind() == SqlKind.COUNT
              && !aggregation.isDistinct()
              && aggregation.orders().isEmpty();
      List<RexNode> operands = call.getOperands();
      int argumentCount = operands.size() - (aggregation.hasFilter() ? 1 : 0);
      if (isPlainCount
          && operands.stream()
              .limit(argumentCount)
              .allMatch(value -> NotNullAnalysis.isNotNull(value, input))) {
        call = call.clone(call.getType(), operands.subList(argumentCount, operands.size()));
      }
      if (aggregation.function().getKind() == SqlKind.GROUPING
          && (aggregation.hasFilter() || !keys.containsAll(call.getOperands()))) {
        throw new BindException(
            ErrorCode.INVALID_SQL,
            call.getParserPosition(),
            "GROUPING takes only keys of GROUP BY");
      }
      return Optional.of(
          new RexInputRef(keys.size() + Nodes.findOrAdd(calls, call), call.getType()));
    }
    if (node instanceof ColumnReference column) {
      throw new BindException(
          column.getIdentifier(),
          "Expression '%s' is not being grouped".formatted(column.getIdentifier()));
    }
    return node.isA(Set.of(SqlKind.AND, SqlKind.OR))
        ? regroupOperands((RexCall) node)
        : Optional.empty();
  }

  private Optional<RexNode> findKey(RexNode node) {
    int index = keys.indexOf(node);
    return index < 0 ? Optional.empty() : Optional.of(new RexInputRef(index, node.getType()));
  }

  /**
   * Calcite flattens {@code (a OR b) OR c} to one call, in which the key {@code a OR b} is no node.
   */
  private Optional<RexNode> regroupOperands(RexCall call) {
    for (RexNode key : keys) {
      List<RexNode> terms = key.isA(call.getKind()) ? ((RexCall) key).getOperands() : List.of();
      int start = Collections.indexOfSubList(call.getOperands(), terms);
      if (terms.size() > 1 && start >= 0) {
        List<RexNode> operands = new ArrayList<>(call.getOperands());
        operands.subList(start, start + terms.size()).clear();
        operands.add(start, key);
        return Optional.of(rewriteExpression(call.clone(call.getType(), operands)));
      }
    }
    return Optional.empty();
  }
}
