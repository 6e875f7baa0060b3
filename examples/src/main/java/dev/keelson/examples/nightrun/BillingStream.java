package dev.keelson.examples.nightrun;

import com.google.common.collect.Sets;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.cli.error.CommandException;
import dev.keelson.cli.output.JobReport;
import dev.keelson.examples.galvor.DepotTotal;
import dev.keelson.examples.galvor.ScanEvents;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * A running billing stream job, with a producer at a fixed rate and a reader that watches the sink.
 */
public final class BillingStream implements AutoCloseable {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_APPEND_EVENT_COUNT = 50_000;

  /** At {@code timeNanos}, {@code eventCount} events had been appended, or were visible. */
  private record Sample(long timeNanos, long eventCount) {}

  private final KeelsonClient client;
  private final BillingEndpoints endpoints;
  private final ScanEvents events;
  private final int eventsPerSecond;
  private final String jobId;
  private final long startTimeNanos;
  private final Collection<Sample> appendSamples = new ConcurrentLinkedQueue<>();
  private final NavigableMap<Long, Long> visibleTimesByEventCount = new ConcurrentSkipListMap<>();
  private final PeriodicTask producer;
  private final PeriodicTask reader;
  private final AtomicLong appendedEventCount = new AtomicLong();
  private volatile long visibleEventCount;

  /** Includes the events that the job ignores. Only the producer accesses it. */
  private long generatedEventCount;

  /** Submits the job, and returns when its first checkpoint with events is visible. */
  public static BillingStream start(
      KeelsonClient client,
      BillingEndpoints endpoints,
      Duration checkpointInterval,
      int eventsPerSecond,
      long seed) {
    BillingStream stream =
        new BillingStream(
            client,
            endpoints,
            client.submitJob(endpoints.createRequest(checkpointInterval)),
            eventsPerSecond,
            seed);
    try {
      stream.waitUntilVisible(1);
    } catch (RuntimeException e) {
      stream.close();
      throw e;
    }
    return stream;
  }

  private BillingStream(
      KeelsonClient client,
      BillingEndpoints endpoints,
      String jobId,
      int eventsPerSecond,
      long seed) {
    this.client = client;
    this.endpoints = endpoints;
    this.jobId = jobId;
    this.eventsPerSecond = eventsPerSecond;
    events = new ScanEvents(seed, endpoints.isDeduplicated());
    startTimeNanos = System.nanoTime();
    producer =
        new PeriodicTask("event producer", endpoints.getAppendInterval(), this::appendDueEvents);
    reader = new PeriodicTask("sink reader", endpoints.getReadInterval(), this::readSink);
  }

  public String getJobId() {
    return jobId;
  }

  public long getAppendedEventCount() {
    return appendedEventCount.get();
  }

  /** Stops the producer, and throws unless the sink then reaches exactly the expected totals. */
  public void finishAndVerify() throws Exception {
    producer.close();
    waitUntilVisible(appendedEventCount.get());
    reader.close();
    reader.checkFailure();
    Set<DepotTotal> difference =
        Sets.symmetricDifference(events.getExpectedTotals(), endpoints.readTotals());
    if (!difference.isEmpty()) {
      throw CommandException.createFailure(
          "The billing totals differ from the expected ones in %d rows, such as %s"
              .formatted(difference.size(), difference.iterator().next()));
    }
  }

  /**
   * Returns the append-to-visible lag of the events appended in the given interval: the time until
   * the sink held as many events as had been appended. It includes up to one read interval.
   */
  public Percentiles measureLag(long fromNanos, long toNanos) {
    return Percentiles.summarizeNanos(
        selectAppends(fromNanos, toNanos)
            .mapToLong(
                append -> {
                  Map.Entry<Long, Long> visible =
                      visibleTimesByEventCount.ceilingEntry(append.eventCount());
                  return (visible == null ? System.nanoTime() : visible.getValue())
                      - append.timeNanos();
                }));
  }

  /** Returns the events per second that the producer achieved in the given interval. */
  public double measureRate(long fromNanos, long toNanos) {
    List<Sample> appends = selectAppends(fromNanos, toNanos).toList();
    return appends.size() < 2
        ? 0
        : 1e9
            * (appends.getLast().eventCount() - appends.getFirst().eventCount())
            / (appends.getLast().timeNanos() - appends.getFirst().timeNanos());
  }

  /** Returns when the sink holds {@code eventCount} events, and throws if the job ends first. */
  public void waitUntilVisible(long eventCount) {
    long deadlineNanos = System.nanoTime() + CATCH_UP_TIMEOUT.toNanos();
    while (visibleEventCount < eventCount) {
      producer.checkFailure();
      reader.checkFailure();
      JobStatus job = client.pollJob(jobId, Duration.ofMillis(100));
      if (job.state().isTerminal()) {
        throw CommandException.createFailure(JobReport.formatOutcome(job));
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw CommandException.createFailure(
            "The sink holds %d events after %d s; expected %d. The job is %s"
                .formatted(
                    visibleEventCount,
                    CATCH_UP_TIMEOUT.toSeconds(),
                    eventCount,
                    JobReport.formatProgress(job)));
      }
    }
  }

  private Stream<Sample> selectAppends(long fromNanos, long toNanos) {
    return appendSamples.stream()
        .filter(sample -> sample.timeNanos() >= fromNanos && sample.timeNanos() <= toNanos);
  }

  private void appendDueEvents() throws Exception {
    long dueEventCount =
        (long) ((System.nanoTime() - startTimeNanos) / 1e9 * eventsPerSecond) - generatedEventCount;
    if (dueEventCount > 0) {
      List<byte[]> batch =
          Stream.generate(events::generateEvent)
              .limit(Math.min(dueEventCount, MAX_APPEND_EVENT_COUNT))
              .toList();
      generatedEventCount += batch.size();
      long totalEventCount = events.getCountedEventCount();
      appendedEventCount.set(totalEventCount);
      endpoints.appendEvents(batch);
      appendSamples.add(new Sample(System.nanoTime(), totalEventCount));
    }
  }

  private void readSink() throws Exception {
    long eventCount = endpoints.readVisibleEventCount();
    if (eventCount < visibleEventCount || eventCount > appendedEventCount.get()) {
      throw CommandException.createFailure(
          "The sink went from %d to %d events, of %d appended"
              .formatted(visibleEventCount, eventCount, appendedEventCount.get()));
    }
    visibleTimesByEventCount.putIfAbsent(eventCount, System.nanoTime());
    visibleEventCount = eventCount;
  }

  /** Stops the producer, the reader and the job. */
  @Override
  public void close() {
    producer.close();
    reader.close();
    if (!client.getJob(jobId).state().isTerminal()) {
      client.stopJob(jobId);
    }
  }
}
