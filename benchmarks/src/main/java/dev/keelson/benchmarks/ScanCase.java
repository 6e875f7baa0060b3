package dev.keelson.benchmarks;

import java.util.Locale;

/** The queries of {@link StreamOperatorBenchmark} that read {@link ScanTopics}. */
enum ScanCase {
  AVRO,
  AVRO_CONFLUENT,
  PROTOBUF,
  UPSERT_KAFKA,
  DEBEZIUM_JSON,
  DEBEZIUM_JSON_SCHEMAS,
  CHANGELOG_AGGREGATION,
  TEMPORAL_JOIN;

  String getQueryName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Like those of operator-queries.properties, the query has one BIGINT column, x. */
  String getQuery() {
    String total = "SUM(fee_cents + weight_grams + CHAR_LENGTH(barcode)) * COUNT(*)";
    return switch (this) {
      case AVRO, AVRO_CONFLUENT, PROTOBUF ->
          "SELECT %s + account_id AS x FROM scans GROUP BY account_id".formatted(total);
      case UPSERT_KAFKA, DEBEZIUM_JSON, DEBEZIUM_JSON_SCHEMAS ->
          "SELECT %s + depot_id AS x FROM scans GROUP BY depot_id".formatted(total);
      case CHANGELOG_AGGREGATION ->
          "SELECT %s + MAX(fee_cents) AS x FROM scans GROUP BY account_id - MOD(account_id, 4)"
              .formatted(total);
      case TEMPORAL_JOIN ->
          "SELECT s.weight_grams * v.fee_cents AS x FROM scans s"
              + " JOIN tariffs FOR SYSTEM_TIME AS OF s.t AS v ON s.account_id = v.account_id";
    };
  }
}
