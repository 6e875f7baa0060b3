package dev.keelson.worker.stream;

import com.google.protobuf.ByteString;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorFactory;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.stream.PartitionOperator;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.ExecutionId;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.StreamTaskId;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.plan.SinkNode;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.WriteManifests;
import dev.keelson.spi.WriterNames;
import dev.keelson.spi.write.SinkWriter;
import java.util.ArrayList;
import java.util.List;

/** The exchanges and sinks that one stream task writes. Only the task's thread calls it. */
final class TaskOutputs implements OperatorFactory, AutoCloseable {
  /** The pending writes that all tasks together send to the leader for one sink and checkpoint. */
  private static final int MAX_INLINE_CHECKPOINT_BYTES = 1 << 20;

  private record Sink(int sinkIndex, SinkWriter writer) {}

  private final ExecutionId execution;
  private final StreamTaskId task;
  private final ChannelNetwork network;
  private final ConnectorRegistry connectors;
  private final ConnectorContext connectorContext;
  private final int maxInlineBytes;
  private final List<OutputChannel> channels = new ArrayList<>();
  private final List<Sink> sinks = new ArrayList<>();
  private long sinkRowCount;

  TaskOutputs(ExecutionContext context, StreamTaskId task) {
    this.execution = context.id();
    this.task = task;
    this.network = context.network();
    this.connectors = context.services().connectors();
    this.connectorContext = context.services().connectorContext();
    this.maxInlineBytes =
        MAX_INLINE_CHECKPOINT_BYTES / context.deployment().getPlacement().getSlotsCount();
  }

  @Override
  public Operator createOperator(OperatorSpecification specification) {
    if (specification.node().hasExchangeWrite()) {
      List<OutputChannel> consumers = network.getOutputChannels(task, specification.nodeIndex());
      channels.addAll(consumers);
      return new PartitionOperator(specification, task.getTaskIndex(), List.copyOf(consumers));
    }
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
        connectors
            .createSink(sink.getSink())
            .createWriter(execution.getJobId(), WriterNames.createUniqueName(writerName));
    writer.setMemoryReservation(specification.context().createReservation("Table writer"));
    sinks.add(new Sink(sink.getSinkIndex(), writer));
    return (_, batch) -> {
      sinkRowCount += batch.getRowCount();
      writer.addBatch(batch);
    };
  }

  /** Returns the number of rows that were written to sinks since the last barrier. */
  long getSinkRowCount() {
    return sinkRowCount;
  }

  void forwardBarrier(Barrier barrier) {
    channels.forEach(channel -> channel.addBarrier(barrier));
  }

  void prepareCommits(TaskSnapshot.Builder snapshot) {
    snapshot.setSinkRowCount(sinkRowCount);
    sinkRowCount = 0;
    for (Sink sink : sinks) {
      List<ByteString> writes = sink.writer().prepareCommit();
      SinkWrites stored =
          WriteManifests.storeWrites(
              connectorContext, execution.getJobId(), writes, maxInlineBytes);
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
