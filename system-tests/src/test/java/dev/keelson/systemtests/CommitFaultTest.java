package dev.keelson.systemtests;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.api.client.TableStatus;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.cluster.LocalCluster;
import dev.keelson.cli.cluster.NodeDefinition;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStores;
import dev.keelson.systemtests.harness.LargePlans;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.systemtests.harness.StorageProxy;
import dev.keelson.systemtests.harness.StorageProxy.Breakpoint;
import dev.keelson.systemtests.harness.StorageProxy.Phase;
import dev.keelson.testservices.MinioServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Stops a publisher's writes to two Delta tables on S3 at exact steps of a commit, and injects
 * faults there. Every job appends, so a commit that is applied twice shows as duplicate rows.
 */
@Timeout(180)
class CommitFaultTest {
  private static final int ROWS_PER_COMMIT = 1000;
  private static final String TABLES =
      """
      CREATE TABLE a (id BIGINT) WITH ('connector' = 'delta', 'path' = '${tables}/a');
      CREATE TABLE b (id BIGINT) WITH ('connector' = 'delta', 'path' = '${tables}/b');
      """;
  private static final String RANGE_SOURCE =
      "CREATE TABLE input_rows WITH ('connector' = 'range', 'start' = '${start}', 'end' = '${end}');";
  private static final String STREAM_SOURCE =
      """
      SET 'execution.checkpointing.interval' = '200 ms';
      CREATE TABLE input_rows (id BIGINT) WITH (
        'connector' = 'filesystem', 'path' = '${events}', 'format' = 'json', 'source.monitor-interval' = '50 ms');
      """;
  private static final String INSERTS =
      "INSERT INTO a SELECT id FROM input_rows; INSERT INTO b SELECT id FROM input_rows;";

  enum Deposition {
    ISOLATED,
    PAUSED
  }

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static MinioServer minio;
  private static StorageProxy storage;
  private static ProcessCluster cluster;
  private static KeelsonClient client;

  private final String keyPrefix = UUID.randomUUID().toString();
  private final String tablesUri = "s3://%s/%s".formatted(MinioServer.BUCKET, keyPrefix);
  private final Path eventsDirectory = directory.resolve(keyPrefix);
  private int inputRowCount;

