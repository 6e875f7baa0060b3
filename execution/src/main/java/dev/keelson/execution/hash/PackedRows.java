package dev.keelson.execution.hash;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.RowBatch;
import java.util.Arrays;

/**
 * Rows without byte strings, each packed into the bytes that the value ranges need, so that reading
 * a row at random costs one cache miss for all its columns. Once they are set, any number of
 * threads can gather them.
 */
public final class PackedRows {
  private final KeySchema schema;
  private final KeyLayout layout;

  /** The offset of each word in a row, followed by the length of a row. */
  private final int[] wordOffsets;

  private final int rowBytes;

  /** A word is read as 8 bytes, of which the unused ones belong to the following words. */
  private final byte[] bytes;

  /** Creates space for the rows that {@code bounds} has seen, and for one more of any value. */
  public PackedRows(RowBounds bounds) {
    schema = new KeySchema(bounds.getTypes());
    layout = bounds.createLayout();

    wordOffsets = computeWordOffsets(layout);
    rowBytes = wordOffsets[layout.getWordCount()];
    bytes = new byte[Math.toIntExact(computeRetainedBytes(bounds))];
  }

  private static int[] computeWordOffsets(KeyLayout layout) {
    int[] offsets = new int[layout.getWordCount() + 1];
    for (int wordIndex = 0; wordIndex < layout.getWordCount(); wordIndex++) {
      offsets[wordIndex + 1] = offsets[wordIndex] + layout.getUsedByteCount(wordIndex);
    }
    return offsets;
  }

  public static long computeRetainedBytes(RowBounds bounds) {
    KeyLayout layout = bounds.createLayout();
    return (bounds.getRowCount() + 1L) * computeWordOffsets(layout)[layout.getWordCount()]
        + Long.BYTES;
  }

  public Writer createWriter() {
    return new Writer();
  }

  /** One thread's access for setting rows. Several threads may set different rows. */
  public final class Writer {
    private final KeySchema.Encoder encoder = schema.createEncoder();
    private final long[][] batchWords = new long[layout.getWordCount()][0];

    /** Receives loads that only bring rows into the cache. */
    private long[] prefetchedWords = {};

    private Writer() {}

    /**
     * Stores row {@code r} of {@code batch}, which the bounds have seen, at {@code rowIndexes[r]}.
     */
    public void setRows(RowBatch batch, int[] rowIndexes) {
      if (rowBytes == 0) {
        return;
      }
      int count = batch.getRowCount();
      Arrays.setAll(batchWords, index -> ArrayGrowth.ensureLength(batchWords[index], count));
      layout.packKeys(encoder.encodeKeys(batch, false), count, batchWords);
      prefetchedWords = ArrayGrowth.ensureLength(prefetchedWords, count);
      loadWords(rowIndexes, count, 0, prefetchedWords);
      for (int wordIndex = 0; wordIndex < batchWords.length; wordIndex++) {
        storeWords(
            batchWords[wordIndex],
            rowIndexes,
            count,
            wordOffsets[wordIndex],
            layout.getUsedByteCount(wordIndex));
      }
    }
  }

  /** Writes no byte of another row, which another thread may be setting. */
  private void storeWords(
      long[] words, int[] rowIndexes, int count, int wordOffset, int byteCount) {
    if (byteCount >= Integer.BYTES) {
      int lastOffset = byteCount - Integer.BYTES;
      for (int row = 0; row < count; row++) {
        int offset = rowIndexes[row] * rowBytes + wordOffset;
        LittleEndian.setInt(bytes, offset, (int) words[row]);
        LittleEndian.setInt(
            bytes, offset + lastOffset, (int) (words[row] >>> (Byte.SIZE * lastOffset)));
      }
      return;
    }
    for (int byteIndex = 0; byteIndex < byteCount; byteIndex++) {
      for (int row = 0; row < count; row++) {
        bytes[rowIndexes[row] * rowBytes + wordOffset + byteIndex] =
            (byte) (words[row] >>> (Byte.SIZE * byteIndex));
      }
    }
  }

  /** Returns the columns {@code columnIndexes} of the rows {@code rowIndexes[0..count)}. */
  public Column[] gatherColumns(
      int[] columnIndexes, int[] rowIndexes, int count, ArrayArena arena) {
    Column[] columns = new Column[columnIndexes.length];
    if (columns.length > 0) {
      long[][] words = new long[layout.getWordCount()][];
      for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
        words[wordIndex] = arena.allocateLongs(count);
        loadWords(rowIndexes, count, wordOffsets[wordIndex], words[wordIndex]);
      }
      KeyComponent[] components = new KeyComponent[schema.getComponentCount()];
      for (int index = 0; index < columns.length; index++) {
        int column = columnIndexes[index];

        schema.unpackColumn(layout, words, count, column, components, arena);
        columns[index] = schema.createColumn(components, column, count);
      }
    }
    return columns;
  }

  private void loadWords(int[] rowIndexes, int count, int wordOffset, long[] words) {
    for (int row = 0; row < count; row++) {
      words[row] = LittleEndian.getLong(bytes, rowIndexes[row] * rowBytes + wordOffset);
    }
  }

  public long getRetainedBytes() {
    return bytes.length;
  }
}
