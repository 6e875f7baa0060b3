package dev.keelson.connectors.iceberg.metadata;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.iceberg.write.IcebergValues;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.PartitionTransform;
import dev.keelson.protocol.plan.TableCommand;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableOptions;
import dev.keelson.storage.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;
import org.apache.iceberg.util.PropertyUtil;

/**
 * Converts between the clauses of CREATE TABLE and ALTER TABLE and the metadata of table {@code
 * tableName}.
 */
public record IcebergSchemas(String tableName) {
  /**
   * Has field ids. The schema's identifier fields would not do, because no engine enforces them.
   */
  private static final String PRIMARY_KEY = IcebergMarkers.PREFIX + "primary-key";

  private static final String COMMENT = "comment";

  /** A path would let a user write wherever the nodes can. */
  private static final Pattern REFUSED_PROPERTY =
      Pattern.compile("keelson\\..*|encryption\\..*|(.*\\.)?(path|location|connector)");

  private static final Pattern TRANSFORM = Pattern.compile("(\\w+)(?:\\[(\\d+)])?");

  public void checkProperties(Map<String, String> properties) {
    properties.forEach(
        (key, value) -> {
          boolean isVersion = key.equals(TableProperties.FORMAT_VERSION);
          if (isVersion
              ? !value.matches("[23]")
              : REFUSED_PROPERTY.matcher(key).matches()
                  || TableProperties.RESERVED_PROPERTIES.contains(key)) {
            throw new KeelsonException(
                ErrorCode.INVALID_OPTION,
                "Cannot set the property '%s' of Iceberg table %s%s"
                    .formatted(
                        key,
                        tableName,
                        isVersion ? " to '%s'; expected 2 or 3".formatted(value) : ""));
          }
          if (value.contains(TableOptions.VARIABLE_PREFIX)) {
            throw new KeelsonException(
                ErrorCode.INVALID_OPTION,
                "The property '%s' of Iceberg table %s is stored as plain text, so it cannot read an environment variable"
                    .formatted(key, tableName));
          }
        });
  }

  /** Returns the partitioning of {@code table}, together with its schema. */
  public PartitionSpec defineSpec(TableDefinition table) {
    if (table.getMaxLengthsCount() > 0 || !table.getWatermarkColumn().isEmpty()) {
      throw createLengthError();
    }
    AtomicInteger lastId = new AtomicInteger();
    List<Types.NestedField> columns = new ArrayList<>();
    for (Field column : TypeCodec.decodeFields(table.getColumnsList())) {
      columns.add(
          Types.NestedField.builder()
              .withId(lastId.incrementAndGet())
              .withName(column.name())
              .ofType(IcebergValues.convertType(column, lastId::incrementAndGet))
              .isOptional(!table.getNotNullColumnsList().contains(column.name()))
              .withDoc(table.getColumnCommentsMap().get(column.name()))
              .build());
    }
    return callLibrary(() -> buildSpec(new Schema(columns), table));
  }

  private KeelsonException createLengthError() {
    return new KeelsonException(
        ErrorCode.UNSUPPORTED,
        "Iceberg table %s cannot store a column's length or a WATERMARK; use VARCHAR or VARBINARY without a length"
            .formatted(tableName));
  }

  private PartitionSpec buildSpec(Schema schema, TableDefinition table) {
    PartitionSpec.Builder spec = PartitionSpec.builderFor(schema).caseSensitive(false);
    if (table.getPartitionTransformsCount() == 0) {
      table.getPartitionColumnsList().forEach(spec::identity);
    }
    for (PartitionTransform field : table.getPartitionTransformsList()) {
      Matcher transform = TRANSFORM.matcher(field.getTransform());
      Preconditions.checkArgument(
          transform.matches(), "Invalid transform %s", field.getTransform());
      String column = field.getColumn();
      var _ =
          switch (transform.group(1)) {
            case "identity" -> spec.identity(column);
            case "year" -> spec.year(column);
            case "month" -> spec.month(column);
            case "day" -> spec.day(column);
            case "hour" -> spec.hour(column);
            case "bucket" -> spec.bucket(column, Integer.parseInt(transform.group(2)));
            case "truncate" -> spec.truncate(column, Integer.parseInt(transform.group(2)));
            default ->
                throw new IllegalArgumentException("Unknown transform " + field.getTransform());
          };
    }
    return spec.build();
  }

