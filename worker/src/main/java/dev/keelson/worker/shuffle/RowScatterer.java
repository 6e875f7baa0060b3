package dev.keelson.worker.shuffle;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Buffers rows and orders them by partition with a counting sort. It moves one column at a time, so
 * the cache holds only one line per partition.
 */
final class RowScatterer {
  private final int[] partitionRowCounts;
  private final List<ColumnBuffer> columns = new ArrayList<>();
  // Each buffered row's partition, and during sortRows its position in the result.
  private int[] destinations = {};
  private int rowCount;

  RowScatterer(List<ColumnLayout> layouts, int partitionCount) {
    partitionRowCounts = new int[partitionCount];
    for (ColumnLayout layout : layouts) {
      columns.add(layout == ColumnLayout.BYTES ? new BytesBuffer() : new WordBuffer());
    }
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the memory that the buffered rows need, including for {@link #sortRows}. */
  long getRetainedBytes() {
    long byteCount = (long) Integer.BYTES * destinations.length;
    for (ColumnBuffer column : columns) {
      byteCount += column.getRetainedBytes();
    }
    return byteCount;
  }

  /** Buffers the leading columns of {@code batch}, whose row r belongs to {@code partitions[r]}. */
  void addRows(RowBatch batch, int[] partitions) {
    int count = batch.getRowCount();
    if (rowCount + count > destinations.length) {
      destinations = Arrays.copyOf(destinations, Math.max(rowCount + count, 2 * rowCount));
    }
    System.arraycopy(partitions, 0, destinations, rowCount, count);
    for (int row = 0; row < count; row++) {
      partitionRowCounts[partitions[row]]++;
    }
    for (int index = 0; index < columns.size(); index++) {
      columns.get(index).addColumn(batch.getColumn(index));
    }
    rowCount += count;
  }

  /**
   * Removes the buffered rows and returns them ordered by partition. The batch is valid only until
   * the next call, which reuses its arrays.
   *
   * @param partitionEnds receives the index after each partition's last row
   */
  RowBatch sortRows(int[] partitionEnds) {
    int start = 0;
    for (int partition = 0; partition < partitionRowCounts.length; partition++) {
      partitionEnds[partition] = start;
      start += partitionRowCounts[partition];
    }
    int[] positions = destinations;
    for (int row = 0; row < rowCount; row++) {
      positions[row] = partitionEnds[positions[row]]++;
    }
    Column[] sorted = new Column[columns.size()];
    for (int index = 0; index < sorted.length; index++) {
      sorted[index] = columns.get(index).scatterRows(positions, rowCount);
    }
    RowBatch batch = new RowBatch(rowCount, sorted);
    Arrays.fill(partitionRowCounts, 0);
    rowCount = 0;
    return batch;
  }

  /** Frees the arrays that are kept for reuse. No rows may be buffered. */
  void releaseBuffers() {
    destinations = new int[0];
    for (int index = 0; index < columns.size(); index++) {
      if (columns.get(index) instanceof WordBuffer words) {
        WordArrayPool.releaseArray(words.lowWords);
        columns.set(index, new WordBuffer());
      }
    }
  }

  private static boolean @Nullable [] scatterNulls(
      List<? extends Column> sources, int[] positions, int rowCount) {
    boolean[] target = null;
    int offset = 0;
    for (Column source : sources) {
      boolean[] nulls = source.getNulls();
      if (nulls != null) {
        target = target == null ? new boolean[rowCount] : target;
        for (int row = 0; row < source.getRowCount(); row++) {
          target[positions[offset + row]] = nulls[row];
        }
      }
      offset += source.getRowCount();
    }
    return target;
  }

  private interface ColumnBuffer {
    void addColumn(Column column);

    Column scatterRows(int[] positions, int rowCount);

    long getRetainedBytes();
  }

  /** Keeps references to fixed-width columns. */
  private static final class WordBuffer implements ColumnBuffer {
    private final List<Column> sources = new ArrayList<>();
    private long sourceBytes;
    private long[] lowWords = {};
    private long[] highWords = {};

    @Override
    public void addColumn(Column column) {
      sources.add(column);
      sourceBytes += column.getRetainedBytes();
    }

    @Override
    public Column scatterRows(int[] positions, int rowCount) {
      boolean isWide = sources.getFirst() instanceof Int128Column;
      if (lowWords.length < rowCount) {
        WordArrayPool.releaseArray(lowWords);
        lowWords = WordArrayPool.acquireArray(rowCount);
        highWords = new long[isWide ? lowWords.length : 0];
      }
      // Sequential stores load the array into the cache faster than the scattered ones would.
      Arrays.fill(lowWords, 0, rowCount, 0);
      int offset = 0;
      for (Column source : sources) {
        int count = source.getRowCount();
        if (source instanceof Int128Column decimals) {
          scatterWords(decimals.getHighWords(), count, positions, offset, highWords);
          scatterWords(decimals.getLowWords(), count, positions, offset, lowWords);
        } else {
          scatterWords(((LongColumn) source).getValues(), count, positions, offset, lowWords);
        }
        offset += count;
      }
      boolean[] nulls = scatterNulls(sources, positions, rowCount);
      sources.clear();
      sourceBytes = 0;
      return isWide
          ? new Int128Column(rowCount, highWords, lowWords, nulls)
          : new LongColumn(rowCount, lowWords, nulls);
    }

    private static void scatterWords(
        long[] words, int count, int[] positions, int offset, long[] target) {
      for (int row = 0; row < count; row++) {
        target[positions[offset + row]] = words[row];
      }
    }

    @Override
    public long getRetainedBytes() {
      long targetBytes = (long) Long.BYTES * (lowWords.length + highWords.length);
      return sourceBytes + Math.max(sourceBytes, targetBytes);
    }
  }

  /** Copies strings, since a batch may keep far more bytes reachable than its rows have. */
  private static final class BytesBuffer implements ColumnBuffer {
    private final BytesColumnBuilder builder = new BytesColumnBuilder(0);

    @Override
    public void addColumn(Column column) {
      builder.appendRange(column, 0, column.getRowCount());
    }

    @Override
    public Column scatterRows(int[] positions, int rowCount) {
      BytesColumn source = builder.build();
      int[] entryIndexes = new int[rowCount];
      for (int row = 0; row < rowCount; row++) {
        entryIndexes[positions[row]] = source.getEntryIndex(row);
      }
      return new BytesColumn(
          rowCount,
          source.getData(),
          source.getOffsets(),
          source.getEntryCount(),
          entryIndexes,
          scatterNulls(List.of(source), positions, rowCount));
    }

    @Override
    public long getRetainedBytes() {
      return builder.getRetainedBytes() + (long) Integer.BYTES * builder.getRowCount();
    }
  }
}
