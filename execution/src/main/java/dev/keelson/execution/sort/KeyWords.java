package dev.keelson.execution.sort;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.ValueOrder;
import dev.keelson.protocol.plan.SortKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The normalized keys of a batch: for each row, a sequence of signed longs whose lexicographic
 * order is the sort order. A key contributes a NULL flag (word 0), then its value (words 1 and up).
 */
final class KeyWords {
  /** A word of a byte string has seven bytes, then how many bytes remain, up to eight. */
  private static final int BYTES_PER_WORD = Long.BYTES - 1;

  /** A dictionary is ranked if it has at most one entry per this many rows. */
  private static final int MIN_ROWS_PER_ENTRY = 4;

  /** Identifies one word of every row. */
  record Position(int keyIndex, int wordIndex) {
    static final Position FIRST = new Position(0, 0);
  }

  private final SortOrder order;
  private final RowBatch batch;

  /** Per key, the rank of each dictionary entry, once it is computed. */
  private final long[] @Nullable [] entryRanks;

  private final int rowCount;

  /** Takes the number of rows of {@code batch} that are being sorted. */
  KeyWords(SortOrder order, RowBatch batch, int rowCount) {
    this.rowCount = rowCount;
    this.order = order;
    this.batch = batch;
    this.entryRanks = new long[order.getKeyCount()][];
  }

  boolean isEnd(Position position) {
    return position.keyIndex() == order.getKeyCount();
  }

  /** Skips the NULL flag of a column without NULLs. */
  Position skipConstantWord(Position position) {
    boolean isConstant =
        position.wordIndex() == 0
            && batch.getColumn(order.getKey(position.keyIndex()).columnIndex()).getNulls() == null;
    return isConstant ? new Position(position.keyIndex(), 1) : position;
  }

  /**
   * Sets {@code words[i]} to the word at {@code position} of row {@code rows[i]}, for {@code i} in
   * {@code [from, to)}, and returns the next position at which those rows can differ.
   */
  Position loadWords(Position position, int[] rows, int from, int to, long[] words) {
    SortOrder.Key key = order.getKey(position.keyIndex());
    Column column = batch.getColumn(key.columnIndex());
    int wordIndex = position.wordIndex();
    long inversion = key.isDescending() ? -1 : 0;
    boolean hasMoreWords = false;
    if (wordIndex == 0) {
      for (int index = from; index < to; index++) {
        words[index] = column.isNull(rows[index]) == key.nullsFirst() ? 0 : 1;
      }
      hasMoreWords = true;
    } else if (column instanceof LongColumn longs) {
      if (to - from == rowCount) {
        copyLongs(longs.getValues(), key.flipMask(), inversion, to, words);
      } else {
        loadLongs(longs.getValues(), key.flipMask(), inversion, rows, from, to, words);
      }
    } else if (column instanceof Int128Column wide) {
      hasMoreWords = wordIndex == 1;
      long[] values = hasMoreWords ? wide.getHighWords() : wide.getLowWords();
      loadLongs(
          values, 0, hasMoreWords ? inversion : inversion ^ Long.MIN_VALUE, rows, from, to, words);
    } else {
      BytesColumn bytes = (BytesColumn) column;
      if (bytes.getEntryCount() <= rowCount / MIN_ROWS_PER_ENTRY) {
        long[] ranks = getEntryRanks(position.keyIndex(), bytes);
        for (int index = from; index < to; index++) {
          words[index] = ranks[bytes.getEntryIndex(rows[index])] ^ inversion;
        }
      } else {
        hasMoreWords =
            loadBytes(bytes, (wordIndex - 1) * BYTES_PER_WORD, inversion, rows, from, to, words);
      }
    }
    return hasMoreWords
        ? new Position(position.keyIndex(), wordIndex + 1)
        : new Position(position.keyIndex() + 1, 0);
  }

  /** Sorting is stable, so a range of all rows lists them in their order, and needs no gather. */
  private static void copyLongs(
      long[] values, long flipMask, long inversion, int count, long[] words) {
    for (int row = 0; row < count; row++) {
      words[row] = ValueOrder.toOrderedLong(values[row], flipMask) ^ inversion;
    }
  }

  private static void loadLongs(
      long[] values, long flipMask, long inversion, int[] rows, int from, int to, long[] words) {
    for (int index = from; index < to; index++) {
      words[index] = ValueOrder.toOrderedLong(values[rows[index]], flipMask) ^ inversion;
    }
  }

  /** Returns whether any row has bytes after those of this word. */
  private static boolean loadBytes(
      BytesColumn column,
      int byteOffset,
      long inversion,
      int[] rows,
      int from,
      int to,
      long[] words) {
    byte[] data = column.getData();
    int[] offsets = column.getOffsets();
    int lengthBits = 0;
    for (int index = from; index < to; index++) {
      int entry = column.getEntryIndex(rows[index]);
      int end = offsets[entry + 1];
      int remaining = Math.max(end - offsets[entry] - byteOffset, 0);
      int start = end - remaining;
      long bytes =
          LittleEndian.getPaddedLong(data, start, start + Math.min(remaining, BYTES_PER_WORD));
      int length = Math.min(remaining, Long.BYTES);
      words[index] = (Long.reverseBytes(bytes) | length) ^ Long.MIN_VALUE ^ inversion;
      lengthBits |= length;
    }
    return (lengthBits & Long.BYTES) != 0;
  }

  private long[] getEntryRanks(int keyIndex, BytesColumn column) {
    long[] ranks = entryRanks[keyIndex];
    if (ranks == null) {
      int entryCount = column.getEntryCount();
      Column entries = new BytesColumn(entryCount, column.getData(), column.getOffsets(), null);
      SortOrder entryOrder =
          new SortOrder(List.of(SortKey.getDefaultInstance()), List.of(DataType.VARBINARY));
      PermutedRows sorted = new RowSorter(entryOrder).sortRows(new RowBatch(entryCount, entries));
      ranks = new long[entryCount];
      for (int index = 1; index < entryCount; index++) {
        int previous = sorted.getBatchRow(index - 1);
        int entry = sorted.getBatchRow(index);
        ranks[entry] =
            ranks[previous]
                + (ValueOrder.compareValues(entries, previous, entries, entry, 0) == 0 ? 0 : 1);
      }
      entryRanks[keyIndex] = ranks;
    }
    return ranks;
  }
}
