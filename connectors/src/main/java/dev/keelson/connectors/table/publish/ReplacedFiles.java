package dev.keelson.connectors.table.publish;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.metadata.FingerprintMap;
import dev.keelson.formats.RangeFilter;
import dev.keelson.formats.RowKeys;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.protocol.plan.ReadSet;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.SinkModes;
import dev.keelson.spi.publish.SinkCommit;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The live files that one commit removes by its mode, at the version of the log's snapshot. */
final class ReplacedFiles implements AutoCloseable {
  private final TableTarget target;
  private final TableSnapshot snapshot;
  private final Mode mode;
  private final List<Field> partitionColumns;
  private final boolean replacesPartitions;
  private final FingerprintMap writtenPartitions;
  private final CorrectedFiles correctedFiles;
  private final ConflictDetector conflicts;

  ReplacedFiles(TableTarget target, TableLog log, Mode mode) {
    this.target = target;
    this.mode = mode;
    snapshot = log.getSnapshot();
    partitionColumns = target.layout().getPartitionColumns();
    replacesPartitions = mode == Mode.OVERWRITE && !partitionColumns.isEmpty();
    writtenPartitions = new FingerprintMap(target.context().createMemoryReservation(), 0);
    correctedFiles = new CorrectedFiles(target);
    conflicts = new ConflictDetector(target, log, this::isWrittenBlindly, correctedFiles);
  }

  /** Finds the files for {@code commit}, and throws if removing them would give a wrong result. */
  void planRemovals(SinkCommit commit) {
    if (replacesPartitions) {
      for (StagedFile file : StagedFiles.parseFiles(commit.pendingWrites())) {
        writtenPartitions.addKey(computePartitionKey(file.getPartitionValuesList()));
      }
    }
    if (mode == Mode.ROW_CHANGES) {
      correctedFiles.addRemovals(commit);
    }
    conflicts.checkConflicts();
  }

  /**
   * Refuses an overwrite that writes values of its table back and leaves a scanned partition
   * unwritten. That partition would keep the rows that the query may be meant to erase.
   */
  void checkUnwrittenPartitions() {
    List<RangeFilter> filters =
        target.readSet().getScansList().stream()
            .filter(ReadSet.Scan::getIsFilteredCopy)
            .<RangeFilter>map(scan -> ConflictDetector.createFilter(scan).restrictToComparisons())
            .toList();
    if (!replacesPartitions || filters.isEmpty()) {
      return;
    }
    snapshot.forEachFile(
        file -> {
          if (filters.stream()
                  .anyMatch(filter -> snapshot.getCodec().canMatchPartition(file, filter))
              && !isInReplacedPartition(file)
              && !conflicts.isAppendedLater(file)) {
            throw new KeelsonException(
                ErrorCode.UNSUPPORTED,
                "The query reads partition %s of %s but writes no row to it, and INSERT OVERWRITE replaces only the partitions that it writes. To remove rows, use DELETE or INSERT INTO ... REPLACE WHERE; to keep them, compare the partition columns with literals in WHERE, or SET 'batch.overwrite.unwritten-partitions' = 'keep'"
                    .formatted(
                        PartitionPaths.formatDirectories(
                            snapshot.getCodec().getPartitionValues(file)),
                        target.getDisplayName()));
          }
        });
  }

  void forEachFile(Consumer<TableFile> output) {
    if (SinkModes.replacesRows(mode) || mode == Mode.ROW_CHANGES) {
      forEachLiveFile(true, output);
    }
  }

  /** Emits the live files that the commit does not remove. */
  void forEachKeptFile(Consumer<TableFile> output) {
    forEachLiveFile(false, output);
  }

  /** Returns the earlier files that the commit adds again; see {@link CorrectedFiles}. */
  List<TableFile> listRestoredFiles() {
    return correctedFiles.listRestoredFiles(snapshot);
  }

  /** See {@link CorrectedFiles#findSuccessor}. */
  Optional<TableFile> findSuccessor(TableFile removedFile) {
    return correctedFiles.findSuccessor(removedFile);
  }

  /** Returns whether the commit replaces a part of the table, whatever the keys of its rows. */
  boolean replacesPartOfTable() {
    return replacesPartitions || mode == Mode.ROW_CHANGES;
  }

  @Override
  public void close() {
    writtenPartitions.close();
    conflicts.close();
    correctedFiles.close();
  }

  private void forEachLiveFile(boolean selectsRemovedFiles, Consumer<TableFile> output) {
    snapshot.forEachFile(
        file -> {
          if (isRemoved(file) == selectsRemovedFiles) {
            output.accept(file);
          }
        });
  }

  private boolean isRemoved(TableFile file) {
    return SinkModes.replacesRows(mode)
        ? isInReplacedPartition(file) && !conflicts.isAppendedLater(file)
        : correctedFiles.isRemoved(file);
  }

  /**
   * Returns whether the commit may remove rows of the file's partition even if it has not scanned
   * it.
   */
  private boolean isWrittenBlindly(TableFile file) {
    return switch (mode) {
      case APPEND, ROW_CHANGES, COMMAND -> false;
      case CREATE, REPLACE, OVERWRITE, UPSERT -> isInReplacedPartition(file);
      case UNRECOGNIZED -> throw SinkModes.createUnknownModeError();
    };
  }

  private boolean isInReplacedPartition(TableFile file) {
    return !replacesPartitions
        || writtenPartitions.containsKey(
            computePartitionKey(snapshot.getCodec().getPartitionValues(file)));
  }

  /** Returns a form of {@code partitionValues} that does not depend on the writer. */
  private HashCode computePartitionKey(List<PartitionValue> partitionValues) {
    Column[] values =
        partitionColumns.stream()
            .map(
                column ->
                    PartitionPaths.findConstant(partitionValues, column)
                        .orElseThrow(
                            () ->
                                new KeelsonException(
                                    ErrorCode.UNSUPPORTED,
                                    "INSERT OVERWRITE replaces partitions, but %s has a file from before it was partitioned by %s; use INSERT INTO ... REPLACE WHERE"
                                        .formatted(target.getDisplayName(), column.name()))))
            .toArray(Column[]::new);
    return Hashing.murmur3_128()
        .hashBytes(
            new RowKeys(IntStream.range(0, values.length).toArray())
                .encodeKey(new RowBatch(1, values), 0)
                .toByteArray());
  }
}
