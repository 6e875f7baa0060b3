package dev.keelson.master.stream.resume;

import dev.keelson.execution.stream.StateTimeTracker;
import dev.keelson.planner.stream.FirstReleaseFunctions;
import dev.keelson.protocol.control.OperatorSnapshot;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.spi.function.SqlVersions;
import dev.keelson.spi.option.StreamOptions;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;

/** Prepares the plans and checkpoints of earlier releases for this one. */
public final class StoredStreams {
  private StoredStreams() {}

  static boolean isFromFirstRelease(Submission submission) {
    return submission.getScriptDigest() == 0;
  }

  /** Returns the version with which a successor of {@code submission} is planned. */
  public static int getSqlVersion(Submission submission) {
    return isFromFirstRelease(submission) ? SqlVersions.FIRST_RELEASE : submission.getSqlVersion();
  }

  /** Returns the plan with the function definitions under which {@code checkpoint} was taken. */
  public static JobPlan upgradePlan(
      Submission submission, JobPlan plan, StreamCheckpoint checkpoint) {
    return isFromFirstRelease(submission) && usesFirstReleaseFunctions(submission, checkpoint)
        ? plan.toBuilder().setStream(FirstReleaseFunctions.rewritePlan(plan.getStream())).build()
        : plan;
  }

  /**
   * Every checkpoint of 272d3c3b, which ran all plans with its own definitions, has a record limit.
   */
  private static boolean usesFirstReleaseFunctions(
      Submission submission, StreamCheckpoint checkpoint) {
    return getSqlVersion(submission) == SqlVersions.FIRST_RELEASE
        && (checkpoint.getUsesFirstReleaseFunctions() || !checkpoint.hasRecordLimit());
  }

  /** Adds what earlier releases did not record. It must precede a reset of the watermark. */
  public static StreamCheckpoint upgradeCheckpoint(
      Submission submission, JobPlan plan, StreamCheckpoint checkpoint, Instant now) {
    Map<String, StreamNode> nodesByStoreId = new HashMap<>();
    StatefulOperator.listOperators(plan.getStream())
        .forEach(
            operator ->
                nodesByStoreId.put(operator.getId() + "/0", operator.getNode().getStream()));
    long clockMicros =
        ChronoUnit.MICROS.between(
            Instant.EPOCH, now.plus(StreamOptions.MAX_CLOCK_SKEW.getValue(plan.getSettings())));
    boolean mayFollowReset =
        checkpoint.getMayFollowWatermarkReset()
            || (plan.getStream().getSettings().hasWatermarkResetMicros()
                && checkpoint.getEffectiveWatermarkMicros() <= clockMicros);
    StreamCheckpoint.Builder result =
        checkpoint.toBuilder()
            .setUsesFirstReleaseFunctions(usesFirstReleaseFunctions(submission, checkpoint));
    for (OperatorSnapshot.Builder store : result.getOperatorsBuilderList()) {
      StreamNode node = nodesByStoreId.get(store.getOperatorId());
      if (node != null && !store.hasTimes() && !StateTimeTracker.listBounds(node, 0).isEmpty()) {
        store.setTimes(StateTimeTracker.estimateTimes(node, checkpoint, clockMicros));
        if (mayFollowReset) {
          // The watermark before the reset is unknown, and has emitted rows beyond the stored one.
          store.getTimesBuilder().setUnverifiedWatermarkMicros(Long.MAX_VALUE);
        }
      }
    }
    return result.build();
  }
}
