package dev.keelson.connectors.delta.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.file.metadata.ColumnMapping;
import dev.keelson.connectors.file.metadata.DataFile;
import dev.keelson.connectors.file.metadata.FileListing;
import dev.keelson.formats.io.ObjectLookup;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Some files of one version of a Delta table.
 *
 * @param storedColumns {@code columns} with the names that the files and the log use
 */
public record DeltaListing(
    ObjectStore store,
    String tableUri,
    List<Field> columns,
    List<Field> storedColumns,
    List<AddedFile> files)
    implements FileListing {
  /** Returns the latest version, after checking that it has {@code declaredColumns}. */
  public static DeltaListing readLatestVersion(
      ObjectStore store, DeltaLog log, List<Field> declaredColumns) {
    DeltaSnapshot snapshot = log.refreshSnapshot();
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
        snapshot.getTableUri(),
        columns,
        DeltaProtocol.mapsColumns(snapshot)
            ? DeltaSchema.decodeStoredColumns(snapshot.getSchema())
            : columns,
        snapshot.getFiles());
  }

  @Override
  public List<Field> inferColumns() {
    return columns;
  }

  @Override
  public List<DataFile> listFiles(Predicate<List<PartitionValue>> partitionFilter) {
    return resolveFiles(
        files.stream().filter(file -> partitionFilter.test(getPartitionValues(file))).toList());
  }

  @Override
  public List<DataFile> sampleFiles(int count) {
    return resolveFiles(FileListing.selectSample(files, count));
  }

  private List<DataFile> resolveFiles(List<AddedFile> selected) {
    Map<String, ObjectMetadata> objects =
        ObjectLookup.getObjects(
            store,
            selected.stream().collect(Collectors.toMap(AddedFile::uri, AddedFile::getSize)),
            "Delta data file");
    ColumnMapping mapping =
        storedColumns.equals(columns)
            ? ColumnMapping.NONE
            : ColumnMapping.createMapping(columns, storedColumns);
    return selected.stream()
        .map(
            file ->
                new DataFile(
                    requireNonNull(objects.get(file.uri())),
                    getPartitionValues(file),
                    DeltaDeletionVectors.findVector(tableUri, file.action()),
                    mapping))
        .toList();
  }

  private List<PartitionValue> getPartitionValues(AddedFile file) {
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
