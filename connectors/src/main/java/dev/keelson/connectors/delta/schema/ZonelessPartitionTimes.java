package dev.keelson.connectors.delta.schema;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.connectors.table.format.PartitionValueCheck;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableMetadata;
import dev.keelson.connectors.table.format.TableSchema;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.spi.TableOptions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Refuses the partition values of TIMESTAMP_LTZ columns that lack a time zone. Such a value is in
 * the zone of its writer's session, which the log does not record. The files of release f316c2a are
 * accepted, because it wrote UTC in that form.
 *
 * @param isUtc whether the user has chosen to read them as UTC
 */
public record ZonelessPartitionTimes(String tableUri, boolean isUtc)
    implements PartitionValueCheck {

  public static final String OPTION = "partition.on-missing-time-zone";

  private static final Pattern ZONELESS_TIME = Pattern.compile("[-+]?[\\d-]+([ T][\\d:.]+)?");

  public static ZonelessPartitionTimes parseOptions(TableOptions options) {
    return new ZonelessPartitionTimes(
        options.getPathUri(), options.getChoice(OPTION, "fail", "utc").equals("utc"));
  }

  /**
   * Checks all files, also those of pruned partitions, because another zone could select them.
   * Returns warnings about the files of f316c2a, which may be rewrites of another engine's files.
   */
  @Override
  public List<String> checkTable(TableSnapshot snapshot, List<Field> usedColumns) {
    List<String> columnNames = listCheckedColumns(snapshot.getSchema(), usedColumns);
    Map<String, PartitionValue> examplesByColumn = new TreeMap<>();
    if (!columnNames.isEmpty()) {
      snapshot.forEachFile(
          file ->
              checkFile(file.getUri(), snapshot.getCodec().getPartitionValues(file), columnNames)
                  .forEach(value -> examplesByColumn.putIfAbsent(value.getColumn(), value)));
    }
    return examplesByColumn.values().stream()
        .map(
            value ->
                describeValue(value)
                    + ", which are read as UTC. If their writer's session had another zone, convert the column in the query")
        .toList();
  }

  @Override
  public Consumer<FileSplit> createFileCheck(TableMetadata metadata, List<Field> usedColumns) {
    List<String> columnNames = listCheckedColumns(metadata.getSchema(), usedColumns);
    return file -> checkFile(file.getUri(), file.getPartitionValuesList(), columnNames);
  }

  /**
   * Returns the names of the partition columns among {@code usedColumns} whose values need a zone.
   */
  private List<String> listCheckedColumns(TableSchema schema, List<Field> usedColumns) {
    List<String> names =
        schema.partitionColumnNames().stream()
            .filter(name -> usedColumns.stream().map(Field::name).anyMatch(name::equalsIgnoreCase))
            .toList();
    return isUtc || names.isEmpty()
        ? List.of()
        : schema.getFields().stream()
            .filter(column -> column.type().kind() == TypeKind.TIMESTAMP_TZ)
            .map(Field::name)
            .filter(name -> names.stream().anyMatch(name::equalsIgnoreCase))
            .toList();
  }

  /**
   * Returns a test for the files whose values have an unknown zone. A copy of their rows must keep
   * the text of those values, or later readers would take it for UTC without the option.
   */
  @Override
  public Predicate<TableFile> createAmbiguityFilter(TableMetadata metadata) {
    TableSchema schema = metadata.getSchema();
    List<String> columnNames =
        new ZonelessPartitionTimes(tableUri, false).listCheckedColumns(schema, schema.getFields());
    if (columnNames.isEmpty()) {
      return _ -> false;
    }
    return file -> {
      List<PartitionValue> values = metadata.getCodec().getPartitionValues(file);
      return !selectZonelessValues(values, columnNames).isEmpty()
          && !isFirstReleaseFile(tableUri, file.getUri(), values);
    };
  }

  /** Only a time that is known to be in UTC, although without a zone, gets its zone in a copy. */
  @Override
  public boolean keepsValuesInCopy(List<FileSplit> originals) {
    return !originals.stream()
        .allMatch(
            file -> isFirstReleaseFile(tableUri, file.getUri(), file.getPartitionValuesList()));
  }

  /**
   * The directories of f316c2a have the same texts as its log. Those of later releases have an
   * instant in ISO 8601, also if the log entry of a copy keeps its original's text.
   */
  private static boolean isFirstReleaseFile(
      String tableUri, String uri, List<PartitionValue> values) {
    if (!uri.startsWith(tableUri + "/job-") && !uri.startsWith(tableUri + "/merged/")) {
      return false;
    }
    // A renamed column has another name than its directory, so only the texts are compared.
    Multiset<String> texts = collectTexts(values);
    return texts.stream()
            .anyMatch(text -> text.contains(" ") && ZONELESS_TIME.matcher(text).matches())
        && texts.equals(
            collectTexts(PartitionPaths.parseDirectories(uri.substring(tableUri.length()))));
  }

  /** Omits the empty text, which means NULL in the log. */
  private static Multiset<String> collectTexts(List<PartitionValue> values) {
    return values.stream()
        .map(PartitionValue::getText)
        .filter(text -> !text.isEmpty())
        .collect(ImmutableMultiset.toImmutableMultiset());
  }

  private static List<PartitionValue> selectZonelessValues(
      List<PartitionValue> values, List<String> columnNames) {
    return values.stream()
        .filter(
            value ->
                columnNames.stream().anyMatch(value.getColumn()::equalsIgnoreCase)
                    && ZONELESS_TIME.matcher(value.getText()).matches())
        .toList();
  }

  /**
   * Returns the values of {@code columnNames} that lack a zone, or throws if another engine may
   * have written them.
   */
  private List<PartitionValue> checkFile(
      String uri, List<PartitionValue> values, List<String> columnNames) {
    List<PartitionValue> zonelessValues = selectZonelessValues(values, columnNames);
    if (!zonelessValues.isEmpty() && !isFirstReleaseFile(tableUri, uri, values)) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "%s. To read them as UTC, as delta-rs writes them, add the table option '%s' = 'utc'. If their writer's session had another zone, also convert the column in the query"
              .formatted(describeValue(zonelessValues.getFirst()), OPTION));
    }
    return zonelessValues;
  }

  private String describeValue(PartitionValue value) {
    return "Partition column %s of Delta table %s has values without a time zone, such as '%s'"
        .formatted(value.getColumn(), tableUri, value.getText());
  }
}
