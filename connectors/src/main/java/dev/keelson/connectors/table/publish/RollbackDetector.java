package dev.keelson.connectors.table.publish;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.table.format.CommitSummary;
import dev.keelson.connectors.table.format.FileCodec;
import dev.keelson.connectors.table.format.LogCommit;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableHistory;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.format.TableUpdate;
import dev.keelson.connectors.table.read.TableFileReader;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.publish.SinkCommit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Stops a stream job whose table has lost its earlier commits. RESTORE and overwrites keep the
 * job's marker, so this inspects the versions that other writers have created since the job's last
 * commit.
 */
final class RollbackDetector {
  private final TableTarget target;
  private final TableLog log;

  /** The version of this committer's last commit, or -1. */
  private long ownVersion = -1;

  /** The latest version that needed no update of the last file, or -1. */
  private long idleCheckVersion = -1;

  RollbackDetector(TableTarget target, TableLog log) {
    this.target = target;
    this.log = log;
  }

  /** Tells that the log's snapshot ends with a commit of the stream. */
  void recordOwnCommit() {
    ownVersion = log.getSnapshot().getVersion();
  }

  /**
   * Throws {@code SINK_CONFLICT} if the log's snapshot lacks the rows of the predecessors of {@code
   * commit}.
   */
  void checkPredecessors(SinkCommit commit) {
    if (!commit.isStream() || commit.sequenceNumber() <= 1) {
      return;
    }
    log.getSnapshot().getMarkers().checkMarkerInHistory(commit);
    checkChanges(commit, listChanges(commit));
  }

  /**
   * If another writer has removed the last file of an idle stream, as a compaction does, checks the
   * versions while their commit files exist. Returns the update that names a successor of the file,
   * which a rollback would remove as well.
   */
  Optional<TableUpdate> createLastFileUpdate(SinkCommit nextCommit) {
    long version = log.getSnapshot().getVersion();
    if (version == ownVersion
        || version == idleCheckVersion
        || !log.getSnapshot().getMarkers().getStreamOwnerIds().contains(nextCommit.ownerId())
        || !isLastFileRemoved(List.of())) {
      idleCheckVersion = version;
      return Optional.empty();
    }
    List<Change> changes = listChanges(nextCommit);
    checkChanges(nextCommit, changes);
    AtomicLong fileId = new AtomicLong();
    for (Change change : changes) {
      // Only a new file can be the successor, not one that a RESTORE or a deletion vector re-adds.
      if (change.summary.effect() != CommitSummary.Effect.RESTORE) {
        forEachFile(change, true, file -> fileId.set(LastFileTracker.computeFileId(file.getUri())));
      }
      forEachFile(
          change,
          false,
          file -> fileId.compareAndSet(LastFileTracker.computeFileId(file.getUri()), 0));
    }
    if (fileId.get() == 0) {
      LastFileTracker lastFile = new LastFileTracker(log.getSnapshot());
      log.getSnapshot().forEachFile(lastFile::recordLiveFile);
      fileId.set(lastFile.getNewestFileId());
    }
    return Optional.of(new TableUpdate.RecordLastFile(fileId.get()));
  }

