package dev.keelson.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.cluster.NodeDefinition;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStores;
import dev.keelson.systemtests.harness.Conditions;
import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.testservices.MinioServer;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Damages the stored state of running jobs, and moves a running job to another cluster. */
final class SavepointTest extends ServiceClusterFixture {
  private SavepointWorkload workload;
  private ObjectStores store;

  SavepointTest() {
    super(
        ClusterSettings.create(3, 2).withWorkerSize(2, MemorySize.parse("512m")),
        ProxyNetwork.Scope.MASTER_LINKS);
  }

  @BeforeEach
  void startLoad() throws IOException {
    workload = new SavepointWorkload(kafka, postgres, directory);
    store = new ObjectStores(minio.getClientEnvironment());
  }

  @AfterEach
  void stopLoad() {
    workload.close();
    store.close();
  }

  @Test
  void replaysFromStartAndFromPeriodicSavepointThroughFaults() throws Exception {
    String firstId =
        client.submitJob(
            workload.createRequest().withOptions(Map.of("stream.savepoint.interval", "24 h")));
    workload.waitForNewEvents(client, firstId, 9000);
    replaceWorkersAndDamageState(firstId);
    waitForWarning(firstId, "from its start");
    cluster.killNodes(List.of(cluster.getLeaderId()));
    workload.waitForNewEvents(client, firstId, 1);

    stopJob(firstId);
    String jobId =
        client.submitJob(
            workload
                .createRequest()
                .withResumeJobId(firstId)
                .withOptions(
                    Map.of("stream.savepoint.interval", "1 min", "parallelism.default", "3")));
    Conditions.waitUntil(
        "a periodic savepoint",
        () ->
            listObjects("").stream()
                .anyMatch(uri -> uri.matches(".*%s/periodic-.*/manifest".formatted(firstId))));
    workload.waitForNewEvents(client, jobId, 9000);
    replaceWorkersAndDamageState(jobId);
    waitForWarning(jobId, "from the savepoint");
    List<String> pausedIds = listWorkerIds().subList(0, 1);
    cluster.pauseNodes(pausedIds);
    workload.waitForNewEvents(client, jobId, 1);
    cluster.resumeNodes(pausedIds);

    workload.verifySinks(cluster, jobId);
  }

  @Test
  void stopsIfReplayDiffersAndResumesOnceFilesAreRestored() throws Exception {
    String jobId =
        client.submitJob(
            workload.createRequest().withOptions(Map.of("stream.savepoint.interval", "24 h")));
    workload.waitForNewEvents(client, jobId, 5000);
    stopJob(jobId);
    String totalsQuery = "SELECT * FROM %s_totals ORDER BY 1".formatted(workload.getTopic());
    List<List<String>> totals = workload.queryRows(totalsQuery);
    try (Admin admin = kafka.createAdmin()) {
      admin
          .deleteRecords(
              Map.of(new TopicPartition(workload.getTopic(), 1), RecordsToDelete.beforeOffset(10)))
          .all()
          .get();
    }
    Map<String, byte[]> originals = damageState(jobId);

    // With this option, the reader itself accepts the deleted records.
    String script =
        workload
            .createRequest()
            .script()
            .replace("'scan.startup.mode'", "'scan.on-data-loss' = 'skip', 'scan.startup.mode'");
    JobStatus failed =
        waitForEnd(client.submitJob(SubmitJobRequest.forScript(script).withResumeJobId(jobId)));

    assertThat(failed.state()).isEqualTo(JobState.FAILED);
    assertThat(failed.error().message()).contains("The replay from a savepoint differs");
    assertThat(workload.queryRows(totalsQuery)).isEqualTo(totals);
    originals.forEach(store::writeObject);
    workload.verifySinks(
        cluster, client.submitJob(workload.createRequest().withResumeJobId(failed.id())));
  }

