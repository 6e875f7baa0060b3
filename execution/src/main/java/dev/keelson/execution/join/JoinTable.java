package dev.keelson.execution.join;

import dev.keelson.execution.hash.GroupFinder;
import dev.keelson.execution.hash.KeyLookup;
import org.jspecify.annotations.Nullable;

/**
 * The build rows of a join, with the rows of each key adjacent. Immutable, so tasks can share it.
 * If the keys are unique, a key's group index is its row index.
 */
final class JoinTable {
  private final KeyLookup keys;
  private final @Nullable KeyBitmap bitmap;
  private final int rowCount;
  private final int @Nullable [] groupStarts;
  private final JoinPayload payload;

  JoinTable(
      KeyLookup keys,
      @Nullable KeyBitmap bitmap,
      int rowCount,
      int @Nullable [] groupStarts,
      JoinPayload payload) {
    this.keys = keys;
    this.bitmap = bitmap;
    this.rowCount = rowCount;
    this.groupStarts = groupStarts;
    this.payload = payload;
  }

  GroupFinder createFinder() {
    return keys.createFinder();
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

  JoinPayload getPayload() {
    return payload;
  }

  long getRetainedBytes() {
    long startBytes = groupStarts == null ? 0 : (long) Integer.BYTES * groupStarts.length;
    long bitmapBytes = bitmap == null ? 0 : bitmap.getRetainedBytes();
    return keys.getRetainedBytes() + bitmapBytes + payload.getRetainedBytes() + startBytes;
  }
}
