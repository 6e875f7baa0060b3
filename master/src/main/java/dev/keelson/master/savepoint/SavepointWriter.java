package dev.keelson.master.savepoint;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.commit.PublishRequests;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.stream.CheckpointAssembler;
import dev.keelson.protocol.control.SavepointManifest;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.Submission;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Copies the last checkpoints of jobs to savepoints. Thread-safe; blocks. */
final class SavepointWriter {
  private static final Duration PUBLICATION_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final LeaderContext context;
  private final CheckpointFiles files;

  /** The files that are being copied, by the URI of their savepoint. */
  private final Map<String, Set<String>> pinnedUris = new ConcurrentHashMap<>();

  SavepointWriter(LeaderContext context, CheckpointFiles files) {
    this.context = context;
    this.files = files;
  }

  /** Returns the files that must stay. It must follow the listing of the garbage. */
  Set<String> listPinnedUris() {
    return pinnedUris.values().stream().flatMap(Set::stream).collect(Collectors.toSet());
  }

  /**
   * Returns the savepoint {@code name}, which is created unless it exists. One call runs per chain.
   */
  Savepoint writeSavepoint(String jobId, SavepointDirectory directory, String name)
      throws InterruptedException {
    String uri = directory.resolveName(name);
    List<Savepoint> savepoints = directory.listSavepoints();
    for (Savepoint savepoint : savepoints) {
      if (savepoint.uri().equals(uri)) {
        return savepoint;
      }
    }
    // An earlier leader may have copied another checkpoint.
    directory.store().deleteDirectory(uri, Set.of());
    StreamCheckpoint checkpoint;
    try {
      checkpoint = pinLastCheckpoint(jobId, uri);
      List<String> damagedUris = files.copyFiles(checkpoint, Optional.of(uri), savepoints);
      if (!damagedUris.isEmpty()) {
        throw new KeelsonException(
            ErrorCode.CORRUPT_DATA,
            "State file %s is damaged or missing".formatted(damagedUris.getFirst()));
      }
    } finally {
      pinnedUris.remove(uri);
    }
    awaitPublication(jobId, checkpoint.getCheckpointId());
    Submission submission = getJob(jobId).getSubmission();
    SavepointManifest manifest =
        SavepointManifest.newBuilder()
            .setCheckpoint(
                checkpoint.toBuilder()
                    .clearTemporaryFiles()
                    .clearSinks()
                    .addAllSinks(Replays.listIdleSinks(checkpoint)))
            .setClusterId(context.jobIds().getClusterId())
            .setJobId(jobId)
            .setTimeMillis(System.currentTimeMillis())
            .setIsResumedJob(
                !submission.getResumedJobId().isEmpty()
                    || checkpoint.getReplayStartCheckpointId() > 0)
            .addAllRetiredColumnIds(submission.getRetiredColumnIdsList())
            .build();
    ChecksummedMessages.writeMessage(
        directory.store(), uri + "/" + Savepoint.MANIFEST_NAME, manifest);
    return new Savepoint(uri, manifest);
  }

  private JobRecord getJob(String jobId) {
    return context
        .state()
        .getJobs()
        .findJob(jobId)
        .orElseThrow(
            () -> new CancellationException("Job %s has left the history".formatted(jobId)));
  }

  /** The files of a checkpoint that is still the last one after the pin are not yet garbage. */
  private StreamCheckpoint pinLastCheckpoint(String jobId, String uri) {
    while (true) {
      Commit commit = getJob(jobId).getLastCommit();
      StreamCheckpoint checkpoint =
          context.blobs().readBlob(commit.getContent(), StreamCheckpoint.parser());
      if (checkpoint.hasReplay() || !checkpoint.getExecution().getJobId().equals(jobId)) {
        throw new RequestRefusedException(
            Reason.INVALID_STATE,
            "Job %s has no checkpoint of its own yet, or is replaying its input from a savepoint"
                .formatted(jobId));
      }
      pinnedUris.put(uri, CheckpointAssembler.listStateFiles(checkpoint).keySet());
      if (getJob(jobId).getLastCommit().getCheckpointId() == commit.getCheckpointId()) {
        return checkpoint;
      }
    }
  }

  /** No sink may be behind a savepoint, because a replay cannot go back. */
  private void awaitPublication(String jobId, long checkpointId) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PUBLICATION_TIMEOUT.toNanos();
    while (!PublishRequests.isPublished(context.state(), getJob(jobId), checkpointId)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new RequestRefusedException(
            Reason.INVALID_STATE,
            "The sinks of job %s have not accepted checkpoint %d within %d s"
                .formatted(jobId, checkpointId, PUBLICATION_TIMEOUT.toSeconds()));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
