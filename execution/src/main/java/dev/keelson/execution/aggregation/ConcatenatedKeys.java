package dev.keelson.execution.aggregation;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.hash.ArrayGrowth;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Replaces several string keys by one that holds them all, each after its length. A row then costs
 * one dictionary lookup instead of one per column, and a lookup takes up to three cache misses.
 * Dictionary-encoded columns stay separate, because they are looked up only once per entry.
 */
final class ConcatenatedKeys {
  /** A length below this value takes one byte. Other lengths take this byte and four more. */
  private static final int LONG_LENGTH_MARKER = 0xFF;

  private final List<DataType> types;
  private final int[] concatenatedColumns;
  private final int[] separateColumns;
  private byte[] data = new byte[0];

  /** Chooses the columns by their encodings in {@code sample}. Later keys may have any encoding. */
  ConcatenatedKeys(List<DataType> types, RowBatch sample) {
    this.types = types;
    int[] plainColumns =
        IntStream.range(0, types.size())
            .filter(
                column ->
                    sample.getColumn(column) instanceof BytesColumn bytes
                        && bytes.getEntryIndexes() == null)
            .toArray();
    int[] columns = plainColumns.length > 1 ? plainColumns : new int[0];
    this.concatenatedColumns = columns;
    this.separateColumns =
        IntStream.range(0, types.size())
            .filter(column -> Arrays.binarySearch(columns, column) < 0)
            .toArray();
  }

  /** Returns the types of the result of {@link #concatenateKeys}. */
  List<DataType> getTypes() {
    List<DataType> result = new ArrayList<>(ColumnIndexes.selectTypes(types, separateColumns));
    if (concatenatedColumns.length > 0) {
      result.add(DataType.VARBINARY);
    }
    return result;
  }

  /** Returns the separate keys and then the concatenation, which the next call overwrites. */
  RowBatch concatenateKeys(RowBatch keys) {
    if (concatenatedColumns.length == 0) {
      return keys;
    }
    int rowCount = keys.getRowCount();
    // Element r + 1 is first the length of row r, then its write position, and at last its end.
    int[] offsets = new int[rowCount + 1];
    long byteCount = 0;
    for (int column : concatenatedColumns) {
      byteCount += addLengths(keys.getBytesColumn(column), offsets);
    }
    data = ArrayGrowth.ensureLength(data, byteCount);
    convertLengthsToStarts(offsets);
    for (int column : concatenatedColumns) {
      appendValues(keys.getBytesColumn(column), offsets, data);
    }
    List<Column> columns = new ArrayList<>(keys.selectColumns(separateColumns).getColumns());
    columns.add(new BytesColumn(rowCount, data, offsets, null));
    return StateColumns.createBatch(rowCount, columns);
  }

  /** Returns 0 for NULL, and otherwise the value's length plus one. */
  private static int encodeLength(BytesColumn column, int row) {
    return column.getLength(row) + (column.isNull(row) ? 0 : 1);
  }

  private static int getHeaderBytes(int encodedLength) {
    return encodedLength < LONG_LENGTH_MARKER ? 1 : 1 + Integer.BYTES;
  }

  private static long addLengths(BytesColumn column, int[] offsets) {
    long byteCount = 0;
    for (int row = 0; row < column.getRowCount(); row++) {
      int length = getHeaderBytes(encodeLength(column, row)) + column.getLength(row);
      offsets[row + 1] += length;
      byteCount += length;
    }
    return byteCount;
  }

  private static void convertLengthsToStarts(int[] offsets) {
    int position = 0;
    for (int index = 1; index < offsets.length; index++) {
      int length = offsets[index];
      offsets[index] = position;
      position += length;
    }
  }

  private static void appendValues(BytesColumn column, int[] offsets, byte[] target) {
    for (int row = 0; row < column.getRowCount(); row++) {
      int position = offsets[row + 1];
      int encodedLength = encodeLength(column, row);
      target[position] = (byte) Math.min(encodedLength, LONG_LENGTH_MARKER);
      if (encodedLength >= LONG_LENGTH_MARKER) {
        LittleEndian.setInt(target, position + 1, encodedLength);
      }
      position += getHeaderBytes(encodedLength);
      int length = Math.max(0, encodedLength - 1);
      System.arraycopy(column.getData(), column.getStart(row), target, position, length);
      offsets[row + 1] = position + length;
    }
  }

  /** Is the inverse of {@link #concatenateKeys}. */
  RowBatch splitKeys(RowBatch keys) {
    if (concatenatedColumns.length == 0) {
      return keys;
    }
    Column[] columns = new Column[types.size()];
    for (int index = 0; index < separateColumns.length; index++) {
      columns[separateColumns[index]] = keys.getColumn(index);
    }
    BytesColumn concatenation = keys.getBytesColumn(separateColumns.length);
    int[] positions = new int[keys.getRowCount()];
    Arrays.setAll(positions, concatenation::getStart);
    for (int column : concatenatedColumns) {
      columns[column] = readValues(concatenation.getData(), positions);
    }
    return new RowBatch(positions.length, columns);
  }

  /** Reads one value at each of {@code positions}, and advances them. */
  private static BytesColumn readValues(byte[] source, int[] positions) {
    int[] offsets = new int[positions.length + 1];
    boolean[] nulls = new boolean[positions.length];
    boolean hasNull = false;
    for (int row = 0; row < positions.length; row++) {
      int encodedLength = source[positions[row]] & 0xFF;
      if (encodedLength == LONG_LENGTH_MARKER) {
        encodedLength = LittleEndian.getInt(source, positions[row] + 1);
      }
      positions[row] += getHeaderBytes(encodedLength);
      offsets[row + 1] = offsets[row] + Math.max(0, encodedLength - 1);
      nulls[row] = encodedLength == 0;
      hasNull |= nulls[row];
    }
    return new BytesColumn(
        positions.length, copyValues(source, positions, offsets), offsets, hasNull ? nulls : null);
  }

  private static byte[] copyValues(byte[] source, int[] positions, int[] offsets) {
    byte[] values = new byte[offsets[positions.length]];
    for (int row = 0; row < positions.length; row++) {
      int length = offsets[row + 1] - offsets[row];
      System.arraycopy(source, positions[row], values, offsets[row], length);
      positions[row] += length;
    }
    return values;
  }

  long getRetainedBytes() {
    return data.length;
  }
}
