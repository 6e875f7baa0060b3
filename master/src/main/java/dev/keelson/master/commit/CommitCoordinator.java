package dev.keelson.master.commit;

import com.google.common.collect.Iterables;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.master.commit.QueuedOperation.Ended;
import dev.keelson.master.commit.QueuedOperation.Running;
import dev.keelson.master.commit.QueuedOperation.Waiting;
import dev.keelson.master.commit.SinkOperation.Call;
import dev.keelson.master.commit.SinkOperation.Publication;
import dev.keelson.master.commit.SinkOperation.Verification;
import dev.keelson.master.membership.WorkerStatus;
import dev.keelson.master.state.DecisionLog;
import dev.keelson.master.state.JobRecords;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.control.PublishResponse;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.JobEnd;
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
 * <p>Invariant: the operations on overlapping tables run one at a time, and a batch commit holds
 * each table from its last verification until the log shows that table as published. No commit of
 * this cluster can therefore invalidate a verification.
 *
 * <p>Invariant: the coordinator finishes a job without its decided commit only if no write is in
 * doubt and, for a batch job, no table has changed. Any other commit is retried without a limit.
 */
public final class CommitCoordinator {
  /**
   * How long a job that is asked to end retries each publication. A running attempt gets twice as
   * long, and is then withdrawn.
   */
  public static final long FINAL_PUBLICATION_TIMEOUT_MILLIS = 15_000;

  private final List<CommitCommand> commands = new ArrayList<>();
  private final PublisherPool pool = new PublisherPool(commands::add);
  private final OutcomeProber prober = new OutcomeProber(pool, commands::add);
  private final List<QueuedOperation> queue = new ArrayList<>();
  // A job keeps its publisher, and with it the connections to its sinks, between operations.
  private final Map<String, PublisherAssignment> idlePublishersByJobId = new LinkedHashMap<>();
  private final Map<String, Long> endRequestMillisByJobId = new HashMap<>();
  private final Map<String, List<String>> sinkWarningsByJobId = new HashMap<>();

  /**
   * Creates a coordinator that continues the pending commits and the probes of {@code jobs}. Batch
   * commits hold their tables, so they precede even the stream commits that were decided earlier.
   */
  public CommitCoordinator(List<JobRecord> jobs, long nowMillis) {
    jobs.stream()
        .flatMap(
            job ->
                job.getPendingCommitsList().stream()
                    .map(commit -> createPublication(job, commit, true)))
        .sorted(Comparator.comparingLong(publication -> publication.commit().getOrder()))
        .forEach(this::addOperation);
    for (JobRecord job : jobs) {
      listCommitOperations(job.getJobId()).stream()
          .findFirst()
          .ifPresent(queued -> queued.inheritAttempts(job, nowMillis));
    }
    jobs.forEach(job -> updateJob(job, nowMillis));
  }

