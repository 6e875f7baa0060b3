package dev.keelson.spi.option;

import static dev.keelson.spi.option.JobKind.BATCH;
import static dev.keelson.spi.option.JobOption.declareOption;
import static dev.keelson.spi.option.OptionParser.NON_NEGATIVE_NUMBER;
import static dev.keelson.spi.option.OptionParser.POSITIVE_DURATION;
import static dev.keelson.spi.option.OptionParser.createEnumParser;
import static dev.keelson.spi.option.OptionParser.createIntegerParser;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** The options of batch jobs. */
public final class BatchOptions {
  public enum LineageCheckpointMode {
    STORAGE,
    OFF
  }

  /** Whether the planner applies a rule when its estimates favor it, wherever it can, or never. */
  public enum RuleMode {
    AUTO,
    ALWAYS,
    NEVER
  }

  public enum UnwrittenPartitionPolicy {
    FAIL,
    KEEP
  }

  /** Without it, the planner chooses each exchange's partition count from measured sizes. */
  public static final JobOption<Optional<Integer>> SHUFFLE_PARTITIONS =
      declareOption("batch.shuffle.partitions", BATCH, createIntegerParser(1, 100_000));

  public static final JobOption<Integer> BROADCAST_MAX_ROWS =
      declareOption(
          "batch.join.broadcast.max-rows",
          BATCH,
          createIntegerParser(0, Integer.MAX_VALUE),
          100_000_000);

  public static final JobOption<Optional<Integer>> SCAN_MAX_TASK_ROWS =
      declareOption("batch.scan.max-task-rows", BATCH, createIntegerParser(1, Integer.MAX_VALUE));

  public static final JobOption<Integer> SKEW_MIN_ROWS =
      declareOption(
          "batch.skew.min-rows", BATCH, createIntegerParser(1, Integer.MAX_VALUE), 250_000);

  /** See journal/fingerprints.md. */
  public static final JobOption<RuleMode> DEDUPLICATION_FINGERPRINTS =
      declareOption(
          "batch.deduplication.fingerprints",
          BATCH,
          createEnumParser(RuleMode.class),
          RuleMode.AUTO);

  /** See journal/lookup-joins.md. */
  public static final JobOption<RuleMode> LOOKUP_JOINS =
      declareOption("batch.join.lookup", BATCH, createEnumParser(RuleMode.class), RuleMode.AUTO);

  public static final JobOption<LineageCheckpointMode> LINEAGE_CHECKPOINT_MODE =
      declareOption(
              "batch.lineage-checkpoint.mode",
              BATCH,
              createEnumParser(LineageCheckpointMode.class),
              LineageCheckpointMode.STORAGE)
          .withFormerTexts(Map.of("replica", "storage"));

  public static final JobOption<Double> MIN_RECOMPUTATION_SECONDS =
      declareOption(
          "batch.lineage-checkpoint.min-recomputation-seconds", BATCH, NON_NEGATIVE_NUMBER, 3.0);

  public static final JobOption<Optional<Duration>> MAX_LOST_TIME =
      declareOption("batch.max-lost-time", BATCH, POSITIVE_DURATION);

  public static final JobOption<Duration> OUTAGE_TIMEOUT =
      declareOption("batch.outage-timeout", BATCH, POSITIVE_DURATION, Duration.ofHours(6));

  public static final JobOption<Duration> TASK_TIMEOUT =
      declareOption("batch.task.timeout", BATCH, POSITIVE_DURATION, Duration.ofMinutes(5));

  public static final JobOption<UnwrittenPartitionPolicy> UNWRITTEN_PARTITIONS =
      declareOption(
          "batch.overwrite.unwritten-partitions",
          BATCH,
          createEnumParser(UnwrittenPartitionPolicy.class),
          UnwrittenPartitionPolicy.FAIL);

  public static final JobOption<Optional<String>> DEAD_LETTER_TABLE =
      declareOption(
          "batch.dead-letter-table", BATCH, OptionParser.createTextParser("the name of a table"));

  public static final JobOption<Optional<String>> LOAD_KEY =
      declareOption("batch.load-key", BATCH, OptionParser.createLabelParser());

  private BatchOptions() {}
}