  @BeforeAll
  static void startServers() throws IOException {
    minio = MinioServer.start();
    storage = new StorageProxy(minio);
    ClusterSettings settings =
        ClusterSettings.create(3, 2)
            .withWorkerSize(2, MemorySize.parse("512m"))
            .withStorageUri("s3://%s/cluster".formatted(MinioServer.BUCKET));
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            settings,
            ProxyNetwork.Scope.MASTER_LINKS,
            storage.getClientEnvironment());
    client = cluster.getClient();
  }

  @AfterAll
  static void stopServers() throws IOException {
    try (MinioServer _ = minio;
        StorageProxy _ = storage;
        ProcessCluster _ = cluster) {
      // Closes those that were started.
    }
  }

  @AfterEach
  void restoreCluster() throws IOException {
    cluster.restoreAllNodes();
    client.listJobs().stream()
        .filter(job -> !job.state().isTerminal())
        .forEach(job -> client.cancelJob(job.id()));
  }

  @ParameterizedTest
  @CsvSource({"a, BEFORE_WRITE", "a, AFTER_WRITE", "b, BEFORE_WRITE", "b, AFTER_WRITE"})
  void batchCommitSurvivesALeaderCrash(String table, Phase phase) throws Exception {
    Breakpoint breakpoint = addCommitBreakpoint(table, phase);
    String jobId = submitBatchJob();

    killLeaderAt(breakpoint);

    assertThat(waitForJob(jobId).state()).isEqualTo(JobState.SUCCEEDED);
    assertTablesHoldInput();
  }

  @Test
  void leaderCrashBeforeTheDecisionKeepsTheFinishedTasks() throws Exception {
    Breakpoint commitProbe = runBatchJobUntilVerification();
    String jobId = client.listJobs().getLast().id();
    List<String> stagedFiles = listDataFiles();

    killLeaderAt(commitProbe);

    assertThat(waitForJob(jobId).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(listDataFiles()).isNotEmpty().isEqualTo(stagedFiles);
    assertTablesHoldInput();
  }

  @ParameterizedTest
  @CsvSource({"a, BEFORE_WRITE", "a, AFTER_WRITE", "b, BEFORE_WRITE", "b, AFTER_WRITE"})
  void streamCommitSurvivesALeaderCrash(String table, Phase phase) throws Exception {
    String jobId = startStreamJob(null);
    Breakpoint breakpoint = addCommitBreakpoint(table, phase);
    appendEvents();

    killLeaderAt(breakpoint);
    appendEvents();

    waitUntilPublished(jobId);
    assertTablesHoldInput();
  }

  @ParameterizedTest
  @CsvSource({"a, BEFORE_WRITE", "a, AFTER_WRITE", "b, BEFORE_WRITE", "b, AFTER_WRITE"})
  void batchCommitSurvivesAPublisherCrash(String table, Phase phase) throws Exception {
    Breakpoint breakpoint = addCommitBreakpoint(table, phase);
    String jobId = submitBatchJob();

    restartWorkersAt(breakpoint);

    assertThat(waitForJob(jobId).state()).isEqualTo(JobState.SUCCEEDED);
    assertTablesHoldInput();
  }

  @ParameterizedTest
  @CsvSource({"a, BEFORE_WRITE", "a, AFTER_WRITE", "b, BEFORE_WRITE", "b, AFTER_WRITE"})
  void streamCommitSurvivesAPublisherCrash(String table, Phase phase) throws Exception {
    String jobId = startStreamJob(null);
    Breakpoint breakpoint = addCommitBreakpoint(table, phase);
    appendEvents();

    restartWorkersAt(breakpoint);
    appendEvents();

    waitUntilPublished(jobId);
    assertTablesHoldInput();
  }

  @Test
  void lostReplyDoesNotRepeatTheCommit() throws Exception {
    addCommitBreakpoint("a", Phase.AFTER_WRITE).dropConnection();

    assertThat(waitForJob(submitBatchJob()).state()).isEqualTo(JobState.SUCCEEDED);

    assertTablesHoldInput();
  }

  @ParameterizedTest
  @EnumSource
  void writeOfADeposedLeaderIsRejected(Deposition deposition) throws Exception {
    String streamJobId = startStreamJob(null);
    Breakpoint breakpoint = addCommitBreakpoint("a", Phase.BEFORE_WRITE);
    appendEvents();
    breakpoint.waitUntilReached();
    String oldLeaderId = cluster.getLeaderId();
    long oldEpoch = client.getCluster().epoch();

    if (deposition == Deposition.ISOLATED) {
      cluster.isolateMaster(oldLeaderId);
    } else {
      cluster.pauseNodes(List.of(oldLeaderId));
    }
    waitUntil("another master leads", () -> client.getCluster().epoch() > oldEpoch);
    appendEvents();
    waitUntilPublished(streamJobId);
    cluster.resumeNodes(List.of(oldLeaderId));

    assertThat(breakpoint.forwardRequest()).contains("412");
    URI oldLeaderUrl =
        URI.create("http://127.0.0.1:" + cluster.getLocalCluster().getNode(oldLeaderId).restPort());
    if (deposition == Deposition.ISOLATED) {
      try (KeelsonClient staleClient =
          new KeelsonClient(
              List.of(oldLeaderUrl),
              cluster.getLocalCluster().getCredentials().readNodeToken(),
              Duration.ofSeconds(1),
              null)) {
        assertThatThrownBy(() -> staleClient.cancelJob(streamJobId))
            .hasMessageContaining("no quorum");
      }
    }
    cluster.reconnectMaster(oldLeaderId);
    appendEvents();
    waitUntilPublished(streamJobId);
    assertTablesHoldInput();
  }

  @Test
  void betweenTwoTablesACancellationHasNoEffectAndAReaderSeesBoth() throws Exception {
    waitForJob(submitBatchJob());
    Breakpoint breakpoint = addCommitBreakpoint("b", Phase.BEFORE_WRITE);
    String jobId = submitBatchJob();
    breakpoint.waitUntilReached();

    CompletableFuture<Void> read = CompletableFuture.runAsync(this::assertTablesHoldInput);
    assertThat(client.cancelJob(jobId).state()).isEqualTo(JobState.COMMITTING);
    assertThat(cluster.getRunner().runQuery("SELECT 1")).hasSize(1);
    assertThat(read).isNotDone();
    breakpoint.forwardRequest();

    read.get();
    assertThat(waitForJob(jobId).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void cancellationThatPrecedesTheDecisionLeavesNoFile() throws Exception {
    Breakpoint commitProbe = runBatchJobUntilVerification();
    String jobId = client.listJobs().getLast().id();

    assertThat(client.cancelJob(jobId).state()).isEqualTo(JobState.CANCELLED);
    commitProbe.forwardRequest();

    waitUntil("the staged files are deleted", () -> listObjects().isEmpty());
    assertThat(client.getJob(jobId).state()).isEqualTo(JobState.CANCELLED);
  }

  @Test
  void concurrentJobsAllAppendButOnlyOneCreatesATable() {
    List<String> appendJobIds = IntStream.range(0, 5).mapToObj(_ -> submitBatchJob()).toList();
    Breakpoint breakpoint =
        storage.addBreakpoint(keyPrefix + "/c/_delta_log/0", Phase.BEFORE_WRITE);
    String creation =
        "CREATE TABLE c WITH ('connector' = 'delta', 'path' = '${tables}/c') AS SELECT 1 AS id";
    List<String> creationJobIds =
        IntStream.range(0, 2).mapToObj(_ -> client.submitJob(createRequest(creation))).toList();
    breakpoint.dropConnection();

    assertThat(appendJobIds)
        .map(jobId -> waitForJob(jobId).state())
        .containsOnly(JobState.SUCCEEDED);
    assertThat(creationJobIds)
        .map(jobId -> waitForJob(jobId).state())
        .containsExactlyInAnyOrder(JobState.SUCCEEDED, JobState.FAILED);
    assertTablesHoldInput();
  }

  @Test
  void commitWaitsWithACauseThroughAStorageOutageAndAFailover() throws Exception {
    Breakpoint breakpoint = addCommitBreakpoint("b", Phase.BEFORE_WRITE);
    String jobId = submitBatchJob();
    breakpoint.waitUntilReached();

    minio.kill();
    try {
      killLeaderAt(breakpoint);
      waitUntil(
          "the job states an error",
          () -> client.getJob(jobId).waitCauses().toString().contains("failed"));
      assertThat(client.getJob(jobId).state()).isEqualTo(JobState.COMMITTING);
      assertThat(client.getJob(jobId).waitCauses().getFirst())
          .contains("Publishing to table a", tablesUri);
    } finally {
      minio.restart();
    }

    assertThat(waitForJob(jobId).state()).isEqualTo(JobState.SUCCEEDED);
    assertTablesHoldInput();
  }

  @Test
  void newLeaderWaitsWithACauseForAPlanThatIsInStorage() throws Exception {
    List<String> workerIds = List.of("worker-1", "worker-2");
    String text = LargePlans.createLiteralText();
    cluster.pauseNodes(workerIds);
    String jobId =
        client.submitJob(SubmitJobRequest.forScript("SELECT '%s' AS text".formatted(text)));

    minio.kill();
    try {
      restartFollowers(); // They may have prefetched the plan.
      cluster.killNodes(List.of(cluster.getLeaderId()));
      waitUntil(
          "the job states its cause",
          () -> client.getJob(jobId).waitCauses().toString().contains("Reading the job's plan"));
    } finally {
      minio.restart();
      cluster.resumeNodes(workerIds);
    }

    assertThat(waitForJob(jobId).state()).isEqualTo(JobState.SUCCEEDED);
    List<List<String>> rows = new ArrayList<>();
    client.readResult(jobId, page -> rows.addAll(page.rows()));
    assertThat(rows).containsExactly(List.of(text));
  }

  private void restartFollowers() throws IOException {
    LocalCluster localCluster = cluster.getLocalCluster();
    String leaderId = cluster.getLeaderId();
    for (NodeDefinition master : localCluster.getDefinition().listMasters()) {
      if (!master.id().equals(leaderId)) {
        localCluster.restartNode(master.id());
        // A follower redirects to the leader once it votes again.
        try (KeelsonClient follower =
            new KeelsonClient(
                List.of(URI.create("http://127.0.0.1:" + master.restPort())),
                localCluster.getCredentials().readNodeToken())) {
          follower.getCluster();
        }
      }
    }
  }

  @Test
  void operatorResolvesACommitThatASinkRefuses() throws Exception {
    Breakpoint breakpoint = addCommitBreakpoint("b", Phase.BEFORE_WRITE);
    String jobId = submitBatchJob();
    breakpoint.waitUntilReached();
    cluster
        .getRunner()
        .runJob(
            createRequest(
                "CREATE TABLE c WITH ('connector' = 'delta', 'path' = '${tables}/c') AS SELECT 'x' AS name"));
    try (ObjectStores store = new ObjectStores(minio.getClientEnvironment())) {
      // Another writer creates the table with another schema after the job's verification.
      String firstVersion = "/_delta_log/%020d.json".formatted(0);
      store.writeObject(
          tablesUri + "/b" + firstVersion,
          store.readObject(tablesUri + "/c" + firstVersion).orElseThrow());
    }
    breakpoint.forwardRequest();

    waitUntil(
        "the job states an error",
        () -> client.getJob(jobId).waitCauses().toString().contains("failed"));
    JobStatus resolved = client.resolveJob(jobId);

    assertThat(resolved.state()).isEqualTo(JobState.ABANDONED);
    waitForTables(jobId, TableStatus.State.PUBLISHED, TableStatus.State.UNPUBLISHED);
    assertThat(resolved.error().message()).contains("Publishing to table b");
    assertThat(cluster.getRunner().runQuery(createRequest(TABLES + "SELECT COUNT(*) FROM a")))
        .containsExactly(List.of("1000"));
  }

  @Test
  void delayedCreationOfATableIsUnknownUntilItArrivesAlsoAfterAFailover() throws Exception {
    Breakpoint breakpoint = addCommitBreakpoint("a", Phase.BEFORE_WRITE);
    String jobId = submitBatchJob();
    breakpoint.waitUntilReached();

    client.resolveJob(jobId);
    waitForTables(jobId, TableStatus.State.UNKNOWN, TableStatus.State.UNPUBLISHED);
    cluster.killNodes(List.of(cluster.getLeaderId()));
    waitUntil(
        "the status names the cause",
        () -> client.getJob(jobId).tables().getFirst().cause().contains("does not exist"));
    breakpoint.forwardRequest();

    waitForTables(jobId, TableStatus.State.PUBLISHED, TableStatus.State.UNPUBLISHED);
    assertThat(cluster.getRunner().runQuery(createRequest(TABLES + "SELECT COUNT(*) FROM a")))
        .containsExactly(List.of("1000"));
  }

  private static void waitForTables(String jobId, TableStatus.State... expectedStates)
      throws InterruptedException {
    waitUntil(
        "the tables are " + List.of(expectedStates),
        () ->
            Lists.transform(client.getJob(jobId).tables(), TableStatus::state)
                .equals(List.of(expectedStates)));
  }

  @Test
  void stoppedStreamIsResumedOnceAndKeepsItsSinks() throws Exception {
    String firstJobId = startStreamJob(null);
    assertThatThrownBy(() -> startStreamJob(null)).hasMessageContaining(firstJobId);

    client.stopJob(firstJobId);
    assertThat(waitForJob(firstJobId).state()).isEqualTo(JobState.STOPPED);
    cluster.killNodes(List.of(cluster.getLeaderId()));
    assertThatThrownBy(() -> startStreamJob(null)).hasMessageContaining(firstJobId);
    String secondJobId = startStreamJob(firstJobId);
    client.cancelJob(secondJobId);
    waitForJob(secondJobId);
    assertThatThrownBy(() -> startStreamJob(firstJobId))
        .hasMessageContaining("job %s has resumed it".formatted(secondJobId));
    startStreamJob(secondJobId);

    assertTablesHoldInput();
  }

  /** The first access probe verifies the submission, and the second the commit. */
  private Breakpoint runBatchJobUntilVerification() throws InterruptedException {
    String probePrefix = keyPrefix + "/b/_delta_log/.keelson-access";
    Breakpoint submissionProbe = storage.addBreakpoint(probePrefix, Phase.BEFORE_WRITE);
    Breakpoint commitProbe = storage.addBreakpoint(probePrefix, Phase.BEFORE_WRITE);
    CompletableFuture<String> submission = CompletableFuture.supplyAsync(this::submitBatchJob);
    submissionProbe.forwardRequest();
    submission.join();
    commitProbe.waitUntilReached();
    return commitProbe;
  }

  private Breakpoint addCommitBreakpoint(String table, Phase phase) {
    return storage.addBreakpoint("%s/%s/_delta_log/0".formatted(keyPrefix, table), phase);
  }

  private static void killLeaderAt(Breakpoint breakpoint) throws InterruptedException {
    breakpoint.waitUntilReached();
    cluster.killNodes(List.of(cluster.getLeaderId()));
    breakpoint.dropConnection();
  }

  private static void restartWorkersAt(Breakpoint breakpoint)
      throws IOException, InterruptedException {
    breakpoint.waitUntilReached();
    cluster.killNodes(List.of("worker-1", "worker-2"));
    breakpoint.dropConnection();
    cluster.restoreAllNodes();
  }

  private SubmitJobRequest createRequest(String script) {
    return SubmitJobRequest.forScript(
        script.replace("${tables}", tablesUri).replace("${events}", eventsDirectory.toString()));
  }

  private String submitBatchJob() {
    int start = inputRowCount;
    inputRowCount += ROWS_PER_COMMIT;
    return client.submitJob(
        createRequest(RANGE_SOURCE + TABLES + INSERTS)
            .withOptions(
                Map.of("start", Integer.toString(start), "end", Integer.toString(inputRowCount))));
  }

  /** Appends events, and returns once the new job has published all events. */
  private String startStreamJob(String resumedJobId) throws Exception {
    appendEvents();
    String jobId =
        client.submitJob(
            createRequest(STREAM_SOURCE + TABLES + INSERTS).withResumeJobId(resumedJobId));
    waitUntilPublished(jobId);
    return jobId;
  }

  private void appendEvents() throws IOException {
    Files.createDirectories(eventsDirectory);
    List<String> lines =
        IntStream.range(inputRowCount, inputRowCount + ROWS_PER_COMMIT)
            .mapToObj("{\"id\": %d}"::formatted)
            .toList();
    Path temporaryFile = Files.write(directory.resolve("events.tmp"), lines);
    Files.move(
        temporaryFile,
        eventsDirectory.resolve("%09d.json".formatted(inputRowCount)),
        StandardCopyOption.ATOMIC_MOVE);
    inputRowCount += ROWS_PER_COMMIT;
  }

  private void waitUntilPublished(String jobId) throws InterruptedException {
    waitUntil(
        "a checkpoint covers all events",
        () -> client.getJob(jobId).stream().eventCount() >= inputRowCount);
    // The status counts decided checkpoints, and at most two of those are unpublished.
    long checkpointId = client.getJob(jobId).stream().checkpointId() + 2;
    waitUntil(
        "that checkpoint is published",
        () -> client.getJob(jobId).stream().checkpointId() >= checkpointId);
  }

  private static JobStatus waitForJob(String jobId) {
    return client.waitForJob(jobId, _ -> {});
  }

  private void assertTablesHoldInput() {
    String query =
        "SELECT COUNT(*), COUNT(DISTINCT id) FROM a UNION ALL SELECT COUNT(*), COUNT(DISTINCT id) FROM b";
    List<String> expectedRow =
        List.of(Integer.toString(inputRowCount), Integer.toString(inputRowCount));
    assertThat(cluster.getRunner().runQuery(createRequest(TABLES + query)))
        .containsExactly(expectedRow, expectedRow);
  }

  private List<String> listObjects() {
    try (ObjectStores store = new ObjectStores(minio.getClientEnvironment())) {
      return store.listObjects(tablesUri).stream().map(ObjectMetadata::uri).toList();
    }
  }

  private List<String> listDataFiles() {
    return listObjects().stream().filter(uri -> uri.endsWith(".parquet")).toList();
  }
}
