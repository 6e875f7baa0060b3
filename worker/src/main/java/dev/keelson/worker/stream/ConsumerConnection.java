package dev.keelson.worker.stream;

import com.google.protobuf.Parser;
import dev.keelson.protocol.control.ChannelFrame;
import dev.keelson.protocol.control.ChannelId;
import dev.keelson.protocol.control.ExecutionId;
import dev.keelson.protocol.control.StreamPlacement;
import dev.keelson.protocol.transport.Connection;
import dev.keelson.protocol.transport.ConnectionKind;
import dev.keelson.protocol.transport.FrameHandler;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.protocol.transport.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Receives one execution's channels from one other worker. It never reconnects, because batches may
 * have been lost: a broken connection fails the execution.
 */
final class ConsumerConnection implements FrameHandler<ChannelFrame>, AutoCloseable {
  private static final long SUBSCRIPTION_RETRY_MILLIS = 10;

  /** A worker's death closes its connections too, and the leader diagnoses that better. */
  private static final int MAX_CLOSED_CHECK_COUNT = 2;

  private final ChannelFrame subscription;
  private final StreamPlacement.Slot producer;
  private final Map<ChannelId, InputGate.Channel> channels = new HashMap<>();
  private final AtomicInteger silentCheckCount = new AtomicInteger();
  private CompletableFuture<Connection> connection = new CompletableFuture<>();
  private int closedCheckCount;
  private volatile @Nullable String closeCause;

  /** Only the I/O thread accesses it. */
  private boolean isSubscribed;

  ConsumerConnection(ExecutionId execution, StreamPlacement.Slot producer) {
    this.subscription = ChannelFrame.newBuilder().setSubscription(execution).build();
    this.producer = producer;
  }

  /** Adds a channel, before {@link #connect}. */
  void addChannel(InputGate.Channel channel) {
    channels.put(channel.getId(), channel);
  }

  void connect(Transport transport) {
    connection =
        transport.connect(
            NodeAddress.parse(producer.getDataAddress()), ConnectionKind.STREAM, this);
    var _ =
        connection.exceptionally(
            error -> {
              closeCause = error.toString();
              return null;
            });
  }

  /**
   * Probes the connection, and says what is wrong with it. Called at a regular interval. Silence is
   * counted in checks and not in time, so that a pause of this worker does not count.
   */
  Optional<String> checkConnection(long maxSilentCheckCount) {
    String prefix = "The stream connection to worker " + producer.getWorkerId();
    if (closeCause != null && ++closedCheckCount >= MAX_CLOSED_CHECK_COUNT) {
      return Optional.of(prefix + " ended: " + closeCause);
    }
    var _ = connection.thenAccept(open -> open.send(subscription));
    return silentCheckCount.incrementAndGet() >= maxSilentCheckCount
        ? Optional.of(prefix + " gets no reply")
        : Optional.empty();
  }

  @Override
  public Parser<ChannelFrame> getHeaderParser() {
    return ChannelFrame.parser();
  }

  @Override
  public void handleOpen(Connection opened) {
    if (!isSubscribed && opened.isOpen()) {
      opened.send(subscription);
      var _ =
          opened
              .getExecutor()
              .schedule(() -> handleOpen(opened), SUBSCRIPTION_RETRY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void handleFrame(Connection source, ChannelFrame frame, ByteBuf payload) {
    silentCheckCount.set(0);
    if (!frame.hasSubscription()) {
      Objects.requireNonNull(channels.get(frame.getChannel()))
          .addItem(
              frame.hasBarrier()
                  ? new ChannelItem.CheckpointBarrier(frame.getBarrier())
                  : new ChannelItem.EncodedRows(ByteBufUtil.getBytes(payload)));
    } else if (!isSubscribed) {
      isSubscribed = true;
      channels.forEach(
          (id, channel) ->
              channel.connectProducer(
                  count ->
                      source.send(
                          ChannelFrame.newBuilder().setChannel(id).setCreditCount(count).build())));
    }
  }

  @Override
  public void handleClose(Connection source, @Nullable Throwable cause) {
    closeCause = cause == null ? "closed by the peer" : cause.toString();
  }

  @Override
  public void close() {
    connection.cancel(false);
    var _ = connection.thenAccept(Connection::close);
  }
}
