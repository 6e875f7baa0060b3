package dev.keelson.planner.migration;

import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.spi.function.Release;
import java.util.List;

/** Gives a job one meaning while its workers may be of this release or of the previous one. */
public final class MixedReleases {
  static final Release PREVIOUS_RELEASE = Release.FOURTH;

  /** The first version that no worker of the previous release has. */
  private static final int MIN_PROTOCOL_VERSION = 7;

  private MixedReleases() {}

  /** Lists the changes by which the two releases may differ for a stream job. */
  static List<String> listChangeIds(JobPlan plan, StreamCheckpoint checkpoint) {
    Submission submission =
        Submission.newBuilder().setReleaseNumber(PREVIOUS_RELEASE.getNumber()).build();
    return MeaningChanges.findChanges(
            new StoredJob(submission, plan, checkpoint, false), plan.getStream())
        .stream()
        .filter(change -> change.release() == Release.CURRENT)
        .map(MeaningChange::id)
        .toList();
  }

  /**
   * Makes all workers read and compute a batch job's values as those of the previous release do.
   */
  public static JobPlan selectBatchRelease(JobPlan plan, int protocolVersion) {
    return protocolVersion >= MIN_PROTOCOL_VERSION
        ? plan
        : plan.toBuilder().setSettings(plan.getSettings().toBuilder().clearReleaseNumber()).build();
  }

  /** Returns a plan to deploy, which runs on no worker that would give other results. */
  public static JobPlan excludePreviousWorkers(
      JobPlan plan, StreamCheckpoint checkpoint, int protocolVersion) {
    return protocolVersion >= MIN_PROTOCOL_VERSION || listChangeIds(plan, checkpoint).isEmpty()
        ? plan
        : plan.toBuilder().setMinWorkerReleaseNumber(Release.CURRENT.getNumber()).build();
  }
}
