package dev.keelson.connectors.table.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.primitives.Longs;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.file.metadata.ConditionFilter;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.connectors.table.read.TableFileReader;
import dev.keelson.formats.RangeFilter;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.connector.DeletionVector;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableCommand;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** What the algorithms of {@code connectors.table} expect of every {@link TableFormat}. */
public abstract class TableFormatContract {
  private static final List<Field> COLUMNS =
      List.of(
          new Field("id", DataType.BIGINT),
          new Field("region", DataType.BIGINT),
          new Field("note", DataType.VARCHAR));
  protected static final TableDefinition DECLARATION =
      TestTables.defineTable(COLUMNS).toBuilder()
          .addPartitionColumns("region")
          .addPrimaryKey("id")
          .addNotNullColumns("id")
          .build();
  private static final int IDS_PER_REGION = 100;
  private static final FencingToken TOKEN = new FencingToken("cluster", 3, 2);

  @TempDir protected Path directory;
  protected ConnectorContext context;
  protected TableFormat format;
  protected TableLog log;
  private TableTarget target;
  protected LogWriter writer;

  /**
   * Returns the options of an absent table that will allow deletion vectors and keep no history.
   */
  protected abstract Map<String, String> defineOptions();

  protected abstract TableFormat createFormat(TableOptions options);

  /** Deletes the table, so that the same options describe an absent one again. */
  protected abstract void dropTable() throws IOException;

  /** Removes the commits before the latest one. */
  protected void expireHistory() {
    writer.compactLog(_ -> false);
    writer.expireHistory(Long.MAX_VALUE, false);
  }

  /**
   * Returns whether a removed file can be added again, so that a commit can reverse a compaction.
   */
  protected boolean tracksSupersededFiles() {
    return true;
  }

  @BeforeEach
  final void openTable() {
    context =
        new ConnectorContext(
            new ObjectStores(Map.of()), ObjectUris.toUri(directory.resolve("storage")), Map.of());
    TableDefinition table = DECLARATION.toBuilder().putAllOptions(defineOptions()).build();
    format = createFormat(new TableOptions(table, context));
    target =
        TableTarget.createTarget(
            context, format, SinkDefinition.newBuilder().setTable(table).build(), false);
    log = target.openLog();
    writer = format.createLogWriter(log);
  }

  @AfterEach
  final void closeTable() {
    writer.close();
    log.close();
  }

  @Test
  final void absentTableHasNoVersionFilesOrMarkers() {
    TableSnapshot snapshot = log.refreshSnapshot();

    assertThat(snapshot.exists()).isFalse();
    assertThat(snapshot.getVersion()).isEqualTo(-1);
    assertThat(listFiles(snapshot)).isEmpty();
    assertThat(snapshot.getMarkers().hasSeenToken(TOKEN)).isFalse();
    assertThat(log.loadVersion(0)).isEmpty();
    TestTables.assertFailure(
        ErrorCode.PATH_NOT_FOUND, () -> log.refreshSnapshot().checkReadable(), "does not exist");
  }

  @Test
  final void createsTableWithDeclaredSchema() {
    createTable();

    TableMetadata metadata = log.getSnapshot().getMetadata();
    assertThat(metadata.getSchema().getFields()).isEqualTo(COLUMNS);
    assertThat(metadata.getSchema().partitionColumnNames()).containsExactly("region");
    assertThat(metadata.getSchema().listNotNullColumns()).containsExactly("id");
    assertThat(metadata.getPrimaryKey()).containsExactly("id");
    assertThat(readLastCommit().getParentVersion()).isEqualTo(-1);
    assertThat(readLastCommit().summarize().changesMetadata()).isTrue();
  }

  @Test
  final void distinguishesTableThatWasCreatedAgain() throws IOException {
    createTable();
    String tableId = log.getSnapshot().getTableId();
    long fingerprint = log.getSnapshot().getSchemaFingerprint();
    String digest = readLastCommit().computeDigest();

    dropTable();
    assertThat(log.isSnapshotStored()).isFalse();
    createTable();

    assertThat(log.getSnapshot().getTableId()).isNotEqualTo(tableId);
    assertThat(log.getSnapshot().getSchemaFingerprint()).isNotEqualTo(fingerprint);
    assertThat(readLastCommit().computeDigest()).isNotEqualTo(digest);
  }

