package dev.keelson.worker.stream;

import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorFactory;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.stream.PartitionOperator;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.StreamTaskId;
import java.util.ArrayList;
import java.util.List;

/** The exchanges and sinks that one stream task writes. Only the task's thread calls it. */
final class TaskOutputs implements OperatorFactory, AutoCloseable {
  private final StreamTaskId task;
  private final ChannelNetwork network;
  private final List<OutputChannel> channels = new ArrayList<>();
  private final TaskSinks sinks;

  TaskOutputs(ExecutionContext context, StreamTaskId task) {
    this.task = task;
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
      return sinks.createOperator(specification);
    }
    List<OutputChannel> consumers = network.getOutputChannels(task, specification.nodeIndex());
    channels.addAll(consumers);
    return new PartitionOperator(specification, task.getTaskIndex(), List.copyOf(consumers));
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
