package dev.keelson.connectors.kafka.read;

/** Receives the records of a topic without a copy. Those of one partition arrive in order. */
@FunctionalInterface
public interface RecordConsumer {
  /** {@code record} is reused, but its array is valid until {@link #finishRecords}. */
  void acceptRecord(RawRecord record);

  /** Ends a group of records that have the same partition and the same array. */
  default void finishRecords() {}
}
