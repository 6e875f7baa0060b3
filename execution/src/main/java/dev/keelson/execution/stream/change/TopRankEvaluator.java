package dev.keelson.execution.stream.change;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.sort.SortOrder;
import dev.keelson.execution.stream.state.KeyedRows;
import dev.keelson.execution.stream.state.RowsByKey;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.TopRankNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Maintains the first rows by ROW_NUMBER of an append-only input. It inserts the new rows of a key
 * among the stored ones, and emits only the rows whose rank has changed.
 */
final class TopRankEvaluator implements ChangeEvaluator {
  /** An insertion moves up to this many references. Beyond it, the general operator sorts. */
  private static final int MAX_LIMIT = 1024;

  private final int limit;
  private final int[] partitionColumns;
  private final SortOrder order;
  private final RankCutoffs cutoffs;

  TopRankEvaluator(TopRankNode node, List<DataType> types) {
    limit = (int) node.getLimit();
    partitionColumns = ColumnIndexes.toArray(node.getPartitionColumnsList());
    order =
        SortOrder.forPartitions(List.of(), node.getOrderList(), node.getTieBreakersList(), types);
    cutoffs = new RankCutoffs(ColumnIndexes.selectTypes(types, partitionColumns));
  }

  static boolean canEvaluate(PlanNode operator) {
    TopRankNode node = operator.getTopRank();
    return node.getFunction() == TopRankNode.Function.ROW_NUMBER
        && node.getLimit() >= 1
        && node.getLimit() <= MAX_LIMIT;
  }

  @Override
  public RowBatch filterInput(RowBatch batch) {
    return cutoffs.isEmpty()
        ? batch
        : cutoffs.selectRows(
            batch, batch.selectColumns(partitionColumns), order.computePrefixes(batch));
  }

  @Override
  public long getCacheBytes() {
    return cutoffs.getRetainedBytes();
  }

  @Override
  public void clearCaches() {
    cutoffs.clearCutoffs();
  }

  @Override
  public boolean tryApplyChange(Change change, List<StoredRows> stored, Output output) {
    StoredRows partitions = stored.getFirst();
    if (partitions.isLarge()) {
      return false;
    }
    List<KeyedRows> parts = new ArrayList<>(List.of(partitions.readKeyedRows(_ -> true)));
    parts.addAll(change.insertions());
    Ranking ranking = new Ranking(parts, change.keys().getRowCount());
    for (int key = 0; key < change.keys().getRowCount(); key++) {
      ranking.rankPartition(key);
    }
    ranking.emitChanges(output);
    partitions.writeRows(ranking.changedKeys, ranking.selectStoredRows(), List.of());
    ranking.updateCutoffs(change.keys());
    return true;
  }

  /** The ranks of the rows of one change. Part 0 has the stored rows, and rank 0 is no rank. */
  private final class Ranking {
    final BitSet changedKeys = new BitSet();

    private final List<KeyedRows> parts;
    private final RowsByKey rows;
    private final long[][] prefixes;
    private final long[] oldRanks;
    private final long[][] newRanks;

    // The first rows of the current partition, in order.
    private final long[] topReferences = new long[limit];
    private final long[] topPrefixes = new long[limit];
    private int topCount;

    private final int[] cutoffKeys;
    private final long[] cutoffPrefixes;
    private int cutoffCount;

    Ranking(List<KeyedRows> parts, int keyCount) {
      this.parts = parts;
      rows = new RowsByKey(parts, keyCount);
      prefixes =
          parts.stream().map(part -> order.computePrefixes(part.rows())).toArray(long[][]::new);
      oldRanks = new long[parts.getFirst().getRowCount()];
      newRanks = parts.stream().map(part -> new long[part.getRowCount()]).toArray(long[][]::new);
      cutoffKeys = new int[keyCount];
      cutoffPrefixes = new long[keyCount];
    }

    void rankPartition(int key) {
      topCount = 0;
      int position = rows.getStart(key);
      int end = rows.getEnd(key);
      for (;
          position < end && RowsByKey.getPartIndex(rows.getReference(position)) == 0;
          position++) {
        insertRow(rows.getReference(position));
      }
      for (int index = 0; index < topCount; index++) {
        oldRanks[RowsByKey.getRowIndex(topReferences[index])] = index + 1;
      }
      long oldCutoff = topCount == limit ? topPrefixes[limit - 1] : Long.MAX_VALUE;
      int droppedCount = 0;
      for (; position < end; position++) {
        if (getPrefix(rows.getReference(position)) > oldCutoff) {
          droppedCount++;
        } else {
          insertRow(rows.getReference(position));
        }
      }
      assignNewRanks(key);
      // A single duplicate in a deduplication does not show that its key is busy.
      if (droppedCount > (limit == 1 ? 1 : 0)) {
        cutoffKeys[cutoffCount] = key;
        cutoffPrefixes[cutoffCount++] = topPrefixes[limit - 1];
      }
    }

