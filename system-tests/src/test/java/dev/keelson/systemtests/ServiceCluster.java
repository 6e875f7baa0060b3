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

/** A cluster whose storage is a MinIO server behind a proxy, beside Kafka and PostgreSQL. */
final class ServiceCluster implements AutoCloseable {
  final MinioServer minio;
  final StorageProxy storage;
  final KafkaServer kafka;
  final PostgresServer postgres;
  final ProcessCluster cluster;
  final KeelsonClient client;

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  /** The nodes' data directories are {@code directory/cluster/nodes/NODE_ID}. */
  ServiceCluster(Path directory, ClusterSettings settings, ProxyNetwork.Scope proxyScope)
      throws Exception {
    try {
      minio = addResource(MinioServer.start());
      storage = addResource(new StorageProxy(minio));
      kafka = addResource(KafkaServer.start());
      postgres = addResource(PostgresServer.start());
      Map<String, String> environment = new HashMap<>(storage.getClientEnvironment());
      environment.put(KafkaBillingEndpoints.PASSWORD_VARIABLE, PostgresServer.PASSWORD);
      cluster =
          addResource(
              new ProcessCluster(
                  directory.resolve("cluster"),
                  settings.withStorageUri("s3://%s/cluster".formatted(MinioServer.BUCKET)),
                  proxyScope,
                  environment));
      client = cluster.getClient();
    } catch (Exception e) {
      close();
      throw e;
    }
  }

  /** Submits the job of {@code stream}, and returns its id once it has caught up. */
  String startStreamJob(PrefixCheckedStream stream, Map<String, String> options)
      throws InterruptedException {
    String jobId = client.submitJob(stream.createRequest().withOptions(options));
    stream.waitUntilCaughtUp();
    return jobId;
  }

  PrefixCheckedStream createStream() throws SQLException {
    return new PrefixCheckedStream(kafka, postgres);
  }

  /** Starts the nodes that are not running, and cancels the unfinished jobs. */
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

  @Override
  public void close() throws Exception {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }
}
