package dev.keelson.columnar;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Copies the values beside the rows of packed batches of one layout into one batch, with each row
 * at a given position.
 */
final class RunPermutation {
  private final List<PackedBatch> batches;
  private final List<int[]> destinations;
  private final int rowCount;

  /** Row r of batch b goes to position {@code destinations.get(b)[r]}, below {@code rowCount}. */
  RunPermutation(List<PackedBatch> batches, List<int[]> destinations, int rowCount) {
    this.batches = batches;
    this.destinations = destinations;
    this.rowCount = rowCount;
  }

  /** Returns the batch of {@code sortedRows}, whose words are already at their positions. */
  PackedBatch permuteColumns(RowWords sortedRows) {
    PackedBatch last = batches.getLast();
    PackedColumn[] columns = new PackedColumn[last.getColumnCount()];
    for (int index = 0; index < columns.length; index++) {
      columns[index] =
          switch (last.getColumn(index)) {
            case PackedColumn.Inline inline -> inline;
            case PackedColumn.Dense(LongColumn _) -> scatterLongColumn(index);
            case PackedColumn.Dense(BytesColumn _) ->
                haveSmallDictionaries(index) ? sortDenseColumn(index) : scatterStringColumn(index);
            case PackedColumn.Dense _ -> sortDenseColumn(index);
            case PackedColumn.Sparse _ -> sortSparseColumn(index);
            case PackedColumn.Outliers outliers ->
                new PackedColumn.Outliers(outliers.prediction(), sortSparseColumn(index));
          };
    }
    return new PackedBatch(rowCount, sortedRows, columns);
  }

  private PackedColumn scatterLongColumn(int columnIndex) {
    long[] values = new long[rowCount];
    boolean[] nulls = null;
    for (int index = 0; index < batches.size(); index++) {
      LongColumn source = (LongColumn) getValues(batches.get(index), columnIndex);
      WordScatterer.scatterWords(
          source.getValues(), source.getRowCount(), destinations.get(index), values);
      boolean[] sourceNulls = source.getNulls();
      if (sourceNulls != null) {
        nulls = nulls == null ? new boolean[rowCount] : nulls;
        scatterFlags(sourceNulls, source.getRowCount(), destinations.get(index), nulls);
      }
    }
    return new PackedColumn.Dense(new LongColumn(rowCount, values, nulls));
  }

  private static void scatterFlags(boolean[] source, int count, int[] positions, boolean[] target) {
    for (int row = 0; row < count; row++) {
      target[positions[row]] = source[row];
    }
  }

  private boolean haveSmallDictionaries(int columnIndex) {
    for (PackedBatch batch : batches) {
      BytesColumn strings = (BytesColumn) getValues(batch, columnIndex);
      if (strings.getEntryIndexes() == null
          || strings.getEntryCount() > BytesDictionary.MAX_ENTRY_COUNT) {
        return false;
      }
    }
    return true;
  }

  /** Moves the bytes too, since gathering them later would miss the cache twice per string. */
  private PackedColumn scatterStringColumn(int columnIndex) {
    int[] offsets = new int[rowCount + 1];
    boolean[] nulls = null;
    for (int index = 0; index < batches.size(); index++) {
      BytesColumn source = (BytesColumn) getValues(batches.get(index), columnIndex);
      scatterLengths(source, destinations.get(index), offsets);
      boolean[] sourceNulls = source.getNulls();
      if (sourceNulls != null) {
        nulls = nulls == null ? new boolean[rowCount] : nulls;
        scatterFlags(sourceNulls, source.getRowCount(), destinations.get(index), nulls);
      }
    }
    convertLengthsToOffsets(offsets);
    byte[] data = new byte[offsets[rowCount]];
    for (int index = 0; index < batches.size(); index++) {
      scatterBytes(
          (BytesColumn) getValues(batches.get(index), columnIndex),
          destinations.get(index),
          offsets,
          data);
    }
    return new PackedColumn.Dense(new BytesColumn(rowCount, data, offsets, nulls));
  }

  private static void scatterLengths(BytesColumn source, int[] positions, int[] offsets) {
    for (int row = 0; row < source.getRowCount(); row++) {
      offsets[positions[row] + 1] = source.getLength(row);
    }
  }

  private static void convertLengthsToOffsets(int[] offsets) {
    int offset = 0;
    for (int index = 0; index < offsets.length; index++) {
      offset = Math.addExact(offset, offsets[index]);
      offsets[index] = offset;
    }
  }

  private static void scatterBytes(
      BytesColumn source, int[] positions, int[] offsets, byte[] data) {
    source.prefetchValues();
    for (int row = 0; row < source.getRowCount(); row++) {
      ShortBytes.copyBytes(
          source.getData(),
          source.getStart(row),
          data,
          offsets[positions[row]],
          source.getLength(row));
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

  private PackedColumn.Sparse sortSparseColumn(int columnIndex) {
    Column values = concatenateValues(columnIndex);
    // Each has a row's position in its high half, and the index of its value in its low half.
    long[] sortKeys = new long[values.getRowCount()];
    int valueCount = 0;
    for (int index = 0; index < batches.size(); index++) {
      int[] positions = destinations.get(index);
      for (int row :
          ((PackedColumn.Sparse) getSeparateColumn(batches.get(index), columnIndex)).rowIndexes()) {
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
    return getSeparateColumn(batch, columnIndex).values();
  }

  private static PackedColumn.Separate getSeparateColumn(PackedBatch batch, int columnIndex) {
    PackedColumn column = batch.getColumn(columnIndex);
    return column instanceof PackedColumn.Outliers outliers
        ? outliers.remainders()
        : (PackedColumn.Separate) column;
  }
}
