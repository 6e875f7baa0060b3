package dev.keelson.connectors.delta.schema;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.DeltaMetadata;
import dev.keelson.connectors.delta.metadata.DeltaRetention;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.spi.TableOptions;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a job that writes a table with a {@code delta.*} property which it would not obey. The
 * user can accept that, because {@code DeltaProtocol} refuses those on which a result depends.
 */
public final class TablePropertyCheck {
  public static final String IGNORED_PROPERTIES_OPTION = "sink.ignored-properties";

  private static final String PROPERTY_PREFIX = "delta.";

  /**
   * A writer obeys or maintains these, but setting one needs more than a change of the metadata.
   */
  private static final Pattern FIXED_KEY =
      Pattern.compile(
          "(?is)delta\\.(constraints\\..*|columnMapping\\.maxColumnId|min(Reader|Writer)Version|(enable)?inCommitTimestamp.*)");

  private static final TreeMap<String, Predicate<String>> OBEYED_VALUES_BY_KEY =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  static {
    // Implemented.
    acceptValues(
        "true|false",
        "appendOnly",
        "enableChangeDataFeed",
        "enableDeletionVectors",
        "enableExpiredLogCleanup",
        "enableInCommitTimestamps");
    acceptValues("none|name", "columnMapping.mode");
    acceptValues("-1|\\d{1,9}", "dataSkippingNumIndexedCols");
    acceptValues("\\d{1,9}", "dataSkippingStringPrefixLength");
    acceptValues(".*", "dataSkippingStatsColumns");
    acceptValues(
        "\\d+",
        "columnMapping.maxColumnId",
        "inCommitTimestampEnablementTimestamp",
        "inCommitTimestampEnablementVersion");
    acceptValues("[1-9]\\d{0,8}", "checkpointInterval");
    acceptValues(
        text -> DeltaRetention.parseInterval(text).isPresent(),
        "deletedFileRetentionDuration",
        "logRetentionDuration",
        "setTransactionRetentionDuration");
    // Every commit is serializable, and follows the protocol action.
    acceptValues("Serializable|WriteSerializable|SnapshotIsolation", "isolationLevel");
    acceptValues("\\d+", "minReaderVersion", "minWriterVersion");

    // The values that turn a feature off, and parameters of such features.
    acceptValues(
        "false",
        "autoOptimize",
        "autoOptimize.autoCompact",
        "autoOptimize.optimizeWrite",
        "checkpoint.writeStatsAsStruct",
        "compatibility.symlinkFormatManifest.enabled",
        "enableIcebergCompatV1",
        "enableIcebergCompatV2",
        "enableRowTracking",
        "enableTypeWidening",
        "randomizeFilePrefixes",
        "tuneFileSizesForRewrites");
    acceptValues("true", "checkpoint.writeStatsAsJson");
    acceptValues("classic", "checkpointPolicy");
    acceptValues("", "universalFormat.enabledFormats");
    acceptValues("\\d+", "randomPrefixLength");
  }

  private TablePropertyCheck() {}

  /** Returns the {@code delta.*} options, which become the properties of a new table. */
  public static Map<String, String> getDeclaredProperties(TableTarget target) {
    return parseProperties(new TableOptions(target.definition().getTable(), target.context()));
  }

  public static Map<String, String> parseProperties(TableOptions options) {
    Map<String, String> properties = new TreeMap<>();
    options
        .getPrefixedOptions(PROPERTY_PREFIX)
        .forEach((name, value) -> properties.put(PROPERTY_PREFIX + name, value));
    return properties;
  }

