package dev.keelson.master;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.ApiError;
import dev.keelson.api.client.ApiJson;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.master.configuration.MasterConfiguration;
import dev.keelson.master.raft.RaftMember;
import dev.keelson.protocol.transport.ClusterCredentials;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.storage.ObjectUris;
import dev.keelson.testservices.LoopbackPorts;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Tests one master through its REST API. It has no workers, so its jobs keep running. */
@Execution(ExecutionMode.CONCURRENT)
@Timeout(60)
class MasterNodeTest {
  private static final Map<String, String> OPTIONS =
      Map.of(
          "jobs.max-running",
          "1",
          "jobs.max-unfinished",
          "3",
          "groups.night.guaranteed-percent",
          "50");
  private static final String REQUEST_BODY_FORMAT = "{\"requestId\": \"a\", \"script\": \"%s\"}";

  @TempDir Path directory;
  private final RaftMember member =
      new RaftMember("master-1", NodeAddress.createLoopback(LoopbackPorts.findFreePort()));
  private final HttpClient httpClient = HttpClient.newHttpClient();
  private String encryptionKey = "encryption-key";
  private List<String> previousKeys = List.of();
  private Map<String, String> options = OPTIONS;
  private MasterNode node;
  private KeelsonClient client;

  @BeforeEach
  void startMaster() throws IOException {
    node = MasterNode.start(createConfiguration(directory, List.of(member), options));
    client = new KeelsonClient(List.of(createUri("")), "node-token");
    assertThat(client.getCluster().getLeaderId()).isEqualTo("master-1");
  }

  @AfterEach
  void stopMaster() {
    client.close();
    node.close();
  }

  @Test
  void oneRequestIdCreatesOneJobAcrossConcurrentRetriesAndARestart() throws IOException {
    SubmitJobRequest request = SubmitJobRequest.forScript("SELECT 1");
    CompletableFuture<String> concurrentJobId =
        CompletableFuture.supplyAsync(() -> client.submitJob(request));
    String jobId = client.submitJob(request);
    assertThat(concurrentJobId.join()).isEqualTo(jobId);

    stopMaster();
    startMaster();

    assertThat(client.submitJob(request)).isEqualTo(jobId);
    assertThat(client.getJobLog(jobId).getLast().message())
        .isEqualTo("The leader changed to master-1 in epoch 2");
    assertThat(client.listJobs()).extracting(JobStatus::id).containsExactly(jobId);
    assertThatThrownBy(
            () ->
                client.submitJob(
                    SubmitJobRequest.forScript("SELECT 2").withRequestId(request.requestId())))
        .hasMessageContaining("belongs to job " + jobId);
  }

  @Test
  void refusalIsFinalForADelayedAttemptAfterARestartButNotForALaterOne() throws Exception {
    List<String> jobIds = Stream.generate(this::submitJob).limit(3).toList();
    SubmitJobRequest request = SubmitJobRequest.forScript("SELECT 1");
    assertThatThrownBy(() -> client.submitJob(request)).hasMessageContaining("jobs.max-unfinished");
    client.cancelJob(jobIds.getFirst());
    stopMaster();
    startMaster();

    HttpRequest delayedAttempt =
        HttpRequest.newBuilder(createUri("/api/v1/jobs"))
            .header("Authorization", "Bearer node-token")
            .header(SubmitJobRequest.GENERATION_HEADER, "0")
            .POST(HttpRequest.BodyPublishers.ofString(ApiJson.format(request)))
            .build();

    assertThat(httpClient.send(delayedAttempt, HttpResponse.BodyHandlers.ofString()).statusCode())
        .isEqualTo(ApiError.STALE_GENERATION_STATUS);
    assertThat(client.listJobs()).hasSize(3);
    assertThat(client.submitJob(request)).isNotIn(jobIds);
  }

  @Test
  void refusalIsFinalForADelayedAttemptWithoutAGeneration() throws Exception {
    String body = "{\"requestId\": \"%s\", \"script\": \"SELECT 1\"}";
    List<String> jobIds = Stream.generate(this::submitJob).limit(3).toList();
    assertThat(sendRequest("/api/v1/jobs", "node-token", body.formatted("a")).statusCode())
        .isEqualTo(429);
    client.cancelJob(jobIds.getFirst());

    assertThat(sendRequest("/api/v1/jobs", "node-token", body.formatted("a")).statusCode())
        .isEqualTo(ApiError.STALE_GENERATION_STATUS);
    assertThat(sendRequest("/api/v1/jobs", "node-token", body.formatted("b")).statusCode())
        .isEqualTo(200);
  }

