package dev.keelson.systemtests.clauses;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.util.concurrent.Futures;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.examples.JobRunner;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** A small cluster beside a Kafka broker and a PostgreSQL server. */
final class ConnectorCluster implements AutoCloseable {
  private final KafkaServer kafka;
  private final PostgresServer postgres;
  private final ProcessCluster cluster;

  ConnectorCluster(Path directory) throws IOException {
    kafka = KafkaServer.start();
    postgres = PostgresServer.start();
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(1, 1).withWorkerSize(4, MemorySize.parse("1g")),
            ProxyNetwork.Scope.NO_LINKS,
            Map.of());
  }

  KeelsonClient getClient() {
    return cluster.getClient();
  }

  JobRunner getRunner() {
    return cluster.getRunner();
  }

  /** Creates a topic of one partition, and returns the options of its table. */
  String createTopic(String name) {
    kafka.createTopic(new NewTopic(name, 1, (short) 1).configs(Map.of("retention.ms", "-1")));
    return "'connector' = 'kafka', 'topic' = '%s', 'properties.bootstrap.servers' = '%s'"
        .formatted(name, kafka.getBootstrapServers());
  }

  /**
   * Sends record n with a timestamp of n + 1 ms. A record is VALUE or KEY => VALUE, and an empty
   * value is a tombstone.
   */
  void sendRecords(String topic, List<String> records) {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.getBootstrapServers()),
            new StringSerializer(),
            new StringSerializer())) {
      for (int index = 0; index < records.size(); index++) {
        List<String> parts = Splitter.on(" =>").trimResults().splitToList(records.get(index));
        Futures.getUnchecked(
            producer.send(
                new ProducerRecord<>(
                    topic,
                    0,
                    index + 1L,
                    parts.size() == 1 ? "key" : parts.getFirst(),
                    Strings.emptyToNull(parts.getLast()))));
      }
    }
  }

  String formatPostgresOptions(String tableName) {
    return "'connector' = 'jdbc', 'url' = '%s', 'table-name' = '%s', 'username' = '%s', 'password' = '%s'"
        .formatted(
            postgres.getJdbcUrl(), tableName, PostgresServer.USERNAME, PostgresServer.PASSWORD);
  }

  void executeInPostgres(String sql) throws SQLException {
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  @Override
  public void close() throws IOException {
    try (kafka;
        postgres) {
      cluster.close();
    }
  }
}
