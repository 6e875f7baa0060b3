package dev.keelson.connectors.delta.schema;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.DeltaRetention;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Refuses a job that writes a table with a {@code delta.*} property which it would not obey. The
 * user can accept that, because {@code DeltaProtocol} refuses those on which a result depends.
 */
public final class TablePropertyCheck {
  public static final String IGNORED_PROPERTIES_OPTION = "sink.ignored-properties";

  private static final String PREFIX = "delta.";
  private static final Map<String, Predicate<String>> OBEYED_VALUES_BY_KEY =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  static {
    // Implemented.
    acceptValues("true|false", "appendOnly", "enableExpiredLogCleanup");
    acceptValues("[1-9]\\d{0,8}", "checkpointInterval");
    acceptValues(
        text -> DeltaRetention.parseInterval(text).isPresent(),
        "deletedFileRetentionDuration",
        "logRetentionDuration",
        "setTransactionRetentionDuration");
    // Every commit is serializable, and follows the protocol action.
    acceptValues("Serializable|WriteSerializable|SnapshotIsolation", "isolationLevel");
    acceptValues("\\d+", "minReaderVersion", "minWriterVersion");
    // These limit the columns with statistics in the log, and Keelson writes them for none.
    acceptValues(
        ".*",
        "dataSkippingNumIndexedCols",
        "dataSkippingStatsColumns",
        "dataSkippingStringPrefixLength");
    // The values that turn a feature off, and parameters of such features.
    acceptValues(
        "false",
        "autoOptimize",
        "autoOptimize.autoCompact",
        "autoOptimize.optimizeWrite",
        "checkpoint.writeStatsAsStruct",
        "compatibility.symlinkFormatManifest.enabled",
        "enableChangeDataFeed",
        "enableDeletionVectors",
        "enableIcebergCompatV1",
        "enableIcebergCompatV2",
        "enableInCommitTimestamps",
        "enableRowTracking",
        "enableTypeWidening",
        "randomizeFilePrefixes",
        "tuneFileSizesForRewrites");
    acceptValues("true", "checkpoint.writeStatsAsJson");
    acceptValues("classic", "checkpointPolicy");
    acceptValues("none", "columnMapping.mode");
    acceptValues("", "universalFormat.enabledFormats");
    acceptValues("\\d+", "columnMapping.maxColumnId", "randomPrefixLength");
  }

  private TablePropertyCheck() {}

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

  private static boolean isObeyed(String key, String value) {
    return !key.startsWith(PREFIX)
        || OBEYED_VALUES_BY_KEY.getOrDefault(key, _ -> false).test(value);
  }

  private static void acceptValues(String pattern, String... names) {
    acceptValues(Pattern.compile(pattern, Pattern.CASE_INSENSITIVE).asMatchPredicate(), names);
  }

  private static void acceptValues(Predicate<String> isObeyed, String... names) {
    for (String name : names) {
      OBEYED_VALUES_BY_KEY.put(PREFIX + name, isObeyed);
    }
  }
}
