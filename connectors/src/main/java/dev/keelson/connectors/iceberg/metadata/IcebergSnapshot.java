package dev.keelson.connectors.iceberg.metadata;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.connectors.table.format.FileEntry;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableMarkers;
import dev.keelson.connectors.table.format.TableMetadata;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.metadata.FingerprintMap;
import dev.keelson.formats.RangeFilter;
import dev.keelson.protocol.connector.TableWriteFormat;
import dev.keelson.protocol.plan.TableCommand;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.jspecify.annotations.Nullable;

/**
 * One version of an Iceberg table. The version is the sequence number of a snapshot of the main
 * branch, or 0 before the first one. Immutable.
 */
final class IcebergSnapshot implements TableSnapshot {
  private final IcebergFormat format;
  private final Supplier<MemoryReservation> reservations;
  private final @Nullable State state;

  /** {@code snapshot} is null if the table has none. */
  private record State(
      org.apache.iceberg.TableMetadata table,
      @Nullable Snapshot snapshot,
      Schema schema,
      IcebergMetadata metadata) {}

  private IcebergSnapshot(
      IcebergFormat format, Supplier<MemoryReservation> reservations, @Nullable State state) {
    this.format = format;
    this.reservations = reservations;
    this.state = state;
  }

  static IcebergSnapshot createAbsent(IcebergFormat format) {
    return new IcebergSnapshot(format, FixedReservation::new, null);
  }

  /** Returns the head of the main branch, with the table's current schema. */
  static IcebergSnapshot createLatest(
      IcebergFormat format,
      Supplier<MemoryReservation> reservations,
      org.apache.iceberg.TableMetadata table) {
    return new IcebergSnapshot(
        format, reservations, createState(format, table, table.currentSnapshot(), table.schema()));
  }

  /** Returns {@code snapshot} with the schema of its commit. */
  static IcebergSnapshot createCommitted(
      IcebergFormat format,
      Supplier<MemoryReservation> reservations,
      org.apache.iceberg.TableMetadata table,
      Snapshot snapshot) {
    Schema schema =
        snapshot.schemaId() == null ? table.schema() : table.schemasById().get(snapshot.schemaId());
    if (schema == null) {
      throw new KeelsonException(
          ErrorCode.MALFORMED_INPUT,
          "%s lacks schema %d of its snapshot %d"
              .formatted(format.getDisplayName(), snapshot.schemaId(), snapshot.snapshotId()));
    }
    return new IcebergSnapshot(format, reservations, createState(format, table, snapshot, schema));
  }

  private static State createState(
      IcebergFormat format,
      org.apache.iceberg.TableMetadata table,
      @Nullable Snapshot snapshot,
      Schema schema) {
    return new State(
        table, snapshot, schema, new IcebergMetadata(format.getTableUri(), table, schema));
  }

  /** Returns whether {@code table} is this snapshot's table, and still has the snapshot. */
  boolean isStoredIn(org.apache.iceberg.TableMetadata table) {
    return state != null
        && table.uuid().equals(state.table.uuid())
        && (state.snapshot == null || table.snapshot(state.snapshot.snapshotId()) != null);
  }

  @Override
  public boolean exists() {
    return state != null;
  }

  @Override
  public long getVersion() {
    if (state == null) {
      return -1;
    }
    return state.snapshot == null ? 0 : state.snapshot.sequenceNumber();
  }

  @Override
  public String getTableId() {
    return getState().table.uuid();
  }

  @Override
  public long getSchemaFingerprint() {
    return FingerprintMap.hashText(
            List.of(getTableId(), getState().schema.asStruct(), getState().table.spec()).toString())
        .asLong();
  }

  @Override
  public IcebergMetadata getMetadata() {
    return getState().metadata;
  }

  @Override
  public boolean hasMetadataOfCommit() {
    Snapshot snapshot = getState().snapshot;
    return snapshot == null
        || snapshot.schemaId() == null
        || snapshot.schemaId() == getState().schema.schemaId();
  }

  @Override
  public void checkReadable() {
    org.apache.iceberg.TableMetadata table = getState().table;
    // The snapshots of version 1 have no sequence numbers.
    if (table.formatVersion() != 2 && table.formatVersion() != 3) {
      throw IcebergErrors.createFeatureError(
          format.getTableUri(), "format version " + table.formatVersion());
    }
    if (!table.encryptionKeys().isEmpty()) {
      throw IcebergErrors.createFeatureError(format.getTableUri(), "encryption");
    }
    var _ = getCodec();
  }

  private State getState() {
    if (state == null) {
      throw new KeelsonException(
          ErrorCode.PATH_NOT_FOUND, format.getDisplayName() + " does not exist");
    }
    return state;
  }

  @Override
  public void forEachFile(Consumer<TableFile> output) {
    scanFiles(Expressions.alwaysTrue(), output::accept);
  }

  @Override
  public void forEachMatchingFile(RangeFilter filter, Consumer<TableFile> output) {
    IcebergCodec codec = getMetadata().getCodec();
    scanFiles(
        codec.convertFilter(filter),
        file -> {
          // The library's expressions cannot call Keelson's functions.
          if (PartitionPaths.canMatch(codec.getPartitionValues(file), filter)) {
            output.accept(file);
          }
        });
  }

  void scanFiles(Expression filter, Consumer<IcebergFile> output) {
    if (state != null && state.snapshot instanceof Snapshot snapshot) {
      IcebergCodec codec = state.metadata.getCodec();
      new ManifestScanner(
              format.getTableUri(),
              new MetadataFiles(format.getStore()),
              state.table.specsById(),
              reservations)
          .forEachFile(
              snapshot,
              filter,
              (data, deletes) ->
                  output.accept(
                      new IcebergFile(
                          codec, data, deletes, snapshot.timestampMillis(), true, true)));
    }
  }

  /** No file is known without a storage request. */
  @Override
  public void forEachCachedFile(Consumer<TableFile> output) {}

  @Override
  public boolean mayHaveFiles() {
    return state != null && state.snapshot != null;
  }

  @Override
  public boolean allowsNewDeletionVectors() {
    return false;
  }

  @Override
  public void checkWritable() {
    throw IcebergErrors.createWriteError(format.getTableUri());
  }

  @Override
  public TableMarkers getMarkers() {
    throw IcebergErrors.createWriteError(format.getTableUri());
  }

  @Override
  public void forEachEntry(Consumer<FileEntry> output) {
    throw IcebergErrors.createWriteError(format.getTableUri());
  }

  @Override
  public TableWriteFormat createWriteFormat(TableMetadata metadata) {
    throw IcebergErrors.createWriteError(format.getTableUri());
  }

  @Override
  public TableMetadata defineMetadata(TableTarget target, boolean isStream) {
    throw IcebergErrors.createWriteError(format.getTableUri());
  }

  @Override
  public TableMetadata alterMetadata(List<TableCommand> commands) {
    throw IcebergErrors.createWriteError(format.getTableUri());
  }

  @Override
  public TableMetadata restoreMetadata(
      TableSnapshot restored, Function<String, KeelsonException> errorFactory) {
    throw IcebergErrors.createWriteError(format.getTableUri());
  }
}
