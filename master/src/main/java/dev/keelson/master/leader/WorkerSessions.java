package dev.keelson.master.leader;

import dev.keelson.master.membership.Exclusion;
import dev.keelson.master.membership.WorkerStatus;
import dev.keelson.protocol.control.BatchCommand;
import dev.keelson.protocol.control.DirectoryUpdate;
import dev.keelson.protocol.control.JobRetention;
import dev.keelson.protocol.control.MasterMessage;
import dev.keelson.protocol.control.StageKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The control connection of each worker's latest registration. Only the event loop accesses it,
 * except as noted.
 *
 * <p>Invariant: a worker gets a directory change before any later message, which may refer to it.
 * Otherwise changes are batched, so that N registrations do not cost N x N messages.
 */
final class WorkerSessions {
  private static final int MAX_DIRECTORY_MESSAGES_PER_SECOND = 1000;
  private static final long RELEASE_INTERVAL_MILLIS = 50;

  /** One registration. */
  static final class Session {
    final int workerIndex;
    final WorkerChannel connection;
    private int sentChangeCount;

    private Session(int workerIndex, WorkerChannel connection, int sentChangeCount) {
      this.workerIndex = workerIndex;
      this.connection = connection;
      this.sentChangeCount = sentChangeCount;
    }
  }

  private final long epoch;

  private final Map<String, Session> sessionsByWorkerId = new ConcurrentHashMap<>();
  private final Map<Integer, Session> sessionsByIndex = new HashMap<>();
  private final List<DirectoryUpdate.Entry> directoryChanges = new ArrayList<>();
  // The workers that got a stage or a subscription of each batch job that started in this epoch.
  private final Map<String, BitSet> workerIndexesByJobId = new HashMap<>();
  private final Map<Integer, List<String>> endedQueryIdsByWorkerIndex = new HashMap<>();
  private long nextReleaseMillis;
  private long nextBroadcastMillis;
  private long suspectTimeoutMillis;
  private boolean hasTimeoutChanged;

  WorkerSessions(long epoch, long suspectTimeoutMillis) {
    this.suspectTimeoutMillis = suspectTimeoutMillis;
    this.epoch = epoch;
  }

  /** Replaces the worker's session, and sends it {@code statuses}, the whole directory. */
  void openSession(WorkerStatus status, WorkerChannel connection, List<WorkerStatus> statuses) {
    closeSession(status.getWorkerId());
    Session session = new Session(status.index(), connection, directoryChanges.size());
    sendDirectory(session, statuses.stream().map(WorkerSessions::createEntry).toList());
    sessionsByWorkerId.put(status.getWorkerId(), session);
    sessionsByIndex.put(status.index(), session);
  }

  /** The worker closes {@code connection}, because closing it here could drop the message. */
  void sendRefusal(WorkerChannel connection, String cause) {
    connection.send(MasterMessage.newBuilder().setEpoch(epoch).setRefusal(cause).build());
  }

  void closeSession(String workerId) {
    Session session = sessionsByWorkerId.remove(workerId);
    if (session != null) {
      sessionsByIndex.remove(session.workerIndex);
      session.connection.close();
    }
  }

  /** Returns the session on {@code connection}, unless a later registration has replaced it. */
  @Nullable Session findSession(WorkerChannel connection) {
    Session session = sessionsByWorkerId.get(connection.getPeerId());
    return session != null && session.connection.equals(connection) ? session : null;
  }

  void addDirectoryChange(WorkerStatus status) {
    directoryChanges.add(createEntry(status));
  }

  /** Adds no change if the workers would not see a difference. */
  void addDirectoryChange(WorkerStatus previous, WorkerStatus current) {
    if (!createEntry(previous).equals(createEntry(current))) {
      addDirectoryChange(current);
    }
  }

  private static DirectoryUpdate.Entry createEntry(WorkerStatus status) {
    return DirectoryUpdate.Entry.newBuilder()
        .setWorkerIndex(status.index())
        .setWorker(status.descriptor())
        .setState(status.getState())
        .setIsExcluded(status.isExcluded())
        .setServesNoOutputs(status.getOutputAccess() == Exclusion.OutputAccess.NONE)
        .build();
  }

  void setSuspectTimeout(long timeoutMillis) {
    hasTimeoutChanged |= timeoutMillis != suspectTimeoutMillis;
    suspectTimeoutMillis = timeoutMillis;
  }

  /** Sends {@code message}, which needs no directory, if the worker has a session. Thread-safe. */
  void sendWithoutDirectory(String workerId, MasterMessage.Builder message) {
    Session session = sessionsByWorkerId.get(workerId);
    if (session != null) {
      session.connection.send(message.setEpoch(epoch).build());
    }
  }

