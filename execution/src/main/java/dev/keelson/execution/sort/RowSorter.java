package dev.keelson.execution.sort;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.protocol.plan.SortKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;

/**
 * Sorts the rows of a batch in memory. It reuses its buffers, so one thread uses it.
 *
 * <p>It packs a prefix of each row's normalized key and the row's index into one long, and
 * radix-sorts those. A word takes only the bits of its observed range, so a prefix usually spans
 * several keys. Each range of rows with equal prefixes is then sorted in the same way by the rest
 * of the key.
 */
public final class RowSorter {
  /** The size of the buffers per row. */
  static final int BYTES_PER_ROW = Integer.BYTES + 2 * Long.BYTES;

  private static final int MAX_PREFIX_BITS = 4 * RadixSort.MAX_DIGIT_BITS;

  /** Resolving a tie costs about as much as a radix pass over this many rows. */
  private static final int ROWS_PER_TIE = 12;

  private static final int BATCHES_PER_REVIEW = 8;
  private static final int MAX_INSERTION_SORT_COUNT = 8;

  /** Rows that are equal before {@code position}. */
  private record Range(int from, int to, KeyWords.Position position) {}

  private final SortOrder order;
  private final RadixSort radixSort = new RadixSort();

  /** Not recursion, whose depth would grow with the length of the keys. */
  private final Deque<Range> pendingRanges = new ArrayDeque<>();

  /** The prefix length for all rows of a batch, which is learned from the previous batches. */
  private int firstPrefixBits = MAX_PREFIX_BITS;

  private int sortedBatchCount;
  private int[] rows = {};
  private long[] prefixes = {};
  private long[] words = {};

  RowSorter(SortOrder order) {
    this.order = order;
  }

  /** Returns an array that starts with the row indexes of {@code keys} in ascending key order. */
  public static int[] computePermutation(long[]... keys) {
    int rowCount = keys[0].length;
    List<SortKey> sortKeys = new ArrayList<>();
    Column[] columns = new Column[keys.length];
    for (int index = 0; index < keys.length; index++) {
      sortKeys.add(SortKey.newBuilder().setColumnIndex(index).build());
      columns[index] = new LongColumn(rowCount, keys[index], null);
    }
    return computePermutation(
        new SortOrder(sortKeys, Collections.nCopies(keys.length, DataType.BIGINT)),
        new RowBatch(rowCount, columns));
  }

  static int[] computePermutation(SortOrder order, RowBatch rows) {
    RowSorter sorter = new RowSorter(order);
    sorter.sortRows(rows);
    return sorter.rows;
  }

  /** Returns the sorted rows, which are valid until the next call. */
  PermutedRows sortRows(RowBatch batch) {
    int rowCount = batch.getRowCount();
    if (rows.length < rowCount) {
      int capacity = rows.length == 0 ? rowCount : rowCount + rowCount / 8;
      rows = new int[capacity];
      prefixes = new long[capacity];
      words = new long[capacity];
    }
    for (int index = 0; index < rowCount; index++) {
      rows[index] = index;
    }
    KeyWords keyWords = new KeyWords(order, batch, rowCount);
    sortTies(batch, 0, rowCount, KeyWords.Position.FIRST);
    while (!pendingRanges.isEmpty()) {
      sortRange(batch, keyWords, pendingRanges.pop());
    }
    return new PermutedRows(batch, rows, rowCount);
  }

  private void sortRange(RowBatch batch, KeyWords keyWords, Range range) {
    int from = range.from();
    int to = range.to();
    int indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(batch.getRowCount() - 1);
    boolean isFirstRange =
        to - from == batch.getRowCount() && range.position().equals(KeyWords.Position.FIRST);
    int maxBits =
        Math.min(isFirstRange ? firstPrefixBits : MAX_PREFIX_BITS, Long.SIZE - 1 - indexBits);
    int usedBits = 0;
    Arrays.fill(prefixes, from, to, 0);
    KeyWords.Position position = range.position();
    while (usedBits < maxBits && !keyWords.isEnd(position)) {
      position = keyWords.skipConstantWord(position);
      KeyWords.Position next = keyWords.loadWords(position, rows, from, to, words);
      int wordBits = appendWords(from, to, maxBits - usedBits);
      usedBits += wordBits;
      // A word that does not fit is loaded again for the ties, whose range is narrower.
      position = usedBits <= maxBits ? next : position;
    }
    if (usedBits == 0) {
      return;
    }
    appendRowIndexes(from, to, indexBits);
    if (!isAscending(prefixes, from, to)) {
      radixSort.sortValues(
          prefixes, words, from, to, indexBits, indexBits + Math.min(usedBits, maxBits));
      extractRowIndexes(from, to, indexBits);
      if (isFirstRange && sortedBatchCount++ % BATCHES_PER_REVIEW == 0) {
        adaptPrefixBits(to, indexBits, Math.min(usedBits, maxBits));
      }
    }
    if (!keyWords.isEnd(position)) {
      findTies(batch, from, to, indexBits, position);
    }
  }

