package dev.keelson.connectors.kafka.migration;

import dev.keelson.protocol.connector.KafkaRange;
import java.util.List;

/** Converts the splits in plans that earlier releases have stored. */
public final class StoredSplits {
  private StoredSplits() {}

  /** Those releases could plan one split for all partitions of a compacted topic. */
  public static List<KafkaRange> listPartitionRanges(KafkaRange split) {
    return split.getPartitionRangesCount() == 0
        ? List.of(split)
        : split.getPartitionRangesList().stream()
            .map(range -> range.toBuilder().setTopicId(split.getTopicId()).build())
            .toList();
  }
}
