package dev.keelson.master.state;

import dev.keelson.protocol.log.ExpiredRequest;
import dev.keelson.protocol.log.JobRecord;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/** The request ids of the jobs that have recently left the history. Not thread-safe. */
final class ExpiredRequests {
  static final int MAX_COUNT = 100_000;
  static final Duration RETENTION = Duration.ofDays(1);

  private final LinkedHashMap<String, ExpiredRequest> requestsById = new LinkedHashMap<>();

  /** {@code timeMillis} is that of the log record, so all masters drop the same requests. */
  void addJob(JobRecord job, long timeMillis) {
    addRequest(
        ExpiredRequest.newBuilder()
            .setRequestId(job.getSubmission().getRequestId())
            .setJobId(job.getJobId())
            .setOutcome(job.getOutcome())
            .setExpiryTimeMillis(timeMillis)
            .build());
    while (requestsById.size() > MAX_COUNT
        || requestsById.firstEntry().getValue().getExpiryTimeMillis()
            < timeMillis - RETENTION.toMillis()) {
      requestsById.pollFirstEntry();
    }
  }

  Optional<ExpiredRequest> findRequest(String requestId) {
    return Optional.ofNullable(requestsById.get(requestId));
  }

  Collection<ExpiredRequest> getRequests() {
    return requestsById.values();
  }

  void restoreRequests(List<ExpiredRequest> requests) {
    requestsById.clear();
    requests.forEach(this::addRequest);
  }

  private void addRequest(ExpiredRequest request) {
    requestsById.putLast(request.getRequestId(), request);
  }
}
