package dev.keelson.columnar;

import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The canonical bytes of ARRAY, ROW and MAP values: their components, one after another.
 *
 * <p>A component is the byte 0 for NULL, or the byte 1 followed by 8 bytes, 16 bytes or a varint
 * length and the bytes, according to its layout. A MAP alternates keys and values, ordered by the
 * unsigned bytes of the encoded keys.
 */
public final class NestedValues {
  /** The result of {@link #findComponent} for NULL. */
  public static final int NULL_COMPONENT = -1;

  private NestedValues() {}

  /**
   * Returns the offset of the value of component {@code componentIndex} of {@code
   * data[start..end)}, or {@link #NULL_COMPONENT} if that is NULL or does not exist.
   *
   * @param layouts those of the fields of a ROW, or that of the elements of an ARRAY
   */
  public static int findComponent(
      byte[] data, int start, int end, ColumnLayout[] layouts, long componentIndex) {
    int offset = start;
    for (int index = 0; index < componentIndex && offset < end; index++) {
      if (data[offset++] != 0) {
        ColumnLayout layout = layouts[Math.min(index, layouts.length - 1)];
        offset =
            layout == ColumnLayout.LONG ? offset + Long.BYTES : skipWideValue(data, offset, layout);
      }
    }
    return offset == end || data[offset] == 0 ? NULL_COMPONENT : offset + 1;
  }

  /**
   * Like {@link #findComponent}, for the value of the entry of a MAP whose key is the encoded
   * component {@code key}.
   *
   * @param layouts those of the keys and of the values
   */
  public static int findMapValue(
      byte[] data, int start, int end, ColumnLayout[] layouts, byte[] key) {
    for (int offset = start; offset < end; ) {
      int valueOffset = skipComponent(data, offset, layouts[0]);
      if (valueOffset - offset == key.length
          && data[valueOffset - 1] == key[key.length - 1]
          && Arrays.equals(data, offset, valueOffset, key, 0, key.length)) {
        return data[valueOffset] == 0 ? NULL_COMPONENT : valueOffset + 1;
      }
      offset = skipComponent(data, valueOffset, layouts[1]);
    }
    return NULL_COMPONENT;
  }

  private static int skipComponent(byte[] data, int offset, ColumnLayout layout) {
    if (data[offset] == 0) {
      return offset + 1;
    }
    return layout == ColumnLayout.LONG
        ? offset + 1 + Long.BYTES
        : skipWideValue(data, offset + 1, layout);
  }

  private static int skipWideValue(byte[] data, int offset, ColumnLayout layout) {
    if (layout == ColumnLayout.INT128) {
      return offset + 2 * Long.BYTES;
    }
    ByteReader input = new ByteReader(data, offset, data.length);
    int length = (int) input.readVarint();
    return input.getPosition() + length;
  }

  public static void writeNullComponent(ByteWriter output) {
    output.writeByte(0);
  }

  /**
   * Starts a component with the BYTES layout, whose content the caller writes next. Returns the
   * argument for {@link #finishBytesComponent}.
   */
  public static int startBytesComponent(ByteWriter output) {
    output.writeByte(1);
    output.writeByte(0);
    return output.getSize();
  }

  public static void finishBytesComponent(int contentStart, ByteWriter output) {
    int length = output.getSize() - contentStart;
    if (length <= Byte.MAX_VALUE) {
      output.getArray()[contentStart - 1] = (byte) length;
      return;
    }
    byte[] content = Arrays.copyOfRange(output.getArray(), contentStart, output.getSize());
    output.setSize(contentStart - 1);
    output.writeVarint(length);
    output.writeBytes(content, 0, length);
  }

  /** Writes row {@code rowIndex} of {@code column} as one component. */
  public static void writeComponent(Column column, int rowIndex, ByteWriter output) {
    output.writeByte(column.isNull(rowIndex) ? 0 : 1);
    if (column.isNull(rowIndex)) {
      return;
    }
    switch (column) {
      case LongColumn longs -> output.writeLong(longs.getLong(rowIndex));
      case Int128Column decimals -> {
        output.writeLong(decimals.getHighWords()[rowIndex]);
        output.writeLong(decimals.getLowWords()[rowIndex]);
      }
      case BytesColumn strings -> {
        int length = strings.getLength(rowIndex);
        output.writeVarint(length);
        output.writeBytes(strings.getData(), strings.getStart(rowIndex), length);
      }
    }
  }

  /** Writes {@code value} as a component with the LONG layout. */
  public static void writeLongComponent(long value, ByteWriter output) {
    byte[] target = output.reserve(1 + Long.BYTES);
    int position = output.getSize();
    target[position] = 1;
    LittleEndian.setLong(target, position + 1, value);
    output.setSize(position + 1 + Long.BYTES);
  }

  /** Writes {@code data[offset..offset + length)} as a component with the BYTES layout. */
  public static void writeBytesComponent(byte[] data, int offset, int length, ByteWriter output) {
    if (length > Byte.MAX_VALUE) {
      output.writeByte(1);
      output.writeVarint(length);
      output.writeBytes(data, offset, length);
      return;
    }
    byte[] target = output.reserve(2L + length);
    int position = output.getSize();
    target[position] = 1;
    target[position + 1] = (byte) length;
    ShortBytes.appendBytes(data, offset, target, position + 2, length);
    output.setSize(position + 2 + length);
  }

  /** Reads one component and appends it to {@code builder}. */
  public static void readComponent(ByteReader input, ColumnBuilder builder) {
    if (input.readUnsignedByte() == 0) {
      builder.appendNull();
      return;
    }
    switch (builder) {
      case LongColumnBuilder longs -> longs.appendLong(input.readLong());
      case Int128ColumnBuilder decimals ->
          decimals.appendInt128(input.readLong(), input.readLong());
      case BytesColumnBuilder strings -> {
        int start = input.skipBytes(input.readVarint());
        strings.appendBytes(input.getArray(), start, input.getPosition());
      }
    }
  }

