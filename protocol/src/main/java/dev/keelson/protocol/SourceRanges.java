package dev.keelson.protocol;

import dev.keelson.protocol.plan.VersionRange;

/** What the leader and the readers of a versioned source both derive from its range. */
public final class SourceRanges {
  private SourceRanges() {}

  public static boolean isEmpty(VersionRange range) {
    return range.hasStart() && range.getStart().getNumber() == range.getEnd().getNumber();
  }
}
