package dev.keelson.master.trino;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.expression.function.trino.TimeZones;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.spi.option.BatchOptions;
import dev.keelson.spi.option.CommonOptions;
import dev.keelson.spi.option.JobOption;
import dev.keelson.spi.option.JobOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The names that SET SESSION accepts: a job option with underscores for its punctuation, or one of
 * Trino's.
 */
final class SessionProperties {
  static final String TIME_ZONE = "time_zone_id";

  private static final List<String> TIMEOUT_NAMES =
      List.of("query_max_execution_time", "query_max_run_time");
  private static final Pattern DURATION =
      Pattern.compile("(\\d{1,12}(?:\\.\\d{1,9})?)\\s*(ms|s|m|h|d)");
  private static final Map<String, Integer> MILLIS_BY_UNIT =
      Map.of("ms", 1, "s", 1000, "m", 60_000, "h", 3_600_000, "d", 86_400_000);

  /**
   * The headers give the schema and the time zone. A load key would skip every statement after the
   * first.
   */
  private static final Set<String> EXCLUDED_OPTION_KEYS =
      Set.of(
          CommonOptions.SCHEMA.key(), CommonOptions.TIME_ZONE.key(), BatchOptions.LOAD_KEY.key());

  private static final Map<String, String> OPTION_KEYS_BY_NAME =
      JobOptions.listOptions().stream()
          .filter(option -> option.jobKind().includesJob(false))
          .map(JobOption::key)
          .filter(key -> !EXCLUDED_OPTION_KEYS.contains(key))
          .collect(Collectors.toUnmodifiableMap(SessionProperties::normalizeName, key -> key));

  private SessionProperties() {}

  static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT)
        .replaceFirst("^" + TableName.CATALOG_NAME + "\\.", "")
        .replaceAll("[.-]", "_");
  }

  static List<String> listNames() {
    return Stream.concat(OPTION_KEYS_BY_NAME.keySet().stream(), TIMEOUT_NAMES.stream())
        .sorted()
        .toList();
  }

  /** Returns the job options that {@code properties} stand for, or throws if one is invalid. */
  static Map<String, String> convertProperties(Map<String, String> properties) {
    Map<String, String> options = new HashMap<>();
    properties.forEach(
        (writtenName, value) -> {
          String name = normalizeName(writtenName);
          if (OPTION_KEYS_BY_NAME.get(name) instanceof String key) {
            options.put(key, JobOptions.validateOption(key, value));
          } else if (TIMEOUT_NAMES.contains(name)) {
            var _ = parseMillis(name, value);
          } else if (name.equals(TIME_ZONE)) {
            var _ = TimeZones.parseZone(value);
          } else {
            throw new KeelsonException(
                ErrorCode.INVALID_OPTION,
                "Session property '%s' is unknown; expected one of %s"
                    .formatted(writtenName, listNames()));
          }
        });
    return options;
  }

  /** Returns 0 if the properties set no limit. */
  static long getTimeoutMillis(Map<String, String> properties) {
    return properties.entrySet().stream()
        .filter(property -> TIMEOUT_NAMES.contains(normalizeName(property.getKey())))
        .mapToLong(property -> parseMillis(property.getKey(), property.getValue()))
        .min()
        .orElse(0);
  }

  private static long parseMillis(String name, String value) {
    Matcher duration = DURATION.matcher(value.strip());
    if (!duration.matches()) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Session property '%s' is '%s'; expected a duration such as 30s or 5m"
              .formatted(name, value));
    }
    return Math.max(
        1,
        Math.round(
            Double.parseDouble(duration.group(1))
                * MILLIS_BY_UNIT.getOrDefault(duration.group(2), 1)));
  }
}
