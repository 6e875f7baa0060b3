package dev.keelson.connectors.iceberg;

import static dev.keelson.connectors.TestTables.TOKEN;
import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.connectors.SinkContract;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableCommand;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ExternalCatalog;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.testservices.HttpProxy;
import dev.keelson.testservices.IcebergCatalogServer;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Commits through a proxy that loses, delays and repeats requests, while another engine changes the
 * table.
 */
final class IcebergSinkTest extends SinkContract {
  private static final HttpProxy.Response UNAVAILABLE = new HttpProxy.Response(503, "");

  private static IcebergCatalogServer server;
  private static HttpProxy proxy;
  private CatalogFixture catalog;

  enum DelayedRequest {
    WRITE,
    FENCE,
    ALTER,
    FIRST_WRITE,
    FIRST_FENCE
  }

  enum OutsideChange {
    NONE,
    ROLLBACK,
    REPLACEMENT,
    EXPIRY
  }

  @BeforeAll
  static void startServer() throws IOException {
    server = IcebergCatalogServer.start();
    proxy = new HttpProxy(server.getUri());
  }

  @AfterAll
  static void stopServer() {
    proxy.close();
    server.close();
  }

  @Override
  protected TableDefinition defineEmptyTable(String name) {
    proxy.setHandler(proxy::forwardRequest);
    catalog = new CatalogFixture(tables, proxy.getUri());
    return createTable(3);
  }

  private TableDefinition createTable(int formatVersion) {
    return catalog.createTable(
        TestTables.defineTable(COLUMNS, "format-version", Integer.toString(formatVersion)));
  }

  @Override
  protected List<List<Object>> readCommittedRows() {
    return tables.readRows(table);
  }

  @Override
  protected void resetTable() {
    catalog.commitOutsideChange(
        table,
        (base, changed) ->
            changed
                .removeRef("main")
                .removeProperties(
                    Sets.filter(base.properties().keySet(), key -> key.startsWith("keelson."))));
  }

  private List<Object> readIds() {
    return readCommittedRows().stream().map(List::getFirst).sorted().toList();
  }

  private SinkCommit stageBatch(String jobId, long id) {
    return new SinkCommit(jobId, 1, false, stageAppend(jobId, 1, id).pendingWrites());
  }

  /**
   * Runs {@code action}, whose first write with {@code text} gets {@code fault}. Returns that
   * request.
   */
  private HttpProxy.Request injectFault(
      String text, Function<HttpProxy.Request, HttpProxy.Response> fault, Runnable action) {
    AtomicReference<HttpProxy.Request> selected = new AtomicReference<>();
    proxy.setHandler(
        request ->
            !request.method().equals("GET")
                    && request.body().contains(text)
                    && selected.compareAndSet(null, request)
                ? fault.apply(request)
                : proxy.forwardRequest(request));
    action.run();
    return requireNonNull(selected.get());
  }

  private HttpProxy.Request delayRequest(String text, Runnable action) {
    return injectFault(
        text, _ -> UNAVAILABLE, () -> assertFailure(ErrorCode.SERVICE_UNAVAILABLE, action, "503"));
  }

  private HttpProxy.Request delayRequest(DelayedRequest kind) {
    if (kind == DelayedRequest.FIRST_WRITE || kind == DelayedRequest.FIRST_FENCE) {
      resetTable();
    }
    return switch (kind) {
      case WRITE, FIRST_WRITE ->
          delayRequest(
              "batch.stale",
              () -> createCommitter(Mode.APPEND, TOKEN).publishCommit(stageBatch("stale", 1)));
      case FENCE, FIRST_FENCE -> delayRequest("", createCommitter(Mode.APPEND, TOKEN)::fenceTable);
      case ALTER ->
          delayRequest(
              "",
              () -> {
                try (SinkCommitter committer =
                    tables
                        .createSink(
                            SinkDefinition.newBuilder()
                                .setTable(table)
                                .setMode(Mode.COMMAND)
                                .addCommands(
                                    TableCommand.newBuilder()
                                        .setDropColumn(
                                            TableCommand.DropColumn.newBuilder().setName("name")))
                                .build())
                        .createCommitter(TOKEN)) {
                  committer.publishCommit(new SinkCommit("stale", 1, false, List.of()));
                }
              });
    };
  }

