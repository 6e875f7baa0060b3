package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.spi.TableOptions;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How long a table keeps removed data files and old log files. An option of the job overrides the
 * table's property, which other engines use too.
 */
public record DeltaRetention(Optional<Duration> vacuumOption, Optional<Duration> logOption) {
  private static final String VACUUM_PROPERTY = "delta.deletedFileRetentionDuration";
  private static final String LOG_PROPERTY = "delta.logRetentionDuration";
  private static final Duration DEFAULT_VACUUM_RETENTION = Duration.ofDays(7);
  private static final Duration DEFAULT_LOG_RETENTION = Duration.ofDays(30);

  /** An upsert can rewrite the whole table at every commit, so days of copies would not fit. */
  private static final Duration STREAM_RETENTION = Duration.ofMinutes(15);

  private static final Pattern INTERVAL =
      Pattern.compile("(?:interval +)?(\\d{1,9}) +(week|day|hour|minute|second|millisecond)s?");

  public static DeltaRetention parseOptions(TableOptions options) {
    return new DeltaRetention(
        options.findDuration("vacuum.retention"), options.findDuration("log.retention"));
  }

  /** Adds the properties of a new table to {@code configuration}. */
  public void addProperties(ObjectNode configuration, boolean isStream) {
    Map.of(VACUUM_PROPERTY, vacuumOption, LOG_PROPERTY, logOption)
        .forEach(
            (key, option) -> {
              if (option.isPresent() || isStream) {
                configuration.put(
                    key,
                    "interval %d seconds"
                        .formatted(Math.ceilDiv(option.orElse(STREAM_RETENTION).toMillis(), 1000)));
              }
            });
  }

  /**
   * Returns nothing if removed data files are kept forever.
   *
   * @param isStreamRewrite selects the default for the files that a stream job has rewritten
   */
  public Optional<Duration> findVacuumRetention(DeltaSnapshot snapshot, boolean isStreamRewrite) {
    return vacuumOption.or(
        () ->
            parseProperty(
                snapshot,
                VACUUM_PROPERTY,
                isStreamRewrite ? STREAM_RETENTION : DEFAULT_VACUUM_RETENTION));
  }

  /** Returns nothing if log files are kept forever. */
  public Optional<Duration> findLogRetention(DeltaSnapshot snapshot) {
    return logOption.or(
        () ->
            parseProperty(snapshot, LOG_PROPERTY, DEFAULT_LOG_RETENTION)
                .filter(
                    _ ->
                        Boolean.parseBoolean(
                            snapshot.getProperty("delta.enableExpiredLogCleanup").orElse("true"))));
  }

  /** A value in another form than {@link #INTERVAL} may be long, so nothing is deleted. */
  private static Optional<Duration> parseProperty(
      DeltaSnapshot snapshot, String key, Duration defaultValue) {
    Optional<String> text = snapshot.getProperty(key);
    if (text.isEmpty()) {
      return Optional.of(defaultValue);
    }
    Matcher interval = INTERVAL.matcher(text.get().strip().toLowerCase(Locale.ROOT));
    if (!interval.matches()) {
      return Optional.empty();
    }
    String unitName =
        interval.group(2).replace("millisecond", "milli").toUpperCase(Locale.ROOT) + "S";
    return Optional.of(
        ChronoUnit.valueOf(unitName).getDuration().multipliedBy(Long.parseLong(interval.group(1))));
  }
}
