package dev.keelson.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.ClientException;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.NodeStatus;
import dev.keelson.api.client.ReplaceMasterRequest;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.cluster.NodeDefinition;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.cli.security.CredentialsDirectory;
import dev.keelson.cli.security.TlsCertificates;
import dev.keelson.master.MasterNode;
import dev.keelson.master.configuration.MasterConfiguration;
import dev.keelson.master.raft.RaftMember;
import dev.keelson.protocol.transport.ClusterCredentials;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.storage.ObjectUris;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.testservices.LoopbackPorts;
import dev.keelson.testservices.TrinoClients;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Kills masters and damages their disks. The cluster uses TLS on all of its connections. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(180)
class MasterRecoveryTest {
  private static final List<String> MASTER_IDS = List.of("master-1", "master-2", "master-3");

  enum DiskFault {
    EMPTIED,
    ROLLED_BACK,
    TORN
  }

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static ProcessCluster cluster;
  private static KeelsonClient client;

  private final Map<String, SubmitJobRequest> acknowledgedRequests = new LinkedHashMap<>();

  @BeforeAll
  static void startCluster() throws IOException {
    MemorySize memory = MemorySize.parse("512m");
    ClusterSettings settings =
        new ClusterSettings(
            3, 2, 2, 2, memory, MemorySize.parse("1g"), null, true, List.of(), Map.of());
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"), settings, ProxyNetwork.Scope.NO_LINKS, Map.of());
    client = cluster.getClient();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void acknowledgedJobSurvivesTheDeathOfAllMasters() throws IOException {
    submitJob();
    cluster.killNodes(MASTER_IDS);

    cluster.restoreAllNodes();

    assertAcknowledgedJobsSucceed();
  }

  @Test
  void followerServesJdbcClientWhileLeaderIsPaused() throws Exception {
    String leaderId = cluster.getLeaderId();
    URI followerUrl =
        cluster
            .getLocalCluster()
            .getServerUrls()
            .get((MASTER_IDS.indexOf(leaderId) + 1) % MASTER_IDS.size());
    CredentialsDirectory credentials = cluster.getLocalCluster().getCredentials();
    Properties properties = new Properties();
    properties.setProperty("accessToken", credentials.findSubmitterToken().orElseThrow());
    properties.setProperty(
        "SSLTrustStorePath",
        credentials.findTlsFiles().orElseThrow().authorityCertificateFile().toString());
    try (Connection connection =
        TrinoClients.getJdbcDriver()
            .connect(
                "jdbc:trino://%s?SSL=true&validateConnection=true"
                    .formatted(followerUrl.getAuthority()),
                properties)) {
      cluster.pauseNodes(List.of(leaderId));

      ResultSet rows = connection.createStatement().executeQuery("SELECT 7");

      assertThat(rows.next()).isTrue();
      assertThat(rows.getInt(1)).isEqualTo(7);
    } finally {
      cluster.resumeNodes(List.of(leaderId));
    }
    cluster.restoreAllNodes();
  }

  /** Each election needs the vote of the leader that was paused before. */
  @Test
  void resumedLeaderStepsDownWithoutDeadlock() throws Exception {
    for (int pauseCount = 0; pauseCount < 5; pauseCount++) {
      List<String> leaderIds = List.of(cluster.getLeaderId());
      cluster.pauseNodes(leaderIds);
      submitJob();
      cluster.resumeNodes(leaderIds);
      assertAcknowledgedJobsSucceed();
    }

    for (String masterId : MASTER_IDS) {
      assertThat(cluster.getLocalCluster().getProcess(masterId).getLogFile())
          .content()
          .doesNotContain("Failed to step down");
    }
  }

  /** The damaged master must not elect the lagging one, which lacks the jobs. */
  @ParameterizedTest
  @EnumSource
  void damagedMasterWaitsForTheOnlyOtherCopyOfAcknowledgedJobs(DiskFault fault) throws Exception {
    String leaderId = cluster.getLeaderId();
    String damagedId = listFollowerIds().getFirst();
    String laggingId = listFollowerIds().getLast();
    Map<Path, byte[]> backup = readFiles(damagedId);
    cluster.pauseNodes(List.of(laggingId));
    // The lagging master gets the one append that is in its socket buffer when it resumes.
    cluster.getRunner().runQuery("SELECT 1");
    String requestId = acknowledgedRequests.get(submitJob()).requestId();
    submitJob();
    cluster.killNodes(List.of(leaderId, damagedId));
    damageDisk(damagedId, fault, backup, requestId);

    cluster.resumeNodes(List.of(laggingId));
    cluster.restartNode(damagedId);

    try (KeelsonClient shortTimeoutClient =
        cluster.getLocalCluster().createClient(Duration.ofSeconds(6))) {
      assertThatThrownBy(() -> shortTimeoutClient.submitJob(SubmitJobRequest.forScript("SELECT 1")))
          .isInstanceOfSatisfying(
              ClientException.class,
              error -> assertThat(error.getKind()).isEqualTo(ClientException.Kind.NO_QUORUM))
          .hasMessageContaining("does not vote until masters [%s] report", leaderId);
    }
    cluster.restoreAllNodes();
    assertAcknowledgedJobsSucceed();
  }

  /** It runs last, because it changes the group. */
  @Test
  @Order(Integer.MAX_VALUE)
  void replacementMasterCatchesUpAndLeadsTheWorkers() throws Exception {
    submitJob();
    String removedId = listFollowerIds().getFirst();
    cluster.destroyNodes(List.of(removedId));
    RaftMember replacement =
        new RaftMember("master-4", NodeAddress.createLoopback(LoopbackPorts.findFreePort()));
    List<RaftMember> members = new ArrayList<>(List.of(replacement));
    for (NodeDefinition master : cluster.getLocalCluster().getDefinition().listMasters()) {
      if (!master.id().equals(removedId)) {
        members.add(new RaftMember(master.id(), NodeAddress.createLoopback(master.port())));
      }
    }

    try (MasterNode _ = MasterNode.start(createConfiguration(members))) {
      ReplaceMasterRequest request =
          new ReplaceMasterRequest(replacement.nodeId(), replacement.address().toString());
      client.replaceMaster(removedId, request);
      assertThat(client.replaceMaster(removedId, request).nodes())
          .filteredOn(node -> node.role().equals(NodeStatus.MASTER_ROLE))
          .map(NodeStatus::id)
          .containsExactlyInAnyOrderElementsOf(members.stream().map(RaftMember::nodeId).toList());

      // Only the new master gets the next job, so only it can win the following election.
      String leaderId = cluster.getLeaderId();
      List<String> laggingIds =
          members.stream()
              .skip(1)
              .map(RaftMember::nodeId)
              .filter(id -> !id.equals(leaderId))
              .toList();
      cluster.pauseNodes(laggingIds);
      cluster.getRunner().runQuery("SELECT 1");
      submitJob();
      cluster.killNodes(List.of(leaderId));
      cluster.resumeNodes(laggingIds);

      assertThat(cluster.getLeaderId()).isEqualTo(replacement.nodeId());
      assertAcknowledgedJobsSucceed();
    }
  }

  @Test
  void replacementThatDoesNotAnswerChangesNothing() {
    String followerId = listFollowerIds().getFirst();
    String address = NodeAddress.createLoopback(LoopbackPorts.findFreePort()).toString();

    for (String newId : List.of("master-5", followerId)) {
      assertThatThrownBy(
              () -> client.replaceMaster(followerId, new ReplaceMasterRequest(newId, address)))
          .hasMessageContaining("does not answer");
    }

    assertThat(client.getCluster().nodes()).map(NodeStatus::id).containsAll(MASTER_IDS);
  }

  @Test
  void leaderWithoutAQuorumAnswersNoStatusRequest() throws IOException {
    List<String> followerIds = listFollowerIds();
    long epoch = client.getCluster().epoch();
    cluster.pauseNodes(followerIds);
    CompletableFuture<Void> resumption =
        CompletableFuture.runAsync(
            () -> assertThatCode(() -> cluster.resumeNodes(followerIds)).doesNotThrowAnyException(),
            CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS));

    // The request arrives before the leader has noticed the silence. Only its successor may answer.
    long answeringEpoch = client.getCluster().epoch();

    resumption.join();
    assertThat(answeringEpoch).isGreaterThan(epoch);
  }

