package dev.keelson.planner.sql;

import dev.keelson.planner.expression.Coercions;
import dev.keelson.planner.expression.RexTranslator;
import dev.keelson.planner.expression.TypeMapping;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.script.QueryText;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.protocol.plan.WindowNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.calcite.rex.RexFieldCollation;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexVisitorImpl;
import org.apache.calcite.rex.RexWindow;
import org.apache.calcite.rex.RexWindowBound;
import org.apache.calcite.rex.RexWindowExclusion;
import org.apache.calcite.sql.SqlKind;
import org.jspecify.annotations.Nullable;

/** Computes the window calls of one SELECT list, with as few sorts as possible. */
final class WindowTranslator {
  private static final Set<SqlKind> FRAME_VALUE_KINDS =
      Set.of(SqlKind.FIRST_VALUE, SqlKind.LAST_VALUE, SqlKind.NTH_VALUE);

  /** The functions with an argument that counts rows or tiles. */
  private static final Set<SqlKind> COUNTING_KINDS =
      Set.of(SqlKind.LAG, SqlKind.LEAD, SqlKind.NTH_VALUE, SqlKind.NTILE);

  private record Call(
      RexOver over, List<Integer> partitionColumns, List<SortKey> order, WindowCall call) {
    /** A whole-partition aggregate has the same value in any order, so it can share any sort. */
    boolean canShareSort(Call other) {
      boolean isOrderFree =
          order.isEmpty()
              && call.getExclusion() == WindowCall.Exclusion.EXCLUDE_NO_OTHER
              && call.getFrameUnit() == WindowCall.FrameUnit.RANGE
              && call.getFrameEnd().getKind() == FrameBound.Kind.UNBOUNDED_FOLLOWING;
      return partitionColumns.equals(other.partitionColumns)
          && (isOrderFree || order.equals(other.order));
    }
  }

  private final RexTranslator expressions;
  private final RowScope scope;
  private final Map<Expression, Expression> computedColumns = new HashMap<>();

  WindowTranslator(RexTranslator expressions, RowScope scope) {
    this.expressions = expressions;
    this.scope = scope;
  }

  static LogicalNode addRowNumber(
      LogicalNode input, List<Integer> partitionColumns, List<SortKey> order) {
    WindowCall.Builder call =
        WindowCall.newBuilder()
            .setFunction(Nodes.createAggregateCall("row_number", Expressions.BIGINT, List.of()))
            .setFrameUnit(WindowCall.FrameUnit.ROWS)
            .setFrameEnd(FrameBound.newBuilder().setKind(FrameBound.Kind.CURRENT_ROW));
    return Nodes.createWindow(
        input,
        WindowNode.newBuilder()
            .addAllPartitionColumns(partitionColumns)
            .addAllOrder(order)
            .addCalls(call));
  }

  /** Appends a column to the scope for each window call in {@code projections}. */
  void addWindows(List<RexNode> projections) {
    List<Call> calls = new ArrayList<>();
    for (RexOver over : findWindowCalls(projections)) {
      calls.add(expressions.reportErrors(over.getParserPosition(), () -> translateCall(over)));
    }
    // A window on fewer partition columns leaves the rows partitioned for the next one.
    calls.sort(
        Comparator.comparing((Call call) -> call.partitionColumns().isEmpty())
            .thenComparingInt(call -> call.partitionColumns().size())
            .thenComparing(call -> call.partitionColumns().toString())
            .thenComparing(call -> call.order().isEmpty()));
    while (!calls.isEmpty()) {
      Call first = calls.getFirst();
      List<Call> group = calls.stream().filter(call -> call.canShareSort(first)).toList();
      calls.removeAll(group);
      WindowNode.Builder window =
          WindowNode.newBuilder()
              .addAllPartitionColumns(first.partitionColumns())
              .addAllOrder(first.order());
      group.forEach(call -> window.addCalls(call.call()));
      int columnIndex = scope.getNode().getColumnCount();
      scope.setNode(Nodes.createWindow(scope.getNode(), window));
      for (Call call : group) {
        RexOver over = call.over();
        Expression result = scope.getNode().getColumn(columnIndex++);
        scope.putComputedValue(
            over, AggregateCalls.decodeResult(over.getAggOperator(), over.getType(), result));
      }
    }
  }

