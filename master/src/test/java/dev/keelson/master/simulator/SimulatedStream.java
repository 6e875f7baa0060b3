package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.master.stream.SimulatedStreamWorker;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.Stage;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** A chain of resumed stream jobs, and the check of what their table shows. */
final class SimulatedStream {
  private final SimulatedCluster cluster;
  private final JobPlan plan;
  private int successorCount;

  /** Submits the first job. */
  SimulatedStream(SimulatedCluster cluster, int parallelism) {
    this.cluster = cluster;
    plan = createPlan(parallelism).build();
    cluster.leader.submitJob("stream-0", plan, createSubmission());
  }

  static JobPlan.Builder createPlan(int parallelism) {
    JobPlan.Builder builder = JobPlan.newBuilder().addSinks(SinkDefinition.getDefaultInstance());
    builder
        .getStreamBuilder()
        .addStages(Stage.getDefaultInstance())
        .getSettingsBuilder()
        .setCheckpointIntervalMillis(1000)
        .setParallelism(parallelism)
        .addMaxStageParallelisms(SimulatedStreamWorker.PARTITION_COUNT);
    return builder;
  }

  String getJobId() {
    return getJob().getJobId();
  }

  /** Returns the last job of the chain. */
  JobRecord getJob() {
    JobRecord job = cluster.leader.state.getJobs().findJob("stream-0").orElseThrow();
    while (!job.getSuccessorJobId().isEmpty()) {
      job = cluster.leader.state.getJobs().findJob(job.getSuccessorJobId()).orElseThrow();
    }
    return job;
  }

  void startReplacement(Runnable sinkVerification, Consumer<RuntimeException> errorListener) {
    cluster.leader.replaceJob(
        getJobId(),
        "stream-" + ++successorCount,
        plan,
        createSubmission(),
        sinkVerification,
        errorListener);
  }

  void resumeJob() {
    JobRecord resumed = getJob();
    cluster.leader.submitJob(
        "stream-" + ++successorCount,
        plan,
        createSubmission()
            .setResumedJobId(resumed.getJobId())
            .setResumedCommit(resumed.getLastCommit())
            .addAllUnpublishedCommits(resumed.getUnpublishedCommitsList()));
  }

  /**
   * Checks that the table holds a prefix of each partition, each offset once, and returns the age
   * of the oldest record that it lacks.
   */
  long computeLagMillis() {
    return cluster.events.getNowMillis()
        - computeMinOffset(cluster.getTable(SimulatedTable.SHARED_NAME).getWrites("stream-0"));
  }

  static long computeMinOffset(List<String> writes) {
    long[] offsets = new long[SimulatedStreamWorker.PARTITION_COUNT];
    for (String write : writes) {
      String[] fields = write.split(" ", -1);
      int partition = Integer.parseInt(fields[0]);
      assertThat(Long.parseLong(fields[1]))
          .as("first offset of a write")
          .isEqualTo(offsets[partition]);
      offsets[partition] = Long.parseLong(fields[2]);
    }
    return Arrays.stream(offsets).min().orElseThrow();
  }

  private Submission.Builder createSubmission() {
    Submission.Builder submission = Submission.newBuilder().setIsStream(true);
    SimulatedTable.addSink(submission, SimulatedTable.SHARED_NAME);
    return submission;
  }
}