  @Test
  void leaderWithoutAQuorumReportsNoLeadershipInItsMetrics() throws Exception {
    CredentialsDirectory credentials = cluster.getLocalCluster().getCredentials();
    List<String> followerIds = listFollowerIds();
    URI leaderUrl =
        cluster.getLocalCluster().getServerUrls().get(MASTER_IDS.indexOf(cluster.getLeaderId()));
    HttpRequest request =
        HttpRequest.newBuilder(leaderUrl.resolve("/metrics"))
            .header("Authorization", "Bearer " + credentials.readNodeToken())
            .build();
    try (HttpClient http =
        HttpClient.newBuilder()
            .sslContext(
                TlsCertificates.createClientContext(
                    credentials.findTlsFiles().orElseThrow().authorityCertificateFile()))
            .build()) {
      assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).statusCode())
          .isEqualTo(200);
      cluster.pauseNodes(followerIds);

      assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .contains("\nkeelson_master_leader 0")
          .doesNotContain("keelson_workers");
    } finally {
      cluster.resumeNodes(followerIds);
    }
    cluster.restoreAllNodes();
  }

  private static MasterConfiguration createConfiguration(List<RaftMember> members)
      throws IOException {
    CredentialsDirectory credentials = cluster.getLocalCluster().getCredentials();
    return new MasterConfiguration(
        members.getFirst().nodeId(),
        directory.resolve("replacement"),
        members.getFirst().address(),
        NodeAddress.createLoopback(0),
        members,
        new ClusterCredentials(
            credentials.readClusterId(),
            credentials.readNodeToken(),
            credentials.findTlsFiles(),
            ClusterCredentials.ClientTokens.NONE),
        credentials.readEncryptionKey(),
        credentials.readPreviousEncryptionKeys(),
        ObjectUris.toUri(cluster.getLocalCluster().getDirectory().resolve("storage")),
        Map.of(),
        Map.of());
  }

  private static void damageDisk(
      String nodeId, DiskFault fault, Map<Path, byte[]> backup, String tornText)
      throws IOException {
    Map<Path, byte[]> currentFiles = readFiles(nodeId);
    for (Path file : currentFiles.keySet()) {
      Files.delete(file);
    }
    Map<Path, byte[]> remainingFiles =
        switch (fault) {
          case EMPTIED -> Map.of();
          case ROLLED_BACK -> backup;
          case TORN -> currentFiles;
        };
    for (Map.Entry<Path, byte[]> file : remainingFiles.entrySet()) {
      int offset = new String(file.getValue(), ISO_8859_1).indexOf(tornText);
      Files.write(
          file.getKey(), offset < 0 ? file.getValue() : Arrays.copyOf(file.getValue(), offset));
    }
  }

  private static Map<Path, byte[]> readFiles(String nodeId) throws IOException {
    Map<Path, byte[]> contents = new LinkedHashMap<>();
    try (Stream<Path> paths =
        Files.walk(cluster.getLocalCluster().getProcess(nodeId).getDataDirectory())) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        contents.put(file, Files.readAllBytes(file));
      }
    }
    return contents;
  }

  private static List<String> listFollowerIds() {
    String leaderId = cluster.getLeaderId();
    return MASTER_IDS.stream().filter(id -> !id.equals(leaderId)).toList();
  }

  private String submitJob() {
    SubmitJobRequest request =
        SubmitJobRequest.forScript(
            """
            SET 'batch.shuffle.partitions' = '8';
            CREATE TABLE numbers WITH ('connector' = 'range', 'start' = '0', 'end' = '3000000');
            SELECT COUNT(*) FROM (SELECT DISTINCT id % 500000 AS remainder FROM numbers) remainders;
            """);
    String jobId = client.submitJob(request);
    acknowledgedRequests.put(jobId, request);
    return jobId;
  }

  private void assertAcknowledgedJobsSucceed() {
    acknowledgedRequests.forEach(
        (jobId, request) -> {
          assertThat(client.waitForJob(jobId, _ -> {}).state()).isEqualTo(JobState.SUCCEEDED);
          assertThat(client.submitJob(request)).isEqualTo(jobId);
          assertThat(cluster.getRunner().runQuery(request)).containsExactly(List.of("500000"));
        });
  }
}
