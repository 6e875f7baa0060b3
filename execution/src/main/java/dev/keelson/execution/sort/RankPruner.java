package dev.keelson.execution.sort;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.ValueOrder;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.protocol.plan.TopRankNode;
import java.util.Arrays;
import java.util.List;

/**
 * Drops rows that exceed a small rank limit, without sorting them. For each partition it keeps the
 * least prefixes of the first sort key so far, one per rank. A row with a greater prefix follows
 * that many rows.
 *
 * <p>Forgetting a partition only lets more rows pass, so the table is cleared whenever it outgrows
 * the CPU cache.
 */
final class RankPruner implements AutoCloseable {
  private static final int MAX_LIMIT = 32;
  private static final long MAX_TABLE_BYTES = 4 << 20;

  /** The effect is judged after each this many rows. */
  private static final int SAMPLE_ROW_COUNT = 1 << 13;

  /** Below this ratio, enough partitions repeat that pruning pays now or soon. */
  private static final double MAX_PASS_RATIO = 0.9;

  private static final int FIRST_SUSPENDED_ROW_COUNT = 16 * SAMPLE_ROW_COUNT;

  private final int limit;
  private final boolean isDense;
  private final int[] partitionColumns;
  private final List<DataType> partitionTypes;
  private final SortOrder.Key key;
  private final MemoryReservation reservation;
  private final ArrayArena arena = ArrayArena.createReusing();
  private GroupTable partitions;

  /** {@code limit} ascending values per partition. */
  private long[] leastPrefixes = {};

  private int[] rowIndexes = {};
  private long sampleRowCount;
  private long passedRowCount;
  private long remainingSuspendedRowCount;
  private long nextSuspendedRowCount = FIRST_SUSPENDED_ROW_COUNT;

  RankPruner(TopRankNode node, List<DataType> types, OperatorContext context) {
    limit = (int) node.getLimit();
    isDense = node.getFunction() == TopRankNode.Function.DENSE_RANK;
    partitionColumns = ColumnIndexes.toArray(node.getPartitionColumnsList());
    partitionTypes = ColumnIndexes.selectTypes(types, partitionColumns);
    key = new SortOrder(node.getOrderList(), types).getKey(0);
    partitions = new GroupTable(partitionTypes);
    reservation = context.createReservation("Top rank");
    reservation.setRevocationHandler(this::releaseTable);
  }

  static boolean isSupported(TopRankNode node) {
    return node.getOrderCount() > 0 && node.getLimit() >= 1 && node.getLimit() <= MAX_LIMIT;
  }

  /** Returns the rows that may be within the limit. They are valid until the next call. */
  RowBatch selectRows(RowBatch batch) {
    int rowCount = batch.getRowCount();
    if (remainingSuspendedRowCount > 0) {
      remainingSuspendedRowCount -= rowCount;
      return batch;
    }
    arena.releaseArrays();
    rowIndexes = ArrayGrowth.ensureLength(rowIndexes, rowCount);
    int previousLength = limit * partitions.getGroupCount();
    partitions.findOrAddGroups(batch.selectColumns(partitionColumns), rowIndexes);
    leastPrefixes =
        ArrayGrowth.ensureLength(leastPrefixes, (long) limit * partitions.getGroupCount());
    Arrays.fill(leastPrefixes, previousLength, limit * partitions.getGroupCount(), Long.MAX_VALUE);
    long[] prefixes = computePrefixes(batch.getColumn(key.columnIndex()));
    addPrefixes(prefixes, rowCount);
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      long bound = leastPrefixes[rowIndexes[row] * limit + limit - 1];
      rowIndexes[count] = row;
      count += prefixes[row] <= bound ? 1 : 0;
    }
    reviewEffect(rowCount, count);
    return count == rowCount ? batch : batch.selectPackedRows(rowIndexes, count, arena);
  }

  /** Returns longs that never decrease in the order of the first key. */
  private long[] computePrefixes(Column column) {
    int rowCount = column.getRowCount();
    long[] prefixes = arena.allocateLongs(rowCount);
    ValueOrder.computePrefixes(column, key.flipMask(), prefixes);
    for (int row = 0; key.isDescending() && row < rowCount; row++) {
      prefixes[row] = ~prefixes[row];
    }
    boolean[] nulls = column.getNulls();
    for (int row = 0; nulls != null && row < rowCount; row++) {
      if (nulls[row]) {
        prefixes[row] = key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
      }
    }
    return prefixes;
  }

  private void addPrefixes(long[] prefixes, int rowCount) {
    long[] least = leastPrefixes;
    if (limit == 1) {
      for (int row = 0; row < rowCount; row++) {
        least[rowIndexes[row]] = Math.min(least[rowIndexes[row]], prefixes[row]);
      }
      return;
    }
    for (int row = 0; row < rowCount; row++) {
      if (prefixes[row] < least[rowIndexes[row] * limit + limit - 1]) {
        insertPrefix(prefixes[row], rowIndexes[row] * limit);
      }
    }
  }

  private void insertPrefix(long prefix, int start) {
    long pending = prefix;
    for (int index = start;
        index < start + limit && !(isDense && leastPrefixes[index] == pending);
        index++) {
      long present = leastPrefixes[index];
      leastPrefixes[index] = Math.min(present, pending);
      pending = Math.max(present, pending);
    }
  }

  private void reviewEffect(int rowCount, int passedCount) {
    sampleRowCount += rowCount;
    passedRowCount += passedCount;
    boolean isUseless = false;
    if (sampleRowCount >= (long) SAMPLE_ROW_COUNT * limit) {
      isUseless = passedRowCount > MAX_PASS_RATIO * sampleRowCount;
      sampleRowCount = 0;
      passedRowCount = 0;
    }
    if (isUseless) {
      remainingSuspendedRowCount = nextSuspendedRowCount;
      nextSuspendedRowCount *= 4;
    }
    long byteCount = partitions.getRetainedBytes() + (long) Long.BYTES * leastPrefixes.length;
    if (isUseless || byteCount > MAX_TABLE_BYTES || !reservation.tryResize(byteCount)) {
      releaseTable();
    }
  }

  private void releaseTable() {
    partitions = new GroupTable(partitionTypes);
    leastPrefixes = new long[0];
    reservation.resize(0);
  }

  @Override
  public void close() {
    partitions = new GroupTable(List.of());
    leastPrefixes = new long[0];
    arena.releaseArrays();
    reservation.close();
  }
}
