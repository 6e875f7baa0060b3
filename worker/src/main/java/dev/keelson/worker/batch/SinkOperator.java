package dev.keelson.worker.batch;

import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.protocol.control.SinkOutput;
import dev.keelson.spi.write.SinkWriter;
import java.util.function.Consumer;

/** Stages a task's rows with a connector, and passes on the pending writes at the end. */
record SinkOperator(int sinkIndex, SinkWriter writer, Consumer<SinkOutput> outputConsumer)
    implements Operator {
  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    writer.addBatch(batch);
  }

  @Override
  public void finishInput(int inputIndex) {
    outputConsumer.accept(
        SinkOutput.newBuilder()
            .setSinkIndex(sinkIndex)
            .addAllPendingWrites(writer.prepareCommit())
            .build());
  }

  @Override
  public void close() {
    writer.close();
  }
}
