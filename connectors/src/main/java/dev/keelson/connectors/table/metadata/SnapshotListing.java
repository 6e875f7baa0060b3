package dev.keelson.connectors.table.metadata;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.metadata.DataFile;
import dev.keelson.connectors.file.metadata.FileListing;
import dev.keelson.connectors.file.metadata.FileSample;
import dev.keelson.connectors.table.format.FileCodec;
import dev.keelson.connectors.table.format.TableFormat;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.formats.RangeFilter;
import dev.keelson.protocol.connector.FileSplit;
import java.util.List;
import java.util.function.Consumer;

/** The files of one version of a table. */
public record SnapshotListing(TableFormat format, TableSnapshot snapshot, List<Field> columns)
    implements FileListing {
  /** Returns the files of {@code snapshot}, which must have {@code declaredColumns}. */
  public static SnapshotListing createListing(
      TableFormat format, TableSnapshot snapshot, List<Field> declaredColumns) {
    snapshot.checkReadable();
    List<Field> columns = snapshot.getSchema().getFields();
    for (Field declared : declaredColumns) {
      if (columns.stream().noneMatch(column -> column.name().equalsIgnoreCase(declared.name()))) {
        throw new KeelsonException(
            ErrorCode.SCHEMA_MISMATCH,
            "%s has no column %s; it has %s"
                .formatted(
                    format.getDisplayName(),
                    declared.name(),
                    columns.stream().map(Field::name).toList()));
      }
    }
    return new SnapshotListing(format, snapshot, columns);
  }

  @Override
  public List<Field> inferColumns() {
    return columns;
  }

  @Override
  public List<DataFile> resolveFiles(List<FileSplit> files) {
    return TableFileList.resolveFiles(format, files);
  }

  @Override
  public List<DataFile> sampleFiles(int count) {
    FileSample sample = new FileSample();
    forEachFile(_ -> true, sample::addFile);
    return new TableFileList(format, columns, sample.listFiles()).sampleFiles(count);
  }

  @Override
  public void forEachFile(RangeFilter filter, Consumer<FileSplit> output) {
    FileCodec codec = snapshot.getCodec();
    snapshot.forEachMatchingFile(filter, file -> output.accept(codec.describeFile(file)));
  }
}
