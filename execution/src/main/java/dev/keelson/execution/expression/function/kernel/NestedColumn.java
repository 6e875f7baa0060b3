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

  /** All bits are set, or none if every row has the entries of the first. */
  private final int rowIndexMask;

  private NestedColumn(int[] offsets, Column[] fields, int rowIndexMask) {
    this.rowIndexMask = rowIndexMask;
    this.offsets = offsets;
    this.fields = fields;
  }

  /** Like {@link #decodeColumn}, but the rows of a constant share their entries. */
  public static NestedColumn decodeShared(DataType type, Column column) {
    if (((BytesColumn) column).getEntryCount() != 1
        || column.getNulls() != null
        || column.getRowCount() < 2) {
      return decodeColumn(type, column);
    }
    NestedColumn first = decodeColumn(type, column.slice(0, 1));
    return new NestedColumn(first.offsets, first.fields, 0);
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
      return new NestedColumn(offsets, new Column[] {elements}, -1);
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
    return new NestedColumn(offsets, entries.build().getColumns().toArray(Column[]::new), -1);
  }

  /** Returns the index of the first entry of a row. */
  public int getStart(int rowIndex) {
    return offsets[rowIndex & rowIndexMask];
  }

  public int getEnd(int rowIndex) {
    return offsets[(rowIndex & rowIndexMask) + 1];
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
    return new NestedColumn(offsets, newFields, rowIndexMask);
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
