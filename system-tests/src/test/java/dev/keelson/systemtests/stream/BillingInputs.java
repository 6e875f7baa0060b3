package dev.keelson.systemtests.stream;

import com.google.common.util.concurrent.Futures;
import dev.keelson.systemtests.harness.Conditions;
import dev.keelson.testservices.DebeziumServer;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.PostgresServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Tariffs in PostgreSQL, which Debezium publishes with and without schemas, and parcel scans in an
 * Avro topic. PostgreSQL also keeps all versions and scans, so its queries give the expected
 * results.
 */
final class BillingInputs implements AutoCloseable {
  private static final int DEPOT_COUNT = 12;

  /** Clocks in Berlin are set back on the second day. */
  private static final Instant START_TIME = Instant.parse("2020-10-24T00:00:00Z");

  private static final Schema SCAN =
      SchemaBuilder.record("Scan")
          .fields()
          .optionalInt("depot")
          .optionalInt("kilograms")
          .optionalLong("scan_time")
          .endRecord();

  private final Random random;
  private final KafkaServer kafka = KafkaServer.start();
  private final PostgresServer postgres = PostgresServer.start();
  private final Connection connection = postgres.openConnection();
  private final DebeziumServer debezium;
  private final KafkaProducer<byte[], byte[]> producer =
      new KafkaProducer<>(
          Map.of("bootstrap.servers", kafka.getBootstrapServers()),
          new ByteArraySerializer(),
          new ByteArraySerializer());
  private Instant time = START_TIME;

  BillingInputs(Random random) throws Exception {
    this.random = random;
    execute(
"""
CREATE TABLE tariffs (depot int PRIMARY KEY, rate numeric(10, 2), valid_from timestamptz, terms text,
  signed date DEFAULT '2020-01-02', edited timestamp(3) DEFAULT '2020-01-02 03:04:05.678',
  zones int[] DEFAULT '{1, 2}', rebate numeric DEFAULT 0.125);
ALTER TABLE tariffs ALTER terms SET STORAGE EXTERNAL;
INSERT INTO tariffs SELECT i, i, '2020-01-01Z', repeat('x', 9000) FROM generate_series(1, %d) i;
CREATE TABLE history AS SELECT depot, (100 * rate)::numeric(20, 2) AS amount FROM tariffs;
        CREATE TABLE versions AS SELECT depot, rate, valid_from FROM tariffs;
CREATE TABLE scans (depot int, kilograms int, scan_time timestamptz)
"""
            .formatted(DEPOT_COUNT));
    List.of("scans", "typed.public.tariffs", "bare.public.tariffs")
        .forEach(topic -> kafka.createTopic(topic, 2));
    debezium =
        DebeziumServer.start(
            postgres,
            kafka,
            Map.of(
                "typed",
                "table.include.list=public.tariffs",
                "bare",
                "table.include.list=public.tariffs\nvalue.converter.schemas.enable=false"));
  }

  /**
   * Declares {@code scans}, {@code history}, {@code versions}, {@code tariffs} and {@code
   * bare_tariffs}, whose records have no schemas.
   */
  String declareTables(boolean isBounded) {
    return
"""
CREATE TABLE scans (depot INT, kilograms INT, scan_time TIMESTAMP_LTZ(3),
  local_time AS scan_time AT TIME ZONE 'Europe/Berlin',
  WATERMARK FOR scan_time AS scan_time - INTERVAL '1' HOUR)
WITH (%1$s, 'topic' = 'scans', 'format' = 'avro', 'properties.group.id' = 'billing');
CREATE TABLE tariffs (%2$s) WITH (%1$s, 'topic' = 'typed.public.tariffs', 'format' = 'debezium-json',
  'debezium-json.replace-null-with-default' = 'true');
CREATE TABLE bare_tariffs (%2$s) WITH (%1$s, 'topic' = 'bare.public.tariffs', 'format' = 'debezium-json',
  'debezium-json.decimal-handling-mode' = 'precise', 'debezium-json.timestamp-unit' = 'ms',
  'debezium-json.replace-null-with-default' = 'true');
        CREATE TABLE history WITH ('connector' = 'jdbc', 'url' = '%3$s', 'username' = '%4$s', 'password' = '%5$s', 'table-name' = 'history');
    CREATE TABLE versions WITH ('connector' = 'jdbc', 'url' = '%3$s', 'username' = '%4$s', 'password' = '%5$s',
          'table-name' = 'versions', 'lookup.cache' = 'FULL', 'lookup.full-cache.periodic-reload.interval' = '500 ms');
"""
        .formatted(
            "'connector' = 'kafka', 'properties.bootstrap.servers' = '%s', 'scan.bounded.mode' = '%s'"
                .formatted(kafka.getBootstrapServers(), isBounded ? "latest-offset" : "unbounded"),
"""
depot INT PRIMARY KEY NOT ENFORCED, rate DECIMAL(10, 2), valid_from TIMESTAMP_LTZ(3), terms STRING,
signed DATE, edited TIMESTAMP(3), zones ARRAY<INT>, rebate DECIMAL(6, 3),
WATERMARK FOR valid_from AS valid_from - INTERVAL '1' HOUR
""",
            postgres.getJdbcUrl(),
            PostgresServer.USERNAME,
            PostgresServer.PASSWORD);
  }

