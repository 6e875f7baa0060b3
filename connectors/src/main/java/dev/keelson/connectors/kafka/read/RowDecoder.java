package dev.keelson.connectors.kafka.read;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.RecordLayout;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.RowOrigins;
import java.util.List;
import java.util.Optional;

/** Decodes the records of one topic as rows, and emits them in batches. */
interface RowDecoder extends RecordConsumer, RowOrigins {
  /** Sets the consumer of the following batches. It precedes the first record. */
  void setOutput(BatchConsumer output);

  /** Returns whether {@link #acceptRecord} must also get the records without a value. */
  default boolean readsTombstones() {
    return false;
  }

  /** Returns why {@code record} cannot be accepted yet; see {@link RecordDecoder#findWaitCause}. */
  default Optional<String> findWaitCause(RawRecord record) {
    return Optional.empty();
  }

  /** Is present for a format whose changes can omit values. */
  default Optional<RejectedChanges> getRejectedChanges() {
    return Optional.empty();
  }

  /** Emits the rows of the finished records that no full batch has taken. */
  void flushRows();

  static RowDecoder createDecoder(
      KafkaTable table, RecordLayout layout, List<Field> columns, MalformedRecordHandler handler) {
    return layout.hasInJsonValue(columns)
        ? new ValueDecoder(table, layout.createValueDecoder(columns), handler)
        : new RowAssembler(table, layout, columns, handler);
  }
}
