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
import java.util.Random;
import java.util.Set;

/** A billing stream from a new Kafka topic to a new PostgreSQL table. Closing it deletes both. */
public final class KafkaBillingEndpoints implements BillingEndpoints, AutoCloseable {
  /** The variable from which the nodes read the database password. */
  public static final String PASSWORD_VARIABLE = "BILLING_PASSWORD";

  private final KafkaEventTopic topic;
  private final String name;
  private final String jdbcUrl;
  private final String username;
  private final Connection connection;
  private String tableName;
  private boolean isDeduplicated;

  /** Creates endpoints with one producer. */
  public KafkaBillingEndpoints(
      String bootstrapServers, int partitionCount, String jdbcUrl, String username, String password)
      throws SQLException {
    this(new KafkaEventTopic(bootstrapServers, partitionCount, 1), jdbcUrl, username, password);
  }

  /** Takes ownership of {@code topic}. */
  public KafkaBillingEndpoints(
      KafkaEventTopic topic, String jdbcUrl, String username, String password) throws SQLException {
    this.topic = topic;
    this.jdbcUrl = jdbcUrl;
    this.username = username;
    name = topic.getName();
    tableName = name;
    connection = DriverManager.getConnection(jdbcUrl, username, password);
    createTable();
  }

  @Override
  public SubmitJobRequest createRequest(Duration checkpointInterval) {
    return GalvorJobs.createRequest(
        isDeduplicated ? "billing-kafka-deduplicated.sql" : "billing-kafka.sql",
        Map.of(
            "kafka",
            topic.getBootstrapServers(),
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

  @Override
  public int getProducerCount() {
    return topic.getProducerCount();
  }

  @Override
  public void appendEvents(int producerIndex, List<byte[]> events) throws Exception {
    topic.appendEvents(producerIndex, events);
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
        topic) {
      executeStatement("DROP TABLE " + tableName);
    }
  }
}
