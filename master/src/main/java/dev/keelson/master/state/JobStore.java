package dev.keelson.master.state;

import dev.keelson.protocol.log.Blob;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.Garbage;
import dev.keelson.protocol.log.JobEvent;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.StateSnapshot;
import dev.keelson.protocol.log.Sweep;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The unfinished jobs and the job history. Thread-safe; all returned values are immutable. */
public final class JobStore implements StateComponent {
  private final SequenceCounter sequence;
  private final GarbageStore garbage;
  private final RequestStore requests;
  private final CatalogStore catalog;
  private final Map<String, JobRecord> jobs = new LinkedHashMap<>();
  private final Map<String, JobRecord> unfinishedJobs = new LinkedHashMap<>();
  private final Map<String, JobRecord> writingJobs = new LinkedHashMap<>();
  private final FinishedQueries finishedQueries = new FinishedQueries();
  private final Map<String, JobRecord> viewJobs = new LinkedHashMap<>();
  private final Map<String, String> jobIdsByRequestId = new HashMap<>();
  // Unlike the ids above, these never make a submission lose its effect: e39a200f lacks them.
  private final Map<String, String> jobIdsByAliasId = new HashMap<>();
  // Released at the job's next change, so that a record wakes only the waiters of its own job.
  private final Map<String, CountDownLatch> changeLatchesByJobId = new HashMap<>();
  // The weighted sizes of the finished `writingJobs`.
  private long resumableBytes;
  private long expirableBytes;
  private Consumer<JobRecord> outcomeListener = _ -> {};
  private Consumer<String> changeListener = _ -> {};

  JobStore(
      SequenceCounter sequence, GarbageStore garbage, RequestStore requests, CatalogStore catalog) {
    this.catalog = catalog;
    this.sequence = sequence;
    this.garbage = garbage;
    this.requests = requests;
  }

  /** Sets the listener that gets the id of each job that is added or changed. It must not block. */
  public synchronized void setChangeListener(Consumer<String> listener) {
    changeListener = listener;
  }

  /** Sets the listener that gets each job whose outcome is decided. It must not block. */
  public synchronized void setOutcomeListener(Consumer<JobRecord> listener) {
    outcomeListener = listener;
  }

  public synchronized Optional<JobRecord> findJob(String jobId) {
    return Optional.ofNullable(jobs.get(jobId));
  }

  public synchronized Optional<JobRecord> findJobByRequestId(String requestId) {
    return Optional.ofNullable(
            jobIdsByRequestId.getOrDefault(requestId, jobIdsByAliasId.get(requestId)))
        .map(jobs::get);
  }

  /**
   * Returns the job in the history for which {@link JobRecords#holdsLoadKey} is true with {@code
   * loadKey}.
   */
  public synchronized Optional<JobRecord> findJobByLoadKey(String loadKey) {
    return loadKey.isEmpty()
        ? Optional.empty()
        : writingJobs.values().stream()
            .filter(
                job ->
                    job.getSubmission().getLoadKey().equals(loadKey)
                        && JobRecords.holdsLoadKey(job))
            .findFirst();
  }

  public boolean isJobLive(String jobId) {
    return findJob(jobId).filter(JobRecords::isLive).isPresent();
  }

  /** Returns the jobs in the order of submission. */
  public synchronized List<JobRecord> listJobs() {
    return List.copyOf(jobs.values());
  }

  /** Like {@link #listJobs}, without the queries, of which the history can have very many. */
  public synchronized List<JobRecord> listWritingJobs() {
    return List.copyOf(writingJobs.values());
  }

  public FinishedQueries getFinishedQueries() {
    return finishedQueries;
  }

  /** Returns the jobs for which {@link JobRecords#holdsViewState} is true. */
  public synchronized List<JobRecord> listViewJobs() {
    return List.copyOf(viewJobs.values());
  }

