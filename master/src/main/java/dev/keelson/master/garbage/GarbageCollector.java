package dev.keelson.master.garbage;

import com.google.common.collect.Streams;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.master.admission.HistoryBudget;
import dev.keelson.master.commit.CommitContent;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.commit.PartialCheckpoints;
import dev.keelson.master.commit.PublishRequests;
import dev.keelson.master.request.LoadKeyArchive;
import dev.keelson.master.request.RequestArchive;
import dev.keelson.master.savepoint.SavepointDirectory;
import dev.keelson.master.state.BlobStore;
import dev.keelson.master.state.FinishedQueries;
import dev.keelson.master.state.JobRecordSizes;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.state.JobStore;
import dev.keelson.master.state.TableOutcomes;
import dev.keelson.planner.catalog.CatalogExport;
import dev.keelson.protocol.log.Blob;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.Garbage;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Sweep;
import dev.keelson.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes what the log names as garbage, and bounds the job history. One thread calls it.
 *
 * <p>Invariant: it acts only on applied records, and garbage never becomes live again, so a deposed
 * leader that keeps sweeping deletes nothing that is needed. It deletes only below this master's
 * storage root, whatever root the URIs in the log have.
 */
public final class GarbageCollector {
  private static final Logger logger = LoggerFactory.getLogger(GarbageCollector.class);

  // A cancelled attempt can still write for a moment, and one on a paused worker for much longer.
  private static final List<Long> DIRECTORY_SWEEP_DELAYS_MILLIS = List.of(0L, 3_000L, 123_000L);
  private static final List<Long> FILE_SWEEP_DELAYS_MILLIS = List.of(0L);
  // A finished job whose sink is gone for good must still leave the history.
  private static final int MAX_JOB_FAILURE_COUNT = 360;
  private static final Duration UNKNOWN_OUTCOME_RETENTION = Duration.ofDays(30);
  // Bounds the record that a pass appends.
  private static final int MAX_JOBS_PER_PASS = 200;

  private static final long FIRST_SCAN_DELAY_MILLIS = 20_000;
  private static final long SCAN_INTERVAL_MILLIS = 300_000;
  // Where sources store what their splits refer to: copies of tables, and long lists of files.
  private static final List<String> PINNED_INPUT_DIRECTORY_NAMES =
      List.of("snapshots", "file-groups");

  private final LeaderContext context;
  private final ObjectStore objectStore;
  private final int maxHistoryJobCount;
  private final long maxHistoryBytes;
  private final QueryHistory queryHistory;
  private final RequestArchive requestArchive;
  private final LoadKeyArchive loadKeyArchive;
  private final Consumer<JobRecord> stagedDataDeleter;
  private final LongPredicate deletionGate;
  private final SweepSchedule garbageSweeps;
  private final SweepSchedule jobSweeps;
  private final DroppedTableSweeper droppedTables;
  private final Executor garbageExecutor;
  private CompletableFuture<Void> archiving = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> packMerge = CompletableFuture.completedFuture(null);
  private final SweepSchedule expirySweeps;
  private final Set<String> resweptJobIds = ConcurrentHashMap.newKeySet();
  private long nextScanMillis;
  private Predicate<JobRecord> isResultInUse = _ -> false;
  private Supplier<Set<String>> pinnedUris = Set::of;

  /**
   * Creates a collector.
   *
   * @param garbageExecutor runs the deletions of garbage entries, which only call the storage
   * @param jobExecutor runs the deletions of finished jobs, which also wait for their sinks
   * @param stagedDataDeleter deletes what a job has staged in its sinks, and blocks
   * @param deletionGate behaves as {@link LogRollbackDetector#allowsDeletions}
   */
  public GarbageCollector(
      LeaderContext context,
      Executor garbageExecutor,
      Executor jobExecutor,
      Consumer<JobRecord> stagedDataDeleter,
      LongPredicate deletionGate,
      int maxHistoryJobCount,
      long nowMillis) {
    this(
        context,
        garbageExecutor,
        jobExecutor,
        stagedDataDeleter,
        deletionGate,
        maxHistoryJobCount,
        HistoryBudget.createForThisProcess().getMaxRetainedBytes(),
        nowMillis);
  }

