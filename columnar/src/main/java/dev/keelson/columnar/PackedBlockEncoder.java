package dev.keelson.columnar;

import java.util.Arrays;

/** Writes packed rows as blocks in the format of {@link BatchCodec}. Not thread-safe. */
public final class PackedBlockEncoder {
  /** Receives one block as {@code bytes[0..length)}, which is valid only during the call. */
  @FunctionalInterface
  public interface BlockConsumer {
    void addBlock(byte[] bytes, int length);
  }

  private final ByteWriter output = new ByteWriter(0);
  private final BatchEncoder encoder = new BatchEncoder();
  private final RunLengthCodec runLengthCodec = new RunLengthCodec();

  private long[] integers = {};

  /**
   * Writes the partitions {@code [startPartition, endPartition)} as blocks and returns their size.
   * If those are several partitions, the blocks have a further column with each row's partition.
   */
  public long writeBlocks(
      PartitionedRows run, int startPartition, int endPartition, BlockConsumer consumer) {
    long byteCount = 0;
    PackedBatch rows = run.getRows();
    int columnCount = rows.getColumnCount();
    int valueColumnCount = rows.getValueColumnCount();
    boolean hasPartitionColumn = endPartition - startPartition > 1;
    int endRow = run.getStartRow(endPartition);
    for (int row = run.getStartRow(startPartition); row < endRow; ) {
      int count = run.countBatchRows(row, endRow);
      output.setSize(0);
      int headerPosition =
          BatchEncoder.startBlock(count, columnCount + (hasPartitionColumn ? 1 : 0), output);
      byte[] layout = run.getEncodedLayout(encoder);
      output.writeBytes(layout, 0, layout.length);
      rows.getRows().writeRows(row, count, run.getRowBitCount(), output);
      for (int index = 0; index < valueColumnCount; index++) {
        int header = writeColumn(rows.getColumn(index), row, count);
        output.getArray()[headerPosition++] = (byte) header;
      }
      if (hasPartitionColumn) {
        writePartitionColumn(run, startPartition, endPartition, row, count);
        output.getArray()[headerPosition++] = BatchCodec.LONG_ENCODING;
      }
      for (int index = valueColumnCount; index < columnCount; index++) {
        int header = writeColumn(rows.getColumn(index), row, count);
        output.getArray()[headerPosition++] = (byte) header;
      }
      BatchEncoder.finishBlock(0, output);
      consumer.addBlock(output.getArray(), output.getSize());
      byteCount += output.getSize();
      row += count;
    }
    return byteCount;
  }

  public long getRetainedBytes() {
    return output.getArray().length;
  }

  /** Writes the body of a column and returns its header. */
  private int writeColumn(PackedColumn column, int offset, int count) {
    return switch (column) {
      case PackedColumn.Inline inline ->
          BatchCodec.IS_INLINE
              | RowLayout.getEncoding(inline.getLayout())
              | (inline.isNullable() ? BatchCodec.HAS_NULLS : 0);
      case PackedColumn.Dense(Column values) ->
          values instanceof LongColumn longs
                  && longs.getNulls() == null
                  && runLengthCodec.tryWriteRuns(longs.getValues(), offset, count, output)
              ? BatchCodec.RUN_LENGTH_ENCODING
              : encoder.writeColumn(values, offset, count, output);
      case PackedColumn.Sparse sparse ->
          BatchCodec.IS_SPARSE | writeSparseColumn(sparse, offset, count);
      case PackedColumn.Outliers outliers ->
          BatchCodec.IS_PREDICTION | writeColumn(outliers.remainders(), offset, count);
    };
  }

  private int writeSparseColumn(PackedColumn.Sparse column, int offset, int count) {
    int firstValue = column.countValuesBefore(offset);
    int[] rowIndexes = column.rowIndexes();
    long[] valueRows = reserveIntegers(count);
    int valueCount = 0;
    for (int index = firstValue;
        index < rowIndexes.length && rowIndexes[index] < offset + count;
        index++) {
      valueRows[valueCount++] = (long) rowIndexes[index] - offset;
    }
    output.writeVarint(valueCount);
    if (valueCount == 0) {
      return RowLayout.getEncoding(column.values().getLayout());
    }
    IntegerCodec.writeBounded(valueRows, valueCount, 0, count - 1, output);
    return encoder.writeColumn(column.values(), firstValue, valueCount, output);
  }

  private void writePartitionColumn(
      PartitionedRows run, int startPartition, int endPartition, int offset, int count) {
    long[] partitions = reserveIntegers(count + 1);
    // Summing the boundaries avoids a mispredicted branch per partition.
    Arrays.fill(partitions, 0, count + 1, 0);
    for (int partition = startPartition + 1; partition < endPartition; partition++) {
      partitions[Math.min(Math.max(run.getStartRow(partition) - offset, 0), count)]++;
    }
    long partition = startPartition;
    for (int row = 0; row < count; row++) {
      partition += partitions[row];
      partitions[row] = partition;
    }
    IntegerCodec.writeBounded(partitions, count, startPartition, endPartition - 1, output);
  }

  private long[] reserveIntegers(int count) {
    if (integers.length < count) {
      integers = new long[count + count / 4];
    }
    return integers;
  }
}
