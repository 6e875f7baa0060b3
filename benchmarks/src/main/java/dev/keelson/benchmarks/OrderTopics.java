package dev.keelson.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * The input of {@link StreamOperatorBenchmark}: Kafka topics of orders, their payments and items.
 * There are 10,000 orders per second of event time, up to a second out of order. Users and items
 * have Zipf-like frequencies, 5% of the orders are sent twice, and 80% have a payment.
 */
record OrderTopics(String bootstrapServers, int orderCount) {
  private static final int PARTITION_COUNT = 8;
  private static final int USER_COUNT = 1_000_000;
  private static final int ITEM_COUNT = 10_000;
  private static final int ORDERS_PER_MILLISECOND = 10;
  private static final int PAYMENT_DELAY_MILLIS = 3000;
  private static final LocalDateTime START_TIME = LocalDateTime.of(2021, 1, 4, 12, 0);
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss.SSS");

  /** Returns the tables' definitions. With {@code isBounded}, orders and payments also end. */
  String defineTables(boolean isBounded) {
    String time = "t TIMESTAMP(3), WATERMARK FOR t AS t - INTERVAL '2' SECOND";
    return defineTable(
            "orders",
            "id BIGINT, user_id BIGINT, item_id BIGINT, amount BIGINT, " + time,
            isBounded)
        + defineTable("payments", "order_id BIGINT, amount BIGINT, " + time, isBounded)
        + defineTable("items", "id BIGINT, weight BIGINT", true);
  }

  private String defineTable(String name, String columns, boolean isBounded) {
    return """
        CREATE TABLE %s (%s) WITH ('connector' = 'kafka', 'format' = 'json', 'topic' = '%s',
          'properties.bootstrap.servers' = '%s', 'scan.startup.mode' = 'earliest-offset'%s);
        """
        .formatted(
            name,
            columns,
            getTopic(name),
            bootstrapServers,
            isBounded ? ", 'scan.bounded.mode' = 'latest-offset'" : "");
  }

  void writeTopics() throws InterruptedException, ExecutionException {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrapServers))) {
      admin
          .createTopics(
              Stream.of("orders", "payments", "items")
                  .map(
                      name ->
                          new NewTopic(
                              getTopic(name), Optional.of(PARTITION_COUNT), Optional.empty()))
                  .toList())
          .all()
          .get();
    }
    try (KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "compression.type",
                "lz4",
                "batch.size",
                128 << 10,
                "linger.ms",
                100,
                "max.in.flight.requests.per.connection",
                1),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      SplittableRandom random = new SplittableRandom(1);
      for (int id = 1; id <= ITEM_COUNT; id++) {
        sendRecord(
            producer, "items", id, "{\"id\":" + id + ",\"weight\":" + random.nextInt(100) + "}");
      }
      for (int id = 0; id < orderCount; id++) {
        sendOrder(producer, id, random);
      }
    }
  }

  private void sendOrder(KafkaProducer<byte[], byte[]> producer, int id, SplittableRandom random) {
    long timeMillis = (long) id / ORDERS_PER_MILLISECOND + random.nextInt(1000);
    String order =
        "{\"id\":"
            + id
            + ",\"user_id\":"
            + (long) Math.pow(USER_COUNT, random.nextDouble())
            + ",\"item_id\":"
            + (long) Math.pow(ITEM_COUNT, random.nextDouble())
            + formatRemainder(timeMillis, random);
    sendRecord(producer, "orders", id, order);
    if (random.nextInt(100) < 5) {
      sendRecord(producer, "orders", id + 1, order);
    }
    if (random.nextInt(100) < 80) {
      String payment =
          "{\"order_id\":" + id + formatRemainder(timeMillis + PAYMENT_DELAY_MILLIS, random);
      sendRecord(producer, "payments", id, payment);
    }
  }

  private static String formatRemainder(long timeMillis, SplittableRandom random) {
    return ",\"amount\":"
        + random.nextInt(10_000)
        + ",\"t\":\""
        + TIME_FORMAT.format(START_TIME.plus(timeMillis, ChronoUnit.MILLIS))
        + "\"}";
  }

  private void sendRecord(
      KafkaProducer<byte[], byte[]> producer, String table, int index, String json) {
    var _ =
        producer.send(
            new ProducerRecord<>(
                getTopic(table), index % PARTITION_COUNT, null, json.getBytes(UTF_8)));
  }

  private String getTopic(String table) {
    return table + "_" + orderCount;
  }
}
