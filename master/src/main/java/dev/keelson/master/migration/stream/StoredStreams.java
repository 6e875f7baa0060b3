package dev.keelson.master.migration.stream;

import com.google.common.primitives.Ints;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.stream.StateTimeTracker;
import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.master.stream.resume.Predecessor;
import dev.keelson.master.stream.resume.ResumedStream;
import dev.keelson.master.stream.resume.StatefulOperator;
import dev.keelson.planner.migration.FirstReleaseFunctions;
import dev.keelson.planner.migration.MeaningChanges;
import dev.keelson.planner.migration.StateDependence;
import dev.keelson.planner.migration.StoredJob;
import dev.keelson.protocol.control.OperatorSnapshot;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.IncrementalNode;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.spi.function.Release;
import dev.keelson.spi.function.SqlVersions;
import dev.keelson.spi.option.StreamOptions;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Prepares the plans and checkpoints of earlier releases for this one. */
public final class StoredStreams {
  private StoredStreams() {}

  /** Returns the SQL version by whose rules the state of {@code submission} is laid out. */
  static int getSqlVersion(Submission submission) {
    return StoredJob.isFromFirstRelease(submission)
        ? SqlVersions.FIRST_RELEASE
        : submission.getSqlVersion();
  }

  /**
   * Returns the plan that the tasks of a live job run.
   *
   * @throws KeelsonException if an earlier release has submitted the job, and its meaning has
   *     changed
   */
  public static JobPlan createDeployedPlan(
      JobRecord job, JobPlan plan, StreamCheckpoint checkpoint) {
    Submission submission = job.getSubmission();
    StoredJob stored = new StoredJob(submission, plan, checkpoint, false);
    ChangeReport report = new ChangeReport(job, stored.getRelease());
    MeaningChanges.findChanges(stored, plan.getStream())
        .forEach(
            change ->
                report.addChange(
                    change,
                    StateDependence.needsFormerResults(
                        FirstReleaseFunctions.convertPlan(plan.getStream()), change)));
    report.requireAcceptance(List.of());
    return plan.toBuilder()
        .setStream(
            MeaningChanges.selectFormerKernels(
                plan.getStream(), submission.getSuppressedChangeIdsList()))
        .build();
  }

  /**
   * Returns whether only operator ids describe the state of {@code predecessor}, which 272d3c3b may
   * have given to a plan of f316c2a among {@code earlierJobs}.
   */
  public static boolean mayHaveRelabeledState(
      Predecessor predecessor, List<JobRecord> earlierJobs) {
    return !StoredJob.isFromFirstRelease(predecessor.job().getSubmission())
        && predecessor.findDescription().isEmpty()
        && earlierJobs.stream()
            .map(JobRecord::getSubmission)
            .anyMatch(StoredJob::isFromFirstRelease);
  }

  /** Converts what only the plans on both sides of a resume show about its checkpoint. */
  static StreamCheckpoint upgradeResumedCheckpoint(ResumedStream resumed, Predecessor predecessor) {
    StreamCheckpoint.Builder checkpoint = resumed.checkpoint().toBuilder();
    if (predecessor.hasOwnCheckpoint()
        && predecessor
            .plan()
            .filter(previous -> previous.getStream().getSettings().hasWatermarkResetMicros())
            .isPresent()) {
      checkpoint.setMayFollowWatermarkReset(true);
    }
    convertDayWatermark(resumed.plan(), checkpoint);
    return checkpoint.build();
  }

  /** Earlier releases stored the watermark of a DATE without a delay as a day number. */
  private static void convertDayWatermark(StreamPlan plan, StreamCheckpoint.Builder checkpoint) {
    long watermark = checkpoint.getEffectiveWatermarkMicros();
    if (watermark > 0
        && watermark <= LocalDate.of(9999, 12, 31).toEpochDay()
        && plan.getStagesList().stream()
            .anyMatch(
                stage ->
                    stage.getFragment().getNodes(0).getStream().getSource().getIsTimeInDays())) {
      checkpoint.setEffectiveWatermarkMicros(TimeUnit.DAYS.toMicros(watermark));
    }
  }

  /**
   * Returns {@code checkpoint} with the evidence that only f316c2a has defined the job's results.
   * The checkpoints that this release writes would otherwise count as those of 272d3c3b.
   */
  public static StreamCheckpoint recordRelease(
      JobRecord job, JobPlan plan, StreamCheckpoint checkpoint) {
    return checkpoint.toBuilder()
        .setUsesFirstReleaseFunctions(
            new StoredJob(job.getSubmission(), plan, checkpoint, false).getRelease()
                == Release.FIRST)
        .build();
  }

  /** Adds what earlier releases did not record. It must precede a reset of the watermark. */
  public static StreamCheckpoint upgradeCheckpoint(
      JobPlan plan, StreamCheckpoint checkpoint, Instant now) {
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
    StreamCheckpoint.Builder result = checkpoint.toBuilder();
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
