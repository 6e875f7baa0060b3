package dev.keelson.connectors.kafka.metadata;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.RecordDecoder;
import dev.keelson.formats.RecordFormat;
import dev.keelson.formats.avro.AvroFormats;
import dev.keelson.formats.debezium.DebeziumFormat;
import dev.keelson.formats.json.JsonDecoder;
import dev.keelson.formats.json.JsonFormat;
import dev.keelson.formats.protobuf.ProtobufFormat;
import dev.keelson.formats.value.RawDecoder;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Changelog;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.TableOptions;
import dev.keelson.storage.ObjectStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which part of a record has each column of a table, and in which format. */
public final class RecordLayout {
  public static final String UPSERT_CONNECTOR = "upsert-kafka";

  private static final String JSON = "json";
  private static final String DEBEZIUM = "debezium-json";
  private static final String KEY_FORMAT = "key.format";
  private static final String KEY_FIELDS = "key.fields";
  private static final String KEY_PREFIX = "key.fields-prefix";
  private static final String INCLUDED_FIELDS = "value.fields-include";
  private static final String EXCEPT_KEY = "EXCEPT_KEY";
  private static final Splitter KEY_FIELD_SPLITTER = Splitter.on(';').trimResults();

  /** What a record means. */
  public enum Mode {
    /** Each value is a row. */
    ROWS,
    /** A value replaces the row of the record's key, and a tombstone deletes it. */
    UPSERTS,
    /**
     * Each value describes a change, and a tombstone repeats a deletion that compaction may remove.
     */
    CHANGE_EVENTS
  }

  private final TableDefinition table;
  private final TableOptions options;
  private final ObjectStore store;
  private final Mode mode;
  private final List<Field> columns;
  private final Map<Field, RecordMetadata> metadataByColumn = new HashMap<>();
  private final List<Field> keyColumns;
  private final String keyPrefix;
  private final List<Field> valueColumns;
  private final Optional<RecordFormat> keyFormat;
  private final RecordFormat valueFormat;

