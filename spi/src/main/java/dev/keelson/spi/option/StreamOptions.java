package dev.keelson.spi.option;

import static dev.keelson.spi.option.JobKind.STREAM;
import static dev.keelson.spi.option.JobOption.declareOption;
import static dev.keelson.spi.option.OptionParser.POSITIVE_DURATION;
import static dev.keelson.spi.option.OptionParser.SIGNED_DURATION;
import static dev.keelson.spi.option.OptionParser.TIMESTAMP_MICROS;
import static dev.keelson.spi.option.OptionParser.createEnumParser;
import static dev.keelson.spi.option.OptionParser.createIntegerParser;
import static dev.keelson.spi.option.OptionParser.createListParser;
import static dev.keelson.spi.option.OptionParser.createTextParser;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The options of stream jobs, except for {@link ResumeOptions}. */
public final class StreamOptions {
  public enum RejectedRowPolicy {
    FAIL,
    SKIP
  }

  /** The number of key groups, of which each task needs at least one. */
  public static final int MAX_PARALLELISM = 1024;

  public static final JobOption<Duration> CHECKPOINT_INTERVAL =
      declareOption(
              "execution.checkpointing.interval", STREAM, POSITIVE_DURATION, Duration.ofSeconds(2))
          .markTuning();

  public static final JobOption<Optional<Integer>> PARALLELISM =
      declareOption("parallelism.default", STREAM, createIntegerParser(1, MAX_PARALLELISM))
          .markTuning();

  /** A table's snapshot of this size is read by batch tasks; see {@code Backfill}. */
  public static final JobOption<Integer> BACKFILL_MIN_INPUT_MIB =
      declareOption(
              "stream.backfill.min-input-mib", STREAM, createIntegerParser(0, Integer.MAX_VALUE), 4)
          .markTuning();

  public static final JobOption<Duration> SAVEPOINT_INTERVAL =
      declareOption("stream.savepoint.interval", STREAM, POSITIVE_DURATION, Duration.ofHours(1))
          .markTuning();

  public static final JobOption<Optional<Duration>> STATE_RETENTION =
      declareOption("stream.state.retention", STREAM, POSITIVE_DURATION);

  public static final JobOption<Optional<Duration>> IDLE_TIMEOUT =
      declareOption("table.exec.source.idle-timeout", STREAM, POSITIVE_DURATION).markTuning();

  /** The user's bound on how long after its time a version of a temporal join is appended. */
  public static final JobOption<Optional<Duration>> MAX_VERSION_DELAY =
      declareOption("stream.temporal-join.max-version-delay", STREAM, POSITIVE_DURATION)
          .markTuning();

  /** How far a plausible event time may be ahead of its arrival time in UTC. */
  public static final JobOption<Duration> MAX_CLOCK_SKEW =
      declareOption("stream.watermark.max-clock-skew", STREAM, SIGNED_DURATION, Duration.ZERO)
          .markTuning();

  /** How many events of a partition must have reached a time before its watermark follows. */
  public static final JobOption<Integer> CONFIRMING_EVENTS =
      declareOption("stream.watermark.confirming-events", STREAM, createIntegerParser(1, 1000), 1)
          .markTuning();

  public static final JobOption<Optional<Long>> WATERMARK_RESET =
      declareOption("stream.watermark.reset-to", STREAM, TIMESTAMP_MICROS).markTuning();

  public static final JobOption<List<String>> SNAPSHOT_TABLES =
      declareOption(
              "stream.snapshot-tables", STREAM, createListParser("names of tables"), List.of())
          .markTuning();

  /** What a job does where a change of a bounded table can affect its result. */
  public enum TableChangePolicy {
    FAIL,
    /** Joins outdated values, but fails where they may drop a row. */
    FAIL_ON_DROP,
    IGNORE
  }

  public static final JobOption<TableChangePolicy> ON_TABLE_CHANGE =
      declareOption(
              "stream.snapshot-tables.on-change",
              STREAM,
              createEnumParser(TableChangePolicy.class),
              TableChangePolicy.FAIL)
          .markTuning();

  public static final JobOption<Optional<String>> DEAD_LETTER_TABLE =
      declareOption("stream.dead-letter-table", STREAM, createTextParser("the name of a table"));

  public static final JobOption<RejectedRowPolicy> REJECTED_ROWS =
      declareOption(
              "stream.rejected-rows",
              STREAM,
              createEnumParser(RejectedRowPolicy.class),
              RejectedRowPolicy.FAIL)
          .markTuning();

  private StreamOptions() {}
}
