package dev.keelson.worker.stream;

import com.google.protobuf.ByteString;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.protocol.control.ExecutionId;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.StreamTaskId;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.plan.SinkNode;
import dev.keelson.spi.WriteManifests;
import dev.keelson.spi.WriterNames;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.worker.runtime.WorkerServices;
import java.util.ArrayList;
import java.util.List;

/** The sinks that one task of a stream job writes. Only the task's thread calls it. */
final class TaskSinks implements AutoCloseable {
  /** The pending writes that all tasks together send to the leader for one sink and checkpoint. */
  private static final int MAX_INLINE_CHECKPOINT_BYTES = 1 << 20;

  private record Sink(int sinkIndex, SinkWriter writer) {}

  private final WorkerServices services;
  private final ExecutionId execution;
  private final StreamTaskId task;
  private final int maxInlineBytes;
  private final List<Sink> sinks = new ArrayList<>();
  private long rowCount;

  TaskSinks(WorkerServices services, ExecutionId execution, StreamTaskId task, int taskCount) {
    this.services = services;
    this.execution = execution;
    this.task = task;
    this.maxInlineBytes = MAX_INLINE_CHECKPOINT_BYTES / taskCount;
  }

  Operator createOperator(OperatorSpecification specification) {
    SinkNode sink = specification.node().getSink();
    String writerName =
        "e%d-x%d-s%d-n%d-t%d"
            .formatted(
                execution.getEpoch(),
                execution.getSequenceNumber(),
                task.getStageId(),
                specification.nodeIndex(),
                task.getTaskIndex());
    SinkWriter writer =
        services
            .connectors()
            .createSink(sink.getSink())
            .createWriter(execution.getJobId(), WriterNames.createUniqueName(writerName));
    writer.setMemoryReservation(specification.context().createReservation("Table writer"));
    sinks.add(new Sink(sink.getSinkIndex(), writer));
    return (_, batch) -> {
      rowCount += batch.getRowCount();
      writer.addBatch(batch);
    };
  }

  /** Returns the number of rows that were written since the last barrier. */
  long getRowCount() {
    return rowCount;
  }

  void prepareCommits(TaskSnapshot.Builder snapshot) {
    snapshot.setSinkRowCount(rowCount);
    rowCount = 0;
    for (Sink sink : sinks) {
      List<ByteString> writes = sink.writer().prepareCommit();
      SinkWrites stored =
          WriteManifests.storeWrites(
              services.connectorContext(), execution.getJobId(), writes, maxInlineBytes);
      snapshot.addSinks(stored.toBuilder().setSinkIndex(sink.sinkIndex()));
      stored.getManifestsList().forEach(manifest -> snapshot.addTemporaryUris(manifest.getUri()));
      snapshot.addAllTemporaryUris(sink.writer().listTemporaryFiles(writes));
    }
  }

  @Override
  public void close() {
    sinks.forEach(sink -> sink.writer().close());
  }
}
