package dev.keelson.worker.stream;

import dev.keelson.columnar.MonitoredOperation;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.ChannelId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The consumer's ends of all channels into one task. It aligns barriers: a channel that has
 * delivered the barrier is not read until all have. It grants credits for about {@link
 * #TARGET_DRAIN_TIME} of work, which bounds how long a barrier waits behind batches. Thread-safe.
 */
final class InputGate {
  static final Duration TARGET_DRAIN_TIME = Duration.ofMillis(25);

  private static final int INITIAL_CREDIT_COUNT = 2;
  private static final int MAX_CREDIT_COUNT = 16;
  private static final double SMOOTHING_FACTOR = 0.2;

  /** A batch of {@code channel}, or a barrier that has arrived on all channels. */
  record Delivery(Channel channel, ChannelItem item) {}

  private final List<Channel> channels = new ArrayList<>();

  /** The channels that have items and are not blocked, in the order of their turns. */
  private final Deque<Channel> readyChannels = new ArrayDeque<>();

  private int blockedCount;

  /** Combines the barriers of the blocked channels. */
  private Barrier alignedBarrier = Barrier.getDefaultInstance();

  private double batchTimeNanos = (double) TARGET_DRAIN_TIME.toNanos() / INITIAL_CREDIT_COUNT;

  /** Adds a channel whose batches belong to the exchange-read node {@code leafIndex}. */
  synchronized Channel addChannel(ChannelId id, int leafIndex) {
    Channel channel = new Channel(id, leafIndex);
    channels.add(channel);
    return channel;
  }

  /** Waits for the next delivery. After a batch, the caller calls {@link Channel#finishBatch}. */
  synchronized Delivery takeDelivery() throws InterruptedException {
    while (true) {
      while (readyChannels.isEmpty()) {
        try (var _ = MonitoredOperation.awaitOtherOperation()) {
          wait();
        }
      }
      Channel channel = readyChannels.removeFirst();
      ChannelItem item = channel.items.removeFirst();
      if (!(item instanceof ChannelItem.CheckpointBarrier(var barrier))) {
        scheduleIfReady(channel);
        return new Delivery(channel, item);
      }
      channel.isBlocked = true;
      alignedBarrier = blockedCount == 0 ? barrier : mergeBarriers(alignedBarrier, barrier);
      if (++blockedCount == channels.size()) {
        blockedCount = 0;
        for (Channel alignedChannel : channels) {
          alignedChannel.isBlocked = false;
          scheduleIfReady(alignedChannel);
        }
        return new Delivery(channel, new ChannelItem.CheckpointBarrier(alignedBarrier));
      }
    }
  }

  /** The result is partial if either barrier is, and has the progress of the slower reader. */
  private static Barrier mergeBarriers(Barrier earlier, Barrier later) {
    return (earlier.getIsPartial() && !later.getIsPartial() ? earlier : later)
        .toBuilder()
            .setReadThroughCheckpointId(
                Math.min(earlier.getReadThroughCheckpointId(), later.getReadThroughCheckpointId()))
            .build();
  }

  /** Returns a channel whose barrier is missing, while others have delivered theirs. */
  synchronized Optional<ChannelId> findAwaitedChannel() {
    return channels.stream()
        .filter(channel -> blockedCount > 0 && !channel.isBlocked)
        .map(channel -> channel.id)
        .findFirst();
  }

  private void scheduleIfReady(Channel channel) {
    if (!channel.items.isEmpty()) {
      readyChannels.addLast(channel);
    }
  }

  /** One channel. Its mutable fields are guarded by the gate. */
  final class Channel {
    private final ChannelId id;
    private final int leafIndex;
    private final Deque<ChannelItem> items = new ArrayDeque<>();
    private boolean isBlocked;

    /** The credits that the producer holds, plus its batches that are not yet processed. */
    private int windowSize = INITIAL_CREDIT_COUNT;

    private volatile @Nullable IntConsumer creditSender;

    private Channel(ChannelId id, int leafIndex) {
      this.id = id;
      this.leafIndex = leafIndex;
    }

    ChannelId getId() {
      return id;
    }

    int getLeafIndex() {
      return leafIndex;
    }

    /** Grants the first credits. */
    void connectProducer(IntConsumer sender) {
      creditSender = sender;
      sender.accept(INITIAL_CREDIT_COUNT);
    }

    void addItem(ChannelItem item) {
      synchronized (InputGate.this) {
        items.addLast(item);
        if (items.size() == 1 && !isBlocked) {
          readyChannels.addLast(this);
          InputGate.this.notifyAll();
        }
      }
    }

    /** Returns the credit of a batch that took {@code elapsedNanos}, unless the window shrinks. */
    void finishBatch(long elapsedNanos) {
      int creditCount;
      synchronized (InputGate.this) {
        batchTimeNanos += SMOOTHING_FACTOR * (elapsedNanos - batchTimeNanos);
        double batchCount = TARGET_DRAIN_TIME.toNanos() / Math.max(1, batchTimeNanos);
        int targetSize = Math.clamp((long) (batchCount / channels.size()), 1, MAX_CREDIT_COUNT);
        creditCount = Math.max(0, targetSize - (windowSize - 1));
        windowSize += creditCount - 1;
      }
      IntConsumer sender = creditSender;
      if (creditCount > 0 && sender != null) {
        sender.accept(creditCount);
      }
    }
  }
}
