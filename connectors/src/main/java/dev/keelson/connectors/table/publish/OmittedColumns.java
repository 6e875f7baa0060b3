package dev.keelson.connectors.table.publish;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.metadata.AddedFields;
import dev.keelson.formats.RowKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Carries the values of the columns that an upsert does not write over to the rows that replace
 * theirs. If they exceed the memory, it holds those of one hash partition of the keys at a time.
 */
final class OmittedColumns implements AutoCloseable {
  private static final int KEY_OVERHEAD_BYTES = 120;

  /**
   * Held even if the reservation refuses it, because each partition costs a pass over the files.
   */
  private static final long MIN_PARTITION_BYTES = 4 << 20;

  private static final int MAX_PARTITION_COUNT = 1 << 16;

  private final TableTarget target;
  private final int[] columnIndexes;
  private final List<Field> tableColumns;
  private final List<Field> jobColumns;

  /** The written columns to which another writer has added fields. Only those are kept. */
  private final List<Integer> widenedIndexes;

  private final RowKeys keyEncoder;
  private final MemoryReservation memory;
  private final ColumnBuilder[] builders;
  private final List<Column> savedColumns = new ArrayList<>();

  /** Row 0 of the saved columns is NULL, for the keys that the table lacks. */
  private Map<ByteString, Integer> rowIndexesByKey = new HashMap<>();

  private int partitionCount = 1;
  private int partitionIndex;
  private long requiredBytes;

  /** The size at which the reservation was refused, or 0. Later values are only measured. */
  private long refusedBytes;

  /** {@code tableLayout} has the job's columns, followed by those that only the table has. */
  OmittedColumns(TableTarget target, TableLayout tableLayout) {
    this.target = target;
    tableColumns = tableLayout.columns();
    jobColumns = target.layout().columns();
    widenedIndexes = listWidenedIndexes(target, tableColumns);
    columnIndexes =
        IntStream.range(0, tableColumns.size())
            .filter(
                index ->
                    index >= jobColumns.size()
                        || widenedIndexes.contains(index)
                        || target.definition().getOmittedColumnsList().contains(index))
            .toArray();
    keyEncoder = new RowKeys(Ints.toArray(target.keyIndexes()));
    memory = target.context().createMemoryReservation();
    builders = new ColumnBuilder[columnIndexes.length];
    clearValues();
  }

  private static List<Integer> listWidenedIndexes(TableTarget target, List<Field> tableColumns) {
    List<Field> columns = target.layout().columns();
    return IntStream.range(0, columns.size())
        .filter(
            index ->
                !columns.get(index).type().equals(tableColumns.get(index).type())
                    && !target.definition().getOmittedColumnsList().contains(index))
        .boxed()
        .toList();
  }

  boolean isEmpty() {
    return columnIndexes.length == 0;
  }

  /** Keeps the values of rows of the table that are being replaced. */
  void saveValues(RowBatch tableRows) {
    RowBatch keyRows = narrowKeys(tableRows);
    for (int rowIndex = 0; !isEmpty() && rowIndex < tableRows.getRowCount(); rowIndex++) {
      saveRow(tableRows, keyRows, rowIndex);
    }
  }

  /** Gives the key columns the job's types, because only the job's fields identify a row. */
  private RowBatch narrowKeys(RowBatch tableRows) {
    Column[] columns = tableRows.getColumns().toArray(new Column[0]);
    for (int index : target.keyIndexes()) {
      if (widenedIndexes.contains(index)) {
        columns[index] =
            AddedFields.removeFields(
                columns[index], tableColumns.get(index).type(), jobColumns.get(index).type());
      }
    }
    return new RowBatch(tableRows.getRowCount(), columns);
  }

  private void saveRow(RowBatch tableRows, RowBatch keyRows, int rowIndex) {
    if (Arrays.stream(columnIndexes)
        .allMatch(index -> tableRows.getColumn(index).isNull(rowIndex))) {
      return;
    }
    ByteString key = keyEncoder.encodeKey(keyRows, rowIndex);
    if (!isInPartition(key)) {
      return;
    }
    requiredBytes += KEY_OVERHEAD_BYTES + key.size();
    for (int index : columnIndexes) {
      // A builder doubles its capacity as it grows.
      requiredBytes +=
          2L
              * (2 * Long.BYTES
                  + (tableRows.getColumn(index) instanceof BytesColumn bytes
                      ? bytes.getLength(rowIndex)
                      : 0));
    }
    if (refusedBytes == 0
        && !memory.tryResize(requiredBytes)
        && requiredBytes > MIN_PARTITION_BYTES) {
      refusedBytes = requiredBytes;
      clearValues();
    }
    if (refusedBytes == 0) {
      rowIndexesByKey.put(key, builders[0].getRowCount());
      for (int index = 0; index < builders.length; index++) {
        builders[index].appendRow(tableRows.getColumn(columnIndexes[index]), rowIndex);
      }
    }
  }