  @Test
  void attemptWhoseClientDisconnectsDoesNotFenceARetryWithoutAGeneration() throws Exception {
    try (ServerSocket database = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Socket connection = sendDatabaseQuery(database);
      try (Socket _ = database.accept()) {
        connection.close();

        assertRetryOfDatabaseQuerySucceeds();
      }
    }
  }

  @Test
  void stopOfLeaderDuringPlanningDoesNotFenceARetryWithoutAGeneration() throws Exception {
    try (ServerSocket database = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket _ = sendDatabaseQuery(database);
        Socket _ = database.accept()) {
      stopMaster();
      startMaster();

      assertRetryOfDatabaseQuerySucceeds();
    }
  }

  /** Returns the client's connection. The planner waits for a response from {@code database}. */
  private Socket sendDatabaseQuery(ServerSocket database) throws IOException {
    String body =
        REQUEST_BODY_FORMAT.formatted(
            "CREATE TABLE t (n INT) WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://127.0.0.1:%d/d', 'table-name' = 't'); SELECT n FROM t"
                .formatted(database.getLocalPort()));
    Socket connection = new Socket(InetAddress.getLoopbackAddress(), node.getRestPort());
    connection
        .getOutputStream()
        .write(
            "POST /api/v1/jobs HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer node-token\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(body.length(), body)
                .getBytes(UTF_8));
    return connection;
  }

  private void assertRetryOfDatabaseQuerySucceeds() throws Exception {
    HttpResponse<String> retry =
        sendRequest("/api/v1/jobs", "node-token", REQUEST_BODY_FORMAT.formatted("SELECT 1"));
    assertThat(retry.statusCode()).as(retry.body()).isEqualTo(200);
  }

  @Test
  void requestThatGotTheJobOfItsLoadKeyCreatesNoJobAfterThatJobsCancellation() throws IOException {
    String jobId = client.submitJob(createLoadRequest());
    SubmitJobRequest second = createLoadRequest();
    assertThat(client.submitJob(second)).isEqualTo(jobId);
    client.cancelJob(jobId);
    stopMaster();
    startMaster();

    assertThat(client.submitJob(second)).isEqualTo(jobId);
    assertThat(client.submitJob(createLoadRequest())).isNotEqualTo(jobId);
  }

  private SubmitJobRequest createLoadRequest() {
    return SubmitJobRequest.forScript(
        "SET 'batch.load-key' = 'day-1'; CREATE TABLE t (n INT) WITH ('connector' = 'delta', 'path' = '%s'); INSERT INTO t VALUES (1)"
            .formatted(directory.resolve("table")));
  }

  @Test
  void acceptsOrRefusesDeepTypesAndKeepsTheCatalogReadable() {
    IntFunction<SubmitJobRequest> viewCreator =
        depth ->
            SubmitJobRequest.forScript(
                "CREATE VIEW s.v%d AS SELECT %s1%s AS x"
                    .formatted(depth, "ARRAY[".repeat(depth), "]".repeat(depth)));
    var _ = client.submitJob(SubmitJobRequest.forScript("CREATE SCHEMA s"));
    var _ = client.submitJob(viewCreator.apply(46));

    assertThatThrownBy(() -> client.submitJob(viewCreator.apply(49)))
        .hasMessageContaining("nested more than 46 deep");
    assertThat(
            client
                .getJob(client.submitJob(SubmitJobRequest.forScript("SHOW TABLES FROM s")))
                .state())
        .isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  @Timeout(60)
  void cancellationOfATrinoQueryEndsItsPlanning() throws Exception {
    try (ServerSocket database = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var _ =
          client.submitJob(
              SubmitJobRequest.forScript(
                  "CREATE SCHEMA s; CREATE TABLE s.t (n INT) WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://127.0.0.1:%d/d', 'table-name' = 't')"
                      .formatted(database.getLocalPort())));
      URI nextUri = getNextUri(sendRequest("/v1/statement", "node-token", "SELECT n FROM s.t"));
      HttpRequest.Builder request =
          HttpRequest.newBuilder(nextUri).header("Authorization", "Bearer node-token");
      CompletableFuture<HttpResponse<String>> poll =
          httpClient.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());

      // The planner waits for this connection's response.
      try (Socket _ = database.accept()) {
        httpClient.send(request.DELETE().build(), HttpResponse.BodyHandlers.discarding());
        HttpResponse<String> response = poll.get();
        while (response.body().contains("nextUri")) {
          response =
              httpClient.send(
                  request.uri(getNextUri(response)).GET().build(),
                  HttpResponse.BodyHandlers.ofString());
        }

        assertThat(response.body()).contains("Planning was cancelled");
      }
    }
  }

