package dev.keelson.examples.nightrun;

import com.google.common.collect.Sets;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A running billing stream job, with producers at a fixed rate and a reader that watches the sink.
 */
public final class BillingStream implements AutoCloseable {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_APPEND_EVENT_COUNT = 50_000;

  /** At {@code timeNanos}, {@code eventCount} events had been appended, or were visible. */
  private record Sample(long timeNanos, long eventCount) {}

  private final KeelsonClient client;
  private final BillingEndpoints endpoints;
  private final List<Producer> producers;
  private final int eventsPerSecond;
  private final String jobId;
  private final long startTimeNanos;
  private final Collection<Sample> appendSamples = new ConcurrentLinkedQueue<>();
  private final NavigableMap<Long, Long> visibleTimesByEventCount = new ConcurrentSkipListMap<>();
  private final List<PeriodicTask> producerTasks;
  private final PeriodicTask reader;
  private final AtomicLong appendedEventCount = new AtomicLong();
  private volatile long visibleEventCount;

  /** The part of {@link #appendedEventCount} that the source has confirmed. Guarded by this. */
  private long confirmedEventCount;

  /** Submits the job, and returns when its first checkpoint with events is visible. */
  public static BillingStream start(
      KeelsonClient client,
      BillingEndpoints endpoints,
      Duration checkpointInterval,
      int eventsPerSecond,
      long seed) {
    return start(
        client, endpoints, endpoints.createRequest(checkpointInterval), eventsPerSecond, seed);
  }

  /** As above, with {@code request} in place of the one that {@code endpoints} creates. */
  public static BillingStream start(
      KeelsonClient client,
      BillingEndpoints endpoints,
      SubmitJobRequest request,
      int eventsPerSecond,
      long seed) {
    BillingStream stream =
        new BillingStream(client, endpoints, client.submitJob(request), eventsPerSecond, seed);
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
    producers =
        IntStream.range(0, endpoints.getProducerCount())
            .mapToObj(index -> new Producer(index, seed))
            .toList();
    startTimeNanos = System.nanoTime();
    producerTasks =
        producers.stream()
            .map(
                producer ->
                    new PeriodicTask(
                        "event producer", endpoints.getAppendInterval(), producer::appendDueEvents))
            .toList();
    reader = new PeriodicTask("sink reader", endpoints.getReadInterval(), this::readSink);
  }

  public String getJobId() {
    return jobId;
  }

  public long getAppendedEventCount() {
    return appendedEventCount.get();
  }

  /** Stops the producers, and throws unless the sink then reaches exactly the expected totals. */
  public void finishAndVerify() throws Exception {
    producerTasks.forEach(PeriodicTask::close);
    waitUntilVisible(appendedEventCount.get());
    reader.close();
    reader.checkFailure();
    Set<DepotTotal> difference =
        Sets.symmetricDifference(computeExpectedTotals(), endpoints.readTotals());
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

  /** Returns the seconds of the longest gap between two commits that ends in the given interval. */
  public double measureLongestCommitGap(long fromNanos, long toNanos) {
    long longestNanos = 0;
    long previousNanos = startTimeNanos;
    for (long timeNanos : visibleTimesByEventCount.values()) {
      if (timeNanos >= fromNanos && timeNanos <= toNanos) {
        longestNanos = Math.max(longestNanos, timeNanos - previousNanos);
      }
      previousNanos = timeNanos;
    }
    return longestNanos / 1e9;
  }

  /** Returns the events per second that the producers achieved in the given interval. */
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
      producerTasks.forEach(PeriodicTask::checkFailure);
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

  private Set<DepotTotal> computeExpectedTotals() {
    return DepotTotal.combineTotals(
        producers.stream().flatMap(producer -> producer.events.getExpectedTotals().stream()));
  }

  private synchronized void recordAppend(long eventCount) {
    confirmedEventCount += eventCount;
    appendSamples.add(new Sample(System.nanoTime(), confirmedEventCount));
  }

  /** Appends an equal share of the rate. Only its task's thread uses it while that runs. */
  private final class Producer {
    private final int index;
    private final ScanEvents events;

    /** Includes the events that the job ignores. */
    private long generatedEventCount;

    Producer(int index, long seed) {
      this.index = index;
      events =
          new ScanEvents(seed, endpoints.isDeduplicated(), index, endpoints.getProducerCount());
    }

    void appendDueEvents() throws Exception {
      double elapsedSeconds = (System.nanoTime() - startTimeNanos) / 1e9;
      long dueEventCount =
          (long) (elapsedSeconds * eventsPerSecond / producers.size()) - generatedEventCount;
      if (dueEventCount <= 0) {
        return;
      }
      long previousCount = events.getCountedEventCount();
      List<byte[]> batch =
          Stream.generate(events::generateEvent)
              .limit(Math.min(dueEventCount, MAX_APPEND_EVENT_COUNT))
              .toList();
      generatedEventCount += batch.size();
      long countedEventCount = events.getCountedEventCount() - previousCount;
      appendedEventCount.addAndGet(countedEventCount);
      endpoints.appendEvents(index, batch);
      recordAppend(countedEventCount);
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

  /** Stops the producers, the reader and the job. */
  @Override
  public void close() {
    producerTasks.forEach(PeriodicTask::close);
    reader.close();
    if (!client.getJob(jobId).state().isTerminal()) {
      client.stopJob(jobId);
    }
  }
}
