package dev.keelson.worker.control;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.keelson.protocol.control.DrainRequest;
import dev.keelson.protocol.control.WorkerMessage;
import dev.keelson.worker.runtime.EventLoop;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has the leader drain this worker before it stops. Thread-safe. */
public final class ShutdownDrain {
  private static final Logger logger = LoggerFactory.getLogger(ShutdownDrain.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  // Long enough for an election. Without a leader after that, the whole cluster may be stopping.
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(3);

  private final LeaderSession session;
  private final EventLoop loop;
  private final CountDownLatch drained = new CountDownLatch(1);
  private volatile OptionalLong deadlineNanos = OptionalLong.empty();

  public ShutdownDrain(LeaderSession session, EventLoop loop) {
    this.session = session;
    this.loop = loop;
  }

  /**
   * Blocks outside the event loop until the worker is drained, {@code timeout} has passed, or no
   * leader answers. Without {@code hasWork}, it does not wait for an election.
   */
  public void drainWorker(Duration timeout, BooleanSupplier hasWork) {
    long startNanos = System.nanoTime();
    deadlineNanos = OptionalLong.of(startNanos + timeout.toNanos());
    loop.execute(
        () ->
            findRequest()
                .ifPresent(
                    request ->
                        session.sendMessage(
                            WorkerMessage.newBuilder().setDrainRequest(request).build())));
    long lastLeaderNanos = startNanos;
    do {
      loop.execute(
          () -> {
            if (!session.isRegistered() && !hasWork.getAsBoolean()) {
              markDrained();
            }
          });
      long nowNanos = System.nanoTime();
      lastLeaderNanos = session.isRegistered() ? nowNanos : lastLeaderNanos;
      if (nowNanos - startNanos >= timeout.toNanos()) {
        logger.warn(
            "Stopping before the drain is complete: --drain-timeout is {} s", timeout.toSeconds());
        return;
      }
      if (nowNanos - lastLeaderNanos >= LEADER_TIMEOUT.toNanos()) {
        logger.warn(
            "Stopping without a drain: no leader has answered for {} s",
            LEADER_TIMEOUT.toSeconds());
        return;
      }
    } while (!Uninterruptibles.awaitUninterruptibly(drained, POLL_INTERVAL));
    logger.info("Drained in {} ms", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
  }

  /** Returns the request of a drain that has started, which each registration repeats. */
  public Optional<DrainRequest> findRequest() {
    return deadlineNanos.stream()
        .mapToObj(
            nanos ->
                DrainRequest.newBuilder()
                    .setTimeoutMillis(TimeUnit.NANOSECONDS.toMillis(nanos - System.nanoTime()))
                    .build())
        .findFirst();
  }

  public void markDrained() {
    drained.countDown();
  }
}
