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

  private final int[] offsets = new int[BUCKET_COUNT + 1];
  private final RowBatch batch;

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