  GarbageCollector(
      LeaderContext context,
      Executor garbageExecutor,
      Executor jobExecutor,
      Consumer<JobRecord> stagedDataDeleter,
      LongPredicate deletionGate,
      int maxHistoryJobCount,
      long maxHistoryBytes,
      long nowMillis) {
    this.stagedDataDeleter = stagedDataDeleter;
    this.deletionGate = deletionGate;
    this.garbageExecutor = garbageExecutor;
    this.garbageSweeps = new SweepSchedule(garbageExecutor, Integer.MAX_VALUE);
    this.droppedTables =
        new DroppedTableSweeper(context, garbageSweeps, DIRECTORY_SWEEP_DELAYS_MILLIS);
    this.jobSweeps = new SweepSchedule(jobExecutor, MAX_JOB_FAILURE_COUNT);
    this.expirySweeps = new SweepSchedule(jobExecutor, 1);
    this.nextScanMillis = nowMillis + FIRST_SCAN_DELAY_MILLIS;
    this.context = context;
    this.objectStore = context.connectorContext().objectStore();
    this.maxHistoryJobCount = maxHistoryJobCount;
    this.maxHistoryBytes = maxHistoryBytes;
    this.queryHistory = new QueryHistory(maxHistoryJobCount, maxHistoryBytes);
    this.requestArchive = new RequestArchive(context);
    this.loadKeyArchive = new LoadKeyArchive(context);
  }

  /** Keeps the matching queries in the history. It must precede the first pass. */
  public void retainResults(Predicate<JobRecord> isInUse) {
    isResultInUse = isInUse;
  }

  /** Delays the deletion of the supplied files. It must precede the first pass. */
  public void retainFiles(Supplier<Set<String>> uris) {
    pinnedUris = uris;
  }

  /** Sweeps ended jobs again, because a worker that still ran them has returned. Thread-safe. */
  public void requestSweeps(List<String> jobIds) {
    resweptJobIds.addAll(jobIds);
  }

