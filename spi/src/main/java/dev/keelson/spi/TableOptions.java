package dev.keelson.spi;

import com.google.common.base.Splitter;
import dev.keelson.columnar.Durations;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses a table's options and replaces {@code ${env:NAME}} in their values. It records the keys
 * that a connector reads, so that {@link #rejectUnknownOptions} needs no separate list. Errors
 * quote the declared value, never the resolved one.
 */
public final class TableOptions {
  public static final String CONNECTOR = "connector";

  public static final String PATH = "path";
  public static final String VARIABLE_PREFIX = "${env:";
  public static final Pattern VARIABLE = Pattern.compile("\\$\\{env:([^}]*)}");

  private final TableDefinition table;
  private final Map<String, String> environment;
  private final Set<String> knownKeys = new TreeSet<>(Set.of(CONNECTOR));

  public TableOptions(TableDefinition table, ConnectorContext context) {
    this.table = table;
    this.environment = context.environment();
  }

  /**
   * Returns whether a running job of an earlier release reads the table, which no new check stops.
   */
  public boolean acceptsAmbiguousRecords() {
    return table.getAcceptsAmbiguousRecords();
  }

  public Optional<String> findString(String key) {
    knownKeys.add(key);
    return Optional.ofNullable(table.getOptionsMap().get(key))
        .map(
            value ->
                VARIABLE
                    .matcher(value)
                    .replaceAll(
                        match -> Matcher.quoteReplacement(getVariable(key, match.group(1)))));
  }

  /** Returns whether the declared value of {@code key} reads an environment variable. */
  public boolean hasVariable(String key) {
    return table.getOptionsOrDefault(key, "").contains(VARIABLE_PREFIX);
  }

  /**
   * Returns {@code message} with asterisks in place of each value that option {@code key} reads
   * from the environment. A library may quote only one element of a list, or change its case.
   */
  public String redactVariables(String key, String message) {
    String redactedMessage = message;
    Matcher variable = VARIABLE.matcher(table.getOptionsOrDefault(key, ""));
    while (variable.find()) {
      for (String element :
          Splitter.on(',')
              .trimResults()
              .omitEmptyStrings()
              .split(getVariable(key, variable.group(1)))) {
        redactedMessage = redactedMessage.replaceAll("(?iu)" + Pattern.quote(element), "***");
      }
    }
    return redactedMessage;
  }

  public String getString(String key) {
    return findString(key).orElseThrow(() -> createMissingError(key));
  }

  /** Returns the value of {@code key}, which is one of {@code choices}; by default the first. */
  public String getChoice(String key, String... choices) {
    String value = findString(key).orElse(choices[0]);
    if (!List.of(choices).contains(value)) {
      throw createValueError(key, "one of " + List.of(choices));
    }
    return value;
  }

  public Optional<Boolean> findBoolean(String key) {
    return findString(key).map(_ -> Boolean.parseBoolean(getChoice(key, "true", "false")));
  }

  public Optional<Long> findLong(String key) {
    try {
      return findString(key).map(Long::parseLong);
    } catch (NumberFormatException e) {
      throw createValueError(key, "a 64-bit integer");
    }
  }

  public long getLong(String key) {
    return findLong(key).orElseThrow(() -> createMissingError(key));
  }

  public Optional<Duration> findDuration(String key) {
    return findString(key).map(value -> parseDuration(key, value));
  }

  public Optional<Duration> findPositiveDuration(String key) {
    Optional<Duration> duration = findDuration(key);
    if (duration.filter(Duration::isZero).isPresent()) {
      throw createValueError(key, "at least 1 ms");
    }
    return duration;
  }

  /** Returns the {@code path} option as a storage URI without a trailing slash. */
  public String getPathUri() {
    return getUri(PATH);
  }

  /** Like {@link #getPathUri}, for option {@code key}. */
  public String getUri(String key) {
    String path = getString(key);
    if (!path.startsWith("/") && !path.contains("://")) {
      throw createValueError(key, "an absolute path, or a file:// or s3:// URI");
    }
    return ObjectUris.resolveUri(path, Path.of("/"));
  }

  /** Returns the options whose keys start with {@code prefix}, without that prefix. */
  public Map<String, String> getPrefixedOptions(String prefix) {
    Map<String, String> options = new TreeMap<>();
    for (String key : table.getOptionsMap().keySet()) {
      if (key.startsWith(prefix)) {
        options.put(key.substring(prefix.length()), getString(key));
      }
    }
    return options;
  }

  /** Throws if the table has an option that has not been read. */
  public void rejectUnknownOptions() {
    for (String key : new TreeSet<>(table.getOptionsMap().keySet())) {
      if (!knownKeys.contains(key)) {
        throw new KeelsonException(
            ErrorCode.INVALID_OPTION,
            "Table %s has the unknown option '%s'; expected one of %s"
                .formatted(table.getName(), key, knownKeys));
      }
    }
  }

  public KeelsonException createValueError(String key, String expectation) {
    return new KeelsonException(
        ErrorCode.INVALID_OPTION,
        "Option '%s' of table %s is '%s'; expected %s"
            .formatted(key, table.getName(), table.getOptionsOrDefault(key, ""), expectation));
  }

  private KeelsonException createMissingError(String key) {
    return new KeelsonException(
        ErrorCode.INVALID_OPTION,
        "Table %s lacks the required option '%s'".formatted(table.getName(), key));
  }

  private Duration parseDuration(String key, String value) {
    return Durations.parseDuration(value)
        .orElseThrow(() -> createValueError(key, Durations.SYNTAX));
  }

  private String getVariable(String key, String name) {
    String value = environment.get(name);
    if (value == null) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Option '%s' of table %s reads environment variable %s, which is unset or not allowed on this node"
              .formatted(key, table.getName(), name));
    }
    return value;
  }
}
