package dev.keelson.connectors.table.metadata;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.Field;
import dev.keelson.connectors.file.metadata.DataFile;
import dev.keelson.connectors.file.metadata.FileListing;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.connectors.table.format.TableFormat;
import dev.keelson.formats.RangeFilter;
import dev.keelson.formats.io.ObjectLookup;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.storage.ObjectMetadata;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Some files of a table. The log has no object versions, so listing them asks the store. */
public record TableFileList(TableFormat format, List<Field> columns, List<FileSplit> files)
    implements FileListing {
  @Override
  public List<Field> inferColumns() {
    return columns;
  }

  @Override
  public List<DataFile> sampleFiles(int count) {
    return resolveFiles(format, FileListing.selectSample(files, count));
  }

  @Override
  public void forEachFile(RangeFilter filter, Consumer<FileSplit> output) {
    files.stream()
        .filter(file -> PartitionPaths.canMatch(file.getPartitionValuesList(), filter))
        .forEach(output);
  }

  @Override
  public List<DataFile> resolveFiles(List<FileSplit> selectedFiles) {
    return resolveFiles(format, selectedFiles);
  }

  public static List<DataFile> resolveFiles(TableFormat format, List<FileSplit> files) {
    Map<String, ObjectMetadata> objects =
        ObjectLookup.getObjects(
            format.getStore(),
            files.stream()
                .collect(Collectors.toMap(FileSplit::getUri, FileSplit::getLength, Math::max)),
            format.getTerms().formatName() + " data file");
    return files.stream()
        .map(
            file ->
                file.toBuilder().setVersion(requireNonNull(objects.get(file.getUri())).version()))
        .map(file -> DataFile.ofSplit(file.build()))
        .toList();
  }
}
