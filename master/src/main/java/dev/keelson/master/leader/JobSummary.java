package dev.keelson.master.leader;

import com.google.protobuf.ByteString;
import dev.keelson.api.client.ApiJson;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.StageStatus;
import dev.keelson.api.client.StreamStatus;
import dev.keelson.api.client.TaskTotals;
import dev.keelson.master.scheduler.JobProgress;
import dev.keelson.master.scheduler.JobProgress.StageProgress;
import dev.keelson.master.state.JobRecords;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.JobSample;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The figures of a job: from the state machines while it runs, and from the log afterwards. */
public record JobSummary(
    double progress,
    List<String> waitCauses,
    TaskTotals tasks,
    List<StageStatus> stages,
    @Nullable StreamStatus stream) {
  static final JobSummary EMPTY = new JobSummary(0, List.of(), TaskTotals.EMPTY, List.of(), null);

  /** For a job that has not been read yet, or that has ended without a summary. */
  static final JobSummary UNKNOWN =
      new JobSummary(0, List.of(), new TaskTotals(0, 0, 0, 0, 0, 0, 0, true), List.of(), null);

  private static final List<String> UNLOGGED_STREAM_FIELDS =
      Stream.of(StreamStatus.class.getRecordComponents())
          .map(RecordComponent::getName)
          .filter(name -> !name.equals("checkpointId") && !name.equals("unknownFields"))
          .toList();

  private static final double MAX_UNSUCCESSFUL_PROGRESS = 0.99;

  // Bounds the job's last log record and the history.
  private static final int MAX_STORED_STAGE_COUNT = 500;

  /**
   * The progress and the costs of faults continue from {@code inherited}, the last sample of an
   * earlier leader.
   */
  static JobSummary createForBatch(
      JobProgress progress, Map<String, String> linesByRelation, JobSample inherited) {
    List<StageProgress> stages = progress.stages();
    TaskTotals totals =
        new TaskTotals(
            stages.stream().mapToLong(StageProgress::finishedTaskCount).sum(),
            progress.taskSeconds(),
            progress.recomputedTaskCount(),
            inherited.getRecomputedTaskSeconds() + progress.recomputedTaskSeconds(),
            inherited.getLostTaskSeconds() + progress.lostTaskSeconds(),
            progress.failedAttemptCount(),
            stages.stream().mapToLong(StageProgress::spilledBytes).sum(),
            progress.isInherited());
    return new JobSummary(
        Math.max(inherited.getProgress(), progress.fraction()),
        progress.waitCauses(),
        totals,
        StageStatuses.createStatuses(stages, linesByRelation),
        null);
  }

  /**
   * Returns {@code stream}, or else the little that the record of the {@code job} shows.
   *
   * @param predecessors the jobs that it has resumed, whose lag it continues
   */
  StreamStatus getStreamStatus(JobRecord job, Stream<JobRecord> predecessors) {
    if (stream != null) {
      return stream;
    }
    long checkpointId =
        job.getLastCommit().getCheckpointId()
            - job.getPendingCommitsCount()
            - job.getUnpublishedCommitsCount();
    // A client that ignores unknownFields must not take the sinks for up to date.
    long lagMillis =
        Math.max(
            0,
            (JobRecords.isFinished(job) ? job.getEndTimeMillis() : System.currentTimeMillis())
                - predecessors
                    .mapToLong(JobRecord::getSubmitTimeMillis)
                    .reduce(job.getSubmitTimeMillis(), Math::min));
    return new StreamStatus(
        checkpointId,
        0,
        0,
        0,
        0,
        lagMillis,
        0,
        List.of(),
        0,
        null,
        0,
        0,
        0,
        List.of(),
        UNLOGGED_STREAM_FIELDS);
  }

  /**
   * Returns this summary of a stream job with the tasks of its running {@code backfill}, if it has
   * one.
   */
  JobSummary addBackfill(JobSummary backfill) {
    return backfill.stages.isEmpty()
        ? this
        : new JobSummary(
            backfill.progress,
            Stream.concat(waitCauses.stream(), backfill.waitCauses.stream()).toList(),
            backfill.tasks,
            backfill.stages,
            stream);
  }

  /** Returns the progress of a batch job in {@code state}, which can fail after its last task. */
  double getProgress(JobState state) {
    if (state == JobState.SUCCEEDED) {
      return 1;
    }
    return state.isTerminal() ? Math.min(progress, MAX_UNSUCCESSFUL_PROGRESS) : progress;
  }

  /** Returns the figures of a finished job, whose summary was taken while its tasks still ran. */
  JobSummary removeRunningWork() {
    boolean hasFinishedTasks = tasks.finishedTaskCount() > 0 || tasks.partial();
    return new JobSummary(
        hasFinishedTasks ? progress : 0,
        waitCauses,
        tasks,
        stages.stream().map(JobSummary::removeRunningTasks).toList(),
        stream == null ? null : removeEventRate(stream));
  }

  private static StageStatus removeRunningTasks(StageStatus stage) {
    return new StageStatus(
        stage.id(),
        stage.name(),
        stage.inputStageIds(),
        stage.taskCount(),
        0,
        stage.finishedTaskCount(),
        stage.outputRowCount(),
        stage.outputBytes(),
        stage.spilledBytes(),
        stage.taskSeconds(),
        stage.meanTaskSeconds(),
        stage.maxTaskSeconds(),
        stage.startSeconds(),
        stage.endSeconds(),
        stage.checkpointed(),
        stage.partial(),
        stage.critical(),
        stage.operators(),
        stage.sqlLines());
  }

  private static StreamStatus removeEventRate(StreamStatus stream) {
    return new StreamStatus(
        stream.checkpointId(),
        stream.checkpointTimeMillis(),
        stream.checkpointDurationMillis(),
        stream.eventCount(),
        0,
        stream.lagMillis(),
        stream.restartCount(),
        stream.workerIds(),
        stream.parallelism(),
        stream.backlogEventCount(),
        stream.unreachableReaderCount(),
        stream.deadLetterCount(),
        stream.stateBytes(),
        stream.partitions(),
        stream.unknownFields().stream().filter(name -> !name.equals("eventsPerSecond")).toList());
  }

  /** Returns the form that the log keeps once the job has ended. */
  ByteString encode() {
    List<StageStatus> storedStages = stages.stream().limit(MAX_STORED_STAGE_COUNT).toList();
    return ByteString.copyFrom(
        ApiJson.encode(new JobSummary(progress, List.of(), tasks, storedStages, stream)));
  }

  public static JobSummary decode(ByteString json) {
    try {
      return json.isEmpty() ? UNKNOWN : ApiJson.decode(json.toByteArray(), JobSummary.class);
    } catch (IOException e) {
      throw new UncheckedIOException("a job summary in the log is malformed", e);
    }
  }
}
