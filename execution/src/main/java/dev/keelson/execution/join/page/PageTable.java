package dev.keelson.execution.join.page;

import static dev.keelson.execution.join.page.PageFormat.BLOCK_KEY_COUNT;
import static dev.keelson.execution.join.page.PageFormat.BLOCK_SHIFT;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.BatchSource;
import dev.keelson.execution.hash.RowBounds;
import dev.keelson.protocol.plan.ExchangeStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The pages of {@link PageFormat}, concatenated and probed in place. A row's index is the position
 * of its key among all possible keys, in the mixed radix of the keys' ranges. Threads can share it.
 */
public final class PageTable {
  private static final double MAX_KEY_COUNT = 1 << 30;
  private static final long MAX_PAYLOAD_BYTES = Integer.MAX_VALUE - 1024;

  /** The values {@code [minimum, minimum + span]} of one key. The span is unsigned. */
  private record KeyRange(long minimum, long span) {
    double countValues() {
      return span < 0 ? Double.POSITIVE_INFINITY : span + 1.0;
    }
  }

  private final PageFormat format;
  private final List<KeyRange> ranges;

  /**
   * Per block, its header's offset in the high half and its key bits in the low half. A block
   * without keys is 0, which refers to a header of zeros, and so is an extra last one.
   */
  private final long[] directory;

  private final byte[] bytes;
  private int byteCount = PageFormat.MAX_WORD_COUNT;
  private boolean hasOverlappingPages;

  private PageTable(PageFormat format, RowBounds pageBounds, long payloadBytes) {
    this.format = format;
    this.ranges = listKeyRanges(pageBounds, format.keyCount);
    this.directory =
        new long[(int) countPossibleKeys(pageBounds, format.keyCount) / BLOCK_KEY_COUNT + 1];
    this.bytes = new byte[byteCount + (int) payloadBytes + PageFormat.PADDING_BYTES];
  }

  /**
   * Returns the table of {@code pages}, or null if a key repeats or {@code reservation} cannot grow
   * to the table's size.
   */
  public static @Nullable PageTable tryLoadTable(
      PageFormat format, BatchSource pages, MemoryReservation reservation) {
    RowBounds pageBounds = new RowBounds(PageFormat.listPageTypes(format.keyCount));
    long[] payloadBytes = {0};
    pages.emitBatches(
        batch -> {
          pageBounds.addBatch(batch);
          payloadBytes[0] += format.countPayloadBytes(batch);
        });
    OptionalLong tableBytes = computeTableBytes(pageBounds, format.keyCount, payloadBytes[0]);
    if (tableBytes.isEmpty() || !reservation.tryResize(tableBytes.getAsLong())) {
      return null;
    }
    PageTable table = new PageTable(format, pageBounds, payloadBytes[0]);
    pages.emitBatches(table::addPages);
    return table.hasOverlappingPages ? null : table;
  }

  /**
   * Estimates the size of the table of measured pages, or returns nothing if they cannot form one.
   */
  public static OptionalLong estimateTableBytes(ExchangeStatistics statistics, int keyCount) {
    RowBounds pageBounds =
        RowBounds.decodeBounds(PageFormat.listPageTypes(keyCount), statistics.getValueBounds(), 0);
    double keysPerPage =
        Math.min(
            1 << PageFormat.PAGE_SHIFT,
            listKeyRanges(pageBounds, keyCount).getLast().countValues());
    // The table has the key bits only in its directory. Short pages have fewer of them.
    double keyBytes = (double) statistics.getRowCount() * keysPerPage / Byte.SIZE;
    long byteCount = statistics.getByteCount();
    return computeTableBytes(
        pageBounds, keyCount, byteCount - Math.min((long) keyBytes, byteCount / 5));
  }

  private static OptionalLong computeTableBytes(
      RowBounds pageBounds, int keyCount, long payloadBytes) {
    if (!pageBounds.hasValues(0)
        || PageFormat.hasRepeatedKey(pageBounds, keyCount)
        || countPossibleKeys(pageBounds, keyCount) > MAX_KEY_COUNT
        || payloadBytes > MAX_PAYLOAD_BYTES) {
      return OptionalLong.empty();
    }
    long blockCount = (long) countPossibleKeys(pageBounds, keyCount) / BLOCK_KEY_COUNT;
    return OptionalLong.of(payloadBytes + Long.BYTES * blockCount);
  }

  private static double countPossibleKeys(RowBounds pageBounds, int keyCount) {
    return listKeyRanges(pageBounds, keyCount).stream()
        .mapToDouble(KeyRange::countValues)
        .reduce(1, (left, right) -> left * right);
  }

  /** The range of the minor key consists of whole blocks. */
  private static List<KeyRange> listKeyRanges(RowBounds pageBounds, int keyCount) {
    List<KeyRange> ranges = new ArrayList<>();
    for (int column = 0; column < keyCount - 1; column++) {
      ranges.add(new KeyRange(pageBounds.getMinimum(column), pageBounds.getSpan(column)));
    }
    long minimum = pageBounds.getMinimum(keyCount - 1) & -BLOCK_KEY_COUNT;
    long maximum =
        (pageBounds.getMinimum(keyCount) + pageBounds.getSpan(keyCount)) | (BLOCK_KEY_COUNT - 1);
    ranges.add(new KeyRange(minimum, maximum - minimum));
    return ranges;
  }

