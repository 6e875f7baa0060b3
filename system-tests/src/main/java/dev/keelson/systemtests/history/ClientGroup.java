package dev.keelson.systemtests.history;

import com.google.common.base.Throwables;
import dev.keelson.examples.nightrun.PeriodicTask;
import dev.keelson.systemtests.history.Event.ClientFailure;
import dev.keelson.systemtests.history.Event.Fault;
import dev.keelson.systemtests.nemesis.Nemesis;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Clients that repeat their step until the group is closed or the step throws. */
final class ClientGroup implements AutoCloseable {
  private static final Duration CLOSED_POLL_INTERVAL = Duration.ofMillis(200);

  interface Step {
    void run(Random random) throws Exception;
  }

  private final History history;
  private final Random seeds;
  private final List<PeriodicTask> tasks = new ArrayList<>();
  private final CountDownLatch closed = new CountDownLatch(1);

  /** Each client takes the next of {@code seeds}, so a new client is started after all others. */
  ClientGroup(History history, Random seeds) {
    this.history = history;
    this.seeds = seeds;
  }

  static void recordFailure(History history, String clientName, Exception failure) {
    history.addEvent(
        new ClientFailure(
            history.getTimeMicros(), clientName, Throwables.getStackTraceAsString(failure)));
  }

  void waitUnlessClosed(Duration duration) throws InterruptedException {
    var _ = closed.await(duration.toMillis(), TimeUnit.MILLISECONDS);
  }

  void startClient(String name, Duration interval, Step step) {
    Random random = new Random(seeds.nextLong());
    tasks.add(
        new PeriodicTask(
            name,
            interval,
            () -> {
              try {
                if (closed.getCount() == 0) {
                  Thread.sleep(CLOSED_POLL_INTERVAL);
                } else {
                  step.run(random);
                }
              } catch (Exception e) {
                recordFailure(history, name, e);
                throw e;
              }
            }));
  }

  void startNemesis(Nemesis nemesis) {
    startClient(
        nemesis.getClass().getSimpleName(), Duration.ZERO, random -> injectFault(nemesis, random));
  }

  private void injectFault(Nemesis nemesis, Random random)
      throws IOException, InterruptedException {
    long startMicros = history.getTimeMicros();
    nemesis
        .injectFault(random)
        .ifPresent(
            fault ->
                history.addEvent(
                    new Fault(startMicros, history.getTimeMicros(), fault.kind(), fault.target())));
  }

  @Override
  public void close() {
    closed.countDown();
    tasks.forEach(PeriodicTask::close);
  }
}
