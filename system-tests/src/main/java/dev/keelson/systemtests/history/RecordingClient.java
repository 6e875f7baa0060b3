package dev.keelson.systemtests.history;

import com.google.common.base.Preconditions;
import dev.keelson.api.client.ClientException;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.ResultPage;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.systemtests.history.Event.EndRequest;
import dev.keelson.systemtests.history.Event.ExpectedError;
import dev.keelson.systemtests.history.Event.Outcome;
import dev.keelson.systemtests.history.Event.StatusRead;
import dev.keelson.systemtests.history.Event.Submission;
import dev.keelson.systemtests.nemesis.Retries;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends requests to the masters and records them with their responses. Thread-safe. */
final class RecordingClient {

  private static final Duration POLL_DURATION = Duration.ofMillis(300);

  private final History history;
  private final KeelsonClient client;

  RecordingClient(History history, KeelsonClient client) {
    this.history = history;
    this.client = client;
  }

  Submission trySubmit(SubmitJobRequest request, long batchNumber) {
    long startMicros = history.getTimeMicros();
    Outcome outcome = Outcome.ACKNOWLEDGED;
    String detail;
    try {
      detail = client.submitJob(request);
    } catch (ClientException e) {
      detail = e.getCode() + ": " + e.getMessage();
      outcome =
          switch (e.getKind()) {
            case NO_QUORUM -> Outcome.REFUSED;
            case INVALID_REQUEST -> Outcome.INVALID;
            case OUTCOME_UNKNOWN -> Outcome.UNKNOWN;
            case FAILED ->
                e.getCode().equals("SERVER_UNREACHABLE") ? Outcome.REFUSED : Outcome.UNKNOWN;
          };
    }
    Submission submission =
        new Submission(
            startMicros,
            history.getTimeMicros(),
            request.requestId(),
            batchNumber,
            outcome,
            detail);
    history.addEvent(submission);
    return submission;
  }

  /** Repeats the submission until it is acknowledged, and returns the job id. */
  String submitJob(SubmitJobRequest request, long batchNumber) throws InterruptedException {
    return Retries.retryUntilPresent(
        "the acknowledgement of request " + request.requestId(),
        () -> {
          Submission submission = trySubmit(request, batchNumber);
          if (submission.outcome() == Outcome.INVALID) {
            throw new IllegalStateException(submission.detail());
          }
          return Optional.of(submission.detail())
              .filter(_ -> submission.outcome() == Outcome.ACKNOWLEDGED);
        });
  }

  /** Repeats a cancellation or a stop until a master answers it. */
  void endJob(String jobId, JobState state) throws InterruptedException {
    history.addEvent(new EndRequest(history.getTimeMicros(), jobId, state));
    Retries.retryUntilPresent(
        "the response to ending job " + jobId,
        () ->
            requestStatus(jobId, state == JobState.STOPPED ? client::stopJob : client::cancelJob));
  }

  /**
   * Sends one resolution, which has an effect only on a {@code COMMITTING} job and with the node
   * token.
   */
  void tryResolveJob(String jobId) {
    history.addEvent(new EndRequest(history.getTimeMicros(), jobId, JobState.ABANDONED));
    try {
      client.resolveJob(jobId);
    } catch (ClientException _) {
      // The job's status shows whether the request has taken effect.
    }
  }

  /** Polls the job, without recording each response, until its status meets {@code condition}. */
  JobStatus waitForStatus(String jobId, String description, Predicate<JobStatus> condition)
      throws InterruptedException {
    return Retries.retryUntilPresent(
        description + " of job " + jobId,
        () -> Retries.tryRequest(() -> client.getJob(jobId)).filter(condition));
  }

  void expectError(String jobId, ErrorCode code) {
    history.addEvent(new ExpectedError(history.getTimeMicros(), jobId, code));
  }

  /** Returns the job's terminal read, whose state is null if the job does not exist. */
  StatusRead waitForEnd(String jobId) throws InterruptedException {
    return Retries.retryUntilPresent(
        "the end of job " + jobId,
        () -> pollJob(jobId).filter(read -> read.state() == null || read.state().isTerminal()));
  }

  Optional<StatusRead> pollJob(String jobId) {
    return requestStatus(jobId, id -> client.pollJob(id, POLL_DURATION));
  }

  List<double[]> readResult(String jobId) throws InterruptedException {
    return Retries.retryRequest(
        "the result of job " + jobId,
        () -> {
          List<double[]> rows = new ArrayList<>();
          client.readResult(jobId, page -> page.rows().forEach(row -> rows.add(parseRow(row))));
          return rows;
        });
  }

  /** Returns all rows of {@code query} as one page. */
  ResultPage runQuery(String query) throws InterruptedException {
    String jobId = submitJob(SubmitJobRequest.forScript(query), Submission.QUERY);
    StatusRead end = waitForEnd(jobId);
    Preconditions.checkState(end.state() == JobState.SUCCEEDED, "%s ended with %s", query, end);
    return Retries.retryRequest(
        "the result of job " + jobId,
        () -> {
          List<ResultPage> pages = new ArrayList<>();
          client.readResult(jobId, pages::add);
          return new ResultPage(
              pages.getFirst().columns(),
              pages.stream().flatMap(page -> page.rows().stream()).toList(),
              null);
        });
  }

  private static double[] parseRow(List<? extends @Nullable String> row) {
    return row.stream().map(String::valueOf).mapToDouble(Double::parseDouble).toArray();
  }

  private Optional<StatusRead> requestStatus(String jobId, Function<String, JobStatus> request) {
    long startMicros = history.getTimeMicros();
    JobState state = null;
    String error;
    try {
      JobStatus status = request.apply(jobId);
      state = status.state();
      error =
          status.error() == null
              ? String.join("; ", status.waitCauses())
              : status.error().code() + ": " + status.error().message();
    } catch (ClientException e) {
      if (e.getKind() != ClientException.Kind.INVALID_REQUEST) {
        return Optional.empty();
      }
      error = e.getMessage();
    }
    StatusRead read =
        new StatusRead(startMicros, history.getTimeMicros(), jobId, state, String.valueOf(error));
    history.addEvent(read);
    return Optional.of(read);
  }
}