  private void sendMessage(@Nullable Session session, MasterMessage.Builder message) {
    if (session != null) {
      sendDirectoryChanges(session);
      session.connection.send(message.setEpoch(epoch).build());
    }
  }

  /** Spares the other workers the message at the end of a job, which matters for small jobs. */
  void trackBatchJob(String jobId) {
    workerIndexesByJobId.put(jobId, new BitSet());
  }

  void sendBatchCommand(int workerIndex, BatchCommand command) {
    command.getStagesList().forEach(stage -> trackWorker(stage.getStage(), workerIndex));
    command.getSubscriptionsList().forEach(owned -> trackWorker(owned.getStage(), workerIndex));
    sendMessage(
        sessionsByIndex.get(workerIndex), MasterMessage.newBuilder().setBatchCommand(command));
  }

  private void trackWorker(StageKey stage, int workerIndex) {
    BitSet workerIndexes = workerIndexesByJobId.get(stage.getJobId());
    if (workerIndexes != null) {
      workerIndexes.set(workerIndex);
    }
  }

  /** Tells each worker that may know the job to stop its tasks and delete its local data. */
  void releaseJob(String jobId) {
    untrackJob(jobId).forEach(index -> sendEndedJobs(index, List.of(jobId)));
  }

  /**
   * Like {@link #releaseJob}, in one message with the other queries that end at about that time.
   */
  void releaseQuery(String jobId) {
    untrackJob(jobId)
        .forEach(
            index ->
                endedQueryIdsByWorkerIndex
                    .computeIfAbsent(index, _ -> new ArrayList<>())
                    .add(jobId));
  }

  /** Tells all workers to stop the batch tasks of a stream job and delete their data. */
  void releaseBackfill(String jobId) {
    sessionsByIndex.keySet().forEach(index -> sendEndedBackfills(index, List.of(jobId)));
  }

  void sendEndedBackfills(int workerIndex, List<String> jobIds) {
    sendMessage(
        sessionsByIndex.get(workerIndex),
        MasterMessage.newBuilder()
            .setJobRetention(JobRetention.newBuilder().addAllEndedBackfillJobIds(jobIds)));
  }

  /** Returns the indexes of the workers that may know the job. */
  private IntStream untrackJob(String jobId) {
    BitSet workerIndexes = workerIndexesByJobId.remove(jobId);
    return workerIndexes == null
        ? sessionsByIndex.keySet().stream().mapToInt(Integer::intValue)
        : workerIndexes.stream();
  }

  void sendEndedQueries(long nowMillis) {
    if (nowMillis >= nextReleaseMillis && !endedQueryIdsByWorkerIndex.isEmpty()) {
      nextReleaseMillis = nowMillis + RELEASE_INTERVAL_MILLIS;
      endedQueryIdsByWorkerIndex.forEach(this::sendEndedJobs);
      endedQueryIdsByWorkerIndex.clear();
    }
  }

  void sendEndedJobs(int workerIndex, List<String> jobIds) {
    sendMessage(
        sessionsByIndex.get(workerIndex),
        MasterMessage.newBuilder()
            .setJobRetention(JobRetention.newBuilder().addAllEndedJobIds(jobIds)));
  }

  void broadcastDirectoryChanges(long nowMillis) {
    if ((directoryChanges.isEmpty() && !hasTimeoutChanged) || nowMillis < nextBroadcastMillis) {
      return;
    }
    nextBroadcastMillis =
        nowMillis + 1000L * sessionsByIndex.size() / MAX_DIRECTORY_MESSAGES_PER_SECOND;
    for (Session session : sessionsByIndex.values()) {
      if (hasTimeoutChanged && session.sentChangeCount == directoryChanges.size()) {
        sendDirectory(session, List.of());
      }
      sendDirectoryChanges(session);
      session.sentChangeCount = 0;
    }
    hasTimeoutChanged = false;
    directoryChanges.clear();
  }

  private void sendDirectoryChanges(Session session) {
    if (session.sentChangeCount < directoryChanges.size()) {
      sendDirectory(
          session, directoryChanges.subList(session.sentChangeCount, directoryChanges.size()));
      session.sentChangeCount = directoryChanges.size();
    }
  }

  private void sendDirectory(Session session, List<DirectoryUpdate.Entry> entries) {
    session.connection.send(
        MasterMessage.newBuilder()
            .setEpoch(epoch)
            .setDirectoryUpdate(
                DirectoryUpdate.newBuilder()
                    .addAllEntries(entries)
                    .setSuspectTimeoutMillis(suspectTimeoutMillis))
            .build());
  }
}
