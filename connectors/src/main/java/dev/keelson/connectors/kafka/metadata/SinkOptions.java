package dev.keelson.connectors.kafka.metadata;

import dev.keelson.spi.TableOptions;
import java.util.Optional;
import java.util.OptionalLong;

/** The options with which a user states what a topic cannot show. */
public record SinkOptions(OptionalLong lastAppliedCommit, Optional<Integer> keyPartitionCount) {
  public static final String LAST_APPLIED_COMMIT = "sink.last-applied-commit";
  public static final String KEY_PARTITION_COUNT = "sink.key-partition-count";

  public static SinkOptions parseOptions(TableOptions options, boolean hasPrimaryKey) {
    Optional<Long> count = options.findLong(KEY_PARTITION_COUNT);
    if (count.isPresent()
        && (!hasPrimaryKey || count.get() < 1 || count.get() > Integer.MAX_VALUE)) {
      throw options.createValueError(
          KEY_PARTITION_COUNT, "a number of partitions, in a table with a PRIMARY KEY");
    }
    return new SinkOptions(
        options.findLong(LAST_APPLIED_COMMIT).map(OptionalLong::of).orElse(OptionalLong.empty()),
        count.map(Long::intValue));
  }
}
