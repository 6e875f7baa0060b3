package dev.keelson.execution.stream.state;

import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.DataType;
import dev.keelson.execution.stream.state.KeyedStateStore.ValueExpiry;
import dev.keelson.protocol.control.RowConversion;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Converts the values of a store whose aggregates were edited when they are read, so that an edit
 * takes the same time for any size of state.
 *
 * <p>A value of a layout version above 0 starts with the bytes 0x80 and 0x00 and the version as a
 * varint. No other value starts so: 0x80 is no tag of {@link RowCodec}, and no varint of a list's
 * header has a trailing zero byte.
 *
 * @param conversions entry {@code i} converts the rows of version {@code i}
 * @param hasLists whether the values are those of a {@link RowListState}, and not single rows
 */
public record ValueLayouts(
    List<RowConversion> conversions, List<DataType> keyTypes, boolean hasLists) {
  static final ValueLayouts UNEDITED = new ValueLayouts(List.of(), List.of(), false);

  private static final byte[] VERSION_MARKER = {(byte) 0x80, 0};

  /** Returns the stored {@code values} of {@code keys} in the current layout, without a version. */
  BytesColumn convertValues(StateKeys keys, BytesColumn values) {
    if (conversions.isEmpty()) {
      return values;
    }
    List<RowConverter> converters = createConverters();
    return rewriteValues(
        values,
        (output, index) ->
            convertValue(
                converters,
                new ByteReader(keys.getData(), keys.getStart(index), keys.getEnd(index)),
                new ByteReader(values.getData(), values.getStart(index), values.getEnd(index)),
                output));
  }

  /** Returns the stored form of {@code values}, which have the current layout. */
  BytesColumn addVersion(BytesColumn values) {
    if (conversions.isEmpty()) {
      return values;
    }
    return rewriteValues(
        values,
        (output, index) -> {
          output.writeBytes(VERSION_MARKER, 0, VERSION_MARKER.length);
          output.writeVarint(conversions.size());
          output.writeBytes(values.getData(), values.getStart(index), values.getLength(index));
        });
  }

  /**
   * Adapts {@code expiry}, which reads the current layout, to stored values. Any thread may call
   * the result.
   */
  ValueExpiry adaptExpiry(ValueExpiry expiry) {
    if (conversions.isEmpty() || expiry.equals(ValueExpiry.NEVER)) {
      return expiry;
    }
    ThreadLocal<List<RowConverter>> converters = ThreadLocal.withInitial(this::createConverters);
    return (data, keyStart, valueStart, end) -> {
      ByteWriter entry = new ByteWriter(end - keyStart);
      entry.writeBytes(data, keyStart, valueStart - keyStart);
      convertValue(
          converters.get(),
          new ByteReader(data, keyStart, valueStart),
          new ByteReader(data, valueStart, end),
          entry);
      return expiry.isExpired(entry.getArray(), 0, valueStart - keyStart, entry.getSize());
    };
  }

  private List<RowConverter> createConverters() {
    return conversions.stream().map(RowConverter::new).toList();
  }

  private void convertValue(
      List<RowConverter> converters, ByteReader key, ByteReader value, ByteWriter output) {
    int version = readVersion(value);
    int start = value.getPosition();
    if (version == converters.size()) {
      output.writeBytes(value.getArray(), start, value.getRemainingBytes());
      return;
    }
    RowCodec.skipValues(keyTypes, key);
    // The key of a chunk continues with its index, and its value has no header.
    if (hasLists && !key.hasRemaining()) {
      var _ = RowListState.Header.readHeader(value);
      output.writeBytes(value.getArray(), start, value.getPosition() - start);
    }
    converters.get(version).convertRows(value, output);
  }

  private static int readVersion(ByteReader value) {
    int start = value.getPosition();
    int length = VERSION_MARKER.length;
    if (value.getRemainingBytes() < length
        || !Arrays.equals(value.getArray(), start, start + length, VERSION_MARKER, 0, length)) {
      return 0;
    }
    value.skipBytes(length);
    return Math.toIntExact(value.readVarint());
  }

  /** Replaces each value that is not NULL by what {@code writer} writes for its index. */
  static BytesColumn rewriteValues(BytesColumn values, ObjIntConsumer<ByteWriter> writer) {
    int valueCount = values.getRowCount();
    ByteWriter output = new ByteWriter(32 * valueCount);
    int[] offsets = new int[valueCount + 1];
    boolean[] nulls = new boolean[valueCount];
    for (int index = 0; index < valueCount; index++) {
      nulls[index] = values.isNull(index);
      if (!nulls[index]) {
        writer.accept(output, index);
      }
      offsets[index + 1] = output.getSize();
    }
    return new BytesColumn(valueCount, output.getArray(), offsets, nulls);
  }
}