  public static void checkProperties(DeltaSnapshot snapshot, List<String> ignoredKeys) {
    Map<String, String> refusedProperties = new TreeMap<>(snapshot.getProperties());
    refusedProperties
        .entrySet()
        .removeIf(property -> isObeyed(property.getKey(), property.getValue()));
    if (!ignoredKeys.containsAll(refusedProperties.keySet())) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "Cannot write Delta table %s: Keelson does not implement its properties %s. To write without them, add the table option '%s' = '%s'"
              .formatted(
                  snapshot.getTableUri(),
                  refusedProperties,
                  IGNORED_PROPERTIES_OPTION,
                  String.join(",", refusedProperties.keySet())));
    }
  }

  /**
   * Refuses a {@code delta.*} option of a job that keeps the table's metadata, unless the table has
   * that value.
   */
  public static void checkDeclaredProperties(
      Map<String, String> properties, DeltaSnapshot snapshot) {
    properties.forEach(
        (name, value) -> {
          String key = checkChange(snapshot, name, value);
          Optional<String> storedValue = snapshot.getProperty(key);
          if (storedValue.filter(value::equalsIgnoreCase).isEmpty()) {
            throw new KeelsonException(
                ErrorCode.INVALID_OPTION,
                "Option '%s' is '%s', but the property of Delta table %s is %s; change it with ALTER TABLE ... SET, or remove the option"
                    .formatted(
                        name,
                        value,
                        snapshot.getTableUri(),
                        storedValue.map(text -> "'" + text + "'").orElse("not set")));
          }
        });
  }

  /**
   * Returns the protocol's spelling of the key {@code name}. Throws unless a user may set it to
   * {@code value}, or with null remove it.
   */
  static String checkChange(DeltaSnapshot snapshot, String name, @Nullable String value) {
    Predicate<String> isObeyed = OBEYED_VALUES_BY_KEY.get(name);
    boolean removesStoredKey =
        value == null && name.startsWith(PROPERTY_PREFIX) && snapshot.getProperty(name).isPresent();
    if (FIXED_KEY.matcher(name).matches() || (isObeyed == null && !removesStoredKey)) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Cannot change property '%s' of Delta table %s; expected one of %s"
              .formatted(
                  name,
                  snapshot.getTableUri(),
                  Sets.filter(
                      OBEYED_VALUES_BY_KEY.keySet(), key -> !FIXED_KEY.matcher(key).matches())));
    }
    if (isObeyed == null || removesStoredKey) {
      return name;
    }
    if (value != null && !isObeyed.test(value)) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Cannot set property '%s' of Delta table %s to '%s': the value is invalid, or Keelson does not implement it"
              .formatted(name, snapshot.getTableUri(), value));
    }
    return requireNonNull(OBEYED_VALUES_BY_KEY.floorKey(name));
  }

  /** Returns whether a table option can give the property {@code key} this {@code value}. */
  public static boolean isDeclarable(String key, String value) {
    return !FIXED_KEY.matcher(key).matches()
        && OBEYED_VALUES_BY_KEY.getOrDefault(key, _ -> false).test(value);
  }

  /** Ignores the case of keys and values. */
  public static boolean hasProperty(
      Map<String, String> properties, Map.Entry<String, String> property) {
    return properties.entrySet().stream()
        .anyMatch(
            other ->
                other.getKey().equalsIgnoreCase(property.getKey())
                    && other.getValue().equalsIgnoreCase(property.getValue()));
  }

  /** delta-rs accepts these keywords only in lower case. */
  static String normalizeValue(String key, String value) {
    return value.matches("(?i)true|false") || key.equals(DeltaMetadata.COLUMN_MAPPING_MODE)
        ? value.toLowerCase(Locale.ROOT)
        : value;
  }

  private static boolean isObeyed(String key, String value) {
    return !key.startsWith(PROPERTY_PREFIX)
        || StoredRules.isConstraintKey(key)
        || OBEYED_VALUES_BY_KEY.getOrDefault(key, _ -> false).test(value);
  }

  private static void acceptValues(String pattern, String... names) {
    acceptValues(Pattern.compile(pattern, Pattern.CASE_INSENSITIVE).asMatchPredicate(), names);
  }

  private static void acceptValues(Predicate<String> isObeyed, String... names) {
    for (String name : names) {
      OBEYED_VALUES_BY_KEY.put(PROPERTY_PREFIX + name, isObeyed);
    }
  }
}
