package dev.keelson.connectors.kafka;

import dev.keelson.connectors.kafka.metadata.RecordLayout;

/** Kafka topics in which a record replaces the row of its key, and a tombstone deletes it. */
public final class UpsertKafkaConnector extends KafkaConnector {
  @Override
  public String getName() {
    return RecordLayout.UPSERT_CONNECTOR;
  }
}
