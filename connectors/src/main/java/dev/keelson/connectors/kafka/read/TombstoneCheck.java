package dev.keelson.connectors.kafka.read;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import java.util.function.Consumer;

/**
 * Fails the read of a table without a primary key at a tombstone that deletes one of its rows. It
 * collects the keys of tombstones, and then looks for their records in another pass, so a table
 * without tombstones is read only once.
 */
final class TombstoneCheck implements RecordConsumer {
  static final int MAX_BUFFER_BYTES = 4 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 160;

  private record Tombstone(int partition, long offset) {}

  private final KafkaTable table;
  private final Consumer<RecordConsumer> tableScan;
  private final ListMultimap<ByteString, Tombstone> tombstonesByKey = ArrayListMultimap.create();
  private long bufferBytes;

  /** {@code tableScan} emits every record that one of the accepted tombstones could delete. */
  TombstoneCheck(KafkaTable table, Consumer<RecordConsumer> tableScan) {
    this.table = table;
    this.tableScan = tableScan;
  }

  @Override
  public void acceptRecord(RawRecord record) {
    if (record.isTombstone()) {
      tombstonesByKey.put(
          RecordKeys.normalizeKey(record), new Tombstone(record.partition, record.offset));
      bufferBytes += record.keyLength + ENTRY_OVERHEAD_BYTES;
      if (bufferBytes >= MAX_BUFFER_BYTES) {
        checkTombstones();
      }
    }
  }

  /** Must follow the last record. */
  void checkTombstones() {
    if (!tombstonesByKey.isEmpty()) {
      tableScan.accept(
          new RecordFilter(record -> record.hasKey() && record.hasValue(), this::checkRecord));
      tombstonesByKey.clear();
      bufferBytes = 0;
    }
  }

  private void checkRecord(RawRecord record) {
    for (Tombstone tombstone : tombstonesByKey.get(RecordKeys.normalizeKey(record))) {
      // Records of different partitions have no order, so either may be the earlier one.
      if (tombstone.partition() != record.partition || tombstone.offset() > record.offset) {
        throw StrictDecoder.createRecordError(
            table,
            table.getPartitionName(tombstone.partition()),
            tombstone.offset(),
            "this tombstone has the key of the record at offset %d of partition %s, but the table has no primary key. Declare the PRIMARY KEY to read the topic as upserts and deletions"
                .formatted(record.offset, table.getPartitionName(record.partition)));
      }
    }
  }
}
