package dev.keelson.master.state;

import com.google.common.collect.EvictingQueue;
import dev.keelson.protocol.log.ExpiredRequest;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LargePlanning;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.StateSnapshot;
import java.util.List;
import java.util.Optional;
import java.util.Queue;

/**
 * What the log knows about the request ids that have no job in the {@link JobStore}. Thread-safe.
 */
public final class RequestStore implements StateComponent {
  private static final int MAX_LARGE_PLANNING_COUNT = 100;

  private final Queue<LargePlanning> largePlannings =
      EvictingQueue.create(MAX_LARGE_PLANNING_COUNT);
  private final ExpiredRequests expiredRequests = new ExpiredRequests();

  public synchronized Optional<ExpiredRequest> findExpiredRequest(String requestId) {
    return expiredRequests.findRequest(requestId);
  }

  public synchronized List<LargePlanning> listLargePlannings() {
    return List.copyOf(largePlannings);
  }

  synchronized void addExpiredJob(JobRecord job, long timeMillis) {
    expiredRequests.addJob(job, timeMillis);
  }

  @Override
  public synchronized void applyRecord(LogRecord record) {
    if (record.hasLargePlanning()) {
      largePlannings.add(record.getLargePlanning());
    }
  }

  @Override
  public synchronized void writeSnapshot(StateSnapshot.Builder snapshot) {
    snapshot
        .addAllExpiredRequests(expiredRequests.getRequests())
        .addAllLargePlannings(largePlannings);
  }

  @Override
  public synchronized void restoreSnapshot(StateSnapshot snapshot) {
    largePlannings.clear();
    largePlannings.addAll(snapshot.getLargePlanningsList());
    expiredRequests.restoreRequests(snapshot.getExpiredRequestsList());
  }
}
