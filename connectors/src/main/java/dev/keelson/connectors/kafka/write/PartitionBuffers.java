package dev.keelson.connectors.kafka.write;

import dev.keelson.connectors.kafka.metadata.BatchSettings;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Groups records into batches by partition, and keeps the order within each partition. */
public final class PartitionBuffers {
  private static final int MAX_RETAINED_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 32, 1 << 20, 16 << 20);

  private final BatchSettings settings;
  private final BatchCompressor compressor;
  private final ObjIntConsumer<EncodedBatch> output;
  private final @Nullable RecordBuffer[] buffers;
  private long retainedBytes;

  /** {@code output} gets each batch with the index of its partition. */
  public PartitionBuffers(
      BatchSettings settings, int partitionCount, ObjIntConsumer<EncodedBatch> output) {
    this.settings = settings;
    this.compressor = new BatchCompressor(settings);
    this.output = output;
    this.buffers = new RecordBuffer[partitionCount];
  }

  /** Returns the count of records in the partition's open batch. */
  public int appendRecord(int partitionIndex, SinkRecord record) {
    if (retainedBytes > MAX_RETAINED_BYTES) {
      flushPartitions();
    }
    RecordBuffer buffer = buffers[partitionIndex];
    if (buffer == null) {
      buffer = new RecordBuffer();
      buffers[partitionIndex] = buffer;
    }
    if ((long) buffer.getByteCount() + RecordBuffer.MAX_OVERHEAD_BYTES + record.getByteCount()
        > settings.maxBatchBytes()) {
      flushPartition(partitionIndex);
    }
    retainedBytes -= buffer.getRetainedBytes();
    buffer.appendRecord(record);
    retainedBytes += buffer.getRetainedBytes();
    return buffer.getRecordCount();
  }

  public void flushPartition(int partitionIndex) {
    RecordBuffer buffer = buffers[partitionIndex];
    if (buffer != null && buffer.getRecordCount() > 0) {
      retainedBytes -= buffer.getRetainedBytes();
      output.accept(buffer.takeBatch(compressor), partitionIndex);
      retainedBytes += buffer.getRetainedBytes();
    }
  }

  /** Emits all open batches, and releases the buffers. */
  public void flushPartitions() {
    for (int index = 0; index < buffers.length; index++) {
      flushPartition(index);
      buffers[index] = null;
    }
    retainedBytes = 0;
  }

  long getRetainedBytes() {
    return retainedBytes;
  }
}
