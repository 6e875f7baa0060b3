package dev.keelson.execution.stream.change;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.stream.state.KeyedRows;
import dev.keelson.execution.stream.state.RowsByKey;
import dev.keelson.protocol.plan.JoinNode;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Joins a change of one input with the stored rows of the other. Only an inner join may have a
 * residual condition. Without one, a row has a match exactly if the other input has a row of its
 * key. The row counts of the lists therefore decide which rows are unmatched, and the changed
 * input's own rows are never read.
 */
final class JoinEvaluator implements ChangeEvaluator {
  private final JoinMatcher matcher;

  JoinEvaluator(JoinNode node, OperatorSpecification specification) {
    matcher = new JoinMatcher(node, specification);
  }

  @Override
  public boolean readsChangedInput() {
    return false;
  }

  @Override
  public boolean tryApplyChange(Change change, List<StoredRows> stored, Output output) {
    StoredRows own = stored.get(change.inputIndex());
    StoredRows other = stored.get(1 - change.inputIndex());
    Evaluation evaluation = new Evaluation(change, own, other, output);
    if (matcher.hasManyPairs(change.listParts(), evaluation.matchCounts)) {
      return false;
    }
    evaluation.emitRows(change.deletions(), Changes.DELETION);
    evaluation.emitRows(change.insertions(), Changes.INSERTION);
    own.writeRows(new BitSet(), change.insertions(), change.deletions());
    return true;
  }

  private final class Evaluation {
    private final Change change;
    private final int ownIndex;
    private final StoredRows other;
    private final Output output;

    /** By key, the count of the other input's rows that a changed row matches by its key. */
    private final long[] matchCounts;

    /** By key, the weight with which the other input's rows are emitted by themselves, or 0. */
    private final long[] otherWeights;

    Evaluation(Change change, StoredRows own, StoredRows other, Output output) {
      this.change = change;
      this.ownIndex = change.inputIndex();
      this.other = other;
      this.output = output;
      matchCounts = matcher.countCandidates(change.keys(), other);
      otherWeights = new long[matchCounts.length];
      if (matcher.emitsSingleRows(1 - ownIndex)) {
        computeOtherWeights(own.countNetRows());
      }
    }

    private void computeOtherWeights(long[] oldCounts) {
      long[] newCounts = oldCounts.clone();
      addCounts(change.insertions(), Changes.INSERTION, newCounts);
      addCounts(change.deletions(), Changes.DELETION, newCounts);
      for (int key = 0; key < matchCounts.length; key++) {
        if (matchCounts[key] > 0) {
          otherWeights[key] =
              matcher.getSingleRowWeight(1 - ownIndex, oldCounts[key], newCounts[key]);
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

    /** Emits all output with {@code weight}. {@code parts} are the changed rows of that weight. */
    void emitRows(List<KeyedRows> parts, long weight) {
      BatchConsumer consumer = rows -> output.emitRows(rows, weight);
      if (matcher.emitsSingleRows(ownIndex)) {
        for (KeyedRows part : parts) {
          KeyedRows rows =
              part.selectKeys(key -> matcher.emitsSingleRow(ownIndex, matchCounts[key] > 0));
          matcher.emitSingleRows(ownIndex, rows.rows(), consumer);
        }
      }
      IntPredicate isOtherEmitted = key -> otherWeights[key] == weight;
      boolean hasOtherRows = IntStream.range(0, otherWeights.length).anyMatch(isOtherEmitted);
      boolean hasPairs = matcher.emitsPairs() && !parts.isEmpty();
      if (!hasPairs && !hasOtherRows) {
        return;
      }
      other.emitKeyedRows(
          hasPairs ? key -> matchCounts[key] > 0 : isOtherEmitted,
          stored -> {
            if (hasOtherRows) {
              matcher.emitSingleRows(
                  1 - ownIndex, stored.selectKeys(isOtherEmitted).rows(), consumer);
            }
            if (hasPairs) {
              RowsByKey index = new RowsByKey(List.of(stored), matchCounts.length);
              parts.forEach(
                  part -> matcher.emitPairs(ownIndex, part, stored.rows(), index, consumer));
            }
          });
    }
  }
}
