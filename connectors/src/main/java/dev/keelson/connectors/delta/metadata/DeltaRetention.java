package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.connectors.table.format.RetentionPolicy;
import dev.keelson.spi.TableOptions;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * How long Keelson keeps removed data files and old log files. A job's option overrides the Delta
 * property, which overrides Keelson's own property. Other engines obey only the Delta property, and
 * their VACUUM also deletes uncommitted files by it, so Keelson never sets it below Delta's
 * default.
 */
public record DeltaRetention(Optional<Duration> vacuumOption, Optional<Duration> logOption) {
  private record Setting(String name, String optionKey, Duration defaultValue) {
    String getDeltaKey() {
      return "delta." + name;
    }

    String getKeelsonKey() {
      return "keelson." + name;
    }
  }

  private static final Setting VACUUM =
      new Setting("deletedFileRetentionDuration", "vacuum.retention", Duration.ofDays(7));
  private static final Setting LOG =
      new Setting("logRetentionDuration", "log.retention", Duration.ofDays(30));

  /** An upsert can rewrite the whole table at every commit, so days of copies would not fit. */
  private static final Duration STREAM_RETENTION = Duration.ofMinutes(15);

  private static final Pattern INTERVAL_TERM =
      Pattern.compile("(\\d{1,9}) +(week|day|hour|minute|second|millisecond|microsecond)s? *");
  private static final Pattern INTERVAL =
      Pattern.compile("(?:interval +)?(?:" + INTERVAL_TERM + "){1,7}");

  public static DeltaRetention parseOptions(TableOptions options) {
    return new DeltaRetention(
        options.findDuration(VACUUM.optionKey), options.findDuration(LOG.optionKey));
  }

  public boolean hasOption() {
    return vacuumOption.isPresent() || logOption.isPresent();
  }

  public DeltaRetention removeOptions(Set<String> optionKeys) {
    return new DeltaRetention(
        vacuumOption.filter(_ -> !optionKeys.contains(VACUUM.optionKey)),
        logOption.filter(_ -> !optionKeys.contains(LOG.optionKey)));
  }

  /** Returns the key of the option that overrides the Delta property {@code propertyKey}. */
  public static Optional<String> findOptionKey(String propertyKey) {
    return Stream.of(VACUUM, LOG)
        .filter(setting -> setting.getDeltaKey().equalsIgnoreCase(propertyKey))
        .map(Setting::optionKey)
        .findFirst();
  }

  /**
   * Returns the Delta properties that may keep files longer than the options that override them.
   */
  public Map<String, String> findLongerProperties(DeltaMetadata metadata) {
    Map<String, String> properties = new TreeMap<>();
    Map.of(VACUUM, vacuumOption, LOG, logOption)
        .forEach(
            (setting, option) ->
                metadata
                    .getProperty(setting.getDeltaKey())
                    .filter(text -> option.isPresent() && mayBeLonger(text, option.get()))
                    .ifPresent(text -> properties.put(setting.getDeltaKey(), text)));
    return properties;
  }

  /** The property that a new table gets from {@code option} is rounded up. */
  private static boolean mayBeLonger(String text, Duration option) {
    return !text.equals(formatInterval(option))
        && parseInterval(text).map(interval -> interval.compareTo(option) > 0).orElse(true);
  }

  /** Adds the properties of a new table to {@code configuration}. */
  public void addProperties(ObjectNode configuration, boolean isStream) {
    vacuumOption.ifPresent(retention -> addProperty(configuration, VACUUM, retention));
    if (logOption.isPresent() || isStream) {
      addProperty(configuration, LOG, logOption.orElse(STREAM_RETENTION));
    }
  }

  /**
   * Release f316c2a gave the table of a stream job Delta properties of 15 minutes. Returns the
   * table's metadata without them, if it still has one.
   */
  public static Optional<ObjectNode> repairProperties(DeltaSnapshot snapshot) {
    Optional<String> formerValue = Optional.of(formatInterval(STREAM_RETENTION));
    List<String> keys =
        Stream.of(VACUUM, LOG)
            .map(Setting::getDeltaKey)
            .filter(key -> snapshot.getProperty(key).equals(formerValue))
            .toList();
    if (keys.isEmpty() || hasShortHistory(snapshot)) {
      return Optional.empty();
    }
    ObjectNode metadata = snapshot.getMetadata().deepCopy();
    addProperty(metadata.withObjectProperty("configuration").remove(keys), LOG, STREAM_RETENTION);
    return Optional.of(metadata);
  }

