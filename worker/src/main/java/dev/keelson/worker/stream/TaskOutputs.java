package dev.keelson.worker.stream;

import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorFactory;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.stream.PartitionOperator;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.StreamTaskId;
import dev.keelson.protocol.plan.SinkNode;
import java.util.ArrayList;
import java.util.List;

/** The exchanges and sinks that one stream task writes. Only the task's thread calls it. */
final class TaskOutputs implements OperatorFactory, AutoCloseable {
  private final StreamTaskId task;
  private final ChannelNetwork network;
  private final List<OutputChannel> channels = new ArrayList<>();
  private final TaskSinks sinks;
  private final StreamCheckpoint restoredCheckpoint;

  TaskOutputs(ExecutionContext context, StreamTaskId task) {
    this.task = task;
    this.restoredCheckpoint = context.deployment().getCheckpoint();
    this.network = context.network();
    this.sinks =
        new TaskSinks(
            context.services(),
            context.id(),
            task,
            context.deployment().getPlacement().getSlotsCount());
  }

  @Override
  public Operator createOperator(OperatorSpecification specification) {
    if (!specification.node().hasExchangeWrite()) {
      return isWritten(specification.node().getSink())
          ? sinks.createOperator(specification)
          : (_, _) -> {};
    }
    List<OutputChannel> consumers = network.getOutputChannels(task, specification.nodeIndex());
    channels.addAll(consumers);
    return new PartitionOperator(specification, task.getTaskIndex(), List.copyOf(consumers));
  }

  /** A table already has the rows of a replay, unless its publication was behind the others. */
  private boolean isWritten(SinkNode sink) {
    return !restoredCheckpoint.hasReplay()
        || restoredCheckpoint
            .getReplay()
            .getStep()
            .getWrittenSinkIndexesList()
            .contains(sink.getSinkIndex());
  }

  TaskSinks getSinks() {
    return sinks;
  }

  void forwardBarrier(Barrier barrier) {
    channels.forEach(channel -> channel.addBarrier(barrier));
  }

  @Override
  public void close() {
    sinks.close();
  }
}
