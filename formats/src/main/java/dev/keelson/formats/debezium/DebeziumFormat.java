package dev.keelson.formats.debezium;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.formats.DeclaredFields;
import dev.keelson.formats.RecordDecoder;
import dev.keelson.formats.RecordFormat;
import dev.keelson.formats.json.FieldEncoding;
import dev.keelson.formats.text.TextValues;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableOptions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The format {@code debezium-json}. Its rows are the changes of a {@link Changelog}. */
public final class DebeziumFormat implements RecordFormat {
  /** The keys of the METADATA columns that the records supply, with their types. */
  public static final ImmutableMap<String, DataType> METADATA_TYPES =
      ImmutableMap.of(
          "value.source.timestamp", DataType.TIMESTAMP_TZ,
          "value.ingestion-timestamp", DataType.TIMESTAMP_TZ,
          "value.source.database", DataType.VARCHAR,
          "value.source.schema", DataType.VARCHAR,
          "value.source.table", DataType.VARCHAR);

  static final String DECIMAL_MODE = "decimal-handling-mode";
  static final String TIME_UNIT = "timestamp-unit";
  static final String POSITION_FIELDS = "position-fields";
  public static final String BINARY_MODE = "binary-handling-mode";
  public static final String REPLACED_NULLS = "replace-null-with-default";
  public static final String TOMBSTONES = "tombstones";
  public static final String AMBIGUOUS_CHANGES = "ambiguous-changes";

  private static final ImmutableMap<String, TimeUnit> UNITS_BY_NAME =
      ImmutableMap.of(
          "ms", TimeUnit.MILLISECONDS, "us", TimeUnit.MICROSECONDS, "ns", TimeUnit.NANOSECONDS);

  private final TableDefinition table;
  private final DeclaredFields declaredColumns;
  private final String optionPrefix;
  private final Optional<Boolean> includesSchema;
  private final Optional<String> decimalMode;
  private final List<String> positionFields;
  private final boolean ignoresTombstones;
  private final boolean appliesAmbiguousChanges;
  private final Optional<String> binaryMode;
  private final boolean knowsReplacementOfNulls;

  /** The empty name stands for all other columns. */
  private final Map<String, TimeUnit> unitsByColumn = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** The keys of the options start with {@code optionPrefix}. */
  public DebeziumFormat(TableOptions options, String optionPrefix, TableDefinition table) {
    this.table = table;
    declaredColumns = new DeclaredFields(TypeCodec.decodeFields(table.getColumnsList()), options);
    this.optionPrefix = optionPrefix;
    includesSchema = options.findBoolean(optionPrefix + "schema-include");
    options.getChoice(optionPrefix + "timestamp-format.standard", "SQL", "ISO-8601");
    decimalMode =
        options
            .findString(optionPrefix + DECIMAL_MODE)
            .map(
                _ -> options.getChoice(optionPrefix + DECIMAL_MODE, "precise", "string", "double"));
    ignoresTombstones =
        options.getChoice(optionPrefix + TOMBSTONES, "apply", "ignore").equals("ignore");
    appliesAmbiguousChanges =
        options.getChoice(optionPrefix + AMBIGUOUS_CHANGES, "fail", "apply").equals("apply");
    knowsReplacementOfNulls =
        options.findBoolean(optionPrefix + REPLACED_NULLS).isPresent()
            || options.acceptsAmbiguousRecords();
    binaryMode =
        options
            .findString(optionPrefix + BINARY_MODE)
            .map(_ -> options.getChoice(optionPrefix + BINARY_MODE, "bytes", "base64", "hex"));
    positionFields =
        Splitter.on(';')
            .trimResults()
            .omitEmptyStrings()
            .splitToList(options.findString(optionPrefix + POSITION_FIELDS).orElse("lsn"));
    for (String entry :
        Splitter.on(';')
            .omitEmptyStrings()
            .split(options.findString(optionPrefix + TIME_UNIT).orElse(""))) {
      String column = entry.substring(0, Math.max(0, entry.lastIndexOf(':'))).strip();
      TimeUnit unit = UNITS_BY_NAME.get(entry.substring(entry.lastIndexOf(':') + 1).strip());
      if (unit == null
          || (!column.isEmpty()
              && table.getColumnsList().stream()
                  .noneMatch(declared -> declared.getName().equalsIgnoreCase(column)))) {
        throw options.createValueError(
            optionPrefix + TIME_UNIT,
            "ms, us or ns, also for single columns, as in 'us;created_at:ms'");
      }
      unitsByColumn.put(column, unit);
    }
  }

