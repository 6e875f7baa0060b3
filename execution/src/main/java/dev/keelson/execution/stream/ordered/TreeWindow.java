package dev.keelson.execution.stream.ordered;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.stream.ordered.OrderedRows.Results;
import dev.keelson.execution.window.FrameLocator;
import dev.keelson.execution.window.WindowOperator;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.protocol.plan.WindowNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.FunctionProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Evaluates a window on the rows around a change, before and after it, with the batch operator. The
 * rows at the edges of that range have incomplete frames, but the change is in none of those, so
 * their two results cancel. {@link PrefixCalls} adds the rows before the range to the calls whose
 * frames start with the partition.
 */
final class TreeWindow implements TreeEvaluator {
  /** Changes are evaluated together if at most this many rows per change lie between them. */
  private static final int MAX_ROWS_PER_CHANGE = 64;

  private final WindowNode node;
  private final List<DataType> types;
  private final OperatorContext context;
  private final FrameReach reach;
  private final PrefixCalls prefixCalls;
  private final TreeLayout layout;

  /** The distance arguments of LAG and LEAD. The layout ends with the MIN and the MAX of each. */
  private final List<Integer> distanceColumns;

  private final boolean hasOffsetCall;

  TreeWindow(WindowNode node, List<DataType> types, OperatorContext context) {
    this.node = node;
    this.types = types;
    this.context = context;
    reach = new FrameReach(node, types);
    prefixCalls = new PrefixCalls(node, types.size());
    List<AggregateCall> offsetCalls =
        node.getCallsList().stream()
            .map(WindowCall::getFunction)
            .filter(TreeWindow::isOffsetCall)
            .toList();
    hasOffsetCall = !offsetCalls.isEmpty();
    distanceColumns =
        offsetCalls.stream()
            .filter(call -> call.getArgumentColumnsCount() > 1)
            .map(call -> call.getArgumentColumns(1))
            .distinct()
            .toList();
    List<AggregateCall> calls = new ArrayList<>(prefixCalls.listAggregates());
    for (int column : distanceColumns) {
      calls.add(TreeLayout.createCall(BuiltInAggregate.MIN, column, types).build());
      calls.add(TreeLayout.createCall(BuiltInAggregate.MAX, column, types).build());
    }
    layout =
        new TreeLayout(
            types,
            node.getPartitionColumnsList(),
            ImmutableList.copyOf(Iterables.concat(node.getOrderList(), node.getTieBreakersList())),
            calls);
  }

  static boolean canEvaluate(WindowNode node) {
    return node.getOrderCount() > 0
        && node.getCallsList().stream().allMatch(TreeWindow::canEvaluate);
  }

  private static boolean canEvaluate(WindowCall call) {
    BuiltInAggregate function = BuiltInAggregate.getFunction(call.getFunction());
    if (function.hasProperty(FunctionProperty.FRAMELESS)) {
      return function == BuiltInAggregate.ROW_NUMBER
          || function == BuiltInAggregate.RANK
          || (isOffsetCall(call.getFunction()) && !call.getIgnoresNulls());
    }
    return !Set.of(
                BuiltInAggregate.SESSION_START,
                BuiltInAggregate.SESSION_END,
                BuiltInAggregate.APPLIES_CHANGE,
                BuiltInAggregate.RESOLVE_UNCHANGED)
            .contains(function)
        && call.getFrameUnit() != WindowCall.FrameUnit.GROUPS
        && call.getFrameEnd().getKind() != FrameBound.Kind.UNBOUNDED_FOLLOWING
        && Stream.of(call.getFrameStart(), call.getFrameEnd())
            .noneMatch(FrameLocator::hasMonthOffset)
        && (call.getFrameStart().getKind() != FrameBound.Kind.UNBOUNDED_PRECEDING
            || PrefixCalls.canEvaluate(call));
  }

  private static boolean isOffsetCall(AggregateCall call) {
    BuiltInAggregate function = BuiltInAggregate.getFunction(call);
    return function == BuiltInAggregate.LAG || function == BuiltInAggregate.LEAD;
  }

  @Override
  public List<TreeLayout> listLayouts() {
    return List.of(layout);
  }

