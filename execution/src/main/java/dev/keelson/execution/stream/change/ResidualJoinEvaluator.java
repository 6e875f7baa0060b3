package dev.keelson.execution.stream.change;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.stream.state.KeyedRows;
import dev.keelson.execution.stream.state.RowsByKey;
import dev.keelson.protocol.plan.JoinNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Evaluates an outer, semi or anti join with a residual condition, in which each row has its own
 * matches. It counts the earlier matches only of the rows that the change matches.
 */
final class ResidualJoinEvaluator implements ChangeEvaluator {
  private final JoinMatcher matcher;

  ResidualJoinEvaluator(JoinNode node, OperatorSpecification specification) {
    matcher = new JoinMatcher(node, specification);
  }

  @Override
  public boolean tryApplyChange(Change change, List<StoredRows> stored, Output output) {
    StoredRows own = stored.get(change.inputIndex());
    StoredRows other = stored.get(1 - change.inputIndex());
    long[] candidateCounts = matcher.countCandidates(change.keys(), other);
    if (other.isLarge() || matcher.hasManyPairs(change.listParts(), candidateCounts)) {
      return false;
    }
    Evaluation evaluation =
        new Evaluation(change, other.readKeyedRows(key -> candidateCounts[key] > 0));
    List<RowBatch> singleDeletions = evaluation.matchRows(change.deletions(), Changes.DELETION);
    List<RowBatch> singleInsertions = evaluation.matchRows(change.insertions(), Changes.INSERTION);
    if (matcher.emitsSingleRows(1 - change.inputIndex())
        && !evaluation.tryComputeOtherWeights(own)) {
      return false;
    }
    evaluation.emitRows(change.deletions(), singleDeletions, Changes.DELETION, output);
    evaluation.emitRows(change.insertions(), singleInsertions, Changes.INSERTION, output);
    own.writeRows(new BitSet(), change.insertions(), change.deletions());
    return true;
  }

  private final class Evaluation {
    private final int ownIndex;
    private final int keyCount;
    private final KeyedRows otherRows;
    private final RowsByKey otherRowsByKey;

    // By row of the other input: the change of its match count, and its weight as a single row, or
    // 0.
    private final long[] matchCountChanges;
    private final long[] otherWeights;

    Evaluation(Change change, KeyedRows otherRows) {
      this.otherRows = otherRows;
      ownIndex = change.inputIndex();
      keyCount = change.keys().getRowCount();
      otherRowsByKey = new RowsByKey(List.of(otherRows), keyCount);
      matchCountChanges = new long[otherRows.getRowCount()];
      otherWeights = new long[otherRows.getRowCount()];
    }

    /** Counts the matches of changed rows, and returns those that the join emits by themselves. */
    List<RowBatch> matchRows(List<KeyedRows> parts, long weight) {
      List<RowBatch> singleRows = new ArrayList<>();
      for (KeyedRows part : parts) {
        boolean[] hasMatch = new boolean[part.getRowCount()];
        matcher.visitMatches(
            ownIndex,
            part,
            otherRows.rows(),
            otherRowsByKey,
            (row, otherRow) -> {
              hasMatch[row] = true;
              matchCountChanges[otherRow] += weight;
            });
        singleRows.add(
            part.selectRows(row -> matcher.emitsSingleRow(ownIndex, hasMatch[row])).rows());
      }
      return singleRows;
    }

    boolean tryComputeOtherWeights(StoredRows own) {
      int[] rowIndexes =
          IntStream.range(0, otherWeights.length)
              .filter(row -> matchCountChanges[row] != 0)
              .toArray();
      if (rowIndexes.length == 0) {
        return true;
      }
      KeyedRows affectedRows = otherRows.selectRows(rowIndexes, rowIndexes.length);
      if (own.isLarge() || matcher.hasManyPairs(List.of(affectedRows), own.countNetRows())) {
        return false;
      }
      BitSet affectedKeys = new BitSet();
      Arrays.stream(affectedRows.keyIndexes()).forEach(affectedKeys::set);
      KeyedRows ownRows = own.readKeyedRows(affectedKeys::get);
      long[] oldCounts = new long[otherWeights.length];
      matcher.visitMatches(
          1 - ownIndex,
          affectedRows,
          ownRows.rows(),
          new RowsByKey(List.of(ownRows), keyCount),
          (row, _) -> oldCounts[rowIndexes[row]]++);
      for (int row : rowIndexes) {
        otherWeights[row] =
            matcher.getSingleRowWeight(
                1 - ownIndex, oldCounts[row], oldCounts[row] + matchCountChanges[row]);
      }
      return true;
    }

    void emitRows(List<KeyedRows> parts, List<RowBatch> singleRows, long weight, Output output) {
      BatchConsumer consumer = rows -> output.emitRows(rows, weight);
      singleRows.forEach(rows -> matcher.emitSingleRows(ownIndex, rows, consumer));
      matcher.emitSingleRows(
          1 - ownIndex, otherRows.selectRows(row -> otherWeights[row] == weight).rows(), consumer);
      if (matcher.emitsPairs()) {
        parts.forEach(
            part -> matcher.emitPairs(ownIndex, part, otherRows.rows(), otherRowsByKey, consumer));
      }
    }
  }
}
