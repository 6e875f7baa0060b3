package dev.keelson.master.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.keelson.api.client.JobState;
import dev.keelson.master.commit.JobIds;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.commit.PinnedTables;
import dev.keelson.master.commit.WaitCauses;
import dev.keelson.master.garbage.GarbageCollector;
import dev.keelson.master.state.BlobStore;
import dev.keelson.master.state.CatalogConflict;
import dev.keelson.master.state.DecisionLog;
import dev.keelson.master.state.EncryptionKey;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.Session;
import dev.keelson.planner.access.Users;
import dev.keelson.planner.catalog.Catalog;
import dev.keelson.planner.catalog.CatalogExport;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.catalog.Warehouse;
import dev.keelson.planner.job.ScriptPlanner;
import dev.keelson.protocol.client.UserIdentity;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.CommitDecision;
import dev.keelson.protocol.log.JobEnd;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.CatalogTransaction;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Plans real scripts, and applies their records to a state that is restored from its snapshot after
 * each.
 */
class CatalogStoreTest {
  private static final String CREATION = "CREATE TABLE s.u AS SELECT 1 AS id";

  private final ReplicatedState state = new ReplicatedState();
  private final ObjectStores store = new ObjectStores();
  @TempDir Path directory;
  private LeaderContext context;
  private long epoch;

