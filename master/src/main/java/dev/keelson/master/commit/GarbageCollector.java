package dev.keelson.master.commit;

import com.google.protobuf.ByteString;
import dev.keelson.master.state.JobRecords;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.log.Garbage;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Sweep;
import dev.keelson.storage.ObjectStore;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes what the log names as garbage, and bounds the job history. One thread calls it.
 *
 * <p>Invariant: it acts only on applied records, and garbage never becomes live again, so a deposed
 * leader that keeps sweeping deletes nothing that is needed.
 */
public final class GarbageCollector {
  private static final Logger logger = LoggerFactory.getLogger(GarbageCollector.class);

  // A cancelled attempt can still write for a moment, and one on a paused worker for much longer.
  private static final List<Long> DIRECTORY_SWEEP_DELAYS_MILLIS = List.of(0L, 3_000L, 123_000L);
  private static final List<Long> FILE_SWEEP_DELAYS_MILLIS = List.of(0L);
  private static final long RETRY_DELAY_MILLIS = 10_000;
  // A finished job whose sink is gone for good must still leave the history.
  private static final int MAX_JOB_FAILURE_COUNT = 360;
  // A pass logs its progress at its end, so it must be short against an epoch.
  private static final int MAX_JOBS_PER_PASS = 200;
  private static final long FIRST_SCAN_DELAY_MILLIS = 20_000;
  private static final long SCAN_INTERVAL_MILLIS = 300_000;

  /**
   * The soft state of one garbage entry or job. The delays count from a logged time, so a new
   * leader continues the schedule, and short epochs still complete it.
   */
  private static final class SweepProgress {
    final long startMillis;
    int failureCount;
    long nextSweepMillis = Long.MIN_VALUE;

    SweepProgress(long startMillis) {
      this.startMillis = startMillis;
    }
  }

  private final LeaderContext context;
  private final ObjectStore objectStore;
  private final int maxHistoryJobCount;
  private final Map<String, SweepProgress> progressByName = new HashMap<>();
  private final Set<String> resweptJobIds = ConcurrentHashMap.newKeySet();
  private long nextScanMillis;

  public GarbageCollector(LeaderContext context, int maxHistoryJobCount, long nowMillis) {
    this.nextScanMillis = nowMillis + FIRST_SCAN_DELAY_MILLIS;
    this.context = context;
    this.objectStore = context.connectorContext().objectStore();
    this.maxHistoryJobCount = maxHistoryJobCount;
  }

  /** Sweeps ended jobs again, because a worker that still ran them has returned. Thread-safe. */
  public void requestSweeps(List<String> jobIds) {
    resweptJobIds.addAll(jobIds);
  }

  /** Performs the sweeps that are due at {@code nowMillis}, and logs those that are complete. */
  public void collectGarbage(long nowMillis) throws InterruptedException {
    Sweep.Builder sweep = Sweep.newBuilder();
    for (Garbage garbage : context.state().listGarbage()) {
      List<Long> delaysMillis =
          garbage.getDirectoryUrisCount() > 0
              ? DIRECTORY_SWEEP_DELAYS_MILLIS
              : FILE_SWEEP_DELAYS_MILLIS;
      if (advanceSweeps(
          "garbage " + garbage.getGarbageId(),
          garbage.getTimeMillis(),
          delaysMillis,
          Integer.MAX_VALUE,
          nowMillis,
          () -> deleteGarbage(garbage))) {
        sweep.addDeletedGarbageIds(garbage.getGarbageId());
      }
    }
    List<JobRecord> finishedJobs =
        context.state().listJobs().stream().filter(JobRecords::isFinished).toList();
    resweptJobIds.removeIf(jobId -> context.state().findJob(jobId).isEmpty());
    for (JobRecord job : finishedJobs) {
      if (needsSweep(job)
          && sweep.getSweptJobIdsCount() < MAX_JOBS_PER_PASS
          && advanceSweeps(
              "job " + job.getJobId(),
              resweptJobIds.contains(job.getJobId()) ? nowMillis : job.getEndTimeMillis(),
              DIRECTORY_SWEEP_DELAYS_MILLIS,
              MAX_JOB_FAILURE_COUNT,
              nowMillis,
              () -> deleteJobData(job))) {
        resweptJobIds.remove(job.getJobId());
        sweep.addSweptJobIds(job.getJobId());
      }
    }
    if (nowMillis >= nextScanMillis) {
      nextScanMillis = nowMillis + SCAN_INTERVAL_MILLIS;
      runOnce(
          "scan the storage for orphans",
          () -> sweep.addAllOrphanedJobIds(OrphanScan.listOrphanedJobIds(context)));
    }
    // Separate limits, so that many small batch jobs cannot expire a stream's last checkpoint.
    addExpiredJobs(sweep, finishedJobs.stream().filter(JobRecords::isResumable).toList());
    addExpiredJobs(
        sweep, finishedJobs.stream().filter(job -> !JobRecords.isResumable(job)).toList());
    if (!sweep.build().equals(Sweep.getDefaultInstance())) {
      context.log().appendRecord(LogRecord.newBuilder().setSweep(sweep));
    }
  }

