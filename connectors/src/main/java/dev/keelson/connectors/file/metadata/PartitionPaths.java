package dev.keelson.connectors.file.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.ValueText;
import dev.keelson.formats.RangeFilter;
import dev.keelson.formats.ValueRange;
import dev.keelson.formats.text.TextValues;
import dev.keelson.protocol.connector.PartitionValue;
import java.math.BigDecimal;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Hive-style partition directories, such as {@code day=2027-01-04/region=EU}. */
public final class PartitionPaths {
  private static final String NULL_VALUE = "__HIVE_DEFAULT_PARTITION__";

  private static final Pattern ASCII_RUN = Pattern.compile("\\p{ASCII}+");

  private PartitionPaths() {}

  public static PartitionValue createValue(String column, @Nullable String text) {
    PartitionValue.Builder value = PartitionValue.newBuilder().setColumn(column);
    return (text == null ? value : value.setText(text)).build();
  }

  /** Returns the directories for {@code values}, each followed by a slash. */
  public static String formatDirectories(List<PartitionValue> values) {
    StringBuilder path = new StringBuilder();
    for (PartitionValue value : values) {
      String text = value.hasText() ? escapeText(value.getText()) : NULL_VALUE;
      if (value.hasText() && text.equals(NULL_VALUE)) {
        text = "%5F" + NULL_VALUE.substring(1);
      }
      path.append(escapeText(value.getColumn())).append('=').append(text).append('/');
    }
    return path.toString();
  }

  /** Returns the values in the directories of {@code relativePath}, which ends with a file name. */
  public static List<PartitionValue> parseDirectories(String relativePath) {
    List<String> segments = Splitter.on('/').splitToList(relativePath);
    List<PartitionValue> values = new ArrayList<>();
    for (String segment : segments.subList(0, segments.size() - 1)) {
      String[] parts = segment.split("=", 2);
      if (parts.length == 2) {
        values.add(
            createValue(
                decodePath(parts[0]), parts[1].equals(NULL_VALUE) ? null : decodePath(parts[1])));
      }
    }
    return values;
  }

  /**
   * Returns the values of the declared {@code columnNames} in the directories above {@code uri}.
   */
  public static List<PartitionValue> parseAncestors(String uri, List<String> columnNames) {
    return parseDirectories(uri).stream()
        .filter(value -> columnNames.stream().anyMatch(value.getColumn()::equalsIgnoreCase))
        .toList();
  }

  /**
   * Returns the values of a file's directories, and of the innermost ancestors for other columns.
   */
  public static List<PartitionValue> parseFileValues(
      String relativePath, List<PartitionValue> ancestorValues) {
    List<PartitionValue> values = parseDirectories(relativePath);
    for (PartitionValue ancestor : ancestorValues.reversed()) {
      if (values.stream()
          .noneMatch(value -> value.getColumn().equalsIgnoreCase(ancestor.getColumn()))) {
        values.addFirst(ancestor);
      }
    }
    return values;
  }

  /** Spark and Hive decode each escape as one character, so only ASCII characters are escaped. */
  private static String escapeText(String text) {
    return ASCII_RUN.matcher(text).replaceAll(run -> encodeSegment(run.group()));
  }

  public static String encodeSegment(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20").replace("*", "%2A");
  }

  /** Decodes percent escapes, and keeps a percent sign that does not start one. */
  public static String decodePath(String path) {
    if (path.indexOf('%') < 0) {
      return path;
    }
    return URLDecoder.decode(
        path.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8);
  }

  /** Returns whether a row of the partition with {@code values} can satisfy {@code filter}. */
  public static boolean canMatch(List<PartitionValue> values, RangeFilter filter) {
    return filter.canMatch(
        column ->
            findConstant(values, column).map(ValueRange::ofConstant).orElse(ValueRange.UNKNOWN));
  }

  /** Returns the value of a partition column, as one row. */
  public static Optional<Column> findConstant(List<PartitionValue> partitionValues, Field column) {
    for (PartitionValue value : partitionValues) {
      if (value.getColumn().equalsIgnoreCase(column.name())) {
        try {
          return Optional.of(
              ColumnValues.createConstant(
                  column.type(),
                  value.hasText() ? checkExact(column.type(), value.getText()) : null,
                  1));
        } catch (KeelsonException e) {
          throw new KeelsonException(
              ErrorCode.MALFORMED_INPUT,
              "Partition %s=%s is invalid: %s"
                  .formatted(value.getColumn(), value.getText(), e.getMessage()),
              e);
        }
      }
    }
    return Optional.empty();
  }

  /** Returns {@code text}, unless its conversion would drop a time of day or fractional digits. */
  private static String checkExact(DataType type, String text) {
    if (type.kind() == TypeKind.DATE && text.indexOf(':') >= 0) {
      return TextValues.formatObject(TextValues.parseValue(type, text));
    }
    if (type.kind() == TypeKind.DECIMAL
        && ((BigDecimal) ValueText.parseValue(type, text)).stripTrailingZeros().scale()
            > type.scale()) {
      throw TextValues.createRecordError("%s cannot hold the value exactly".formatted(type));
    }
    return text;
  }
}