  private static URI getNextUri(HttpResponse<String> response) {
    return URI.create(response.body().replaceFirst("(?s).*\"nextUri\":\"([^\"]+)\".*", "$1"));
  }

  @Test
  void keepsDdlScriptsInTheHistoryOfWritingJobs() throws Exception {
    stopMaster();
    options = new HashMap<>(OPTIONS);
    options.put("jobs.max-history", "1");
    startMaster();

    var _ = client.submitJob(SubmitJobRequest.forScript("CREATE SCHEMA a"));
    String lastDdlJobId = client.submitJob(SubmitJobRequest.forScript("CREATE SCHEMA b"));
    String queryId = client.submitJob(SubmitJobRequest.forScript("SHOW SCHEMAS"));

    while (client.listJobs().size() > 2) {
      Thread.sleep(20);
    }
    assertThat(client.listJobs())
        .extracting(JobStatus::id)
        .containsExactlyInAnyOrder(lastDdlJobId, queryId);
  }

  @Test
  void acknowledgesSubmissionWithAStateOnlyIfTheJobHasEnded() throws Exception {
    String body = "{\"requestId\": \"%s\", \"script\": \"%s\"}";

    assertThat(
            sendRequest("/api/v1/jobs", "submitter-token", body.formatted("a", "SHOW SCHEMAS"))
                .body())
        .contains("\"state\":\"SUCCEEDED\"");
    assertThat(
            sendRequest("/api/v1/jobs", "submitter-token", body.formatted("b", "SELECT 1")).body())
        .contains("jobId")
        .doesNotContain("\"state\":\"");
  }

  @Test
  void refusesRequestIdThatTheLogCannotStore() {
    assertThatThrownBy(
            () ->
                client.submitJob(SubmitJobRequest.forScript("SELECT 1").withRequestId("id-\uD800")))
        .hasMessageContaining("unpaired surrogate");
    assertThat(client.listJobs()).isEmpty();
  }

  @Test
  void refusesRequestIdFromAnotherDirectoryOnlyIfTablePathsDiffer(@TempDir Path baseDirectory) {
    Path otherDirectory = baseDirectory.resolve("other");
    String absolutePath = baseDirectory.resolve("absolute").toString();
    assertThat(submitTableCreation(absolutePath, baseDirectory))
        .isEqualTo(submitTableCreation(absolutePath, otherDirectory));

    String jobId = submitTableCreation("relative", baseDirectory);

    assertThat(submitTableCreation("relative", baseDirectory)).isEqualTo(jobId);
    assertThatThrownBy(() -> submitTableCreation("relative", otherDirectory))
        .hasMessageContaining("belongs to job " + jobId);
  }

  private String submitTableCreation(String path, Path baseDirectory) {
    return client.submitJob(
        new SubmitJobRequest(
            Path.of(path).getFileName().toString(),
            "CREATE TABLE t WITH ('connector' = 'delta', 'path' = '${path}') AS SELECT 1 AS id",
            Map.of("path", path),
            baseDirectory.toString(),
            null));
  }

  @Test
  void givesEachResourceGroupItsOwnLimits() {
    assertThat(Stream.generate(this::submitJob).limit(3)).hasSize(3);
    Supplier<String> nightJobs =
        () ->
            client.submitJob(
                SubmitJobRequest.forScript("SELECT 1").withOptions(Map.of("job.group", "night")));

    List<String> jobIds = Stream.generate(nightJobs).limit(3).toList();

    assertThat(jobIds)
        .map(jobId -> client.getJob(jobId).state())
        .containsExactly(JobState.RUNNING, JobState.QUEUED, JobState.QUEUED);
    assertThatThrownBy(nightJobs::get).hasMessageContaining("groups.night.max-unfinished is 3");
    client.cancelJob(client.listJobs().getFirst().id());
    assertThatThrownBy(
            () ->
                client.submitJob(SubmitJobRequest.forScript("SET 'job.group' = 'night'; SELECT 1")))
        .hasMessageContaining("groups.night.max-unfinished is 3");
    assertThatThrownBy(
            () -> client.submitJob(SubmitJobRequest.forScript("SET 'job.group' = 'day'; SELECT 1")))
        .hasMessageContaining("'job.group' is 'day'; expected one of [default, night]");
    assertThat(client.getJob(submitJob()).state()).isEqualTo(JobState.QUEUED);
  }

