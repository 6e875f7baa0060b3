package dev.keelson.benchmarks;

import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import dev.keelson.systemtests.harness.KafkaEventTopic;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * A benchmark's Kafka and PostgreSQL servers. Those that no option names are started locally on
 * first use, and stopped by {@link #close}.
 */
final class ServiceOptions implements AutoCloseable {
  @Option(names = "--kafka", paramLabel = "HOST:PORT", description = "An existing Kafka cluster.")
  private @Nullable String bootstrapServers;

  @Option(
      names = "--postgres",
      paramLabel = "JDBC_URL",
      description =
          "An existing database. Its password is BILLING_PASSWORD, here and on the nodes.")
  private @Nullable String jdbcUrl;

  @Option(
      names = "--postgres-user",
      paramLabel = "NAME",
      description = "The user of the existing database.")
  private String databaseUser = PostgresServer.USERNAME;

  private @Nullable KafkaServer localKafka;
  private @Nullable PostgresServer localPostgres;

  boolean hasExistingDatabase() {
    return jdbcUrl != null;
  }

  String getDatabasePassword() {
    return jdbcUrl == null
        ? PostgresServer.PASSWORD
        : System.getenv().getOrDefault(KafkaBillingEndpoints.PASSWORD_VARIABLE, "");
  }

  KafkaEventTopic createTopic(int partitionCount, int producerCount) throws IOException {
    if (bootstrapServers == null) {
      localKafka = KafkaServer.start();
      bootstrapServers = localKafka.getBootstrapServers();
    }
    return new KafkaEventTopic(bootstrapServers, partitionCount, producerCount);
  }

  KafkaBillingEndpoints createBillingEndpoints(KafkaEventTopic topic)
      throws IOException, SQLException {
    return new KafkaBillingEndpoints(topic, resolveJdbcUrl(), databaseUser, getDatabasePassword());
  }

  private String resolveJdbcUrl() throws IOException {
    if (jdbcUrl != null) {
      return jdbcUrl;
    }
    if (localPostgres == null) {
      localPostgres = PostgresServer.start();
    }
    return localPostgres.getJdbcUrl();
  }

  @Override
  public void close() throws IOException {
    if (localPostgres != null) {
      localPostgres.close();
    }
    if (localKafka != null) {
      localKafka.close();
    }
  }
}