  /** Returns whether Keelson created the table with less than Delta's default log retention. */
  private static boolean hasShortHistory(DeltaSnapshot snapshot) {
    return snapshot.getProperty(LOG.getKeelsonKey()).isPresent();
  }

  /**
   * Returns nothing if removed data files are kept forever.
   *
   * @param isStreamRewrite selects the default for the files that a stream job has rewritten
   */
  public Optional<Duration> findVacuumRetention(DeltaMetadata metadata, boolean isStreamRewrite) {
    return vacuumOption.or(
        () ->
            findSetting(
                metadata, VACUUM, isStreamRewrite ? STREAM_RETENTION : VACUUM.defaultValue));
  }

  public RetentionPolicy resolvePolicy(DeltaSnapshot snapshot) {
    return new RetentionPolicy(
        findVacuumRetention(snapshot.getTableMetadata(), false),
        findVacuumRetention(snapshot.getTableMetadata(), true),
        findLogRetention(snapshot),
        getTombstoneRetention(snapshot),
        vacuumOption.isPresent(),
        hasShortHistory(snapshot));
  }

  /** Returns nothing if log files are kept forever. */
  public Optional<Duration> findLogRetention(DeltaSnapshot snapshot) {
    return logOption.or(
        () ->
            (hasStreamDefault(snapshot)
                    ? Optional.of(LOG.defaultValue)
                    : findSetting(snapshot.getTableMetadata(), LOG, LOG.defaultValue))
                .filter(
                    _ ->
                        Boolean.parseBoolean(
                            snapshot.getProperty("delta.enableExpiredLogCleanup").orElse("true"))));
  }

  /**
   * In every release, a table that a stream job creates without the option gets this value. It
   * stands for Delta's default, on which other writers rely: Spark commits the version after the
   * one that it has read, and succeeds without effect if cleanup has deleted that version.
   */
  private static boolean hasStreamDefault(DeltaSnapshot snapshot) {
    return snapshot.getProperty(LOG.getDeltaKey()).isEmpty()
        && snapshot
            .getProperty(LOG.getKeelsonKey())
            .equals(Optional.of(formatInterval(STREAM_RETENTION)));
  }

  /** Returns the age from which another engine's checkpoint may drop a tombstone. */
  private static Duration getTombstoneRetention(DeltaSnapshot snapshot) {
    return snapshot
        .getProperty(VACUUM.getDeltaKey())
        .map(text -> parseInterval(text).orElse(Duration.ZERO))
        .orElse(VACUUM.defaultValue);
  }

  private static void addProperty(ObjectNode configuration, Setting setting, Duration retention) {
    configuration.put(
        retention.compareTo(setting.defaultValue) < 0
            ? setting.getKeelsonKey()
            : setting.getDeltaKey(),
        formatInterval(retention));
  }

  /** A value that cannot be parsed may be long, so nothing is deleted. */
  private static Optional<Duration> findSetting(
      DeltaMetadata metadata, Setting setting, Duration defaultValue) {
    Optional<String> text =
        metadata
            .getProperty(setting.getDeltaKey())
            .or(() -> metadata.getProperty(setting.getKeelsonKey()));
    return text.isEmpty() ? Optional.of(defaultValue) : parseInterval(text.get());
  }

  private static String formatInterval(Duration duration) {
    return "interval " + Math.ceilDiv(duration.toMillis(), 1000) + " seconds";
  }

  /** Returns nothing for another form than {@link #INTERVAL}. */
  public static Optional<Duration> parseInterval(String text) {
    String interval = text.strip().toLowerCase(Locale.ROOT);
    if (!INTERVAL.matcher(interval).matches()) {
      return Optional.empty();
    }
    return INTERVAL_TERM
        .matcher(interval)
        .results()
        .map(DeltaRetention::parseTerm)
        .reduce(Duration::plus);
  }

  private static Duration parseTerm(MatchResult term) {
    String unitName =
        term.group(2).replaceFirst("(milli|micro)second", "$1").toUpperCase(Locale.ROOT) + "S";
    return ChronoUnit.valueOf(unitName).getDuration().multipliedBy(Long.parseLong(term.group(1)));
  }
}