  /**
   * Runs {@code changeWriter} once for each hash partition of the keys, with its values in memory.
   * Every replaced row must have been saved once.
   *
   * @param valueReader passes every replaced row to {@link #saveValues} again
   */
  void forEachPartition(Runnable valueReader, Runnable changeWriter) {
    if (refusedBytes == 0) {
      Arrays.stream(builders).forEach(builder -> savedColumns.add(builder.build()));
      changeWriter.run();
      return;
    }
    // Half of the memory stays available for the file writer.
    int divisor = Math.toIntExact(Math.ceilDiv(2 * requiredBytes, refusedBytes));
    int parentCount = partitionCount;
    int parentIndex = partitionIndex;
    if ((long) parentCount * divisor > MAX_PARTITION_COUNT) {
      throw new KeelsonException(
          ErrorCode.OUT_OF_MEMORY,
          "The omitted columns of an upsert need %d bytes for one of %d partitions of its keys; write all columns, or give the workers more memory"
              .formatted(requiredBytes, parentCount));
    }
    for (int index = 0; index < divisor; index++) {
      partitionCount = parentCount * divisor;
      partitionIndex = parentIndex + index * parentCount;
      requiredBytes = 0;
      refusedBytes = 0;
      clearValues();
      valueReader.run();
      forEachPartition(valueReader, changeWriter);
    }
  }

  /** Returns those of the job's {@code rows} whose keys are in the current partition. */
  RowBatch selectPartition(RowBatch rows) {
    if (partitionCount == 1) {
      return rows;
    }
    int[] indexes =
        IntStream.range(0, rows.getRowCount())
            .filter(row -> isInPartition(keyEncoder.encodeKey(rows, row)))
            .toArray();
    return rows.gather(indexes, 0, indexes.length);
  }

  /** Completes the job's {@code rows} with the saved values, or with NULL for a new key. */
  RowBatch addValues(RowBatch rows) {
    if (columnIndexes.length == 0) {
      return rows;
    }
    int[] savedRows = new int[rows.getRowCount()];
    Arrays.setAll(
        savedRows, row -> rowIndexesByKey.getOrDefault(keyEncoder.encodeKey(rows, row), 0));
    Column[] columns = rows.getColumns().toArray(new Column[tableColumns.size()]);
    for (int index = 0; index < columnIndexes.length; index++) {
      int columnIndex = columnIndexes[index];
      Column savedValues = savedColumns.get(index).gather(savedRows, 0, savedRows.length);
      columns[columnIndex] =
          widenedIndexes.contains(columnIndex)
              ? AddedFields.keepFields(
                  columns[columnIndex],
                  jobColumns.get(columnIndex).type(),
                  savedValues,
                  tableColumns.get(columnIndex).type(),
                  rowIndex -> createAmbiguityError(rows, rowIndex, columnIndex))
              : savedValues;
    }
    return new RowBatch(rows.getRowCount(), columns);
  }

  private KeelsonException createAmbiguityError(RowBatch rows, int rowIndex, int columnIndex) {
    return new KeelsonException(
        ErrorCode.SCHEMA_MISMATCH,
        "An upsert into %s cannot keep the further fields of column %s in the row (%s), because it replaces an element that has values in them. Set them to NULL in that row, or declare its type as %s"
            .formatted(
                target.getDisplayName(),
                jobColumns.get(columnIndex).name(),
                ChangedRowFinder.formatKey(
                    target, rows.selectColumns(Ints.toArray(target.keyIndexes())), rowIndex),
                tableColumns.get(columnIndex).type()));
  }

  private boolean isInPartition(ByteString key) {
    return partitionCount == 1
        || Math.floorMod(RowHasher.hashBytes(key.toByteArray(), 0, key.size()), partitionCount)
            == partitionIndex;
  }

  private void clearValues() {
    rowIndexesByKey = new HashMap<>();
    savedColumns.clear();
    for (int index = 0; index < builders.length; index++) {
      builders[index] =
          ColumnBuilder.create(tableColumns.get(columnIndexes[index]).type().getLayout(), 1);
      builders[index].appendNull();
    }
    memory.resize(0);
  }

  @Override
  public void close() {
    memory.close();
  }
}
