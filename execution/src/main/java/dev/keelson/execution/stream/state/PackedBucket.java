package dev.keelson.execution.stream.state;

import dev.keelson.columnar.BitPacking;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.LittleEndian;
import java.util.Arrays;

/**
 * Converts between the entries of a bucket and its packed form, which stores only the keys, column
 * by column. A bucket has that form if its entries are {@link WordKeys}.
 *
 * <pre>
 * entry count, column count   varints
 * for each column             a scale and a bit width as bytes, the minimum as a varint,
 *                             and each value / 1000^scale - minimum, bit-packed
 * </pre>
 *
 * <p>Not thread-safe.
 */
final class PackedBucket {
  /** Bounds the product of the entry count and the column count. */
  static final int MAX_VALUE_COUNT = 1 << 16;

  /** Timestamps are in microseconds, but often are whole milliseconds or seconds. */
  private static final int SCALE_FACTOR = 1000;

  private static final int MAX_SCALE = 2;

  private final Entry entry = new Entry();
  private final ByteWriter buffer = new ByteWriter(0);
  private final long[] range = new long[2];
  private final WordKeys keys = new WordKeys();

  /** Per entry, while a bucket is packed. */
  private int[] keyOffsets = new int[0];

  /**
   * Replaces the entries from {@code start} to the end of {@code output} by their packed form, if
   * they have one that is shorter.
   */
  boolean tryPackEntries(ByteWriter output, int start) {
    if (!tryLocateKeys(output.getArray(), start, output.getSize())
        || !tryReadKeys(output.reserve(Long.BYTES))) {
      return false;
    }
    buffer.setSize(0);
    packKeys(keys, 0, keys.keyCount, buffer);
    if (buffer.getSize() >= output.getSize() - start) {
      return false;
    }
    output.setSize(start);
    output.writeBytes(buffer.getArray(), 0, buffer.getSize());
    return true;
  }

  /**
   * Appends the packed form of {@code keyCount} keys to {@code output}, and destroys their words.
   */
  void packKeys(WordKeys source, int startIndex, int keyCount, ByteWriter output) {
    output.writeVarint(keyCount);
    output.writeVarint(source.columns.length);
    for (long[] values : source.columns) {
      int scale = 0;
      while (scale < MAX_SCALE && tryScaleValues(values, startIndex, startIndex + keyCount)) {
        scale++;
      }
      BitPacking.findRange(values, startIndex, keyCount, range);
      int width = Long.SIZE - Long.numberOfLeadingZeros(range[1] - range[0]);
      output.writeByte(scale);
      output.writeByte(width);
      output.writeVarint(range[0]);
      int byteCount = (int) BitPacking.getPackedBytes(keyCount, width);
      byte[] target = output.reserve(byteCount + (long) BitPacking.PADDING_BYTES);
      BitPacking.packLongs(values, startIndex, keyCount, range[0], width, target, output.getSize());
      output.setSize(output.getSize() + byteCount);
    }
  }

  private static boolean tryScaleValues(long[] values, int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      if (values[index] % SCALE_FACTOR != 0) {
        return false;
      }
    }
    for (int index = startIndex; index < endIndex; index++) {
      values[index] /= SCALE_FACTOR;
    }
    return true;
  }

  /** Reads the packed form {@code data[start..end)}. */
  void loadBucket(byte[] data, int start, int end) {
    buffer.setSize(0);
    buffer.writeBytes(data, start, end - start);
    byte[] padded = buffer.reserve(BitPacking.PADDING_BYTES);
    ByteReader input = new ByteReader(padded, 0, end - start);
    int keyCount = input.readCount(MAX_VALUE_COUNT);
    keys.resetKeys(input.readCount(MAX_VALUE_COUNT / Math.max(1, keyCount)));
    keys.addKeys(keyCount);
    for (long[] values : keys.columns) {
      int scale = input.readUnsignedByte();
      int width = input.readCount(Long.SIZE);
      long minimum = input.readVarint();
      int packedStart = input.skipBytes(BitPacking.getPackedBytes(keyCount, width));
      BitPacking.unpackLongs(padded, packedStart, minimum, width, values, 0, keyCount);
      for (; scale > 0; scale--) {
        for (int index = 0; index < keyCount; index++) {
          values[index] *= SCALE_FACTOR;
        }
      }
    }
  }

  /** Returns the keys of the loaded bucket, whose hashes are not yet computed. */
  WordKeys getKeys() {
    return keys;
  }

  /** Moves {@code target} to the key's entry, if the loaded bucket has one. */
  boolean findKey(StateKeys probeKeys, int keyIndex, Entry target) {
    int keyStart = probeKeys.getStart(keyIndex);
    if (keyStart == probeKeys.getEnd(keyIndex)
        || !RowCodec.isWord(probeKeys.getData(), keyStart, probeKeys.getEnd(keyIndex))) {
      return false;
    }
    long firstValue = RowCodec.readWord(probeKeys.getData(), keyStart);
    long[] values = keys.columns[0];
    for (int index = 0; index < keys.keyCount; index++) {
      if (values[index] == firstValue) {
        keys.computeHashes(index, index + 1);
        keys.encodeEntry(index, target);
        if (target.hasKey(probeKeys, keyIndex)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Sets {@link #keyOffsets} and the counts, if all entries have short keys and empty values. */
  private boolean tryLocateKeys(byte[] data, int start, int end) {
    int entryCount = 0;
    for (int offset = start; offset < end; offset = entry.end) {
      entry.moveTo(data, offset);
      if (entry.isTombstone
          || entry.end != entry.valueStart
          || entry.keyStart != offset + Entry.SHORT_HEADER_BYTES) {
        return false;
      }
      if (entryCount == keyOffsets.length) {
        keyOffsets = Arrays.copyOf(keyOffsets, 2 * entryCount + 1);
      }
      keyOffsets[entryCount++] = entry.keyStart;
    }
    int columnCount = 0;
    for (int offset = entry.keyStart; offset < entry.end; offset += 1 + data[offset]) {
      if (!RowCodec.isWord(data, offset, entry.end)) {
        return false;
      }
      columnCount++;
    }
    if (columnCount == 0 || (long) entryCount * columnCount > MAX_VALUE_COUNT) {
      return false;
    }
    keys.resetKeys(columnCount);
    keys.addKeys(entryCount);
    return true;
  }

  /** Sets {@link #keys}, if they would then restore every entry exactly. */
  private boolean tryReadKeys(byte[] data) {
    for (int index = 0; index < keys.keyCount; index++) {
      int offset = keyOffsets[index];
      int headerStart = offset - Entry.SHORT_HEADER_BYTES;
      int keyEnd = offset + (data[headerStart + Long.BYTES] & 0xFF);
      for (long[] values : keys.columns) {
        if (!RowCodec.isWord(data, offset, keyEnd)) {
          return false;
        }
        values[index] = RowCodec.readWord(data, offset);
        offset += 1 + data[offset];
      }
      if (offset != keyEnd) {
        return false;
      }
    }
    keys.computeHashes(0, keys.keyCount);
    for (int index = 0; index < keys.keyCount; index++) {
      if (keys.hashes[index]
          != LittleEndian.getLong(data, keyOffsets[index] - Entry.SHORT_HEADER_BYTES)) {
        return false;
      }
    }
    return true;
  }
}
