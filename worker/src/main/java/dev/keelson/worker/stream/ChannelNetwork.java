package dev.keelson.worker.stream;

import dev.keelson.protocol.StreamTopology;
import dev.keelson.protocol.control.ChannelId;
import dev.keelson.protocol.control.ExecutionId;
import dev.keelson.protocol.control.StreamPlacement;
import dev.keelson.protocol.control.StreamTaskId;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.transport.Transport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The ends of an execution's channels that are on this worker. There is one channel per exchange,
 * producer task and consumer task. The maps do not change after construction.
 */
final class ChannelNetwork implements AutoCloseable {
  private record Producer(ExchangeId exchange, int taskIndex) {}

  private final ExecutionId execution;
  private final StreamTopology topology;
  private final String workerId;
  private final Map<ChannelId, OutputChannel> outputChannels = new HashMap<>();
  private final Map<Producer, List<OutputChannel>> channelsByProducer = new HashMap<>();
  private final Map<StreamTaskId, InputGate> gates = new HashMap<>();
  private final Map<String, ConsumerConnection> connectionsByWorker = new HashMap<>();

  ChannelNetwork(ExecutionId execution, StreamTopology topology, String workerId) {
    this.execution = execution;
    this.topology = topology;
    this.workerId = workerId;
    for (StreamTaskId consumer : topology.listTasks()) {
      Stage stage = topology.plan().getStages(consumer.getStageId());
      List<PlanNode> nodes = stage.getFragment().getNodesList();
      for (int leafIndex = 0; leafIndex < nodes.size(); leafIndex++) {
        if (nodes.get(leafIndex).hasExchangeRead()) {
          addChannels(nodes.get(leafIndex).getExchangeRead().getExchange(), consumer, leafIndex);
        }
      }
    }
  }

  private void addChannels(ExchangeId exchange, StreamTaskId consumer, int leafIndex) {
    boolean isConsumerLocal = topology.getSlot(consumer).getWorkerId().equals(workerId);
    for (int index = 0; index < topology.getTaskCount(exchange.getStageId()); index++) {
      StreamPlacement.Slot slot = topology.placement().getSlots(index);
      boolean isProducerLocal = slot.getWorkerId().equals(workerId);
      if (!isProducerLocal && !isConsumerLocal) {
        continue;
      }
      ChannelId id =
          ChannelId.newBuilder()
              .setExchange(exchange)
              .setProducerIndex(index)
              .setConsumer(consumer)
              .build();
      if (!isProducerLocal) {
        connectionsByWorker
            .computeIfAbsent(slot.getWorkerId(), _ -> new ConsumerConnection(execution, slot))
            .addChannel(addInputChannel(id, leafIndex));
        continue;
      }
      OutputChannel output = new OutputChannel();
      outputChannels.put(id, output);
      channelsByProducer
          .computeIfAbsent(new Producer(exchange, index), _ -> new ArrayList<>())
          .add(output);
      if (isConsumerLocal) {
        InputGate.Channel input = addInputChannel(id, leafIndex);
        input.connectProducer(count -> output.addCredits(count, input::addItem));
      }
    }
  }

  private InputGate.Channel addInputChannel(ChannelId id, int leafIndex) {
    return gates.computeIfAbsent(id.getConsumer(), _ -> new InputGate()).addChannel(id, leafIndex);
  }

  void connectProducers(Transport transport) {
    connectionsByWorker.values().forEach(connection -> connection.connect(transport));
  }

  Map<String, ConsumerConnection> getConnectionsByWorker() {
    return Collections.unmodifiableMap(connectionsByWorker);
  }

  Map<ChannelId, OutputChannel> getOutputChannels() {
    return Collections.unmodifiableMap(outputChannels);
  }

  /** Returns the channels of an exchange-write node of a local task, by consumer index. */
  List<OutputChannel> getOutputChannels(StreamTaskId task, int nodeIndex) {
    ExchangeId exchange =
        ExchangeId.newBuilder().setStageId(task.getStageId()).setNodeIndex(nodeIndex).build();
    return Objects.requireNonNull(
        channelsByProducer.get(new Producer(exchange, task.getTaskIndex())));
  }

  InputGate getInputGate(StreamTaskId task) {
    return Objects.requireNonNull(gates.get(task));
  }

  @Override
  public void close() {
    connectionsByWorker.values().forEach(ConsumerConnection::close);
  }
}
