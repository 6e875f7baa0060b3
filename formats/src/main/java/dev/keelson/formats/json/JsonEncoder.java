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
import dev.keelson.columnar.text.FastValueWriter;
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
  private record Member(
      int columnIndex, DataType type, Spelling spelling, long[] prefixWords, int prefixBytes) {}

  private enum Spelling {
    INTEGER,
    STRING,
    OTHER
  }

  private static final int MIN_PREFIX_WORD_COUNT = 2;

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
      byte[] text = prefix.reserve(MIN_PREFIX_WORD_COUNT * Long.BYTES);
      long[] words =
          new long[Math.max(MIN_PREFIX_WORD_COUNT, Math.ceilDiv(prefix.getSize(), Long.BYTES))];
      Arrays.setAll(words, wordIndex -> LittleEndian.getLong(text, wordIndex * Long.BYTES));
      members[index] =
          new Member(
              columnIndexes[index],
              column.type(),
              chooseSpelling(column.type()),
              words,
              prefix.getSize());
    }
  }

  private static Spelling chooseSpelling(DataType type) {
    if (type.kind() == TypeKind.VARCHAR) {
      return Spelling.STRING;
    }
    return IntegerTypes.getBitWidth(type) > 0 ? Spelling.INTEGER : Spelling.OTHER;
  }

  @Override
  public void encodeRow(RowBatch batch, int rowIndex, ByteWriter output) {
    output.writeByte('{');
    for (Member member : members) {
      writePrefix(member, output);
      Column column = batch.getColumn(member.columnIndex());
      if (column.isNull(rowIndex)) {
        output.writeInt(ObjectScanner.NULL_LITERAL);
      } else if (member.spelling() == Spelling.INTEGER) {
        FastValueWriter.writeInteger(((LongColumn) column).getLong(rowIndex), output);
      } else if (member.spelling() == Spelling.STRING) {
        BytesColumn strings = (BytesColumn) column;
        writeString(
            strings.getData(), strings.getStart(rowIndex), strings.getEnd(rowIndex), output);
      } else {
        writeValue(member.type(), column, rowIndex, output);
      }
    }
    output.writeByte('}');
  }

  private static void writePrefix(Member member, ByteWriter output) {
    long[] words = member.prefixWords();
    byte[] target = output.reserve((long) Long.BYTES * words.length);
    int offset = output.getSize();
    LittleEndian.setLong(target, offset, words[0]);
    LittleEndian.setLong(target, offset + Long.BYTES, words[1]);
    for (int index = MIN_PREFIX_WORD_COUNT; index < words.length; index++) {
      LittleEndian.setLong(target, offset + Long.BYTES * index, words[index]);
    }
    output.setSize(offset + member.prefixBytes());
  }

  private static void writeValue(DataType type, Column column, int rowIndex, ByteWriter output) {
    if (isNumber(type, column, rowIndex)) {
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

  /** Returns false only if no byte of {@code bytes[start..end)} needs an escape. */
  private static boolean mayNeedEscapes(byte[] bytes, int start, int end) {
    if (end - start < Long.BYTES) {
      return true;
    }
    long word = LittleEndian.getLong(bytes, end - Long.BYTES);
    // The mask removes the matches of non-ASCII bytes.
    long matches = ByteSearch.matchJsonSpecial(word) & ~word;
    for (int offset = start; end - offset > Long.BYTES; offset += Long.BYTES) {
      word = LittleEndian.getLong(bytes, offset);
      matches |= ByteSearch.matchJsonSpecial(word) & ~word;
    }
    return matches != 0;
  }

  private static void writeString(byte[] bytes, int start, int end, ByteWriter output) {
    if (mayNeedEscapes(bytes, start, end)) {
      writeEscapedString(bytes, start, end, output);
      return;
    }
    byte[] target = output.reserve(end - start + 2L);
    int offset = output.getSize();
    target[offset] = '"';
    System.arraycopy(bytes, start, target, offset + 1, end - start);
    offset += 1 + end - start;
    target[offset] = '"';
    output.setSize(offset + 1);
  }

  private static void writeEscapedString(byte[] bytes, int start, int end, ByteWriter output) {
    output.writeByte('"');
    int runStart = start;
    for (int offset = start; offset < end; offset++) {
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
