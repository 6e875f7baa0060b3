package dev.keelson.planner.migration;

import dev.keelson.execution.migration.DeploymentCheck;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.state.PlanRewriter;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.spi.function.Release;
import java.util.List;

/** Gives a job one meaning while its workers may be of this release or of the previous one. */
public final class MixedReleases {
  static final Release PREVIOUS_RELEASE = Release.FOURTH;

  /** The first version that no worker of the previous release has. */
  private static final int MIN_PROTOCOL_VERSION = 7;

  private MixedReleases() {}

  /** Returns whether a cluster with the active {@code protocolVersion} admits such a worker. */
  public static boolean mayHavePreviousWorker(int protocolVersion) {
    return protocolVersion < MIN_PROTOCOL_VERSION;
  }

  /** Lists the changes by which the two releases may differ for a stream job. */
  static List<MeaningChange> listChanges(JobPlan plan, StreamCheckpoint checkpoint) {
    Submission submission =
        Submission.newBuilder().setReleaseNumber(PREVIOUS_RELEASE.getNumber()).build();
    return MeaningChanges.findChanges(
            new StoredJob(submission, plan, checkpoint, false), plan.getStream())
        .stream()
        .filter(change -> change.release() == Release.CURRENT)
        .toList();
  }

  /**
   * Makes all workers read and compute a batch job's values as those of the previous release do.
   */
  public static JobPlan selectBatchRelease(JobPlan plan, int protocolVersion) {
    if (protocolVersion >= MIN_PROTOCOL_VERSION) {
      return plan;
    }
    JobPlan.Builder result = plan.toBuilder();
    result.getSettingsBuilder().clearReleaseNumber();
    if (plan.hasBatchPlannerState()) {
      result.setBatchPlannerState(
          StoredBatchPlan.rewriteState(
              plan.getBatchPlannerState(),
              PlanRewriter.createForCalls(MixedReleases::restoreDecimalCast, call -> call)));
    }
    return result.build();
  }

  /** The workers of the previous release have no kernel for Trino's conversion of a decimal. */
  private static Expression restoreDecimalCast(Expression call) {
    return SqlChanges.isTrinoDecimalCast(call)
        ? Expressions.createCast(call.getCall().getArguments(1), call.getType())
        : call;
  }

  /**
   * Returns a plan to store, which a node of the previous release refuses if it would give other
   * results. Its leader would place the job on any worker, and resume it with the former meaning.
   *
   * @param suppressedIds the changes whose former results the job keeps
   */
  public static JobPlan markStoredPlan(
      JobPlan plan, List<String> suppressedIds, int protocolVersion) {
    if (!plan.hasStream() || protocolVersion >= MIN_PROTOCOL_VERSION) {
      return plan;
    }
    List<MeaningChange> changes = listChanges(plan, StreamCheckpoint.getDefaultInstance());
    if (changes.isEmpty()) {
      return plan;
    }
    List<String> changeIds = changes.stream().map(MeaningChange::id).toList();
    JobPlan.Builder markedPlan = plan.toBuilder();
    markedPlan.getSettingsBuilder().addJarUris(DeploymentCheck.UPGRADE_MARKER_URI);
    if (changeIds.stream().anyMatch(suppressedIds::contains)) {
      // Only a leader of this release selects the former kernels, and it sets the number again.
      // Under a previous leader, DeploymentCheck fails the job.
      markedPlan.getSettingsBuilder().clearReleaseNumber();
    }
    return suppressedIds.containsAll(changeIds)
        ? markedPlan.build()
        : ResumeMarker.addMarker(markedPlan.build());
  }

  /** Returns a plan to deploy, which runs on no worker that would give other results. */
  public static JobPlan excludePreviousWorkers(
      JobPlan plan, StreamCheckpoint checkpoint, int protocolVersion) {
    return protocolVersion >= MIN_PROTOCOL_VERSION || listChanges(plan, checkpoint).isEmpty()
        ? plan
        : plan.toBuilder().setMinWorkerReleaseNumber(Release.CURRENT.getNumber()).build();
  }
}