  /** A change without files must end the validity of a snapshot too, or a fence would not fence. */
  @Test
  final void refusesChangeOfOutdatedSnapshot() {
    createTable();
    TableUpdate addition = new TableUpdate.AddFile(stageFile(1), true);
    try (TableLog staleLog = target.openLog();
        LogWriter staleWriter = format.createLogWriter(staleLog)) {
      long staleVersion = staleLog.refreshSnapshot().getVersion();
      commitUpdates(new TableUpdate.RecordToken(TOKEN));

      assertThat(
              staleWriter.tryCommit(
                  new TableChange("WRITE", output -> output.accept(addition)), () -> {}))
          .isFalse();

      assertThat(staleLog.refreshSnapshot().getVersion())
          .isGreaterThan(staleVersion)
          .isEqualTo(log.getSnapshot().getVersion());
      assertThat(listFiles(staleLog.getSnapshot())).isEmpty();
    }
  }

  @Test
  final void sendsNoWriteIfCallbackThrows() {
    createTable();
    long version = log.getSnapshot().getVersion();
    List<String> events = new ArrayList<>();
    TableChange change =
        new TableChange(
            "WRITE",
            output -> {
              output.accept(new TableUpdate.AddFile(stageFile(1), true));
              events.add("updates");
            });

    TestTables.assertFailure(
        ErrorCode.CANCELLED,
        () ->
            writer.tryCommit(
                change,
                () -> {
                  events.add("callback");
                  throw new KeelsonException(ErrorCode.CANCELLED, "The write was withdrawn");
                }),
        "withdrawn");

    assertThat(events).containsExactly("updates", "callback");
    assertThat(log.refreshSnapshot().getVersion()).isEqualTo(version);
  }

  @Test
  final void markersOutliveHistory() {
    createTable();
    SinkCommit streamCommit = new SinkCommit("stream", 7, true, List.of());
    SinkCommit batchCommit = new SinkCommit("batch", 1, false, List.of());
    CommitMarker marker = new CommitMarker(7, 42);
    commitUpdates(
        new TableUpdate.RecordToken(TOKEN),
        new TableUpdate.RecordMarker(streamCommit, marker),
        new TableUpdate.RecordLastFile(99));
    assertThat(readLastCommit().hasMarker(streamCommit)).isTrue();
    assertThat(readLastCommit().hasMarker(batchCommit)).isFalse();
    commitUpdates(
        new TableUpdate.RecordMarker(batchCommit, CommitMarker.ofCommit(batchCommit)),
        new TableUpdate.RecordLoad("load"),
        new TableUpdate.RecordVersion(batchCommit));
    long batchVersion = log.getSnapshot().getVersion();
    commitUpdates();
    expireHistory();
    log.clearSnapshot();

    TableMarkers markers = log.refreshSnapshot().getMarkers();

    assertThat(format.getHistory().readCommit(batchVersion)).isEmpty();
    assertThat(markers.getToken(TOKEN.clusterId())).isEqualTo(TOKEN);
    assertThat(markers.hasSeenToken(new FencingToken("other", 1))).isFalse();
    TestTables.assertFailure(
        ErrorCode.STALE_EPOCH,
        () -> markers.checkToken(new FencingToken("cluster", 3, 1), "table"),
        "has seen epoch 3, attempt 2");
    assertThat(markers.getMarker(streamCommit)).isEqualTo(marker);
    assertThat(markers.hasApplied(batchCommit)).isTrue();
    assertThat(markers.hasApplied(new SinkCommit("stream", 8, true, List.of()))).isFalse();
    assertThat(markers.hasLoadMarker("load")).isTrue();
    assertThat(markers.findVersionMarker(batchCommit).orElseThrow().version())
        .isEqualTo(batchVersion);
    assertThat(markers.getLastFileId()).isEqualTo(99);
    assertThat(markers.getStreamOwnerIds()).containsExactly("stream");
  }

