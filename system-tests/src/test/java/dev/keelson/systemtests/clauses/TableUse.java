package dev.keelson.systemtests.clauses;

import java.util.Locale;

/** A connector, a format, and whether a batch job reads, a stream job reads, or a job writes. */
enum TableUse {
  CSV_SOURCE("filesystem"),
  CSV_SINK("filesystem"),
  JSON_SOURCE("filesystem"),
  JSON_STREAM("filesystem"),
  JSON_SINK("filesystem"),
  PARQUET_SOURCE("filesystem"),
  PARQUET_SINK("filesystem"),
  DELTA_SOURCE("delta"),
  DELTA_SINK("delta"),
  KAFKA_SOURCE("kafka"),
  KAFKA_STREAM("kafka"),
  KAFKA_SINK("kafka"),
  KAFKA_UPSERT_SOURCE("upsert-kafka"),
  POSTGRES_SOURCE("jdbc"),
  POSTGRES_SINK("jdbc"),
  RANGE_SOURCE("range");

  private final String connectorName;

  TableUse(String connectorName) {
    this.connectorName = connectorName;
  }

  String getConnectorName() {
    return connectorName;
  }

  String getFormat() {
    return name().substring(0, name().indexOf('_')).toLowerCase(Locale.ROOT);
  }

  boolean isSink() {
    return name().endsWith("_SINK");
  }

  boolean isStream() {
    return name().endsWith("_STREAM");
  }
}
