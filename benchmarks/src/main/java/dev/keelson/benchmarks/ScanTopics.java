package dev.keelson.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.sun.net.httpserver.HttpServer;
import dev.keelson.benchmarks.generated.ScanRecord;
import dev.keelson.testservices.KafkaServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;

/**
 * The input of a {@link ScanCase}: a topic of scans, or of changes of each account's latest scan.
 * Half of the accounts are drawn uniformly, and half with Zipf-like frequencies. 5% of the changes
 * of an existing row delete it. For the temporal join, every account has a first tariff, and one
 * tariff changes per 20 scans.
 */
final class ScanTopics implements InputTopics, AutoCloseable {
  private static final long START_TIME_MILLIS = 1_609_761_600_000L;
  private static final int SCANS_PER_MILLISECOND = 10;
  private static final int SCANS_PER_DELETION = 20;
  private static final int SCANS_PER_TARIFF = 20;
  private static final List<String> SCAN_TYPES = List.of("PICKUP", "ARRIVE", "DEPART", "DELIVER");

  /** The magic byte and the schema id 1. */
  private static final byte[] CONFLUENT_HEADER = {0, 0, 0, 0, 1};

  private final KafkaServer kafka;
  private final ScanCase scanCase;
  private final int keyCount;
  private final int scanCount;
  private final String scanTopic;
  private final String tariffTopic;

  /** Flink reads this topic instead of avro-confluent, whose client is not on Maven Central. */
  private final String plainAvroTopic;

  private final List<String> topics;
  private final Path descriptorFile;
  private final HttpServer registry;

  ScanTopics(KafkaServer kafka, ScanCase scanCase, int scanCount, int keyCount, Path directory)
      throws IOException {
    this.kafka = kafka;
    this.scanCase = scanCase;
    this.scanCount = scanCount;
    this.keyCount = keyCount;
    scanTopic = "%s-%d-%d".formatted(scanCase.getQueryName(), scanCount, keyCount);
    tariffTopic = scanTopic + "-tariffs";
    plainAvroTopic = scanTopic + "-plain";
    topics = List.of(scanTopic, tariffTopic, plainAvroTopic);
    descriptorFile =
        Files.write(directory.resolve("scan.desc"), ScanEncodings.encodeProtobufDescriptors());
    registry = startRegistry();
  }

