package dev.keelson.master.leader;

import dev.keelson.api.client.JobSamples;
import dev.keelson.api.client.StreamStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;

/** The recent figures of the jobs that ran most recently, for charts. Thread-safe. */
final class JobSampler {
  /**
   * Not a divisor of the usual checkpoint intervals, so that samples show the whole range of the
   * lag.
   */
  static final long INTERVAL_MILLIS = 730;

  private static final int MAX_SAMPLE_COUNT = 1000;
  private static final int MAX_JOB_COUNT = 300;

  private final LinkedHashMap<String, Deque<JobSamples.Sample>> samplesByJobId =
      new LinkedHashMap<>();

  synchronized void addSample(String jobId, long timeMillis, JobSummary summary) {
    StreamStatus stream = summary.stream();
    Deque<JobSamples.Sample> samples = samplesByJobId.getOrDefault(jobId, new ArrayDeque<>());
    samplesByJobId.putLast(jobId, samples);

    samples.addLast(
        new JobSamples.Sample(
            timeMillis,
            summary.progress(),
            summary.tasks().recomputedTaskSeconds(),
            stream == null ? 0 : stream.eventsPerSecond(),
            stream == null ? 0 : stream.lagMillis(),
            stream == null ? 0 : stream.checkpointDurationMillis()));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    if (samplesByJobId.size() > MAX_JOB_COUNT) {
      samplesByJobId.pollFirstEntry();
    }
  }

  synchronized JobSamples getSamples(String jobId) {
    return new JobSamples(List.copyOf(samplesByJobId.getOrDefault(jobId, new ArrayDeque<>())));
  }
}
