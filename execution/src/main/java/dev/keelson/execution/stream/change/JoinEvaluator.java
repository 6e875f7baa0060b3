package dev.keelson.execution.stream.change;

import com.google.common.collect.Iterables;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.stream.Changes;
import dev.keelson.execution.stream.StoredInput.Selection;
import dev.keelson.execution.stream.state.KeyedRows;
import dev.keelson.execution.stream.state.RowsByKey;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Joins a change of one input with the stored rows of the other. Without a residual condition, a
 * row has a match exactly if the other input has a row of its key. The row counts of the lists
 * therefore decide which rows are unmatched, and the changed input's own rows are never read.
 */
final class JoinEvaluator implements ChangeEvaluator {
  /**
   * Beyond this many candidate pairs per row, a residual condition is left to the batch join, which
   * can index its ranges.
   */
  private static final int MAX_PAIRS_PER_ROW = 8;

  private final JoinNode node;
  private final PairEmitter pairs;
  private final boolean emitsPairs;

  JoinEvaluator(JoinNode node, OperatorSpecification specification) {
    this.node = node;
    pairs = new PairEmitter(node, specification);
    emitsPairs = node.getType() != JoinNode.Type.SEMI && node.getType() != JoinNode.Type.ANTI;
  }

  static boolean canEvaluate(PlanNode operator) {
    return operator.hasJoin()
        && switch (operator.getJoin().getType()) {
          case INNER -> true;
          case LEFT, FULL, SEMI, ANTI -> !operator.getJoin().hasResidualCondition();
          default -> false;
        };
  }

  @Override
  public boolean readsChangedInput() {
    return false;
  }

  @Override
  public boolean tryApplyChange(Change change, List<Selection> stored, Output output) {
    Selection own = stored.get(change.inputIndex());
    Selection other = stored.get(1 - change.inputIndex());
    Evaluation evaluation = new Evaluation(change, own, other, output);
    if (node.hasResidualCondition() && evaluation.hasManyPairs()) {
      return false;
    }
    evaluation.emitRows(change.deletions(), Changes.DELETION);
    evaluation.emitRows(change.insertions(), Changes.INSERTION);
    own.writeRows(new BitSet(), change.insertions(), change.deletions());
    return true;
  }

  /** Returns whether the join emits a row of an input by itself, given whether it has a match. */
  private boolean emitsSingleRow(int inputIndex, boolean hasMatch) {
    return switch (node.getType()) {
      case SEMI -> inputIndex == 0 && hasMatch;
      case LEFT, ANTI -> inputIndex == 0 && !hasMatch;
      case FULL -> !hasMatch;
      default -> false;
    };
  }

  private final class Evaluation {
    private final Change change;
    private final int ownIndex;
    private final Selection other;
    private final Output output;

    /** By key, the count of the other input's rows that a changed row matches by its key. */
    private final long[] matchCounts;

    /** By key, the weight with which the other input's rows are emitted by themselves, or 0. */
    private final long[] otherWeights;

    Evaluation(Change change, Selection own, Selection other, Output output) {
      this.change = change;
      this.ownIndex = change.inputIndex();
      this.other = other;
      this.output = output;
      matchCounts = other.countNetRows();
      for (int column = 0; column < node.getProbeKeyColumnsCount(); column++) {
        if (node.getNullsMatchCount() == 0 || !node.getNullsMatch(column)) {
          excludeNullKeys(change.keys().getColumn(column));
        }
      }
      otherWeights = new long[matchCounts.length];
      if (emitsSingleRow(1 - ownIndex, true) || emitsSingleRow(1 - ownIndex, false)) {
        computeOtherWeights(own.countNetRows());
      }
    }

    private void excludeNullKeys(Column keyColumn) {
      for (int key = 0; key < matchCounts.length && keyColumn.getNulls() != null; key++) {
        matchCounts[key] = keyColumn.isNull(key) ? 0 : matchCounts[key];
      }
    }

    private void computeOtherWeights(long[] oldCounts) {
      long[] newCounts = oldCounts.clone();
      addCounts(change.insertions(), Changes.INSERTION, newCounts);
      addCounts(change.deletions(), Changes.DELETION, newCounts);
      for (int key = 0; key < matchCounts.length; key++) {
        boolean isEmitted = emitsSingleRow(1 - ownIndex, newCounts[key] > 0);
        if (matchCounts[key] > 0 && isEmitted != emitsSingleRow(1 - ownIndex, oldCounts[key] > 0)) {
          otherWeights[key] = isEmitted ? Changes.INSERTION : Changes.DELETION;
        }
      }
    }

    private static void addCounts(List<KeyedRows> parts, long weight, long[] counts) {
      for (KeyedRows part : parts) {
        for (int key : part.keyIndexes()) {
          counts[key] += weight;
        }
      }
    }

    boolean hasManyPairs() {
      long rowCount = other.getRowCount();
      long pairCount = 0;
      for (KeyedRows part : Iterables.concat(change.insertions(), change.deletions())) {
        rowCount += part.getRowCount();
        for (int key : part.keyIndexes()) {
          pairCount += matchCounts[key];
        }
      }
      return pairCount > MAX_PAIRS_PER_ROW * rowCount;
    }

    /** Emits all output with {@code weight}. {@code parts} are the changed rows of that weight. */
    void emitRows(List<KeyedRows> parts, long weight) {
      BatchConsumer consumer = rows -> output.emitRows(rows, weight);
      if (emitsSingleRow(ownIndex, true) || emitsSingleRow(ownIndex, false)) {
        for (KeyedRows part : parts) {
          KeyedRows rows = part.selectKeys(key -> emitsSingleRow(ownIndex, matchCounts[key] > 0));
          pairs.emitSingleRows(ownIndex, rows.rows(), consumer);
        }
      }
      IntPredicate isOtherEmitted = key -> otherWeights[key] == weight;
      boolean hasOtherRows = IntStream.range(0, otherWeights.length).anyMatch(isOtherEmitted);
      boolean hasPairs = emitsPairs && !parts.isEmpty();
      if (!hasPairs && !hasOtherRows) {
        return;
      }
      other.emitKeyedRows(
          hasPairs ? key -> matchCounts[key] > 0 : isOtherEmitted,
          stored -> {
            if (hasOtherRows) {
              pairs.emitSingleRows(
                  1 - ownIndex, stored.selectKeys(isOtherEmitted).rows(), consumer);
            }
            if (hasPairs) {
              RowsByKey index = new RowsByKey(List.of(stored), matchCounts.length);
              parts.forEach(
                  part -> pairs.emitPairs(ownIndex, part, stored.rows(), index, consumer));
            }
          });
    }
  }
}
