package dev.keelson.connectors.kafka.write;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.kafka.metadata.BatchSettings;
import dev.keelson.connectors.write.StagedContent;
import dev.keelson.spi.write.SinkWriter;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Stages rows as compressed record batches, so that the publisher does no work per record. */
public final class BatchStagingWriter implements SinkWriter {
  /** At least this many consecutive records without a key go to one partition. */
  public static final int RECORDS_PER_PARTITION_RUN = 1024;

  /**
   * A commit's first batches without keys are short, so that a small one uses several partitions.
   */
  private static final int SHORT_BATCH_COUNT = 16;

  private final RecordEncoder encoder;
  private final BatchSettings settings;
  private final PartitionCountHint hint;
  private final StagedContent content;
  private final PartitionBuffers rejectedRows;
  private final ByteWriter text = new ByteWriter(0);
  private int partitionCount = StagedBatch.WITHOUT_KEYS;
  private boolean hasHint;
  private int batchCount;

  /** Null until the first row of each commit. */
  private @Nullable PartitionBuffers buffers;

  private StagedBatch.@Nullable Writer output;

  public BatchStagingWriter(
      RecordEncoder encoder,
      BatchSettings settings,
      PartitionCountHint hint,
      StagedContent content) {
    this.encoder = encoder;
    this.settings = settings;
    this.hint = hint;
    this.content = content;
    this.rejectedRows = createBuffers(StagedBatch.REJECTED);
  }

  private PartitionBuffers createBuffers(int stagedPartitionCount) {
    return new PartitionBuffers(
        settings,
        Math.max(1, stagedPartitionCount),
        (batch, index) -> stageBatch(new StagedBatch(stagedPartitionCount, index, batch)));
  }

  @Override
  public void setMemoryReservation(MemoryReservation memory) {
    content.setMemoryReservation(memory);
  }

  @Override
  public void addBatch(RowBatch rows) {
    if (rows.getRowCount() == 0) {
      return;
    }
    if (buffers == null) {
      if (encoder.hasKeys() && !hasHint) {
        Optional<Integer> hintedCount = hint.readCount();
        hasHint = hintedCount.isPresent();
        partitionCount = hintedCount.orElse(1);
      }
      buffers = createBuffers(partitionCount);
    }
    PartitionBuffers records = buffers;
    for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
      addRow(rows, rowIndex, records);
    }
    text.clearAndShrink();
    if (!content.tryReserveMemory(records.getRetainedBytes())) {
      records.flushPartitions();
      if (content.isFull(false)) {
        finishWrite();
      }
    }
  }

  private void addRow(RowBatch rows, int rowIndex, PartitionBuffers records) {
    Optional<SinkRecord> rejection = encoder.encodeRejection(rows, rowIndex, text);
    if (rejection.isPresent()) {
      rejectedRows.appendRecord(0, rejection.get());
      return;
    }
    SinkRecord record = encoder.encodeRecord(rows, rowIndex, text);
    if (encoder.hasKeys()) {
      records.appendRecord(record.choosePartition(partitionCount), record);
    } else if (records.appendRecord(0, record) == RECORDS_PER_PARTITION_RUN
        && batchCount < SHORT_BATCH_COUNT) {
      records.flushPartition(0);
    }
  }

  private void stageBatch(StagedBatch batch) {
    if (output == null) {
      output = new StagedBatch.Writer(content.getOutput());
    }
    output.addBatch(batch);
    batchCount++;
    if (content.isFull(true)) {
      finishWrite();
    }
  }

  private void finishWrite() {
    if (output != null) {
      output.finishContent();
      output = null;
      content.finishWrite();
    }
  }

  @Override
  public List<ByteString> prepareCommit() {
    if (buffers != null) {
      buffers.flushPartitions();
      buffers = null;
    }
    rejectedRows.flushPartitions();
    finishWrite();
    batchCount = 0;
    return content.takeWrites();
  }

  @Override
  public List<String> listTemporaryFiles(List<ByteString> writes) {
    return StagedContent.listFiles(writes);
  }

  @Override
  public void close() {
    content.discardContent();
  }
}
