package dev.keelson.planner.script;

import dev.keelson.protocol.planner.StageOptions;
import dev.keelson.spi.option.BatchOptions;
import dev.keelson.spi.option.StreamOptions;
import java.util.Map;

/** The job options that the job compiler reads. They are declared in {@code spi.option}. */
public final class JobOptions {
  public static final String SNAPSHOT_TABLES = StreamOptions.SNAPSHOT_TABLES.key();
  public static final String DEAD_LETTER_TABLE = StreamOptions.DEAD_LETTER_TABLE.key();
  public static final String UNWRITTEN_PARTITIONS = BatchOptions.UNWRITTEN_PARTITIONS.key();

  private JobOptions() {}

  public static boolean isOption(String key) {
    return dev.keelson.spi.option.JobOptions.isOption(key);
  }

  /** Returns what the stage planner reads from {@code options}; 0 stands for an unset option. */
  public static StageOptions getStageOptions(Map<String, String> options) {
    return StageOptions.newBuilder()
        .setFixedPartitionCount(BatchOptions.SHUFFLE_PARTITIONS.getValue(options).orElse(0))
        .setMaxBroadcastRowCount(BatchOptions.BROADCAST_MAX_ROWS.getValue(options))
        .setMaxScanTaskRowCount(BatchOptions.SCAN_MAX_TASK_ROWS.getValue(options).orElse(0))
        .setMinHotRowCount(BatchOptions.SKEW_MIN_ROWS.getValue(options))
        .build();
  }
}
