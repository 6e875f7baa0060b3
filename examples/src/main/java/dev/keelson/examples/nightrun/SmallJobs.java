package dev.keelson.examples.nightrun;

import dev.keelson.cli.error.CommandException;
import dev.keelson.examples.JobRunner;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Submits one aggregation over 100,000 rows at a fixed rate, checks its result and records its
 * latency.
 */
public final class SmallJobs implements AutoCloseable {
  private static final long ROW_COUNT = 100_000;
  private static final int GROUP_COUNT = 10;
  private static final String SCRIPT =
      """
      CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '%d');
      SELECT MOD(id, %2$d), SUM(id) FROM numbers GROUP BY MOD(id, %2$d)
      """
          .formatted(ROW_COUNT, GROUP_COUNT);
  private static final Set<List<String>> EXPECTED_ROWS =
      LongStream.range(0, GROUP_COUNT)
          .mapToObj(
              group ->
                  List.of(
                      Long.toString(group),
                      Long.toString(
                          LongStream.iterate(group, id -> id < ROW_COUNT, id -> id + GROUP_COUNT)
                              .sum())))
          .collect(Collectors.toSet());

  private record Submission(long startTimeNanos, CompletableFuture<Long> latencyNanos) {}

  private final List<Submission> submissions = new CopyOnWriteArrayList<>();
  private final PeriodicTask submitter;

  public SmallJobs(JobRunner runner, Duration interval) {
    // Each job has its own thread, so that a slow one does not delay, and so hide, the next ones.
    submitter =
        new PeriodicTask(
            "small job submitter",
            interval,
            () -> {
              long startTimeNanos = System.nanoTime();
              submissions.add(
                  new Submission(
                      startTimeNanos,
                      CompletableFuture.supplyAsync(
                          () -> {
                            List<List<String>> rows = runner.runQuery(SCRIPT);
                            if (rows.size() != GROUP_COUNT
                                || !EXPECTED_ROWS.equals(Set.copyOf(rows))) {
                              throw CommandException.createFailure(
                                  "A small job returned %s; expected %s"
                                      .formatted(rows, EXPECTED_ROWS));
                            }
                            return System.nanoTime() - startTimeNanos;
                          },
                          Thread.ofPlatform().name("small-job").daemon()::start)));
            });
  }

  /** Waits for all jobs submitted so far, and throws if one failed. */
  public void verifyResults() {
    submissions.forEach(submission -> submission.latencyNanos().join());
  }

  /** Returns the latency of the jobs submitted in the given interval. */
  public Percentiles measureLatency(long fromNanos, long toNanos) {
    return Percentiles.summarizeNanos(
        submissions.stream()
            .filter(
                submission ->
                    submission.startTimeNanos() >= fromNanos
                        && submission.startTimeNanos() <= toNanos)
            .mapToLong(submission -> submission.latencyNanos().join()));
  }

  @Override
  public void close() {
    submitter.close();
  }
}
