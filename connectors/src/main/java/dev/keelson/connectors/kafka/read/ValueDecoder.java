package dev.keelson.connectors.kafka.read;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.formats.event.EventDecoder;
import dev.keelson.formats.json.JsonDecoder;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.ReaderStatus;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Decodes the values of records as rows. A record without a value yields no row. */
final class ValueDecoder implements RecordConsumer {
  private final EventDecoder decoder;
  private final IntFunction<String> partitionNames;
  private final BatchConsumer output;
  private EventDecoder.@Nullable Chunk chunk;

  ValueDecoder(EventDecoder decoder, IntFunction<String> partitionNames, BatchConsumer output) {
    this.decoder = decoder;
    this.partitionNames = partitionNames;
    this.output = output;
  }

  /** Creates a decoder that fails at a malformed record. */
  static ValueDecoder createStrictDecoder(
      KafkaTable table, List<Field> columns, BatchConsumer output) {
    MalformedRecordHandler handler =
        (partition, offset, _, reason) -> {
          throw createRecordError(table, partition, offset, reason);
        };
    return new ValueDecoder(
        new EventDecoder(new JsonDecoder(columns), handler), table::getPartitionName, output);
  }

  static KeelsonException createRecordError(
      KafkaTable table, String partition, long offset, String reason) {
    return new KeelsonException(
        ErrorCode.MALFORMED_INPUT,
        "Cannot read partition %s, offset %d of %s: %s"
            .formatted(partition, offset, table, reason));
  }

  @Override
  public void acceptRecord(RawRecord record) {
    if (!record.hasValue()) {
      return;
    }
    if (chunk == null) {
      chunk = decoder.startChunk(record.bytes, partitionNames.apply(record.partition), output);
    }
    decoder.setArrivalTimeMillis(
        record.timestampMillis > 0 ? record.timestampMillis : ReaderStatus.UNKNOWN_TIME);
    chunk.addRecord(record.valueStart, record.valueStart + record.valueLength, record.offset);
  }

  @Override
  public void finishRecords() {
    if (chunk != null) {
      chunk.decodeRecords();
      chunk = null;
    }
  }

  void flushRows() {
    decoder.flushRows(output);
  }
}
