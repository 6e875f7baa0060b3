package dev.keelson.connectors.delta.statistics;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Range;
import dev.keelson.columnar.Field;
import dev.keelson.formats.parquet.StatisticsBounds;
import dev.keelson.protocol.connector.ColumnStatistics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Creates the {@code stats} of an {@code add} action. */
public final class StatisticsEncoder {
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS", Locale.ROOT);

  /** Other engines cannot parse a year with a sign. */
  private static final Range<Integer> PORTABLE_YEARS = Range.closed(1, 9999);

  private final ObjectNode statistics = FileStatistics.MAPPER.createObjectNode();
  private final int maxStringLength;

  /** String bounds are cut after {@code maxStringLength} code points. */
  public StatisticsEncoder(long rowCount, int maxStringLength) {
    this.maxStringLength = maxStringLength;
    statistics.put("numRecords", rowCount);
  }

  public void addColumn(Field storedColumn, ColumnStatistics values) {
    String name = storedColumn.name();
    ObjectNode minValues = statistics.withObjectProperty("minValues");
    ObjectNode maxValues = statistics.withObjectProperty("maxValues");
    statistics.withObjectProperty("nullCount").put(name, values.getNullCount());
    if (!values.hasMinValue()) {
      return;
    }
    JsonNode min =
        encodeBound(StatisticsBounds.decodeBound(storedColumn.type(), values.getMinValue()), false);
    JsonNode max =
        encodeBound(StatisticsBounds.decodeBound(storedColumn.type(), values.getMaxValue()), true);
    if (min != null && max != null) {
      minValues.set(name, min);
      maxValues.set(name, max);
    }
  }

  public String formatJson() {
    return formatJson(statistics);
  }

  private static String formatJson(JsonNode node) {
    try {
      return FileStatistics.MAPPER.writeValueAsString(node);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns the statistics {@code json}, which may be empty, for a file of {@code storedRowCount}
   * rows that gets a deletion vector. Its bounds may then be those of deleted rows.
   */
  public static String markWideBounds(String json, long storedRowCount) {
    return formatJson(
        FileStatistics.parseJson(json)
            .root()
            .put("numRecords", storedRowCount)
            .put("tightBounds", false));
  }

  /** Spark answers MIN and MAX of numbers and dates from these values, so those are exact. */
  private @Nullable JsonNode encodeBound(Object value, boolean isMax) {
    return switch (value) {
      case BigDecimal decimal -> DecimalNode.valueOf(decimal);
      case Float _, Double _ -> {
        double number = ((Number) value).doubleValue();
        yield Double.isFinite(number) ? statistics.numberNode(number) : null;
      }
      case Number integer -> statistics.numberNode(integer.longValue());
      case String text -> encodeString(text, isMax);
      case LocalDate date ->
          PORTABLE_YEARS.contains(date.getYear()) ? statistics.textNode(date.toString()) : null;
      case LocalDateTime time -> encodeTimestamp(time, isMax, "");
      case Instant instant ->
          encodeTimestamp(LocalDateTime.ofInstant(instant, ZoneOffset.UTC), isMax, "Z");
      default -> null;
    };
  }

  /** The protocol truncates a maximum to milliseconds, but not every reader allows for that. */
  private @Nullable JsonNode encodeTimestamp(LocalDateTime time, boolean isMax, String zone) {
    LocalDateTime bound = isMax ? time.plusNanos(999_999) : time;
    return PORTABLE_YEARS.contains(bound.getYear())
        ? statistics.textNode(TIMESTAMP_FORMAT.format(bound) + zone)
        : null;
  }

  private @Nullable JsonNode encodeString(String text, boolean isMax) {
    if (text.codePointCount(0, text.length()) <= maxStringLength) {
      return statistics.textNode(text);
    }
    String prefix = text.substring(0, text.offsetByCodePoints(0, maxStringLength));
    if (!isMax) {
      return statistics.textNode(prefix);
    }
    return text.codePointAt(prefix.length()) < Character.MAX_CODE_POINT
        ? statistics.textNode(prefix + Character.toString(Character.MAX_CODE_POINT))
        : null;
  }
}
