package dev.keelson.connectors.iceberg.metadata;

import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.table.format.LogCommit;
import dev.keelson.connectors.table.format.TableHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.util.SnapshotUtil;

/** The ancestors of the head of a table's main branch. Each call loads the table again. */
record IcebergHistory(IcebergFormat format, Supplier<MemoryReservation> reservations)
    implements TableHistory {
  /**
   * Returns the commits from {@code firstVersion} to {@code lastVersion}, oldest first. Of the
   * snapshots from before an upgrade to format version 2, only the last one has a version.
   */
  List<IcebergCommit> listCommits(long firstVersion, long lastVersion) {
    org.apache.iceberg.TableMetadata table = format.loadTable().orElse(null);
    List<IcebergCommit> commits = new ArrayList<>();
    if (table != null && table.currentSnapshot() != null) {
      long childVersion = Long.MAX_VALUE;
      for (Snapshot snapshot :
          SnapshotUtil.ancestorsOf(table.currentSnapshot().snapshotId(), table::snapshot)) {
        if (snapshot.sequenceNumber() < firstVersion || snapshot.sequenceNumber() >= childVersion) {
          break;
        }
        childVersion = snapshot.sequenceNumber();
        if (childVersion <= lastVersion) {
          commits.add(new IcebergCommit(format, reservations, table, snapshot));
        }
      }
    }
    return commits.reversed();
  }

  @Override
  public Optional<LogCommit> readCommit(long version) {
    return visitCommits(version, version, _ -> false);
  }

  @Override
  public List<Long> listVersions(long lastVersion) {
    return listCommits(0, lastVersion).stream().map(LogCommit::getVersion).toList();
  }

  @Override
  public Optional<LogCommit> visitCommits(
      long firstVersion, long lastVersion, Predicate<LogCommit> visitor) {
    for (LogCommit commit : listCommits(firstVersion, lastVersion)) {
      if (!visitor.test(commit)) {
        return Optional.of(commit);
      }
    }
    return Optional.empty();
  }

  @Override
  public void forEachStoredCommit(long lastVersion, Consumer<LogCommit> output) {
    throw IcebergErrors.createWriteError(format.getTableName(), "VACUUM");
  }
}
