package dev.keelson.systemtests.harness;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.examples.galvor.DepotTotal;
import dev.keelson.examples.galvor.GalvorJobs;
import dev.keelson.examples.nightrun.BillingEndpoints;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** A billing stream from a new Kafka topic to a new PostgreSQL table. Closing it deletes both. */
public final class KafkaBillingEndpoints implements BillingEndpoints, AutoCloseable {
  /** The variable from which the nodes read the database password. */
  public static final String PASSWORD_VARIABLE = "BILLING_PASSWORD";

  private final String name = "billing_" + Long.toHexString(new Random().nextLong());
  private final String bootstrapServers;
  private final int partitionCount;
  private final String jdbcUrl;
  private final String username;
  private final Connection connection;
  private final Admin admin;
  private final KafkaProducer<byte[], byte[]> producer;
  private volatile @Nullable Exception sendFailure;
  private String tableName = name;
  private boolean isDeduplicated;

  public KafkaBillingEndpoints(
      String bootstrapServers, int partitionCount, String jdbcUrl, String username, String password)
      throws SQLException {
    this.bootstrapServers = bootstrapServers;
    this.partitionCount = partitionCount;
    this.jdbcUrl = jdbcUrl;
    this.username = username;
    connection = DriverManager.getConnection(jdbcUrl, username, password);
    createTable();
    admin = Admin.create(Map.of("bootstrap.servers", bootstrapServers));
    admin
        .createTopics(List.of(new NewTopic(name, Optional.of(partitionCount), Optional.empty())))
        .all()
        .toCompletionStage()
        .toCompletableFuture()
        .join();
    // One request in flight: with more, a new partition that rejects the first batch can stall the
    // producer.
    producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "compression.type",
                "lz4",
                "batch.size",
                512 << 10,
                "linger.ms",
                5,
                "buffer.memory",
                64L << 20,
                "max.request.size",
                8 << 20,
                "max.in.flight.requests.per.connection",
                1),
            new ByteArraySerializer(),
            new ByteArraySerializer());
  }

  @Override
  public SubmitJobRequest createRequest(Duration checkpointInterval) {
    return GalvorJobs.createRequest(
        isDeduplicated ? "billing-kafka-deduplicated.sql" : "billing-kafka.sql",
        Map.of(
            "kafka",
            bootstrapServers,
            "topic",
            name,
            "url",
            jdbcUrl,
            "table",
            tableName,
            "username",
            username,
            "execution.checkpointing.interval",
            checkpointInterval.toMillis() + " ms"));
  }

  @Override
  public Duration getAppendInterval() {
    return Duration.ofMillis(20);
  }

  @Override
  public Duration getReadInterval() {
    return Duration.ofMillis(25);
  }

  /** Spreads {@code events} evenly over the partitions, and returns when the broker has them. */
  @Override
  public void appendEvents(List<byte[]> events) throws Exception {
    Callback callback =
        (_, exception) -> {
          if (exception != null) {
            sendFailure = exception;
          }
        };
    for (int index = 0; index < events.size(); index++) {
      var _ =
          producer.send(
              new ProducerRecord<>(name, index % partitionCount, null, events.get(index)),
              callback);
    }
    producer.flush();
    Exception failure = sendFailure;
    if (failure != null) {
      throw failure;
    }
  }

  @Override
  public long readVisibleEventCount() throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery("SELECT COALESCE(SUM(scan_count), 0) FROM " + tableName)) {
      rows.next();
      return rows.getLong(1);
    }
  }

  @Override
  public Set<DepotTotal> readTotals() throws SQLException {
    Set<DepotTotal> totals = new HashSet<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT depot_id, billing_date, scan_count, billed_cents FROM " + tableName)) {
      while (rows.next()) {
        totals.add(
            new DepotTotal(
                rows.getInt(1),
                rows.getObject(2, LocalDate.class),
                rows.getLong(3),
                rows.getLong(4)));
      }
    }
    return totals;
  }

  public String getTopic() {
    return name;
  }

  @Override
  public boolean isDeduplicated() {
    return isDeduplicated;
  }

  public void setDeduplicated(boolean isDeduplicated) {
    this.isDeduplicated = isDeduplicated;
  }

  /** Switches to a new, empty table, into which another job can read the same topic. */
  public void replaceTable() throws SQLException {
    executeStatement("DROP TABLE " + tableName);
    tableName = name + "_" + Long.toHexString(new Random().nextLong());
    createTable();
  }

  private void createTable() throws SQLException {
    executeStatement(
        "CREATE TABLE "
            + tableName
            + " (depot_id INT, billing_date DATE, scan_count BIGINT, billed_cents BIGINT, PRIMARY KEY (depot_id, billing_date))");
  }

  private void executeStatement(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  @Override
  public void close() throws SQLException {
    try (connection;
        admin) {
      producer.close();
      admin.deleteTopics(List.of(name));
      executeStatement("DROP TABLE " + tableName);
    }
  }
}
