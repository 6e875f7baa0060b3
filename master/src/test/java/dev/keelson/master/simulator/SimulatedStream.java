package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.master.stream.SimulatedStreamWorker;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.Stage;
import java.util.Arrays;

/** A chain of resumed stream jobs, and the check of what their table shows. */
final class SimulatedStream {
  private final SimulatedCluster cluster;
  private final JobPlan plan;
  private int resumeCount;

  /** Submits the first job. */
  SimulatedStream(SimulatedCluster cluster, int parallelism) {
    this.cluster = cluster;
    JobPlan.Builder builder = JobPlan.newBuilder().addSinks(SinkDefinition.getDefaultInstance());
    builder
        .getStreamBuilder()
        .addStages(Stage.getDefaultInstance())
        .getSettingsBuilder()
        .setCheckpointIntervalMillis(1000)
        .setParallelism(parallelism)
        .addMaxStageParallelisms(SimulatedStreamWorker.PARTITION_COUNT);
    plan = builder.build();
    cluster.leader.submitJob(getJobId(), plan, createSubmission());
  }

  String getJobId() {
    return "stream-" + resumeCount;
  }

  JobRecord getJob() {
    return cluster.leader.state.getJobs().findJob(getJobId()).orElseThrow();
  }

  void resumeJob() {
    JobRecord resumed = getJob();
    resumeCount++;
    cluster.leader.submitJob(
        getJobId(),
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
    long[] offsets = new long[SimulatedStreamWorker.PARTITION_COUNT];
    for (String write : cluster.getTable(SimulatedTable.SHARED_NAME).getWrites("stream-0")) {
      String[] fields = write.split(" ", -1);
      int partition = Integer.parseInt(fields[0]);
      assertThat(Long.parseLong(fields[1]))
          .as("first offset of a write")
          .isEqualTo(offsets[partition]);
      offsets[partition] = Long.parseLong(fields[2]);
    }
    return cluster.events.getNowMillis() - Arrays.stream(offsets).min().orElseThrow();
  }

  private Submission.Builder createSubmission() {
    Submission.Builder submission = Submission.newBuilder().setIsStream(true);
    SimulatedTable.addSink(submission, SimulatedTable.SHARED_NAME);
    return submission;
  }
}
