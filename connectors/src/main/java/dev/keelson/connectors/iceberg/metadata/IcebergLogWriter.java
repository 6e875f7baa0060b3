package dev.keelson.connectors.iceberg.metadata;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.table.format.CommitSummary;
import dev.keelson.connectors.table.format.FileEntry;
import dev.keelson.connectors.table.format.LogWriter;
import dev.keelson.connectors.table.format.TableChange;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableUpdate;
import dev.keelson.spi.publish.FencingToken;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.rest.requests.UpdateTableRequest;

/**
 * Commits each change by one request that adds a snapshot to the main branch and asserts the
 * branch's former head. Every change therefore fences the requests that were prepared before it.
 *
 * <p>A rollback restores that head. The catalog then refuses a stale request because its snapshot
 * reuses a sequence number; see journal/iceberg-catalogs.md.
 */
final class IcebergLogWriter implements LogWriter {
  private final IcebergFormat format;
  private final IcebergLog log;

  IcebergLogWriter(IcebergFormat format, IcebergLog log) {
    this.format = format;
    this.log = log;
  }

  @Override
  public boolean tryCommit(TableChange change, Runnable beforeWrite) {
    IcebergSnapshot snapshot = log.getSnapshot();
    TableMetadata base = snapshot.findTable().orElseGet(format::getStagedTable);
    TableMetadata staged = stageChange(snapshot, base, change);
    UpdateTableRequest request =
        snapshot.exists()
            ? createUpdate(base, staged.changes())
            : createCreation(base, staged.changes());
    beforeWrite.run();
    Optional<TableMetadata> response = sendRequest(base, request);
    // The response can already have the commits of other writers.
    response.ifPresent(
        table ->
            log.setLatest(
                table.currentSnapshot() != null
                        && table.currentSnapshot().snapshotId()
                            == staged.currentSnapshot().snapshotId()
                    ? table
                    : TableMetadata.buildFrom(staged).discardChanges().build()));
    return response.isPresent();
  }

  private Optional<TableMetadata> sendRequest(TableMetadata base, UpdateTableRequest request) {
    try {
      return format.getCatalogTable().tryCommit(request);
    } catch (KeelsonException e) {
      if (!IcebergErrors.isRefusal(e)) {
        format.recordPendingWrite(base);
      } else if (e.getErrorCode() == ErrorCode.SINK_CONFLICT
          && format
              .loadTable()
              .filter(table -> table.lastSequenceNumber() != base.lastSequenceNumber())
              .isPresent()) {
        // Some catalogs report a reused sequence number as an invalid request.
        return Optional.empty();
      }
      throw e;
    }
  }

  private TableMetadata stageChange(
      IcebergSnapshot snapshot, TableMetadata base, TableChange change) {
    Map<String, String> summary = new HashMap<>();
    summary.put("engine-name", CommitSummary.ENGINE_NAME);
    summary.put(IcebergCommit.OPERATION_KEY, change.operation());
    summary.put(IcebergCommit.BLIND_APPEND_KEY, Boolean.toString(change.isBlindAppend()));
    change.parameters().forEach((key, value) -> summary.put("keelson." + key, value));
    AtomicReference<TableMetadata> defined = new AtomicReference<>(base);
    List<TableUpdate> markerUpdates = new ArrayList<>();
    try (SnapshotStager files = new SnapshotStager(format.getStore(), log.createReservation())) {
      change
          .updates()
          .forEachUpdate(
              update -> {
                switch (update) {
                  case TableUpdate.AddFile(TableFile file, boolean changesData) ->
                      files.addFile((IcebergFile) file, changesData);
                  case TableUpdate.RemoveFile(TableFile file, boolean changesData, _) ->
                      files.removeFile((IcebergFile) file, changesData);
                  case TableUpdate.SetMetadata metadata ->
                      defined.set(((IcebergMetadata) metadata.metadata()).getTable());
                  default -> markerUpdates.add(update);
                }
              });
      TableMetadata table = requireNonNull(defined.get());
      Map<String, String> properties = new HashMap<>(table.properties());
      for (TableUpdate update : markerUpdates) {
        snapshot.getMarkers().applyUpdate(update, table.nextSequenceNumber(), properties);
        if (update instanceof TableUpdate.RecordMarker marker) {
          summary.put(IcebergCommit.MARKER_KEY, IcebergMarkers.getMarkerKey(marker.commit()));
        }
      }
      return IcebergErrors.callLibrary(
          ErrorCode.SINK_CONFLICT,
          "Cannot commit to " + format.getDisplayName(),
          () -> files.stageSnapshot(table.replaceProperties(properties), summary));
    }
  }

  private static UpdateTableRequest createUpdate(TableMetadata base, List<MetadataUpdate> updates) {
    Map<Class<?>, UpdateRequirement> requirements = new LinkedHashMap<>();
    Stream.concat(
            UpdateRequirements.forUpdateTable(base, updates).stream(),
            Stream.of(
                new UpdateRequirement.AssertRefSnapshotID(
                    SnapshotRef.MAIN_BRANCH,
                    base.currentSnapshot() == null ? null : base.currentSnapshot().snapshotId()),
                new UpdateRequirement.AssertCurrentSchemaID(base.currentSchemaId()),
                new UpdateRequirement.AssertDefaultSpecID(base.defaultSpecId())))
        .forEach(requirement -> requirements.put(requirement.getClass(), requirement));
    return new UpdateTableRequest(List.copyOf(requirements.values()), updates);
  }

  /** The table appears together with its rows and its marker. */
  private static UpdateTableRequest createCreation(
      TableMetadata staged, List<MetadataUpdate> laterUpdates) {
    int lastAdded = -1;
    List<MetadataUpdate> updates =
        new ArrayList<>(
            List.of(
                new MetadataUpdate.AssignUUID(staged.uuid()),
                    new MetadataUpdate.UpgradeFormatVersion(staged.formatVersion()),
                new MetadataUpdate.AddSchema(staged.schema()),
                    new MetadataUpdate.SetCurrentSchema(lastAdded),
                new MetadataUpdate.AddPartitionSpec(staged.spec()),
                    new MetadataUpdate.SetDefaultPartitionSpec(lastAdded),
                new MetadataUpdate.AddSortOrder(staged.sortOrder()),
                    new MetadataUpdate.SetDefaultSortOrder(lastAdded),
                new MetadataUpdate.SetLocation(staged.location()),
                    new MetadataUpdate.SetProperties(staged.properties())));
    updates.addAll(laterUpdates);
    return new UpdateTableRequest(UpdateRequirements.forCreateTable(updates), updates);
  }

  @Override
  public boolean hasWriteFailed(KeelsonException failure) {
    return IcebergErrors.isRefusal(failure);
  }

  /**
   * Gives a table without a main branch a snapshot. A catalog accepts any sequence number of a
   * snapshot without a parent, so one with rows must have a parent.
   */
  @Override
  public boolean tryMigrateTable(FencingToken token) {
    if (log.getSnapshot().findTable().filter(table -> table.currentSnapshot() == null).isEmpty()) {
      return true;
    }
    return tryCommit(
        new TableChange("FENCE", output -> output.accept(new TableUpdate.RecordToken(token))),
        () -> {});
  }

  /** The library merges manifests within a commit. */
  @Override
  public boolean isLogCompactionDue() {
    return false;
  }

  @Override
  public void compactLog(Predicate<FileEntry> isExpired) {}

  /** The catalog or another engine expires the snapshots. */
  @Override
  public void expireHistory(long pinCutoffMillis, boolean isInBackground) {}

  @Override
  public void close() {}
}