  /** Advances the time by {@code hourCount} hours, with scans and new rates. */
  void addHours(int hourCount) throws Exception {
    for (int index = 0; index < 4 * hourCount; index++) {
      time = time.plus(Duration.ofMinutes(15));
      updateRates("depot = " + (1 + random.nextInt(DEPOT_COUNT)));
      for (int count = random.nextInt(6); count > 0; count--) {
        sendScan(
            random.nextInt(2),
            random.nextInt(1 + DEPOT_COUNT),
            time.minus(Duration.ofMinutes(15L * random.nextInt(4))));
      }
    }
    producer.flush();
  }

  /** Inserts, renumbers and deletes the tariffs of depots without scans. */
  void changeUnusedDepots() throws SQLException {
    for (int index = 0; index < 20; index++) {
      execute(
"""
INSERT INTO tariffs VALUES (%1$d, -0.01 * %1$d, '%3$s', repeat('y', %1$d)) ON CONFLICT DO NOTHING;
DELETE FROM tariffs WHERE depot = %2$d;
UPDATE tariffs SET depot = %2$d, valid_from = '%3$s' WHERE depot = %1$d
"""
              .formatted(random.nextInt(100, 110), random.nextInt(100, 110), time));
    }
  }

  /** Moves the watermark of every partition past the day of the last billable scan. */
  void endDay() throws Exception {
    time = time.plus(Duration.ofDays(2));
    updateRates("depot <= " + DEPOT_COUNT);
    sendUnbilledScans();
  }

  void sendUnbilledScans() throws Exception {
    sendScan(0, 0, time);
    sendScan(1, 0, time);
    producer.flush();
  }

  private void updateRates(String condition) throws SQLException {
    execute(
        "WITH changed AS (UPDATE tariffs SET rate = 0.01 * %d, valid_from = '%s' WHERE %s RETURNING depot, rate, valid_from) INSERT INTO versions TABLE changed"
            .formatted(random.nextInt(1_000_000), time, condition));
  }

  private void sendScan(int partition, int depot, Instant scanTime) throws Exception {
    int kilograms = random.nextInt(30);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    new GenericDatumWriter<>(SCAN)
        .write(
            new GenericRecordBuilder(SCAN)
                .set("depot", depot)
                .set("kilograms", kilograms)
                .set("scan_time", scanTime.toEpochMilli())
                .build(),
            EncoderFactory.get().directBinaryEncoder(bytes, null));
    var _ = producer.send(new ProducerRecord<>("scans", partition, null, bytes.toByteArray()));
    execute("INSERT INTO scans VALUES (%d, %d, '%s')".formatted(depot, kilograms, scanTime));
  }

  /** Makes Debezium send changes again. */
  void restartDebezium() throws Exception {
    Conditions.waitUntil(
        "Debezium has stored its offsets", () -> debezium.countResumableConnectors() == 2);
    debezium.kill();
    debezium.restart();
  }

  long readGroupOffsetSum() {
    try (Admin admin = kafka.createAdmin()) {
      return Futures.getUnchecked(
              admin.listConsumerGroupOffsets("billing").partitionsToOffsetAndMetadata())
          .values()
          .stream()
          .mapToLong(OffsetAndMetadata::offset)
          .sum();
    }
  }

  /** Returns the sorted rows of a query in PostgreSQL, as {@link TestCluster#runQuery} does. */
  List<String> runQuery(String query) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery("SELECT trim(q::text, '()') FROM (%s) q".formatted(query))) {
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(result.getString(1).replace("\"", ""));
      }
      return rows.stream().sorted().toList();
    }
  }

  private void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET synchronous_commit = off; " + sql);
    }
  }

  @Override
  public void close() throws IOException, SQLException {
    try (kafka;
        postgres;
        connection;
        debezium) {
      producer.close();
    }
  }
}
