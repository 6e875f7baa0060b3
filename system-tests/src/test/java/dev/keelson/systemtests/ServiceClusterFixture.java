package dev.keelson.systemtests;

import dev.keelson.api.client.KeelsonClient;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.systemtests.harness.StorageProxy;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.MinioServer;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The base of test classes whose cluster stores its data in MinIO, behind a proxy, beside Kafka and
 * PostgreSQL.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ServiceClusterFixture {
  Path directory;
  MinioServer minio;
  StorageProxy storage;
  KafkaServer kafka;
  PostgresServer postgres;
  ProcessCluster cluster;
  KeelsonClient client;
  // Those of FaultFunctions.
  String declarations;

  private final ClusterSettings settings;
  private final ProxyNetwork.Scope proxyScope;
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  ServiceClusterFixture(ClusterSettings settings, ProxyNetwork.Scope proxyScope) {
    this.settings = settings.withStorageUri("s3://%s/cluster".formatted(MinioServer.BUCKET));
    this.proxyScope = proxyScope;
  }

  @BeforeAll
  void startServers(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temporaryDirectory)
      throws Exception {
    directory = temporaryDirectory;
    minio = addResource(MinioServer.start());
    storage = addResource(new StorageProxy(minio));
    kafka = addResource(KafkaServer.start());
    postgres = addResource(PostgresServer.start());
    Map<String, String> environment = new HashMap<>(storage.getClientEnvironment());
    environment.put(KafkaBillingEndpoints.PASSWORD_VARIABLE, PostgresServer.PASSWORD);
    environment.putAll(getNodeVariables());
    prepareNodeDirectories(directory.resolve("cluster/nodes"));
    cluster =
        addResource(
            new ProcessCluster(directory.resolve("cluster"), settings, proxyScope, environment));
    client = cluster.getClient();
    declarations = FaultFunctions.buildDeclarations(directory.resolve("functions"));
  }

  /** Returns further environment variables of the nodes. */
  Map<String, String> getNodeVariables() {
    return Map.of();
  }

  /** Runs before the nodes start. Each will use the subdirectory with its id. */
  void prepareNodeDirectories(Path nodesDirectory) throws IOException {}

  /** Submits the job of {@code stream}, and returns its id once it has caught up. */
  String startStreamJob(PrefixCheckedStream stream, Map<String, String> options)
      throws InterruptedException {
    String jobId = client.submitJob(stream.createRequest().withOptions(options));
    stream.waitUntilCaughtUp();
    return jobId;
  }

  /** Starts a stream job and small jobs. Closing the monitor asserts that they were unaffected. */
  IsolationMonitor startIsolationMonitor() throws SQLException, InterruptedException {
    return new IsolationMonitor(cluster, createStream());
  }

  PrefixCheckedStream createStream() throws SQLException {
    return new PrefixCheckedStream(kafka, postgres);
  }

  /** Starts the nodes that are not running, and cancels the unfinished jobs. */
  @AfterEach
  void restoreCluster() throws IOException {
    cluster.restoreAllNodes();
    client.listJobs().stream()
        .filter(job -> !job.state().isTerminal())
        .forEach(job -> client.cancelJob(job.id()));
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  @AfterAll
  void stopServers() throws Exception {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }
}
