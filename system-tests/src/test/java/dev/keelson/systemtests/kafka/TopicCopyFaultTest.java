package dev.keelson.systemtests.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.systemtests.harness.StorageProxy;
import dev.keelson.systemtests.harness.StorageProxy.Breakpoint;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.MinioServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kills nodes while a worker copies a topic of upserts and tombstones, which then changes. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class TopicCopyFaultTest {
  private static final String TOPIC = "invoices";
  private static final int KEY_COUNT = 40_000;

  private final Random random = new Random(1);
  private final Map<Integer, Long> expectedCentsById = new HashMap<>();
  private MinioServer minio;
  private StorageProxy storage;
  private KafkaServer kafka;
  private ProcessCluster cluster;

  @BeforeAll
  void startServers(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    minio = MinioServer.start();
    storage = new StorageProxy(minio);
    kafka = KafkaServer.start();
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(3, 1)
                .withWorkerSize(2, MemorySize.parse("512m"))
                .withStorageUri("s3://%s/cluster".formatted(MinioServer.BUCKET)),
            ProxyNetwork.Scope.NO_LINKS,
            storage.getClientEnvironment());
    kafka.createTopic(TOPIC, 3);
    sendChanges(150_000);
  }

  @AfterAll
  void stopServers() throws IOException {
    try (MinioServer _ = minio;
        StorageProxy _ = storage;
        KafkaServer _ = kafka) {
      cluster.close();
    }
  }

  /** The copy writes its records, then its selections, and last its file count. */
  @ParameterizedTest
  @CsvSource({"false, 1.records", "true, 1.selection-0"})
  void readsOneVersionAfterANodeIsKilledDuringTheCopy(boolean killsLeader, String objectName)
      throws Exception {
    Breakpoint breakpoint =
        storage.addBreakpoint(
            "PUT",
            "cluster/jobs/\\S+/snapshots/\\S+/" + objectName,
            StorageProxy.Phase.AFTER_WRITE);
    String query =
        declareTable("amounts", "id INT, cents BIGINT")
            + declareTable("ids", "id INT")
            + "SELECT COUNT(*), COUNT(ids.id), SUM(cents) FROM amounts FULL JOIN ids ON amounts.id = ids.id";
    Future<List<List<String>>> result =
        CompletableFuture.supplyAsync(
            () -> cluster.getRunner().runQuery(query), Thread::startVirtualThread);
    breakpoint.waitUntilReached();
    sendChanges(5000);

    cluster.killNodes(List.of(killsLeader ? cluster.getLeaderId() : "worker-1"));
    storage.removeBreakpoints();
    cluster.restoreAllNodes();

    String rowCount = Integer.toString(expectedCentsById.size());
    long totalCents = expectedCentsById.values().stream().mapToLong(Long::longValue).sum();
    assertThat(result.get())
        .containsExactly(List.of(rowCount, rowCount, Long.toString(totalCents)));
  }

  private void sendChanges(int changeCount) {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                kafka.getBootstrapServers(),
                "max.in.flight.requests.per.connection",
                1),
            new StringSerializer(),
            new StringSerializer())) {
      for (int index = 0; index < changeCount; index++) {
        int id = random.nextInt(KEY_COUNT);
        Long cents =
            expectedCentsById.compute(
                id, (_, _) -> random.nextInt(4) == 0 ? null : random.nextLong(1_000_000));
        String value = cents == null ? null : "{\"id\":%d,\"cents\":%d}".formatted(id, cents);
        var _ = producer.send(new ProducerRecord<>(TOPIC, "{\"id\":" + id + "}", value));
      }
    }
  }

  private String declareTable(String name, String columns) {
    return """
        CREATE TABLE %s (%s, PRIMARY KEY (id) NOT ENFORCED) WITH ('connector' = 'kafka', 'topic' = '%s',
          'properties.bootstrap.servers' = '%s', 'scan.bounded.mode' = 'latest-offset');
        """
        .formatted(name, columns, TOPIC, kafka.getBootstrapServers());
  }
}
