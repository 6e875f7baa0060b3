package dev.keelson.systemtests.history;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.systemtests.history.Event.Outcome;
import dev.keelson.systemtests.history.Event.Submission;
import dev.keelson.systemtests.nemesis.Retries;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/**
 * Runs a stream job from the table {@code feed} to {@code totals}, and edits it in ways that keep
 * the totals exact.
 */
final class EditClient {
  private final History history;
  private final RecordingClient client;
  private final String schemaName;
  private String jobId = "";
  private volatile boolean hasReplacedJob;

  EditClient(History history, RecordingClient client, String schemaName) {
    this.history = history;
    this.client = client;
    this.schemaName = schemaName;
  }

  void startJob(Random random) throws InterruptedException {
    jobId = client.submitJob(generateRequest(random), Submission.EDIT);
  }

  void replaceJob(Random random) throws InterruptedException {
    SubmitJobRequest request = generateRequest(random).withReplacedJobId(jobId);
    long startMicros = history.getTimeMicros();
    Submission submission =
        Retries.retryUntilPresent(
            "the outcome of an edit of job " + jobId,
            () ->
                Optional.of(client.trySubmit(request, Submission.EDIT))
                    .filter(
                        result ->
                            result.outcome() == Outcome.ACKNOWLEDGED
                                || result.outcome() == Outcome.INVALID));
    if (submission.outcome() == Outcome.ACKNOWLEDGED) {
      history.addEvent(new Event.EndRequest(startMicros, jobId, JobState.STOPPED));
      client.waitForEnd(jobId);
      jobId = submission.detail();
      hasReplacedJob = true;
    }
  }

  boolean hasReplacedJob() {
    return hasReplacedJob;
  }

  void cancelJob() throws InterruptedException {
    client.endJob(jobId, JobState.CANCELLED);
    client.waitForEnd(jobId);
  }

  private SubmitJobRequest generateRequest(Random random) {
    List<String> aggregates =
        new ArrayList<>(
            List.of("COUNT(*) AS row_count", "SUM(n) AS total", "SUM(n * n) AS square_total"));
    Collections.shuffle(aggregates, random);
    String selectList = String.join(", ", aggregates);
    return SubmitJobRequest.forScript(
        """
        USE %s;
        SET 'parallelism.default' = '%d';
        SET 'execution.checkpointing.interval' = '1 s';
        INSERT INTO totals (n_sign, %s) SELECT SIGN(n), %s FROM feed GROUP BY SIGN(n)
        """
            .formatted(
                schemaName,
                random.nextInt(1, 3),
                selectList.replaceAll("[^,]+ AS", ""),
                selectList));
  }
}
