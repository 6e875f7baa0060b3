package dev.keelson.master.leader;

import dev.keelson.master.state.DecisionLog;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.protocol.control.BatchReport;
import dev.keelson.protocol.control.StreamReport;
import dev.keelson.spi.read.ReaderWarnings;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Logs each distinct warning that a job's tasks report. It gets a report before the scheduler does,
 * so a warning precedes the commit of the rows that it is about. Thread-safe.
 */
final class ReaderWarningLog {
  private final ReplicatedState state;
  private final DecisionLog log;
  private final Map<String, Set<String>> warningsByJobId = new HashMap<>();

  ReaderWarningLog(ReplicatedState state, DecisionLog log) {
    this.state = state;
    this.log = log;
  }

  void logBatchReport(BatchReport report) {
    report.getResultsList().stream()
        .filter(result -> result.getWarningsCount() > 0)
        .forEach(
            result ->
                logWarnings(result.getAttempt().getStage().getJobId(), result.getWarningsList()));
  }

  void logStreamReport(StreamReport report) {
    report.getSnapshotsList().stream()
        .filter(snapshot -> snapshot.getWarningsCount() > 0)
        .forEach(
            snapshot -> logWarnings(report.getExecution().getJobId(), snapshot.getWarningsList()));
  }

  private boolean isJobLive(String jobId) {
    return log.findDeferredJob(jobId).isPresent() || state.getJobs().isJobLive(jobId);
  }

  private synchronized void logWarnings(String jobId, List<String> warnings) {
    warningsByJobId.keySet().removeIf(id -> !isJobLive(id));
    if (!isJobLive(jobId)) {
      return;
    }
    Set<String> loggedWarnings = warningsByJobId.computeIfAbsent(jobId, _ -> new HashSet<>());
    for (String warning : warnings) {
      if (loggedWarnings.size() < ReaderWarnings.MAX_WARNING_COUNT && loggedWarnings.add(warning)) {
        log.startAppend(DecisionLog.createStatusWarning(jobId, warning));
      }
    }
  }
}
