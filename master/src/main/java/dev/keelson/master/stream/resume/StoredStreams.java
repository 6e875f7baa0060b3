package dev.keelson.master.stream.resume;

import com.google.common.primitives.Ints;
import dev.keelson.execution.stream.StateTimeTracker;
import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.planner.migration.FirstReleaseFunctions;
import dev.keelson.protocol.control.OperatorSnapshot;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.IncrementalNode;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.spi.function.SqlVersions;
import dev.keelson.spi.option.StreamOptions;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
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
    Map<String, StreamNode> nodesById = new HashMap<>();
    StatefulOperator.listOperators(plan.getStream())
        .forEach(operator -> nodesById.put(operator.getId(), operator.getNode().getStream()));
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
      StreamNode node = nodesById.get(StoreNames.getOperatorId(store.build()));
      Integer storeIndex = Ints.tryParse(StoreNames.getStoreName(store.build()));
      if (node == null || storeIndex == null) {
        continue;
      }
      store.setOperatorId(
          StoreNames.formatStoreId(node.getOperatorId(), listStoreNames(node).get(storeIndex)));
      if (storeIndex == 0 && !store.hasTimes() && !StateTimeTracker.listBounds(node, 0).isEmpty()) {
        store.setTimes(StateTimeTracker.estimateTimes(node, checkpoint, clockMicros));
        if (mayFollowReset) {
          // The watermark before the reset is unknown, and has emitted rows beyond the stored one.
          store.getTimesBuilder().setUnverifiedWatermarkMicros(Long.MAX_VALUE);
        }
      }
    }
    return result.build();
  }

  /** Lists the stores of {@code node} in the order in which 6661d097 and earlier numbered them. */
  private static List<String> listStoreNames(StreamNode node) {
    if (!node.hasIncremental()) {
      return List.of(node.hasDistinct() ? StoreNames.SEEN_ROWS : StoreNames.ROW_COUNTS);
    }
    IncrementalNode incremental = node.getIncremental();
    List<String> names = new ArrayList<>();
    for (int inputIndex = 0; inputIndex < incremental.getInputsCount(); inputIndex++) {
      names.add(StoreNames.getInputName(inputIndex));
    }
    if (incremental.getInputsCount() == 1 && incremental.getInputs(0).getKeyColumnsCount() == 0) {
      names.add(StoreNames.START_MARKER);
    }
    if (incremental.hasOverflow()) {
      names.addAll(List.of(StoreNames.OVERFLOW_ROWS, StoreNames.OVERFLOW_BOUNDS));
    }
    return names;
  }
}
