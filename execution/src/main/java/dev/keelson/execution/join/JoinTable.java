package dev.keelson.execution.join;

import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.hash.GroupFinder;
import dev.keelson.execution.join.page.PageTable;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The build rows of a join, with the rows of each key adjacent. Tasks can share it once it is
 * built. If the keys are unique, a key's group index is its row index.
 */
final class JoinTable {
  private final Supplier<GroupFinder> finderFactory;
  private final @Nullable KeyBitmap bitmap;
  private final int rowCount;
  private final int @Nullable [] groupStarts;
  private final JoinPayload payload;
  private final long keyAndRowBytes;
  private @Nullable IntervalIndex intervals;

  /** {@code keyAndRowBytes} is the size of the key index and of the fixed-width payload. */
  JoinTable(
      Supplier<GroupFinder> finderFactory,
      @Nullable KeyBitmap bitmap,
      int rowCount,
      int @Nullable [] groupStarts,
      JoinPayload payload,
      long keyAndRowBytes) {
    this.finderFactory = finderFactory;
    this.keyAndRowBytes = keyAndRowBytes;
    this.bitmap = bitmap;
    this.rowCount = rowCount;
    this.groupStarts = groupStarts;
    this.payload = payload;
  }

  /**
   * Returns a table that probes {@code pages} in place. The join's keys must be those of the pages,
   * in order, and must reject NULLs. The join must not emit unmatched build rows.
   */
  static JoinTable fromPages(JoinSchema schema, PageTable pages) {
    int[] inputColumns =
        Arrays.stream(schema.fixedWidthBuildColumns)
            .map(column -> schema.build.inputColumns[column])
            .toArray();
    JoinPayload.FixedWidthRows rows =
        (columns, rowIndexes, count, arena) ->
            pages.gatherColumns(
                Arrays.stream(columns).map(column -> inputColumns[column]).toArray(),
                rowIndexes,
                count,
                arena);
    int rowCount = pages.getPossibleKeyCount();
    JoinPayload payload = new JoinPayload(rowCount, rows, new RowBatch(1));
    return new JoinTable(
        () -> pages::findRows, null, rowCount, null, payload, pages.getRetainedBytes());
  }

  GroupFinder createFinder() {
    return finderFactory.get();
  }

  @Nullable KeyBitmap getBitmap() {
    return bitmap;
  }

  int getRowCount() {
    return rowCount;
  }

  /**
   * Returns the index of each group's first row, followed by the row count, or null if each group
   * stands for the one row that has its index.
   */
  int @Nullable [] getGroupStarts() {
    return groupStarts;
  }

  void setIntervals(@Nullable IntervalIndex index) {
    intervals = index;
  }

  @Nullable IntervalIndex getIntervals() {
    return intervals;
  }

  JoinPayload getPayload() {
    return payload;
  }

  long getRetainedBytes() {
    long startBytes = groupStarts == null ? 0 : (long) Integer.BYTES * groupStarts.length;
    long bitmapBytes = bitmap == null ? 0 : bitmap.getRetainedBytes();
    long intervalBytes = intervals == null ? 0 : intervals.getRetainedBytes();
    return keyAndRowBytes + intervalBytes + bitmapBytes + payload.getStringBytes() + startBytes;
  }
}