  /** Starts the sweeps that are due at {@code nowMillis}, and logs those that are complete. */
  public void collectGarbage(long nowMillis) {
    expireQueries(nowMillis);
    boolean canArchive = archiving.isDone();
    CatalogExport.Content catalog = context.state().getCatalog().getContent();
    List<Garbage> garbageEntries = context.state().getGarbage().listGarbage();
    List<JobRecord> finishedJobs = listFinishedJobs();
    if (canArchive) {
      // The next pass repeats what an outage has interrupted.
      archiving =
          CompletableFuture.runAsync(
              () -> {
                loadKeyArchive.storeOutcomes(finishedJobs);
                finishedJobs.forEach(this::archiveLargeCommits);
                requestArchive.archiveRequests();
              },
              garbageExecutor);
    }
    if (!deletionGate.test(nowMillis)) {
      return;
    }
    if (packMerge.isDone()) {
      packMerge = CompletableFuture.runAsync(requestArchive::mergePacks, garbageExecutor);
    }
    droppedTables.sweepTables(catalog, nowMillis);
    Sweep.Builder sweep = Sweep.newBuilder();
    Set<String> retainedUris = pinnedUris.get();
    for (Garbage garbage : garbageEntries) {
      if (mayDeleteAny(garbage, retainedUris)) {
        continue;
      }
      List<Long> delaysMillis =
          garbage.getDirectoryUrisCount() > 0
              ? DIRECTORY_SWEEP_DELAYS_MILLIS
              : FILE_SWEEP_DELAYS_MILLIS;
      if (garbageSweeps.advanceSweeps(
          "garbage " + garbage.getGarbageId(),
          garbage.getTimeMillis(),
          delaysMillis,
          nowMillis,
          () -> deleteGarbage(garbage))) {
        sweep.addDeletedGarbageIds(garbage.getGarbageId());
      }
    }

    resweptJobIds.removeIf(jobId -> context.state().getJobs().findJob(jobId).isEmpty());
    for (JobRecord job : finishedJobs) {
      if (needsSweep(job)
          && sweep.getSweptJobIdsCount() < MAX_JOBS_PER_PASS
          && jobSweeps.advanceSweeps(
              "job " + job.getJobId(),
              resweptJobIds.contains(job.getJobId()) ? nowMillis : job.getEndTimeMillis(),
              DIRECTORY_SWEEP_DELAYS_MILLIS,
              nowMillis,
              () -> deleteJobData(job))) {
        resweptJobIds.remove(job.getJobId());
        sweep.addSweptJobIds(job.getJobId());
      }
    }
    if (nowMillis >= nextScanMillis) {
      nextScanMillis = nowMillis + SCAN_INTERVAL_MILLIS;
      try {
        sweep.addAllOrphanedJobIds(OrphanScan.listOrphanedJobIds(context));
      } catch (RuntimeException e) {
        logger.warn("Cannot scan the storage for orphans: {}", e.toString());
      }
    }
    finishedJobs.stream()
        .filter(job -> job.getIsDeleted() && job.getIsSwept() && !awaitsProbe(job, nowMillis))
        .forEach(job -> sweep.addExpiredJobIds(job.getJobId()));
    // Separate limits, so that many small batch jobs cannot expire a stream's last checkpoint.
    addExpiredJobs(
        sweep,
        nowMillis,
        Long.MAX_VALUE,
        finishedJobs.stream()
            .filter(job -> JobRecords.isResumable(job) && !JobRecords.holdsViewState(job))
            .toList());
    addExpiredJobs(
        sweep,
        nowMillis,
        maxHistoryBytes,
        finishedJobs.stream()
            .filter(job -> !JobRecords.isResumable(job) && !JobRecords.isQuery(job))
            .filter(job -> !describesRetainedTables(job))
            .filter(job -> !describesPartialCheckpoint(job) && !awaitsProbe(job, nowMillis))
            .toList());
    Set<String> expiredIds =
        PartialCheckpoints.adjustExpiry(context.state(), List.copyOf(sweep.getExpiredJobIdsList()));
    sweep.clearExpiredJobIds().addAllExpiredJobIds(expiredIds);
    if (!sweep.build().equals(Sweep.getDefaultInstance())) {
      context.log().appendRecord(LogRecord.newBuilder().setSweep(sweep));
    }
  }

  private static boolean mayDeleteAny(Garbage garbage, Set<String> uris) {
    return !uris.isEmpty()
        && (garbage.hasStoredUris()
            || garbage.getFileUrisList().stream().anyMatch(uris::contains)
            || garbage.getDirectoryUrisList().stream()
                .anyMatch(
                    directory -> uris.stream().anyMatch(uri -> uri.startsWith(directory + "/"))));
  }

  /** Omits the queries that need no sweep. */
  private List<JobRecord> listFinishedJobs() {
    JobStore jobs = context.state().getJobs();
    return Streams.concat(
            jobs.listWritingJobs().stream(),
            jobs.getFinishedQueries().listUnsweptQueries().stream(),
            resweptJobIds.stream()
                .flatMap(jobId -> jobs.findJob(jobId).stream())
                .filter(job -> JobRecords.isQuery(job) && job.getIsSwept()))
        .filter(JobRecords::isFinished)
        .toList();
  }

  /** Deletes nothing, so the masters' memory stays bounded while deletions are not allowed. */
  private void expireQueries(long nowMillis) {
    FinishedQueries.Prefix queries =
        queryHistory.selectCandidates(context.state().getJobs().getFinishedQueries(), nowMillis);
    Sweep.Builder sweep = Sweep.newBuilder();
    for (JobRecord job : queryHistory.listExpiredJobs(queries, isResultInUse, nowMillis)) {
      sweep.addExpiredJobIds(job.getJobId());
      jobSweeps.cancelSweeps("job " + job.getJobId());
    }
    if (sweep.getExpiredJobIdsCount() > 0) {
      context.log().appendRecord(LogRecord.newBuilder().setSweep(sweep));
    }
  }

