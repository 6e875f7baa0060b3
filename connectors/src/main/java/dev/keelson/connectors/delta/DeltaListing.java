package dev.keelson.connectors.delta;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.DataFile;
import dev.keelson.connectors.file.FileListing;
import dev.keelson.connectors.io.ParallelRequests;
import dev.keelson.connectors.proto.PartitionValue;
import dev.keelson.storage.ObjectStore;
import java.util.List;
import java.util.function.Predicate;

/** Some files of one version of a Delta table. */
record DeltaListing(ObjectStore store, List<Field> columns, List<AddedFile> files)
    implements FileListing {
  /** Returns the latest version, after checking that it has {@code declaredColumns}. */
  static DeltaListing readLatestVersion(
      ObjectStore store, DeltaLog log, List<Field> declaredColumns) {
    DeltaSnapshot snapshot = log.refreshSnapshot();
    if (!snapshot.exists()) {
      throw new KeelsonException(
          ErrorCode.PATH_NOT_FOUND,
          "Delta table %s does not exist: it has no _delta_log".formatted(snapshot.getTableUri()));
    }
    DeltaProtocol.checkReadable(snapshot);
    List<Field> columns = DeltaSchema.decodeColumns(snapshot.getSchema());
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
    return new DeltaListing(store, columns, snapshot.getFiles());
  }

  @Override
  public List<Field> inferColumns() {
    return columns;
  }

  @Override
  public List<DataFile> listFiles(Predicate<List<PartitionValue>> partitionFilter) {
    List<AddedFile> matches =
        files.stream().filter(file -> partitionFilter.test(file.getPartitionValues())).toList();
    return ParallelRequests.mapInParallel(matches, file -> file.resolveFile(store));
  }

  @Override
  public List<DataFile> sampleFiles() {
    return ParallelRequests.mapInParallel(
        FileListing.selectSample(files), file -> file.resolveFile(store));
  }
}
