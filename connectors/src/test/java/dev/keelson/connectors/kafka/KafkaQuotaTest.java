package dev.keelson.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.TestTables;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.StreamReader;
import dev.keelson.testservices.KafkaServer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class KafkaQuotaTest {
  private static final String TOPIC = "events";
  private static final int RECORD_COUNT = 900;

  @TempDir Path directory;

  /** The quota's window has 500 KB, so the second response is throttled for about 4 s. */
  @Test
  void reportsAQuotaAsAWaitCauseInsteadOfAnOutage() throws Exception {
    try (KafkaServer server = KafkaServer.start(_ -> "quota.window.num=6\n");
        Admin admin = server.createAdmin()) {
      var anyClient =
          new ClientQuotaEntity(Collections.singletonMap(ClientQuotaEntity.CLIENT_ID, null));
      var limit = new ClientQuotaAlteration.Op("consumer_byte_rate", 100_000.0);
      admin
          .alterClientQuotas(List.of(new ClientQuotaAlteration(anyClient, List.of(limit))))
          .all()
          .get();
      server.createTopic(TOPIC, 1);
      sendRecords(server);
      var source =
          (TableSource.Unbounded)
              new TestTables(directory)
                  .createSource(
                      TestTables.defineTable(
                          List.of(new Field("id", DataType.BIGINT)),
                          "connector",
                          "kafka",
                          "topic",
                          TOPIC,
                          "properties.bootstrap.servers",
                          server.getBootstrapServers()));
      List<List<Object>> rows = new ArrayList<>();
      List<ReaderStatus> statuses = new ArrayList<>();

      try (StreamReader reader =
          source.openReader(
              new int[] {0},
              0,
              1,
              source.resolveStartPositions(),
              (_, _, _, reason) -> fail(reason))) {
        while (rows.size() < RECORD_COUNT) {
          reader.pollRecords(
              Duration.ofMillis(50),
              batch -> rows.addAll(ColumnValues.getRows(List.of(DataType.BIGINT), batch)));
          if (!rows.isEmpty()) {
            statuses.add(reader.pollStatus());
          }
        }
      }

      assertThat(rows).isEqualTo(LongStream.range(0, RECORD_COUNT).mapToObj(List::of).toList());
      assertThat(statuses)
          .allMatch(ReaderStatus::isReachable)
          .anyMatch(
              status ->
                  status.waitCause().orElse("").contains("quota")
                      && status.backlogRecordCount().orElse(0) > 0);
    }
  }

  private static void sendRecords(KafkaServer server) {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", server.getBootstrapServers()),
            new StringSerializer(),
            new StringSerializer())) {
      for (int id = 0; id < RECORD_COUNT; id++) {
        var _ =
            producer.send(
                new ProducerRecord<>(
                    TOPIC, "{\"id\":%d,\"note\":\"%s\"}".formatted(id, "x".repeat(1000))));
      }
    }
  }
}
