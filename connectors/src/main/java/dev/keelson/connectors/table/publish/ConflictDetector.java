package dev.keelson.connectors.table.publish;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.metadata.ConditionFilter;
import dev.keelson.connectors.table.format.CommitSummary;
import dev.keelson.connectors.table.format.FileCodec;
import dev.keelson.connectors.table.format.FileEntry;
import dev.keelson.connectors.table.format.LogCommit;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.metadata.FingerprintMap;
import dev.keelson.connectors.table.metadata.LayoutResolver;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.ReadSet;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.SinkModes;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Checks one commit against the versions after the one that its job has read.
 *
 * <p>A job that does not read its table is serialized at its commit, and has no conflicts. One that
 * does is serialized before the concurrent blind appends, whose files it keeps. Any other change to
 * a partition that it reads or replaces is a conflict.
 */
final class ConflictDetector implements AutoCloseable {
  private final TableTarget target;
  private final TableLog log;
  private final List<ReadSet.Scan> scans;
  private final List<ConditionFilter> scanFilters;
  private final LongSummaryStatistics readVersions;
  private final Predicate<TableFile> isReplaced;
  private final CorrectedFiles correctedFiles;

  /** The files in the job's partitions whose rows were appended after it read the table. */
  private final FingerprintMap laterFiles;

  private boolean precedesAppend;

  /**
   * {@code isReplaced} matches the files of the partitions from which the commit may remove rows.
   */
  ConflictDetector(
      TableTarget target,
      TableLog log,
      Predicate<TableFile> isReplaced,
      CorrectedFiles correctedFiles) {
    this.target = target;
    this.log = log;
    this.isReplaced = isReplaced;
    this.correctedFiles = correctedFiles;
    scans = target.readSet().getScansList();
    scanFilters = scans.stream().map(ConflictDetector::createFilter).toList();
    readVersions = scans.stream().mapToLong(ReadSet.Scan::getTableVersion).summaryStatistics();
    laterFiles = new FingerprintMap(target.context().createMemoryReservation(), 0);
  }

  static ConditionFilter createFilter(ReadSet.Scan scan) {
    return new ConditionFilter(
        TypeCodec.decodeFields(scan.getColumnsList()), scan.getConditionsList());
  }

  /**
   * Throws {@code SINK_CONFLICT} unless the table is the one that the job has read, with the same
   * schema.
   */
  static void checkSchema(TableTarget target, TableSnapshot snapshot) {
    for (ReadSet.Scan scan : target.readSet().getScansList()) {
      if (scan.getTableVersion() >= 0
          && (snapshot.getVersion() < scan.getTableVersion()
              || scan.getSchemaFingerprint() != snapshot.getSchemaFingerprint())) {
        throw createConflictError(
            target, scan.getTableVersion(), "deleted the table or changed its schema");
      }
    }
  }

  /**
   * Throws {@code SINK_CONFLICT} if the sink's commands remove values, and rows have changed since
   * a query of the job has read the table, for example to copy it.
   */
  static void checkCommands(TableTarget target, TableLog log) {
    if (target.definition().getCommandsList().stream()
            .anyMatch(command -> command.hasRestoredVersion() || command.hasDropColumn())
        && target.readSet().getScansList().stream()
            .anyMatch(ReadSet.Scan::getIsQueryBesideCommand)) {
      try (CorrectedFiles noFiles = new CorrectedFiles(target);
          ConflictDetector conflicts = new ConflictDetector(target, log, _ -> true, noFiles)) {
        conflicts.checkConflicts();
      }
    }
  }

  /** Throws {@code SINK_CONFLICT} unless the commit can follow the log's snapshot. */
  void checkConflicts() {
    if (scans.isEmpty()) {
      return;
    }
    TableSnapshot snapshot = log.getSnapshot();

    long checkedVersion =
        target
            .format()
            .getHistory()
            .forEachSuccessor(readVersions.getMin(), snapshot.getVersion(), this::checkCommit);
    if (checkedVersion < snapshot.getVersion()) {
      throw createConflictError("deleted the log of version " + (checkedVersion + 1));
    }
    if (!correctedFiles.areAllLive(snapshot)) {
      throw createConflictError("rewritten a file from which this job removes rows");
    }
  }