  /** Parses the options of the formats, without I/O. */
  public RecordLayout(TableDefinition table, TableOptions options, ObjectStore store) {
    this.table = table;
    this.options = options;
    this.store = store;
    mode = getMode(table);
    columns = TableColumns.getDeclaredColumns(table);
    if (mode != Mode.ROWS && table.getPrimaryKeyCount() == 0) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "Table %s is a changelog, so it needs a PRIMARY KEY".formatted(table.getName()));
    }
    if (table.getPrimaryKeyList().stream().anyMatch(table::containsMetadataKeys)) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "The PRIMARY KEY of table %s cannot have a METADATA column".formatted(table.getName()));
    }
    columns.forEach(
        column ->
            findMetadataSource(column)
                .ifPresent(metadata -> metadataByColumn.put(column, metadata)));
    List<Field> storedColumns =
        columns.stream()
            .filter(
                column ->
                    !table.containsMetadataKeys(column.name())
                        && !Changelog.COLUMNS.contains(column))
            .toList();
    boolean hasKeyFormat = options.findString(KEY_FORMAT).isPresent() || mode == Mode.UPSERTS;
    keyColumns = hasKeyFormat ? parseKeyColumns(storedColumns) : List.of();
    boolean excludesKey =
        options
            .getChoice(
                INCLUDED_FIELDS,
                hasKeyFormat ? new String[] {"ALL", EXCEPT_KEY} : new String[] {"ALL"})
            .equals(EXCEPT_KEY);
    keyPrefix = excludesKey ? options.findString(KEY_PREFIX).orElse("") : "";
    if (!keyColumns.stream().allMatch(column -> column.name().startsWith(keyPrefix))) {
      throw options.createValueError(KEY_PREFIX, "a prefix of the name of each key column");
    }
    valueColumns =
        storedColumns.stream()
            .filter(column -> !excludesKey || !keyColumns.contains(column))
            .toList();
    keyFormat =
        hasKeyFormat
            ? Optional.of(parseFormat(KEY_FORMAT, Lists.transform(keyColumns, this::getKeyField)))
            : Optional.empty();
    if (Stream.of("format", "value.format")
            .map(options::findString)
            .flatMap(Optional::stream)
            .distinct()
            .count()
        > 1) {
      throw options.createValueError("format", "no other format than 'value.format'");
    }
    valueFormat = parseFormat(getValueFormatKey(table), valueColumns);
  }

  private static String getValueFormatKey(TableDefinition table) {
    return table.containsOptions("value.format") ? "value.format" : "format";
  }

  private static boolean hasFormat(TableDefinition table, String formatKey, String name) {
    return table.getOptionsOrDefault(formatKey, JSON).equals(name);
  }

  /** Does not validate the options. */
  public static Mode getMode(TableDefinition table) {
    if (Connectors.getConnectorName(table).equals(UPSERT_CONNECTOR)) {
      return Mode.UPSERTS;
    }
    return hasFormat(table, getValueFormatKey(table), DEBEZIUM) ? Mode.CHANGE_EVENTS : Mode.ROWS;
  }

  public Mode getMode() {
    return mode;
  }

  /**
   * Returns whether every column of {@code table} is parsed from JSON, without validating the
   * options.
   */
  public static boolean hasOnlyJson(TableDefinition table) {
    return hasFormat(table, KEY_FORMAT, JSON)
        && hasFormat(table, getValueFormatKey(table), JSON)
        && table.getMetadataKeysCount() == 0;
  }

  /**
   * Returns the positions of {@code columnName} in the Avro key and value whose schemas are derived
   * from the declaration, without validating the options.
   */
  public static String describePositions(TableDefinition table, String columnName) {
    List<String> valueNames =
        table.getColumnsList().stream()
            .map(FieldDescriptor::getName)
            .filter(name -> !table.containsMetadataKeys(name))
            .toList();
    List<String> keyNames =
        isPositional(table, KEY_FORMAT) ? listKeyNames(table, valueNames) : List.of();
    boolean hasKeyPosition =
        keyNames.contains(columnName)
            && (table.getOptionsOrDefault(INCLUDED_FIELDS, "").equals(EXCEPT_KEY)
                || (getMode(table) != Mode.ROWS && table.getPrimaryKeyList().contains(columnName)));
    boolean hasValuePosition =
        isPositional(table, getValueFormatKey(table))
            && valueNames.contains(columnName)
            && Changelog.COLUMNS.stream().noneMatch(column -> column.name().equals(columnName));
    return (hasKeyPosition ? "key " + describePrefix(table, keyNames, columnName) : "")
        + (hasValuePosition ? "value " + describePrefix(table, valueNames, columnName) : "");
  }

  /** Returns those of {@code storedNames} that a record's key has, in its order. */
  private static List<String> listKeyNames(TableDefinition table, List<String> storedNames) {
    return getMode(table) == Mode.UPSERTS
        ? table.getPrimaryKeyList()
        : KEY_FIELD_SPLITTER
            .splitToStream(table.getOptionsOrDefault(KEY_FIELDS, ""))
            .flatMapToInt(name -> TableColumns.findName(storedNames, name).stream())
            .distinct()
            .mapToObj(storedNames::get)
            .toList();
  }

  /** A field's position depends on the encodings of all fields up to it, also of unread ones. */
  private static List<String> describePrefix(
      TableDefinition table, List<String> fieldNames, String lastName) {
    Map<String, FieldDescriptor> columnsByName =
        Maps.uniqueIndex(table.getColumnsList(), FieldDescriptor::getName);
    return fieldNames.stream()
        .limit(fieldNames.indexOf(lastName) + 1L)
        .map(
            name ->
                (isNotNull(table, name) ? "" : "nullable ")
                    + describeEncoding(Objects.requireNonNull(columnsByName.get(name))))
        .toList();
  }

  /** Avro encodes all integers alike, and no precision changes the length of a value. */
  private static String describeEncoding(FieldDescriptor field) {
    return field.getType().getKind().replaceFirst("^(TINYINT|SMALLINT|INTEGER)$", "BIGINT")
        + Lists.transform(field.getType().getFieldsList(), RecordLayout::describeEncoding);
  }

  private static boolean isNotNull(TableDefinition table, String columnName) {
    return table.getNotNullColumnsList().contains(columnName)
        || table.getPrimaryKeyList().contains(columnName);
  }

  private static boolean isPositional(TableDefinition table, String formatKey) {
    return table.getOptionsOrDefault(formatKey, JSON).equalsIgnoreCase("avro")
        && !table.containsOptions(formatKey.replace("format", "avro.schema"));
  }

  /**
   * Returns nothing for a column of the key or the value, and for one that the value's format
   * supplies.
   */
  private Optional<RecordMetadata> findMetadataSource(Field column) {
    String key = table.getMetadataKeysMap().get(column.name());
    if (key == null) {
      return switch (Changelog.COLUMNS.indexOf(column)) {
        case Changelog.PARTITION -> Optional.of(RecordMetadata.PARTITION_NAME);
        case Changelog.OFFSET -> Optional.of(RecordMetadata.OFFSET);
        case Changelog.TIME ->
            Optional.of(RecordMetadata.TIMESTAMP).filter(_ -> mode == Mode.UPSERTS);
        default -> Optional.empty();
      };
    }
    Map<String, DataType> typesByKey = new LinkedHashMap<>(RecordMetadata.TYPES_BY_KEY);
    typesByKey.putAll(mode == Mode.CHANGE_EVENTS ? DebeziumFormat.METADATA_TYPES : Map.of());
    DataType type = typesByKey.get(key);
    Map<DataType, DataType> equivalentTypes =
        Map.of(DataType.INTEGER, DataType.BIGINT, DataType.TIMESTAMP_TZ, DataType.TIMESTAMP);
    if (type == null
        || !(column.type().equals(type) || column.type().equals(equivalentTypes.get(type)))) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Column %s is %s METADATA FROM '%s'; expected a key and its type from %s"
              .formatted(column.name(), column.type(), key, typesByKey));
    }
    return Optional.of(key)
        .filter(RecordMetadata.TYPES_BY_KEY::containsKey)
        .map(Ascii::toUpperCase)
        .map(RecordMetadata::valueOf);
  }

  private List<Field> parseKeyColumns(List<Field> storedColumns) {
    List<String> names =
        mode == Mode.UPSERTS
            ? table.getPrimaryKeyList()
            : KEY_FIELD_SPLITTER.splitToList(options.getString(KEY_FIELDS));
    List<String> storedNames = Lists.transform(storedColumns, Field::name);
    return names.stream()
        .map(
            name ->
                TableColumns.findName(storedNames, name)
                    .orElseThrow(
                        () ->
                            options.createValueError(
                                KEY_FIELDS,
                                "some of the columns %s, separated by semicolons"
                                    .formatted(storedNames))))
        .distinct()
        .map(storedColumns::get)
        .toList();
  }

  private RecordFormat parseFormat(String formatKey, List<Field> fields) {
    List<String> names =
        new ArrayList<>(List.of(JSON, "avro", "avro-confluent", "protobuf", "raw"));
    if (mode != Mode.UPSERTS && !formatKey.equals(KEY_FORMAT)) {
      names.add(DEBEZIUM);
    }
    if (options.hasVariable(formatKey)) {
      throw options.createValueError(formatKey, "one of %s, without a variable".formatted(names));
    }
    String name = options.getChoice(formatKey, names.toArray(String[]::new));
    String prefix = formatKey.replace("format", name + ".");
    return switch (name) {
      case "avro" ->
          AvroFormats.parsePlainFormat(
              options, prefix, fields, listNotNullNames(formatKey.equals(KEY_FORMAT)));
      case "avro-confluent" -> AvroFormats.parseConfluentFormat(options, prefix, fields);
      case "protobuf" -> new ProtobufFormat(options, prefix, fields, store);
      case "raw" -> RawDecoder.parseFormat(options, formatKey, fields);
      case DEBEZIUM -> new DebeziumFormat(options, prefix, table);
      default -> JsonFormat.parseTopicOptions(options, formatKey.replace("format", ""), fields);
    };
  }

  private Set<String> listNotNullNames(boolean isKey) {
    return (isKey ? keyColumns : valueColumns)
        .stream()
            .filter(column -> isNotNull(table, column.name()))
            .map(column -> (isKey ? getKeyField(column) : column).name())
            .collect(Collectors.toSet());
  }

  /** At submission, checks the columns against schemas in storage. */
  public void validateColumns() {
    keyFormat.ifPresent(RecordFormat::validateColumns);
    valueFormat.validateColumns();
  }

  public List<Field> getColumns() {
    return columns;
  }

  public Optional<RecordMetadata> findMetadata(Field column) {
    return Optional.ofNullable(metadataByColumn.get(column));
  }

  /**
   * A column that both the key and the value have is read from the value, unless a tombstone needs
   * it. The format of change events decodes the JSON keys of tombstones itself.
   */
  public boolean isReadFromKey(Field column) {
    return keyColumns.contains(column)
        && (mode == Mode.UPSERTS
            || !valueColumns.contains(column)
            || (isChangeKey(column) && !hasFormat(table, KEY_FORMAT, JSON)));
  }

  public Optional<DebeziumFormat> findChangeEventFormat() {
    return valueFormat instanceof DebeziumFormat format ? Optional.of(format) : Optional.empty();
  }

  /** Returns whether a row whose {@code column} is NULL is malformed. */
  public boolean isChangeKey(Field column) {
    return mode != Mode.ROWS && table.getPrimaryKeyList().contains(column.name());
  }

  /** Returns {@code column} under its name in a record's key. */
  public Field getKeyField(Field column) {
    return new Field(column.name().substring(keyPrefix.length()), column.type());
  }

  public RecordDecoder createKeyDecoder(List<Field> readColumns) {
    return keyFormat
        .orElseThrow()
        .createDecoder(readColumns.stream().map(this::getKeyField).toList());
  }

  public RecordDecoder createValueDecoder(List<Field> readColumns) {
    return valueFormat.createDecoder(readColumns);
  }

  /** Removes all options, which may have secrets, but for the row path of JSON values. */
  public static TableDefinition retainValueRowPath(TableDefinition table) {
    String key = getValueFormatKey(table).replace("format", JsonFormat.ROW_PATH);
    return table.toBuilder()
        .clearOptions()
        .putAllOptions(Maps.filterKeys(table.getOptionsMap(), key::equals))
        .build();
  }

  /** Creates a decoder of the JSON values of a result of {@link #retainValueRowPath}. */
  public static JsonDecoder createJsonValueDecoder(TableDefinition table, List<Field> readColumns) {
    String prefix = table.containsOptions("value." + JsonFormat.ROW_PATH) ? "value." : "";
    return JsonFormat.createTopicFormat(
            TableColumns.getDeclaredColumns(table),
            prefix,
            Optional.ofNullable(table.getOptionsMap().get(prefix + JsonFormat.ROW_PATH)))
        .createDecoder(readColumns);
  }

  /** Returns whether each record's value is a JSON object that has all of {@code readColumns}. */
  public boolean hasInJsonValue(List<Field> readColumns) {
    return mode == Mode.ROWS
        && hasFormat(table, getValueFormatKey(table), JSON)
        && valueColumns.containsAll(readColumns);
  }

  public List<Field> getValueColumns() {
    return valueColumns;
  }

  public List<Field> getPrimaryKeyColumns() {
    return Arrays.stream(TableColumns.findIndexes(table, table.getPrimaryKeyList()))
        .mapToObj(columns::get)
        .toList();
  }

  /**
   * Returns the columns of the keys that a sink writes, and throws if it cannot write this layout.
   */
  public List<Field> resolveWrittenKeyColumns() {
    for (String formatKey : List.of(KEY_FORMAT, getValueFormatKey(table))) {
      if (!hasFormat(table, formatKey, JSON)) {
        throw options.createValueError(formatKey, "json, because the table is written");
      }
    }
    if (table.getMetadataKeysCount() > 0) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "Table %s has a METADATA column, so it cannot be written".formatted(table.getName()));
    }
    List<Field> primaryKey = getPrimaryKeyColumns();
    if (!primaryKey.isEmpty()
        && !keyColumns.isEmpty()
        && !Set.copyOf(keyColumns).equals(Set.copyOf(primaryKey))) {
      throw options.createValueError(
          KEY_FIELDS,
          "the PRIMARY KEY %s, because the table is written".formatted(table.getPrimaryKeyList()));
    }
    return keyColumns.isEmpty() ? primaryKey : keyColumns;
  }
}