    private void assignNewRanks(int key) {
      int partIndexBits = 0;
      for (int index = 0; index < topCount; index++) {
        int partIndex = RowsByKey.getPartIndex(topReferences[index]);
        newRanks[partIndex][RowsByKey.getRowIndex(topReferences[index])] = index + 1;
        partIndexBits |= partIndex;
      }
      if (partIndexBits != 0) {
        changedKeys.set(key);
      }
    }

    private long getPrefix(long reference) {
      return prefixes[RowsByKey.getPartIndex(reference)][RowsByKey.getRowIndex(reference)];
    }

    /** Inserts a row after the equal ones, unless that is beyond the limit. */
    private void insertRow(long reference) {
      long prefix = getPrefix(reference);
      int index = topCount;
      if (topCount > 0 && precedesTopRow(reference, prefix, topCount - 1)) {
        index = findInsertionIndex(reference, prefix);
        int movedCount = Math.min(topCount, limit - 1) - index;
        System.arraycopy(topReferences, index, topReferences, index + 1, movedCount);
        System.arraycopy(topPrefixes, index, topPrefixes, index + 1, movedCount);
      }
      if (index < limit) {
        topReferences[index] = reference;
        topPrefixes[index] = prefix;
        topCount = Math.min(topCount + 1, limit);
      }
    }

    /** Requires that the row precedes the last of the top rows. */
    private int findInsertionIndex(long reference, long prefix) {
      int low = 0;
      int high = topCount - 1;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (precedesTopRow(reference, prefix, middle)) {
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      return low;
    }

    private boolean precedesTopRow(long reference, long prefix, int topIndex) {
      return prefix == topPrefixes[topIndex]
          ? compareRows(reference, topReferences[topIndex]) < 0
          : prefix < topPrefixes[topIndex];
    }

    private int compareRows(long left, long right) {
      return order.compareRows(
          parts.get(RowsByKey.getPartIndex(left)).rows(),
          RowsByKey.getRowIndex(left),
          parts.get(RowsByKey.getPartIndex(right)).rows(),
          RowsByKey.getRowIndex(right));
    }

    void emitChanges(Output output) {
      output.emitRows(selectRankedRows(0, oldRanks, newRanks[0]), Changes.DELETION);
      output.emitRows(selectRankedRows(0, newRanks[0], oldRanks), Changes.INSERTION);
      for (int index = 1; index < parts.size(); index++) {
        long[] noRanks = new long[newRanks[index].length];
        output.emitRows(selectRankedRows(index, newRanks[index], noRanks), Changes.INSERTION);
      }
    }

    /**
     * Returns the rows that have one of {@code ranks} but not {@code otherRanks}, with that rank.
     */
    private RowBatch selectRankedRows(int partIndex, long[] ranks, long[] otherRanks) {
      int[] rowIndexes = new int[ranks.length];
      int count = 0;
      for (int row = 0; row < ranks.length; row++) {
        rowIndexes[count] = row;
        count += ranks[row] != 0 && ranks[row] != otherRanks[row] ? 1 : 0;
      }
      RowBatch ranked =
          RowBatches.appendColumns(
              parts.get(partIndex).rows(), new LongColumn(ranks.length, ranks, null));
      return count == ranks.length ? ranked : ranked.gather(rowIndexes, 0, count);
    }

    /** Returns the new rows of {@link #changedKeys}. */
    List<KeyedRows> selectStoredRows() {
      return IntStream.range(0, parts.size()).mapToObj(this::selectStoredRows).toList();
    }

    private KeyedRows selectStoredRows(int partIndex) {
      KeyedRows part = parts.get(partIndex);
      long[] ranks = newRanks[partIndex];
      int[] rowIndexes = new int[ranks.length];
      int count = 0;
      for (int row = 0; row < ranks.length; row++) {
        rowIndexes[count] = row;
        count += ranks[row] != 0 && changedKeys.get(part.keyIndexes()[row]) ? 1 : 0;
      }
      return part.selectRows(rowIndexes, count);
    }

    void updateCutoffs(RowBatch keys) {
      if (cutoffCount > 0) {
        RowBatch partitionKeys =
            keys.selectColumns(GroupTable.createSequence(0, partitionColumns.length));
        cutoffs.setCutoffs(partitionKeys.gather(cutoffKeys, 0, cutoffCount), cutoffPrefixes);
      }
    }
  }
}
