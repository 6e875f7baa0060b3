package dev.keelson.connectors.kafka.read;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.formats.RecordDecoder;
import dev.keelson.formats.event.EventDecoder;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.RecordLocation;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decodes rows whose columns are all in JSON values. A record without a value yields no row. */
final class ValueDecoder implements RowDecoder {
  private final EventDecoder decoder;
  private final PartitionNames partitionNames;
  private BatchConsumer output = _ -> {};
  private EventDecoder.@Nullable Chunk chunk;

  ValueDecoder(KafkaTable table, RecordDecoder values, MalformedRecordHandler handler) {
    decoder = new EventDecoder(values, handler);
    partitionNames = new PartitionNames(table);
  }

  @Override
  public void setOutput(BatchConsumer newOutput) {
    output = newOutput;
  }

  @Override
  public void acceptRecord(RawRecord record) {
    if (!record.hasValue()) {
      return;
    }
    if (chunk == null) {
      chunk = decoder.startChunk(record.bytes, partitionNames.getName(record.partition), output);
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

  @Override
  public void flushRows() {
    decoder.flushRows(output);
  }

  @Override
  public String getPartitionName(int rowIndex) {
    return decoder.getRowPartition(rowIndex);
  }

  @Override
  public long getArrivalTimeMillis(int rowIndex) {
    return decoder.getRowArrivalTimeMillis(rowIndex);
  }

  @Override
  public Optional<RecordLocation> locateRow(int rowIndex) {
    return Optional.of(decoder.locateRow(rowIndex));
  }
}
