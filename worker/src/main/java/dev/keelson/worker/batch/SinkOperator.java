package dev.keelson.worker.batch;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.protocol.control.SinkOutput;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.StageDefinition;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.SinkNode;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.RowIds;
import dev.keelson.spi.WriteManifests;
import dev.keelson.spi.write.SinkWriter;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Stages a task's rows with a connector, and passes on the pending writes at the end. */
final class SinkOperator implements Operator {
  /**
   * The pending writes that all tasks of a stage together send to the leader for one sink. A
   * manifest costs the publisher two storage requests, so the limit lets a few thousand tasks
   * describe one file each without one.
   */
  private static final int MAX_INLINE_STAGE_BYTES = 4 << 20;

  private static final int MAX_INLINE_TASK_BYTES = 16 << 10;

  /** A writer buffers at most a row group and a part of an upload without a reservation. */
  private static final long MAX_UNRESERVED_BYTES = 16 << 20;

  private final ConnectorContext context;
  private final StageDefinition stage;
  private final SinkNode sink;
  private final SinkWriter writer;
  private final MemoryReservation writerMemory;
  private long inputBytes;
  private long changedRowCount;

  SinkOperator(
      ConnectorContext context,
      StageDefinition stage,
      SinkNode sink,
      SinkWriter writer,
      MemoryReservation writerMemory) {
    this.context = context;
    this.stage = stage;
    this.sink = sink;
    this.writer = writer;
    this.writerMemory = writerMemory;
    writer.setMemoryReservation(writerMemory);
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    inputBytes += batch.getRetainedBytes();
    changedRowCount += countChangedRows(batch);
    writer.addBatch(batch);
  }

  /** An updated row counts where its old version is removed. */
  private long countChangedRows(RowBatch batch) {
    if (sink.getSink().getMode() != SinkDefinition.Mode.ROW_CHANGES || sink.hasRowRemoval()) {
      return batch.getRowCount();
    }
    IntPredicate isUpdated =
        RowIds.getUpdateFlags(batch, sink.getSink().getTable().getColumnsCount());
    return IntStream.range(0, batch.getRowCount()).filter(isUpdated.negate()).count();
  }

  @Override
  public void finishInput(int inputIndex) {
    writer.finishInput();
  }

  long estimateBufferedBytes() {
    return Math.min(inputBytes, MAX_UNRESERVED_BYTES) + writerMemory.getReservedBytes();
  }

  /** Makes the rows durable. The task calls it last, because it mostly waits for storage. */
  SinkOutput completeWrites() {
    String jobId = stage.getStage().getJobId();
    List<ByteString> pendingWrites = writer.prepareCommit();
    // A commit applies the inline writes of all tasks before any manifest, so ordered tasks must
    // not mix the two.
    SinkWrites writes =
        sink.getIsOrdered() && stage.getTaskCount() > 1
            ? WriteManifests.storeInManifests(context, jobId, pendingWrites)
            : WriteManifests.storeWrites(
                context,
                jobId,
                pendingWrites,
                Math.min(MAX_INLINE_TASK_BYTES, MAX_INLINE_STAGE_BYTES / stage.getTaskCount()));
    return SinkOutput.newBuilder()
        .setSinkIndex(sink.getSinkIndex())
        .setChangedRowCount(changedRowCount)
        .addAllPendingWrites(writes.getPendingWritesList())
        .addAllManifests(writes.getManifestsList())
        .build();
  }

  @Override
  public void close() {
    writer.close();
  }
}