  /** After {@link #checkConflicts}, returns whether the commit must keep {@code file}. */
  boolean isAppendedLater(TableFile file) {
    return precedesAppend && laterFiles.containsKey(file.getKey());
  }

  @Override
  public void close() {
    laterFiles.close();
  }

  private void checkCommit(LogCommit commit) {
    long version = commit.getVersion();
    CommitSummary summary = commit.summarize();
    String description = "in version %d (%s)".formatted(version, summary.getOperationName());
    if (!summary.changesData()) {
      if (target.mode() != Mode.ROW_CHANGES) {
        trackCompaction(commit, description);
      } else if (summary.isStreamCompaction()) {
        correctedFiles.followCompaction(commit);
      }
      return;
    }
    // This commit may have read the appended rows but not the job's, which no serial order allows.
    if (precedesAppend && !summary.isBlindAppend()) {
      throw createConflictError("changed the table " + description);
    }
    boolean canFollowJob =
        summary.isBlindAppend() && version > readVersions.getMax() && canKeepAppends();
    forEachRelevantEntry(
        commit,
        file -> {
          if (!canFollowJob) {
            throw createConflictError(
                "changed rows that this job reads or replaces " + description);
          }
          precedesAppend = true;
          laterFiles.addKey(file.getKey());
        });
  }

  /**
   * An upsert or a command could replace an appended row, and a new layout or constraint might not
   * fit the appended files.
   */
  private boolean canKeepAppends() {
    return switch (target.mode()) {
      case APPEND, CREATE, OVERWRITE, ROW_CHANGES -> true;
      case REPLACE ->
          LayoutResolver.hasSameLayout(log.getSnapshot().getSchema(), target.layout())
              && log.getSnapshot().getSchema().impliesConstraints(target.definition().getTable());
      case UPSERT, COMMAND -> false;
      case UNRECOGNIZED -> throw SinkModes.createUnknownModeError();
    };
  }

  /**
   * A compaction is harmless unless it mixes rows that the commit removes with rows that it keeps.
   */
  private void trackCompaction(LogCommit commit, String description) {
    if (!precedesAppend || target.mode() == Mode.APPEND) {
      return;
    }
    Set<Boolean> inputsAreLater = new HashSet<>();
    forEachRelevantEntry(
        commit,
        file -> {
          if (!file.isAdd()) {
            inputsAreLater.add(isAppendedLater(file));
          }
        });
    if (inputsAreLater.size() > 1) {
      throw createConflictError(
          "compacted files that this job replaces together with newer ones " + description);
    }
    if (inputsAreLater.contains(true)) {
      forEachRelevantEntry(commit, file -> laterFiles.addKey(file.getKey()));
    }
  }

  private void forEachRelevantEntry(LogCommit commit, Consumer<FileEntry> output) {
    commit.forEachEntry(
        entry -> {
          if (isRelevant(entry)) {
            output.accept(entry);
          }
        });
  }

  private boolean isRelevant(TableFile file) {
    FileCodec codec = log.getSnapshot().getCodec();
    return file.getPartitionValues().isEmpty()
        || scanFilters.stream().anyMatch(filter -> codec.canMatchPartition(file, filter))
        || isReplaced.test(file);
  }

  private KeelsonException createConflictError(String change) {
    return createConflictError(target, readVersions.getMin(), change);
  }

  private static KeelsonException createConflictError(
      TableTarget target, long readVersion, String change) {
    return new KeelsonException(
        ErrorCode.SINK_CONFLICT,
        "This job read version %d of %s, and a concurrent writer has %s. The job has not changed the table; run it again"
            .formatted(readVersion, target.getDisplayName(), change));
  }
}