  @BeforeEach
  void createCatalog() {
    startLeader(new EncryptionKey("first"));
    runScript(
        "CREATE SCHEMA s; CREATE SCHEMA empty; CREATE TABLE s.t (id INT); CREATE VIEW s.v AS SELECT 'swordfish' AS salt");
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      CREATE TABLE s.u AS TABLE s.t | CREATE VIEW s.u AS SELECT 1 | drops s.u
      CREATE TABLE empty.u AS TABLE s.t | DROP SCHEMA empty | drops empty
      DROP SCHEMA empty | ALTER TABLE s.t RENAME TO empty.t | drops empty
      INSERT INTO s.t VALUES (1) | DROP SCHEMA s CASCADE | writes it
      DELETE FROM s.t | CREATE OR REPLACE TABLE s.t WITH ('connector' = 'range', 'end' = '1') | writes it
      DROP TABLE s.t | INSERT INTO s.t VALUES (1) | drops s.t
      CREATE SCHEMA IF NOT EXISTS n | CREATE SCHEMA n | drops n
      INSERT INTO s.t VALUES (1) | COMMENT ON TABLE s.t IS 'x'; ALTER TABLE s.t RENAME TO u |
      TABLE s.t | DROP TABLE s.t |
      CREATE SCHEMA IF NOT EXISTS n; CREATE TABLE n.a AS TABLE s.t | CREATE SCHEMA IF NOT EXISTS n; CREATE TABLE n.b AS TABLE s.t |
      CREATE OR REPLACE VIEW s.v AS SELECT 'swordfish' AS salt | CREATE OR REPLACE VIEW s.v AS SELECT 'swordfish' AS salt |
      """)
  void locksNamesOfUnfinishedJob(
      String unfinishedScript, String script, @Nullable String expectedConflict) {
    String jobId = submitPlan(planScript(unfinishedScript));
    JobPlan plan = planScript(script);

    if (expectedConflict != null) {
      assertRefused(plan, expectedConflict);
      context.log().appendJobEnd(jobId, JobEnd.newBuilder().setOutcome(JobOutcome.CANCELLED));
    }

    assertThat(state.getJobs().findJob(submitPlan(plan))).isPresent();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      INSERT INTO s.t VALUES (1) | DROP TABLE s.t; CREATE TABLE s.t (id INT)
      TABLE s.v | CREATE OR REPLACE VIEW s.v AS SELECT 2
      CREATE TABLE s.u (id INT) | ALTER TABLE s.t RENAME TO u
      DROP SCHEMA s CASCADE | CREATE TABLE s.u (id INT)
      CREATE TABLE empty.u (id INT) | DROP SCHEMA empty
      """)
  void ignoresSubmissionThatWasPlannedBeforeChange(String script, String concurrentScript) {
    JobPlan plan = planScript(script);
    runScript(concurrentScript);

    assertRefused(plan, "has changed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"INSERT INTO s.t VALUES (1)", "ALTER TABLE s.t SET ('delta.appendOnly' = 'true')"})
  void plansRemovalAgainIfWriterOfTableHasFinishedDuringPlanning(String concurrentScript) {
    CatalogAdmission admission = new CatalogAdmission(context);
    CatalogTransaction swap =
        planScript("CREATE TABLE s.u AS TABLE s.t; DROP TABLE s.t; ALTER TABLE s.u RENAME TO t")
            .getCatalogTransaction()
            .toBuilder()
            .setFinishedWriteCount(state.getCatalog().getFinishedWriteCount())
            .build();

    runScript("CREATE TABLE s.other AS SELECT 1 AS id");
    assertThat(admission.findConflict(swap)).isEmpty();
    runScript(concurrentScript);

    assertThat(admission.findConflict(swap))
        .contains(new CatalogConflict("s.t has changed while the script was planned", "", false));
  }

  @Test
  void admitsNoWriterBetweenLastCheckOfRemovalAndItsRecord() throws InterruptedException {
    RemovalLock lock = new RemovalLock(new CatalogAdmission(context));
    JobPlan swap = planScript("CREATE TABLE s.u AS TABLE s.t; DROP TABLE s.t");
    JobPlan insertion = planScript("INSERT INTO s.t VALUES (1)");
    AtomicReference<String> writerId = new AtomicReference<>("");
    Thread writer =
        new Thread(
            () ->
                lock.appendSubmission(
                    insertion.getCatalogTransaction(), () -> writerId.set(submitPlan(insertion))));

    lock.appendSubmission(
        swap.getCatalogTransaction(),
        () -> {
          writer.start();
          while (writer.isAlive() && writer.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
          }
          assertThat(state.getJobs().findJob(submitPlan(swap))).isPresent();
        });
    writer.join();

    assertThat(writerId.get()).isNotEmpty();
    assertThat(state.getJobs().findJob(writerId.get())).isEmpty();
  }

  @Test
  void protectsWrittenTableUnderItsNewName() {
    var _ = submitPlan(planScript("INSERT INTO s.t VALUES (1)"));
    runScript("ALTER TABLE s.t RENAME TO u; CREATE TABLE s.t (id INT)");
    runScript("DROP TABLE s.t");

    assertRefused(planScript("DROP TABLE s.u"), "writes it");
  }

  @Test
  void addsNamesOnlyWithPublication() {
    String jobId = submitPlan(planScript(CREATION + "; CREATE OR REPLACE VIEW s.v AS TABLE s.u"));
    decideCommit(jobId);
    assertThatThrownBy(() -> planScript("TABLE s.u")).hasMessageContaining("not found");
    assertRefused(planScript("TABLE s.v"), "drops s.v");

    context.log().appendRecord(LogRecord.newBuilder().setJobId(jobId).setPublishedCheckpointId(1));

    assertThat(state.getCatalog().getSnapshot().findEntry(new TableName("s", "u"))).isPresent();
    assertThat(state.getCatalog().getContent().droppedTables()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesNoNameIfDecidedCommitIsGivenUp(boolean isAbandoned) {
    List<CatalogEntry> entries = state.getCatalog().getSnapshot().listEntries();
    String jobId = submitPlan(planScript(CREATION + "; DROP TABLE s.t"));
    decideCommit(jobId);

    LogRecord.Builder end = LogRecord.newBuilder().setJobId(jobId);
    context
        .log()
        .appendRecord(
            isAbandoned
                ? end.setResolution(Failure.getDefaultInstance())
                : end.setJobEnd(
                    JobEnd.newBuilder()
                        .setOutcome(JobOutcome.FAILED)
                        .setAbandonsPublication(true)));

    assertThat(state.getCatalog().getSnapshot().listEntries()).isEqualTo(entries);
    assertThat(state.getCatalog().getContent().droppedTables())
        .singleElement()
        .matches(
            table ->
                table.getDirectoryName().startsWith("s.u-")
                    && (table.getRetentionMillis() > 0) == isAbandoned);
  }

  @Test
  void neverReplacesLostFilesByEmptyTable() {
    String renameId = submitPlan(planScript("ALTER TABLE s.t RENAME TO u"));
    String uri = storeTable();
    decideCommit(renameId);

    store.deleteDirectory(uri, Set.of());

    assertThatThrownBy(() -> planScript("TABLE s.u")).hasMessageContaining("does not exist");
  }

  @Test
  void deletesDroppedTableAfterItsRetentionAndItsReaders() {
    String uri = storeTable();
    runScript("DROP TABLE s.t");
    collectGarbage(Duration.ofDays(7).minusMinutes(1));
    try (PinnedTables.Session reader = context.pinnedTables().openSession()) {
      reader.pinTable(uri);
      collectGarbage(Duration.ofDays(8));
    }
    assertThat(store.listObjects(uri)).isNotEmpty();

    collectGarbage(Duration.ofDays(8));

    assertThat(store.listObjects(uri)).isEmpty();
    assertThat(state.getCatalog().getContent().droppedTables()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s | DROP TABLE s.t", "DROP TABLE s.t | %s | DROP TABLE s.e"})
  void keepsDirectoryOfExternalTable(String scripts) {
    String uri = storeTable();
    Splitter.on('|')
        .split(
            scripts.formatted(
                "CREATE TABLE s.e WITH ('connector' = 'delta', 'path' = '" + uri + "')"))
        .forEach(this::runScript);

    collectGarbage(Duration.ofDays(8));

    assertThat(store.listObjects(uri)).isNotEmpty();
  }

  @Test
  void exportsEachStateInAtMostTwoFiles() {
    // The transaction takes several records.
    runScript(
        IntStream.range(0, 12_000)
            .mapToObj("CREATE TABLE s.table_%d (id INT);"::formatted)
            .collect(Collectors.joining()));
    CatalogExport export =
        CatalogExport.createForCluster(store, context.connectorContext().storageUri(), "cluster");
    for (int leaderIndex = 0; leaderIndex < 2; leaderIndex++) {
      startLeader(new EncryptionKey("first"));
      CatalogMaintainer maintainer = new CatalogMaintainer(context);
      for (String script :
          List.of(
              "CREATE SCHEMA z%d",
              "DROP TABLE s.table_1%d",
              "ALTER TABLE s.table_2%d RENAME TO a%1$d",
              "DROP SCHEMA z%d")) {
        runScript(script.formatted(leaderIndex));

        maintainer.maintainCatalog();

        CatalogExport.Content content = export.readContent();
        assertThat(
                content
                    .snapshot()
                    .listEntries()
                    .equals(state.getCatalog().getSnapshot().listEntries()))
            .as("%s", script)
            .isTrue();
        assertThat(content.droppedTables())
            .isEqualTo(state.getCatalog().getContent().droppedTables());
        assertThat(export.listFileNames()).hasSize(script.startsWith("CREATE") ? 1 : 2);
      }
    }
  }

  @Test
  void movesSecretsToRotatedKey() {
    assertThat(state.createSnapshot().toStringUtf8()).doesNotContain("swordfish");
    startLeader(new EncryptionKey("second"));
    assertThatThrownBy(() -> planScript("TABLE s.v"))
        .hasMessageContaining("previous-encryption.keys");

    startLeader(new EncryptionKey("second", List.of("first")));
    new CatalogMaintainer(context).maintainCatalog();

    startLeader(new EncryptionKey("second"));
    assertThat(planScript("TABLE s.v").toByteString().toString(StandardCharsets.ISO_8859_1))
        .contains("swordfish");
  }

  @Test
  void detectsChangedDependencyOfStream() {
    CatalogAdmission admission = new CatalogAdmission(context);
    Submission submission =
        admission.attachTransaction(
            "stream",
            Submission.newBuilder().setIsStream(true).build(),
            planScript("CREATE VIEW s.w AS TABLE s.v; INSERT INTO s.t SELECT 1 FROM s.w")
                .getCatalogTransaction());
    context.log().appendRecord(LogRecord.newBuilder().setJobId("stream").setSubmission(submission));
    runScript(CREATION);
    assertThat(admission.hasUnchangedDependencies(submission)).isTrue();

    runScript("CREATE OR REPLACE VIEW s.v AS SELECT 'other' AS salt");

    assertThat(admission.hasUnchangedDependencies(submission)).isFalse();
  }

  @Test
  void dependencySurvivesKeyRotation() {
    Submission submission =
        new CatalogAdmission(context)
            .attachTransaction(
                "stream",
                Submission.newBuilder().setIsStream(true).build(),
                planScript("INSERT INTO s.t SELECT 1 FROM s.v").getCatalogTransaction());

    startLeader(new EncryptionKey("second", List.of("first")));
    new CatalogMaintainer(context).maintainCatalog();

    assertThat(new CatalogAdmission(context).hasUnchangedDependencies(submission)).isTrue();
    runScript("CREATE OR REPLACE VIEW s.v AS SELECT 'other' AS salt");
    assertThat(new CatalogAdmission(context).hasUnchangedDependencies(submission)).isFalse();
  }

  @Test
  void scriptWaitsForTheNewNameOfACommittingJobButNotForAnother() throws InterruptedException {
    String jobId = submitPlan(planScript(CREATION));
    decideCommit(jobId);
    Function<String, CatalogAdmission.Attempt> attemptCreator =
        script -> () -> state.getCatalog().findConflict(planScript(script).getCatalogTransaction());

    assertThat(
            DecidedNames.trySubmit(state.getCatalog(), attemptCreator.apply("SELECT * FROM s.u"))
                .orElseThrow()
                .jobId())
        .isEqualTo(jobId);
    assertThatThrownBy(
            () ->
                DecidedNames.trySubmit(
                    state.getCatalog(), attemptCreator.apply("SELECT * FROM s.menu")))
        .hasMessageContaining("not found");
  }

  private void startLeader(EncryptionKey key) {
    ConnectorContext storage = new ConnectorContext(store, ObjectUris.toUri(directory), Map.of());
    InstantSource clock = InstantSource.fixed(Instant.EPOCH);
    DecisionLog log =
        new DecisionLog(
            record -> {
              if (!record.isEmpty()) {
                state.applyRecord(record);
                state.restoreSnapshot(state.createSnapshot());
              }
              return CompletableFuture.completedFuture(null);
            },
            clock);
    context =
        new LeaderContext(
            ++epoch,
            state,
            log,
            new BlobStore(store, storage.storageUri(), key),
            storage,
            new ConnectorRegistry(storage)::createSink,
            new PinnedTables(state, clock),
            new WaitCauses(),
            new JobIds("cluster"));
  }

  @Test
  void refusesPlanFromBeforeARevocation() {
    runScript("GRANT SELECT ON SCHEMA s TO USER ann");
    JobPlan plan = planScript("TABLE s.v", UserIdentity.newBuilder().setName("ann").build());
    assertThat(state.getJobs().findJob(submitPlan(plan))).isPresent();

    runScript("REVOKE SELECT ON SCHEMA s FROM USER ann");

    assertRefused(plan, "s has changed");
  }

  private JobPlan planScript(String script) {
    return planScript(script, Users.UNNAMED);
  }

  private JobPlan planScript(String script, UserIdentity user) {
    return ScriptPlanner.planScript(
        new ScriptRequest(
            "job",
            script,
            new Session(Map.of(), "/", user),
            0,
            Optional.empty(),
            new Catalog(state.getCatalog().getSnapshot(), context.blobs().getKey())),
        context.connectorContext());
  }

  private String submitPlan(JobPlan plan) {
    String jobId = context.jobIds().reserveId(Instant.EPOCH);
    Submission submission =
        Submission.newBuilder().setRequestId(jobId).addAllSinks(plan.getSinksList()).build();
    context
        .log()
        .appendRecord(
            LogRecord.newBuilder()
                .setJobId(jobId)
                .setSubmission(
                    new CatalogAdmission(context)
                        .attachTransaction(jobId, submission, plan.getCatalogTransaction())));
    return jobId;
  }

  private void decideCommit(String jobId) {
    context
        .log()
        .appendRecord(
            LogRecord.newBuilder()
                .setJobId(jobId)
                .setCommitDecision(
                    CommitDecision.newBuilder().setCommit(Commit.newBuilder().setCheckpointId(1))));
  }

  private void runScript(String script) {
    String jobId = submitPlan(planScript(script));
    decideCommit(jobId);
    context.log().appendRecord(LogRecord.newBuilder().setJobId(jobId).setPublishedCheckpointId(1));
    assertThat(state.getJobs().findJob(jobId).map(JobRecords::getState))
        .contains(JobState.SUCCEEDED);
  }

  private void assertRefused(JobPlan plan, String expectedMessage) {
    assertThat(
            state.getCatalog().findConflict(plan.getCatalogTransaction()).orElseThrow().message())
        .contains(expectedMessage);
    assertThat(state.getJobs().findJob(submitPlan(plan))).isEmpty();
  }

  /** Uses {@code s.t} for the first time, and returns its directory. */
  private String storeTable() {
    runScript("TABLE s.t");
    return new Warehouse(context.connectorContext().storageUri())
        .getPath(state.getCatalog().getSnapshot().findEntry(new TableName("s", "t")).orElseThrow());
  }

  private void collectGarbage(Duration time) {
    new GarbageCollector(
            context, Runnable::run, Runnable::run, _ -> {}, _ -> true, 100, time.toMillis())
        .collectGarbage(time.toMillis());
  }
}
