package dev.keelson.systemtests.history;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.systemtests.history.Event.Submission;
import dev.keelson.systemtests.nemesis.Retries;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** The user of one stream job. One thread at a time uses an instance. */
final class StreamClient {
  private final RecordingClient client;
  private final Workload workload;
  private final StreamJob job;
  private @Nullable String jobId;
  private @Nullable String resumedJobId;

  StreamClient(RecordingClient client, Workload workload, StreamJob job) {
    this.client = client;
    this.workload = workload;
    this.job = job;
  }

  /** Starts the job, or ends it and resumes it at a random parallelism. */
  void restartJob(Random random) throws InterruptedException {
    if (jobId != null) {
      stopOrCancelJob(random);
      // The readers see the sinks without a job.
      Thread.sleep(1500);
    }
    resumedJobId = jobId;
    jobId =
        client.submitJob(
            workload.createStreamRequest(job, random.nextInt(1, 5), resumedJobId),
            job.getBatchNumber());
  }

  /** Submits a second job for the same sinks: a new one, or one that resumes a job again. */
  void submitConflictingJob(Random random) throws InterruptedException {
    SubmitJobRequest request =
        workload.createStreamRequest(job, 1, random.nextBoolean() ? resumedJobId : null);
    Retries.retryUntilPresent(
        "the response to a conflicting job",
        () ->
            Optional.of(client.trySubmit(request, Submission.CONFLICT))
                .filter(StreamClient::isAnswered));
  }

  private static boolean isAnswered(Submission submission) {
    return switch (submission.outcome()) {
      case ACKNOWLEDGED, INVALID -> true;
      case REFUSED, UNKNOWN ->
          submission.detail().startsWith("SINK_CONFLICT")
              || submission.detail().startsWith("INVALID_STATE");
    };
  }

  StreamJob getJob() {
    return job;
  }

  String getJobId() {
    return Objects.requireNonNull(jobId, "the job has not started");
  }

  void requestCancellation() throws InterruptedException {
    if (jobId != null) {
      client.endJob(jobId, JobState.CANCELLED);
    }
  }

  void stopOrCancelJob(Random random) throws InterruptedException {
    endJob(random.nextBoolean() ? JobState.STOPPED : JobState.CANCELLED);
  }

  void endJob(JobState state) throws InterruptedException {
    if (jobId != null) {
      client.endJob(jobId, state);
      client.waitForEnd(jobId);
    }
  }
}
