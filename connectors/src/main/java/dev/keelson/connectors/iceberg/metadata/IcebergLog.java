package dev.keelson.connectors.iceberg.metadata;

import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableSnapshot;
import java.util.Optional;
import java.util.function.Supplier;

/** Loads the table's metadata anew for each version, because every commit replaces it. */
final class IcebergLog implements TableLog {
  private final IcebergFormat format;
  private final Supplier<MemoryReservation> reservations;
  private IcebergSnapshot snapshot;

  IcebergLog(IcebergFormat format, Supplier<MemoryReservation> reservations) {
    this.format = format;
    this.reservations = reservations;
    snapshot = IcebergSnapshot.createAbsent(format);
  }

  @Override
  public TableSnapshot refreshSnapshot() {
    clearSnapshot();
    format
        .loadTable()
        .ifPresent(table -> snapshot = IcebergSnapshot.createLatest(format, reservations, table));
    return snapshot;
  }

  @Override
  public Optional<TableSnapshot> loadVersion(long version) {
    clearSnapshot();
    for (IcebergCommit commit :
        new IcebergHistory(format, reservations).listCommits(version, version)) {
      snapshot =
          IcebergSnapshot.createCommitted(format, reservations, commit.table(), commit.snapshot());
    }
    return snapshot.exists() ? Optional.of(snapshot) : Optional.empty();
  }

  @Override
  public TableSnapshot getSnapshot() {
    return snapshot;
  }

  @Override
  public void clearSnapshot() {
    snapshot = IcebergSnapshot.createAbsent(format);
  }

  @Override
  public boolean isSnapshotStored() {
    return format.loadTable().filter(snapshot::isStoredIn).isPresent();
  }

  @Override
  public boolean hasAllTombstones() {
    return false;
  }

  /** A catalog orders all commits, so none can be overwritten. */
  @Override
  public void verifyCommits() {}

  @Override
  public void close() {}
}
