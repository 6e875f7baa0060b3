package dev.keelson.master.commit;

import com.google.common.collect.Iterables;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.master.commit.QueuedOperation.Ended;
import dev.keelson.master.commit.QueuedOperation.Running;
import dev.keelson.master.commit.QueuedOperation.Waiting;
import dev.keelson.master.commit.SinkOperation.Call;
import dev.keelson.master.commit.SinkOperation.Publication;
import dev.keelson.master.commit.SinkOperation.Verification;
import dev.keelson.master.state.DecisionLog;
import dev.keelson.master.state.JobRecords;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.control.PublishResponse;
import dev.keelson.protocol.control.WorkerState;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.plan.Failure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Has publishers on workers verify and publish the commits of all jobs, and decides batch commits.
 *
 * <p>This is a state machine without a thread, a lock or a clock. Its caller passes in events,
 * calls {@link #advanceTime} after each group of them and periodically, and performs the commands
 * that it returns.
 *
 * <p>Invariant: the operations on a table run one at a time, in the order of the queue, and a batch
 * job keeps its position from its successful verification until its publication is in the log. No
 * commit of this cluster can therefore invalidate a verification.
 */
public final class CommitCoordinator {
  /**
   * How long a stream job that has ended or is stopping retries its publications. A running attempt
   * gets twice as long, because its commit could otherwise appear after the job has finished.
   */
  public static final long FINAL_PUBLICATION_TIMEOUT_MILLIS = 15_000;

  private final List<CommitCommand> commands = new ArrayList<>();
  private final PublisherPool pool = new PublisherPool(commands::add);
  private final List<QueuedOperation> queue = new ArrayList<>();
  // A job keeps its publisher, and with it the connections to its sinks, between operations.
  private final Map<String, PublisherAssignment> idlePublishersByJobId = new LinkedHashMap<>();
  private final Map<String, Long> endMillisByStreamJobId = new HashMap<>();

  /** Creates a coordinator that continues the pending commits of {@code jobs} in log order. */
  public CommitCoordinator(List<JobRecord> jobs, long nowMillis) {
    jobs.stream()
        .flatMap(
            job ->
                job.getPendingCommitsList().stream()
                    .map(
                        commit ->
                            new Publication(job.getJobId(), job.getSubmission(), commit, true)))
        .sorted(Comparator.comparingLong(publication -> publication.commit().getOrder()))
        .forEach(this::addOperation);
    jobs.forEach(job -> updateJob(job, nowMillis));
  }

  /** Queues a call, or the verification of a live batch job whose tasks have finished. */
  public void addOperation(SinkOperation operation) {
    queue.add(new QueuedOperation(operation));
  }

  /** Handles a change of the job in the log. */
  public void updateJob(JobRecord job, long nowMillis) {
    String jobId = job.getJobId();
    Set<Long> pendingIds =
        job.getPendingCommitsList().stream()
            .map(Commit::getCheckpointId)
            .collect(Collectors.toSet());
    Set<Long> queuedIds = new HashSet<>();
    for (QueuedOperation queued : listCommitOperations(jobId)) {
      if (queued.operation instanceof Publication publication
          && pendingIds.contains(publication.commit().getCheckpointId())) {
        queuedIds.add(publication.commit().getCheckpointId());
      } else if (queued.operation instanceof Publication || JobRecords.isFinished(job)) {
        removeOperation(queued);
      }
    }
    job.getPendingCommitsList().stream()
        .filter(commit -> !queuedIds.contains(commit.getCheckpointId()))
        .forEach(
            commit -> addPublication(new Publication(jobId, job.getSubmission(), commit, false)));
    if (JobRecords.isFinished(job)) {
      endMillisByStreamJobId.remove(jobId);
      Optional.ofNullable(idlePublishersByJobId.remove(jobId)).ifPresent(pool::closePublisher);
    } else if (JobRecords.isStream(job) && (!JobRecords.isLive(job) || job.getIsStopRequested())) {
      endMillisByStreamJobId.putIfAbsent(jobId, nowMillis);
    }
  }

  /** A batch job's publication takes the position of its verification. */
  private void addPublication(Publication publication) {
    int index =
        Iterables.indexOf(
            queue,
            queued ->
                queued.operation instanceof Verification && queued.isCommitOf(publication.jobId()));
    if (index < 0) {
      addOperation(publication);
    } else {
      queue.set(index, new QueuedOperation(publication));
    }
  }

  private void removeOperation(QueuedOperation queued) {
    endOperation(queued);
    queue.remove(queued);
    String jobId = queued.operation.jobId();
    if (listCommitOperations(jobId).stream()
        .noneMatch(other -> other.operation instanceof Publication next && next.isInherited())) {
      commands.add(new CommitCommand.UnblockReads(jobId));
    }
  }

  private void endOperation(QueuedOperation queued) {
    if (queued.getState() instanceof Running running) {
      pool.abandonPublisher(running.publisher());
    }
    queued.markEnded();
  }

  private List<QueuedOperation> listCommitOperations(String jobId) {
    return queue.stream().filter(queued -> queued.isCommitOf(jobId)).toList();
  }

  /** Handles the first message of a control connection. The worker has closed its publishers. */
  public void handleRegistration(String workerId) {
    pool.registerWorker(workerId);
  }

  public void handleDisconnection(String workerId) {
    pool.removeWorker(workerId);
  }

  public void handleWorkerState(String workerId, WorkerState state) {
    if (state == WorkerState.LOST) {
      pool.removeWorker(workerId);
    } else {
      pool.setWorkerAlive(workerId, state == WorkerState.ALIVE);
    }
  }

  public void setWorkerDraining(String workerId, boolean isDraining) {
    pool.setWorkerDraining(workerId, isDraining);
  }

  /** Sets the workers that run stream tasks. */
  public void setStreamWorkers(Set<String> workerIds) {
    pool.setStreamWorkers(workerIds);
  }

  /** Returns whether the operation that was last started on {@code publisher} is still needed. */
  public boolean isAwaitingResponse(PublisherAssignment publisher) {
    return queue.stream()
        .anyMatch(
            queued ->
                queued.getState() instanceof Running running
                    && running.publisher().equals(publisher));
  }

  /** Ignores the response of a publisher that has been replaced. */
  public void handleResponse(PublishResponse response, long nowMillis) {
    for (QueuedOperation queued : List.copyOf(queue)) {
      if (queued.getState() instanceof Running(PublisherAssignment publisher, _)
          && publisher.publisherId() == response.getPublisherId()) {
        if (response.hasFailure()) {
          handleFailure(queued, publisher, response, nowMillis);
        } else {
          handleSuccess(queued, publisher, response, nowMillis);
        }
      }
    }
  }

  private void handleSuccess(
      QueuedOperation queued,
      PublisherAssignment publisher,
      PublishResponse response,
      long nowMillis) {
    queued.markEnded();
    String jobId = queued.operation.jobId();
    LogRecord.Builder record = LogRecord.newBuilder().setJobId(jobId);
    response
        .getWarningsList()
        .forEach(warning -> appendRecord(DecisionLog.createWarning(jobId, warning)));
    switch (queued.operation) {
      case Call call -> {
        if (call.request().getOperation() == PublishRequest.Operation.VERIFY
            && !call.submission().getIsStream()) {
          pool.retainPublisher(jobId, publisher, nowMillis);
        } else {
          pool.closePublisher(publisher);
        }
        commands.add(new CommitCommand.CompleteCall(call.callId(), Optional.of(response)));
      }
      case Verification verification -> {
        idlePublishersByJobId.put(jobId, publisher);
        appendRecord(record.setCommitDecision(verification.decision()));
      }
      case Publication publication -> {
        idlePublishersByJobId.put(jobId, publisher);
        long checkpointId = publication.commit().getCheckpointId();
        commands.add(new CommitCommand.ReportPublication(jobId, checkpointId));
        appendRecord(
            record
                .setPublishedCheckpointId(checkpointId)
                .setRejectedRowCount(response.getRejectedRowCount()));
      }
    }
  }

  private void handleFailure(
      QueuedOperation queued,
      PublisherAssignment publisher,
      PublishResponse response,
      long nowMillis) {
    if (FailureCodec.getErrorCode(response.getFailure()) == ErrorCode.STALE_EPOCH
        && pool.isOutdated(publisher)) {
      // A later publisher of another job has written the same table.
      pool.closePublisher(publisher);
      queued.scheduleRetry(nowMillis);
      return;
    }
    pool.avoidWorker(publisher, nowMillis);
    if (queued.operation instanceof Publication) {
      pool.abandonPublisher(publisher);
    } else {
      pool.closePublisher(publisher);
    }
    if (!queued.failures.recordFailure(queued.operation, response, nowMillis)) {
      failOperation(queued, response);
      return;
    }
    queued.scheduleRetry(nowMillis + queued.failures.getRetryDelayMillis());
    if (queued.operation instanceof Verification) {
      // The retry verifies every table again. Keeping the position would let the outage of one
      // sink block other jobs' commits to the remaining ones.
      queue.remove(queued);
      queue.add(queued);
    }
    String cause = queued.setFailureCause(response);
    if (queued.failures.isFirstFailure() && !queued.isCall()) {
      appendRecord(DecisionLog.createWarning(queued.operation.jobId(), cause));
    }
  }

  private void failOperation(QueuedOperation queued, PublishResponse response) {
    queued.markEnded();
    if (queued.operation instanceof Call call) {
      commands.add(new CommitCommand.CompleteCall(call.callId(), Optional.of(response)));
    } else {
      appendRecord(CommitRecords.createFailure(queued, response));
    }
  }

  /**
   * Replaces publishers, starts operations, and returns the commands since the previous call.
   *
   * @param tryBlockReads keeps submissions from reading the tables of the job with the given id, or
   *     returns false because one is reading them now
   */
  public List<CommitCommand> advanceTime(long nowMillis, Predicate<String> tryBlockReads) {
    pool.expirePublishers(nowMillis);
    replaceIdlePublishers();
    Map<String, String> firstJobIdsByTable = new HashMap<>();
    for (QueuedOperation queued : queue) {
      if (queued.getState() instanceof Running running
          && pool.needsReplacement(running.publisher())) {
        replacePublisher(queued, running.publisher(), nowMillis);
      } else if (queued.getState() instanceof Running running
          && queued.operation instanceof Call call
          && nowMillis >= call.deadlineMillis()
          && !pool.isAlive(running.publisher())) {
        // No worker is alive, so the retry ends the call instead of waiting until this one is lost.
        pool.abandonPublisher(running.publisher());
        queued.scheduleRetry(nowMillis);
      }
      List<String> tables =
          queued.isCall()
              ? List.of()
              : JobRecords.listTableIdentities(queued.operation.submission());
      Optional<String> earlierJobId =
          tables.stream().map(firstJobIdsByTable::get).filter(Objects::nonNull).findFirst();
      tables.forEach(table -> firstJobIdsByTable.putIfAbsent(table, queued.operation.jobId()));
      // A pending UnblockReads would undo the blocking of reads for the job's next publication.
      if (earlierJobId.filter(queued.operation.jobId()::equals).isPresent()
          || commands.contains(new CommitCommand.UnblockReads(queued.operation.jobId()))) {
        continue;
      }
      if (queued.getState() instanceof Waiting waiting && nowMillis >= waiting.retryMillis()) {
        if (earlierJobId.isPresent()) {
          queued.markBlocked(
              "Job %s has an earlier commit to the same table".formatted(earlierJobId.get()));
        } else if (queued.operation instanceof Publication
            && !tryBlockReads.test(queued.operation.jobId())) {
          queued.markBlocked("Another job is pinning one of the tables as its input");
        } else {
          startOperation(queued, nowMillis);
        }
      }
      enforceFinalPublicationTimeout(queued, nowMillis);
    }
    queue.removeIf(queued -> queued.isCall() && queued.getState() instanceof Ended);

    List<CommitCommand> result = List.copyOf(commands);
    commands.clear();
    return result;
  }

  /** An idle publisher may be compacting a table, so its successor must fence it too. */
  private void replaceIdlePublishers() {
    List<PublisherAssignment> replaced =
        idlePublishersByJobId.values().stream().filter(pool::needsReplacement).toList();
    idlePublishersByJobId.values().removeAll(replaced);
    replaced.forEach(pool::abandonPublisher);
  }

  private void replacePublisher(
      QueuedOperation queued, PublisherAssignment publisher, long nowMillis) {
    boolean isRepeated = !pool.isLost(publisher) || queued.failures.recordLostPublisher();
    pool.abandonPublisher(publisher);
    if (!queued.isCall()) {
      appendRecord(
          DecisionLog.createWarning(
              queued.operation.jobId(),
              "Worker %s became unavailable during a commit, so its publisher is replaced"
                  .formatted(publisher.workerId())));
    }
    if (isRepeated) {
      queued.scheduleRetry(nowMillis);
    } else {
      Failure failure =
          FailureCodec.createFailure(
              ErrorCode.WORKER_CRASHED,
              "Every worker that started the commit has disconnected, most recently "
                  + publisher.workerId());
      failOperation(queued, PublishResponse.newBuilder().setFailure(failure).build());
    }
  }

  private void startOperation(QueuedOperation queued, long nowMillis) {
    SinkOperation operation = queued.operation;
    Optional<PublisherAssignment> publisher =
        queued.isCall()
            ? pool.startPublisher(false, nowMillis)
            : Optional.ofNullable(idlePublishersByJobId.remove(operation.jobId()))
                .or(() -> pool.takeRetainedPublisher(operation.jobId()))
                .or(() -> pool.startPublisher(operation.submission().getIsStream(), nowMillis));
    if (publisher.isPresent()) {
      queued.markRunning(publisher.get(), nowMillis);
      commands.add(new CommitCommand.StartOperation(publisher.get(), operation));
    } else if (operation instanceof Call call && nowMillis >= call.deadlineMillis()) {
      queued.markEnded();
      commands.add(new CommitCommand.CompleteCall(call.callId(), Optional.empty()));
    } else {
      queued.markBlocked("The commit is waiting for a worker");
    }
  }

  private void enforceFinalPublicationTimeout(QueuedOperation queued, long nowMillis) {
    String jobId = queued.operation.jobId();
    Long endMillis = endMillisByStreamJobId.get(jobId);
    long timeoutMillis =
        FINAL_PUBLICATION_TIMEOUT_MILLIS * (queued.getState() instanceof Running ? 2 : 1);
    if (endMillis == null || queued.isCall() || nowMillis - endMillis < timeoutMillis) {
      return;
    }
    // A publication without a wait cause has just started, after a slow last checkpoint.
    queued
        .findWaitCause(nowMillis)
        .ifPresent(
            cause -> {
              listCommitOperations(jobId).forEach(this::endOperation);
              appendRecord(
                  CommitRecords.createStreamEnd(
                      jobId,
                      JobOutcome.STOPPED,
                      FailureCodec.createFailure(
                          ErrorCode.SERVICE_UNAVAILABLE,
                          "The job ended while its commit was waiting (%s)".formatted(cause))));
            });
  }

  private void appendRecord(LogRecord.Builder record) {
    commands.add(new CommitCommand.AppendRecord(record.build()));
  }

  /** Returns whether an operation waits for something that causes no event. */
  public boolean hasWaitingOperations() {
    return queue.stream().anyMatch(queued -> queued.getState() instanceof Waiting);
  }

  /** Returns why the commits of jobs are not advancing, by job id. */
  public Map<String, String> getWaitCauses(long nowMillis) {
    Map<String, String> causes = new HashMap<>();
    for (QueuedOperation queued : queue) {
      if (!queued.isCall()) {
        queued
            .findWaitCause(nowMillis)
            .ifPresent(cause -> causes.putIfAbsent(queued.operation.jobId(), cause));
      }
    }
    return causes;
  }
}