  private static Set<RexOver> findWindowCalls(List<RexNode> projections) {
    Set<RexOver> calls = new LinkedHashSet<>();
    new RexVisitorImpl<@Nullable Void>(true) {
      @Override
      public @Nullable Void visitOver(RexOver over) {
        calls.add(over);
        return null;
      }
    }.visitEach(projections);
    return calls;
  }

  private Call translateCall(RexOver over) {
    RexWindow window = over.getWindow();
    if (window.getExclude() != RexWindowExclusion.EXCLUDE_NO_OTHER && over.isA(FRAME_VALUE_KINDS)) {
      throw RelTranslator.createUnsupportedError("EXCLUDE in the frame of " + over.getKind());
    }
    WindowCall.FrameUnit unit =
        window.isRows() ? WindowCall.FrameUnit.ROWS : WindowCall.FrameUnit.RANGE;
    Set<Integer> partitionColumns = new TreeSet<>();
    window.partitionKeys.forEach(
        key -> partitionColumns.add(addColumn(scope.translateExpression(key)).getColumnIndex()));
    scope.getDomainColumns().forEach(column -> partitionColumns.add(column.getColumnIndex()));
    List<SortKey> order = new ArrayList<>();
    for (RexFieldCollation key : window.orderKeys) {
      Expression value = scope.translateExpression(key.left);
      if (value.equals(Expressions.createString(QueryText.GROUPS_FRAME_MARKER))) {
        unit = WindowCall.FrameUnit.GROUPS;
        continue;
      }
      int columnIndex = addColumn(Coercions.toOrderKey(value)).getColumnIndex();
      order.add(
          RelTranslator.createSortKey(columnIndex, key.getDirection(), key.getNullDirection()));
    }
    List<Expression> arguments = new ArrayList<>(scope.translateExpressions(over.getOperands()));
    if (over.isA(Set.of(SqlKind.LAG, SqlKind.LEAD)) && arguments.size() == 3) {
      TypeDescriptor type = TypeMapping.toDescriptor(over.getType());
      arguments.set(0, Expressions.createCast(arguments.getFirst(), type));
      arguments.set(2, Expressions.createCast(arguments.getLast(), type));
    }
    int countIndex = over.isA(SqlKind.NTILE) ? 0 : 1;
    if (over.isA(COUNTING_KINDS) && countIndex < arguments.size()) {
      arguments.set(
          countIndex, Expressions.createCast(arguments.get(countIndex), Expressions.BIGINT));
    }
    AggregateCall function =
        AggregateCalls.createCall(
            over.getAggOperator(),
            over.getType(),
            AggregateCalls.encodeArguments(over.getAggOperator(), arguments).stream()
                .map(this::addColumn)
                .toList(),
            true);
    WindowCall call =
        WindowCall.newBuilder()
            .setFunction(function.toBuilder().setIsDistinct(over.isDistinct()))
            .setFrameUnit(unit)
            .setExclusion(WindowCall.Exclusion.valueOf(window.getExclude().name()))
            .setFrameStart(translateBound(window.getLowerBound()))
            .setFrameEnd(translateBound(window.getUpperBound()))
            .setIgnoresNulls(over.ignoreNulls())
            .build();
    return new Call(over, List.copyOf(partitionColumns), order, call);
  }

  private Expression addColumn(Expression expression) {
    return computedColumns.computeIfAbsent(expression, scope::addColumn);
  }

  private FrameBound translateBound(RexWindowBound bound) {
    FrameBound.Builder result = FrameBound.newBuilder();
    if (bound.isCurrentRow()) {
      return result.setKind(FrameBound.Kind.CURRENT_ROW).build();
    }
    if (bound.isUnbounded()) {
      return result
          .setKind(
              bound.isPreceding()
                  ? FrameBound.Kind.UNBOUNDED_PRECEDING
                  : FrameBound.Kind.UNBOUNDED_FOLLOWING)
          .build();
    }
    Expression offset = scope.translateExpression(Objects.requireNonNull(bound.getOffset()));
    if (!offset.hasLiteral()) {
      throw RelTranslator.createUnsupportedError("A frame offset that is not a literal");
    }
    return result
        .setKind(bound.isPreceding() ? FrameBound.Kind.PRECEDING : FrameBound.Kind.FOLLOWING)
        .setOffset(offset)
        .build();
  }
}
