package dev.keelson.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.NestedValues;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.text.ByteSearch;
import dev.keelson.formats.IntegerTypes;
import dev.keelson.formats.text.RowEncoder;
import dev.keelson.formats.text.TextValues;
import dev.keelson.formats.text.ValueWriter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes rows as JSON objects that {@link JsonDecoder} reads back unchanged. */
public final class JsonEncoder implements RowEncoder {
  /**
   * One member of the objects.
   *
   * @param prefixWords the text before its value, padded, because copying words is faster than a
   *     call for so few bytes
   */
  @SuppressWarnings("ArrayRecordComponent") // Members are never compared.
  private record Member(int columnIndex, DataType type, long[] prefixWords, int prefixBytes) {}

  private static final byte[] NULL_TEXT = "null".getBytes(UTF_8);

  private final Member[] members;

  public JsonEncoder(List<Field> columns) {
    this(columns, IntStream.range(0, columns.size()).toArray());
  }

  /** Creates an encoder that writes only the columns at {@code columnIndexes}. */
  public JsonEncoder(List<Field> columns, int[] columnIndexes) {
    members = new Member[columnIndexes.length];
    for (int index = 0; index < members.length; index++) {
      Field column = columns.get(columnIndexes[index]);
      ByteWriter prefix = new ByteWriter(0);
      writeName(index == 0, column.name(), prefix);
      byte[] text = prefix.reserve(Long.BYTES);
      long[] words = new long[Math.ceilDiv(prefix.getSize(), Long.BYTES)];
      Arrays.setAll(words, wordIndex -> LittleEndian.getLong(text, wordIndex * Long.BYTES));
      members[index] = new Member(columnIndexes[index], column.type(), words, prefix.getSize());
    }
  }

  @Override
  public void encodeRow(RowBatch batch, int rowIndex, ByteWriter output) {
    output.writeByte('{');
    for (Member member : members) {
      int prefixEnd = output.getSize() + member.prefixBytes();
      for (long word : member.prefixWords()) {
        output.writeLong(word);
      }
      output.setSize(prefixEnd);
      writeValue(member.type(), batch.getColumn(member.columnIndex()), rowIndex, output);
    }
    output.writeByte('}');
  }

  private static void writeValue(DataType type, Column column, int rowIndex, ByteWriter output) {
    if (column.isNull(rowIndex)) {
      output.writeBytes(NULL_TEXT, 0, NULL_TEXT.length);
    } else if (type.kind() == TypeKind.VARCHAR && column instanceof BytesColumn strings) {
      writeString(strings.getData(), strings.getStart(rowIndex), strings.getEnd(rowIndex), output);
    } else if (isNumber(type, column, rowIndex)) {
      ValueWriter.writeValue(type, column, rowIndex, output);
    } else if (column.getLayout() == ColumnLayout.LONG && type.kind() != TypeKind.BOOLEAN) {
      output.writeByte('"');
      ValueWriter.writeValue(type, column, rowIndex, output);
      output.writeByte('"');
    } else {
      writeObject(type, ColumnValues.getObject(type, column, rowIndex), output);
    }
  }

  private static boolean isNumber(DataType type, Column column, int rowIndex) {
    return type.isFloatingPoint()
        ? Double.isFinite(((LongColumn) column).getDouble(rowIndex))
        : IntegerTypes.getBitWidth(type) > 0 || type.kind() == TypeKind.DECIMAL;
  }

  private static void writeObject(DataType type, @Nullable Object value, ByteWriter output) {
    switch (value) {
      case null -> TextValues.writeUtf8("null", output);
      case List<?> components -> writeComponents(type, components, output);
      case Map<?, ?> map -> writeMap(type.fields().getLast().type(), map, output);
      case Boolean flag -> TextValues.writeUtf8(flag.toString(), output);
      case Number number when Double.isFinite(number.doubleValue()) ->
          TextValues.writeUtf8(TextValues.formatObject(number), output);
      default -> writeString(TextValues.formatObject(value), output);
    }
  }

  private static void writeComponents(DataType type, List<?> components, ByteWriter output) {
    boolean isRow = type.kind() == TypeKind.ROW;
    output.writeByte(isRow ? '{' : '[');
    for (int index = 0; index < components.size(); index++) {
      if (isRow) {
        writeName(index == 0, type.fields().get(index).name(), output);
      } else if (index > 0) {
        output.writeByte(',');
      }
      writeObject(NestedValues.getComponentType(type, index), components.get(index), output);
    }
    output.writeByte(isRow ? '}' : ']');
  }

  private static void writeMap(DataType valueType, Map<?, ?> map, ByteWriter output) {
    output.writeByte('{');
    int start = output.getSize();
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      if (entry.getKey() == null) {
        throw new KeelsonException(
            ErrorCode.INVALID_ARGUMENT, "A map has a NULL key, which JSON cannot represent");
      }
      writeName(output.getSize() == start, TextValues.formatObject(entry.getKey()), output);
      writeObject(valueType, entry.getValue(), output);
    }
    output.writeByte('}');
  }

  private static void writeName(boolean isFirst, String name, ByteWriter output) {
    if (!isFirst) {
      output.writeByte(',');
    }
    writeString(name, output);
    output.writeByte(':');
  }

  private static void writeString(String text, ByteWriter output) {
    byte[] bytes = text.getBytes(UTF_8);
    writeString(bytes, 0, bytes.length, output);
  }

  /** Returns an offset before which no byte of {@code bytes[start..end)} needs an escape. */
  private static int skipPlainWords(byte[] bytes, int start, int end) {
    if (end - start < Long.BYTES) {
      return start;
    }
    for (int offset = start; offset < end; offset += Long.BYTES) {
      long word = LittleEndian.getLong(bytes, Math.min(offset, end - Long.BYTES));
      if ((ByteSearch.matchBelow(word, ' ')
              | ByteSearch.matchEqual(word, '"')
              | ByteSearch.matchEqual(word, '\\'))
          != 0) {
        return offset;
      }
    }
    return end;
  }

  private static void writeString(byte[] bytes, int start, int end, ByteWriter output) {
    output.writeByte('"');
    int runStart = start;
    for (int offset = skipPlainWords(bytes, start, end); offset < end; offset++) {
      int value = bytes[offset] & 0xFF;
      if (value < ' ' || value == '"' || value == '\\') {
        output.writeBytes(bytes, runStart, offset - runStart);
        runStart = offset + 1;
        TextValues.writeUtf8(
            value < ' ' ? "\\u00" + HexFormat.of().toHexDigits((byte) value) : "\\" + (char) value,
            output);
      }
    }
    output.writeBytes(bytes, runStart, end - runStart);
    output.writeByte('"');
  }
}
