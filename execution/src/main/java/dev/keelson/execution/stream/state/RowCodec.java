package dev.keelson.execution.stream.state;

import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128ColumnBuilder;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/**
 * The row format of keys and values in state. Equal rows have equal bytes, and no row is a prefix
 * of another. A value is the byte 255 for NULL; otherwise a 64-bit word is its byte count followed
 * by its zigzag-encoded bytes, a 128-bit value is two words, and a byte string is its length as a
 * word followed by its bytes.
 */
public final class RowCodec {
  static final int NULL_TAG = 0xFF;
  static final int MAX_WORD_BYTES = 1 + Long.BYTES;

  private RowCodec() {}

  /** Returns one byte string per row. */
  public static BytesColumn encodeRows(RowBatch batch) {
    int rowCount = batch.getRowCount();
    Column[] columns = batch.getColumns().toArray(Column[]::new);
    if (Arrays.stream(columns)
        .allMatch(column -> column instanceof LongColumn && column.getNulls() == null)) {
      return encodeWords(
          Arrays.stream(columns)
              .map(column -> ((LongColumn) column).getValues())
              .toArray(long[][]::new),
          rowCount);
    }
    RowWriter writer = new RowWriter(batch);
    ByteWriter output = new ByteWriter(0);
    output.reserve(writer.estimateBytes());
    int[] offsets = new int[rowCount + 1];
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      writer.writeRow(rowIndex, output);
      offsets[rowIndex + 1] = output.getSize();
    }
    return new BytesColumn(rowCount, output.getArray(), offsets, null);
  }

  private static BytesColumn encodeWords(long[][] columns, int rowCount) {
    int maxRowBytes = 0;
    for (long[] values : columns) {
      long usedBits = 0;
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        usedBits |= encodeZigzag(values[rowIndex]);
      }
      maxRowBytes += 1 + countBytes(usedBits);
    }
    byte[] data = new byte[Math.toIntExact((long) rowCount * maxRowBytes + MAX_WORD_BYTES)];
    int[] offsets = new int[rowCount + 1];
    for (int rowIndex = 0, offset = 0; rowIndex < rowCount; rowIndex++) {
      for (long[] values : columns) {
        offset = writeWord(values[rowIndex], data, offset);
      }
      offsets[rowIndex + 1] = offset;
    }
    return new BytesColumn(rowCount, data, offsets, null);
  }

  /** Decodes the rows in each byte string of {@code encodedRows} that is not NULL. */
  public static RowBatch decodeRows(List<DataType> types, BytesColumn encodedRows) {
    RowBatchBuilder rows = RowBatchBuilder.forTypes(types, encodedRows.getRowCount());
    for (int index = 0; index < encodedRows.getRowCount(); index++) {
      appendRows(
          new ByteReader(
              encodedRows.getData(), encodedRows.getStart(index), encodedRows.getEnd(index)),
          rows);
    }
    return rows.build();
  }

  /** Decodes the rows up to the end of {@code input}. */
  public static RowBatch decodeRows(List<DataType> types, ByteReader input) {
    RowBatchBuilder rows =
        RowBatchBuilder.forTypes(types, Math.min(256, input.getRemainingBytes() / types.size()));
    appendRows(input, rows);
    return rows.build();
  }

  /** Decodes rows of at least one column until {@code input} ends. */
  static void appendRows(ByteReader input, RowBatchBuilder rows) {
    while (input.hasRemaining()) {
      for (int columnIndex = 0; columnIndex < rows.getColumnCount(); columnIndex++) {
        appendValue(input, rows.getColumnBuilder(columnIndex));
      }
      rows.finishRow();
    }
  }

  /** Returns a 64-bit column of the row at {@code data[start]}, or nothing if it is NULL. */
  public static OptionalLong readLong(
      List<DataType> types, int columnIndex, byte[] data, int start) {
    ByteReader input = new ByteReader(data, start, data.length);
    skipValues(types.subList(0, columnIndex), input);
    int tag = input.readUnsignedByte();
    return tag == NULL_TAG ? OptionalLong.empty() : OptionalLong.of(readWord(tag, input));
  }

  static void skipValues(List<DataType> types, ByteReader input) {
    for (DataType type : types) {
      int tag = input.readUnsignedByte();
      if (tag != NULL_TAG) {
        long word = readWord(tag, input);
        input.skipBytes(
            switch (type.getLayout()) {
              case LONG -> 0;
              case INT128 -> input.readUnsignedByte();
              case BYTES -> word;
            });
      }
    }
  }

  private static void appendValue(ByteReader input, ColumnBuilder builder) {
    int tag = input.readUnsignedByte();
    if (tag == NULL_TAG) {
      builder.appendNull();
      return;
    }
    long word = readWord(tag, input);
    switch (builder) {
      case LongColumnBuilder longs -> longs.appendLong(word);
      case Int128ColumnBuilder decimals ->
          decimals.appendInt128(word, readWord(input.readUnsignedByte(), input));
      case BytesColumnBuilder strings -> {
        int start = input.skipBytes(word);
        strings.appendBytes(input.getArray(), start, input.getPosition());
      }
    }
  }

  /** Returns the offset after the word. {@code data} has room for {@link #MAX_WORD_BYTES}. */
  static int writeWord(long value, byte[] data, int offset) {
    long zigzag = encodeZigzag(value);
    int byteCount = countBytes(zigzag);
    data[offset] = (byte) byteCount;
    LittleEndian.setLong(data, offset + 1, zigzag);
    return offset + 1 + byteCount;
  }

  /**
   * Returns whether {@code data[offset..end)} starts with what {@link #writeWord} writes for some
   * value.
   */
  static boolean isWord(byte[] data, int offset, int end) {
    int byteCount = data[offset] & 0xFF;
    return byteCount <= Long.BYTES
        && offset + byteCount < end
        && (byteCount == 0 || data[offset + byteCount] != 0);
  }

  private static long encodeZigzag(long value) {
    return (value << 1) ^ (value >> (Long.SIZE - 1));
  }

  private static int countBytes(long zigzag) {
    return (Long.SIZE + Byte.SIZE - 1 - Long.numberOfLeadingZeros(zigzag)) >>> 3;
  }

  static long readWord(byte[] data, int offset) {
    return decodeWord(data, offset + 1, data[offset]);
  }

  private static long decodeWord(byte[] data, int start, int byteCount) {
    long zigzag = LittleEndian.getPaddedLong(data, start, start + byteCount);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  private static long readWord(int byteCount, ByteReader input) {
    return decodeWord(input.getArray(), input.skipBytes(byteCount), byteCount);
  }
}
