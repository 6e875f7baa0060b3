package dev.keelson.planner.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.planner.LocalJobRunner;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.testservices.KafkaServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class CompactedTopicPlanTest {
  private static KafkaServer server;

  @TempDir Path directory;

  @BeforeAll
  static void startBroker() throws IOException {
    server = KafkaServer.start(_ -> "log.cleaner.backoff.ms=100");
  }

  @AfterAll
  static void stopBroker() throws IOException {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void referencesShareOneCopyThatContinuesAfterACompaction(String secondName) throws Exception {
    String topic = "topic-" + secondName;
    server.createTopic(
        new NewTopic(topic, 1, (short) 1)
            .configs(
                Map.of(
                    "cleanup.policy",
                    "compact",
                    "segment.ms",
                    "1",
                    "min.cleanable.dirty.ratio",
                    "0")));
    String definition =
        """
        (id BIGINT) WITH ('connector' = 'kafka', 'topic' = '%s',
          'properties.bootstrap.servers' = '%s', 'scan.bounded.mode' = 'latest-offset');
        """
            .formatted(topic, server.getBootstrapServers());
    String declarations =
        "CREATE TABLE a "
            + definition
            + "CREATE TABLE b "
            + definition.replace("BIGINT", "BIGINT, note VARCHAR");
    sendRecord(topic, 1);
    JobPlan plan =
        LocalJobRunner.planScript(
            declarations
                + "SELECT (SELECT MIN(id) FROM a), (SELECT MAX(id) FROM %s WHERE id > 0)"
                    .formatted(secondName),
            Map.of(),
            directory);

    while (LocalJobRunner.runScript(declarations + "SELECT id FROM a", directory)
        .getRows()
        .contains(List.<Object>of(1L))) {
      sendRecord(topic, 2);
      Thread.sleep(100);
    }

    assertThat(plan.getTableCopiesList()).hasSize(1);
    assertThat(LocalJobRunner.runPlan(plan, directory).getRows()).containsExactly(List.of(2L, 2L));
  }

  private static void sendRecord(String topic, long id) throws Exception {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", server.getBootstrapServers()),
            new StringSerializer(),
            new StringSerializer())) {
      producer.send(new ProducerRecord<>(topic, "key", "{\"id\":%d}".formatted(id))).get();
    }
  }
}