  /** Returns the weighted size of the finished jobs that can be resumed, except those of views. */
  public synchronized long getResumableBytes() {
    return resumableBytes;
  }

  /** Returns the weighted size of the finished jobs that are neither queries nor resumable. */
  public synchronized long getExpirableBytes() {
    return expirableBytes;
  }

  public synchronized int countUnfinishedJobs() {
    return unfinishedJobs.size();
  }

  /** Returns the jobs that are live or have pending commits, in the order of submission. */
  public synchronized List<JobRecord> listUnfinishedJobs() {
    return List.copyOf(unfinishedJobs.values());
  }

  /** Returns whether the job has an outcome, or does not exist, within {@code timeout}. */
  public boolean awaitOutcome(String jobId, Duration timeout) throws InterruptedException {
    return waitUntil(jobId, job -> !JobRecords.isLive(job), timeout);
  }

  /** Returns whether the job is finished, or does not exist, within {@code timeout}. */
  public boolean awaitFinish(String jobId, Duration timeout) throws InterruptedException {
    return waitUntil(jobId, JobRecords::isFinished, timeout);
  }

  /** Returns whether the job has no table with an unknown outcome within {@code timeout}. */
  public boolean awaitTableOutcomes(String jobId, Duration timeout) throws InterruptedException {
    return waitUntil(jobId, job -> !TableOutcomes.hasUnknownTable(job), timeout);
  }

