package dev.keelson.columnar;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Buffers packed rows and orders them by partition with a counting sort. Not thread-safe. */
public final class RowScatterer {
  private final RowPacker packer;
  private final int partitionCount;
  private final int[] partitionRowCounts;
  private final List<PackedBatch> batches = new ArrayList<>();

  // For each batch, each row's partition, and during sortRows its position in the result.
  private final List<int[]> destinations = new ArrayList<>();
  private int rowCount;

  /** The size of the batches, and of the sorted copies of the values beside their rows. */
  private long bufferedBytes;

  public RowScatterer(RowPacker packer, int partitionCount) {
    this.packer = packer;
    this.partitionCount = partitionCount;
    this.partitionRowCounts = new int[partitionCount];
  }

  public int getRowCount() {
    return rowCount;
  }

  /**
   * Returns the memory that the buffered rows need, including for {@link #sortRows}. It is at least
   * their unpacked size, because the next batch may widen the layout of all rows.
   */
  public long getRetainedBytes() {
    long stride = batches.isEmpty() ? 0 : Math.max(Long.BYTES, batches.getLast().getRowBytes());
    long packedBytes = Math.max(bufferedBytes, stride * rowCount) + stride * rowCount;
    return Math.max(packedBytes, (long) packer.getUnpackedRowBytes() * rowCount);
  }

  /**
   * Buffers the leading columns of {@code batch}, whose row r belongs to {@code partitions[r]}. It
   * does not retain the batch in the sense of {@link BatchConsumer#retainsBatches}.
   */
  public void addRows(RowBatch batch, int[] partitions) {
    int count = batch.getRowCount();
    if (count == 0) {
      return;
    }
    PackedBatch packed = packer.packBatch(batch);
    int[] rowPartitions = ArrayPool.INTS.acquireArray(count);
    System.arraycopy(partitions, 0, rowPartitions, 0, count);
    countRows(partitions, count, partitionRowCounts);
    batches.add(packed);
    destinations.add(rowPartitions);
    rowCount += count;
    bufferedBytes += packed.getRetainedBytes() + (long) Integer.BYTES * rowPartitions.length;
    for (int index = 0; index < packed.getColumnCount(); index++) {
      bufferedBytes += computeSortedBytes(packed.getColumn(index));
    }
  }

  private static void countRows(int[] partitions, int count, int[] rowCounts) {
    for (int row = 0; row < count; row++) {
      rowCounts[partitions[row]]++;
    }
  }

  /** Rows may share a string until it is copied. */
  private static long computeSortedBytes(PackedColumn column) {
    return column instanceof PackedColumn.Separate separate
            && separate.values() instanceof BytesColumn strings
        ? strings.computeValueBytes() + 3L * Integer.BYTES * strings.getRowCount()
        : column.getRetainedBytes();
  }

  /**
   * Removes the buffered rows and returns them ordered by partition, and within a partition in the
   * order of their arrival.
   */
  public PartitionedRows sortRows() {
    int[] startRows = new int[partitionCount + 1];
    if (rowCount == 0) {
      return new PartitionedRows(startRows, new byte[0], 0, new PackedColumn[0]);
    }
    for (int partition = 0; partition < partitionCount; partition++) {
      startRows[partition + 1] = startRows[partition] + partitionRowCounts[partition];
    }
    int[] nextPositions = partitionRowCounts;
    System.arraycopy(startRows, 0, nextPositions, 0, partitionCount);
    for (int index = 0; index < batches.size(); index++) {
      assignPositions(destinations.get(index), batches.get(index).getRowCount(), nextPositions);
    }
    packer.unifyLayouts(batches);
    PackedBatch last = batches.getLast();
    byte[] sortedBytes = scatterPackedRows(last.getRowBytes());
    PackedColumn[] columns = new PackedColumn[last.getColumnCount()];
    for (int index = 0; index < columns.length; index++) {
      columns[index] =
          switch (last.getColumn(index)) {
            case PackedColumn.Inline inline -> inline;
            case PackedColumn.Dense(LongColumn _) -> scatterLongColumn(index);
            case PackedColumn.Dense _ -> sortDenseColumn(index);
            case PackedColumn.Sparse _ -> sortSparseColumn(index);
          };
    }
    removeRows();
    return new PartitionedRows(startRows, sortedBytes, last.getRowBytes(), columns);
  }

  private static void assignPositions(int[] partitions, int count, int[] nextPositions) {
    for (int row = 0; row < count; row++) {
      partitions[row] = nextPositions[partitions[row]]++;
    }
  }

