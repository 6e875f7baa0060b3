package dev.keelson.systemtests.clauses;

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
import java.util.Map;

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
    kafka.createTopic(name, 1);
    return "'connector' = 'kafka', 'topic' = '%s', 'properties.bootstrap.servers' = '%s'"
        .formatted(name, kafka.getBootstrapServers());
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