  @Test
  final void releasedStreamKeepsItsCommitsApplied() {
    createTable();
    SinkCommit commit = new SinkCommit("stream", 7, true, List.of());
    commitUpdates(new TableUpdate.RecordMarker(commit, CommitMarker.ofCommit(commit)));

    commitUpdates(new TableUpdate.ReleaseStream("stream"));

    TableMarkers markers = log.getSnapshot().getMarkers();
    assertThat(markers.getStreamOwnerIds()).isEmpty();
    assertThat(markers.getMarker(commit).sequenceNumber()).isZero();
    assertThat(markers.hasApplied(commit)).isTrue();
  }

  @Test
  final void prunesFilesByPartitionAndStatistics() {
    createTable();
    List<TableFile> files = List.of(stageFile(1, 5), stageFile(10, 20), stageFile(110));
    commitUpdates(
        files.stream()
            .map(file -> new TableUpdate.AddFile(file, true))
            .toArray(TableUpdate[]::new));

    assertThat(listMatchingUris(0, 5)).containsExactly(files.get(0).getUri());
    assertThat(listMatchingUris(0, 10)).containsExactly(files.get(1).getUri());
    assertThat(listMatchingUris(0, 6)).isEmpty();
    assertThat(listMatchingUris(1, 1)).containsExactly(files.get(2).getUri());
    FileCodec codec = log.getSnapshot().getCodec();
    assertThat(codec.canMatchPartition(files.get(0), createEqualityFilter(0, 6))).isTrue();
    assertThat(codec.canMatchPartition(files.get(0), createEqualityFilter(1, 1))).isFalse();

    RangeFilter negation = createNegatedFilter(TestTables.compareColumn(1, "less", 1));
    assertThat(codec.canMatchPartition(files.get(0), negation)).isFalse();
    assertThat(codec.canMatchPartition(files.get(2), negation)).isTrue();
    List<String> uris = new ArrayList<>();
    log.getSnapshot().forEachMatchingFile(negation, file -> uris.add(file.getUri()));
    assertThat(uris).containsExactly(files.get(2).getUri());
  }