  /** Starts a schema registry that has one schema. */
  private static HttpServer startRegistry() throws IOException {
    byte[] response =
        "{\"schema\":\"%s\"}"
            .formatted(ScanEncodings.formatAvroSchema().replace("\"", "\\\""))
            .getBytes(UTF_8);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/schemas/ids/1",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, response.length);
            exchange.getResponseBody().write(response);
          }
        });
    server.start();
    return server;
  }

  @Override
  public String defineTables(JobKind jobKind) {
    return switch (scanCase) {
      case AVRO -> defineScans(scanTopic, "", "'avro'", jobKind);
      case AVRO_CONFLUENT ->
          jobKind == JobKind.PEER
              ? defineScans(plainAvroTopic, "", "'avro'", jobKind)
              : defineScans(
                  scanTopic,
                  "",
                  "'avro-confluent', 'avro-confluent.url' = 'http://127.0.0.1:%d'"
                      .formatted(registry.getAddress().getPort()),
                  jobKind);
      case PROTOBUF ->
          defineScans(
              scanTopic,
              "",
              "'protobuf', 'protobuf.message-class-name' = '%s'%s"
                  .formatted(
                      ScanRecord.class.getName(),
                      jobKind == JobKind.PEER
                          ? ""
                          : ", 'protobuf.descriptor-file' = '%s'".formatted(descriptorFile)),
              jobKind);
      case DEBEZIUM_JSON, DEBEZIUM_JSON_SCHEMAS ->
          defineScans(
              scanTopic,
              ", PRIMARY KEY (account_id) NOT ENFORCED",
              "'debezium-json', 'debezium-json.schema-include' = '%s'"
                  .formatted(scanCase == ScanCase.DEBEZIUM_JSON_SCHEMAS),
              jobKind);
      case UPSERT_KAFKA, CHANGELOG_AGGREGATION ->
          defineUpsertTable("scans", "", scanTopic, jobKind);
      case TEMPORAL_JOIN -> {
        String time =
            ", t AS TO_TIMESTAMP_LTZ(scan_millis, 3), WATERMARK FOR t AS t - INTERVAL '2' SECOND";
        yield defineScans(scanTopic, time, "'json'", jobKind) + defineTariffs(time, jobKind);
      }
    };
  }

  private String defineScans(String topic, String furtherElements, String format, JobKind jobKind) {
    return "CREATE TABLE scans (%s%s) WITH ('connector' = 'kafka', 'scan.startup.mode' = 'earliest-offset', 'format' = %s, %s);"
        .formatted(
            ScanEncodings.formatSqlColumns(),
            furtherElements,
            format,
            TopicWriter.formatScanOptions(kafka, topic, jobKind != JobKind.STREAM));
  }

  private String defineTariffs(String timeElements, JobKind jobKind) {
    if (jobKind != JobKind.PEER) {
      return defineUpsertTable("tariffs", timeElements, tariffTopic, jobKind);
    }
    // With mini-batches, Flink's join with an upsert-kafka table lacks rows. A versioned view
    // works.
    return """
        CREATE TABLE versions (%s%s) WITH (
          'connector' = 'kafka', 'scan.startup.mode' = 'earliest-offset', 'format' = 'json', %s);
        CREATE VIEW tariffs AS SELECT account_id, fee_cents, t
        FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY account_id ORDER BY t DESC) AS r FROM versions) WHERE r = 1;
        """
        .formatted(
            ScanEncodings.formatSqlColumns(),
            timeElements,
            TopicWriter.formatScanOptions(kafka, tariffTopic, /* isBounded= */ true));
  }

  private String defineUpsertTable(
      String name, String furtherElements, String topic, JobKind jobKind) {
    return """
        CREATE TABLE %s (%s%s, PRIMARY KEY (account_id) NOT ENFORCED) WITH (
          'connector' = 'upsert-kafka', 'key.format' = 'json', 'value.format' = 'json', %s);
        """
        .formatted(
            name,
            ScanEncodings.formatSqlColumns(),
            furtherElements,
            TopicWriter.formatScanOptions(kafka, topic, jobKind != JobKind.STREAM));
  }

  void writeTopics() throws IOException {
    // By account, the id of its current row, or 0.
    int[] currentScanIds = new int[keyCount];
    try (TopicWriter writer = new TopicWriter(kafka, topics)) {
      for (int scanId = 1; scanId <= scanCount; scanId++) {
        ScanRecord scan = createScan(scanId);
        switch (scanCase) {
          case AVRO -> writer.sendRecord(scanTopic, scanId, null, ScanEncodings.encodeAvro(scan));
          case AVRO_CONFLUENT -> {
            byte[] value = ScanEncodings.encodeAvro(scan);
            writer.sendRecord(plainAvroTopic, scanId, null, value);
            writer.sendRecord(scanTopic, scanId, null, Bytes.concat(CONFLUENT_HEADER, value));
          }
          case PROTOBUF -> writer.sendRecord(scanTopic, scanId, null, scan.toByteArray());
          case TEMPORAL_JOIN ->
              writer.sendRecord(
                  scanTopic, scanId, null, ScanEncodings.formatJson(scan).getBytes(UTF_8));
          case UPSERT_KAFKA, CHANGELOG_AGGREGATION, DEBEZIUM_JSON, DEBEZIUM_JSON_SCHEMAS ->
              sendChange(writer, scan, currentScanIds);
        }
      }
      if (scanCase == ScanCase.TEMPORAL_JOIN) {
        sendTariffs(writer);
      }
    }
  }

  private void sendChange(TopicWriter writer, ScanRecord scan, int[] currentScanIds) {
    int accountId = (int) scan.getAccountId();
    int previousScanId = currentScanIds[accountId];
    boolean isDeletion = previousScanId != 0 && scan.getScanId() % SCANS_PER_DELETION == 0;
    currentScanIds[accountId] = isDeletion ? 0 : (int) scan.getScanId();
    if (scanCase == ScanCase.DEBEZIUM_JSON || scanCase == ScanCase.DEBEZIUM_JSON_SCHEMAS) {
      sendKeyedRecord(
          writer,
          scanTopic,
          accountId,
          ScanEncodings.formatDebeziumEvent(
              previousScanId == 0 ? null : createScan(previousScanId),
              isDeletion ? null : scan,
              scan.getScanId(),
              scan.getScanMillis(),
              scanCase == ScanCase.DEBEZIUM_JSON_SCHEMAS));
    } else if (!isDeletion) {
      sendKeyedRecord(writer, scanTopic, accountId, ScanEncodings.formatJson(scan));
    }
    if (isDeletion) {
      sendKeyedRecord(writer, scanTopic, accountId, null);
    }
  }

  private void sendTariffs(TopicWriter writer) {
    for (int accountId = 0; accountId < keyCount; accountId++) {
      sendTariff(writer, accountId, START_TIME_MILLIS - 1);
    }
    for (int scanId = SCANS_PER_TARIFF; scanId <= scanCount; scanId += SCANS_PER_TARIFF) {
      ScanRecord scan = createScan(scanId);
      sendTariff(writer, scan.getAccountId(), scan.getScanMillis());
    }
    // Tariffs of unused accounts advance the watermark of each partition beyond all scans.
    for (int index = 0; index < TopicWriter.PARTITION_COUNT; index++) {
      sendTariff(writer, (long) keyCount + index, createScan(scanCount).getScanMillis() + 60_000);
    }
  }

  private void sendTariff(TopicWriter writer, long accountId, long timeMillis) {
    ScanRecord tariff =
        createScan(accountId + timeMillis - START_TIME_MILLIS).toBuilder()
            .setAccountId(accountId)
            .setScanMillis(timeMillis)
            .build();
    sendKeyedRecord(writer, tariffTopic, accountId, ScanEncodings.formatJson(tariff));
  }

  private static void sendKeyedRecord(
      TopicWriter writer, String topic, long accountId, @Nullable String value) {
    writer.sendRecord(
        topic,
        accountId,
        ("{\"account_id\":" + accountId + "}").getBytes(UTF_8),
        value == null ? null : value.getBytes(UTF_8));
  }

  private ScanRecord createScan(long scanId) {
    SplittableRandom random = new SplittableRandom(scanId);
    return ScanRecord.newBuilder()
        .setAccountId(
            random.nextBoolean()
                ? random.nextLong(keyCount)
                : (long) Math.pow(keyCount, random.nextDouble()) - 1)
        .setScanId(scanId)
        .setDepotId(random.nextLong(300))
        .setScanMillis(START_TIME_MILLIS + scanId / SCANS_PER_MILLISECOND)
        .setScanType(SCAN_TYPES.get(random.nextInt(SCAN_TYPES.size())))
        .setWeightGrams(random.nextLong(30_000))
        .setBarcode("GV" + Long.toHexString(random.nextLong()))
        .setFeeCents(random.nextLong(5_000))
        .build();
  }

  @Override
  public void close() {
    registry.stop(0);
    try (Admin admin = kafka.createAdmin()) {
      admin.deleteTopics(topics);
    }
  }
}
