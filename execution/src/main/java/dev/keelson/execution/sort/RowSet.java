package dev.keelson.execution.sort;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.ValueOrder;
import java.util.OptionalInt;

/** A bit set over sorted rows, with the constant-time counts and searches that windows need. */
public final class RowSet {
  private final int rowCount;
  private final long[] words;

  /** The number of members in the words before each word. */
  private final int[] precedingCounts;

  private RowSet(int rowCount, long[] words) {
    this.rowCount = rowCount;
    this.words = words;
    this.precedingCounts = new int[words.length + 1];
    for (int index = 0; index < words.length; index++) {
      precedingCounts[index + 1] = precedingCounts[index] + Long.bitCount(words[index]);
    }
  }

  /** Returns the first row of each partition. */
  public static RowSet findPartitionStarts(SortedRows rows, int[] partitionColumns) {
    OptionalInt indexColumn = rows.findPartitionIndexColumn();
    int[] columnIndexes =
        indexColumn.isPresent() ? new int[] {indexColumn.getAsInt()} : partitionColumns;
    int rowCount = rows.getRowCount();
    long[] words = new long[rowCount / Long.SIZE + 1];
    words[0] = rowCount > 0 ? 1 : 0;
    return markChanges(rows, columnIndexes, words);
  }

  /** Returns the members and the rows that differ from their predecessor in a given column. */
  public RowSet addChanges(SortedRows rows, int[] columnIndexes) {
    return markChanges(rows, columnIndexes, words.clone());
  }

  private static RowSet markChanges(SortedRows rows, int[] columnIndexes, long[] words) {
    int rowCount = rows.getRowCount();
    int chunkRowCount = rows.getChunkRowCount();
    ArrayArena arena = ArrayArena.createReusing();
    for (int offset = 0;
        offset < rowCount - 1 && columnIndexes.length > 0;
        offset += chunkRowCount) {
      RowBatch chunk =
          rows.readRange(
              columnIndexes, offset, Math.min(chunkRowCount + 1, rowCount - offset), arena);
      for (int index = 0; index < columnIndexes.length; index++) {
        markChanges(chunk.getColumn(index), offset, words);
      }
      arena.releaseArrays();
    }
    return new RowSet(rowCount, words);
  }

  public static RowSet findNonNullRows(SortedRows rows, int columnIndex) {
    int rowCount = rows.getRowCount();
    long[] words = new long[rowCount / Long.SIZE + 1];
    for (int offset = 0; offset < rowCount; offset += rows.getChunkRowCount()) {
      int count = Math.min(rows.getChunkRowCount(), rowCount - offset);
      Column column = rows.readRange(new int[] {columnIndex}, offset, count).getColumn(0);
      for (int index = 0; index < count; index++) {
        setBit(words, offset + index, column.isNull(index) ? 0 : 1);
      }
    }
    return new RowSet(rowCount, words);
  }

  private static void markChanges(Column column, int offset, long[] words) {
    if (column instanceof Int128Column wide && column.getNulls() == null) {
      markChanges(new LongColumn(wide.getRowCount(), wide.getHighWords(), null), offset, words);
      markChanges(new LongColumn(wide.getRowCount(), wide.getLowWords(), null), offset, words);
      return;
    }
    if (column instanceof LongColumn longs && column.getNulls() == null) {
      long[] values = longs.getValues();
      for (int index = 1; index < column.getRowCount(); ) {
        int row = offset + index;
        int end = Math.min(column.getRowCount(), index + Long.SIZE - row % Long.SIZE);
        long word = 0;
        for (; index < end; index++) {
          long difference = values[index] ^ values[index - 1];
          word |= ((difference | -difference) >>> 63) << (offset + index);
        }
        words[row / Long.SIZE] |= word;
      }
      return;
    }
    for (int index = 1; index < column.getRowCount(); index++) {
      boolean isChanged =
          column.isNull(index) != column.isNull(index - 1)
              || ValueOrder.compareValues(column, index, column, index - 1, 0) != 0;
      setBit(words, offset + index, isChanged ? 1 : 0);
    }
  }

  private static void setBit(long[] words, int rowIndex, long bit) {
    words[rowIndex / Long.SIZE] |= bit << rowIndex;
  }

  boolean containsRow(int rowIndex) {
    return (words[rowIndex >>> 6] >>> rowIndex & 1) != 0;
  }

  private int getMemberCount() {
    return precedingCounts[words.length];
  }

  /** Returns the number of members below {@code rowIndex}, which is at most the row count. */
  public int countMembersBefore(int rowIndex) {
    int wordIndex = rowIndex / Long.SIZE;
    return precedingCounts[wordIndex] + Long.bitCount(words[wordIndex] & ((1L << rowIndex) - 1));
  }

  /** Returns the members in {@code [start, end)}, in order. */
  public int[] listMembers(int start, int end) {
    int[] members = new int[countMembersBefore(end) - countMembersBefore(start)];
    int wordIndex = start / Long.SIZE;
    long word = words[wordIndex] & (-1L << start);
    for (int index = 0; index < members.length; index++) {
      while (word == 0) {
        word = words[++wordIndex];
      }
      members[index] = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
      word &= word - 1;
    }
    return members;
  }

  /** Returns the member with {@code ordinal} smaller members, or the row count if there is none. */
  public int findMember(int ordinal) {
    if (ordinal >= getMemberCount()) {
      return rowCount;
    }
    int low = 0;
    int high = words.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (precedingCounts[middle] <= ordinal) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    long bit = Long.expand(1L << (ordinal - precedingCounts[low]), words[low]);
    return low * Long.SIZE + Long.numberOfTrailingZeros(bit);
  }

  /**
   * Returns for each row from {@code offset} the last member at or before it. Row 0 is a member.
   */
  public int[] findRangeStarts(int offset, int count) {
    int[] starts = new int[count];
    int start = findMember(countMembersBefore(offset + 1) - 1);
    for (int index = 0; index < count; index++) {
      int row = offset + index;
      start += (row - start) & -((int) (words[row >>> 6] >>> row) & 1);
      starts[index] = start;
    }
    return starts;
  }

  /**
   * Returns for each row from {@code offset} the number of members after {@code offset} up to it.
   */
  public int[] numberRanges(int offset, int count) {
    int[] numbers = new int[count];
    int number = 0;
    for (int index = 1; index < count; index++) {
      int row = offset + index;
      number += (int) (words[row >>> 6] >>> row) & 1;
      numbers[index] = number;
    }
    return numbers;
  }

  /** Returns for each row from {@code offset} the first member after it, or the row count. */
  public int[] findRangeEnds(int offset, int count) {
    int[] ends = new int[count];
    int end = findMember(countMembersBefore(offset + count));
    for (int index = count - 1; index >= 0; index--) {
      int row = offset + index;
      ends[index] = end;
      end += (row - end) & -((int) (words[row >>> 6] >>> row) & 1);
    }
    return ends;
  }
}
