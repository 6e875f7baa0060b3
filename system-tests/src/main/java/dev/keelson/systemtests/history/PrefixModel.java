package dev.keelson.systemtests.history;

import java.util.List;

/** The states of a sink whose rows reveal the prefix of each input partition that they cover. */
interface PrefixModel {
  /** Returns the length of each partition at an {@link Event.Append} of {@code eventCount}. */
  long getPartitionLength(long eventCount);

  List<Long> getPrefixLengths(List<List<Long>> rows);

  List<List<Long>> computeRows(List<Long> prefixLengths);
}