  private byte[] scatterPackedRows(int rowBytes) {
    // A narrower row is stored as a whole word, which would overwrite the next row.
    int stride = rowBytes == 0 ? 0 : Math.max(Long.BYTES, rowBytes);
    int byteCount = Math.toIntExact(PartitionedRows.FIRST_ROW_OFFSET + (long) stride * rowCount);
    byte[] sortedBytes = ArrayPool.BYTES.acquireArray(byteCount);
    if (rowBytes == 0) {
      return sortedBytes;
    }
    // Sequential stores load the array into the cache faster than the scattered ones would.
    Arrays.fill(sortedBytes, 0, byteCount, (byte) 0);
    for (int index = 0; index < batches.size(); index++) {
      PackedBatch batch = batches.get(index);
      batch
          .getRows()
          .scatterRows(
              batch.getRowCount(),
              destinations.get(index),
              sortedBytes,
              PartitionedRows.FIRST_ROW_OFFSET,
              stride);
    }
    if (rowBytes < stride) {
      compactNarrowRows(sortedBytes, rowCount, rowBytes);
    }
    return sortedBytes;
  }

  private static void compactNarrowRows(byte[] bytes, int count, int rowBytes) {
    int start = PartitionedRows.FIRST_ROW_OFFSET;
    for (int row = 0; row < count; row++) {
      LittleEndian.setLong(
          bytes, start + row * rowBytes, LittleEndian.getLong(bytes, start + row * Long.BYTES));
    }
  }

  private PackedColumn scatterLongColumn(int columnIndex) {
    long[] values = new long[rowCount];
    boolean[] nulls = new boolean[rowCount];
    for (int index = 0; index < batches.size(); index++) {
      scatterLongs(
          (LongColumn) getValues(batches.get(index), columnIndex),
          destinations.get(index),
          values,
          nulls);
    }
    return new PackedColumn.Dense(new LongColumn(rowCount, values, nulls));
  }

  private static void scatterLongs(
      LongColumn source, int[] positions, long[] values, boolean[] nulls) {
    for (int row = 0; row < source.getRowCount(); row++) {
      values[positions[row]] = source.getLong(row);
      nulls[positions[row]] = source.isNull(row);
    }
  }

  private PackedColumn sortDenseColumn(int columnIndex) {
    int[] sourceRows = new int[rowCount];
    int firstRow = 0;
    for (int index = 0; index < batches.size(); index++) {
      int count = batches.get(index).getRowCount();
      scatterSequence(firstRow, count, destinations.get(index), sourceRows);
      firstRow += count;
    }
    return new PackedColumn.Dense(concatenateValues(columnIndex).gather(sourceRows, 0, rowCount));
  }

  private static void scatterSequence(int firstValue, int count, int[] positions, int[] target) {
    for (int index = 0; index < count; index++) {
      target[positions[index]] = firstValue + index;
    }
  }

  private PackedColumn sortSparseColumn(int columnIndex) {
    Column values = concatenateValues(columnIndex);
    // Each has a row's position in its high half, and the index of its value in its low half.
    long[] sortKeys = new long[values.getRowCount()];
    int valueCount = 0;
    for (int index = 0; index < batches.size(); index++) {
      int[] positions = destinations.get(index);
      for (int row :
          ((PackedColumn.Sparse) batches.get(index).getColumn(columnIndex)).rowIndexes()) {
        sortKeys[valueCount] = (long) positions[row] << Integer.SIZE | valueCount;
        valueCount++;
      }
    }
    Arrays.sort(sortKeys);
    int[] rowIndexes = new int[valueCount];
    int[] valueIndexes = new int[valueCount];
    for (int index = 0; index < valueCount; index++) {
      rowIndexes[index] = (int) (sortKeys[index] >>> Integer.SIZE);
      valueIndexes[index] = (int) sortKeys[index];
    }
    return new PackedColumn.Sparse(values.gather(valueIndexes, 0, valueCount), rowIndexes);
  }

  private Column concatenateValues(int columnIndex) {
    List<RowBatch> pieces = new ArrayList<>(batches.size());
    for (PackedBatch batch : batches) {
      Column values = getValues(batch, columnIndex);
      pieces.add(new RowBatch(values.getRowCount(), values));
    }
    return RowBatches.concatenate(pieces).getColumn(0);
  }

  private static Column getValues(PackedBatch batch, int columnIndex) {
    return ((PackedColumn.Separate) batch.getColumn(columnIndex)).values();
  }

  /** Discards the buffered rows. */
  public void removeRows() {
    if (rowCount == 0) {
      return;
    }
    batches.forEach(PackedBatch::releaseArrays);
    batches.clear();
    while (!destinations.isEmpty()) {
      ArrayPool.INTS.releaseArray(destinations.removeLast());
    }
    Arrays.fill(partitionRowCounts, 0);
    rowCount = 0;
    bufferedBytes = 0;
    packer.startRun();
  }
}