  public List<FieldDescriptor> encodeColumns(Schema schema) {
    IcebergTypes types = new IcebergTypes(tableName);
    types.checkNames(schema.columns());
    return TypeCodec.encodeFields(schema.columns().stream().map(types::convertField).toList());
  }

  /**
   * Returns {@code staged}, which a catalog has derived from {@code table}, with its key and
   * comment.
   */
  TableMetadata completeCreation(TableMetadata staged, TableDefinition table) {
    return setProperties(staged, table, Map.of());
  }

  /**
   * Returns {@code base} with the schema and the partitioning of {@code table}. Unlike the
   * library's replacement it keeps the main branch, on which fencing relies. Only a column with the
   * same name and type keeps its id, because earlier partition specifications take their types from
   * the current schema.
   */
  TableMetadata replaceDefinition(
      TableMetadata base, TableDefinition table, Map<String, String> properties) {
    Schema declared = defineSpec(table).schema();
    return callLibrary(
        () -> {
          Schema unchanged =
              new Schema(
                  base.schema().columns().stream()
                      .filter(
                          column ->
                              declared.asStruct().field(column.name())
                                      instanceof Types.NestedField other
                                  && renumberFields(other).equals(renumberFields(column)))
                      .toList());
          AtomicInteger lastColumnId = new AtomicInteger(base.lastColumnId());
          Schema schema =
              TypeUtil.assignFreshIds(declared, unchanged, lastColumnId::incrementAndGet);
          return setProperties(
              TableMetadata.buildFrom(base)
                  .setCurrentSchema(schema, lastColumnId.get())
                  .setDefaultPartitionSpec(assignPartitionIds(buildSpec(schema, table), base))
                  .setDefaultSortOrder(SortOrder.unsorted())
                  .build(),
              table,
              properties);
        });
  }

  private static org.apache.iceberg.types.Type renumberFields(Types.NestedField column) {
    return TypeUtil.assignFreshIds(column.type(), new AtomicInteger()::incrementAndGet);
  }

  /** A partition field's id stands for one transform of one column in all specifications. */
  private static PartitionSpec assignPartitionIds(PartitionSpec spec, TableMetadata base) {
    AtomicInteger lastId = new AtomicInteger(base.lastAssignedPartitionId());
    ObjectNode json = JsonUtil.mapper().createObjectNode().put("spec-id", 0);
    ArrayNode fields = json.putArray("fields");
    for (PartitionField field : spec.fields()) {
      String transform = field.transform().toString();
      int id =
          base.specs().stream()
              .flatMap(earlier -> earlier.fields().stream())
              .filter(
                  earlier ->
                      earlier.sourceId() == field.sourceId()
                          && earlier.transform().toString().equals(transform))
              .mapToInt(PartitionField::fieldId)
              .max()
              .orElseGet(lastId::incrementAndGet);
      fields
          .addObject()
          .put("name", field.name())
          .put("transform", transform)
          .put("source-id", field.sourceId())
          .put("field-id", id);
    }
    return PartitionSpecParser.fromJson(spec.schema(), json);
  }

  private static TableMetadata setProperties(
      TableMetadata base, TableDefinition table, Map<String, String> declaredProperties) {
    Map<String, String> properties = new HashMap<>(base.properties());
    properties.putAll(declaredProperties);
    if (!table.getComment().isEmpty()) {
      properties.put(COMMENT, table.getComment());
    }
    properties.compute(
        PRIMARY_KEY,
        (_, _) ->
            Strings.emptyToNull(
                table.getPrimaryKeyList().stream()
                    .map(
                        name ->
                            Integer.toString(
                                base.schema().asStruct().caseInsensitiveField(name).fieldId()))
                    .collect(Collectors.joining(","))));
    return base.replaceProperties(properties);
  }

  /** Returns no column if another engine has dropped one of the key. */
  static List<String> getPrimaryKey(TableMetadata table, Schema schema) {
    List<String> ids =
        Splitter.on(',').omitEmptyStrings().splitToList(table.property(PRIMARY_KEY, ""));
    List<String> names =
        ids.stream()
            .flatMap(
                id ->
                    schema.columns().stream()
                        .filter(column -> id.equals(Integer.toString(column.fieldId()))))
            .map(Types.NestedField::name)
            .toList();
    return names.size() == ids.size() ? names : List.of();
  }

