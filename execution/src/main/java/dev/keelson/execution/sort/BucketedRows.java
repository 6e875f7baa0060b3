package dev.keelson.execution.sort;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import java.util.ArrayList;
import java.util.List;

/** The rows of several batches as one batch, in which the rows of each hash bucket are adjacent. */
final class BucketedRows {
  static final int BUCKET_COUNT = 64;

  /** Bits that neither exchanges (the highest) nor spilling operators (the lowest) have used. */
  private static final int HASH_SHIFT = 24;

  private static final int LONGS_PER_CACHE_LINE = 8;
  private static final int MAX_PREFETCH_ROW_COUNT = 1 << 16;

  private final int[] offsets = new int[BUCKET_COUNT + 1];
  private final RowBatch batch;

  /** Keeps the JIT compiler from removing the reads of {@link #prefetchBucket}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedBits;

  /** Takes a list that is not empty. */
  BucketedRows(List<RowBatch> batches, int[] keyColumns) {
    List<int[]> positions = new ArrayList<>();
    for (RowBatch input : batches) {
      positions.add(findBuckets(input, keyColumns));
    }
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      offsets[bucket + 1] += offsets[bucket];
    }
    int[] nextPositions = offsets.clone();
    for (int[] buckets : positions) {
      replaceBucketsByPositions(buckets, nextPositions);
    }
    Column[] columns = new Column[batches.getFirst().getColumnCount()];
    for (int index = 0; index < columns.length; index++) {
      List<Column> pieces = new ArrayList<>(batches.size());
      for (RowBatch input : batches) {
        pieces.add(input.getColumn(index));
      }
      columns[index] = scatterColumn(pieces, positions, offsets[BUCKET_COUNT]);
    }
    this.batch = new RowBatch(offsets[BUCKET_COUNT], columns);
  }

  RowBatch getBatch() {
    return batch;
  }

  int getStart(int bucket) {
    return offsets[bucket];
  }

  int getEnd(int bucket) {
    return offsets[bucket + 1];
  }

  /** Loads a bucket into the CPU cache by sequential reads, ahead of the random ones of a sort. */
  void prefetchBucket(int bucket) {
    int end = Math.min(getEnd(bucket), getStart(bucket) + MAX_PREFETCH_ROW_COUNT);
    for (Column column : batch.getColumns()) {
      if (column instanceof LongColumn longs) {
        prefetchedBits ^= readCacheLines(longs.getValues(), getStart(bucket), end);
      }
    }
  }

  private static long readCacheLines(long[] values, int start, int end) {
    long bits = 0;
    for (int index = start; index < end; index += LONGS_PER_CACHE_LINE) {
      bits ^= values[index];
    }
    return bits;
  }

  private int[] findBuckets(RowBatch input, int[] keyColumns) {
    long[] hashes = RowHasher.hashRows(input, keyColumns);
    int[] buckets = new int[hashes.length];
    for (int rowIndex = 0; rowIndex < buckets.length; rowIndex++) {
      buckets[rowIndex] = (int) (hashes[rowIndex] >>> HASH_SHIFT) & (BUCKET_COUNT - 1);
      offsets[buckets[rowIndex] + 1]++;
    }
    return buckets;
  }

  private static void replaceBucketsByPositions(int[] buckets, int[] nextPositions) {
    for (int rowIndex = 0; rowIndex < buckets.length; rowIndex++) {
      buckets[rowIndex] = nextPositions[buckets[rowIndex]]++;
    }
  }

  private static Column scatterColumn(List<Column> pieces, List<int[]> positions, int rowCount) {
    ColumnLayout layout = pieces.getFirst().getLayout();
    if (layout != ColumnLayout.LONG) {
      ColumnBuilder builder = ColumnBuilder.create(layout, rowCount);
      int[] sourceRows = new int[rowCount];
      for (int index = 0; index < pieces.size(); index++) {
        scatterSequence(builder.getRowCount(), positions.get(index), sourceRows);
        builder.appendRange(pieces.get(index), 0, pieces.get(index).getRowCount());
      }
      return builder.build().gather(sourceRows, 0, rowCount);
    }
    long[] values = new long[rowCount];
    boolean[] nulls = null;
    for (int index = 0; index < pieces.size(); index++) {
      LongColumn piece = (LongColumn) pieces.get(index);
      scatterLongs(piece.getValues(), positions.get(index), values);
      boolean[] pieceNulls = piece.getNulls();
      if (pieceNulls != null) {
        nulls = nulls == null ? new boolean[rowCount] : nulls;
        scatterFlags(pieceNulls, positions.get(index), nulls);
      }
    }
    return new LongColumn(rowCount, values, nulls);
  }

  private static void scatterSequence(int firstValue, int[] positions, int[] target) {
    for (int index = 0; index < positions.length; index++) {
      target[positions[index]] = firstValue + index;
    }
  }

  private static void scatterLongs(long[] source, int[] positions, long[] target) {
    for (int index = 0; index < positions.length; index++) {
      target[positions[index]] = source[index];
    }
  }

  private static void scatterFlags(boolean[] source, int[] positions, boolean[] target) {
    for (int index = 0; index < positions.length; index++) {
      target[positions[index]] = source[index];
    }
  }
}
