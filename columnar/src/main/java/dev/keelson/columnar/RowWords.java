package dev.keelson.columnar;

import java.util.Arrays;

/**
 * The bits of packed rows, with one array per 64-bit word of a row. In this form a field of all
 * rows is packed or unpacked by one loop that the JIT compiler vectorizes. In bytes, each row is
 * contiguous and little-endian.
 */
final class RowWords {
  private static final long[][] NO_WORDS = {};

  private final int rowCapacity;
  private long[][] words = NO_WORDS;

  RowWords(int rowCapacity) {
    this.rowCapacity = rowCapacity;
  }

  int getRowCapacity() {
    return rowCapacity;
  }

  /** Returns word {@code wordIndex} of every row. Its values are arbitrary until they are set. */
  long[] getWords(int wordIndex) {
    while (wordIndex >= words.length) {
      words = Arrays.copyOf(words, words.length + 1);
      words[words.length - 1] = ArrayPool.LONGS.acquireArray(rowCapacity);
    }
    return words[wordIndex];
  }

  long getRetainedBytes() {
    long byteCount = 0;
    for (long[] array : words) {
      byteCount += (long) Long.BYTES * array.length;
    }
    return byteCount;
  }

  RowWords gatherRows(int[] rowIndexes, int count) {
    RowWords result = new RowWords(count);
    for (int index = 0; index < words.length; index++) {
      Column.gatherLongs(words[index], rowIndexes, 0, count, result.getWords(index));
    }
    return result;
  }

  void releaseArrays() {
    for (long[] array : words) {
      ArrayPool.LONGS.releaseArray(array);
    }
    words = NO_WORDS;
  }

  /**
   * Sets the rows {@code [offset, offset + count)} from consecutive rows at {@code bytes[start]}.
   * {@code start} must be at least 7, since a partial word is loaded with the bytes before it.
   */
  void loadRows(byte[] bytes, int start, int rowBytes, int offset, int count) {
    for (int wordStart = 0; wordStart < rowBytes; wordStart += Long.BYTES) {
      int missingBytes = Math.max(0, wordStart + Long.BYTES - rowBytes);
      loadWords(
          bytes,
          start + wordStart - missingBytes,
          rowBytes,
          missingBytes * Byte.SIZE,
          getWords(wordStart / Long.BYTES),
          offset,
          offset + count);
    }
  }

  private static void loadWords(
      byte[] bytes, int start, int stride, int shift, long[] target, int firstRow, int endRow) {
    int position = start;
    for (int row = firstRow; row < endRow; row++) {
      target[row] = LittleEndian.getLong(bytes, position) >>> shift;
      position += stride;
    }
  }

  /**
   * Stores row r at {@code bytes[start + positions[r] * rowBytes]}, for r below {@code count}.
   * {@code rowBytes} must be at least 8.
   */
  void scatterRows(int count, int[] positions, byte[] bytes, int start, int rowBytes) {
    int wordCount = rowBytes / Long.BYTES;
    if (rowBytes % Long.BYTES != 0) {
      wordCount--;
      scatterLastWords(
          words[wordCount],
          words[wordCount + 1],
          count,
          positions,
          bytes,
          start + wordCount * Long.BYTES,
          rowBytes);
    }
    for (int index = 0; index < wordCount; index++) {
      scatterWords(words[index], count, positions, bytes, start + index * Long.BYTES, rowBytes);
    }
  }

  private static void scatterWords(
      long[] source, int count, int[] positions, byte[] bytes, int start, int rowBytes) {
    for (int row = 0; row < count; row++) {
      LittleEndian.setLong(bytes, start + positions[row] * rowBytes, source[row]);
    }
  }

  /** The store of the partial word overlaps the whole word before it, and not the next row. */
  private static void scatterLastWords(
      long[] wholeWords,
      long[] partialWords,
      int count,
      int[] positions,
      byte[] bytes,
      int start,
      int rowBytes) {
    int partialBytes = rowBytes % Long.BYTES;
    int shift = partialBytes * Byte.SIZE;
    for (int row = 0; row < count; row++) {
      int position = start + positions[row] * rowBytes;
      long word = wholeWords[row];
      LittleEndian.setLong(bytes, position, word);
      LittleEndian.setLong(
          bytes, position + partialBytes, (word >>> shift) | (partialWords[row] << -shift));
    }
  }
}
