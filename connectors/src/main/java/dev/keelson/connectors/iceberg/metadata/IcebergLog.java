package dev.keelson.connectors.iceberg.metadata;

import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableSnapshot;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.iceberg.TableProperties;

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
    format.loadTable().ifPresent(this::setLatest);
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
    if (!snapshot.exists() && version > 0) {
      // The snapshot is on another branch, or precedes a rollback or a replacement.
      format
          .loadTable()
          .ifPresent(
              table ->
                  table.snapshots().stream()
                      .filter(other -> other.sequenceNumber() == version)
                      .findFirst()
                      .ifPresent(
                          other ->
                              snapshot =
                                  IcebergSnapshot.createCommitted(
                                      format, reservations, table, other)));
    }
    return snapshot.exists() ? Optional.of(snapshot) : Optional.empty();
  }

  @Override
  public IcebergSnapshot getSnapshot() {
    return snapshot;
  }

  void setLatest(org.apache.iceberg.TableMetadata table) {
    snapshot = IcebergSnapshot.createLatest(format, reservations, table);
  }

  MemoryReservation createReservation() {
    return reservations.get();
  }

  @Override
  public void clearSnapshot() {
    snapshot = IcebergSnapshot.createAbsent(format);
  }

  @Override
  public boolean isSnapshotStored() {
    return format.loadTable().filter(snapshot::isStoredIn).isPresent();
  }

  /**
   * No reader can need a file that no snapshot has, unless the table shares its files with another.
   */
  @Override
  public boolean hasAllTombstones() {
    return snapshot
        .findTable()
        .map(
            table ->
                table.propertyAsBoolean(
                    TableProperties.GC_ENABLED, TableProperties.GC_ENABLED_DEFAULT))
        .orElse(true);
  }

  /** A catalog orders all commits, so none can be overwritten. */
  @Override
  public void verifyCommits() {}

  @Override
  public void close() {}
}
