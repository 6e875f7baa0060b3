package dev.keelson.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.TestTables;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.StreamReader;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Broker 2 has been paused as the leader of a topic, after broker 1 had become a replica, and Kafka
 * has fenced it. It still accepts connections. The clients' requests never time out.
 */
@Timeout(90)
class KafkaPausedBrokerTest {
  private static final String TOPIC = "events";

  private static KafkaServer first;
  private static KafkaServer second;
  private static StreamReader runningReader;

  @TempDir private static Path directory;

  @BeforeAll
  @Timeout(240)
  static void pauseSecondBroker() throws Exception {
    int controllerPort = LoopbackPorts.findFreePort();
    String properties =
        """
        controller.quorum.voters=1@127.0.0.1:%d
        broker.heartbeat.interval.ms=200
        listeners=PLAINTEXT://127.0.0.1:%d%s
        """;
    first =
        KafkaServer.start(
            port ->
                properties.formatted(
                    controllerPort, port, ",CONTROLLER://127.0.0.1:" + controllerPort));
    second =
        KafkaServer.start(
            port ->
                properties.formatted(controllerPort, port, "\nnode.id=2\nprocess.roles=broker"));
    first.createTopic(new NewTopic(TOPIC, Map.of(0, List.of(2))));
    sendRecord();
    runningReader =
        ((TableSource.Unbounded) new TestTables(directory).createSource(defineTable().build()))
            .openReader(new int[] {0}, 0, 1, Map.of(), (_, _, _, _) -> {});
    pollRecord();

    try (Admin admin = first.createAdmin()) {
      admin
          .alterPartitionReassignments(
              Map.of(
                  new TopicPartition(TOPIC, 0),
                  Optional.of(new NewPartitionReassignment(List.of(2, 1)))))
          .all()
          .get();
      while (!admin.listPartitionReassignments().reassignments().get().isEmpty()) {
        Thread.sleep(100);
      }
    }
    second.pause();
    while (readLeaderId() != 1) {
      Thread.sleep(100);
    }
    sendRecord();
  }

  @AfterAll
  static void stopBrokers() throws IOException {
    runningReader.close();
    second.resume();
    second.close();
    first.close();
  }

  @Test
  void runningReaderMovesToALeaderThatItsMetadataLacksAsAReplica() {
    pollRecord();
  }

  /** A client chooses its first bootstrap server at random. */
  @RepeatedTest(6)
  void batchReadUsesTheOtherBootstrapServer() {
    TableDefinition table = defineTable().putOptions("scan.bounded.mode", "latest-offset").build();

    assertThat(new TestTables(directory).readRows(table)).hasSize(2);
  }

  @RepeatedTest(6)
  void topicPatternUsesTheOtherBootstrapServer() {
    TableDefinition table =
        defineTable()
            .removeOptions("topic")
            .putOptions("topic-pattern", TOPIC)
            .putOptions("scan.bounded.mode", "latest-offset")
            .build();

    assertThat(new TestTables(directory).readRows(table)).hasSize(2);
  }

  private static TableDefinition.Builder defineTable() {
    return TestTables.defineTable(
        List.of(new Field("id", DataType.INTEGER)),
        "connector",
        "kafka",
        "topic",
        TOPIC,
        "scan.topic-partition-discovery.interval",
        "1 h",
        "properties.request.timeout.ms",
        "3600000",
        "properties.default.api.timeout.ms",
        "3600000",
        "properties.bootstrap.servers",
        second.getBootstrapServers() + "," + first.getBootstrapServers())
        .toBuilder();
  }

  private static void pollRecord() {
    while (runningReader.pollRecords(Duration.ofMillis(10), _ -> {}) == 0) {
      assertThat(Thread.interrupted()).as("timed out without a record").isFalse();
    }
  }

  private static void sendRecord() throws Exception {
    try (KafkaProducer<String, String> producer = createProducer()) {
      producer.send(new ProducerRecord<>(TOPIC, "{\"id\":1}")).get();
    }
  }

  /** A new client gets its first metadata from broker 1. */
  private static int readLeaderId() {
    try (KafkaProducer<String, String> producer = createProducer()) {
      return producer.partitionsFor(TOPIC).getFirst().leader().id();
    }
  }

  private static KafkaProducer<String, String> createProducer() {
    Map<String, Object> configuration =
        Map.of("bootstrap.servers", first.getBootstrapServers(), "enable.idempotence", false);
    return new KafkaProducer<>(configuration, new StringSerializer(), new StringSerializer());
  }
}
