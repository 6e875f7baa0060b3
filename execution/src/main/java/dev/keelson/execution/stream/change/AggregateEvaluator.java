package dev.keelson.execution.stream.change;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.expression.ExpressionCompiler;
import dev.keelson.execution.expression.Filter;
import dev.keelson.execution.expression.Projection;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.stream.state.KeyedRows;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.IncrementalNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Updates an aggregation that stores one row of states per group, and whose input is states. */
final class AggregateEvaluator implements ChangeEvaluator {
  private final int[] keyColumns;
  private final List<AggregateCall> mergeCalls;
  private final List<AggregateCall> finalCalls;

  // An aggregation of changing rows drops its empty groups, and derives results from signed sums.
  private final @Nullable Filter groupFilter;
  private final @Nullable Projection projection;

  AggregateEvaluator(List<PlanNode> body, List<PlanNode> reducer, OperatorContext context) {
    keyColumns = ColumnIndexes.toArray(body.getFirst().getAggregate().getKeyColumnsList());
    mergeCalls = reducer.getFirst().getAggregate().getCallsList();
    finalCalls = body.getFirst().getAggregate().getCallsList();
    groupFilter =
        reducer.getLast().hasProject()
            ? new ExpressionCompiler(context)
                .compileFilter(reducer.getLast().getProject().getCondition())
            : null;
    projection =
        body.getLast().hasProject()
            ? new ExpressionCompiler(context)
                .compileProjection(body.getLast().getProject().getProjectionsList())
            : null;
  }

  /** The reducer may end with a filter, and the body with a projection. */
  static boolean canEvaluate(IncrementalNode node, List<PlanNode> body, List<PlanNode> reducer) {
    List<Integer> keys = node.getInputs(0).getKeyColumnsList();
    return !keys.isEmpty()
        && isSequence(keys)
        && !node.getInputs(0).getIsChanging()
        && startsWithStep(body, AggregateNode.Step.FINAL, keys)
        && startsWithStep(reducer, AggregateNode.Step.INTERMEDIATE, keys)
        && !body.getLast().getProject().hasCondition()
        && (reducer.size() == 1 || isFilter(reducer.getLast().getProject()));
  }

  private static boolean startsWithStep(
      List<PlanNode> nodes, AggregateNode.Step step, List<Integer> keys) {
    return (nodes.size() == 1 || (nodes.size() == 2 && nodes.getLast().hasProject()))
        && nodes.getFirst().getAggregate().getStep() == step
        && nodes.getFirst().getAggregate().getKeyColumnsList().equals(keys);
  }

  private static boolean isFilter(ProjectNode project) {
    return project.hasCondition()
        && isSequence(
            project.getProjectionsList().stream()
                .map(output -> output.hasColumnIndex() ? output.getColumnIndex() : -1)
                .toList());
  }

  private static boolean isSequence(List<Integer> columns) {
    return IntStream.range(0, columns.size()).allMatch(index -> columns.get(index) == index);
  }

  @Override
  public boolean tryApplyChange(Change change, List<StoredRows> stored, Output output) {
    StoredRows groups = stored.getFirst();
    int keyCount = change.keys().getRowCount();
    KeyedRows oldStates = groups.readKeyedRows(_ -> true);
    KeyedRows newStates;
    KeyedRows newResults;
    try {
      StateMerger merger = new StateMerger(mergeCalls, keyCount);
      merger.addStates(oldStates);
      change.insertions().forEach(merger::addStates);
      newStates = removeEmptyGroups(RowBatches.appendColumns(change.keys(), merger.gatherStates()));
      newResults = computeResults(newStates);
    } catch (KeelsonException e) {
      if (e.getErrorCode().getCategory() != ErrorCode.Category.DATA) {
        throw e;
      }
      // The general operator decides whether an overflow waits for the barrier.
      return false;
    }
    emitDifference(computeResults(oldStates), newResults, keyCount, output);
    BitSet allKeys = new BitSet();
    allKeys.set(0, keyCount);
    groups.writeRows(allKeys, List.of(newStates), List.of());
    return true;
  }

  private KeyedRows removeEmptyGroups(RowBatch states) {
    KeyedRows groups = new KeyedRows(states, GroupTable.createSequence(0, states.getRowCount()));
    if (groupFilter == null) {
      return groups;
    }
    int[] rowIndexes = new int[states.getRowCount()];
    return groups.selectRows(rowIndexes, groupFilter.selectRows(states, rowIndexes));
  }

  private KeyedRows computeResults(KeyedRows states) {
    if (states.getRowCount() == 0) {
      return states;
    }
    RowBatch results =
        RowBatches.appendColumns(
            states.rows().selectColumns(keyColumns),
            StateMerger.computeResults(finalCalls, states.rows()));
    return new KeyedRows(
        projection == null ? results : projection.projectRows(results), states.keyIndexes());
  }

  private static void emitDifference(
      KeyedRows oldResults, KeyedRows newResults, int keyCount, Output output) {
    int[] oldRowIndexes = new int[keyCount];
    Arrays.fill(oldRowIndexes, -1);
    for (int row = 0; row < oldResults.getRowCount(); row++) {
      oldRowIndexes[oldResults.keyIndexes()[row]] = row;
    }
    boolean[] isUnchanged = new boolean[keyCount];
    for (int row = 0; row < newResults.getRowCount(); row++) {
      int key = newResults.keyIndexes()[row];
      isUnchanged[key] =
          oldRowIndexes[key] >= 0
              && Changes.areRowsEqual(
                  oldResults.rows(), oldRowIndexes[key], newResults.rows(), row);
    }
    output.emitRows(oldResults.selectKeys(key -> !isUnchanged[key]).rows(), Changes.DELETION);
    output.emitRows(newResults.selectKeys(key -> !isUnchanged[key]).rows(), Changes.INSERTION);
  }
}