  @Override
  public RecordDecoder createDecoder(List<Field> columns) {
    return new DebeziumDecoder(this, table, columns);
  }

  /** Returns whether the user declares that each tombstone follows its deletion. */
  public boolean ignoresTombstones() {
    return ignoresTombstones;
  }

  /** Names the options with which a job continues at a tombstone whose key it cannot decode. */
  public String describeTombstoneRemedy() {
    return "Declare the record key with 'key.format' and 'key.fields', or set '%s%s' = 'ignore' if the topic is not compacted"
        .formatted(optionPrefix, TOMBSTONES);
  }

  boolean appliesAmbiguousChanges() {
    return appliesAmbiguousChanges;
  }

  /** Returns the connector's {@code binary.handling.mode}, if the user has declared it. */
  Optional<String> findBinaryMode() {
    return binaryMode;
  }

  DeclaredFields getDeclaredColumns() {
    return declaredColumns;
  }

  String getOptionPrefix() {
    return optionPrefix;
  }

  /** Returns the members of {@code source} that order the changes, most significant first. */
  List<String> getPositionFields() {
    return positionFields;
  }

  /** Throws if the options exclude a record with, or without, a schema. */
  void checkSchemaPresence(boolean hasSchema) {
    if (includesSchema.orElse(hasSchema) != hasSchema) {
      throw TextValues.createRecordError(
          "the record has %s schema, but '%sschema-include' is %s"
              .formatted(hasSchema ? "a" : "no", optionPrefix, !hasSchema));
    }
  }

  /**
   * Throws if {@code column}, which has {@code schema}, may have its default in place of NULL. A
   * dead letter would drop every record.
   */
  void checkDefault(Field column, JsonNode schema) {
    if (!knowsReplacementOfNulls
        && schema.path("optional").asBoolean()
        && schema.hasNonNull("default")) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Column %s of table %s is optional and has a default, which Kafka Connect writes in place of NULL unless the connector has value.converter.replace.null.with.default=false. Set '%s%s' to 'false' if the topic was written with that setting, or to 'true' to read such NULLs as the default"
              .formatted(column.name(), table.getName(), optionPrefix, REPLACED_NULLS));
    }
  }

  /** Returns the encoding of {@code column} in records without a schema. */
  FieldEncoding getDeclaredEncoding(Field column) {
    DataType type = column.type();
    FieldEncoding.DecimalForm form = FieldEncoding.DecimalForm.UNKNOWN;
    if (decimalMode.isPresent() && !decimalMode.get().equals("precise")) {
      form = FieldEncoding.DecimalForm.DIGITS;
    } else if (decimalMode.isPresent() && type.kind() == TypeKind.DECIMAL) {
      form = FieldEncoding.DecimalForm.BASE64;
    }
    return new FieldEncoding(
        type.kind() == TypeKind.DATE
            ? TimeUnit.DAYS
            : unitsByColumn.get(unitsByColumn.containsKey(column.name()) ? column.name() : ""),
        form,
        type.scale(),
        "",
        "",
        type.kind() == TypeKind.ARRAY
            ? getDeclaredEncoding(new Field(column.name(), type.fields().getFirst().type()))
            : null);
  }
}
