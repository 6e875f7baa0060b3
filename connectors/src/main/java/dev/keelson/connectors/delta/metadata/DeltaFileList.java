package dev.keelson.connectors.delta.metadata;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.Field;
import dev.keelson.connectors.file.metadata.DataFile;
import dev.keelson.connectors.file.metadata.FileListing;
import dev.keelson.formats.io.ObjectLookup;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Some files of a Delta table. The log has no object versions, so listing them asks the store. */
public record DeltaFileList(ObjectStore store, List<Field> columns, List<FileSplit> files)
    implements FileListing {
  @Override
  public List<Field> inferColumns() {
    return columns;
  }

  @Override
  public List<DataFile> sampleFiles(int count) {
    return resolveFiles(store, FileListing.selectSample(files, count));
  }

  @Override
  public List<DataFile> listFiles(Predicate<List<PartitionValue>> partitionFilter) {
    return resolveFiles(
        store,
        files.stream()
            .filter(file -> partitionFilter.test(file.getPartitionValuesList()))
            .toList());
  }

  static List<DataFile> resolveFiles(ObjectStore store, List<FileSplit> files) {
    Map<String, ObjectMetadata> objects =
        ObjectLookup.getObjects(
            store,
            files.stream().collect(Collectors.toMap(FileSplit::getUri, FileSplit::getLength)),
            "Delta data file");
    return files.stream()
        .map(
            file ->
                file.toBuilder().setVersion(requireNonNull(objects.get(file.getUri())).version()))
        .map(file -> DataFile.ofSplit(file.build()))
        .toList();
  }
}