  /**
   * Gives the next batch one radix pass less if this batch's last digit resolved few ties, and one
   * more if many ties remain.
   */
  private void adaptPrefixBits(int rowCount, int indexBits, int prefixBits) {
    int shorterBits = (prefixBits - 1) / RadixSort.MAX_DIGIT_BITS * RadixSort.MAX_DIGIT_BITS;
    long tieCounts = countTies(prefixes, rowCount, indexBits, prefixBits - shorterBits);
    if (shorterBits > 0 && (tieCounts >>> Integer.SIZE) < rowCount / (2 * ROWS_PER_TIE)) {
      firstPrefixBits = shorterBits;
    } else if ((int) tieCounts > rowCount / ROWS_PER_TIE) {
      firstPrefixBits = Math.min(MAX_PREFIX_BITS, firstPrefixBits + RadixSort.MAX_DIGIT_BITS);
    }
  }

  /**
   * Counts the prefixes that equal their predecessor. The low half of the result has that count,
   * and the high half has the count without the last {@code droppedBits} bits of each prefix.
   */
  private static long countTies(long[] prefixes, int count, int indexBits, int droppedBits) {
    long tieCounts = 0;
    for (int index = 1; index < count; index++) {
      long difference = (prefixes[index] ^ prefixes[index - 1]) >>> indexBits;
      tieCounts +=
          ((difference - 1) >>> 63) + (((difference >>> droppedBits) - 1) >>> 63 << Integer.SIZE);
    }
    return tieCounts;
  }

  /** Appends at most {@code freeBits} leading bits of each word; returns the words' bit count. */
  private int appendWords(int from, int to, int freeBits) {
    long[] source = words;
    long[] target = prefixes;
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    long differingBits = 0;
    long first = source[from];
    for (int index = from; index < to; index++) {
      minimum = Math.min(minimum, source[index]);
      maximum = Math.max(maximum, source[index]);
      differingBits |= source[index] ^ first;
    }
    if (differingBits == 0) {
      return 0;
    }
    int rangeBits = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    int wordBits = rangeBits - Long.numberOfTrailingZeros(differingBits);
    int keptBits = Math.min(wordBits, freeBits);
    int shift = rangeBits - keptBits;
    for (int index = from; index < to; index++) {
      target[index] = (target[index] << keptBits) | ((source[index] - minimum) >>> shift);
    }
    return wordBits;
  }

  private static boolean isAscending(long[] values, int from, int to) {
    for (int index = from + 1; index < to; index++) {
      if (values[index] < values[index - 1]) {
        return false;
      }
    }
    return true;
  }

  private void appendRowIndexes(int from, int to, int indexBits) {
    for (int index = from; index < to; index++) {
      prefixes[index] = (prefixes[index] << indexBits) | rows[index];
    }
  }

  private void extractRowIndexes(int from, int to, int indexBits) {
    long mask = (1L << indexBits) - 1;
    for (int index = from; index < to; index++) {
      rows[index] = (int) (prefixes[index] & mask);
    }
  }

  private void findTies(
      RowBatch batch, int from, int to, int indexBits, KeyWords.Position position) {
    for (int start = findTie(prefixes, from, to, indexBits); start < to; ) {
      int end = start + 2;
      while (end < to && (prefixes[end] ^ prefixes[start]) >>> indexBits == 0) {
        end++;
      }
      sortTies(batch, start, end, position);
      start = findTie(prefixes, end, to, indexBits);
    }
  }

  /** Returns the first index in {@code [from, to)} whose prefix equals the next, or {@code to}. */
  private static int findTie(long[] prefixes, int from, int to, int indexBits) {
    long minDifference = 1L << indexBits;
    for (int index = from; index < to - 1; index++) {
      if ((prefixes[index] ^ prefixes[index + 1]) < minDifference) {
        return index;
      }
    }
    return to;
  }

  private void sortTies(RowBatch batch, int from, int to, KeyWords.Position position) {
    if (to - from > MAX_INSERTION_SORT_COUNT) {
      pendingRanges.push(new Range(from, to, position));
      return;
    }
    for (int index = from + 1; index < to; index++) {
      int row = rows[index];
      int target = index;
      while (target > from
          && order.compareRows(batch, rows[target - 1], batch, row, position.keyIndex()) > 0) {
        rows[target] = rows[target - 1];
        target--;
      }
      rows[target] = row;
    }
  }
}
