package dev.keelson.master.state;

import com.google.common.base.Strings;
import com.google.common.collect.EvictingQueue;
import dev.keelson.protocol.log.ExpiredRequest;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LargePlanning;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.StateSnapshot;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;

/**
 * What the log knows about the request ids that have no job in the {@link JobStore}. Thread-safe.
 *
 * <p>Invariant: the id of a job with sinks is never forgotten. It moves from the job store to this
 * one, and from here to the storage, and each holds it before the previous one drops it.
 */
public final class RequestStore implements StateComponent {
  public static final int MAX_REQUEST_ID_LENGTH = 200;

  /** The generation of a client that sends none. It precedes every refusal of the same id. */
  public static final long UNKNOWN_GENERATION = -1;

  static final int MAX_QUERY_COUNT = 100_000;

  private static final int MAX_LARGE_PLANNING_COUNT = 100;

  private final Queue<LargePlanning> largePlannings =
      EvictingQueue.create(MAX_LARGE_PLANNING_COUNT);
  private final LinkedHashMap<String, ExpiredRequest> expiredQueriesById = new LinkedHashMap<>();
  private final Map<String, ExpiredRequest> unarchivedRequestsById = new LinkedHashMap<>();
  private final Refusals refusals = new Refusals();
  private ArchivedIdFilter archivedIds = new ArchivedIdFilter(StateSnapshot.getDefaultInstance());

  /** Finds the id of a job that has left the history, unless the id is archived. */
  public synchronized Optional<ExpiredRequest> findExpiredRequest(String requestId) {
    return Optional.ofNullable(unarchivedRequestsById.get(requestId))
        .or(() -> Optional.ofNullable(expiredQueriesById.get(requestId)));
  }

  /** Returns the oldest of the requests that are to move to the storage. */
  public synchronized List<ExpiredRequest> listUnarchivedRequests(int maxCount) {
    return unarchivedRequestsById.values().stream().limit(maxCount).toList();
  }

  /** Returns true for every archived id, and for few others. */
  public synchronized boolean mayBeArchived(String requestId) {
    return archivedIds.mayContainId(requestId);
  }

  /** Returns the number of submissions that the cluster has refused. */
  public synchronized long getGeneration() {
    return refusals.getGeneration();
  }

  /** Returns whether an attempt with {@code generation} may precede a refusal of its request. */
  public synchronized boolean isStale(String requestId, long generation) {
    return refusals.isStale(requestId, generation);
  }

  public synchronized List<LargePlanning> listLargePlannings() {
    return List.copyOf(largePlannings);
  }

  /**
   * Returns the id under which {@code loadKey} outlives its job. It is longer than the id of any
   * client.
   */
  public static String getLoadRequestId(String loadKey) {
    return Strings.padStart("load-key:", MAX_REQUEST_ID_LENGTH, '-') + loadKey;
  }

  public static boolean isLoadRequestId(String requestId) {
    return requestId.startsWith(getLoadRequestId(""));
  }

  /** Returns what remains of {@code job} under its own request id. */
  public static ExpiredRequest createExpiredRequest(JobRecord job) {
    return ExpiredRequest.newBuilder()
        .setRequestId(job.getSubmission().getRequestId())
        .setJobId(job.getJobId())
        .setOutcome(job.getOutcome())
        .setIsQuery(JobRecords.isQuery(job))
        .setUserName(JobRecords.getUserName(job))
        .build();
  }

  synchronized void addExpiredJob(JobRecord job) {
    ExpiredRequest request = createExpiredRequest(job);
    addExpiredRequest(request);
    job.getAliasRequestIdsList()
        .forEach(id -> addExpiredRequest(request.toBuilder().setRequestId(id).build()));
    if (JobRecords.holdsLoadKey(job)) {
      addExpiredRequest(
          request.toBuilder()
              .setRequestId(getLoadRequestId(job.getSubmission().getLoadKey()))
              .build());
    }
  }

  private void addExpiredRequest(ExpiredRequest request) {
    (request.getIsQuery() ? expiredQueriesById : unarchivedRequestsById)
        .put(request.getRequestId(), request);
    if (expiredQueriesById.size() > MAX_QUERY_COUNT) {
      expiredQueriesById.pollFirstEntry();
    }
  }

  @Override
  public synchronized void applyRecord(LogRecord record) {
    switch (record.getKindCase()) {
      case LARGE_PLANNING -> largePlannings.add(record.getLargePlanning());
      case REFUSED_REQUEST_ID -> refusals.addRefusal(record.getRefusedRequestId());
      case ARCHIVED_REQUESTS -> {
        archivedIds.addIds(record.getArchivedRequests());
        record.getArchivedRequests().getRequestIdsList().forEach(unarchivedRequestsById::remove);
      }
      default -> {}
    }
  }

  @Override
  public synchronized void writeSnapshot(StateSnapshot.Builder snapshot) {
    snapshot
        .addAllExpiredRequests(unarchivedRequestsById.values())
        .addAllExpiredRequests(expiredQueriesById.values())
        .setRefusals(refusals.createSnapshot())
        .addAllLargePlannings(largePlannings);
    archivedIds.writeSnapshot(snapshot);
  }

  @Override
  public synchronized void restoreSnapshot(StateSnapshot snapshot) {
    unarchivedRequestsById.clear();
    expiredQueriesById.clear();
    snapshot.getExpiredRequestsList().forEach(this::addExpiredRequest);
    archivedIds = new ArchivedIdFilter(snapshot);
    refusals.restoreSnapshot(snapshot.getRefusals());
    largePlannings.clear();
    largePlannings.addAll(snapshot.getLargePlanningsList());
  }
}
