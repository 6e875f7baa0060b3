package dev.keelson.examples.nightrun;

import static java.util.Objects.requireNonNull;

import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.client.ClientSession;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * One finished run of the nightly batch. Times are those of {@link System#nanoTime}.
 *
 * @param missedFaults the faults that were to start after the job had ended
 */
public record BatchRun(
    String outputUri,
    long startTimeNanos,
    long endTimeNanos,
    JobStatus job,
    double leaderCpuSeconds,
    List<Fault> missedFaults) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Runs the job with {@code faults}, and returns when it has succeeded and they have ended. */
  public static BatchRun execute(
      KeelsonClient client, SubmitJobRequest request, List<Fault> faults, Consumer<String> log)
      throws InterruptedException, ExecutionException {
    Deque<Fault> pendingFaults =
        faults.stream()
            .sorted(Comparator.comparingDouble(Fault::progress))
            .collect(Collectors.toCollection(ArrayDeque::new));
    List<Future<?>> startedFaults = new ArrayList<>();
    long startTimeNanos = System.nanoTime();
    String jobId = client.submitJob(request);
    try (LeaderCpuMeter cpuMeter = new LeaderCpuMeter(client);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      while (!pendingFaults.isEmpty()) {
        JobStatus job = client.pollJob(jobId, POLL_INTERVAL);
        if (job.state().isTerminal()) {
          break;
        }
        double progress = Objects.requireNonNullElse(job.progress(), 0.0);
        while (!pendingFaults.isEmpty() && pendingFaults.element().progress() <= progress) {
          Fault fault = pendingFaults.remove();
          log.accept(
              String.format(
                  Locale.ROOT,
                  "  requested at %.1f s and %.0f%%: %s",
                  (System.nanoTime() - startTimeNanos) / 1e9,
                  100 * progress,
                  fault.description()));
          startedFaults.add(
              executor.submit(
                  () -> {
                    fault.action().inject();
                    return null;
                  }));
        }
      }
      JobStatus job = client.waitForJob(jobId, _ -> {});
      long endTimeNanos = System.nanoTime();
      double leaderCpuSeconds = cpuMeter.sampleCpuSeconds();
      for (Future<?> fault : startedFaults) {
        fault.get();
      }
      ClientSession.requireSuccess(job);
      return new BatchRun(
          requireNonNull(request.options().get("output")),
          startTimeNanos,
          endTimeNanos,
          job,
          leaderCpuSeconds,
          List.copyOf(pendingFaults));
    }
  }

  /** Returns the time from the submission to the committed output. */
  public double getWallSeconds() {
    return (endTimeNanos - startTimeNanos) / 1e9;
  }
}
