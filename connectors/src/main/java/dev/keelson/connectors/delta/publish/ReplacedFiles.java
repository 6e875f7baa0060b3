package dev.keelson.connectors.delta.publish;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.DeltaLog;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.connectors.delta.metadata.FingerprintMap;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.formats.RangeFilter;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.protocol.plan.ReadSet;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.SinkModes;
import dev.keelson.spi.publish.SinkCommit;
import java.util.List;
import java.util.function.Consumer;

/** The live files that one commit removes by its mode, at the version of the log's snapshot. */
final class ReplacedFiles implements AutoCloseable {
  private final DeltaTarget target;
  private final DeltaSnapshot snapshot;
  private final Mode mode;
  private final List<Field> partitionColumns;
  private final boolean replacesPartitions;
  private final FingerprintMap writtenPartitions;
  private final ConflictDetector conflicts;

  ReplacedFiles(DeltaTarget target, DeltaLog log, Mode mode) {
    this.target = target;
    this.mode = mode;
    snapshot = log.getSnapshot();
    partitionColumns = target.layout().getPartitionColumns();
    replacesPartitions = mode == Mode.OVERWRITE && !partitionColumns.isEmpty();
    writtenPartitions = new FingerprintMap(target.context().createMemoryReservation(), 0);
    conflicts =
        new ConflictDetector(
            target, log, file -> mode != Mode.APPEND && isInReplacedPartition(file));
  }

  /** Finds the files for {@code commit}, and throws if removing them would give a wrong result. */
  void planRemovals(SinkCommit commit) {
    if (replacesPartitions) {
      for (StagedFile file : StagedFiles.parseFiles(commit.pendingWrites())) {
        writtenPartitions.addKey(
            FileAction.ofStagedFile(target.tableUri(), file, true)
                .getPartitionKey(partitionColumns));
      }
    }
    conflicts.checkConflicts();
  }

  /**
   * An overwrite replaces only the partitions that it writes. If the query filters the table's own
   * rows and leaves none of a partition, the rows that it was meant to erase would stay, so this
   * refuses it.
   */
  void checkEmptiedPartitions() {
    List<RangeFilter> filters =
        target.readSet().getScansList().stream()
            .filter(ReadSet.Scan::getIsFilteredCopy)
            .map(ConflictDetector::createFilter)
            .toList();
    if (!replacesPartitions || filters.isEmpty()) {
      return;
    }
    snapshot
        .getFiles()
        .forEachFile(
            file -> {
              if (filters.stream()
                      .anyMatch(
                          filter -> PartitionPaths.canMatch(file.getPartitionValues(), filter))
                  && !isInReplacedPartition(file)
                  && !conflicts.isAppendedLater(file)) {
                throw new KeelsonException(
                    ErrorCode.UNSUPPORTED,
                    "The query filters out every row of partition %s of %s, but INSERT OVERWRITE replaces only the partitions that it writes. To erase these rows, use CREATE OR REPLACE TABLE ... PARTITIONED BY ... AS; to keep them, exclude the partition in WHERE, or SET 'batch.overwrite.unwritten-partitions' = 'keep'"
                        .formatted(
                            PartitionPaths.formatDirectories(file.getPartitionValues()),
                            target.getDisplayName()));
              }
            });
  }

  void forEachFile(Consumer<FileAction> output) {
    if (SinkModes.replacesRows(mode)) {
      snapshot
          .getFiles()
          .forEachFile(
              file -> {
                if (isInReplacedPartition(file) && !conflicts.isAppendedLater(file)) {
                  output.accept(file);
                }
              });
    }
  }

  @Override
  public void close() {
    writtenPartitions.close();
    conflicts.close();
  }

  private boolean isInReplacedPartition(FileAction file) {
    return !replacesPartitions
        || writtenPartitions.containsKey(file.getPartitionKey(partitionColumns));
  }
}