  /**
   * An incomplete frame, or the rows between two parts of the change, can overflow although no
   * result does. The whole partition therefore decides whether an error is real.
   */
  @Override
  public void applyChanges(RowBatch key, RowBatch changes, List<RowTree> trees, Results results) {
    Evaluation evaluation = new Evaluation(layout.sortRows(changes), trees.getFirst(), results);
    if (evaluation.tryEvaluate(() -> evaluation.applyParts(changes.getRowCount())).isPresent()) {
      FrameReach.Range partition = new FrameReach.Range(0, trees.getFirst().getRowCount());
      evaluation
          .tryEvaluate(() -> evaluation.applyPart(changes.getRowCount(), partition))
          .ifPresent(
              error -> {
                throw error;
              });
    }
  }

  private final class Evaluation {
    private final RowBatch changes;
    private final RowTree tree;
    private final Results results;
    private final long distance;
    private final long maxReadRowCount;

    /** The tree has the changes before this index. */
    private int appliedCount;

    Evaluation(RowBatch changes, RowTree tree, Results results) {
      this.changes = changes;
      this.tree = tree;
      this.results = results;
      distance = findMaxDistance();
      maxReadRowCount = tree.getReadRowCount() + tree.getRowCount();
    }

    private long findMaxDistance() {
      long maxDistance = hasOffsetCall ? 1 : 0;
      if (distanceColumns.isEmpty()) {
        return maxDistance;
      }
      TreeLayout.Summary summary = tree.summarizeRows(tree.getRowCount());
      summary.addRows(new TreePage(true, changes), changes.getRowCount());
      int firstIndex = prefixCalls.listAggregates().size();
      for (int index = firstIndex; index < firstIndex + 2 * distanceColumns.size(); index++) {
        long extremum = ((LongColumn) summary.computeResult(index)).getLong(0);
        maxDistance =
            Math.max(
                maxDistance, Math.abs(Math.clamp(extremum, -Integer.MAX_VALUE, Integer.MAX_VALUE)));
      }
      return maxDistance;
    }

    /** Returns the data error that {@code action} throws, after undoing its effects. */
    Optional<KeelsonException> tryEvaluate(Runnable action) {
      try {
        action.run();
        return Optional.empty();
      } catch (KeelsonException e) {
        if (e.getErrorCode().getCategory() != ErrorCode.Category.DATA) {
          throw e;
        }
        tree.revertChanges(changes.slice(0, appliedCount));
        appliedCount = 0;
        results.clearRows();
        return Optional.of(e);
      }
    }

    /**
     * Applies the changes up to {@code endIndex}, and distant ones separately until that has read
     * the partition once.
     */
    void applyParts(int endIndex) {
      int count = endIndex - appliedCount;
      RowBatch firstRow = changes.slice(appliedCount, 1);
      RowBatch lastRow = changes.slice(endIndex - 1, 1);
      if (count > 1
          && !prefixCalls.affectsLaterRows()
          && tree.getReadRowCount() < maxReadRowCount
          && findPosition(lastRow) - findPosition(firstRow) > (long) MAX_ROWS_PER_CHANGE * count) {
        applyParts(appliedCount + count / 2);
        applyParts(endIndex);
        return;
      }
      FrameReach.Range range = reach.findRange(tree, firstRow, lastRow, distance);
      applyPart(
          endIndex,
          prefixCalls.affectsLaterRows()
              ? new FrameReach.Range(range.start(), tree.getRowCount())
              : range);
    }

    private long findPosition(RowBatch row) {
      return tree.findPosition(
          (rows, index) -> layout.getOrder().compareRows(rows, index, row, 0) >= 0);
    }

    /** {@code range} contains the positions of the changes up to {@code endIndex}. */
    void applyPart(int endIndex, FrameReach.Range range) {
      evaluateRange(range.start(), range.end(), results::addOldRows);
      long laterRowCount = tree.getRowCount() - range.end();
      tree.applyChanges(changes.slice(appliedCount, endIndex - appliedCount));
      appliedCount = endIndex;
      evaluateRange(range.start(), tree.getRowCount() - laterRowCount, results::addNewRows);
    }

    private void evaluateRange(long start, long end, BatchConsumer output) {
      if (start == end) {
        return;
      }
      try (WindowOperator window =
          start == 0
              ? new WindowOperator(node, types, context, output)
              : new WindowOperator(
                  prefixCalls.getRangeNode(),
                  types,
                  context,
                  prefixCalls.addPrefix(tree, start, end, output))) {
        tree.emitRows(start, end, rows -> window.addBatch(0, rows));
        window.finishInput(0);
      }
    }
  }
}