  private void addPages(RowBatch pages) {
    KeyRange minorRange = ranges.getLast();
    for (int page = 0; page < pages.getRowCount(); page++) {
      long majorIndex = 0;
      for (int column = 0; column < ranges.size() - 1; column++) {
        KeyRange range = ranges.get(column);
        long offset = pages.getLongColumn(column).getLong(page) - range.minimum;
        majorIndex = majorIndex * (range.span + 1) + offset;
      }
      long firstRow = majorIndex * (minorRange.span + 1);
      byteCount =
          format.copyBlocks(
              pages,
              page,
              bytes,
              byteCount,
              (firstKey, keyBits, headerOffset) -> {
                int block = (int) (firstRow + firstKey - minorRange.minimum) >>> BLOCK_SHIFT;
                hasOverlappingPages |= directory[block] != 0;
                directory[block] =
                    (long) headerOffset << Integer.SIZE | Integer.toUnsignedLong(keyBits);
              });
    }
  }

  /** Returns the bound of the row indexes. It can be gathered too, and has arbitrary values. */
  public int getPossibleKeyCount() {
    return (directory.length - 1) * BLOCK_KEY_COUNT;
  }

  /** Returns a lower and an upper bound of the key {@code column}. */
  public long[] getKeyBounds(int column) {
    KeyRange range = ranges.get(column);
    return new long[] {range.minimum, range.minimum + range.span};
  }

  /** Sets {@code rowIndexes}, to -1 for an absent key. It ignores the NULL flags of the keys. */
  public void findRows(RowBatch keys, int[] rowIndexes) {
    int count = keys.getRowCount();
    ArrayArena scratch = ArrayArena.createReusing();
    long[] indexes = scratch.allocateLongs(count);
    Arrays.fill(indexes, 0, count, 0);
    for (int column = 0; column < ranges.size(); column++) {
      KeyRange range = ranges.get(column);
      appendDigits(
          keys.getLongColumn(column).getValues(), count, range.minimum, range.span, indexes);
    }
    replaceNegativeIndexes(indexes, count, getPossibleKeyCount(), rowIndexes);
    loadEntries(directory, rowIndexes, count, indexes);
    rejectAbsentKeys(indexes, count, rowIndexes);
    scratch.releaseArrays();
  }

  /** An index is negative once one of its digits is out of range. */
  private static void appendDigits(
      long[] values, int count, long minimum, long span, long[] indexes) {
    for (int row = 0; row < count; row++) {
      long digit = values[row] - minimum;
      indexes[row] = (indexes[row] * (span + 1) + digit) | ((digit | (span - digit)) >> 63);
    }
  }

  private static void replaceNegativeIndexes(
      long[] indexes, int count, long replacement, int[] rowIndexes) {
    for (int row = 0; row < count; row++) {
      long mask = indexes[row] >> 63;
      rowIndexes[row] = (int) ((indexes[row] & ~mask) | (replacement & mask));
    }
  }

  private static void loadEntries(long[] directory, int[] rowIndexes, int count, long[] entries) {
    for (int row = 0; row < count; row++) {
      entries[row] = directory[rowIndexes[row] >>> BLOCK_SHIFT];
    }
  }

  private static void rejectAbsentKeys(long[] entries, int count, int[] rowIndexes) {
    for (int row = 0; row < count; row++) {
      // The shift uses the low five bits of its distance. It moves the key's bit to the sign bit.
      rowIndexes[row] |= ~((int) entries[row] << ~rowIndexes[row]) >> 31;
    }
  }

  /** Returns the columns {@code columnIndexes} of the rows {@code rowIndexes[0..count)}. */
  public Column[] gatherColumns(
      int[] columnIndexes, int[] rowIndexes, int count, ArrayArena arena) {
    Column[] columns = new Column[columnIndexes.length];
    boolean hasPayload = false;
    for (int index = 0; index < columns.length; index++) {
      if (columnIndexes[index] < ranges.size()) {
        columns[index] = computeKeys(columnIndexes[index], rowIndexes, count, arena);
      } else {
        hasPayload = true;
      }
    }
    if (hasPayload) {
      ArrayArena scratch = ArrayArena.createReusing();
      long[] locations = scratch.allocateLongs(count);
      loadEntries(directory, rowIndexes, count, locations);
      rankKeys(rowIndexes, count, locations);
      format.gatherPayload(bytes, locations, count, columnIndexes, columns, arena);
      scratch.releaseArrays();
    }
    return columns;
  }

  /** Replaces the key bits of each entry by the count of the keys before its row. */
  private static void rankKeys(int[] rowIndexes, int count, long[] entries) {
    for (int row = 0; row < count; row++) {
      int rank = Integer.bitCount((int) entries[row] & ((1 << rowIndexes[row]) - 1));
      entries[row] = (entries[row] & (-1L << Integer.SIZE)) + rank;
    }
  }

  private Column computeKeys(int column, int[] rowIndexes, int count, ArrayArena arena) {
    int stride = 1;
    for (KeyRange range : ranges.subList(column + 1, ranges.size())) {
      stride *= (int) range.span + 1;
    }
    long minimum = ranges.get(column).minimum;
    int radix = (int) ranges.get(column).span + 1;
    boolean isOnlyKey = ranges.size() == 1;
    long[] keys = arena.allocateLongs(count);
    for (int row = 0; row < count; row++) {
      keys[row] = minimum + (isOnlyKey ? rowIndexes[row] : rowIndexes[row] / stride % radix);
    }
    return new LongColumn(count, keys, null);
  }

  public long getRetainedBytes() {
    return bytes.length + (long) Long.BYTES * directory.length;
  }
}
