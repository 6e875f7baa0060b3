package dev.keelson.connectors.delta.metadata;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.file.metadata.ColumnMapping;
import dev.keelson.connectors.file.metadata.DataFile;
import dev.keelson.connectors.file.metadata.FileListing;
import dev.keelson.connectors.file.metadata.FileSample;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.formats.RangeFilter;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.storage.ObjectStore;
import java.util.List;
import java.util.function.Consumer;

/**
 * The files of one version of a Delta table.
 *
 * @param storedColumns {@code columns} with the names that the files and the log use
 */
public record DeltaListing(
    ObjectStore store, DeltaSnapshot snapshot, List<Field> columns, List<Field> storedColumns)
    implements FileListing {
  /** Returns the files of {@code snapshot}, which must have {@code declaredColumns}. */
  public static DeltaListing createListing(
      ObjectStore store, DeltaSnapshot snapshot, List<Field> declaredColumns) {
    if (!snapshot.exists()) {
      throw new KeelsonException(
          ErrorCode.PATH_NOT_FOUND,
          "Delta table %s does not exist: it has no _delta_log".formatted(snapshot.getTableUri()));
    }
    DeltaProtocol.checkReadable(snapshot);
    List<Field> columns = DeltaSchema.decodeColumns(snapshot.getSchema());
    for (Field column : columns) {
      // Writers disagree on the text of a binary partition value.
      if (column.type().kind() == TypeKind.VARBINARY
          && snapshot.getPartitionColumnNames().contains(column.name())) {
        throw DeltaProtocol.createFeatureError(
            snapshot.getTableUri(), "read", List.of("binary partition column " + column.name()));
      }
    }
    for (Field declared : declaredColumns) {
      if (columns.stream().noneMatch(column -> column.name().equalsIgnoreCase(declared.name()))) {
        throw new KeelsonException(
            ErrorCode.SCHEMA_MISMATCH,
            "Delta table %s has no column %s; it has %s"
                .formatted(
                    snapshot.getTableUri(),
                    declared.name(),
                    columns.stream().map(Field::name).toList()));
      }
    }
    return new DeltaListing(
        store,
        snapshot,
        columns,
        DeltaProtocol.mapsColumns(snapshot)
            ? DeltaSchema.decodeStoredColumns(snapshot.getSchema())
            : columns);
  }

  @Override
  public List<Field> inferColumns() {
    return columns;
  }

  @Override
  public List<DataFile> resolveFiles(List<FileSplit> files) {
    return DeltaFileList.resolveFiles(store, files);
  }

  @Override
  public List<DataFile> sampleFiles(int count) {
    FileSample sample = new FileSample();
    forEachFile(_ -> true, sample::addFile);
    return new DeltaFileList(store, columns, sample.listFiles()).sampleFiles(count);
  }

  @Override
  public void forEachFile(RangeFilter filter, Consumer<FileSplit> output) {
    ColumnMapping mapping =
        storedColumns.equals(columns)
            ? ColumnMapping.NONE
            : ColumnMapping.createMapping(columns, storedColumns);
    snapshot
        .getFiles()
        .forEachFile(
            file -> {
              List<PartitionValue> partitionValues = getPartitionValues(file);
              if (PartitionPaths.canMatch(partitionValues, filter)) {
                FileSplit.Builder split =
                    FileSplit.newBuilder()
                        .setUri(file.uri())
                        .setLength(file.getSize())
                        .addAllPartitionValues(partitionValues)
                        .putAllStoredNames(mapping.storedNamesByPath());
                DeltaDeletionVectors.findVector(snapshot.getTableUri(), file.action())
                    .ifPresent(split::setDeletionVector);
                output.accept(split.build());
              }
            });
  }

  private List<PartitionValue> getPartitionValues(FileAction file) {
    List<String> storedNames = Lists.transform(storedColumns, Field::name);
    return file.getPartitionValues().stream()
        .map(
            value -> {
              int index = storedNames.indexOf(value.getColumn());
              return index < 0
                  ? value
                  : value.toBuilder().setColumn(columns.get(index).name()).build();
            })
        .toList();
  }
}
