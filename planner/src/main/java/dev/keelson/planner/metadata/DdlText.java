package dev.keelson.planner.metadata;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.keelson.columnar.DataType;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.protocol.plan.CatalogDefinition;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.PartitionTransform;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.protocol.plan.ViewDefinition;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.TableOptions;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats types and the statements that create catalog entries. */
public final class DdlText {
  public static final String FRESHNESS_OPTION = "freshness";

  private DdlText() {}

  /** Returns the name that standard clients know, and that CREATE TABLE accepts. */
  public static String formatType(DataType type) {
    String name = type.kind().name().toLowerCase(Locale.ROOT);
    return switch (type.kind()) {
      case DECIMAL -> "decimal(%d,%d)".formatted(type.precision(), type.scale());
      case TIME, TIMESTAMP -> name + "(6)";
      case TIMESTAMP_TZ -> "timestamp(6) with time zone";
      case INTERVAL_DAY -> "interval day to second";
      case INTERVAL_MONTH -> "interval year to month";
      case ARRAY, MAP ->
          name + formatList(Lists.transform(type.fields(), field -> formatType(field.type())));
      case ROW ->
          name
              + formatList(
                  Lists.transform(
                      type.fields(),
                      field -> quoteName(field.name()) + " " + formatType(field.type())));
      default -> name;
    };
  }

  /** Hides the values of the options of {@code declaration} that may hold secrets. */
  public static String formatTable(
      List<String> nameParts, TableDefinition description, TableDefinition declaration) {
    List<String> elements = new ArrayList<>();
    for (ColumnDescription column : ColumnDescription.listColumns(description)) {
      elements.add(
          quoteName(column.name())
              + " "
              + description.getComputedColumnsList().stream()
                  .filter(computed -> computed.getColumn().getName().equals(column.name()))
                  .map(computed -> "AS " + computed.getSql())
                  .findFirst()
                  .orElse(column.typeName())
              + (column.isNullable() ? "" : " NOT NULL")
              + formatMetadataKey(description.getMetadataKeysOrDefault(column.name(), ""))
              + formatComment(" ", column.comment()));
    }
    if (description.getPrimaryKeyCount() > 0) {
      elements.add(
          "PRIMARY KEY %s NOT ENFORCED".formatted(formatNames(description.getPrimaryKeyList())));
    }
    if (!description.getWatermarkColumn().isEmpty()) {
      elements.add(
          "WATERMARK FOR %s AS %1$s - %s"
              .formatted(
                  Stream.concat(
                          Stream.of(description.getWatermarkColumn()),
                          description.getWatermarkFieldsList().stream())
                      .map(DdlText::quoteName)
                      .collect(Collectors.joining(".")),
                  formatInterval(description.getWatermarkDelayMicros())));
    }
    StringBuilder text =
        new StringBuilder("CREATE TABLE ")
            .append(String.join(".", Lists.transform(nameParts, DdlText::quoteName)))
            .append(formatLines(elements))
            .append(formatComment("\n", description.getComment()));
    if (description.getPartitionTransformsCount() > 0) {
      text.append("\nPARTITIONED BY ")
          .append(
              formatList(
                  Lists.transform(
                      description.getPartitionTransformsList(), DdlText::formatTransform)));
    } else if (description.getPartitionColumnsCount() > 0) {
      text.append("\nPARTITIONED BY ").append(formatNames(description.getPartitionColumnsList()));
    }
    return text.append(formatOptions(declaration)).toString();
  }

  private static String formatTransform(PartitionTransform field) {
    List<String> parts =
        Splitter.on(CharMatcher.anyOf("[]")).omitEmptyStrings().splitToList(field.getTransform());
    String column = quoteName(field.getColumn());
    return parts.getFirst().equals("identity")
        ? column
        : parts.getFirst() + "(" + (parts.size() > 1 ? parts.getLast() + ", " : "") + column + ")";
  }

  private static String formatOptions(TableDefinition declaration) {
    List<String> options = new ArrayList<>();
    new TreeMap<>(declaration.getOptionsMap())
        .forEach(
            (key, value) -> {
              boolean isHidden =
                  Connectors.mayHoldSecret(declaration, key)
                      && !TableOptions.VARIABLE.matcher(value).matches();
              options.add(quoteString(key) + " = " + quoteString(isHidden ? "***" : value));
            });
    return options.isEmpty() ? "" : "\nWITH" + formatLines(options);
  }

  public static String formatView(CatalogEntry entry, CatalogDefinition definition) {
    ViewDefinition view = definition.getView();
    List<String> columnNames = Lists.transform(view.getColumnsList(), FieldDescriptor::getName);
    TableDefinition.Builder table = definition.getTable().toBuilder();
    if (view.hasFreshnessMillis()) {
      table.putOptions(FRESHNESS_OPTION, view.getFreshnessMillis() + " ms");
    }
    return "CREATE "
        + entry.getKind().name().replace('_', ' ')
        + " "
        + formatName(TableName.ofEntry(entry))
        + (columnNames.equals(view.getQueryColumnNamesList()) ? "" : " " + formatNames(columnNames))
        + formatComment(" ", definition.getComment())
        + formatOptions(table.build())
        + " AS\n"
        + view.getSql();
  }

  private static String formatMetadataKey(String key) {
    return key.isEmpty() ? "" : " METADATA FROM " + quoteString(key);
  }

  private static String formatInterval(long micros) {
    boolean isWholeMinutes = micros % TimeUnit.MINUTES.toMicros(1) == 0;
    return isWholeMinutes
        ? "INTERVAL '%d' MINUTE".formatted(TimeUnit.MICROSECONDS.toMinutes(micros))
        : "INTERVAL '%s' SECOND"
            .formatted(BigDecimal.valueOf(micros, 6).stripTrailingZeros().toPlainString());
  }

  private static String formatComment(String separator, String comment) {
    return comment.isEmpty() ? "" : separator + "COMMENT " + quoteString(comment);
  }

  public static String formatName(TableName name) {
    return String.join(".", Lists.transform(name.listParts(), DdlText::quoteName));
  }

  private static String formatNames(List<String> names) {
    return formatList(Lists.transform(names, DdlText::quoteName));
  }

  private static String formatList(List<String> elements) {
    return "(" + String.join(", ", elements) + ")";
  }

  private static String formatLines(List<String> elements) {
    return " (\n  " + String.join(",\n  ", elements) + "\n)";
  }

  private static String quoteName(String name) {
    return name.matches("(?i)(?!constraint$)[a-z_]\\w*")
        ? name
        : '"' + name.replace("\"", "\"\"") + '"';
  }

  private static String quoteString(String value) {
    return "'" + value.replace("'", "''") + "'";
  }
}