  private void checkChanges(SinkCommit commit, List<Change> changes) {
    // A state is the XOR of the hashes of the files that differ from the stream's last commit.
    // A RESTORE to an intact state undoes only the changes of other writers.
    Set<Long> intactStates = new HashSet<>(Set.of(0L));
    long state = 0;
    Change rollback = null;
    for (Change change : changes) {
      state ^= change.fileHash;
      if (intactStates.contains(state)) {
        rollback = null;
      } else if (rollback == null
          && (change.summary.effect() == CommitSummary.Effect.RESTORE
              || change.summary.effect() == CommitSummary.Effect.REPLACEMENT
              || (target.mode() == Mode.UPSERT && overwritesAllRows(change, changes)))) {
        rollback = change;
      } else if (rollback == null) {
        intactStates.add(state);
      }
    }
    if (rollback != null) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "Version %d (%s) of %s removed results of stream job %s. Restore the table to version %d and continue with --resume, or replace it with CREATE OR REPLACE TABLE and start a new job"
              .formatted(
                  rollback.commit.getVersion(),
                  rollback.summary.getOperationName(),
                  target.getDisplayName(),
                  commit.ownerId(),
                  rollback.commit.getParentVersion()));
    }
  }

  private boolean overwritesAllRows(Change change, List<Change> changes) {
    CommitSummary summary = change.summary;
    boolean isUnconditional = summary.effect() == CommitSummary.Effect.UNCONDITIONAL_OVERWRITE;
    return summary.removedFileCount() > 0
        && (isUnconditional || summary.effect() == CommitSummary.Effect.CONDITIONAL_OVERWRITE)
        && !keepsEarlierFiles(change, changes)
        && (isUnconditional || !keepsEarlierKey(change));
  }

  /** Returns whether the files that {@code change} adds have a key of those that it removes. */
  private boolean keepsEarlierKey(Change change) {
    TableFileReader reader = new TableFileReader(target.format(), target.layout().columns());
    FileCodec codec = log.getSnapshot().getCodec();
    try (ChangedRowFinder finder =
        new ChangedRowFinder(
            target,
            codec,
            ChangedRowFinder.FileSearch.ofTraversal(
                codec, output -> forEachFile(change, false, output)))) {
      forEachFile(
          change,
          true,
          file ->
              reader.readFiles(
                  List.of(codec.describeFile(file)),
                  target.context().createMemoryReservation(),
                  finder::addKeys));
      return !finder.findChangedFiles().isEmpty();
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.PATH_NOT_FOUND) {
        throw e;
      }
      checkCanSkipVerification(
          "Version %d has overwritten all files, and some of its files have been deleted"
              .formatted(change.commit.getVersion()));
      return true;
    }
  }

  private void forEachFile(Change change, boolean isAdd, Consumer<TableFile> output) {
    change.commit.forEachEntry(
        entry -> {
          if (entry.isAdd() == isAdd) {
            output.accept(entry);
          }
        });
  }

  /**
   * Checks the versions up to {@code deletedVersion}, whose commit files no longer exist. None of
   * them was a rollback if the file that the stream added last has outlasted them.
   */
  private void checkDeletedVersions(long deletedVersion, List<Change> laterChanges) {
    if (isLastFileRemoved(laterChanges)) {
      checkCanSkipVerification(
          "Another writer has removed the job's latest file, and the log up to version %d has been deleted"
              .formatted(deletedVersion));
    }
  }

  /** Returns whether the stream's last file was removed, other than by {@code laterChanges}. */
  private boolean isLastFileRemoved(List<Change> laterChanges) {
    long lastFileId = log.getSnapshot().getMarkers().getLastFileId();
    if (lastFileId == 0) {
      return false;
    }
    AtomicBoolean isFound = new AtomicBoolean();
    Consumer<TableFile> matcher =
        file ->
            isFound.compareAndSet(
                false, LastFileTracker.computeFileId(file.getUri()) == lastFileId);
    log.getSnapshot().forEachFile(matcher);
    laterChanges.forEach(change -> forEachFile(change, false, matcher));
    return !isFound.get();
  }

  private void checkCanSkipVerification(String cause) {
    if (!target.skipsLostFiles()) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "Cannot verify that %s still has the results of its stream job. %s. To continue with the table as it is, resume the job with the table option 'sink.on-data-loss' = 'skip'"
              .formatted(target.getDisplayName(), cause));
    }
  }

  /** Derives the file count before {@code change} from the snapshot, where {@code changes} end. */
  private boolean keepsEarlierFiles(Change change, List<Change> changes) {
    AtomicLong fileCount = new AtomicLong();
    log.getSnapshot().forEachFile(_ -> fileCount.incrementAndGet());
    long netAddedCount =
        changes.stream()
            .filter(later -> later.commit.getVersion() >= change.commit.getVersion())
            .mapToLong(later -> later.summary.addedFileCount() - later.summary.removedFileCount())
            .sum();
    return fileCount.get() - netAddedCount > change.summary.removedFileCount();
  }

  private record Change(LogCommit commit, CommitSummary summary, long fileHash) {}

  /**
   * Returns the versions after the stream's last commit that are still in the log, oldest first.
   */
  private List<Change> listChanges(SinkCommit commit) {
    List<Change> changes = new ArrayList<>();
    TableHistory history = target.format().getHistory();
    long version = log.getSnapshot().getVersion();
    while (version >= 0 && version != ownVersion) {
      LogCommit logCommit = history.readCommit(version).orElse(null);
      if (logCommit == null) {
        checkDeletedVersions(version, changes);
        break;
      }
      if (logCommit.hasMarker(commit)) {
        break;
      }
      AtomicLong fileHash = new AtomicLong();
      logCommit.forEachEntry(entry -> fileHash.set(fileHash.get() ^ entry.getKey().asLong()));
      changes.add(new Change(logCommit.withoutBuffer(), logCommit.summarize(), fileHash.get()));
      version = logCommit.getParentVersion();
    }
    return changes.reversed();
  }
}
