package dev.keelson.master.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.keelson.api.client.SavepointStatus;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MonitoredOperation;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.commit.Retrier;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.stream.ReplayRules;
import dev.keelson.master.stream.StreamAction;
import dev.keelson.protocol.control.SavepointManifest;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.spi.option.StreamOptions;
import dev.keelson.storage.ObjectUris;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The savepoints of one leader's stream jobs: it takes them periodically and on request, and
 * restores damaged state from them. Thread-safe.
 */
public final class Savepoints {
  private static final Logger logger = LoggerFactory.getLogger(Savepoints.class);

  /** A job's first savepoint follows its submission by this fraction of the interval. */
  private static final int FIRST_DELAY_DIVISOR = 60;

  private static final int RETRY_DELAY_DIVISOR = 6;

  /** Many jobs are due at once after a failover or an upgrade. */
  private static final int MAX_PERIODIC_WRITE_COUNT = 2;

  private static final Duration REQUEST_WAIT = Duration.ofSeconds(10);

  private record Schedule(long intervalMillis, long dueMillis) {}

  private final LeaderContext context;
  private final WorkerCaller workers;
  private final Executor executor;
  private final CheckpointFiles files;
  private final Replays replays;
  private final SavepointWriter writer;

  /** By directory. A restore reads the savepoints that a write would delete. */
  private final LoadingCache<String, Lock> locks =
      CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(_ -> new ReentrantLock()));

  private final Map<String, Schedule> schedulesByJobId = new ConcurrentHashMap<>();
  private final Set<String> writingJobIds = ConcurrentHashMap.newKeySet();
  private final Map<String, Future<Savepoint>> requestsByUri = new ConcurrentHashMap<>();

  /**
   * {@code executor} runs each task on a thread of its own, which the end of the epoch interrupts.
   */
  public Savepoints(LeaderContext context, WorkerCaller workers, Executor executor) {
    this.context = context;
    this.workers = workers;
    this.executor = executor;
    files = new CheckpointFiles(workers);
    replays = new Replays(context.connectorContext().objectStore());
    writer = new SavepointWriter(context, files);
  }

  public Replays getReplays() {
    return replays;
  }

  public SavepointTakeover createTakeover(String savepointUri) {
    return new SavepointTakeover(context, workers, replays, savepointUri);
  }

  /** Returns the files that a savepoint is copying. It must follow the listing of the garbage. */
  public Set<String> listPinnedUris() {
    return writer.listPinnedUris();
  }

  /**
   * Schedules the savepoints of a live job, and returns the recorder of its checkpoints if it can
   * replay them. A materialized view needs neither, because it can be filled again.
   */
  public Optional<CommitRecorder> addJob(JobRecord job, JobPlan plan) {
    if (plan.hasViewJob()) {
      return Optional.empty();
    }
    long intervalMillis = StreamOptions.SAVEPOINT_INTERVAL.getValue(plan.getSettings()).toMillis();
    long startMillis =
        job.getSubmitTimeMillis() > 0 ? job.getSubmitTimeMillis() : System.currentTimeMillis();
    schedulesByJobId.put(
        job.getJobId(),
        new Schedule(intervalMillis, startMillis + intervalMillis / FIRST_DELAY_DIVISOR));
    return ReplayRules.findObstacle(plan.getStream()).isPresent()
        ? Optional.empty()
        : Optional.of(
            new CommitRecorder(() -> locateDirectory(job.getJobId()), context.epoch(), executor));
  }

  public void removeJob(String jobId) {
    schedulesByJobId.remove(jobId);
  }

  private SavepointDirectory locateDirectory(String jobId) {
    return SavepointDirectory.locateDirectory(context, getJob(jobId));
  }

  private JobRecord getJob(String jobId) {
    return context
        .state()
        .getJobs()
        .findJob(jobId)
        .orElseThrow(
            () ->
                new RequestRefusedException(
                    Reason.NOT_FOUND, "Job %s does not exist".formatted(jobId)));
  }

  /** Starts the periodic savepoints that are due. One thread calls it, and it does not block. */
  public void startDueSavepoints(long nowMillis) {
    schedulesByJobId.forEach(
        (jobId, schedule) -> {
          if (nowMillis >= schedule.dueMillis()
              && writingJobIds.size() < MAX_PERIODIC_WRITE_COUNT
              && writingJobIds.add(jobId)) {
            executor.execute(() -> runSchedule(jobId, schedule.intervalMillis(), nowMillis));
          }
        });
  }

  private void runSchedule(String jobId, long intervalMillis, long nowMillis) {
    long delayMillis = intervalMillis / RETRY_DELAY_DIVISOR;
    try {
      delayMillis = writePeriodicSavepoint(jobId, intervalMillis, nowMillis);
    } catch (InterruptedException | LeadershipLostException | CancellationException _) {
      // The epoch or the job has ended.
    } catch (RequestRefusedException _) {
      // The job has no published checkpoint yet.
      delayMillis = intervalMillis / FIRST_DELAY_DIVISOR;
    } catch (KeelsonException e) {
      logger.warn("A savepoint of job {} failed: {}", jobId, e.getMessage());
      context
          .log()
          .appendWarning(
              jobId, "A periodic savepoint failed, and will be repeated: " + e.getMessage());
    } finally {
      schedulesByJobId.replace(jobId, new Schedule(intervalMillis, nowMillis + delayMillis));
      writingJobIds.remove(jobId);
    }
  }

  /** Returns the time until the next one. */
  private long writePeriodicSavepoint(String jobId, long intervalMillis, long nowMillis)
      throws InterruptedException {
    StreamCheckpoint checkpoint =
        context
            .blobs()
            .readBlob(getJob(jobId).getLastCommit().getContent(), StreamCheckpoint.parser());
    Optional<SavepointManifest> latest =
        locateDirectory(jobId).listSavepoints().stream()
            .filter(
                savepoint ->
                    ObjectUris.getFileName(savepoint.uri())
                        .startsWith(SavepointDirectory.PERIODIC_PREFIX))
            .map(Savepoint::manifest)
            .findFirst()
            .filter(manifest -> manifest.getJobId().equals(jobId));
    if (latest.isPresent()) {
      long remainingMillis = latest.get().getTimeMillis() + intervalMillis - nowMillis;
      StreamCheckpoint saved = latest.get().getCheckpoint();
      if (remainingMillis > 0) {
        return Math.min(remainingMillis, intervalMillis);
      } else if (saved.getRecordCount() == checkpoint.getRecordCount()
          && CheckpointFiles.indexFiles(saved).equals(CheckpointFiles.indexFiles(checkpoint))) {
        return intervalMillis;
      }
    }
    var _ = writeSavepoint(jobId, SavepointDirectory.PERIODIC_PREFIX + UUID.randomUUID());
    return intervalMillis;
  }

  private Savepoint writeSavepoint(String jobId, String name) throws InterruptedException {
    SavepointDirectory directory = locateDirectory(jobId);
    Lock lock = acquireLock(directory);
    try {
      return writer.writeSavepoint(jobId, directory, name);
    } finally {
      try {
        Map<String, List<String>> objects = directory.indexObjects();
        // The listing then has no savepoint that a later leader is writing.
        context.log().confirmLeadership();
        directory.deleteObsoleteObjects(objects);
      } finally {
        lock.unlock();
      }
    }
  }

  private Lock acquireLock(SavepointDirectory directory) throws InterruptedException {
    Lock lock = locks.getUnchecked(directory.uri());
    try (var _ = MonitoredOperation.awaitOtherOperation()) {
      lock.lockInterruptibly();
    }
    return lock;
  }

  /**
   * Starts the savepoint of {@code requestId} unless it has started, and waits briefly for it. A
   * later leader continues the same request.
   */
  public SavepointStatus requestSavepoint(String jobId, String requestId)
      throws InterruptedException {
    JobRecord job = getJob(jobId);
    if (!JobRecords.isResumable(job) || job.getSubmission().hasViewJob()) {
      throw new RequestRefusedException(
          Reason.INVALID_STATE,
          "Job %s has no state to save; expected a running or resumable stream job that maintains no materialized view"
              .formatted(jobId));
    }
    String name =
        SavepointDirectory.REQUESTED_PREFIX
            + UUID.nameUUIDFromBytes((jobId + "/" + requestId).getBytes(UTF_8));
    String uri = locateDirectory(jobId).resolveName(name);
    FutureTask<Savepoint> task = new FutureTask<>(() -> writeSavepoint(jobId, name));
    Future<Savepoint> request =
        Objects.requireNonNullElse(requestsByUri.putIfAbsent(uri, task), task);
    if (request.equals(task)) {
      executor.execute(task);
    }
    try {
      Savepoint savepoint = request.get(REQUEST_WAIT.toMillis(), TimeUnit.MILLISECONDS);
      requestsByUri.remove(uri);
      return new SavepointStatus(uri, true, savepoint.getCheckpointId());
    } catch (TimeoutException _) {
      return new SavepointStatus(uri, false, 0);
    } catch (ExecutionException e) {
      requestsByUri.remove(uri);
      // Throws if the end of the epoch has interrupted the task, so that the client asks the next
      // leader.
      context.log().confirmLeadership();
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    }
  }

  /** See {@link StateRestorer#restoreState}. Blocks. */
  public StreamAction.DecideCheckpoint restoreState(
      StreamAction.RestoreState action, StreamPlan plan) throws InterruptedException {
    String jobId = action.jobId();
    Lock lock = acquireLock(locateDirectory(jobId));
    try {
      StateRestorer restorer = new StateRestorer(context, files, replays, getJob(jobId), plan);
      StreamCheckpoint restored =
          Retrier.createForOutages(context, jobId)
              .call(
                  "Restoring the state",
                  () -> restorer.restoreState(action.checkpoint(), action.cause()));
      return new StreamAction.DecideCheckpoint(
          jobId,
          restored,
          List.copyOf(Replays.listDroppedFiles(action.checkpoint(), restored)),
          List.of());
    } finally {
      lock.unlock();
    }
  }
}