  TableMetadata applyCommand(TableMetadata base, TableCommand command, ObjectStore store) {
    return callLibrary(
        () -> {
          if (command.hasSetProperty()) {
            return setProperty(base, command.getSetProperty());
          }
          StagedTable staged = new StagedTable(base, store);
          UpdateSchema update = staged.openTable().updateSchema();
          switch (command.getKindCase()) {
            case ADD_COLUMN -> addColumn(base, command.getAddColumn(), update);
            case RENAME_COLUMN ->
                update.renameColumn(
                    getColumnName(base, command.getRenameColumn().getName()),
                    command.getRenameColumn().getNewName());
            case DROP_COLUMN -> dropColumn(base, command.getDropColumn(), update);
            default ->
                throw new IllegalArgumentException("Unknown command " + command.getKindCase());
          }
          update.commit();
          TableMetadata altered = staged.current();
          Preconditions.checkArgument(
              altered.schema().columns().stream()
                      .map(column -> column.name().toLowerCase(Locale.ROOT))
                      .distinct()
                      .count()
                  == altered.schema().columns().size(),
              "a column with that name already exists");
          return altered;
        });
  }

  private TableMetadata setProperty(TableMetadata base, TableCommand.SetProperty property) {
    checkProperties(Map.of(property.getKey(), property.getValue()));
    Map<String, String> properties = new HashMap<>(base.properties());
    properties.compute(
        property.getKey(), (_, _) -> property.hasValue() ? property.getValue() : null);
    PropertyUtil.validateCommitProperties(properties);
    MetricsConfig.validate(properties, base.schema());
    return base.replaceProperties(properties);
  }

  private void addColumn(TableMetadata base, TableCommand.AddColumn addition, UpdateSchema update) {
    if (addition.hasMaxLength()) {
      throw createLengthError();
    }
    Field column = TypeCodec.decodeFields(List.of(addition.getColumn())).getFirst();
    if (!addition.getIgnoresExistingColumn()
        || base.schema().asStruct().caseInsensitiveField(column.name()) == null) {
      update.addColumn(
          null,
          column.name(),
          IcebergValues.convertType(column, new AtomicInteger()::incrementAndGet),
          addition.hasComment() ? addition.getComment() : null);
    }
  }

  private static void dropColumn(
      TableMetadata base, TableCommand.DropColumn drop, UpdateSchema update) {
    if (drop.getIgnoresMissingColumn()
        && base.schema().asStruct().caseInsensitiveField(drop.getName()) == null) {
      return;
    }
    String name = getColumnName(base, drop.getName());
    int id = base.schema().asStruct().field(name).fieldId();
    Preconditions.checkArgument(
        base.schema().columns().size() > 1
            && !getPrimaryKey(base, base.schema()).contains(name)
            && base.spec().getFieldsBySourceId(id).isEmpty(),
        "column %s is in its PRIMARY KEY or its partitioning, or is its only column",
        name);
    update.deleteColumn(name);
  }

  private static String getColumnName(TableMetadata table, String name) {
    Types.NestedField column = table.schema().asStruct().caseInsensitiveField(name);
    Preconditions.checkArgument(column != null, "it has no column %s", name);
    return column.name();
  }

  /** See {@code ExternalCatalog.describeTable}. */
  public TableDefinition describeTable(TableMetadata table) {
    Schema schema = table.schema();
    TableDefinition.Builder description =
        TableDefinition.newBuilder()
            .addAllColumns(encodeColumns(schema))
            .addAllPrimaryKey(getPrimaryKey(table, schema))
            .setComment(table.property(COMMENT, ""))
            .putOptions(TableProperties.FORMAT_VERSION, Integer.toString(table.formatVersion()))
            .putAllOptions(
                Maps.filterKeys(
                    table.properties(),
                    key -> !key.equals(COMMENT) && !REFUSED_PROPERTY.matcher(key).matches()));
    for (Types.NestedField column : schema.columns()) {
      if (column.isRequired()) {
        description.addNotNullColumns(column.name());
      }
      if (column.doc() != null) {
        description.putColumnComments(column.name(), column.doc());
      }
    }
    for (PartitionField field : table.spec().fields()) {
      if (!field.transform().isVoid()
          && schema.findColumnName(field.sourceId()) instanceof String column) {
        description
            .addPartitionTransformsBuilder()
            .setColumn(column)
            .setTransform(field.transform().toString());
        if (field.transform().isIdentity()) {
          description.addPartitionColumns(column);
        }
      }
    }
    return description.build();
  }

  private <T> T callLibrary(Supplier<T> call) {
    return IcebergErrors.callLibrary(
        ErrorCode.INVALID_SQL, "Cannot define Iceberg table " + tableName, call);
  }
}
