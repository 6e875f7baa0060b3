package dev.keelson.worker.stream;

import dev.keelson.columnar.BatchCodec;
import dev.keelson.execution.stream.StreamFragment;
import dev.keelson.protocol.StreamTopology;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.StreamTaskStatus;
import java.util.Optional;

/** The input of a task that reads exchanges. */
record ExchangeInput(InputGate gate) implements TaskInput {
  @Override
  public Optional<Barrier> processNext(StreamFragment fragment) throws InterruptedException {
    InputGate.Delivery delivery = gate.takeDelivery();
    long startNanos = System.nanoTime();
    int leafIndex = delivery.channel().getLeafIndex();
    switch (delivery.item()) {
      case ChannelItem.Rows(var batch) -> fragment.addBatch(leafIndex, batch);
      case ChannelItem.EncodedRows(var block) ->
          fragment.addBatch(leafIndex, BatchCodec.decode(block));
      case ChannelItem.CheckpointBarrier(var barrier) -> {
        return Optional.of(barrier);
      }
    }
    delivery.channel().finishBatch(System.nanoTime() - startNanos);
    return Optional.empty();
  }

  @Override
  public void addToStatus(StreamTaskStatus.Builder status) {
    gate.findAwaitedChannel()
        .map(
            id -> StreamTopology.createTaskId(id.getExchange().getStageId(), id.getProducerIndex()))
        .ifPresent(status::setAwaitedProducer);
  }
}
