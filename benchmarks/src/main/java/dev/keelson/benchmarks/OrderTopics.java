package dev.keelson.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.testservices.KafkaServer;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * The input of {@link StreamOperatorBenchmark}: Kafka topics of orders, their payments and items.
 * There are 10,000 orders per second of event time, up to a second out of order. Users and items
 * have Zipf-like frequencies, 5% of the orders are sent twice, and 80% have a payment.
 */
record OrderTopics(KafkaServer kafka, int orderCount) implements InputTopics {
  private static final int USER_COUNT = 1_000_000;
  private static final int ITEM_COUNT = 10_000;
  private static final int ORDERS_PER_MILLISECOND = 10;
  private static final int PAYMENT_DELAY_MILLIS = 3000;
  private static final LocalDateTime START_TIME = LocalDateTime.of(2021, 1, 4, 12, 0);
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss.SSS");

  @Override
  public String defineTables(JobKind jobKind) {
    boolean isBounded = jobKind != JobKind.STREAM;
    String time = "t TIMESTAMP(3), WATERMARK FOR t AS t - INTERVAL '2' SECOND";
    return (isBounded ? "" : "SET 'stream.snapshot-tables' = 'items';")
        + defineTable(
            "orders",
            "id BIGINT, user_id BIGINT, item_id BIGINT, amount BIGINT, " + time,
            isBounded)
        + defineTable("payments", "order_id BIGINT, amount BIGINT, " + time, isBounded)
        + defineTable("items", "id BIGINT, weight BIGINT", true);
  }

  private String defineTable(String name, String columns, boolean isBounded) {
    return "CREATE TABLE %s (%s) WITH ('connector' = 'kafka', 'format' = 'json', 'scan.startup.mode' = 'earliest-offset', %s);"
        .formatted(name, columns, TopicWriter.formatScanOptions(kafka, getTopic(name), isBounded));
  }

  void writeTopics() {
    try (TopicWriter writer =
        new TopicWriter(
            kafka, Stream.of("orders", "payments", "items").map(this::getTopic).toList())) {
      SplittableRandom random = new SplittableRandom(1);
      for (int id = 1; id <= ITEM_COUNT; id++) {
        sendRecord(
            writer, "items", id, "{\"id\":" + id + ",\"weight\":" + random.nextInt(100) + "}");
      }
      for (int id = 0; id < orderCount; id++) {
        sendOrder(writer, id, random);
      }
    }
  }

  private void sendOrder(TopicWriter writer, int id, SplittableRandom random) {
    long timeMillis = (long) id / ORDERS_PER_MILLISECOND + random.nextInt(1000);
    String order =
        "{\"id\":"
            + id
            + ",\"user_id\":"
            + (long) Math.pow(USER_COUNT, random.nextDouble())
            + ",\"item_id\":"
            + (long) Math.pow(ITEM_COUNT, random.nextDouble())
            + formatRemainder(timeMillis, random);
    sendRecord(writer, "orders", id, order);
    if (random.nextInt(100) < 5) {
      sendRecord(writer, "orders", id + 1, order);
    }
    if (random.nextInt(100) < 80) {
      String payment =
          "{\"order_id\":" + id + formatRemainder(timeMillis + PAYMENT_DELAY_MILLIS, random);
      sendRecord(writer, "payments", id, payment);
    }
  }

  private static String formatRemainder(long timeMillis, SplittableRandom random) {
    return ",\"amount\":"
        + random.nextInt(10_000)
        + ",\"t\":\""
        + TIME_FORMAT.format(START_TIME.plus(timeMillis, ChronoUnit.MILLIS))
        + "\"}";
  }

  private void sendRecord(TopicWriter writer, String table, int index, String json) {
    writer.sendRecord(getTopic(table), index, null, json.getBytes(UTF_8));
  }

  private String getTopic(String table) {
    return table + "_" + orderCount;
  }
}
