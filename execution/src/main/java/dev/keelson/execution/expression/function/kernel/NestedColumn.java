package dev.keelson.execution.expression.function.kernel;

import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.NestedValues;
import dev.keelson.columnar.RowBatchBuilder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column of ARRAY, MAP or ROW values, decoded into one flat column per field. An entry is an
 * element, a key with its value, or the fields of a ROW. A NULL row has no entry.
 */
public final class NestedColumn {
  private static final int ENTRIES_PER_RESERVATION = 1 << 16;

  /** The offsets of the elements in this many bytes are too small to need a reservation. */
  private static final int MAX_UNRESERVED_ELEMENT_BYTES = 1 << 20;

  private final int[] offsets;
  private final Column[] fields;

  /** Per row, its index in {@link #offsets}. Null if that is the row's own index. */
  private final int @Nullable [] valueIndexes;

  private NestedColumn(int[] offsets, Column[] fields, int @Nullable [] valueIndexes) {
    this.valueIndexes = valueIndexes;
    this.offsets = offsets;
    this.fields = fields;
  }

  /**
   * Like {@link #decodeColumn}, but adjacent rows that refer to one value share their entries, as
   * those of a constant do, and those that UNNEST or a join has repeated.
   */
  public static NestedColumn decodeShared(DataType type, Column column) {
    BytesColumn bytes = (BytesColumn) column;
    if (bytes.getEntryIndexes() == null) {
      return decodeColumn(type, column);
    }
    int[] firstRows = new int[column.getRowCount()];
    int[] valueIndexes = new int[column.getRowCount()];
    int valueCount = 0;
    for (int row = 0; row < valueIndexes.length; row++) {
      if (row == 0
          || bytes.getStart(row) != bytes.getStart(row - 1)
          || bytes.getEnd(row) != bytes.getEnd(row - 1)) {
        firstRows[valueCount++] = row;
      }
      valueIndexes[row] = valueCount - 1;
    }
    NestedColumn values = decodeColumn(type, column.gather(firstRows, 0, valueCount));
    return new NestedColumn(values.offsets, values.fields, valueIndexes);
  }

  public static NestedColumn decodeColumn(DataType type, Column column) {
    BytesColumn bytes = (BytesColumn) column;
    int rowCount = column.getRowCount();
    List<DataType> fieldTypes = type.fields().stream().map(Field::type).toList();
    long byteCount = 0;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      byteCount += bytes.getLength(rowIndex);
    }
    ExpressionMemory.reserveRowBuffer(byteCount);
    ExpressionMemory.reserveBytes(byteCount);
    int[] offsets = new int[rowCount + 1];
    if (fieldTypes.size() == 1
        && fieldTypes.getFirst().getLayout() == ColumnLayout.BYTES
        && byteCount <= MAX_UNRESERVED_ELEMENT_BYTES) {
      Column elements = NestedValues.readBytesElements(bytes, (int) byteCount, offsets);
      return new NestedColumn(offsets, new Column[] {elements}, null);
    }
    RowBatchBuilder entries = RowBatchBuilder.forTypes(fieldTypes, rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {

      ByteReader input =
          new ByteReader(bytes.getData(), bytes.getStart(rowIndex), bytes.getEnd(rowIndex));
      while (input.hasRemaining()) {
        for (int index = 0; index < fieldTypes.size(); index++) {
          NestedValues.readComponent(input, entries.getColumnBuilder(index));
        }
        entries.finishRow();
        if (entries.getRowCount() % ENTRIES_PER_RESERVATION == 0) {
          ExpressionMemory.reserveBytes(
              (long) ENTRIES_PER_RESERVATION * fieldTypes.size() * Long.BYTES);
        }
      }
      offsets[rowIndex + 1] = entries.getRowCount();
    }
    return new NestedColumn(offsets, entries.build().getColumns().toArray(Column[]::new), null);
  }

  /** Returns the index of the first entry of a row. */
  public int getStart(int rowIndex) {
    return offsets[getValueIndex(rowIndex)];
  }

  public int getEnd(int rowIndex) {
    return offsets[getValueIndex(rowIndex) + 1];
  }

  private int getValueIndex(int rowIndex) {
    return valueIndexes == null ? rowIndex : valueIndexes[rowIndex];
  }

  public int getLength(int rowIndex) {
    return getEnd(rowIndex) - getStart(rowIndex);
  }

  /** Returns one field of all entries. */
  public Column getField(int fieldIndex) {
    return fields[fieldIndex];
  }

  /** Returns the same rows with other fields. */
  public NestedColumn withFields(Column... newFields) {
    return new NestedColumn(offsets, newFields, valueIndexes);
  }

  public void writeEntry(int entryIndex, ByteWriter output) {
    for (Column field : fields) {
      NestedValues.writeComponent(field, entryIndex, output);
    }
  }

  public void writeEntries(int start, int end, ByteWriter output) {
    for (int entryIndex = start; entryIndex < end; entryIndex++) {
      writeEntry(entryIndex, output);
    }
  }

  /** Writes a row's entries as a MAP, whose keys must be distinct and not NULL. */
  public void writeMap(int rowIndex, ByteWriter output) {
    MapEntries entries = new MapEntries();
    for (int entryIndex = getStart(rowIndex); entryIndex < getEnd(rowIndex); entryIndex++) {
      entries.addEntry(fields[0], entryIndex, fields[1], entryIndex);
    }
    entries.writeMap(output);
  }
}
