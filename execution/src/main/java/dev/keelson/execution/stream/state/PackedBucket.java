package dev.keelson.execution.stream.state;

import dev.keelson.columnar.BitPacking;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.RowHasher;
import java.util.Arrays;

/**
 * Converts between the entries of a bucket and its packed form, which stores only the keys, column
 * by column. A bucket has that form if every entry has an empty value, a key of equally many {@link
 * RowCodec} words, and the hash of those words. This is the state of {@code DISTINCT} over numbers
 * and times.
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
  private static final int MAX_VALUE_COUNT = 1 << 16;

  /** Timestamps are in microseconds, but often are whole milliseconds or seconds. */
  private static final int SCALE_FACTOR = 1000;

  private static final int MAX_SCALE = 2;

  private final Entry entry = new Entry();
  private final ByteWriter buffer = new ByteWriter(0);
  private final long[] range = new long[2];

  /** The value of entry e in column c is at {@code c * entryCount + e}. */
  private long[] values = new long[0];

  private long[] hashes = new long[0];

  /** Per entry, while a bucket is packed. */
  private int[] keyOffsets = new int[0];

  private int entryCount;
  private int columnCount;
  private int nextIndex;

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
    buffer.writeVarint(entryCount);
    buffer.writeVarint(columnCount);
    for (int column = 0; column < columnCount; column++) {
      packColumn(column * entryCount);
    }
    if (buffer.getSize() >= output.getSize() - start) {
      return false;
    }
    output.setSize(start);
    output.writeBytes(buffer.getArray(), 0, buffer.getSize());
    return true;
  }

  /** Reads the packed form {@code data[start..start + length)}. */
  void loadBucket(byte[] data, int start, int length) {
    buffer.setSize(0);
    buffer.writeBytes(data, start, length);
    byte[] padded = buffer.reserve(BitPacking.PADDING_BYTES);
    ByteReader input = new ByteReader(padded, 0, length);
    nextIndex = 0;
    entryCount = input.readCount(MAX_VALUE_COUNT);
    columnCount = input.readCount(MAX_VALUE_COUNT / Math.max(1, entryCount));
    reserveValues();
    for (int offset = 0; offset < entryCount * columnCount; offset += entryCount) {
      int scale = input.readUnsignedByte();
      int width = input.readCount(Long.SIZE);
      long minimum = input.readVarint();
      int packedStart = input.skipBytes(BitPacking.getPackedBytes(entryCount, width));
      BitPacking.unpackLongs(padded, packedStart, minimum, width, values, offset, entryCount);
      for (; scale > 0; scale--) {
        for (int index = offset; index < offset + entryCount; index++) {
          values[index] *= SCALE_FACTOR;
        }
      }
    }
  }

  boolean hasUnreadEntry() {
    return nextIndex < entryCount;
  }

  /**
   * Computes the hashes column by column, so that the multiplications of different entries overlap.
   */
  private void computeHashes(int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      hashes[index] = RowHasher.hashLong(values[index]);
    }
    for (int offset = entryCount; offset < entryCount * columnCount; offset += entryCount) {
      for (int index = startIndex; index < endIndex; index++) {
        hashes[index] = RowHasher.combine(hashes[index], values[offset + index]);
      }
    }
  }

  /**
   * Moves {@code target} to the next entry of the loaded bucket. It is valid until the next call.
   */
  void readEntry(Entry target) {
    if (nextIndex == 0) {
      computeHashes(0, entryCount);
    }
    decodeEntry(nextIndex++, target);
  }

  private void decodeEntry(int entryIndex, Entry target) {
    buffer.setSize(0);
    byte[] data =
        buffer.reserve(Entry.SHORT_HEADER_BYTES + (long) columnCount * RowCodec.MAX_WORD_BYTES);
    int end = Entry.SHORT_HEADER_BYTES;
    for (int column = 0; column < columnCount; column++) {
      end = RowCodec.writeWord(values[column * entryCount + entryIndex], data, end);
    }
    Entry.writeHeader(data, 0, hashes[entryIndex], end - Entry.SHORT_HEADER_BYTES, 0);
    target.moveTo(data, 0);
  }

  /** Moves {@code target} to the key's entry, if the loaded bucket has one. */
  boolean findKey(StateKeys keys, int keyIndex, Entry target) {
    int keyStart = keys.getStart(keyIndex);
    if (keyStart == keys.getEnd(keyIndex)
        || !RowCodec.isWord(keys.getData(), keyStart, keys.getEnd(keyIndex))) {
      return false;
    }
    long firstValue = RowCodec.readWord(keys.getData(), keyStart);
    for (int index = 0; index < entryCount; index++) {
      if (values[index] == firstValue) {
        computeHashes(index, index + 1);
        decodeEntry(index, target);
        if (target.hasKey(keys, keyIndex)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Sets {@link #keyOffsets} and the counts, if all entries have short keys and empty values. */
  private boolean tryLocateKeys(byte[] data, int start, int end) {
    entryCount = 0;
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
    columnCount = 0;
    for (int offset = entry.keyStart; offset < entry.end; offset += 1 + (data[offset] & 0xFF)) {
      columnCount++;
    }
    return columnCount > 0 && (long) entryCount * columnCount <= MAX_VALUE_COUNT;
  }

  /** Sets {@link #values}, if {@link #decodeEntry} would then restore every entry exactly. */
  private boolean tryReadKeys(byte[] data) {
    reserveValues();
    for (int index = 0; index < entryCount; index++) {
      int offset = keyOffsets[index];
      int headerStart = offset - Entry.SHORT_HEADER_BYTES;
      int keyEnd = offset + (data[headerStart + Long.BYTES] & 0xFF);
      for (int column = 0; column < columnCount; column++) {
        if (!RowCodec.isWord(data, offset, keyEnd)) {
          return false;
        }
        values[column * entryCount + index] = RowCodec.readWord(data, offset);
        offset += 1 + data[offset];
      }
      if (offset != keyEnd) {
        return false;
      }
    }
    computeHashes(0, entryCount);
    for (int index = 0; index < entryCount; index++) {
      if (hashes[index]
          != LittleEndian.getLong(data, keyOffsets[index] - Entry.SHORT_HEADER_BYTES)) {
        return false;
      }
    }
    return true;
  }

  private void packColumn(int offset) {
    int scale = 0;
    for (; scale < MAX_SCALE && areMultiplesOfScaleFactor(offset); scale++) {
      for (int index = offset; index < offset + entryCount; index++) {
        values[index] /= SCALE_FACTOR;
      }
    }
    BitPacking.findRange(values, offset, entryCount, range);
    int width = Long.SIZE - Long.numberOfLeadingZeros(range[1] - range[0]);
    buffer.writeByte(scale);
    buffer.writeByte(width);
    buffer.writeVarint(range[0]);
    int byteCount = (int) BitPacking.getPackedBytes(entryCount, width);
    byte[] target = buffer.reserve(byteCount + (long) BitPacking.PADDING_BYTES);
    BitPacking.packLongs(values, offset, entryCount, range[0], width, target, buffer.getSize());
    buffer.setSize(buffer.getSize() + byteCount);
  }

  private boolean areMultiplesOfScaleFactor(int offset) {
    for (int index = offset; index < offset + entryCount; index++) {
      if (values[index] % SCALE_FACTOR != 0) {
        return false;
      }
    }
    return true;
  }

  private void reserveValues() {
    if (hashes.length < entryCount) {
      hashes = new long[2 * entryCount];
    }
    if (values.length < entryCount * columnCount) {
      values = new long[2 * entryCount * columnCount];
    }
  }
}