  private static Publication createPublication(JobRecord job, Commit commit, boolean isInherited) {
    // The commits that a job has taken over from its predecessor have the same order.
    Commit lastSentCommit =
        job.getPendingCommitsList().stream()
            .filter(other -> isInherited || other.getOrder() == commit.getOrder())
            .toList()
            .getLast();
    return new Publication(
        job.getJobId(),
        job.getSubmission(),
        commit,
        isInherited,
        lastSentCommit,
        job.getPublicationProgress(),
        List.of());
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
    boolean hasNoMoreCommits = !JobRecords.isLive(job) && pendingIds.isEmpty();
    Set<Long> queuedIds = new HashSet<>();
    for (QueuedOperation queued : listCommitOperations(jobId)) {
      if (queued.operation instanceof Publication publication
          && pendingIds.contains(publication.commit().getCheckpointId())) {
        queuedIds.add(publication.commit().getCheckpointId());
        queued.findPublication().orElseThrow().setLoggedProgress(job.getPublicationProgress());
      } else if (queued.operation instanceof Publication || hasNoMoreCommits) {
        if (queued.getState() instanceof Waiting) {
          queued.findPublication().ifPresent(known -> prober.logKnownOutcomes(job, known));
        }
        removeOperation(queued);
      }
    }
    prober.updateJob(job, nowMillis);
    job.getPendingCommitsList().stream()
        .filter(commit -> !queuedIds.contains(commit.getCheckpointId()))
        .forEach(commit -> addPublication(createPublication(job, commit, false)));
    if (hasNoMoreCommits) {
      endRequestMillisByJobId.remove(jobId);
      sinkWarningsByJobId.remove(jobId);
      Optional.ofNullable(idlePublishersByJobId.remove(jobId)).ifPresent(pool::closePublisher);
    } else if (job.hasEndRequestTimeMillis()) {
      // Each new leader adds an event, whose time shows how long ago the request was made.
      long elapsedMillis =
          Math.max(
              0, job.getEventsList().getLast().getTimeMillis() - job.getEndRequestTimeMillis());
      endRequestMillisByJobId.merge(jobId, nowMillis - elapsedMillis, Math::min);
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
  public void handleRegistration(WorkerStatus worker) {
    pool.registerWorker(worker);
  }

  public void updateWorker(WorkerStatus worker) {
    pool.updateWorker(worker);
  }

  /**
   * Returns the workers that have been running an operation since {@code timeMillis} or earlier.
   */
  public List<String> listPublishingWorkerIds(long timeMillis) {
    List<String> workerIds = new ArrayList<>();
    for (QueuedOperation queued : queue) {
      if (queued.getState() instanceof Running running && running.startMillis() <= timeMillis) {
        workerIds.add(running.publisher().workerId());
      }
    }
    return workerIds;
  }

  /** Sets the workers that run stream tasks. */
  public void setStreamWorkers(Set<String> workerIds) {
    pool.setStreamWorkers(workerIds);
  }

  /** Returns whether the operation that was last started on {@code publisher} is still needed. */
  public boolean isAwaitingResponse(PublisherAssignment publisher) {
    return prober.isAwaitingResponse(publisher)
        || queue.stream()
            .anyMatch(
                queued ->
                    queued.getState() instanceof Running running
                        && running.publisher().equals(publisher));
  }

  /** Returns how many earlier attempts of the operation on {@code publisher} have stalled. */
  public int getStallCount(PublisherAssignment publisher) {
    return queue.stream()
        .filter(
            queued ->
                queued.getState() instanceof Running running
                    && running.publisher().equals(publisher))
        .map(queued -> queued.failures.getStallCount())
        .findFirst()
        .orElseGet(() -> prober.getStallCount(publisher));
  }

  /** Ignores the response of a publisher that has been replaced. */
  public void handleResponse(PublishResponse response, long nowMillis) {
    prober.handleResponse(response, nowMillis);
    for (QueuedOperation queued : List.copyOf(queue)) {
      if (queued.getState() instanceof Running(PublisherAssignment publisher, _, _, _)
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
    String jobId = queued.operation.jobId();
    LogRecord.Builder record = LogRecord.newBuilder().setJobId(jobId);
    // The client of a batch job prints the warnings in its status.
    for (String warning : response.getWarningsList()) {
      appendRecord(
          queued.operation.submission().getIsStream()
              ? DecisionLog.createWarning(jobId, warning)
              : DecisionLog.createStatusWarning(jobId, warning));
    }
    switch (queued.describeAttempt()) {
      case SinkOperation.Probe _ -> {
        idlePublishersByJobId.put(jobId, publisher);
        queued.scheduleRetry(nowMillis);
        queued.stopProbing();
        return;
      }
      case SinkOperation.OutcomeProbe _ ->
          throw new IllegalStateException("an outcome probe is never queued");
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
      case Publication _ when !queued.isWrite() -> {
        idlePublishersByJobId.put(jobId, publisher);
        queued.scheduleRetry(nowMillis);
        queued.findPublication().orElseThrow().resumeWrites();
        logProgress(queued);
        return;
      }
      case Publication _ when response.getHasPendingDeletions() -> {
        idlePublishersByJobId.put(jobId, publisher);
        queued.scheduleRetry(nowMillis);
        queued.findPublication().orElseThrow().recordOutcomes(response.getOutcomesMap());
        logProgress(queued);
        return;
      }
      case Publication publication -> {
        idlePublishersByJobId.put(jobId, publisher);
        long checkpointId = publication.commit().getCheckpointId();
        commands.add(new CommitCommand.ReportPublication(jobId, checkpointId));
        setSinkWarnings(jobId, response.getSinkWarningsList());
        appendRecord(
            record
                .setPublishedCheckpointId(checkpointId)
                .setRejectedRowCount(response.getRejectedRowCount()));
      }
    }
    queued.markEnded();
  }

  /** Logs only the start of a period with warnings, because their numbers may keep changing. */
  private void setSinkWarnings(String jobId, List<String> warnings) {
    if (warnings.isEmpty()) {
      sinkWarningsByJobId.remove(jobId);
    } else if (sinkWarningsByJobId.put(jobId, warnings) == null) {
      warnings.forEach(warning -> appendRecord(DecisionLog.createWarning(jobId, warning)));
    }
  }

  /** Returns what the sinks of each job have reported at its last publication, by job id. */
  public Map<String, List<String>> getSinkWarnings() {
    return Map.copyOf(sinkWarningsByJobId);
  }

  private void handleFailure(
      QueuedOperation queued,
      PublisherAssignment publisher,
      PublishResponse response,
      long nowMillis) {
    Optional<PublicationState> publication = queued.findPublication();
    publication.ifPresent(known -> known.recordOutcomes(response.getOutcomesMap()));
    if (FailureCodec.getErrorCode(response.getFailure()) == ErrorCode.STALE_EPOCH
        && pool.isOutdated(publisher)) {
      // A later publisher of another job has written the same table.
      pool.closePublisher(publisher);
      queued.scheduleRetry(nowMillis);
      logProgress(queued);
      return;
    }
    pool.avoidWorker(publisher, nowMillis);
    // A stalled publisher may hold a lock, which only a higher token takes over.
    if (publication.isPresent() || OperationFailures.isStall(response)) {
      pool.abandonPublisher(publisher);
    } else {
      pool.closePublisher(publisher);
    }
    if (!queued.failures.recordFailure(queued.operation, response, nowMillis)
        && publication.map(PublicationState::canAbandon).orElse(true)) {
      logProgress(queued);
      failOperation(queued, response);
      return;
    }
    boolean hasTimedOut = queued.isSlow(nowMillis) && !queued.isCall();
    queued.scheduleRetry(nowMillis + queued.failures.getRetryDelayMillis());
    if (!queued.failures.isFirstFailure()) {
      publication.ifPresent(
          known ->
              known.handleStall(
                  queued.failures.getStallMillis(nowMillis),
                  endRequestMillisByJobId.containsKey(queued.operation.jobId())));
    }
    logProgress(queued);
    if (!queued.isWrite()) {
      // The retry checks every table again. Holding them would let the outage of one sink block
      // other jobs' commits to the remaining ones.
      queued.releaseTables();
      if (hasTimedOut) {
        queued.startProbing(response.getSinkIndex());
      }
      if (publication.isPresent() && !queued.operation.submission().getIsStream()) {
        commands.add(new CommitCommand.UnblockReads(queued.operation.jobId()));
      }
    }
    String cause = queued.setFailureCause(response);
    if (queued.failures.isFirstFailure() && !queued.isCall()) {
      appendRecord(DecisionLog.createWarning(queued.operation.jobId(), cause));
    }
  }

  private void logProgress(QueuedOperation queued) {
    queued
        .findPublication()
        .filter(publication -> !publication.isProgressLogged())
        .ifPresent(
            publication ->
                appendRecord(
                    LogRecord.newBuilder()
                        .setJobId(queued.operation.jobId())
                        .setPublicationProgress(publication.getProgress())));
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
    queue.sort(Comparator.comparing(queued -> !queued.holdsTables()));
    TableReservations reservations = new TableReservations();
    Set<String> visitedJobIds = new HashSet<>();
    for (QueuedOperation queued : queue) {
      checkPublisher(queued, nowMillis);
      // A job's commits are published one at a time.
      if (queued.isCall() || visitedJobIds.add(queued.operation.jobId())) {
        enforceEndRequest(queued, nowMillis);
        scheduleOperation(queued, reservations, nowMillis, tryBlockReads);
      }
    }
    queue.removeIf(queued -> queued.isCall() && queued.getState() instanceof Ended);
    prober.advanceTime(nowMillis);

    List<CommitCommand> result = List.copyOf(commands);
    commands.clear();
    return result;
  }

  private void scheduleOperation(
      QueuedOperation queued,
      TableReservations reservations,
      long nowMillis,
      Predicate<String> tryBlockReads) {
    String jobId = queued.operation.jobId();
    boolean isNext = queued.isDue(nowMillis);
    // A pending UnblockReads would undo the blocking of reads for the job's next publication.
    if (isNext && !commands.contains(new CommitCommand.UnblockReads(jobId))) {
      Optional<QueuedOperation> blocker = reservations.findBlocker(queued);
      if (blocker.isPresent()) {
        queued.markBlocked(
            "Job %s has an earlier commit to the same table"
                .formatted(blocker.get().operation.jobId()));
        // A wait without a bound must not spread to the writers of this operation's other tables.
        isNext = !blocker.get().isStalled();
        if (!isNext) {
          suspendUnsentCheckpoint(queued);
        }
      } else if (queued.isWrite() && !tryBlockReads.test(jobId)) {
        queued.markBlocked("Another job is pinning one of the tables as its input");
      } else {
        startOperation(queued, nowMillis);
      }
    }
    if (isNext || queued.holdsTables()) {
      reservations.reserveTables(queued);
    }
  }

  /** Without a suspension in the log, a later leader could not end the job while it is blocked. */
  private void suspendUnsentCheckpoint(QueuedOperation queued) {
    if (queued.isWrite() && queued.operation.submission().getIsStream()) {
      PublicationState publication = queued.findPublication().orElseThrow();
      if (publication.canAbandon()) {
        publication.suspendWrites();
        logProgress(queued);
      }
    }
  }

  private void checkPublisher(QueuedOperation queued, long nowMillis) {
    if (queued.getState() instanceof Running running) {
      if (pool.needsReplacement(running.publisher())) {
        replacePublisher(queued, running, nowMillis);
      } else if (queued.operation instanceof Call call
          && nowMillis >= call.deadlineMillis()
          && !pool.isAlive(running.publisher())) {
        // No worker is alive, so the retry ends the call instead of waiting until this one is lost.
        pool.abandonPublisher(running.publisher());
        queued.scheduleRetry(nowMillis);
      }
    }
    if (queued.operation instanceof Publication publication
        && !(queued.getState() instanceof Ended)) {
      queued
          .failures
          .pollCrashCount()
          .ifPresent(
              count ->
                  appendRecord(
                      LogRecord.newBuilder()
                          .setJobId(publication.jobId())
                          .setPublicationCrashCount(count)));
    }
    if (queued.getState() instanceof Waiting
        && !queued.isWrite()
        && queued.failures.isCrashingWorkers()) {
      Failure failure =
          FailureCodec.createFailure(
              ErrorCode.WORKER_CRASHED,
              "%d workers have exited while accessing the job's tables; see their logs"
                  .formatted(queued.failures.countCrashes()));
      failOperation(queued, PublishResponse.newBuilder().setFailure(failure).build());
    }
  }

  /** An idle publisher may be compacting a table, so its successor must fence it too. */
  private void replaceIdlePublishers() {
    List<PublisherAssignment> replaced =
        idlePublishersByJobId.values().stream().filter(pool::needsReplacement).toList();
    idlePublishersByJobId.values().removeAll(replaced);
    replaced.forEach(pool::abandonPublisher);
  }

  private void replacePublisher(QueuedOperation queued, Running running, long nowMillis) {
    PublisherAssignment publisher = running.publisher();
    if (pool.isLost(publisher)) {
      queued.recordDisconnection(running, nowMillis);
    }
    queued.findPublication().ifPresent(PublicationState::recordLostAttempt);
    pool.abandonPublisher(publisher);
    if (!queued.isCall()) {
      appendRecord(
          DecisionLog.createWarning(
              queued.operation.jobId(),
              "Worker %s became unavailable during a commit, so its publisher is replaced"
                  .formatted(publisher.workerId())));
    }
    queued.scheduleRetry(nowMillis);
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
      queued.markRunning(publisher.get(), pool.getProcess(publisher.get()), nowMillis);
      commands.add(new CommitCommand.StartOperation(publisher.get(), queued.describeAttempt()));
    } else if (operation instanceof Call call && nowMillis >= call.deadlineMillis()) {
      queued.markEnded();
      commands.add(new CommitCommand.CompleteCall(call.callId(), Optional.empty()));
    } else {
      queued.markBlocked("The commit is waiting for a worker");
    }
  }

  private void enforceEndRequest(QueuedOperation queued, long nowMillis) {
    String jobId = queued.operation.jobId();
    Long requestMillis = endRequestMillisByJobId.get(jobId);
    // Neither a slow last checkpoint nor an earlier commit shortens the time that this one gets.
    long dueMillis = queued.markFirstOfJob(nowMillis);
    Optional<String> cause = queued.findWaitCause(nowMillis);
    PublicationState publication = queued.findPublication().orElse(null);
    if (requestMillis == null || cause.isEmpty() || publication == null) {
      return;
    }
    boolean isStream = queued.operation.submission().getIsStream();
    boolean isWriting = queued.isWrite() && queued.getState() instanceof Running;
    long timeoutMillis = FINAL_PUBLICATION_TIMEOUT_MILLIS * (isWriting ? 2 : 1);
    if (nowMillis - Math.max(requestMillis, dueMillis) < timeoutMillis
        && (isStream || !publication.isSuspended())) {
      return;
    }
    if (!publication.canAbandon()) {
      // The tasks end, and the job is COMMITTING until the sink shows the outcome of its write.
      if (isStream && queued.markJobStopped()) {
        appendRecord(
            LogRecord.newBuilder()
                .setJobId(jobId)
                .setJobEnd(JobEnd.newBuilder().setOutcome(JobOutcome.STOPPED)));
      }
    } else if (!isWriting) {
      listCommitOperations(jobId).forEach(this::endOperation);
      appendRecord(CommitRecords.createRequestedEnd(queued.operation, cause.get()));
    } else if (queued.getState() instanceof Running running && !running.isWithdrawn()) {
      queued.markWithdrawn(running);
      commands.add(new CommitCommand.WithdrawRequest(running.publisher()));
    }
  }

  private void appendRecord(LogRecord.Builder record) {
    commands.add(new CommitCommand.AppendRecord(record.build()));
  }

  /** Returns whether an operation waits for something that causes no event. */
  public boolean hasWaitingOperations() {
    return queue.stream().anyMatch(queued -> queued.getState() instanceof Waiting);
  }

  /** Returns when a table of an abandoned job is next probed, or {@code Long.MAX_VALUE}. */
  public long getNextProbeMillis() {
    return prober.getNextDueMillis();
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
