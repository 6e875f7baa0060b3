package dev.keelson.planner.script;

import dev.keelson.columnar.Durations;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.stream.state.KeyGroupRange;
import dev.keelson.protocol.planner.StageOptions;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Predicate;

/** The options that SET and {@code -D} accept. Their readers can rely on valid values. */
public final class JobOptions {
  private static final String SHUFFLE_PARTITIONS = "batch.shuffle.partitions";
  private static final String BROADCAST_MAX_ROWS = "batch.join.broadcast.max-rows";

  public static final String CHECKPOINT_INTERVAL = "execution.checkpointing.interval";
  public static final String PARALLELISM = "parallelism.default";
  public static final String STATE_RETENTION = "stream.state.retention";
  public static final String IDLE_TIMEOUT = "table.exec.source.idle-timeout";
  public static final String RELOAD_TABLES = "stream.resume.reload-tables";
  public static final String ALLOW_STALE_ROWS = "stream.resume.allow-stale-rows";
  public static final String SNAPSHOT_TABLES = "stream.snapshot-tables";
  public static final String DEAD_LETTER_TABLE = "stream.dead-letter-table";
  public static final String MAX_CLOCK_SKEW = "stream.watermark.max-clock-skew";
  public static final String WATERMARK_RESET = "stream.watermark.reset-to";
  public static final String LAST_FINAL_TIME = "stream.resume.last-final-time";
  public static final String REJECTED_ROWS = "stream.rejected-rows";
  public static final String LOCATION_VARIABLES = "job.location-variables";
  public static final String UNWRITTEN_PARTITIONS = "batch.overwrite.unwritten-partitions";
  private static final String SCAN_MAX_TASK_ROWS = "batch.scan.max-task-rows";
  private static final String SKEW_MIN_ROWS = "batch.skew.min-rows";

  private record Rule(String expectation, Predicate<String> isValid) {}

  private static final Rule POSITIVE_DURATION =
      new Rule(
          Durations.SYNTAX + ", above 0",
          value -> Durations.parseDuration(value).filter(time -> !time.isZero()).isPresent());

  private static final Rule TIMESTAMP =
      new Rule(
          "a timestamp such as 2024-01-31 12:00:00",
          value -> parseTimestampMicros(value).isPresent());

  private static final Map<String, Rule> RULES =
      Map.ofEntries(
          Map.entry("job.weight", requireInteger(1, 1000)),
          Map.entry(
              LOCATION_VARIABLES,
              new Rule(
                  "names of environment variables, separated by commas",
                  value -> !value.isBlank())),
          Map.entry(SHUFFLE_PARTITIONS, requireInteger(1, 100_000)),
          Map.entry(SCAN_MAX_TASK_ROWS, requireInteger(1, Integer.MAX_VALUE)),
          Map.entry(SKEW_MIN_ROWS, requireInteger(1, Integer.MAX_VALUE)),
          Map.entry(BROADCAST_MAX_ROWS, requireInteger(0, Integer.MAX_VALUE)),
          Map.entry("batch.lineage-checkpoint.mode", requireChoice("storage", "off")),
          Map.entry(
              "batch.lineage-checkpoint.min-recomputation-seconds",
              new Rule("a number of at least 0", value -> value.matches("\\d{1,9}(\\.\\d+)?"))),
          Map.entry("batch.task.timeout", POSITIVE_DURATION),
          Map.entry(UNWRITTEN_PARTITIONS, requireChoice("fail", "keep")),
          Map.entry(CHECKPOINT_INTERVAL, POSITIVE_DURATION),
          Map.entry(PARALLELISM, requireInteger(1, KeyGroupRange.KEY_GROUP_COUNT)),
          Map.entry(STATE_RETENTION, POSITIVE_DURATION),
          Map.entry(RELOAD_TABLES, requireChoice("true", "false", "unchanged")),
          Map.entry(ALLOW_STALE_ROWS, requireChoice("true", "false")),
          Map.entry(IDLE_TIMEOUT, POSITIVE_DURATION),
          Map.entry(
              MAX_CLOCK_SKEW,
              new Rule(
                  Durations.SYNTAX + ", optionally with a minus sign",
                  value -> parseSignedDuration(value).isPresent())),
          Map.entry(WATERMARK_RESET, TIMESTAMP),
          Map.entry(LAST_FINAL_TIME, TIMESTAMP),
          Map.entry(REJECTED_ROWS, requireChoice("fail", "skip")),
          Map.entry(
              SNAPSHOT_TABLES,
              new Rule("names of tables, separated by commas", value -> !value.isBlank())),
          Map.entry(DEAD_LETTER_TABLE, new Rule("the name of a table", value -> !value.isBlank())));

