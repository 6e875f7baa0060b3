package dev.keelson.worker.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.RowBatch;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.ChannelId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class InputGateTest {
  private static final ChannelItem BARRIER =
      new ChannelItem.CheckpointBarrier(Barrier.newBuilder().setCheckpointId(1).build());

  private final InputGate gate = new InputGate();
  private final InputGate.Channel fast =
      gate.addChannel(ChannelId.newBuilder().setProducerIndex(0).build(), 0);
  private final InputGate.Channel slow =
      gate.addChannel(ChannelId.newBuilder().setProducerIndex(1).build(), 0);

  @Test
  void holdsBatchesBehindBarrierUntilAllChannelsHaveIt() throws InterruptedException {
    List<ChannelItem> batches =
        IntStream.rangeClosed(1, 4)
            .<ChannelItem>mapToObj(rows -> new ChannelItem.Rows(new RowBatch(rows)))
            .toList();
    List.of(batches.get(0), BARRIER, batches.get(3)).forEach(fast::addItem);
    List.of(batches.get(1), batches.get(2)).forEach(slow::addItem);

    assertThat(takeItems(3)).isEqualTo(batches.subList(0, 3));
    assertThat(gate.findAwaitedChannel()).contains(slow.getId());

    slow.addItem(BARRIER);

    assertThat(takeItems(2)).containsExactly(BARRIER, batches.get(3));
    assertThat(gate.findAwaitedChannel()).isEmpty();
  }

  @Test
  void alignedBarrierHasTheProgressOfTheSlowerReader() throws InterruptedException {
    Barrier.Builder barrier = Barrier.newBuilder().setCheckpointId(9);
    slow.addItem(new ChannelItem.CheckpointBarrier(barrier.setReadThroughCheckpointId(3).build()));
    fast.addItem(
        new ChannelItem.CheckpointBarrier(
            barrier.setReadThroughCheckpointId(8).setIsPartial(true).build()));

    assertThat(takeItems(1))
        .containsExactly(
            new ChannelItem.CheckpointBarrier(barrier.setReadThroughCheckpointId(3).build()));
  }

  @Test
  void readerPassesBarrierOnceItHasEmittedTheRecordsOfItsTime() {
    ReadThroughTracker tracker = new ReadThroughTracker();

    assertThat(tracker.addBarrier(5, 1000, 900)).isZero();
    assertThat(tracker.addBarrier(6, 2000, 1000)).isZero();
    assertThat(tracker.addBarrier(7, 3000, 1001)).isEqualTo(5);
    assertThat(tracker.addBarrier(8, 4000, 2900)).isEqualTo(5);
    assertThat(tracker.addBarrier(9, 5000, 4900)).isEqualTo(7);
  }

  @Test
  void sizesWindowByDrainTime() {
    AtomicInteger creditCount = new AtomicInteger();
    fast.connectProducer(creditCount::addAndGet);

    processBatches(creditCount, InputGate.TARGET_DRAIN_TIME.dividedBy(21));
    assertThat(creditCount).as("half of the work that fits the drain time").hasValue(10);

    processBatches(creditCount, Duration.ofSeconds(1));
    assertThat(creditCount).hasValue(1);
  }

  @Test
  void sendsBarrierWithoutCreditButNoBatch() {
    OutputChannel output = new OutputChannel();
    List<ChannelItem> items = new ArrayList<>();
    output.addCredits(1, items::add);
    output.addBatch(new RowBatch(1));
    output.addBarrier(Barrier.getDefaultInstance());

    Thread.currentThread().interrupt();
    assertThatThrownBy(() -> output.addBatch(new RowBatch(1))).hasMessageContaining("cancelled");

    assertThat(Thread.interrupted()).isTrue();
    assertThat(items)
        .hasExactlyElementsOfTypes(ChannelItem.Rows.class, ChannelItem.CheckpointBarrier.class);
  }

  private void processBatches(AtomicInteger creditCount, Duration batchTime) {
    for (int batchCount = 0; batchCount < 100; batchCount++) {
      assertThat(creditCount.getAndDecrement()).isPositive();
      fast.finishBatch(batchTime.toNanos());
    }
  }

  private List<ChannelItem> takeItems(int count) throws InterruptedException {
    List<ChannelItem> items = new ArrayList<>();
    while (items.size() < count) {
      items.add(gate.takeDelivery().item());
    }
    return items;
  }
}
