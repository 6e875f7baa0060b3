package dev.keelson.formats.parquet;

import static java.util.Objects.requireNonNullElse;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TimeZone;
import java.util.regex.Pattern;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;

/**
 * What a footer shows about the conventions and known defects of the program that wrote the file.
 *
 * @param hasTypeOrder whether bounds follow the order of the logical type instead of signed order
 * @param hasValidByteStatistics false for versions that wrote wrong bounds or NULL counts for byte
 *     arrays
 * @param hasLegacyDates whether dates and 64-bit timestamps use the {@link LegacyCalendar}
 * @param hasLegacyInt96 whether 96-bit timestamps use it
 */
record WriterTraits(
    boolean hasTypeOrder,
    boolean hasValidByteStatistics,
    boolean hasLegacyDates,
    boolean hasLegacyInt96,
    Optional<TimeZone> timeZone,
    boolean hasIcebergSchema) {
  private static final String SPARK_PREFIX = "org.apache.spark.";
  private static final Pattern INVALID_BYTE_STATISTICS_WRITER =
      Pattern.compile("parquet-cpp(-arrow)? version [0-6]\\.|parquet-rs version (\\d|1[0-3])\\.");

  static WriterTraits parseTraits(FileMetaData metadata) {
    Map<String, String> properties = new HashMap<>();
    for (KeyValue entry :
        requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of())) {
      properties.put(
          requireNonNullElse(entry.getKey(), ""), requireNonNullElse(entry.getValue(), ""));
    }
    // Spark has recorded its schema in every version, but its version only since 2.4.6.
    String sparkVersion =
        properties.getOrDefault(
            SPARK_PREFIX + "version",
            properties.containsKey(SPARK_PREFIX + "sql.parquet.row.metadata") ? "2." : "");
    String writer = requireNonNullElse(metadata.getCreated_by(), "");
    boolean isLegacyHive = "false".equals(properties.get("writer.date.proleptic"));
    List<ColumnOrder> orders = metadata.getColumn_orders();
    return new WriterTraits(
        orders != null && orders.stream().allMatch(ColumnOrder::isSetTYPE_ORDER),
        !INVALID_BYTE_STATISTICS_WRITER.matcher(writer).lookingAt(),
        isLegacyHive
            || sparkVersion.startsWith("2.")
            || properties.containsKey(SPARK_PREFIX + "legacyDateTime"),
        isLegacyHive
            || sparkVersion.startsWith("2.")
            || sparkVersion.startsWith("3.0.")
            || properties.containsKey(SPARK_PREFIX + "legacyINT96"),
        Optional.ofNullable(properties.get(SPARK_PREFIX + "timeZone"))
            .flatMap(WriterTraits::parseZone),
        properties.containsKey("iceberg.schema"));
  }

  private static Optional<TimeZone> parseZone(String name) {
    try {
      return Optional.of(TimeZone.getTimeZone(ZoneId.of(name, ZoneId.SHORT_IDS)));
    } catch (DateTimeException e) {
      return Optional.empty();
    }
  }
}
