package dev.keelson.connectors.delta.format;

import dev.keelson.connectors.delta.integrity.CommitDigests;
import dev.keelson.connectors.delta.metadata.DeltaLog;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableSnapshot;
import java.util.Optional;

/** Presents a {@link DeltaLog} as a {@link TableLog}. */
final class DeltaTableLog implements TableLog {
  private final DeltaFormat format;
  private final DeltaLog log;
  private DeltaTableSnapshot snapshot;

  DeltaTableLog(DeltaFormat format, DeltaLog log) {
    this.format = format;
    this.log = log;
    snapshot = new DeltaTableSnapshot(format, log.getSnapshot());
  }

  DeltaLog getDeltaLog() {
    return log;
  }

  @Override
  public TableSnapshot refreshSnapshot() {
    var _ = log.refreshSnapshot();
    return getSnapshot();
  }

  @Override
  public Optional<TableSnapshot> loadVersion(long version) {
    return log.loadVersion(version).map(_ -> getSnapshot());
  }

  @Override
  public TableSnapshot getSnapshot() {
    if (!snapshot.getState().equals(log.getSnapshot())) {
      snapshot = new DeltaTableSnapshot(format, log.getSnapshot());
    }
    return snapshot;
  }

  @Override
  public void clearSnapshot() {
    log.clearSnapshot();
  }

  @Override
  public boolean isSnapshotStored() {
    return log.holdsLastCommit();
  }

  @Override
  public boolean hasAllTombstones() {
    return log.getCheckpointVersion() < 0;
  }

  @Override
  public void verifyCommits() {
    new CommitDigests(log).checkCommits();
  }

  @Override
  public void close() {
    log.close();
  }
}
