package dev.keelson.columnar;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The bits of packed rows, with one array per 64-bit word of a row. In this form a field of all
 * rows is packed or unpacked by one loop that the JIT compiler vectorizes. The bits after the last
 * field are zero.
 */
final class RowWords {
  private static final long[][] NO_WORDS = {};

  private final int rowCapacity;
  private final @Nullable ArrayArena arena;
  private long[][] words = NO_WORDS;

  /** Creates rows whose arrays come from {@link ArrayPool} until {@link #releaseArrays}. */
  RowWords(int rowCapacity) {
    this(rowCapacity, null);
  }

  /** Creates rows whose arrays belong to {@code arena}, unless that is null. */
  RowWords(int rowCapacity, @Nullable ArrayArena arena) {
    this.rowCapacity = rowCapacity;
    this.arena = arena;
  }

  int getRowCapacity() {
    return rowCapacity;
  }

  /** Returns word {@code wordIndex} of every row. Its values are arbitrary until they are set. */
  long[] getWords(int wordIndex) {
    while (wordIndex >= words.length) {
      words = Arrays.copyOf(words, words.length + 1);
      words[words.length - 1] =
          arena == null
              ? ArrayPool.LONGS.acquireArray(rowCapacity)
              : arena.allocateLongs(rowCapacity);
    }
    return words[wordIndex];
  }

  /**
   * Clears the bits of one word of {@code count} rows, from {@code bitOffset} to that word's end.
   */
  void clearHighBits(int bitOffset, int count) {
    long[] array = getWords(bitOffset / Long.SIZE);
    for (int row = 0; row < count; row++) {
      array[row] &= (1L << bitOffset) - 1;
    }
  }

  long getRetainedBytes() {
    long byteCount = 0;
    for (long[] array : words) {
      byteCount += (long) Long.BYTES * array.length;
    }
    return byteCount;
  }

  /** Removes the ascending {@code removedRows[0..removedCount)} of {@code rowCount} rows. */
  void removeRows(int[] removedRows, int removedCount, int rowCount) {
    for (long[] array : words) {
      for (int index = 0; index < removedCount; index++) {
        int start = removedRows[index] + 1;
        int end = index + 1 < removedCount ? removedRows[index + 1] : rowCount;
        System.arraycopy(array, start, array, start - index - 1, end - start);
      }
    }
  }

  void releaseArrays() {
    for (int index = 0; arena == null && index < words.length; index++) {
      ArrayPool.LONGS.releaseArray(words[index]);
    }
    words = NO_WORDS;
  }

  /** Writes the rows {@code [offset, offset + count)}, which have {@code bitCount} bits each. */
  void writeRows(int offset, int count, int bitCount, ByteWriter output) {
    for (int bit = 0; bit < bitCount; bit += Long.SIZE) {
      int width = Math.min(Long.SIZE, bitCount - bit);
      IntegerCodec.writePacked(words[bit / Long.SIZE], offset, count, 0, width, output);
    }
  }

  /** Reads what {@link #writeRows} wrote into the rows {@code [offset, offset + count)}. */
  void readRows(ByteReader input, int offset, int count, int bitCount) {
    for (int bit = 0; bit < bitCount; bit += Long.SIZE) {
      int width = Math.min(Long.SIZE, bitCount - bit);
      int start = input.skipBytes(BitPacking.getPackedBytes(count, width));
      BitPacking.unpackLongs(
          input.getArray(), start, 0, width, getWords(bit / Long.SIZE), offset, count);
    }
  }
}
