package dev.keelson.connectors.iceberg.metadata;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.table.format.CommitSummary;
import dev.keelson.connectors.table.format.FileEntry;
import dev.keelson.connectors.table.format.LogCommit;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.metadata.FingerprintMap;
import dev.keelson.spi.publish.SinkCommit;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.util.JsonUtil;
import org.apache.iceberg.util.PropertyUtil;

/** The commit that has created {@code snapshot} on the main branch of {@code table}. */
record IcebergCommit(
    IcebergFormat format,
    Supplier<MemoryReservation> reservations,
    org.apache.iceberg.TableMetadata table,
    Snapshot snapshot)
    implements LogCommit {
  // The keys of Keelson's entries in a snapshot's summary.
  static final String OPERATION_KEY = "keelson.operation";
  static final String BLIND_APPEND_KEY = "keelson.is-blind-append";
  static final String MARKER_KEY = "keelson.marker";

  @Override
  public long getVersion() {
    return snapshot.sequenceNumber();
  }

  /**
   * A snapshot without a parent follows the empty table, unless Keelson has created the table with
   * it.
   */
  @Override
  public long getParentVersion() {
    if (snapshot.parentId() == null) {
      return getVersion() == 0 || "CREATE".equals(getSummary().get(OPERATION_KEY)) ? -1 : 0;
    }
    return findParent()
        .map(Snapshot::sequenceNumber)
        .filter(version -> version < getVersion())
        .orElse(-1L);
  }

  private Optional<Snapshot> findParent() {
    return Optional.ofNullable(snapshot.parentId()).map(table::snapshot);
  }

  @Override
  public String computeDigest() {
    return Long.toString(snapshot.snapshotId());
  }

  private Map<String, String> getSummary() {
    return Objects.requireNonNullElse(snapshot.summary(), Map.of());
  }

  @Override
  public CommitSummary summarize() {
    Map<String, String> summary = new TreeMap<>(getSummary());
    summary.put("snapshot-id", computeDigest());
    long addedFileCount = PropertyUtil.propertyAsLong(summary, SnapshotSummary.ADDED_FILES_PROP, 0);
    return new CommitSummary(
        Optional.ofNullable(summary.getOrDefault(OPERATION_KEY, snapshot.operation())),
        Optional.of(JsonUtil.mapper().valueToTree(summary).toString()),
        Optional.ofNullable(summary.get("engine-name")),
        snapshot.timestampMillis(),
        OptionalLong.of(snapshot.timestampMillis()),
        (snapshot.parentId() == null && getVersion() > 1)
                || "REPLACE".equals(summary.get(OPERATION_KEY))
            ? CommitSummary.Effect.REPLACEMENT
            : CommitSummary.Effect.OTHER,
        changesData(),
        findParent()
            .filter(parent -> Objects.equals(parent.schemaId(), snapshot.schemaId()))
            .isEmpty(),
        isAppend()
            && (addedFileCount == 0
                || PropertyUtil.propertyAsBoolean(summary, BLIND_APPEND_KEY, true)),
        false,
        addedFileCount,
        PropertyUtil.propertyAsLong(summary, SnapshotSummary.DELETED_FILES_PROP, 0));
  }

  private boolean isAppend() {
    return DataOperations.APPEND.equals(snapshot.operation());
  }

  private boolean changesData() {
    return !DataOperations.REPLACE.equals(snapshot.operation());
  }

  /**
   * A new delete file can apply to any earlier data file, so this compares two snapshots except for
   * an append.
   */
  @Override
  public void forEachEntry(Consumer<FileEntry> output) {
    if (isAppend()) {
      IcebergSnapshot.createCommitted(format, reservations, table, snapshot)
          .forEachAppendedFile(output::accept);
      return;
    }
    if (snapshot.parentId() != null && findParent().isEmpty()) {
      throw new KeelsonException(
          ErrorCode.INPUT_CHANGED,
          "The parent of snapshot %d of %s has expired"
              .formatted(snapshot.snapshotId(), format.getDisplayName()));
    }
    IcebergSnapshot before =
        findParent()
            .map(parent -> IcebergSnapshot.createCommitted(format, reservations, table, parent))
            .orElseGet(() -> IcebergSnapshot.createAbsent(format));
    IcebergSnapshot after = IcebergSnapshot.createCommitted(format, reservations, table, snapshot);
    emitDifference(before, after, false, output);
    emitDifference(after, before, true, output);
  }

  private void emitDifference(
      IcebergSnapshot included,
      IcebergSnapshot excluded,
      boolean isAdd,
      Consumer<FileEntry> output) {
    try (FingerprintMap excludedKeys = new FingerprintMap(reservations.get(), 0)) {
      excluded.forEachFile(file -> excludedKeys.addKey(file.getKey()));
      included.scanFiles(
          Expressions.alwaysTrue(),
          file -> {
            if (!excludedKeys.containsKey(file.getKey())) {
              output.accept(
                  new IcebergFile(
                      file.codec(),
                      file.data(),
                      file.deletes(),
                      snapshot.timestampMillis(),
                      isAdd,
                      changesData()));
            }
          });
    }
  }

  /** The format has no change data feed. */
  @Override
  public void forEachChangeFile(Consumer<TableFile> output) {}

  @Override
  public boolean hasMarker(SinkCommit commit) {
    return IcebergMarkers.getMarkerKey(commit).equals(getSummary().get(MARKER_KEY));
  }

  @Override
  public LogCommit withoutBuffer() {
    return this;
  }
}
