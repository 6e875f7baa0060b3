package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.delta.statistics.FileStatistics;
import dev.keelson.connectors.delta.statistics.StatisticsEncoder;
import dev.keelson.connectors.file.metadata.ColumnMapping;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.connectors.table.format.FileCodec;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.formats.IntegerTypes;
import dev.keelson.formats.RangeFilter;
import dev.keelson.formats.ValueRange;
import dev.keelson.protocol.connector.ColumnStatistics;
import dev.keelson.protocol.connector.FieldIdMapping;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.protocol.connector.StagedFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Converts between file actions, which use the stored names of columns, and the splits and staged
 * files of jobs, which use the table's names. Thread-safe.
 */
public final class FileActionCodec implements FileCodec {
  private static final int DEFAULT_STRING_PREFIX_LENGTH = 32;

  private final String tableUri;
  private final ColumnMapping mapping;
  private final Optional<FieldIdMapping> fieldIds;
  private final Map<String, Field> storedColumnsByName =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Map<String, String> namesByStoredName = new HashMap<>();
  private final int stringPrefixLength;
  private final boolean hasNestedColumns;

  public FileActionCodec(String tableUri, DeltaMetadata metadata) {
    this.tableUri = tableUri;
    List<Field> columns = metadata.getColumns();
    List<Field> storedColumns =
        metadata.mapsColumns() ? DeltaSchema.decodeStoredColumns(metadata.schema()) : columns;
    mapping =
        storedColumns.equals(columns)
            ? ColumnMapping.NONE
            : ColumnMapping.createMapping(columns, storedColumns);
    fieldIds =
        metadata.mapsColumnsById()
            ? Optional.of(DeltaSchema.decodeFieldIds(metadata.schema()))
            : Optional.empty();
    for (int index = 0; index < columns.size(); index++) {
      storedColumnsByName.put(columns.get(index).name(), storedColumns.get(index));
      namesByStoredName.put(storedColumns.get(index).name(), columns.get(index).name());
    }
    hasNestedColumns = columns.stream().anyMatch(column -> !column.type().fields().isEmpty());
    stringPrefixLength =
        metadata
            .getProperty("delta.dataSkippingStringPrefixLength")
            .map(Ints::tryParse)
            .filter(length -> length >= 0)
            .orElse(DEFAULT_STRING_PREFIX_LENGTH);
  }

  public ColumnMapping getColumnMapping() {
    return mapping;
  }

  /** Returns the table's name of the column that files store as {@code storedName}. */
  public String getColumnName(String storedName) {
    return namesByStoredName.getOrDefault(storedName, storedName);
  }

  @Override
  public List<PartitionValue> getPartitionValues(TableFile file) {
    return renameColumns(file.getPartitionValues(), this::getColumnName);
  }

  @Override
  public FileSplit describeFile(TableFile file) {
    FileSplit.Builder split = describeFile(file.getUri(), file.getSize(), getPartitionValues(file));
    file.findDeletionVector().ifPresent(split::setDeletionVector);
    return split.build();
  }

  @Override
  public FileSplit describeFile(StagedFile file) {
    return describeFile(file.getUri(), file.getLength(), file.getPartitionValuesList()).build();
  }

  private FileSplit.Builder describeFile(
      String uri, long length, List<PartitionValue> partitionValues) {
    FileSplit.Builder split =
        FileSplit.newBuilder()
            .setUri(uri)
            .setLength(length)
            .addAllPartitionValues(partitionValues)
            .putAllStoredNames(mapping.storedNamesByPath());
    fieldIds.ifPresent(split::setFieldIds);
    return split;
  }

  @Override
  public FileAction convertStagedFile(StagedFile file) {
    StatisticsEncoder statistics = new StatisticsEncoder(file.getRowCount(), stringPrefixLength);
    for (ColumnStatistics values : file.getColumnStatisticsList()) {
      findStoredColumn(values.getColumn())
          .ifPresent(column -> statistics.addColumn(column, values));
    }
    List<PartitionValue> storedValues =
        renameColumns(
            file.getPartitionValuesList(),
            name -> findStoredColumn(name).map(Field::name).orElse(name));
    FileAction action =
        FileAction.ofStagedFile(
            tableUri,
            file.toBuilder().clearPartitionValues().addAllPartitionValues(storedValues).build(),
            true);
    ((ObjectNode) action.action()).put("stats", statistics.formatJson());
    return action;
  }

  @Override
  public boolean canMatchPartition(TableFile file, RangeFilter filter) {
    return PartitionPaths.canMatch(getPartitionValues(file), filter);
  }

  @Override
  public boolean canMatch(TableFile file, RangeFilter filter) {
    List<PartitionValue> partitionValues = getPartitionValues(file);
    Supplier<FileStatistics> statistics = Suppliers.memoize(((FileAction) file)::parseStatistics);
    return PartitionPaths.canMatch(partitionValues, filter)
        && filter.canMatch(
            column ->
                PartitionPaths.findConstant(partitionValues, column)
                    .map(ValueRange::ofConstant)
                    .orElseGet(() -> getRange(statistics.get(), column)));
  }

  private ValueRange getRange(FileStatistics statistics, Field declaredColumn) {
    DataType type = declaredColumn.type();
    return findStoredColumn(declaredColumn.name())
        .filter(
            stored ->
                stored.type().equals(type)
                    || (IntegerTypes.getBitWidth(stored.type()) > 0
                        && IntegerTypes.getBitWidth(type) > 0))
        .map(stored -> statistics.getRange(stored, hasNestedColumns))
        .orElse(ValueRange.UNKNOWN);
  }

  /**
   * Returns nothing in a table whose names differ only in letter case, in which a name is
   * ambiguous.
   */
  private Optional<Field> findStoredColumn(String name) {
    return Optional.ofNullable(storedColumnsByName.get(name))
        .filter(_ -> storedColumnsByName.size() == namesByStoredName.size());
  }

  private List<PartitionValue> renameColumns(
      List<PartitionValue> values, UnaryOperator<String> renamer) {
    return mapping.storedNamesByPath().isEmpty()
        ? values
        : values.stream()
            .map(value -> value.toBuilder().setColumn(renamer.apply(value.getColumn())).build())
            .toList();
  }
}