  @Test
  final void identifiesColumnsAcrossRenamesAndDrops() {
    createTable();
    commitUpdates(new TableUpdate.AddFile(stageFile(101), true));
    TableMetadata formerMetadata = log.getSnapshot().getMetadata();
    long formerFingerprint = log.getSnapshot().getSchemaFingerprint();

    alterTable(
        TableCommand.newBuilder()
            .setDropColumn(TableCommand.DropColumn.newBuilder().setName("note")));
    alterTable(
        TableCommand.newBuilder()
            .setAddColumn(
                TableCommand.AddColumn.newBuilder()
                    .setColumn(TypeCodec.encodeFields(COLUMNS).getLast())));
    assertThat(log.getSnapshot().getSchemaFingerprint()).isNotEqualTo(formerFingerprint);
    alterTable(
        TableCommand.newBuilder()
            .setRenameColumn(
                TableCommand.RenameColumn.newBuilder().setName("id").setNewName("number")));

    assertThat(log.getSnapshot().getSchema().getFields())
        .extracting(Field::name)
        .containsExactly("number", "region", "note");
    assertThat(readRows(log.getSnapshot())).containsExactly(TestTables.createRow(101L, 1L, null));
    assertThat(listMatchingUris(0, 101)).hasSize(1);
    assertThat(formerMetadata.getSchema().getFields()).isEqualTo(COLUMNS);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  final void snapshotsAndCommitsAgreeWithModel(long seed) {
    createTable();
    Random random = new Random(seed);
    Map<String, StoredRows> model = new TreeMap<>();
    NavigableMap<Long, List<Long>> expectedIdsByVersion = new TreeMap<>();
    long firstVersion = log.getSnapshot().getVersion();
    for (int step = 0; step < 25; step++) {
      applyRandomChange(random, model);
      expectedIdsByVersion.put(
          log.getSnapshot().getVersion(),
          model.values().stream().flatMap(rows -> rows.listLiveIds().stream()).sorted().toList());
      if (random.nextInt(8) == 0) {
        writer.compactLog(_ -> false);
      }
    }
    long lastVersion = log.getSnapshot().getVersion();

    assertThat(format.getHistory().listVersions(lastVersion))
        .startsWith(firstVersion)
        .endsWith(expectedIdsByVersion.keySet().toArray(Long[]::new));
    Set<HashCode> replayedKeys = new HashSet<>();
    long reachedVersion =
        format
            .getHistory()
            .forEachSuccessor(
                firstVersion,
                Long.MAX_VALUE,
                commit -> {
                  commit.forEachEntry(
                      entry ->
                          assertThat(
                                  entry.isAdd()
                                      ? replayedKeys.add(entry.getKey())
                                      : replayedKeys.remove(entry.getKey()))
                              .isTrue());
                  TableSnapshot snapshot = log.loadVersion(commit.getVersion()).orElseThrow();
                  assertThat(listFiles(snapshot))
                      .extracting(TableFile::getKey)
                      .containsExactlyInAnyOrderElementsOf(replayedKeys);
                  assertThat(readIds(snapshot))
                      .isEqualTo(expectedIdsByVersion.get(commit.getVersion()));
                });
    assertThat(reachedVersion).isEqualTo(lastVersion);
  }

  private record StoredRows(List<Long> ids, RoaringBitmap deletedPositions) {
    List<Long> listLiveIds() {
      return IntStream.range(0, ids.size())
          .filter(position -> !deletedPositions.contains(position))
          .mapToObj(ids::get)
          .toList();
    }
  }

  /** Appends a file, or removes, copies or deletes a row of a live one. */
  private void applyRandomChange(Random random, Map<String, StoredRows> model) {
    List<TableFile> files = listFiles(log.getSnapshot());
    if (files.isEmpty() || random.nextInt(3) == 0) {
      long firstId = random.nextLong(3) * IDS_PER_REGION;
      commitUpdates(
          new TableUpdate.AddFile(
              stageModelFile(
                  random
                      .longs(1 + random.nextInt(20), firstId, firstId + IDS_PER_REGION)
                      .boxed()
                      .toList(),
                  model),
              true));
      assertThat(readLastCommit().summarize().addedFileCount()).isEqualTo(1);
      return;
    }
    TableFile file = files.get(random.nextInt(files.size()));
    StoredRows rows = model.get(file.getUri());
    assertThat(file.findRowCount()).hasValue(rows.ids.size());
    assertThat(file.getDeletedRowCount()).isEqualTo(rows.deletedPositions.getLongCardinality());
    int kind = random.nextInt(4);
    boolean isCopy = kind == 0 && !rows.listLiveIds().isEmpty();
    if (kind >= 2) {
      rows.deletedPositions.add(random.nextInt(rows.ids.size()));
      commitUpdates(
          new TableUpdate.RemoveFile(file, true, false),
          new TableUpdate.AddFile(deletePositions(file, rows.deletedPositions), true));
    } else if (isCopy) {
      model.remove(file.getUri());
      commitUpdates(
          new TableUpdate.RemoveFile(file, false, true),
          new TableUpdate.AddFile(stageModelFile(rows.listLiveIds(), model), false));
    } else {
      model.remove(file.getUri());
      commitUpdates(new TableUpdate.RemoveFile(file, true, false));
    }
    CommitSummary summary = readLastCommit().summarize();
    assertThat(summary.changesData()).isEqualTo(!isCopy);
    assertThat(summary.isStreamCompaction()).isEqualTo(isCopy && tracksSupersededFiles());
    assertThat(summary.isBlindAppend()).isFalse();
  }

  private TableFile stageModelFile(List<Long> ids, Map<String, StoredRows> model) {
    TableFile file = stageFile(Longs.toArray(ids));
    model.put(file.getUri(), new StoredRows(ids, new RoaringBitmap()));
    return file;
  }

  protected final TableFile deletePositions(TableFile file, RoaringBitmap positions) {
    try (DeletionVectorWriter vectors = format.createVectorWriter(target.getStagingUri("job"))) {
      DeletionVector vector = vectors.addVector(file.getUri(), positions);
      assertThat(vectors.completeFiles()).hasSize(1);
      return file.withDeletionVector(vector, file.findRowCount().orElseThrow());
    }
  }

  protected final void createTable() {
    TableMetadata metadata = log.refreshSnapshot().defineMetadata(target, false);
    // The result may be false although the change is applied.
    var _ =
        writer.tryCommit(
            new TableChange(
                "CREATE", output -> output.accept(new TableUpdate.SetMetadata(metadata))),
            () -> {});
    assertThat(log.refreshSnapshot().exists()).isTrue();
  }

  private void alterTable(TableCommand.Builder command) {
    commitUpdates(
        new TableUpdate.SetMetadata(log.getSnapshot().alterMetadata(List.of(command.build()))));
  }

  protected final void commitUpdates(TableUpdate... updates) {
    long baseVersion = log.refreshSnapshot().getVersion();
    assertThat(writer.tryCommit(new TableChange("WRITE", List.of(updates)::forEach), () -> {}))
        .isTrue();
    assertThat(readLastCommit().getParentVersion()).isEqualTo(baseVersion);
  }

  /** All {@code ids} must be of one region. */
  protected final TableFile stageFile(long... ids) {
    TableSnapshot snapshot = log.getSnapshot();
    try (PartitionedWriter files =
        format.createFileWriter(
            snapshot.createWriteFormat(snapshot.getMetadata()),
            target.layout(),
            target.getStagingUri("job"),
            UUID.randomUUID().toString())) {
      files.addBatch(
          ColumnValues.createBatch(
              TestTables.getTypes(COLUMNS),
              Arrays.stream(ids)
                  .mapToObj(id -> TestTables.createRow(id, id / IDS_PER_REGION, "note " + id))
                  .toList()));
      return snapshot.getCodec().convertStagedFile(Iterables.getOnlyElement(files.completeFiles()));
    }
  }

  private LogCommit readLastCommit() {
    return format.getHistory().readCommit(log.getSnapshot().getVersion()).orElseThrow();
  }

  protected static List<TableFile> listFiles(TableSnapshot snapshot) {
    List<TableFile> files = new ArrayList<>();
    snapshot.forEachFile(files::add);
    return files;
  }

  private RangeFilter createEqualityFilter(int columnIndex, long value) {
    return new ConditionFilter(
        log.getSnapshot().getSchema().getFields(),
        List.of(TestTables.compareColumn(columnIndex, BuiltInScalar.EQUAL.getPlanName(), value)));
  }

  /** Returns a filter for {@code NOT COALESCE(condition)}, which only an evaluation can decide. */
  private RangeFilter createNegatedFilter(Expression condition) {
    Expression result = condition;
    for (BuiltInScalar function : List.of(BuiltInScalar.COALESCE, BuiltInScalar.NOT)) {
      result =
          condition.toBuilder()
              .setCall(
                  Call.newBuilder().setFunctionName(function.getPlanName()).addArguments(result))
              .build();
    }
    return new ConditionFilter(log.getSnapshot().getSchema().getFields(), List.of(result));
  }

  private List<String> listMatchingUris(int columnIndex, long value) {
    List<String> uris = new ArrayList<>();
    log.getSnapshot()
        .forEachMatchingFile(
            createEqualityFilter(columnIndex, value), file -> uris.add(file.getUri()));
    return uris;
  }

  private List<List<Object>> readRows(TableSnapshot snapshot) {
    List<Field> columns = snapshot.getSchema().getFields();
    List<List<Object>> rows = new ArrayList<>();
    new TableFileReader(format, columns)
        .readFiles(
            Lists.transform(listFiles(snapshot), snapshot.getCodec()::describeFile),
            context.createMemoryReservation(),
            batch -> rows.addAll(ColumnValues.getRows(TestTables.getTypes(columns), batch)));
    return rows;
  }

  protected final List<Long> readIds(TableSnapshot snapshot) {
    return readRows(snapshot).stream().map(row -> (Long) row.getFirst()).sorted().toList();
  }
}
