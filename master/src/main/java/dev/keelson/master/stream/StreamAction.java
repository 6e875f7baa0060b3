package dev.keelson.master.stream;

import dev.keelson.protocol.control.Backfill;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.StreamCommand;
import dev.keelson.protocol.log.StreamFailures;
import dev.keelson.protocol.plan.Failure;
import java.util.List;
import java.util.stream.Stream;

/** What the host of a {@link StreamCoordinator} must do, in the order of the actions. */
public sealed interface StreamAction {
  /** Sends {@code command} on the worker's control connection, or drops it if there is none. */
  record SendCommand(String workerId, StreamCommand command) implements StreamAction {}

  /**
   * Appends the checkpoint to the log and calls {@link StreamCoordinator#handleDecision}; then
   * publishes each sink that has a commit and calls {@link StreamCoordinator#handlePublication}.
   *
   * @param garbageFiles state files that only earlier checkpoints refer to, and published rows
   * @param garbageDirectories the state directories of ended executions. They are garbage except
   *     for the files that {@code checkpoint} refers to.
   */
  record DecideCheckpoint(
      String jobId,
      StreamCheckpoint checkpoint,
      List<String> garbageFiles,
      List<String> garbageDirectories)
      implements StreamAction {
    DecideCheckpoint withCheckpoint(StreamCheckpoint newCheckpoint) {
      return new DecideCheckpoint(jobId, newCheckpoint, garbageFiles, garbageDirectories);
    }

    DecideCheckpoint withGarbageDirectory(String uri) {
      return new DecideCheckpoint(
          jobId,
          checkpoint,
          garbageFiles,
          Stream.concat(garbageDirectories.stream(), Stream.of(uri)).toList());
    }
  }

  /**
   * Runs {@code backfill} in the batch scheduler, and calls {@link
   * StreamCoordinator#completeBackfill} or {@link StreamCoordinator#failBackfill}.
   */
  record StartBackfill(String jobId, Backfill backfill) implements StreamAction {}

  /**
   * Deletes the shuffle data of the job's backfill, which has failed or whose checkpoint is
   * decided.
   */
  record EndBackfill(String jobId) implements StreamAction {}

  /**
   * Repairs the files of {@code checkpoint}, which is published, or else appends a successor that
   * starts a replay. Then calls {@link StreamCoordinator#handleRestore}, or fails the job.
   */
  record RestoreState(String jobId, StreamCheckpoint checkpoint, Failure cause)
      implements StreamAction {}

  /** Appends {@code failures} to the log, for the next leader. */
  record LogFailures(String jobId, StreamFailures failures) implements StreamAction {}

  /** Ends the job as FAILED. The coordinator has cancelled its tasks and removed it. */
  record FailJob(String jobId, Failure failure) implements StreamAction {}

  /** Ends the job as STOPPED. The coordinator has cancelled its tasks and removed it. */
  record StopJob(String jobId) implements StreamAction {}

  /**
   * Ends the job of a view as SUCCEEDED, because its sink has caught up. The coordinator has
   * removed it.
   */
  record CompleteJob(String jobId) implements StreamAction {}
}