  static Stream<Arguments> listRaces() {
    return Lists.<Object>cartesianProduct(
            List.of(DelayedRequest.values()), List.of(OutsideChange.values()), List.of(2, 3))
        .stream()
        .map(values -> Arguments.of(values.toArray()));
  }

  @ParameterizedTest
  @MethodSource("listRaces")
  void fenceOutlastsOutsideChangeAndDelayedRequest(
      DelayedRequest kind, OutsideChange change, int formatVersion) {
    table = createTable(formatVersion);
    long creationId = catalog.loadTable(table).currentSnapshot().snapshotId();
    HttpProxy.Request delayed = delayRequest(kind);
    long assertedId =
        Optional.ofNullable(catalog.loadTable(table).currentSnapshot())
            .map(Snapshot::snapshotId)
            .orElse(creationId);
    SinkCommit staleCommit = new SinkCommit("stale", 1, false, List.of());
    SinkCommitter successor = createCommitter(Mode.APPEND, NEXT_TOKEN);
    assertThat(successor.probeCommit(staleCommit)).isFalse();
    switch (change) {
      case NONE -> {}
      case ROLLBACK ->
          catalog.commitOutsideChange(
              table, (_, changed) -> changed.setBranchSnapshot(assertedId, "main"));
      case REPLACEMENT ->
          catalog.commitOutsideChange(table, (_, changed) -> changed.removeRef("main"));
      case EXPIRY -> catalog.expireSnapshots(table);
    }

    var _ = proxy.forwardRequest(delayed);

    assertThat(readIds()).isEmpty();
    assertThat(catalog.loadTable(table).schema().columns()).hasSize(2);
    assertThat(successor.probeCommit(staleCommit)).isFalse();
    assertFailure(
        ErrorCode.STALE_EPOCH,
        () -> createCommitter(Mode.APPEND, TOKEN).publishCommit(stageBatch("stale", 1)),
        "epoch 2");
    successor.publishCommit(stageBatch("next", 2));
    assertThat(readIds()).containsExactly(2L);
  }

  /** The control of the races: only the fence makes the catalog refuse these requests. */
  @ParameterizedTest
  @EnumSource
  void delayedRequestAppliesWithoutFence(DelayedRequest kind) {
    assertThat(proxy.forwardRequest(delayRequest(kind)).status()).isEqualTo(200);
  }

  @Test
  void probeFencesOwnRequestWithUnknownOutcome() {
    SinkCommitter committer = createCommitter(Mode.APPEND, TOKEN);
    committer.fenceTable();
    SinkCommit commit = stageBatch("job", 1);
    HttpProxy.Request delayed = delayRequest("", () -> committer.publishCommit(commit));

    assertThat(committer.probeCommit(commit)).isFalse();

    assertThat(proxy.forwardRequest(delayed).status()).isEqualTo(409);
  }

