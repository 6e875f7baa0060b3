package dev.keelson.systemtests.history;

import dev.keelson.api.client.JobState;
import dev.keelson.systemtests.history.Event.EndRequest;
import dev.keelson.systemtests.history.Event.ExpectedError;
import dev.keelson.systemtests.history.Event.Outcome;
import dev.keelson.systemtests.history.Event.StatusRead;
import dev.keelson.systemtests.history.Event.Submission;
import dev.keelson.systemtests.history.Violation.Promise;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/** Checks what clients were told about submissions and job states. */
final class JobChecker {
  private final History history;
  private final Map<String, List<StatusRead>> readsByJobId;

  JobChecker(History history) {
    this.history = history;
    readsByJobId =
        history.listEvents(StatusRead.class).stream()
            .collect(Collectors.groupingBy(StatusRead::jobId));
  }

  List<StatusRead> listReads(String jobId) {
    return readsByJobId.getOrDefault(jobId, List.of());
  }

  Optional<StatusRead> findFirstTerminalRead(String jobId) {
    return listReads(jobId).stream()
        .filter(read -> read.state() != null && read.state().isTerminal())
        .min(Comparator.comparingLong(StatusRead::endMicros));
  }

  List<Violation> findViolations() {
    List<Violation> violations = new ArrayList<>();
    Map<String, String> jobIdsByRequestId = new HashMap<>();
    Map<String, String> requestIdsByJobId = new HashMap<>();
    for (Submission submission : history.listEvents(Submission.class)) {
      if (submission.batchNumber() == Submission.CONFLICT) {
        if (submission.outcome() == Outcome.ACKNOWLEDGED) {
          violations.add(
              Violation.create(
                  Promise.EXACTLY_ONCE, "%s writes the sinks of another job", submission));
        }
      } else if (submission.outcome() == Outcome.INVALID) {
        violations.add(Violation.create(Promise.COMPLETION, "%s is a valid request", submission));
      } else if (submission.outcome() == Outcome.ACKNOWLEDGED) {
        String jobId = submission.detail();
        String firstJobId = jobIdsByRequestId.computeIfAbsent(submission.requestId(), _ -> jobId);
        String firstRequestId = requestIdsByJobId.putIfAbsent(jobId, submission.requestId());
        if (firstRequestId == null) {
          checkJob(submission, violations);
        }
        if (!firstJobId.equals(jobId)
            || (firstRequestId != null && !firstRequestId.equals(submission.requestId()))) {
          violations.add(
              Violation.create(
                  Promise.DURABLE_SUBMISSION,
                  "%s conflicts with job %s or request %s",
                  submission,
                  firstJobId,
                  firstRequestId));
        }
      }
    }
    return violations;
  }

  private void checkJob(Submission submission, List<Violation> violations) {
    String jobId = submission.detail();
    listReads(jobId).stream()
        .filter(read -> read.state() == null)
        .findFirst()
        .ifPresent(
            read ->
                violations.add(
                    Violation.create(
                        Promise.DURABLE_SUBMISSION, "%s follows %s", read, submission)));
    StatusRead terminal = findFirstTerminalRead(jobId).orElse(null);
    if (terminal == null) {
      violations.add(Violation.create(Promise.COMPLETION, "Job %s did not end", jobId));
      return;
    }
    if (terminal.state() != JobState.SUCCEEDED
        && !isRequested(terminal)
        && !isExpectedFailure(terminal)) {
      violations.add(Violation.create(Promise.COMPLETION, "No client requested %s", terminal));
    }
    listReads(jobId).stream()
        .filter(read -> read.state() != null && contradicts(read, terminal, submission))
        .findFirst()
        .ifPresent(
            read ->
                violations.add(
                    Violation.create(Promise.ATOMIC_OUTPUT, "%s contradicts %s", read, terminal)));
  }

  private boolean contradicts(StatusRead read, StatusRead terminal, Submission submission) {
    JobState state = Objects.requireNonNull(read.state());
    if (state.isTerminal() || read.startMicros() > terminal.endMicros()) {
      return state != terminal.state();
    }
    return state == JobState.COMMITTING
        && submission.isBatchJob()
        && terminal.state() != JobState.ABANDONED
        && terminal.state() != JobState.SUCCEEDED
        && !isExpectedFailure(terminal);
  }

  private boolean isExpectedFailure(StatusRead terminal) {
    return terminal.state() == JobState.FAILED
        && history.listEvents(ExpectedError.class).stream()
            .anyMatch(
                error ->
                    error.jobId().equals(terminal.jobId())
                        && terminal.hasErrorCode(error.code())
                        && error.startMicros() <= terminal.endMicros());
  }

  private boolean isRequested(StatusRead terminal) {
    return history.listEvents(EndRequest.class).stream()
        .anyMatch(
            request ->
                request.jobId().equals(terminal.jobId())
                    && request.state() == terminal.state()
                    && request.startMicros() <= terminal.endMicros());
  }
}
