package dev.keelson.master.savepoint;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.state.DecisionLog;
import dev.keelson.master.stream.ReplayRules;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.CommitRecord;
import dev.keelson.protocol.control.Replay;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.protocol.plan.StreamPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/** Recovers a running job from the damage of its checkpoint's files. Blocks. */
record StateRestorer(
    LeaderContext context, CheckpointFiles files, Replays replays, JobRecord job, StreamPlan plan) {
  /** Returns a new directory for the copies of a savepoint's files that a job starts from. */
  static String createRestoreDirectory(LeaderContext context, String jobId) {
    return context.connectorContext().getJobDirectory(jobId) + "/restored/" + UUID.randomUUID();
  }

  /**
   * Returns {@code checkpoint} if its files are now intact, or else a successor that starts a
   * replay.
   *
   * @throws KeelsonException if neither is possible. The checkpoint is then unchanged.
   */
  StreamCheckpoint restoreState(StreamCheckpoint checkpoint, Failure cause) {
    SavepointDirectory directory = SavepointDirectory.locateDirectory(context, job);
    List<Savepoint> savepoints = directory.listSavepoints();
    Set<String> damagedUris =
        new TreeSet<>(files.copyFiles(checkpoint, Optional.empty(), savepoints));
    // Only a task can tell that a file without a checksum is damaged.
    CheckpointFiles.indexFiles(checkpoint).values().stream()
        .filter(file -> !file.hasCrc32C() && cause.getMessage().contains(file.getTargetUri()))
        .forEach(file -> damagedUris.add(file.getTargetUri()));
    if (damagedUris.isEmpty()) {
      context
          .log()
          .appendWarning(
              job.getJobId(),
              "The checkpoint's files are intact or were repaired from a savepoint, after: "
                  + cause.getMessage());
      return checkpoint;
    }
    StreamCheckpoint target = ReplayRules.getVisibleCheckpoint(checkpoint);
    Optional<String> obstacle =
        ReplayRules.findObstacle(plan)
            .or(
                () ->
                    Optional.of("no checkpoint has been taken with its current plan and release")
                        .filter(
                            _ ->
                                target.hasReplay()
                                    || target.getPlanDigest()
                                        != ReplayRules.computePlanDigest(plan)));
    if (obstacle.isPresent()) {
      throw createFailure(
          cause, "The job cannot replay its input from a savepoint, because " + obstacle.get());
    }
    String restoreDirectory = createRestoreDirectory(context, job.getJobId());
    StreamCheckpoint base =
        savepoints.stream()
            .map(Savepoint::getCheckpoint)
            .filter(saved -> Replays.canReplay(saved, target))
            .filter(
                saved ->
                    files.copyFiles(saved, Optional.of(restoreDirectory), savepoints).isEmpty())
            .findFirst()
            .map(saved -> CheckpointFiles.relocateFiles(saved, restoreDirectory))
            .or(
                () ->
                    Optional.of(createEmptyState(target, damagedUris))
                        .filter(empty -> Replays.canReplay(empty, target)))
            .orElseThrow(
                () ->
                    createFailure(
                        cause,
                        "No intact savepoint in %s has the job's current plan and joined tables"
                            .formatted(directory.uri())));
    List<CommitRecord> records =
        new ArrayList<>(
            directory
                .readCommitRecords()
                .subMap(base.getCheckpointId(), false, target.getCheckpointId(), false)
                .values());
    records.add(
        CommitRecord.newBuilder().setCheckpoint(CommitRecorder.removeFiles(target)).build());
    context
        .log()
        .appendRecord(
            DecisionLog.createStatusWarning(
                job.getJobId(),
                "State file %s was damaged or missing, so the job replays %d events from %s"
                    .formatted(
                        damagedUris.iterator().next(),
                        target.getRecordCount() - base.getRecordCount(),
                        base.getCheckpointId() == 0
                            ? "its start"
                            : "the savepoint of checkpoint " + base.getCheckpointId())));
    Replay.Builder replay =
        Replay.newBuilder()
            .setDamagedCheckpoint(target.toBuilder().clearSinks().clearTemporaryFiles());
    return base.toBuilder()
        .setCheckpointId(checkpoint.getCheckpointId() + 1)
        .setExecution(checkpoint.getExecution())
        .setNeedsNewExecution(true)
        .setParallelism(checkpoint.getParallelism())
        .setVisibleTimeMillis(checkpoint.getVisibleTimeMillis())
        .putAllTemporaryFiles(checkpoint.getTemporaryFilesMap())
        .clearSinks()
        .addAllSinks(Replays.listIdleSinks(checkpoint))
        .setReplay(replays.startReplay(replay, base, records, restoreDirectory))
        .build();
  }

  /** Returns the state before the first checkpoint, with the intact copies of the joined tables. */
  private StreamCheckpoint createEmptyState(StreamCheckpoint target, Set<String> damagedUris) {
    return StreamCheckpoint.newBuilder()
        .setOwnerId(target.getOwnerId())
        .setPlanDigest(target.getPlanDigest())
        .addAllSources(plan.getSettings().getStartPositionsList())
        .addAllScanCopies(
            target.getScanCopiesList().stream()
                .filter(copy -> !damagedUris.contains(copy.getUri()))
                .toList())
        .build();
  }

  private static KeelsonException createFailure(Failure cause, String reason) {
    return new KeelsonException(
        FailureCodec.getErrorCode(cause),
        "%s. %s. Restore the file from a backup, and resume the job"
            .formatted(cause.getMessage(), reason));
  }
}
