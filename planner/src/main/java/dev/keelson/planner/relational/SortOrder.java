package dev.keelson.planner.relational;

import dev.keelson.protocol.plan.SortKey;

/** The direction of one sort key. */
public record SortOrder(boolean isDescending, boolean nullsFirst) {
  public SortKey toSortKey(int columnIndex) {
    return SortKey.newBuilder()
        .setColumnIndex(columnIndex)
        .setIsDescending(isDescending)
        .setNullsFirst(nullsFirst)
        .build();
  }
}
