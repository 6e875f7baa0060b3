package dev.keelson.master.simulator;

import static dev.keelson.master.simulator.JobShape.RANGES_PER_PARTITION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.control.Assignment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Stages whose tasks read ranges of 40 partitions, each of which takes 48 s in all. */
class SubPartitionSimulationTest {
  private static final int TASK_COUNT = 40 * RANGES_PER_PARTITION;

  private final SimulatedCluster cluster = new SimulatedCluster(1, 4, 10, 1);
  private final List<Assignment> assignments = new ArrayList<>();

  /** The sources keep a split from the first read of its partition until the last. */
  @Test
  void assignsTheRangesOfAPartitionTogether() {
    cluster.waitForSuccess(submitJob(cluster));

    List<Integer> order =
        assignments.stream().map(first -> first.getAttempt().getTaskIndex()).distinct().toList();
    assertThat(IntStream.range(0, TASK_COUNT).map(index -> Math.abs(order.get(index) - index)))
        .allMatch(distance -> distance < 2 * cluster.hosts.size());
    assertThat(assignments).allMatch(assignment -> assignment.getSliceHintsCount() == 0);
  }

  @Test
  void spreadsALostWorkersRangesAndNamesThoseThatSurvive() {
    SimulatedCluster healthyCluster = new SimulatedCluster(1, 4, 10, 1);
    SimulatedJob healthyJob = submitJob(healthyCluster);
    healthyCluster.waitForSuccess(healthyJob);
    SimulatedJob job = submitJob(cluster);
    cluster.waitForProgress(job, 0.8);
    assignments.clear();

    cluster.destroyWorker(cluster.hosts.getFirst(), false);
    cluster.waitForSuccess(job);

    assertThat(job.getDurationMillis() - healthyJob.getDurationMillis()).isLessThan(25_000);
    assertThat(cluster.metrics.usedPrefetchCount).isZero();
    BitSet survivingTasks = new BitSet();
    survivingTasks.set(0, TASK_COUNT);
    assignments.forEach(rerun -> survivingTasks.clear(rerun.getAttempt().getTaskIndex()));
    assertThat(assignments).isNotEmpty();
    for (Assignment rerun : assignments) {
      int firstTask = rerun.getAttempt().getTaskIndex() & -RANGES_PER_PARTITION;
      assertThat(BitSet.valueOf(rerun.getUnneededSubPartitions().toByteArray()))
          .isEqualTo(survivingTasks.get(firstTask, firstTask + RANGES_PER_PARTITION));
    }
  }

  /** Also records the assignments of stage 1. */
  private SimulatedJob submitJob(SimulatedCluster target) {
    target.assignmentListener =
        assignment -> {
          if (assignment.getAttempt().getStage().getStageId() == 1) {
            assignments.add(assignment);
          }
        };
    JobShape shape = new JobShape();
    int scans = shape.addStage(TASK_COUNT, 3_000, 250_000_000);
    int unique = shape.addStage(TASK_COUNT, 3_000, 250_000_000, JobShape.ranges(scans));
    int ordered = shape.addStage(TASK_COUNT, 3_000, 250_000_000, JobShape.ranges(unique));
    shape.addStage(TASK_COUNT, 3_000, 0, JobShape.forward(ordered));
    return target.submitJob(shape, Map.of("batch.lineage-checkpoint.mode", "off"));
  }
}
