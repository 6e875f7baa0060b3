package dev.keelson.formats.parquet.encoding;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.ShortBytes;
import dev.keelson.formats.io.BufferPool;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.format.Type;

/** Decodes the PLAIN encoding. */
final class PlainDecoder implements ValueDecoder {
  private static final int INT96_BYTES = 12;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int PREFETCH_BYTES = 2048;

  private final Type type;
  private final int valueBytes;
  private final PageInput input;
  private int pendingBits;
  private int pendingBitCount;

  /** Keeps the compiler from removing the loads that only bring a page into the cache. */
  @SuppressWarnings("unused")
  private int prefetchChecksum;

  PlainDecoder(Type type, int typeLength, PageInput input) {
    this.type = type;
    this.valueBytes = getValueBytes(type, typeLength);
    this.input = input;
  }

  /** Decodes BYTE_STREAM_SPLIT, which is the transpose of PLAIN. */
  static PlainDecoder createFromByteStreams(Type type, int typeLength, PageInput input) {
    int valueBytes = getValueBytes(type, typeLength);
    int count = input.getRemainingBytes() / valueBytes;
    byte[] plain = new byte[count * valueBytes + BufferPool.PADDING_BYTES];
    for (int stream = 0; stream < valueBytes; stream++) {
      int start = input.consumeBytes(count);
      for (int index = 0; index < count; index++) {
        plain[index * valueBytes + stream] = input.getArray()[start + index];
      }
    }
    return new PlainDecoder(type, typeLength, new PageInput(plain, 0, count * valueBytes));
  }

  @Override
  public Column decodeValues(Selection selection, ArrayArena arena) {
    return switch (type) {
      case BOOLEAN -> selection.gatherRows(decodeBooleans(selection.totalCount()), arena);
      case INT32, FLOAT -> decodeInts(selection, arena);
      case INT64, DOUBLE -> decodeLongs(selection, arena);
      case INT96, FIXED_LEN_BYTE_ARRAY -> decodeFixedLengthArrays(selection);
      case BYTE_ARRAY -> decodeByteArrays(selection);
    };
  }

  private static int getValueBytes(Type type, int typeLength) {
    return switch (type) {
      case INT32, FLOAT -> Integer.BYTES;
      case INT64, DOUBLE -> Long.BYTES;
      case INT96 -> INT96_BYTES;
      case BOOLEAN, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> typeLength;
    };
  }

  private Column decodeBooleans(int count) {
    long[] values = new long[count];
    for (int index = 0; index < count; index++) {
      if (pendingBitCount == 0) {
        pendingBits = input.readByte();
        pendingBitCount = Byte.SIZE;
      }
      values[index] = pendingBits & 1;
      pendingBits >>= 1;
      pendingBitCount--;
    }
    return new LongColumn(count, values, null);
  }

  private Column decodeInts(Selection selection, ArrayArena arena) {
    byte[] page = input.getArray();
    int start = input.consumeBytes((long) selection.totalCount() * Integer.BYTES);
    int count = selection.count();
    long[] values = arena.allocateLongs(count);
    if (selection.isAll()) {
      for (int index = 0; index < count; index++) {
        values[index] = LittleEndian.getInt(page, start + index * Integer.BYTES);
      }
    } else {
      for (int index = 0; index < count; index++) {
        values[index] =
            LittleEndian.getInt(page, start + selection.indexes()[index] * Integer.BYTES);
      }
    }
    return new LongColumn(count, values, null);
  }

  private Column decodeLongs(Selection selection, ArrayArena arena) {
    byte[] page = input.getArray();
    int start = input.consumeBytes((long) selection.totalCount() * Long.BYTES);
    int count = selection.count();
    long[] values = arena.allocateLongs(count);
    if (selection.isAll()) {
      ByteBuffer.wrap(page, start, count * Long.BYTES)
          .order(ByteOrder.LITTLE_ENDIAN)
          .asLongBuffer()
          .get(values, 0, count);
    } else {
      for (int index = 0; index < count; index++) {
        values[index] = LittleEndian.getLong(page, start + selection.indexes()[index] * Long.BYTES);
      }
    }
    return new LongColumn(count, values, null);
  }

  private Column decodeFixedLengthArrays(Selection selection) {
    int start = input.consumeBytes((long) selection.totalCount() * valueBytes);
    int count = selection.count();
    int[] offsets = new int[count + 1];
    Arrays.setAll(offsets, index -> index * valueBytes);
    byte[] data = new byte[offsets[count]];
    if (selection.isAll()) {
      System.arraycopy(input.getArray(), start, data, 0, data.length);
    } else {
      for (int index = 0; index < count; index++) {
        int source = start + selection.indexes()[index] * valueBytes;
        System.arraycopy(input.getArray(), source, data, offsets[index], valueBytes);
      }
    }
    return new BytesColumn(count, data, offsets, null);
  }

  private Column decodeByteArrays(Selection selection) {
    int start = input.consumeBytes(0);
    int[] allOffsets = consumeByteArrays(selection.totalCount());
    int count = selection.count();
    int[] offsets = allOffsets;
    if (!selection.isAll()) {
      offsets = new int[count + 1];
      for (int position = 0; position < count; position++) {
        int index = selection.indexes()[position];
        offsets[position + 1] = offsets[position] + allOffsets[index + 1] - allOffsets[index];
      }
    }
    byte[] page = input.getArray();
    byte[] data = new byte[offsets[count]];
    for (int position = 0; position < count; position++) {
      int index = selection.getIndex(position);
      int source = start + allOffsets[index] + (index + 1) * Integer.BYTES;
      ShortBytes.appendBytes(
          page, source, data, offsets[position], offsets[position + 1] - offsets[position]);
    }
    return new BytesColumn(count, data, offsets, null);
  }

  /** Consumes {@code count} byte arrays, and returns the prefix sums of their lengths. */
  private int[] consumeByteArrays(int count) {
    byte[] page = input.getArray();
    int start = input.consumeBytes(0);
    int limit = start + input.getRemainingBytes();
    int[] offsets = new int[count + 1];
    int position = start;
    int byteCount = 0;
    int checksum = 0;
    for (int index = 0; index < count; index++) {
      int length = LittleEndian.getInt(page, position);
      // Each position depends on the previous length, so without these loads no misses overlap.
      int prefetchPosition = Math.min(position, limit - PREFETCH_BYTES);
      if (prefetchPosition >= 0) {
        checksum +=
            page[prefetchPosition + PREFETCH_BYTES - 1]
                + page[prefetchPosition + PREFETCH_BYTES - 1 - CACHE_LINE_BYTES];
      }
      position += Integer.BYTES;
      if (length < 0 || length > limit - position) {
        throw PageInput.createFormatError(
            "a byte array of length %d exceeds its page".formatted(length));
      }
      position += length;
      byteCount += length;
      offsets[index + 1] = byteCount;
    }
    prefetchChecksum = checksum;
    input.consumeBytes(position - start);
    return offsets;
  }
}
