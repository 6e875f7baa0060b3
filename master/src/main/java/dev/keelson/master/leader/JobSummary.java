package dev.keelson.master.leader;

import com.google.protobuf.ByteString;
import dev.keelson.api.client.ApiJson;
import dev.keelson.api.client.StageStatus;
import dev.keelson.api.client.StreamStatus;
import dev.keelson.api.client.TaskTotals;
import dev.keelson.master.scheduler.JobProgress;
import dev.keelson.master.scheduler.JobProgress.StageProgress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The figures of a job: from the state machines while it runs, and from the log afterwards. */
public record JobSummary(
    double progress,
    List<String> waitCauses,
    TaskTotals tasks,
    List<StageStatus> stages,
    @Nullable StreamStatus stream) {
  static final JobSummary EMPTY = new JobSummary(0, List.of(), TaskTotals.EMPTY, List.of(), null);

  // Bounds the job's last log record and the history.
  private static final int MAX_STORED_STAGE_COUNT = 500;

  static JobSummary createForBatch(JobProgress progress) {
    List<StageProgress> stages = progress.stages();
    TaskTotals totals =
        new TaskTotals(
            stages.stream().mapToLong(StageProgress::finishedTaskCount).sum(),
            progress.taskSeconds(),
            progress.recomputedTaskCount(),
            progress.recomputedTaskSeconds(),
            progress.failedAttemptCount(),
            stages.stream().mapToLong(StageProgress::spilledBytes).sum());
    return new JobSummary(
        progress.fraction(),
        progress.waitCauses(),
        totals,
        stages.stream().map(JobSummary::createStageStatus).toList(),
        null);
  }

  private static StageStatus createStageStatus(StageProgress stage) {
    return new StageStatus(
        stage.stageId(),
        stage.name(),
        stage.inputStageIds(),
        stage.taskCount(),
        stage.activeAttemptCount(),
        stage.finishedTaskCount(),
        stage.outputRowCount(),
        stage.outputBytes(),
        stage.spilledBytes(),
        stage.taskSeconds(),
        stage.maxTaskSeconds(),
        stage.startSeconds(),
        stage.endSeconds(),
        stage.isCheckpointed());
  }

  StreamStatus getStreamOrEmpty() {
    return stream != null
        ? stream
        : new StreamStatus(0, 0, 0, 0, 0, 0, 0, List.of(), 0, null, 0, 0, 0);
  }

  /** Returns the form that the log keeps once the job has ended. */
  ByteString encode() {
    List<StageStatus> storedStages = stages.stream().limit(MAX_STORED_STAGE_COUNT).toList();
    return ByteString.copyFrom(
        ApiJson.encode(new JobSummary(progress, List.of(), tasks, storedStages, stream)));
  }

  public static JobSummary decode(ByteString json) {
    try {
      return json.isEmpty() ? EMPTY : ApiJson.decode(json.toByteArray(), JobSummary.class);
    } catch (IOException e) {
      throw new UncheckedIOException("a job summary in the log is malformed", e);
    }
  }
}
