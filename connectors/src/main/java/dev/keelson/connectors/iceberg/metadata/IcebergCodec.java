package dev.keelson.connectors.iceberg.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.file.metadata.ConditionFilter;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.connectors.table.format.FileCodec;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.formats.RangeFilter;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.connector.EqualityDeletes;
import dev.keelson.protocol.connector.FieldIdMapping;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.protocol.connector.TableWriteFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Projections;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Interprets the files of every partition specification of a table by one of its schemas. */
final class IcebergCodec implements FileCodec {
  private final org.apache.iceberg.TableMetadata table;
  private final Schema schema;
  private final IcebergTypes types;
  private final Supplier<StagedFileConverter> converter;

  /** Has only the names in files without ids. */
  private final FieldIdMapping nameMapping;

  /** All splits share this instance. */
  private final FieldIdMapping fieldIds;

  IcebergCodec(IcebergTypes types, org.apache.iceberg.TableMetadata table, Schema schema) {
    this.types = types;
    this.table = table;
    this.schema = schema;
    converter = Suppliers.memoize(() -> new StagedFileConverter(types, table));
    FieldIdMapping.Builder mapping = FieldIdMapping.newBuilder();
    if (table.properties().get(TableProperties.DEFAULT_NAME_MAPPING) instanceof String json) {
      addStoredNames(
          -1,
          IcebergErrors.parseFile(
                  table.metadataFileLocation(), () -> NameMappingParser.fromJson(json))
              .asMappedFields(),
          mapping);
    }
    nameMapping = mapping.build();
    schema.columns().forEach(column -> addEntries(column, mapping));
    fieldIds = mapping.build();
  }

  private static void addStoredNames(
      int parentId, MappedFields fields, FieldIdMapping.Builder mapping) {
    for (MappedField field : fields.fields()) {
      if (field.id() instanceof Integer id) {
        field
            .names()
            .forEach(
                name ->
                    mapping.addStoredNamesBuilder().setParentId(parentId).setName(name).setId(id));
        if (field.nestedMapping() != null) {
          addStoredNames(id, field.nestedMapping(), mapping);
        }
      }
    }
  }

  private void addEntries(Types.NestedField field, FieldIdMapping.Builder mapping) {
    mapping.addEntries(createEntry(field, field.initialDefault()));
    IcebergTypes.listChildren(field.type()).forEach(child -> addEntries(child, mapping));
  }

  private FieldIdMapping.Entry.Builder createEntry(
      Types.NestedField field, @Nullable Object defaultValue) {
    FieldIdMapping.Entry.Builder entry =
        FieldIdMapping.Entry.newBuilder().setId(field.fieldId()).setName(field.name());
    if (defaultValue != null) {
      DataType type = types.convertField(field).type();
      entry
          .setDefaultType(TypeCodec.encodeType(type))
          .setDefaultText(
              requireNonNull(IcebergTypes.formatValue(field.type(), type, defaultValue)));
    }
    return entry;
  }

  /** Returns the library's form of {@code filter}, which may match more rows. */
  Expression convertFilter(RangeFilter filter) {
    return filter instanceof ConditionFilter conditions
        ? new FilterConverter(types, schema, table.schema(), conditions.columns())
            .convertConjunction(conditions.conditions())
        : Expressions.alwaysTrue();
  }

  /** Describes the key columns with {@code ids} in {@code data}. They may have been dropped. */
  EqualityDeletes.Builder describeKey(Set<Integer> ids, DataFile data) {
    FieldIdMapping.Builder mapping = nameMapping.toBuilder();
    List<Field> columns = new ArrayList<>();
    for (int id : ids) {
      // The latest schema with the column has its widest type.
      Types.NestedField field =
          Stream.concat(Stream.of(table.schema()), table.schemas().reversed().stream())
              .map(version -> version.asStruct().field(id))
              .filter(Objects::nonNull)
              .filter(column -> column.type().isPrimitiveType())
              .findFirst()
              .orElseThrow(
                  () ->
                      IcebergErrors.createFeatureError(
                          types.tableName(),
                          "equality deletes by field %d, which is no top-level column of a primitive type"
                              .formatted(id)));
      int partitionIndex =
          Iterables.indexOf(
              getSpec(data).fields(),
              part -> part.transform().isIdentity() && part.sourceId() == id);
      // A dropped column and a later one can have the same name.
      String name = field.name() + "#" + id;
      mapping.addEntries(
          createEntry(
                  field,
                  partitionIndex < 0
                      ? field.initialDefault()
                      : data.partition().get(partitionIndex, Object.class))
              .setName(name));
      columns.add(new Field(name, types.convertField(field).type()));
    }
    return EqualityDeletes.newBuilder()
        .addAllColumns(TypeCodec.encodeFields(columns))
        .setFieldIds(mapping);
  }

  /** Returns one value, which stands for the specification and all its fields. */
  List<PartitionValue> describePartition(DataFile data) {
    PartitionSpec spec = getSpec(data);
    return spec.isUnpartitioned()
        ? List.of()
        : List.of(
            PartitionPaths.createValue(
                "spec-" + spec.specId(), spec.partitionToPath(data.partition())));
  }

  @Override
  public List<PartitionValue> getPartitionValues(TableFile file) {
    DataFile data = ((IcebergFile) file).data();
    List<PartitionField> fields = getSpec(data).fields();
    List<PartitionValue> values = new ArrayList<>();
    for (int index = 0; index < fields.size(); index++) {
      Types.NestedField column = schema.asStruct().field(fields.get(index).sourceId());
      if (column != null && fields.get(index).transform().isIdentity()) {
        values.add(
            PartitionPaths.createValue(
                column.name(),
                IcebergTypes.formatValue(
                    column.type(),
                    types.convertField(column).type(),
                    data.partition().get(index, Object.class))));
      }
    }
    return values;
  }

  @Override
  public FileSplit describeFile(TableFile file) {
    FileSplit.Builder split =
        FileSplit.newBuilder()
            .setUri(file.getUri())
            .setLength(file.getSize())
            .addAllPartitionValues(getPartitionValues(file))
            .setFieldIds(fieldIds);
    file.findDeletionVector().ifPresent(split::setDeletionVector);
    return split.build();
  }

  @Override
  public FileSplit describeFile(StagedFile file) {
    return describeFile(convertStagedFile(file));
  }

  @Override
  public TableFile convertStagedFile(StagedFile file) {
    return new IcebergFile(
        this, converter.get().convertFile(file), List.of(), Long.MAX_VALUE, true, true);
  }

  TableWriteFormat createWriteFormat() {
    return converter.get().createWriteFormat();
  }

  @Override
  public boolean canMatchPartition(TableFile file, RangeFilter filter) {
    DataFile data = ((IcebergFile) file).data();
    PartitionSpec spec = getSpec(data);
    return new Evaluator(
                spec.partitionType(), Projections.inclusive(spec).project(convertFilter(filter)))
            .eval(data.partition())
        && PartitionPaths.canMatch(getPartitionValues(file), filter);
  }

  /** A listed file has no statistics. {@link IcebergSnapshot#forEachMatchingFile} uses them. */
  @Override
  public boolean canMatch(TableFile file, RangeFilter filter) {
    return canMatchPartition(file, filter);
  }

  private PartitionSpec getSpec(DataFile data) {
    return table.spec(data.specId());
  }
}
