package dev.keelson.master.raft;

import java.util.Comparator;

/** The term and index of a log's last entry. The greater position is the more recent log. */
record LogPosition(long term, long index) implements Comparable<LogPosition> {
  static final LogPosition EMPTY = new LogPosition(0, -1);

  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }

  boolean isAtLeast(LogPosition other) {
    return compareTo(other) >= 0;
  }

  /** Maps every encoding of an empty log, whose term is 0, to {@link #EMPTY}. */
  static LogPosition create(long term, long index) {
    return term == 0 ? EMPTY : new LogPosition(term, index);
  }
}