  @Test
  void appliesCommitOnceDespiteLostResponsesAndRepeatedRequests() {
    SinkCommit lost = stageBatch("lost", 1);
    var _ =
        injectFault(
            "",
            request -> {
              var _ = proxy.forwardRequest(request);
              return HttpProxy.Response.LOST;
            },
            () ->
                assertFailure(
                    ErrorCode.SERVICE_UNAVAILABLE,
                    () -> createCommitter(Mode.APPEND, TOKEN).publishCommit(lost),
                    "Cannot reach"));
    SinkCommitter successor = createCommitter(Mode.APPEND, NEXT_TOKEN);
    var _ =
        injectFault(
            "",
            request -> {
              var _ = proxy.forwardRequest(request);
              return proxy.forwardRequest(request);
            },
            () -> successor.publishCommit(stageBatch("repeated", 2)));
    catalog.expireSnapshots(table);
    successor.publishCommit(lost);
    SinkCommit late = stageBatch("late", 3);
    HttpProxy.Request delayed = delayRequest("", () -> successor.publishCommit(late));
    successor.publishCommit(late);

    assertThat(proxy.forwardRequest(delayed).status()).isEqualTo(409);
    assertThat(readIds()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void createsTableOnceAndWithItsRows() {
    table = catalog.stageTable(TestTables.defineTable(COLUMNS));
    SinkCommit commit = stageBatch("job", 1);
    HttpProxy.Request delayed =
        delayRequest("", () -> createCommitter(Mode.CREATE, TOKEN).publishCommit(commit));
    SinkCommitter successor = createCommitter(Mode.CREATE, NEXT_TOKEN);
    assertThat(catalog.openTable(table).loadTable()).isEmpty();
    assertFailure(
        ErrorCode.SERVICE_UNAVAILABLE,
        () -> successor.probeCommit(commit),
        "could still create it");

    successor.publishCommit(commit);

    assertThat(proxy.forwardRequest(delayed).status()).isEqualTo(409);
    assertThat(readIds()).containsExactly(1L);
  }

  @Test
  void stopsStreamAfterOutsideRollback() {
    SinkCommitter committer = createCommitter(Mode.APPEND, TOKEN);
    committer.publishCommit(stageAppend("job", 1, 1));
    long firstId = catalog.loadTable(table).currentSnapshot().snapshotId();
    committer.publishCommit(stageAppend("job", 2, 2));
    long secondId = catalog.loadTable(table).currentSnapshot().snapshotId();
    catalog.commitOutsideChange(table, (_, changed) -> changed.setBranchSnapshot(firstId, "main"));
    SinkCommit next = stageAppend("job", 3, 3);

    assertFailure(ErrorCode.SINK_CONFLICT, () -> committer.publishCommit(next), "rolled back");

    catalog.commitOutsideChange(table, (_, changed) -> changed.setBranchSnapshot(secondId, "main"));
    committer.publishCommit(next);
    assertThat(readIds()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void deletesOnlyStagedFilesThatNoSnapshotHas() {
    SinkCommitter committer = createCommitter(Mode.APPEND, TOKEN);
    SinkCommit commit = stageBatch("job", 1);
    var _ = stageBatch("job", 2);
    committer.publishCommit(commit);
    tables.writeRows(table, Mode.OVERWRITE, List.of(createRow(3L, "row")));
    Supplier<List<String>> stagedUris =
        () ->
            Lists.transform(
                tables
                    .getContext()
                    .objectStore()
                    .listObjects(table.getOptionsOrThrow("path") + "/job-job"),
                ObjectMetadata::uri);
    assertThat(stagedUris.get()).hasSize(2);

    committer.deleteStagedData("job", List.of(), List.of(commit));
    RestTable stored = catalog.openTable(table);
    stored
        .getCatalog()
        .renameTable(stored.getIdentifier(), TableIdentifier.of(stored.getNamespace(), "renamed"));
    committer.deleteStagedData("job", List.of());

    assertThat(stagedUris.get())
        .containsExactly(
            Iterables.getOnlyElement(StagedFiles.parseFiles(commit.pendingWrites())).getUri());
  }

  @Test
  void repeatsRenameAndDropAfterLostResponses() {
    Consumer<TableDefinition> publisher =
        change -> {
          Runnable publication =
              () ->
                  tables
                      .createSink(change, Mode.CREATE)
                      .createCommitter(TOKEN)
                      .publishCommit(new SinkCommit("job", 1, false, List.of()));
          var _ =
              injectFault(
                  "",
                  request -> {
                    var _ = proxy.forwardRequest(request);
                    return UNAVAILABLE;
                  },
                  () -> assertFailure(ErrorCode.SERVICE_UNAVAILABLE, publication, "503"));
          publication.run();
        };
    ExternalCatalog names = catalog.openCatalog();

    publisher.accept(names.defineRename(table, CatalogFixture.SCHEMA_NAME, "moved"));
    assertThat(catalog.openTable(table).loadTable()).isEmpty();
    publisher.accept(
        names.defineTableDrop(names.findTable(CatalogFixture.SCHEMA_NAME, "moved").orElseThrow()));

    assertThat(names.listTables(CatalogFixture.SCHEMA_NAME)).doesNotContain("moved");
  }
}