  /**
   * A running job's checkpoint may be large and inline, but a history of them would fill the heap.
   */
  private void archiveLargeCommits(JobRecord job) {
    for (Commit commit : JobRecords.listRetainedCommits(job)) {
      if (commit.getContent().getContent().size() > BlobStore.MAX_RETAINED_INLINE_BYTES) {
        context
            .log()
            .appendRecord(
                LogRecord.newBuilder()
                    .setJobId(job.getJobId())
                    .setArchivedCommit(
                        commit.toBuilder()
                            .setContent(
                                context.blobs().archiveBlob(job.getJobId(), commit.getContent()))));
      }
    }
  }

  private void addExpiredJobs(
      Sweep.Builder sweep, long nowMillis, long maxBytes, List<JobRecord> jobs) {
    List<JobRecord> sortedJobs =
        jobs.stream().sorted(Comparator.comparingLong(JobRecord::getEndTimeMillis)).toList();
    int retainedCount = 0;
    long remainingBytes = maxBytes;
    for (JobRecord job : sortedJobs.reversed()) {
      remainingBytes -= JobRecordSizes.computeWeightedBytes(job);
      if (remainingBytes < 0 || retainedCount == maxHistoryJobCount) {
        break;
      }
      retainedCount++;
    }
    int excessCount = jobs.size() - retainedCount;
    Stream.concat(
            sortedJobs.subList(0, excessCount).stream(),
            LargeJobHistory.listExcessJobs(
                sortedJobs.subList(excessCount, jobs.size()), maxHistoryJobCount)
                .stream())
        .limit(MAX_JOBS_PER_PASS)
        .filter(job -> !needsSweep(job))
        // The last chance to delete late writes in the sinks, which only the job's record names.
        .filter(
            job ->
                !hasStagedData(job)
                    || expirySweeps.advanceSweeps(
                        "job " + job.getJobId(),
                        nowMillis,
                        FILE_SWEEP_DELAYS_MILLIS,
                        nowMillis,
                        () -> deleteLateWrites(job)))
        .forEach(job -> sweep.addExpiredJobIds(job.getJobId()));
  }

  private void deleteLateWrites(JobRecord job) {
    // Without the job's record, an intent would keep the load key.
    if (!JobRecords.holdsLoadKey(job)) {
      new LoadKeyArchive(context).storeOutcome(job);
    }
    stagedDataDeleter.accept(job);
  }

  /** A successor that has published nothing does not record which tables hold the checkpoint. */
  private boolean describesPartialCheckpoint(JobRecord job) {
    return job.getPublicationProgress().getPublishedSinkIndexesCount() > 0
        && context.state().getJobs().findJob(job.getSuccessorJobId()).isPresent()
        && !PublishRequests.isPublished(
            context.state(), job, job.getPublicationProgress().getCheckpointId());
  }

  /**
   * Until a successor has a checkpoint of its own, only the plan of {@code job} names the rows of
   * the retained tables that belong to its checkpoint.
   */
  private boolean describesRetainedTables(JobRecord job) {
    return JobRecords.hasRetainedTables(job)
        && context
            .state()
            .getJobs()
            .findJob(job.getSuccessorJobId())
            .filter(
                next ->
                    next.getLastCommit().getCheckpointId() == job.getLastCommit().getCheckpointId())
            .filter(next -> JobRecords.isResumable(next) || describesRetainedTables(next))
            .isPresent();
  }

  private static boolean awaitsProbe(JobRecord job, long nowMillis) {
    return TableOutcomes.hasUnknownTable(job)
        && nowMillis - job.getEndTimeMillis() < UNKNOWN_OUTCOME_RETENTION.toMillis();
  }

  private boolean needsSweep(JobRecord job) {
    return !job.getIsSwept() || resweptJobIds.contains(job.getJobId());
  }