  /** Known issue L32. */
  @Test
  void refusesScriptThatSetsItsGroupWhileTheDefaultGroupIsFull() {
    assertThat(Stream.generate(this::submitJob).limit(3)).hasSize(3);
    SubmitJobRequest request = SubmitJobRequest.forScript("SET 'job.group' = 'night'; SELECT 1");

    assertThatThrownBy(() -> client.submitJob(request))
        .hasMessageContaining("jobs.max-unfinished is 3");
    assertThat(client.submitJob(request.withOptions(Map.of("job.group", "night")))).isNotEmpty();
  }

  @Test
  void queuesAndThenRefusesJobsBeyondTheLimits() {
    List<String> jobIds = Stream.generate(this::submitJob).limit(3).toList();

    assertThat(client.listJobs())
        .extracting(JobStatus::state)
        .containsExactly(JobState.RUNNING, JobState.QUEUED, JobState.QUEUED);
    assertThat(client.getJob(jobIds.getFirst()).waitCauses()).isNotEmpty();
    assertThat(client.getJob(jobIds.getLast()).waitCauses())
        .singleElement()
        .asString()
        .contains("jobs.max-running");
    assertThatThrownBy(this::submitJob).hasMessageContaining("jobs.max-unfinished is 3");

    assertThat(client.cancelJob(jobIds.getFirst()).state()).isEqualTo(JobState.CANCELLED);
    assertThat(client.listJobs())
        .extracting(JobStatus::state)
        .containsExactly(JobState.CANCELLED, JobState.RUNNING, JobState.QUEUED);
    assertThat(client.getJobLog(jobIds.getFirst()).getLast().message())
        .isEqualTo("Finished as CANCELLED");
  }