  /**
   * Returns the elements of all {@code arrays}, whose element type has the BYTES layout.
   *
   * @param byteCount the total length of the arrays
   * @param rowOffsets receives at {@code rowIndex + 1} the end of that row's elements
   */
  public static BytesColumn readBytesElements(BytesColumn arrays, int byteCount, int[] rowOffsets) {
    byte[] source = arrays.getData();
    byte[] data = new byte[byteCount];
    int[] offsets = new int[(int) Math.min(byteCount / 6, 16L * arrays.getRowCount()) + 1];
    boolean[] nulls = new boolean[offsets.length];
    boolean hasNull = false;
    int elementCount = 0;
    int size = 0;
    for (int rowIndex = 0; rowIndex < arrays.getRowCount(); rowIndex++) {
      ByteReader input = new ByteReader(source, arrays.getStart(rowIndex), arrays.getEnd(rowIndex));
      while (input.hasRemaining()) {
        if (elementCount + 1 == offsets.length) {
          offsets = Arrays.copyOf(offsets, 2 * offsets.length);
          nulls = Arrays.copyOf(nulls, offsets.length);
        }
        if (input.readUnsignedByte() == 0) {
          nulls[elementCount] = true;
          hasNull = true;
        } else {
          int start = input.skipBytes(input.readVarint());
          ShortBytes.appendBytes(source, start, data, size, input.getPosition() - start);
          size += input.getPosition() - start;
        }
        offsets[++elementCount] = size;
      }
      rowOffsets[rowIndex + 1] = elementCount;
    }
    return new BytesColumn(elementCount, data, offsets, hasNull ? nulls : null);
  }

  /** Counts the elements of an ARRAY or the entries of a MAP without decoding them. */
  public static int countEntries(DataType type, ByteReader input) {
    List<Field> fields = type.fields();
    int entryCount = 0;
    for (; input.hasRemaining(); entryCount++) {
      for (int index = 0; index < fields.size(); index++) {
        if (input.readUnsignedByte() != 0) {
          input.skipBytes(
              switch (fields.get(index).type().getLayout()) {
                case LONG -> Long.BYTES;
                case INT128 -> 2 * Long.BYTES;
                case BYTES -> input.readVarint();
              });
        }
      }
    }
    return entryCount;
  }

  /** Encodes a {@link List} as an ARRAY or a ROW, or a {@link Map} as a MAP. */
  static byte[] encodeObject(DataType type, Object value) {
    ByteWriter output = new ByteWriter(64);
    if (value instanceof Map<?, ?> map) {
      Map<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
      map.forEach(
          (key, mapped) ->
              entries.put(encodeComponent(type, 0, key), encodeComponent(type, 1, mapped)));
      entries.forEach(
          (key, mapped) -> {
            output.writeBytes(key, 0, key.length);
            output.writeBytes(mapped, 0, mapped.length);
          });
    } else {
      List<?> components = (List<?>) value;
      for (int index = 0; index < components.size(); index++) {
        if (components.get(index) instanceof String text
            && getComponentType(type, index).kind() == TypeKind.VARCHAR) {
          byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
          writeBytesComponent(bytes, 0, bytes.length, output);
        } else {
          byte[] component = encodeComponent(type, index, components.get(index));
          output.writeBytes(component, 0, component.length);
        }
      }
    }
    return output.toByteArray();
  }

  static Object decodeObject(DataType type, byte[] bytes) {
    List<@Nullable Object> components = new ArrayList<>();
    for (ByteReader input = new ByteReader(bytes); input.hasRemaining(); ) {
      components.add(readObject(getComponentType(type, components.size()), input));
    }
    if (type.kind() != TypeKind.MAP) {
      return Collections.unmodifiableList(components);
    }
    Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
    for (int index = 0; index < components.size(); index += 2) {
      map.put(components.get(index), components.get(index + 1));
    }
    return map;
  }

  /** Writes the text of {@link ColumnValues#getText}, decoding one scalar at a time. */
  public static void writeText(DataType type, ByteReader input, Writer output) throws IOException {
    boolean isMap = type.kind() == TypeKind.MAP;
    output.write(isMap ? '{' : '[');
    for (int index = 0; input.hasRemaining(); index++) {
      if (index > 0) {
        output.write(isMap && index % 2 == 1 ? "=" : ", ");
      }
      DataType componentType = getComponentType(type, index);
      if (componentType.fields().isEmpty()) {
        output.write(ValueText.formatValue(readObject(componentType, input)));
      } else if (input.readUnsignedByte() == 0) {
        output.write(ValueText.formatValue(null));
      } else {
        int start = input.skipBytes(input.readVarint());
        writeText(
            componentType, new ByteReader(input.getArray(), start, input.getPosition()), output);
      }
    }
    output.write(isMap ? '}' : ']');
  }

  private static @Nullable Object readObject(DataType componentType, ByteReader input) {
    ColumnBuilder builder = ColumnBuilder.create(componentType.getLayout(), 1);
    readComponent(input, builder);
    return ColumnValues.getObject(componentType, builder.build(), 0);
  }

  /** Returns the type of the component at {@code componentIndex} of a value of {@code type}. */
  public static DataType getComponentType(DataType type, int componentIndex) {
    return type.fields().get(componentIndex % type.fields().size()).type();
  }

  private static byte[] encodeComponent(DataType type, int index, @Nullable Object value) {
    ByteWriter output = new ByteWriter(32);
    writeComponent(ColumnValues.createConstant(getComponentType(type, index), value, 1), 0, output);
    return output.toByteArray();
  }
}
