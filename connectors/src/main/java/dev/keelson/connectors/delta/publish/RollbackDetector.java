package dev.keelson.connectors.delta.publish;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.CommitFile;
import dev.keelson.connectors.delta.metadata.DeltaLog;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.publish.SinkCommit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Stops a stream job whose table has lost its earlier commits. RESTORE and overwrites keep the
 * job's marker, so this inspects the versions that other writers have created since the job's last
 * commit.
 */
final class RollbackDetector {
  private final DeltaTarget target;
  private final DeltaLog log;

  /** The version of this committer's last commit, or -1. */
  private long ownVersion = -1;

  RollbackDetector(DeltaTarget target, DeltaLog log) {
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
    boolean isPartitioned = !target.layout().partitionIndexes().isEmpty();
    // A state is the XOR of the hashes of the files that differ from the stream's last commit.
    // A RESTORE to an intact state undoes only the changes of other writers.
    Set<Long> intactStates = new HashSet<>(Set.of(0L));
    long state = 0;
    Change rollback = null;
    List<Change> changes = listChanges(commit);
    for (Change change : changes) {
      state ^= change.fileHash;
      if (intactStates.contains(state)) {
        rollback = null;
      } else if (rollback == null
          && (change.summary.isRestore()
              || (target.mode() == Mode.UPSERT
                  && change.summary.discardsAllRows(
                      () -> isPartitioned && keepsEarlierFiles(change, changes))))) {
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
                  rollback.version,
                  rollback.summary.getOperation(),
                  target.getDisplayName(),
                  commit.ownerId(),
                  rollback.version - 1));
    }
  }

  /** Derives the file count before {@code change} from the snapshot, where {@code changes} end. */
  private boolean keepsEarlierFiles(Change change, List<Change> changes) {
    AtomicLong fileCount = new AtomicLong();
    log.getSnapshot().getFiles().forEachFile(_ -> fileCount.incrementAndGet());
    long netAddedCount =
        changes.stream()
            .filter(later -> later.version >= change.version)
            .mapToLong(
                later -> later.summary.getAddedFileCount() - later.summary.getRemovedFileCount())
            .sum();
    return fileCount.get() - netAddedCount > change.summary.getRemovedFileCount();
  }

  private record Change(long version, CommitSummary summary, long fileHash) {}

  /**
   * Returns the versions after the stream's last commit that are still in the log, oldest first.
   */
  private List<Change> listChanges(SinkCommit commit) {
    List<Change> changes = new ArrayList<>();
    for (long version = log.getSnapshot().getVersion();
        version >= 0 && version != ownVersion;
        version--) {
      Optional<CommitFile> file = log.getFiles().readCommit(version);
      if (file.isEmpty()) {
        break;
      }
      AtomicBoolean hasMarker = new AtomicBoolean();
      AtomicLong fileHash = new AtomicLong();
      file.get()
          .forEachEntry(
              entry -> {
                hasMarker.compareAndSet(false, DeltaTransactions.isMarkerEntry(entry, commit));
                FileAction.parseEntry(target.tableUri(), entry)
                    .ifPresent(action -> fileHash.set(fileHash.get() ^ action.getKey().asLong()));
              });
      if (hasMarker.get()) {
        break;
      }
      changes.add(new Change(version, new CommitSummary(file.get()), fileHash.get()));
    }
    return changes.reversed();
  }
}
