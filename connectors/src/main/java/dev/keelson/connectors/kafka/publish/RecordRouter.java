package dev.keelson.connectors.kafka.publish;

import static dev.keelson.connectors.kafka.write.BatchStagingWriter.RECORDS_PER_PARTITION_RUN;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.connectors.kafka.metadata.BatchSettings;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.migration.StagedRecordRows;
import dev.keelson.connectors.kafka.write.EncodedBatch;
import dev.keelson.connectors.kafka.write.PartitionBuffers;
import dev.keelson.connectors.kafka.write.SinkRecord;
import dev.keelson.connectors.kafka.write.StagedBatch;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the staged records of one commit to partitions. It forwards most batches without reading
 * their records, and combines the records of the others into new batches.
 *
 * <p>Invariant: a record's partition depends only on the commit and the partition count, and not on
 * any table option. An attempt that completes a partly applied commit sends only some partitions.
 */
final class RecordRouter {
  /** A partition accepts one batch per round trip, which takes longer than copying this much. */
  private static final int MIN_FORWARDED_BYTES = 32 << 10;

  private final KafkaTable table;
  private final BatchSettings settings;
  private final int partitionCount;
  private final ObjIntConsumer<EncodedBatch> output;
  private final BiConsumer<String, String> rejectionListener;
  private final PartitionBuffers buffers;

  /** Selects the partition of the next record without a key. */
  private long recordIndex;

  /**
   * Creates a router.
   *
   * @param digest the commit's, which selects the partition of its first record without a key
   * @param rejectionListener gets each rejected row with the reason
   */
  RecordRouter(
      KafkaTable table,
      int partitionCount,
      long digest,
      ObjIntConsumer<EncodedBatch> output,
      BiConsumer<String, String> rejectionListener) {
    this.table = table;
    this.settings = table.getBatchSettings();
    this.partitionCount = partitionCount;
    this.output = output;
    this.rejectionListener = rejectionListener;
    this.buffers = new PartitionBuffers(settings, partitionCount, output);
    this.recordIndex = digest % partitionCount * RECORDS_PER_PARTITION_RUN;
  }

  /** Routes the content of the next pending write. */
  void routeContent(byte[] content) {
    if (StagedBatch.hasBatches(content)) {
      StagedBatch.readBatches(content, this::routeBatch);
    } else {
      StagedRecordRows.readRows(content, this::routeRow);
    }
  }

  void flushRecords() {
    buffers.flushPartitions();
  }

  private void routeBatch(StagedBatch staged) {
    EncodedBatch batch = staged.batch();
    boolean hasKeys = staged.partitionCount() != StagedBatch.WITHOUT_KEYS;
    boolean isLarge = batch.uncompressedBytes() >= MIN_FORWARDED_BYTES;
    if (staged.partitionCount() == StagedBatch.REJECTED) {
      batch.readRecords(row -> rejectionListener.accept(row.getRowText(), row.getKeyText()));
    } else if (hasKeys && staged.partitionCount() != partitionCount && partitionCount > 1) {
      batch.readRecords(record -> appendRecord(record.choosePartition(partitionCount), record));
    } else {
      int partitionIndex =
          hasKeys
              ? staged.partitionIndex() % partitionCount
              : advancePartition(isLarge ? RECORDS_PER_PARTITION_RUN : batch.recordCount());
      if (isLarge && batch.uncompressedBytes() <= settings.maxRecordBytes()) {
        buffers.flushPartition(partitionIndex);
        output.accept(batch, partitionIndex);
      } else {
        batch.readRecords(record -> appendRecord(partitionIndex, record));
      }
    }
  }

  private void routeRow(
      byte @Nullable [] key, byte @Nullable [] value, byte @Nullable [] violation) {
    ByteWriter text = new ByteWriter(0);
    int keyLength = appendField(key, text);
    int valueLength = appendField(value, text);
    SinkRecord record =
        new SinkRecord(text.getArray(), 0, keyLength, Math.max(0, keyLength), valueLength);
    int partitionIndex = key == null ? advancePartition(1) : record.choosePartition(partitionCount);
    if (violation == null) {
      appendRecord(partitionIndex, record);
    } else {
      rejectionListener.accept(record.getRowText(), new String(violation, UTF_8));
    }
  }

  private static int appendField(byte @Nullable [] field, ByteWriter text) {
    if (field == null) {
      return SinkRecord.ABSENT;
    }
    text.writeBytes(field, 0, field.length);
    return field.length;
  }

  /** Returns the partition of the next {@code recordCount} records, which have no keys. */
  private int advancePartition(int recordCount) {
    int partitionIndex = (int) (recordIndex / RECORDS_PER_PARTITION_RUN % partitionCount);
    recordIndex += Math.min(recordCount, RECORDS_PER_PARTITION_RUN);
    return partitionIndex;
  }

  private void appendRecord(int partitionIndex, SinkRecord record) {
    if (record.getByteCount() <= settings.maxRecordBytes()) {
      buffers.appendRecord(partitionIndex, record);
    } else {
      rejectionListener.accept(
          record.getRowText(),
          "A record for %s has %d bytes; expected at most %d, as 'properties.max.request.size' and 'properties.buffer.memory' allow"
              .formatted(table, record.getByteCount(), settings.maxRecordBytes()));
    }
  }
}