  @Test
  void anotherClusterTakesOverRunningJob() throws Exception {
    String originalId = client.submitJob(workload.createRequest());
    workload.waitForNewEvents(client, originalId, 1000);
    String savepointUri = client.createSavepoint(originalId).uri();
    workload.waitForNewEvents(client, originalId, 6000);
    assertThatThrownBy(
            () -> client.submitJob(workload.createRequest().withResumeJobId(savepointUri)))
        .hasMessageContaining("Job %s cannot be resumed: it is RUNNING".formatted(originalId));
    Map<String, String> environment = new HashMap<>(minio.getClientEnvironment());
    environment.put(KafkaBillingEndpoints.PASSWORD_VARIABLE, PostgresServer.PASSWORD);

    try (ProcessCluster other =
        new ProcessCluster(
            directory.resolve("other-cluster"),
            ClusterSettings.create(1, 1).withWorkerSize(3, MemorySize.parse("512m")),
            ProxyNetwork.Scope.MASTER_LINKS,
            environment)) {
      assertThatThrownBy(
              () ->
                  other
                      .getClient()
                      .submitJob(
                          workload.createRequest("fee + rate").withResumeJobId(savepointUri)))
          .hasMessageContaining("another plan");
      workload.waitForNewEvents(client, originalId, 1);
      // Delta and Kafka then hold one checkpoint more than PostgreSQL.
      try (Connection connection = postgres.openConnection();
          Statement statement = connection.createStatement()) {
        connection.setAutoCommit(false);
        statement.execute("LOCK TABLE %s_totals IN EXCLUSIVE MODE".formatted(workload.getTopic()));
        Conditions.waitUntil(
            "the blocked commit",
            () -> client.getJob(originalId).waitCauses().toString().contains("sinks"));
        cluster.killNodes(listWorkerIds());
      }
      String jobId =
          other.getClient().submitJob(workload.createRequest().withResumeJobId(savepointUri));
      cluster.restoreAllNodes();
      JobStatus original = waitForEnd(originalId);
      workload.waitForNewEvents(other.getClient(), jobId, 1);

      assertThat(original.state()).isEqualTo(JobState.FAILED);
      assertThat(original.error().message()).contains("Another cluster has resumed a savepoint");
      workload.verifySinks(other, jobId);
    }
  }

  private JobStatus waitForEnd(String jobId) throws InterruptedException {
    Conditions.waitUntil(
        "the end of job " + jobId, () -> client.getJob(jobId).state().isTerminal());
    return client.getJob(jobId);
  }

  private void stopJob(String jobId) throws InterruptedException {
    client.stopJob(jobId);
    assertThat(waitForEnd(jobId).state()).isEqualTo(JobState.STOPPED);
  }

  private void waitForWarning(String jobId, String text) throws InterruptedException {
    Conditions.waitUntil(
        "a replay " + text,
        () -> {
          JobStatus job = client.getJob(jobId);
          assertThat(job.state()).as("%s", job).isEqualTo(JobState.RUNNING);
          return job.warnings().toString().contains(text);
        });
  }

  private List<String> listWorkerIds() {
    return cluster.getLocalCluster().getDefinition().listWorkers().stream()
        .map(NodeDefinition::id)
        .toList();
  }

  private void replaceWorkersAndDamageState(String jobId) throws IOException {
    cluster.destroyNodes(listWorkerIds());
    var _ = damageState(jobId);
    cluster.restoreAllNodes();
  }

  /** Flips one bit in the header of each state file, and returns the former contents by URI. */
  private Map<String, byte[]> damageState(String jobId) {
    Map<String, byte[]> originals = new HashMap<>();
    for (String uri : listObjects("/jobs/" + jobId)) {
      if (uri.endsWith(".state") && store.readObject(uri).orElse(null) instanceof byte[] content) {
        originals.put(uri, content.clone());
        content[9] ^= 4;
        store.writeObject(uri, content);
      }
    }
    assertThat(originals).isNotEmpty();
    return originals;
  }

  private List<String> listObjects(String path) {
    return store.listObjects("s3://%s/cluster%s".formatted(MinioServer.BUCKET, path)).stream()
        .map(ObjectMetadata::uri)
        .toList();
  }
}
