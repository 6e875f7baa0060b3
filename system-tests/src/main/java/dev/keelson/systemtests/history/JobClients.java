package dev.keelson.systemtests.history;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.systemtests.history.Event.Content;
import dev.keelson.systemtests.history.Event.Outcome;
import dev.keelson.systemtests.history.Event.Submission;
import dev.keelson.systemtests.history.Event.TableRead;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** What the users of batch jobs and queries do. Each method is one step of one client. */
final class JobClients {
  private final History history;
  private final RecordingClient client;
  private final Workload workload;
  private final AtomicLong nextBatchNumber = new AtomicLong();
  private final Set<Long> acknowledgedNumbers = ConcurrentHashMap.newKeySet();

  JobClients(History history, RecordingClient client, Workload workload) {
    this.history = history;
    this.client = client;
    this.workload = workload;
  }

  /** Submits a batch job, and then awaits it, cancels it, or leaves it to {@link #retryAllJobs}. */
  void runBatchJob(Random random) throws InterruptedException {
    long batchNumber = nextBatchNumber.getAndIncrement();
    SubmitJobRequest request = workload.createBatchRequest(batchNumber);
    if (client.trySubmit(request, batchNumber).outcome() == Outcome.REFUSED
        && random.nextBoolean()) {
      return;
    }
    // After an acknowledgement, this is the retry of a client that has lost the response.
    String jobId = client.submitJob(request, batchNumber);
    acknowledgedNumbers.add(batchNumber);
    int choice = random.nextInt(10);
    if (choice < 3) {
      Thread.sleep(random.nextInt(1 << random.nextInt(4, 12)));
      client.endJob(jobId, JobState.CANCELLED);
    }
    if (choice < 9) {
      client.waitForEnd(jobId);
    }
  }

  /** Repeats every acknowledged batch submission, and reads the job's state again. */
  void retryAllJobs() throws InterruptedException {
    for (long batchNumber : acknowledgedNumbers) {
      client.waitForEnd(client.submitJob(workload.createBatchRequest(batchNumber), batchNumber));
    }
  }

  /** Reads the Delta tables that hold {@code content} in one query. */
  void queryTables(Content content) throws InterruptedException {
    List<SinkTable> tables = workload.listDeltaTables(content);
    long startMicros = history.getTimeMicros();
    String jobId = client.submitJob(workload.createQueryRequest(tables), Submission.QUERY);
    // The query has pinned its input by now.
    long endMicros = history.getTimeMicros();
    if (client.waitForEnd(jobId).state() != JobState.SUCCEEDED) {
      return;
    }
    List<double[]> result = client.readResult(jobId);
    for (SinkTable table : tables) {
      List<double[]> rows =
          result.stream()
              .filter(row -> row[0] == tables.indexOf(table))
              .map(row -> Arrays.copyOfRange(row, 1, row.length))
              .toList();
      history.addEvent(
          new TableRead(
              startMicros,
              endMicros,
              table.name(),
              content,
              jobId,
              content == Content.BATCH_RESULTS
                  ? BatchModel.summarizeRows(rows)
                  : StreamModel.sortRows(rows)));
    }
  }
}
