package dev.keelson.connectors.table.publish;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.connectors.table.format.FileCodec;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.read.TableFileReader;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.protocol.connector.StagedFile;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Refuses a commit that replaces a part of a table and writes a primary key that the rest holds.
 */
final class DuplicateKeyCheck {
  private DuplicateKeyCheck() {}

  /** {@code keptFiles} passes each file with earlier rows that the commit keeps to its argument. */
  static void checkKeys(
      TableTarget target,
      FileCodec codec,
      Iterable<StagedFile> writtenFiles,
      Consumer<Consumer<TableFile>> keptFiles) {
    TableFileReader reader = new TableFileReader(target.format(), target.layout().columns());
    try (ChangedRowFinder finder =
        new ChangedRowFinder(
            target, codec, ChangedRowFinder.FileSearch.ofTraversal(codec, keptFiles))) {
      for (StagedFile file : writtenFiles) {
        reader.readFiles(
            List.of(codec.describeFile(file)),
            target.context().createMemoryReservation(),
            finder::addKeys);
      }
      Optional<ChangedRowFinder.ChangedFile> duplicate =
          finder.findChangedFiles().stream().findFirst();
      if (duplicate.isPresent()) {
        throw createError(target, duplicate.get().removal().file());
      }
    }
  }

  private static KeelsonException createError(TableTarget target, FileSplit file) {
    List<PartitionValue> partition = file.getPartitionValuesList();
    return new KeelsonException(
        ErrorCode.ROW_REJECTED,
        "The job writes a value of the primary key %s that %s also holds in a row that the job keeps, in %s. Use INSERT INTO, which replaces the row of each key"
            .formatted(
                target.getKeyColumnNames(),
                target.getDisplayName(),
                partition.isEmpty()
                    ? "file " + file.getUri()
                    : "partition " + PartitionPaths.formatDirectories(partition)));
  }
}