  private JobOptions() {}

  private static Rule requireInteger(long min, long max) {
    return new Rule(
        "an integer from %d to %d".formatted(min, max),
        value ->
            value.matches("[0-9]{1,18}")
                && Long.parseLong(value) >= min
                && Long.parseLong(value) <= max);
  }

  private static Rule requireChoice(String... choices) {
    return new Rule("one of " + List.of(choices), List.of(choices)::contains);
  }

  /** Returns what the stage planner reads from validated {@code options}, with its defaults. */
  public static StageOptions getStageOptions(Map<String, String> options) {
    return StageOptions.newBuilder()
        .setFixedPartitionCount(Integer.parseInt(options.getOrDefault(SHUFFLE_PARTITIONS, "0")))
        .setMaxBroadcastRowCount(
            Long.parseLong(options.getOrDefault(BROADCAST_MAX_ROWS, "100000000")))
        .setMaxScanTaskRowCount(Long.parseLong(options.getOrDefault(SCAN_MAX_TASK_ROWS, "0")))
        .setMinHotRowCount(Long.parseLong(options.getOrDefault(SKEW_MIN_ROWS, "250000")))
        .build();
  }

  /**
   * Returns how far a plausible event time may be ahead of UTC, given validated {@code options}.
   */
  public static Duration getMaxClockSkew(Map<String, String> options) {
    return parseSignedDuration(options.getOrDefault(MAX_CLOCK_SKEW, "0 s")).orElseThrow();
  }

  private static Optional<Duration> parseSignedDuration(String text) {
    return text.startsWith("-")
        ? Durations.parseDuration(text.substring(1)).map(Duration::negated)
        : Durations.parseDuration(text);
  }

  /** Returns the microseconds since the Unix epoch, or nothing if {@code text} is no timestamp. */
  public static OptionalLong parseTimestampMicros(String text) {
    try {
      Instant time = LocalDateTime.parse(text.replace(' ', 'T')).toInstant(ZoneOffset.UTC);
      return OptionalLong.of(ChronoUnit.MICROS.between(Instant.EPOCH, time));
    } catch (DateTimeException | ArithmeticException e) {
      return OptionalLong.empty();
    }
  }

  /** A key starts with "job." if every job reads it, and with "batch." if no stream job does. */
  public static boolean appliesToJobKind(String key, boolean isStream) {
    return key.startsWith("job.") || key.startsWith("batch.") != isStream;
  }

  public static boolean isOption(String key) {
    return RULES.containsKey(key);
  }

  /** Returns whether {@code key} starts like an option, up to and including its first dot. */
  public static boolean hasOptionPrefix(String key) {
    String prefix = key.substring(0, key.indexOf('.') + 1);
    return !prefix.isEmpty() && RULES.keySet().stream().anyMatch(name -> name.startsWith(prefix));
  }

  /** Returns {@code value}, or throws if {@code key} is no option or does not accept it. */
  public static String validateOption(String key, String value) {
    Rule rule = RULES.get(key);
    if (rule == null) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Option '%s' is unknown; expected one of %s"
              .formatted(key, new TreeSet<>(RULES.keySet())));
    }
    if (!rule.isValid().test(value)) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Option '%s' is '%s'; expected %s".formatted(key, value, rule.expectation()));
    }
    return value;
  }
}
