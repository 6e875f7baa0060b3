package dev.keelson.worker.batch;

import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.protocol.control.SinkOutput;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.StageDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.WriteManifests;
import dev.keelson.spi.write.SinkWriter;
import java.util.function.Consumer;

/** Stages a task's rows with a connector, and passes on the pending writes at the end. */
record SinkOperator(
    ConnectorContext context,
    StageDefinition stage,
    int sinkIndex,
    SinkWriter writer,
    Consumer<SinkOutput> outputConsumer)
    implements Operator {
  /**
   * The pending writes that all tasks of a stage together send to the leader for one sink. A
   * manifest costs the publisher two storage requests, so the limit lets a few thousand tasks
   * describe one file each without one.
   */
  private static final int MAX_INLINE_STAGE_BYTES = 4 << 20;

  private static final int MAX_INLINE_TASK_BYTES = 16 << 10;

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    writer.addBatch(batch);
  }

  @Override
  public void finishInput(int inputIndex) {
    SinkWrites writes =
        WriteManifests.storeWrites(
            context,
            stage.getStage().getJobId(),
            writer.prepareCommit(),
            Math.min(MAX_INLINE_TASK_BYTES, MAX_INLINE_STAGE_BYTES / stage.getTaskCount()));
    outputConsumer.accept(
        SinkOutput.newBuilder()
            .setSinkIndex(sinkIndex)
            .addAllPendingWrites(writes.getPendingWritesList())
            .addAllManifests(writes.getManifestsList())
            .build());
  }

  @Override
  public void close() {
    writer.close();
  }
}
