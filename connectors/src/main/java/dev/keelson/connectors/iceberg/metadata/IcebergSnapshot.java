package dev.keelson.connectors.iceberg.metadata;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.connectors.table.format.FileEntry;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableMetadata;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.metadata.FingerprintMap;
import dev.keelson.formats.RangeFilter;
import dev.keelson.protocol.connector.TableWriteFormat;
import dev.keelson.protocol.plan.TableCommand;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.protocol.plan.TableVersion;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.PartitionSpec;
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
        table, snapshot, schema, new IcebergMetadata(format.getTableName(), table, schema));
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
    return state == null ? wrapMetadata(format.getStagedTable()) : state.metadata;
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
    IcebergErrors.checkReadable(format.getTableName(), getState().table);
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
      createScanner(state)
          .forEachFile(
              snapshot,
              filter,
              (data, deletes) ->
                  output.accept(
                      new IcebergFile(
                          codec, data, deletes, snapshot.timestampMillis(), true, true)));
    }
  }

  /** The snapshot's operation must be an append, to whose files no delete applies. */
  void forEachAppendedFile(Consumer<IcebergFile> output) {
    Snapshot snapshot = requireNonNull(getState().snapshot);
    IcebergCodec codec = getMetadata().getCodec();
    createScanner(getState())
        .forEachAddedFile(
            snapshot,
            data ->
                output.accept(
                    new IcebergFile(
                        codec, data, List.of(), snapshot.timestampMillis(), true, true)));
  }

  private ManifestScanner createScanner(State scanned) {
    return new ManifestScanner(
        format.getTableName(),
        new MetadataFiles(format.getStore()),
        scanned.table.specsById(),
        reservations);
  }

  Optional<org.apache.iceberg.TableMetadata> findTable() {
    return Optional.ofNullable(state).map(State::table);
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
    return state != null && state.table.formatVersion() >= 3;
  }

  /**
   * A number above every sequence number is a snapshot id. A time selects by the snapshot log,
   * which has the rollbacks.
   */
  @Override
  public OptionalLong findRecordedVersion(TableVersion selector) {
    org.apache.iceberg.TableMetadata table = getState().table;
    Stream<Snapshot> matches;
    if (!selector.hasNumber()) {
      long timeMillis = Math.floorDiv(selector.getTimeMicros(), 1000);
      List<HistoryEntry> earlier =
          table.snapshotLog().stream()
              .takeWhile(entry -> entry.timestampMillis() <= timeMillis)
              .toList();
      matches =
          earlier.isEmpty() || earlier.size() == table.snapshotLog().size()
              ? Stream.empty()
              : Stream.ofNullable(table.snapshot(earlier.getLast().snapshotId()));
    } else if (selector.getNumber() > table.lastSequenceNumber()) {
      matches = Stream.ofNullable(table.snapshot(selector.getNumber()));
    } else {
      matches =
          table.snapshots().stream()
              .filter(snapshot -> snapshot.sequenceNumber() == selector.getNumber());
    }
    List<Snapshot> selected = matches.toList();
    // All snapshots from before an upgrade to format version 2 have the sequence number 0.
    if (selected.size() == 1
        && table.snapshots().stream()
                .filter(other -> other.sequenceNumber() == selected.getFirst().sequenceNumber())
                .count()
            > 1) {
      throw IcebergErrors.createFeatureError(
          format.getTableName(),
          "several snapshots with the sequence number " + selected.getFirst().sequenceNumber());
    }
    return selected.stream().mapToLong(Snapshot::sequenceNumber).findFirst();
  }

  @Override
  public void checkWritable() {
    IcebergErrors.checkReadable(
        format.getTableName(), findTable().orElseGet(format::getStagedTable));
  }

  @Override
  public IcebergMarkers getMarkers() {
    return new IcebergMarkers(
        format.getDisplayName(),
        findTable().orElse(null),
        findTable().filter(format::mayHavePendingWrite).isPresent());
  }

  /**
   * Each data or delete file of any snapshot is a tombstone that never expires, even if it is also
   * live.
   */
  @Override
  public void forEachEntry(Consumer<FileEntry> output) {
    scanFiles(Expressions.alwaysTrue(), output::accept);
    if (state != null) {
      IcebergCodec codec = state.metadata.getCodec();
      createScanner(state)
          .forEachReferencedFile(
              state.table.snapshots(),
              file ->
                  output.accept(
                      new IcebergFile(
                          codec,
                          file instanceof DataFile data
                              ? data
                              : DataFiles.builder(PartitionSpec.unpartitioned())
                                  .withPath(file.location())
                                  .withFormat(file.format())
                                  .withFileSizeInBytes(file.fileSizeInBytes())
                                  .withRecordCount(0)
                                  .build(),
                          List.of(),
                          Long.MAX_VALUE,
                          false,
                          true)));
    }
  }

  @Override
  public TableWriteFormat createWriteFormat(TableMetadata metadata) {
    return ((IcebergMetadata) metadata).getCodec().createWriteFormat();
  }

  @Override
  public TableMetadata defineMetadata(TableTarget target, boolean isStream) {
    IcebergSchemas schemas = new IcebergSchemas(format.getTableName());
    TableDefinition table = target.definition().getTable();
    return wrapMetadata(
        state == null
            ? schemas.completeCreation(format.getStagedTable(), table)
            : schemas.replaceDefinition(
                state.table, table, format.getCatalogTable().getDeclaredProperties()));
  }

  @Override
  public TableMetadata alterMetadata(List<TableCommand> commands) {
    org.apache.iceberg.TableMetadata table = getState().table;
    for (TableCommand command : commands) {
      table =
          new IcebergSchemas(format.getTableName()).applyCommand(table, command, format.getStore());
    }
    return wrapMetadata(table);
  }

  private IcebergMetadata wrapMetadata(org.apache.iceberg.TableMetadata table) {
    IcebergMetadata metadata = new IcebergMetadata(format.getTableName(), table, table.schema());
    var _ = metadata.getSchema();
    return metadata;
  }

  @Override
  public TableMetadata restoreMetadata(
      TableSnapshot restored, Function<String, KeelsonException> errorFactory) {
    throw IcebergErrors.createWriteError(format.getTableName(), "RESTORE");
  }
}