  @Test
  @Timeout(180)
  void queuesLargeScansBeyondThePlanBudgetAndRunsSmallJobsBesideThem() throws IOException {
    stopMaster();
    options = Map.of();
    startMaster();
    Path input = directory.resolve("sparse.json");
    try (RandomAccessFile file = new RandomAccessFile(input.toFile(), "rw")) {
      file.setLength(8L << 40);
    }
    String script =
        """
        SET 'batch.scan.max-task-rows' = '1';
        CREATE TABLE t (id BIGINT) WITH ('connector' = 'filesystem', 'path' = '%s', 'format' = 'json');
        SELECT SUM(id) FROM t"""
            .formatted(input);
    List<String> jobIds = new ArrayList<>();
    do {
      jobIds.add(client.submitJob(SubmitJobRequest.forScript(script)));
    } while (client.getJob(jobIds.getLast()).state() == JobState.RUNNING);

    assertThat(client.getJob(jobIds.getLast()).waitCauses())
        .singleElement()
        .asString()
        .contains("large plans");
    assertThat(client.getJob(submitJob()).state()).isEqualTo(JobState.RUNNING);
    client.cancelJob(jobIds.getFirst());
    assertThat(client.getJob(jobIds.getLast()).state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void refusesCommandsThatDoNotFitTheJob() {
    String jobId = submitJob();

    assertThatThrownBy(() -> client.stopJob(jobId)).hasMessageContaining("is a batch job");
    assertThatThrownBy(() -> client.resolveJob(jobId))
        .hasMessageContaining("is RUNNING; expected COMMITTING");
    assertThatThrownBy(() -> client.readResult(jobId, _ -> {}))
        .hasMessageContaining("it is RUNNING");
    assertThatThrownBy(
            () -> client.submitJob(SubmitJobRequest.forScript("SELECT 1").withResumeJobId(jobId)))
        .hasMessageContaining("cannot be resumed: it is a batch job");
    assertThatThrownBy(() -> client.getJob("absent"))
        .hasMessageContaining("'absent' does not exist");
    assertThatThrownBy(() -> client.drainWorker("absent"))
        .hasMessageContaining("'absent' is not registered");
  }

  @Test
  void eachTokenAllowsOnlyItsRole() throws Exception {
    String jobPath = "/api/v1/jobs/" + submitJob();

    assertThat(sendRequest("/ready", "", null).statusCode()).isEqualTo(200);
    assertThat(sendRequest("/", "", null).body()).contains("<title>Keelson</title>");
    assertThat(sendRequest(jobPath, "wrong", null).statusCode()).isEqualTo(401);
    assertThat(sendRequest("/metrics", "", null).statusCode()).isEqualTo(401);
    assertThat(sendRequest("/metrics", "viewer-token", null).body())
        .contains("keelson_master_leader 1\n", "keelson_jobs{state=\"RUNNING\"} 1\n");
    assertThat(sendRequest(jobPath, "viewer-token", null).statusCode()).isEqualTo(200);
    assertThat(sendRequest(jobPath + "/result", "viewer-token", null).statusCode()).isEqualTo(403);
    assertThat(sendRequest(jobPath + "/cancel", "viewer-token", "{}").statusCode()).isEqualTo(403);
    assertThat(sendRequest("/api/v1/jobs", "viewer-token", "{}").statusCode()).isEqualTo(403);
    assertThat(sendRequest("/api/v1/nodes/w/drain", "submitter-token", "{}").statusCode())
        .isEqualTo(403);
    assertThat(sendRequest(jobPath + "/cancel", "submitter-token", "{}").statusCode())
        .isEqualTo(200);
  }

  @Test
  void refusesMalformedAndOversizedRequestsWithoutEchoingThem() throws Exception {
    for (String body :
        List.of(
            "",
            "null",
            "{\"script\": secret}",
            "{\"script\": \"SELECT 1\"}",
            "{\"requestId\": \"1\"}",
            "{\"requestId\": \"1\", \"script\": \"SELECT 1\", \"options\": {\"a\": null}}",
            "{\"requestId\": \"1\", \"script\": \"SELECT " + "(".repeat(100_000) + "\"}",
            "{\"requestId\": \"2\", \"script\": \"SELECT 1" + "+1".repeat(2_000_000) + "\"}",
            "{\"options\": " + "[".repeat(100_000))) {
      HttpResponse<String> response = sendRequest("/api/v1/jobs", "node-token", body);
      assertThat(response.statusCode()).as(response.body()).isEqualTo(400);
      assertThat(response.body()).doesNotContain("secret");
    }
    assertThat(sendRequest("/api/v1/jobs", "node-token", " ".repeat((8 << 20) + 1)).statusCode())
        .isEqualTo(413);
    assertThat(sendRequest("/api/v1/jobs/1?waitMillis=-1", "node-token", null).statusCode())
        .isEqualTo(400);
    assertThat(sendRequest("/ui/../openapi.yaml", "", null).statusCode()).isEqualTo(404);
    assertThat(client.listJobs()).isEmpty();
  }

  @Test
  void masterThatAwaitsAnotherIsHealthyButNotReady(@TempDir Path otherDirectory) throws Exception {
    stopMaster();
    RaftMember absent =
        new RaftMember("master-2", NodeAddress.createLoopback(LoopbackPorts.findFreePort()));
    node = MasterNode.start(createConfiguration(otherDirectory, List.of(member, absent), OPTIONS));

    assertThat(sendRequest("/health", "", null).statusCode()).isEqualTo(200);
    assertThat(sendRequest("/ready", "", null).statusCode()).isEqualTo(503);
    HttpResponse<String> response =
        sendRequest(
            "/api/v1/jobs", "node-token", "{\"requestId\": \"1\", \"script\": \"SELECT 1\"}");
    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(response.body()).contains("does not vote until");
  }

  @Test
  void stopsOnStorageOfAnotherVersion(@TempDir Path otherDirectory) throws IOException {
    stopMaster();
    Files.writeString(
        Files.createDirectory(otherDirectory.resolve("storage")).resolve("format-version"), "2");

    node = MasterNode.start(createConfiguration(otherDirectory, List.of(member), OPTIONS));

    assertThatThrownBy(() -> node.getTermination().get())
        .hasMessageContaining("format-version does not contain 1");
  }

  @Test
  void storesNoTableOptionInPlainTextAndRecoversTheJob() throws IOException {
    Files.writeString(Files.createDirectory(directory.resolve("input")).resolve("rows.csv"), "1\n");
    String jobId =
        client.submitJob(
            SubmitJobRequest.forScript(
                    """
      CREATE TABLE source (id INT) WITH ('connector' = 'filesystem', 'path' = '%1$s/input',
        'format' = 'csv', 'csv.null-literal' = 'source-secret');
      CREATE TABLE sink WITH ('connector' = 'filesystem', 'path' = '%1$s/output',
        'format' = 'csv', 'csv.null-literal' = '${option}') AS SELECT * FROM source
      """
                        .formatted(directory))
                .withOptions(Map.of("option", "sink-secret")));

    stopMaster();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, ISO_8859_1).contains("-secret")).as("%s", file).isFalse();
      }
    }
    startMaster();
    submitJob();

    assertThat(client.getJob(jobId).state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void stopsIfItsEncryptionKeyDiffersFromTheClusters() throws Exception {
    while (Files.notExists(directory.resolve("storage/key-digests/cluster"))) {
      Thread.sleep(5);
    }
    stopMaster();
    encryptionKey = "another key";

    node = MasterNode.start(createConfiguration(directory, List.of(member), OPTIONS));

    assertThatThrownBy(() -> node.getTermination().get())
        .hasMessageContaining("give all masters the same file");
  }

  @Test
  void masterWithAnotherKeyFailsNoJobEvenWithoutTheKeyDigest() throws Exception {
    String jobId = submitJob();
    stopMasterAfterItHasClaimedTheStorage();
    Files.delete(directory.resolve("storage/key-digests/cluster"));
    String rightKey = encryptionKey;
    encryptionKey = "another key";

    assertMasterStops("is unfinished and was stored under another encryption.key");

    encryptionKey = rightKey;
    startMaster();
    submitJob();
    assertThat(client.getJob(jobId).state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void masterWithoutThePreviousKeyOfAnUnfinishedJobFailsNoJob() throws Exception {
    String jobId = submitJob();
    stopMasterAfterItHasClaimedTheStorage();
    Path digestFile = directory.resolve("storage/key-digests/cluster");
    Files.delete(digestFile);
    List<String> rotatedKeys = List.of(encryptionKey);
    previousKeys = rotatedKeys;
    encryptionKey = "next key";
    startMaster();
    while (Files.notExists(digestFile)) {
      Thread.sleep(5);
    }
    stopMaster();
    previousKeys = List.of();

    assertMasterStops("previous-encryption.keys");

    previousKeys = rotatedKeys;
    startMaster();
    assertThat(client.getJob(jobId).state()).isEqualTo(JobState.RUNNING);
    client.cancelJob(jobId);
    stopMaster();
    previousKeys = List.of();
    startMaster();
    submitJob();
  }

  @Test
  void stopsWithAnEmptyLogBesideTheClustersStorage() throws Exception {
    stopMasterAfterItHasClaimedTheStorage();
    Files.move(directory.resolve("node"), directory.resolve("volume"));

    assertMasterStops("belongs to another log of this cluster");
  }

  @Test
  void stopsWithAnEmptyLogBesideTheStorageOfAnEarlierRelease() throws Exception {
    Path jobDirectory = Files.createDirectories(directory.resolve("job"));
    Files.createFile(jobDirectory.resolve("state"));
    String jobId = submitJob();
    stopMasterAfterItHasClaimedTheStorage();
    Files.move(
        jobDirectory, Files.createDirectories(directory.resolve("storage/jobs")).resolve(jobId));
    Files.delete(directory.resolve("storage/clusters/cluster/storage-id"));
    Files.move(directory.resolve("node"), directory.resolve("volume"));

    assertMasterStops("has jobs of this cluster, but the log has none");
  }

  @Test
  void stopsWithoutTheStorageMountAndWritesNothing() throws Exception {
    stopMasterAfterItHasClaimedTheStorage();
    Files.move(directory.resolve("storage"), directory.resolve("volume"));

    assertMasterStops("storage-id does not exist");
    assertThat(directory.resolve("storage")).doesNotExist();
  }

  @Test
  void stopsIfUnfinishedJobsReferToAnotherStoragePath(@TempDir Path otherDirectory)
      throws Exception {
    submitJob();
    stopMasterAfterItHasClaimedTheStorage();
    for (String name : List.of("node", "storage")) {
      Files.move(directory.resolve(name), otherDirectory.resolve(name));
    }
    directory = otherDirectory;

    assertMasterStops("unfinished jobs refer to files in");
  }

  private void stopMasterAfterItHasClaimedTheStorage() throws InterruptedException {
    while (Files.notExists(directory.resolve("storage/clusters/cluster/log-positions"))) {
      Thread.sleep(5);
    }
    stopMaster();
  }

  private void assertMasterStops(String expectedMessage) throws IOException {
    node = MasterNode.start(createConfiguration(directory, List.of(member), OPTIONS));
    assertThatThrownBy(() -> node.getTermination().get()).hasMessageContaining(expectedMessage);
    node.close();
  }

  @Test
  void onlyTheOwnerCanOpenTheLogDirectory() throws IOException {
    assertThat(Files.getPosixFilePermissions(directory.resolve("node/raft")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void refusesTheDirectoryOfAnotherCluster() throws IOException {
    stopMaster();
    Files.createDirectory(directory.resolve("node/raft").resolve(UUID.randomUUID().toString()));

    assertThatThrownBy(this::startMaster).hasMessageContaining("is not the log of cluster");
  }

  @Test
  void refusesInvalidOptionsAndDocumentsAllValidOnes() throws IOException {
    assertThatThrownBy(() -> new MasterOptions(Map.of("jobs.max", "1")))
        .hasMessageContaining("'jobs.max' is unknown");
    assertThatThrownBy(() -> new MasterOptions(Map.of("jobs.max-running", "0")))
        .hasMessageContaining("is '0'; expected an integer");
    assertThatThrownBy(
            () ->
                new MasterOptions(
                    Map.of(
                        "groups.a.guaranteed-percent", "60", "groups.b.guaranteed-percent", "40")))
        .hasMessageContaining("add up to 100");
    assertThatThrownBy(
            () ->
                new MasterOptions(
                    Map.of("groups.a.guaranteed-percent", "60", "groups.a.max-percent", "50")))
        .hasMessageContaining("'groups.a.max-percent' is 50");
    assertThatThrownBy(() -> new MasterOptions(Map.of("groups.a.share", "1")))
        .hasMessageContaining("'groups.a.share' is unknown");
    assertThatThrownBy(() -> new MasterOptions(Map.of("groups.default.max-percent", "1")))
        .hasMessageContaining("is unknown");
    assertThatThrownBy(
            () -> new MasterOptions(Map.of("jwt.jwks-url", "file:///jwks.json", "jwt.issuer", "a")))
        .hasMessageContaining("needs all of");
    assertThatThrownBy(
            () -> new MasterOptions(Map.of("jwt.jwks-url", "http://localhost.invalid/keys")))
        .hasMessageContaining("expected an https://");
    String documentation = Files.readString(Path.of("../docs/configuration.md"));
    new MasterOptions(Map.of())
        .getDefaultValues()
        .forEach(
            (key, value) ->
                assertThat(documentation).contains("| `%s` | `%s` |".formatted(key, value)));
  }

  private MasterConfiguration createConfiguration(
      Path directory, List<RaftMember> masters, Map<String, String> options) {
    return new MasterConfiguration(
        masters.getFirst().nodeId(),
        directory.resolve("node"),
        masters.getFirst().address(),
        NodeAddress.createLoopback(0),
        masters,
        new ClusterCredentials(
            "cluster",
            "node-token",
            Optional.empty(),
            new ClusterCredentials.ClientTokens(
                Optional.of("submitter-token"), Optional.of("viewer-token"))),
        encryptionKey,
        previousKeys,
        ObjectUris.toUri(directory.resolve("storage")),
        Map.of(),
        options);
  }

  private String submitJob() {
    return client.submitJob(SubmitJobRequest.forScript("SELECT 1"));
  }

  private URI createUri(String path) {
    return URI.create("http://127.0.0.1:" + node.getRestPort() + path);
  }

  /** Sends a GET if {@code body} is null, and otherwise a POST. */
  private HttpResponse<String> sendRequest(String path, String token, String body)
      throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(createUri(path)).header("Authorization", "Bearer " + token);
    if (body != null) {
      request.POST(HttpRequest.BodyPublishers.ofString(body));
    }
    return httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