  private void addExpiredJobs(Sweep.Builder sweep, List<JobRecord> jobs) {
    jobs.stream()
        .sorted(Comparator.comparingLong(JobRecord::getEndTimeMillis))
        .limit(Math.clamp(jobs.size() - maxHistoryJobCount, 0, MAX_JOBS_PER_PASS))
        .filter(job -> !needsSweep(job))
        .forEach(
            job -> {
              // The last chance to delete late writes in the sinks, which only the job's record
              // names.
              runOnce("sweep the sinks of job " + job.getJobId(), () -> deleteStagedData(job));
              sweep.addExpiredJobIds(job.getJobId());
            });
  }

  private boolean needsSweep(JobRecord job) {
    return !job.getIsSwept() || resweptJobIds.contains(job.getJobId());
  }

  private static void runOnce(String description, Runnable action) {
    try {
      action.run();
    } catch (RuntimeException e) {
      logger.warn("Cannot {}: {}", description, e.toString());
    }
  }

  /** Runs {@code deletion} if it is due, and returns whether that was its last run. */
  private boolean advanceSweeps(
      String name,
      long startMillis,
      List<Long> delaysMillis,
      int maxFailureCount,
      long nowMillis,
      Runnable deletion)
      throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    // An earlier leader's clock may have been ahead.
    SweepProgress progress =
        progressByName.computeIfAbsent(
            name, _ -> new SweepProgress(Math.min(startMillis, nowMillis)));
    if (nowMillis < progress.nextSweepMillis) {
      return false;
    }
    try {
      deletion.run();
      for (long delayMillis : delaysMillis) {
        progress.nextSweepMillis = progress.startMillis + delayMillis;
        if (progress.nextSweepMillis > nowMillis) {
          return false;
        }
      }
    } catch (RuntimeException e) {
      if (progress.failureCount++ == 0) {
        logger.warn("Cannot delete the files of {}; retrying: {}", name, e.toString());
      }
      if (progress.failureCount < maxFailureCount) {
        progress.nextSweepMillis = nowMillis + RETRY_DELAY_MILLIS;
        return false;
      }
      logger.warn(
          "Leaving the files of {} after {} failures: {}", name, maxFailureCount, e.toString());
    }
    progressByName.remove(name);
    return true;
  }

  private void deleteGarbage(Garbage garbage) {
    garbage.getFileUrisList().forEach(objectStore::deleteObject);
    Set<String> retainedUris = Set.copyOf(garbage.getRetainedUrisList());
    garbage.getDirectoryUrisList().forEach(uri -> objectStore.deleteDirectory(uri, retainedUris));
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

  private void deleteJobData(JobRecord job) {
    CommitContent commit = CommitContent.readCommit(context.blobs(), job, job.getLastCommit());
    String jobDirectory = context.connectorContext().getJobDirectory(job.getJobId());
    Set<String> retainedUris = new HashSet<>(commit.retainedUris());
    if (JobRecords.hasRetainedTables(job)) {
      objectStore
          .listObjects(jobDirectory + "/snapshots")
          .forEach(copy -> retainedUris.add(copy.uri()));
    }
    objectStore.deleteDirectory(jobDirectory, retainedUris);
    objectStore.deleteDirectory(
        context.blobs().getDirectory(job.getJobId()),
        Set.copyOf(
            List.of(
                job.getLastCommit().getContent().getUri(),
                job.getSubmission().getPlan().getUri())));
    deleteStagedData(job);
  }

  private void deleteStagedData(JobRecord job) {
    // A resolved job's publication has an unknown outcome and may still refer to the staged files.
    if (job.getIsResolved() || job.getSubmission().getSinksCount() == 0) {
      return;
    }
    CommitContent commit = CommitContent.readCommit(context.blobs(), job, job.getLastCommit());
    try (JobSinks sinks = new JobSinks(context, job.getSubmission())) {
      for (int sinkIndex = 0; sinkIndex < job.getSubmission().getSinksCount(); sinkIndex++) {
        List<ByteString> decidedWrites =
            (sinkIndex < commit.sinks().size()
                    ? commit.sinks().get(sinkIndex)
                    : SinkWrites.getDefaultInstance())
                .getPendingWritesList();
        sinks.getCommitter(sinkIndex).deleteStagedData(job.getJobId(), decidedWrites);
      }
    }
  }
}