  private void deleteGarbage(Garbage garbage) {
    readStoredUris(garbage).ifPresent(this::deleteFiles);
    garbage
        .getDirectoryJobIdsList()
        .forEach(
            jobId -> SavepointDirectory.locateDirectory(context, jobId).deletePeriodicSavepoints());
    garbage
        .getBlobJobIdsList()
        .forEach(
            jobId -> objectStore.deleteDirectory(context.blobs().getDirectory(jobId), Set.of()));
    garbage
        .getDirectoryJobIdsList()
        .forEach(
            jobId ->
                objectStore.deleteDirectory(
                    context.connectorContext().getJobDirectory(jobId), Set.of()));
  }

  /** Returns nothing if the list has been deleted with the other files of its finished job. */
  private Optional<Garbage> readStoredUris(Garbage garbage) {
    if (!garbage.hasStoredUris()) {
      return Optional.of(garbage);
    }
    Blob blob =
        garbage.getStoredUris().toBuilder()
            .setUri(resolveUri(garbage.getStoredUris().getUri()))
            .build();
    return objectStore
        .getMetadata(blob.getUri())
        .map(_ -> context.blobs().readBlob(blob, Garbage.parser()));
  }

  private void deleteFiles(Garbage garbage) {
    Set<String> retainedUris = resolveUris(garbage.getRetainedUrisList());
    ParallelRequests.runInParallel(
        List.copyOf(resolveUris(garbage.getFileUrisList())), objectStore::deleteObject);
    resolveUris(garbage.getDirectoryUrisList())
        .forEach(uri -> objectStore.deleteDirectory(uri, retainedUris));
  }

  private Set<String> resolveUris(Collection<String> uris) {
    return uris.stream()
        .filter(uri -> !uri.isEmpty())
        .map(this::resolveUri)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private String resolveUri(String uri) {
    return StorageKeys.resolveInStorage(context.connectorContext().storageUri(), uri);
  }

  private void deleteJobData(JobRecord job) {
    // A cancellation can overtake the write of the intent, so each sweep deletes it again.
    new LoadKeyArchive(context).storeOutcome(job);
    // The directory of a job with unpublished commits stays for the jobs that resume it.
    if (job.getUnpublishedCommitsCount() == 0) {
      String jobDirectory = context.connectorContext().getJobDirectory(job.getJobId());
      Set<String> retainedUris =
          resolveUris(
              CommitContent.readCommit(
                      context.blobs(), job.getJobId(), job.getSubmission(), job.getLastCommit())
                  .retainedUris());
      List<String> retainedDirectories = new ArrayList<>();
      if (JobRecords.hasRetainedTables(job)) {
        PINNED_INPUT_DIRECTORY_NAMES.forEach(
            name -> retainedDirectories.add(jobDirectory + "/" + name));
      }
      if (TableOutcomes.hasUnknownTable(job)) {
        // A probe takes a missing write intent as proof that no write was sent.
        retainedDirectories.add(context.connectorContext().getWriteIntentDirectory(job.getJobId()));
      }
      objectStore.deleteDirectory(
          jobDirectory,
          uri ->
              retainedUris.contains(uri)
                  || retainedDirectories.stream()
                      .anyMatch(directory -> uri.startsWith(directory + "/")));
    }
    Set<String> blobUris =
        resolveUris(
            Stream.concat(
                    Stream.of(job.getSubmission().getPlan()),
                    JobRecords.listRetainedCommits(job).stream().map(Commit::getContent))
                .map(Blob::getUri)
                .toList());
    // A commit can be archived after this sweep has read the job's record.
    String archivePrefix = context.blobs().getArchiveDirectory(job.getJobId()) + "/";
    objectStore.deleteDirectory(
        context.blobs().getDirectory(job.getJobId()),
        uri -> blobUris.contains(uri) || uri.startsWith(archivePrefix));
    if (hasStagedData(job)) {
      stagedDataDeleter.accept(job);
    }
  }

  private static boolean hasStagedData(JobRecord job) {
    return job.getSubmission().getSinksCount() > 0;
  }
}
