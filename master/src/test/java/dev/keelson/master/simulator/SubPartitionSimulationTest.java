package dev.keelson.master.simulator;

import static dev.keelson.master.simulator.JobShape.RANGES_PER_PARTITION;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.keelson.protocol.control.Assignment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stages whose tasks read ranges of 40 partitions, each of which takes 48 s in all. */
class SubPartitionSimulationTest {
  private static final int TASK_COUNT = 40 * RANGES_PER_PARTITION;

  private final SimulatedCluster cluster = new SimulatedCluster(1, 4, 10, 1);
  private final List<Assignment> assignments = new ArrayList<>();

  /**
   * The sources keep a split from the first read of its partition until the last. A partition has
   * 1.2 times a worker's task memory, so it needs two workers.
   */
  @Test
  void assignsTheRangesOfAPartitionToFewWorkersAndKeepsFewSplits() {
    SimulatedJob job = submitJob(cluster);
    cluster.waitForProgress(job, 0.6);
    assertThat(cluster.hosts)
        .map(SubPartitionSimulationTest::countPartitions)
        .allMatch(count -> count >= 2 && count <= 3);

    cluster.waitForSuccess(job);

    Multiset<Integer> openPartitions = HashMultiset.create();
    for (int taskIndex :
        assignments.stream().map(first -> first.getAttempt().getTaskIndex()).distinct().toList()) {
      int partition = taskIndex / RANGES_PER_PARTITION;
      openPartitions.setCount(
          partition, (openPartitions.count(partition) + 1) % RANGES_PER_PARTITION);
      assertThat(openPartitions.elementSet()).hasSizeLessThanOrEqualTo(cluster.hosts.size() / 2);
    }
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

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void runsRangesWhereTheyWerePrefetchedDuringASlowScan(int lostWorkerCount) {
    cluster.reportsReadAhead = true;
    cluster.plansStagesAhead = true;
    cluster.hosts.getLast().slowdownFactor = 2;
    SimulatedJob job = submitJob(cluster);
    cluster.waitUntil(() -> cluster.hosts.stream().allMatch(host -> host.worker.hasPrefetches()));
    assertThat(assignments).isEmpty();

    cluster.chooseLiveHosts(lostWorkerCount).forEach(host -> cluster.destroyWorker(host, true));
    cluster.waitForSuccess(job);

    // All simulated stages report read-ahead, so both stages with ranges prefetch.
    assertThat(cluster.metrics.usedPrefetchCount / (2.0 * TASK_COUNT))
        .isBetween(0.95 - lostWorkerCount / 40.0, 0.999);
  }

  private static long countPartitions(SimulatedHost host) {
    return host.outputs.values().stream()
        .flatMap(List::stream)
        .map(output -> output.result.getAttempt())
        .filter(attempt -> attempt.getStage().getStageId() == 1)
        .map(attempt -> attempt.getTaskIndex() / RANGES_PER_PARTITION)
        .distinct()
        .count();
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
