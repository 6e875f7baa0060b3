package dev.keelson.master.state;

import com.google.common.collect.EvictingQueue;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.raft.LogApplication;
import dev.keelson.protocol.control.StorageIdentity;
import dev.keelson.protocol.log.Blob;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.EpochProgress;
import dev.keelson.protocol.log.ExpiredRequest;
import dev.keelson.protocol.log.Garbage;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.KnownWorker;
import dev.keelson.protocol.log.LargePlanning;
import dev.keelson.protocol.log.LeaderDescriptor;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.MasterReplacement;
import dev.keelson.protocol.log.StateSnapshot;
import dev.keelson.protocol.log.Sweep;
import dev.keelson.protocol.log.WorkerDrain;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The state that every master derives from the log: jobs and garbage. Leader and followers apply
 * records in the same way. Thread-safe; all returned values are immutable.
 */
public final class ReplicatedState implements LogApplication {
  static final int FORMAT_VERSION = 5;

  private static final int MIN_FORMAT_VERSION = 2;
  private static final int MAX_LARGE_PLANNING_COUNT = 100;
  private static final int MAX_EPOCH_COUNT = 10_000;
  private static final Duration LOST_WORKER_RETENTION = Duration.ofDays(1);

  private final Queue<LargePlanning> largePlannings =
      EvictingQueue.create(MAX_LARGE_PLANNING_COUNT);
  private final Map<String, JobRecord> jobs = new LinkedHashMap<>();
  private final Map<String, JobRecord> unfinishedJobs = new LinkedHashMap<>();
  private final Map<String, String> jobIdsByRequestId = new HashMap<>();
  private final ExpiredRequests expiredRequests = new ExpiredRequests();
  private final Map<Long, Garbage> garbage = new LinkedHashMap<>();
  private final Map<String, WorkerDrain> workerDrains = new LinkedHashMap<>();
  private final Map<String, KnownWorker> knownWorkers = new LinkedHashMap<>();
  private final Map<String, String> addedMasterAddresses = new LinkedHashMap<>();
  // Read for every heartbeat, so it needs no lock.
  private volatile List<String> addedMasterAddressList = List.of();
  private LeaderDescriptor leader = LeaderDescriptor.getDefaultInstance();
  private volatile StorageIdentity storage = StorageIdentity.getDefaultInstance();
  private final Deque<EpochProgress> epochs = new ArrayDeque<>();
  // Numbers commits and garbage in log order.
  private long lastSequenceNumber;
  private Consumer<JobRecord> outcomeListener = _ -> {};
  private Consumer<String> changeListener = _ -> {};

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
    return Optional.ofNullable(jobIdsByRequestId.get(requestId)).map(jobs::get);
  }

  public synchronized Optional<ExpiredRequest> findExpiredRequest(String requestId) {
    return expiredRequests.findRequest(requestId);
  }

  public synchronized List<LargePlanning> listLargePlannings() {
    return List.copyOf(largePlannings);
  }

  public boolean isJobLive(String jobId) {
    return findJob(jobId).filter(JobRecords::isLive).isPresent();
  }

  /** Returns the jobs in the order of submission. */
  public synchronized List<JobRecord> listJobs() {
    return List.copyOf(jobs.values());
  }

  /** Returns the jobs that are live or have pending commits, in the order of submission. */
  public synchronized List<JobRecord> listUnfinishedJobs() {
    return List.copyOf(unfinishedJobs.values());
  }

  public synchronized List<Garbage> listGarbage() {
    return List.copyOf(garbage.values());
  }

  /** Returns the last leader that has announced itself. */
  public synchronized LeaderDescriptor getLeader() {
    return leader;
  }

  /** Needs no lock, because each heartbeat reads it. */
  public StorageIdentity getStorage() {
    return storage;
  }

  /** Returns the most recent epochs, oldest first. */
  public synchronized List<EpochProgress> listEpochs() {
    return List.copyOf(epochs);
  }

  /** Returns the node addresses of the masters that joined the group by a replacement. */
  public List<String> listAddedMasterAddresses() {
    return addedMasterAddressList;
  }

  /**
   * Returns the workers that have registered, without those that were lost a day before the epoch.
   */
  public synchronized List<KnownWorker> listKnownWorkers() {
    return List.copyOf(knownWorkers.values());
  }

  public synchronized boolean isWorkerDraining(String workerId, long incarnation) {
    WorkerDrain drain = workerDrains.get(workerId);
    return drain != null && drain.getIncarnation() == incarnation;
  }

  /** Blocks until {@code condition}, which is evaluated after each record, holds. */
  public synchronized void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      wait();
    }
  }

  /**
   * Evaluates {@code condition} after each record, and returns whether it held within {@code
   * timeout}.
   */
  public synchronized boolean waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    return true;
  }

  @Override
  public synchronized void applyRecord(ByteString content) {
    LogRecord record;
    try {
      record = LogRecord.parseFrom(content);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("the log record is malformed", e);
    }
    checkFormatVersion(record.getFormatVersion());
    if ((record.hasSubmission() || record.hasCommitDecision()) && !epochs.isEmpty()) {
      EpochProgress epoch = epochs.removeLast();
      epochs.add(epoch.toBuilder().setDecisionCount(epoch.getDecisionCount() + 1).build());
    }
    switch (record.getKindCase()) {
      case SUBMISSION -> addJob(record);
      case SWEEP -> applySweep(record.getSweep(), record.getTimeMillis());
      case MASTER_REPLACEMENT -> replaceMaster(record.getMasterReplacement());
      case LARGE_PLANNING -> largePlannings.add(record.getLargePlanning());
      case ARCHIVED_COMMIT ->
          findJob(record.getJobId())
              .ifPresent(job -> archiveCommit(job, record.getArchivedCommit()));
      case STORAGE -> updateStorage(record.getStorage());
      case LEADER -> {
        leader = record.getLeader();
        addEpoch(leader);
        knownWorkers
            .values()
            .removeIf(
                worker ->
                    worker.hasLossTimeMillis()
                        && record.getTimeMillis() - worker.getLossTimeMillis()
                            > LOST_WORKER_RETENTION.toMillis());
        listUnfinishedJobs().forEach(job -> updateJob(job, record));
      }
      case KNOWN_WORKER -> putWorker(record.getKnownWorker());
      case WORKER_DRAIN ->
          workerDrains.put(record.getWorkerDrain().getWorkerId(), record.getWorkerDrain());
      default -> findJob(record.getJobId()).ifPresent(job -> updateJob(job, record));
    }
    notifyAll();
  }

  private void putWorker(KnownWorker worker) {
    knownWorkers.put(worker.getWorker().getWorkerId(), worker);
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

  private void updateStorage(StorageIdentity next) {
    if (storage.getStorageId().isEmpty() || storage.getStorageId().equals(next.getStorageId())) {
      storage = next;
    }
  }

  private void addEpoch(LeaderDescriptor descriptor) {
    if (descriptor.getEpochId().isEmpty()) {
      return;
    }
    if (epochs.size() == MAX_EPOCH_COUNT) {
      epochs.removeFirst();
    }
    epochs.add(
        EpochProgress.newBuilder()
            .setEpoch(descriptor.getEpoch())
            .setEpochId(descriptor.getEpochId())
            .build());
  }

  private void replaceMaster(MasterReplacement replacement) {
    addedMasterAddresses.remove(replacement.getOldNodeId());
    addedMasterAddresses.put(replacement.getNewNodeId(), replacement.getNewAddress());
    addedMasterAddressList = List.copyOf(addedMasterAddresses.values());
  }

  private void addJob(LogRecord record) {
    if (jobIdsByRequestId.containsKey(record.getSubmission().getRequestId())) {
      return;
    }
    JobRecord job = JobTransitions.createJob(record, lastSequenceNumber);
    JobRecord predecessor = jobs.get(record.getSubmission().getResumedJobId());
    if (predecessor != null) {
      putJob(predecessor.toBuilder().setSuccessorJobId(job.getJobId()).build());
      job =
          job.toBuilder()
              .addAllPredecessorJobIds(predecessor.getPredecessorJobIdsList())
              .addPredecessorJobIds(predecessor.getJobId())
              .setRejectedRowCount(predecessor.getRejectedRowCount())
              .build();
    } else if (record.getSubmission().hasResumedCommit()) {
      return; // The resumed job has expired, so its state files are garbage.
    }
    putJob(job);
    changeListener.accept(job.getJobId());
  }

  @SuppressWarnings("ReferenceEquality") // JobTransitions returns its argument for no change.
  private void updateJob(JobRecord job, LogRecord record) {
    JobRecord next = JobTransitions.applyRecord(job, record, ++lastSequenceNumber);
    if (next == job) {
      return;
    }
    putJob(next);
    changeListener.accept(job.getJobId());
    addGarbage(
        record.getCommitDecision().getGarbage().toBuilder().setTimeMillis(record.getTimeMillis()));
    addGarbage(record.getObsoleteCheckpoints().toBuilder().setTimeMillis(record.getTimeMillis()));
    Set<String> supersededUris = listCommitUris(job);
    supersededUris.removeAll(listCommitUris(next));
    addGarbage(Garbage.newBuilder().addAllFileUris(supersededUris.stream().sorted().toList()));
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

  private void applySweep(Sweep sweep, long timeMillis) {
    for (long garbageId : sweep.getDeletedGarbageIdsList()) {
      Garbage entry = garbage.remove(garbageId);
      if (entry != null && entry.hasStoredUris()) {
        addGarbage(Garbage.newBuilder().addFileUris(entry.getStoredUris().getUri()));
      }
    }
    for (String jobId : sweep.getSweptJobIdsList()) {
      findJob(jobId).ifPresent(job -> putJob(job.toBuilder().setIsSwept(true).build()));
    }
    Garbage.Builder expiredFiles =
        Garbage.newBuilder()
            .addAllBlobJobIds(sweep.getOrphanedJobIdsList())
            .addAllDirectoryJobIds(sweep.getOrphanedJobIdsList());
    for (String jobId : sweep.getExpiredJobIdsList()) {
      JobRecord job = jobs.remove(jobId);
      if (job != null) {
        jobIdsByRequestId.remove(job.getSubmission().getRequestId());
        expiredRequests.addJob(job, timeMillis);
        expiredFiles.addBlobJobIds(jobId);
        // A successor owns the directories of its chain.
        if (job.getSuccessorJobId().isEmpty()) {
          expiredFiles
              .addDirectoryJobIds(jobId)
              .addAllDirectoryJobIds(job.getPredecessorJobIdsList());
        }
      }
    }
    addGarbage(expiredFiles);
  }

  private void addGarbage(Garbage.Builder entry) {
    if (entry.getFileUrisCount() + entry.getDirectoryUrisCount() + entry.getBlobJobIdsCount() > 0
        || entry.hasStoredUris()) {
      garbage.put(++lastSequenceNumber, entry.setGarbageId(lastSequenceNumber).build());
    }
  }

  private void putJob(JobRecord job) {
    jobs.put(job.getJobId(), job);
    jobIdsByRequestId.put(job.getSubmission().getRequestId(), job.getJobId());
    if (JobRecords.isFinished(job)) {
      unfinishedJobs.remove(job.getJobId());
    } else {
      unfinishedJobs.put(job.getJobId(), job);
    }
  }

  @Override
  public ByteString createSnapshot() {
    StateSnapshot.Builder snapshot = StateSnapshot.newBuilder().setFormatVersion(FORMAT_VERSION);
    synchronized (this) {
      snapshot
          .addAllJobs(jobs.values())
          .addAllGarbage(garbage.values())
          .setLastSequenceNumber(lastSequenceNumber)
          .addAllExpiredRequests(expiredRequests.getRequests())
          .setLeader(leader)
          .setStorage(storage)
          .addAllEpochs(epochs)
          .addAllKnownWorkers(knownWorkers.values())
          .addAllLargePlannings(largePlannings)
          .putAllAddedMasterAddresses(addedMasterAddresses)
          .addAllWorkerDrains(workerDrains.values());
    }
    return snapshot.build().toByteString();
  }

  @Override
  public synchronized void restoreSnapshot(ByteString content) {
    StateSnapshot snapshot;
    try {
      snapshot = StateSnapshot.parseFrom(content);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("the log snapshot is malformed", e);
    }
    checkFormatVersion(snapshot.getFormatVersion());
    Stream.of(
            jobs,
            unfinishedJobs,
            jobIdsByRequestId,
            garbage,
            workerDrains,
            knownWorkers,
            addedMasterAddresses)
        .forEach(Map::clear);
    addedMasterAddresses.putAll(snapshot.getAddedMasterAddressesMap());
    addedMasterAddressList = List.copyOf(addedMasterAddresses.values());
    snapshot.getJobsList().forEach(this::putJob);
    snapshot.getKnownWorkersList().forEach(this::putWorker);
    snapshot.getGarbageList().forEach(entry -> garbage.put(entry.getGarbageId(), entry));
    snapshot.getWorkerDrainsList().forEach(drain -> workerDrains.put(drain.getWorkerId(), drain));
    lastSequenceNumber = snapshot.getLastSequenceNumber();
    leader = snapshot.getLeader();
    storage = snapshot.getStorage();
    epochs.clear();
    epochs.addAll(snapshot.getEpochsList());
    largePlannings.clear();
    largePlannings.addAll(snapshot.getLargePlanningsList());
    expiredRequests.restoreRequests(snapshot.getExpiredRequestsList());
  }

  private static void checkFormatVersion(int formatVersion) {
    if (formatVersion < MIN_FORMAT_VERSION || formatVersion > FORMAT_VERSION) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "the log has format version %d; this build reads versions %d to %d"
              .formatted(formatVersion, MIN_FORMAT_VERSION, FORMAT_VERSION));
    }
  }
}