  private boolean waitUntil(String jobId, Predicate<JobRecord> condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    CountDownLatch changeLatch;
    do {
      synchronized (this) {
        if (findJob(jobId).map(condition::test).orElse(true)) {
          return true;
        }
        changeLatch = changeLatchesByJobId.computeIfAbsent(jobId, _ -> new CountDownLatch(1));
      }
    } while (changeLatch.await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
    return false;
  }

  @Override
  public synchronized void applyRecord(LogRecord record) {
    switch (record.getKindCase()) {
      case SUBMISSION -> addJob(record);
      case IS_DELETION ->
          findJob(record.getJobId())
              .filter(JobRecords::isDeletable)
              .ifPresent(job -> putJob(job.toBuilder().setIsDeleted(true).build()));
      case REFUSED_REQUEST_ID ->
          findJob(record.getAliasedJobId())
              .ifPresent(
                  job ->
                      putJob(
                          job.toBuilder()
                              .addAliasRequestIds(record.getRefusedRequestId())
                              .build()));
      case SWEEP -> applySweep(record.getSweep());
      case ARCHIVED_COMMIT ->
          findJob(record.getJobId())
              .ifPresent(job -> archiveCommit(job, record.getArchivedCommit()));
      case LEADER -> listUnfinishedJobs().forEach(job -> updateJob(job, record));
      // The records of other domains have no job id.
      default -> findJob(record.getJobId()).ifPresent(job -> updateJob(job, record));
    }
  }

  /** Records that the log may lack the commits or the publications of the unfinished batch jobs. */
  synchronized void markPossiblyCommittedJobs() {
    listUnfinishedJobs().stream()
        .filter(job -> !JobRecords.isStream(job) && job.getSubmission().getSinksCount() > 0)
        .forEach(job -> putJob(job.toBuilder().setMayHaveLostCommit(true).build()));
  }

  /** Discards the steps that an earlier release has planned for the live batch jobs. */
  synchronized void restartBatchJobs(LogRecord record) {
    listUnfinishedJobs().stream()
        .filter(JobRecords::hasBatchTasks)
        .forEach(job -> putJob(JobTransitions.restartBatchJob(job, record)));
  }

  private void archiveCommit(JobRecord job, Commit archived) {
    JobRecord.Builder next = job.toBuilder();
    Stream.concat(
            Stream.of(next.getLastCommitBuilder()),
            next.getUnpublishedCommitsBuilderList().stream())
        .filter(commit -> commit.getCheckpointId() == archived.getCheckpointId())
        .forEach(commit -> commit.setContent(archived.getContent()));
    putJob(next.build());
  }

  private void addJob(LogRecord record) {
    if (jobIdsByRequestId.containsKey(record.getSubmission().getRequestId())
        || findJobByLoadKey(record.getSubmission().getLoadKey()).isPresent()) {
      return;
    }
    JobRecord job = JobTransitions.createJob(record, sequence.getLastNumber());
    JobRecord predecessor = jobs.get(record.getSubmission().getResumedJobId());
    if (predecessor == null
        ? record.getSubmission().hasResumedCommit()
            && !record.getSubmission().getResumedJobId().isEmpty()
        : predecessor.getIsDeleted()) {
      return; // The resumed job has expired or is deleted, so its state files are garbage.
    }
    boolean isReplacement = record.getSubmission().hasReplacedJobEnd();
    if ((predecessor != null && isReplacement && !canReplaceJob(predecessor, job))
        || !catalog.tryBeginTransaction(record)) {
      return;
    }
    if (predecessor != null) {
      if (isReplacement) {
        predecessor = endReplacedJob(predecessor, record);
      }
      putJob(predecessor.toBuilder().setSuccessorJobId(job.getJobId()).build());
      changeListener.accept(predecessor.getJobId());
      job =
          job.toBuilder()
              .addAllPredecessorJobIds(
                  predecessor.getPredecessorJobIdsList().stream()
                      .filter(id -> !record.getSubmission().getReleasedJobIdsList().contains(id))
                      .toList())
              .addPredecessorJobIds(predecessor.getJobId())
              .setRejectedRowCount(predecessor.getRejectedRowCount())
              .build();
    }
    catalog.handleJobChange(job);
    putJob(job);
    changeListener.accept(job.getJobId());
  }

  private static boolean canReplaceJob(JobRecord job, JobRecord successor) {
    return JobRecords.isLive(job)
        && !job.getIsStopRequested()
        && job.getPendingCommitsCount() == 0
        && job.getLastCommit().getCheckpointId() == successor.getLastCommit().getCheckpointId();
  }

  private JobRecord endReplacedJob(JobRecord job, LogRecord submission) {
    JobEvent.Builder event =
        JobEvent.newBuilder()
            .setLevel("INFO")
            .setMessage("Replaced by job " + submission.getJobId());
    updateJob(job, submission.toBuilder().setJobEvent(event).build());
    updateJob(
        findJob(job.getJobId()).orElseThrow(),
        submission.toBuilder().setJobEnd(submission.getSubmission().getReplacedJobEnd()).build());
    return findJob(job.getJobId()).orElseThrow();
  }

  @SuppressWarnings("ReferenceEquality") // JobTransitions returns its argument for no change.
  private void updateJob(JobRecord job, LogRecord record) {
    JobRecord next = JobTransitions.applyRecord(job, record, sequence.allocateNumber());
    if (next == job) {
      return;
    }
    catalog.handleJobChange(next);
    putJob(next);
    changeListener.accept(job.getJobId());
    garbage.addGarbage(
        record.getCommitDecision().getGarbage().toBuilder().setTimeMillis(record.getTimeMillis()));
    garbage.addGarbage(
        record.getObsoleteCheckpoints().toBuilder().setTimeMillis(record.getTimeMillis()));
    Set<String> supersededUris = listCommitUris(job);
    supersededUris.removeAll(listCommitUris(next));
    garbage.addGarbage(
        Garbage.newBuilder().addAllFileUris(supersededUris.stream().sorted().toList()));
    if (JobRecords.isLive(job) && !JobRecords.isLive(next)) {
      outcomeListener.accept(next);
    }
  }

  private static Set<String> listCommitUris(JobRecord job) {
    return Stream.concat(
            JobRecords.listRetainedCommits(job).stream(), job.getPendingCommitsList().stream())
        .map(Commit::getContent)
        .map(Blob::getUri)
        .filter(uri -> !uri.isEmpty())
        .collect(Collectors.toCollection(HashSet::new));
  }

  private void applySweep(Sweep sweep) {
    for (String jobId : sweep.getSweptJobIdsList()) {
      findJob(jobId).ifPresent(job -> putJob(job.toBuilder().setIsSwept(true).build()));
    }
    Garbage.Builder expiredFiles =
        Garbage.newBuilder()
            .addAllBlobJobIds(sweep.getOrphanedJobIdsList())
            .addAllDirectoryJobIds(sweep.getOrphanedJobIdsList());
    for (String jobId : sweep.getExpiredJobIdsList()) {
      JobRecord job = jobs.remove(jobId);
      addHistoryBytes(writingJobs.remove(jobId), -1);
      finishedQueries.removeQuery(jobId);
      viewJobs.remove(jobId);
      releaseWaiters(jobId);
      if (job != null) {
        jobIdsByRequestId.remove(job.getSubmission().getRequestId());
        job.getAliasRequestIdsList().forEach(jobIdsByAliasId::remove);
        requests.addExpiredJob(job);
      }
      if (job != null && !job.getHasNoFiles()) {
        expiredFiles.addBlobJobIds(jobId);
        // A successor owns the directories of its chain.
        if (job.getSuccessorJobId().isEmpty()) {
          expiredFiles
              .addDirectoryJobIds(jobId)
              .addAllDirectoryJobIds(job.getPredecessorJobIdsList());
        }
      }
    }
    garbage.addGarbage(expiredFiles);
  }

  private void addHistoryBytes(@Nullable JobRecord job, int sign) {
    if (job == null || !JobRecords.isFinished(job) || JobRecords.holdsViewState(job)) {
      return;
    }
    long byteCount = sign * JobRecordSizes.computeWeightedBytes(job);
    if (JobRecords.isResumable(job)) {
      resumableBytes += byteCount;
    } else {
      expirableBytes += byteCount;
    }
  }

  private void putJob(JobRecord fullJob) {
    JobRecord job = JobRecordSizes.compactJob(fullJob);
    viewJobs.compute(job.getJobId(), (_, _) -> JobRecords.holdsViewState(job) ? job : null);
    if (!JobRecords.isQuery(job)) {
      addHistoryBytes(writingJobs.put(job.getJobId(), job), -1);
      addHistoryBytes(job, 1);
    } else if (JobRecords.isFinished(job)) {
      finishedQueries.putQuery(job);
    }
    jobs.put(job.getJobId(), job);
    jobIdsByRequestId.put(job.getSubmission().getRequestId(), job.getJobId());
    job.getAliasRequestIdsList().forEach(id -> jobIdsByAliasId.put(id, job.getJobId()));
    if (JobRecords.isFinished(job)) {
      unfinishedJobs.remove(job.getJobId());
    } else {
      unfinishedJobs.put(job.getJobId(), job);
    }
    releaseWaiters(job.getJobId());
  }

  private void releaseWaiters(String jobId) {
    Optional.ofNullable(changeLatchesByJobId.remove(jobId)).ifPresent(CountDownLatch::countDown);
  }

  @Override
  public synchronized void writeSnapshot(StateSnapshot.Builder snapshot) {
    snapshot.addAllJobs(jobs.values());
  }

  @Override
  public synchronized void restoreSnapshot(StateSnapshot snapshot) {
    changeLatchesByJobId.values().forEach(CountDownLatch::countDown);
    Stream.of(
            jobs,
            unfinishedJobs,
            writingJobs,
            viewJobs,
            jobIdsByRequestId,
            jobIdsByAliasId,
            changeLatchesByJobId)
        .forEach(Map::clear);
    finishedQueries.clear();
    resumableBytes = 0;
    expirableBytes = 0;
    snapshot.getJobsList().forEach(this::putJob);
  }
}
