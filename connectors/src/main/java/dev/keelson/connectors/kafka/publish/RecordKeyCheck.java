package dev.keelson.connectors.kafka.publish;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.SinkOptions;
import dev.keelson.connectors.kafka.read.RawRecord;
import dev.keelson.connectors.kafka.read.RecordConsumer;
import dev.keelson.formats.json.JsonDecoder;
import dev.keelson.formats.json.JsonEncoder;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Refuses a compacted topic that has a row under another record key than the sink would give it.
 * Compaction never removes such a record, so a deleted row would return once its tombstone expires.
 */
final class RecordKeyCheck implements RecordConsumer {
  private final KafkaTable table;
  private final JsonDecoder decoder;
  private final JsonEncoder encoder;

  RecordKeyCheck(KafkaTable table, List<Field> keyColumns) {
    this.table = table;
    decoder = new JsonDecoder(keyColumns);
    encoder = new JsonEncoder(keyColumns);
  }

  @Override
  public void acceptRecord(RawRecord record) {
    byte[] value = record.copyValue();
    if (value.length == 0) {
      return;
    }
    try {
      decoder.decodeRecord(value, 0, value.length);
    } catch (KeelsonException _) {
      // The record is no row of the table.
      return;
    }
    decoder.getBatch().flushRows(primaryKey -> checkKey(record, primaryKey));
  }

  private void checkKey(RawRecord record, RowBatch primaryKey) {
    if (IntStream.range(0, primaryKey.getColumnCount())
        .allMatch(index -> primaryKey.getColumn(index).isNull(0))) {
      return;
    }
    ByteWriter text = new ByteWriter(0);
    encoder.encodeRow(primaryKey, 0, text);
    ByteString expectedKey = ByteString.copyFrom(text.getArray(), 0, text.getSize());
    if (!expectedKey.equals(record.copyKey())) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "%s has a row at offset %d of partition %d whose record key is not %s, so compaction would keep it after an update or a deletion. Write a new topic or, if the job changes no such row, set '%s'"
              .formatted(
                  table,
                  record.getOffset(),
                  record.getPartition(),
                  expectedKey.toStringUtf8(),
                  SinkOptions.KEY_PARTITION_COUNT));
    }
  }
}
