package dev.keelson.connectors.delta.metadata;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.file.metadata.DataFile;
import dev.keelson.connectors.file.metadata.FileListing;
import dev.keelson.connectors.file.metadata.FileSample;
import dev.keelson.formats.RangeFilter;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.storage.ObjectStore;
import java.util.List;
import java.util.function.Consumer;

/** The files of one version of a Delta table. */
public record DeltaListing(ObjectStore store, DeltaSnapshot snapshot, List<Field> columns)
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
    return new DeltaListing(store, snapshot, columns);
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
    FileActionCodec codec = snapshot.getCodec();
    snapshot
        .getFiles()
        .forEachFile(
            file -> {
              if (codec.canMatch(file, filter)) {
                output.accept(codec.describeFile(file));
              }
            });
  }
}
