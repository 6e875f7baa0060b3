package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Queries, whose stages start before their submissions and plan steps are in the log. */
class QuerySimulationTest {
  private static final long DEFERRAL_MILLIS = 250;

  private final SimulatedCluster cluster = new SimulatedCluster(1, 2, 2, 2);

  @Test
  void logsShortQueryWithItsResultInOneRecord() {
    SimulatedJob query = cluster.submitQuery(JobShape.createChain(3, 2, 5), DEFERRAL_MILLIS);

    cluster.waitForSuccess(query);

    assertThat(query.loggedRecordCount).isOne();
    waitUntilWorkersAreEmpty(cluster);
  }

  @Test
  void startsDelayedQueriesOnAnIdleLeader() {
    Duration delay = Duration.ofMillis(25);
    SimulatedJob first = cluster.submitQuery(JobShape.createChain(2, 2, 5), 60_000, delay);
    SimulatedJob second = cluster.submitQuery(JobShape.createChain(2, 2, 5), 60_000, delay);

    cluster.waitForSuccess(first);
    cluster.waitForSuccess(second);

    assertThat(List.of(first.loggedRecordCount, second.loggedRecordCount)).containsOnly(1);
    waitUntilWorkersAreEmpty(cluster);
  }

  @Test
  void startsDelayedQueryOnceItIsLogged() {
    SimulatedJob query = cluster.submitQuery(JobShape.createChain(2, 2, 5), 0, Duration.ofDays(1));

    cluster.advanceTime(5_000);

    assertThat(query.hasEnded()).isTrue();
    cluster.waitForSuccess(query);
  }

  @Test
  void keepsFinishedTasksOfAcknowledgedQueryThroughFailover() {
    SimulatedJob query = cluster.submitQuery(JobShape.createChain(12, 2, 50), DEFERRAL_MILLIS);
    cluster.waitUntil(() -> query.loggedRecordCount > 0);
    assertThat(query.getFinishedFraction()).isBetween(0.1, 0.9);

    cluster.killLeader();

    cluster.waitForSuccess(query);
    assertThat(query.rerunMillis).isZero();
  }

  @Test
  void keepsOutputsOfUnloggedQueryWhenItsWorkersReconnect() {
    SimulatedJob query = cluster.submitQuery(JobShape.createChain(4, 4, 1_000), 60_000);
    cluster.waitForProgress(query, 0.4);

    cluster.hosts.forEach(host -> host.worker.resetConnection());

    cluster.waitForSuccess(query);
    assertThat(query.rerunMillis).isZero();
  }

  @Test
  void discardsStagesThatOnlyADeposedLeaderHasPlanned() {
    SimulatedJob query = cluster.submitQuery(JobShape.createChain(6, 4, 500), 0);
    cluster.waitForProgress(query, 0.2);
    cluster.confineHosts(cluster.hosts, cluster.leader, 15_000);
    cluster.electLeader();
    cluster.advanceTime(14_000);
    assertThat(query.getFinishedFraction()).isEqualTo(1);
    assertThat(query.hasEnded()).isFalse();

    cluster.waitForSuccess(query);

    assertThat(query.finishedRunCounts)
        .containsEntry(new SimulatedJob.TaskKey(0, 0), 1)
        .containsEntry(new SimulatedJob.TaskKey(5, 0), 2);
    waitUntilWorkersAreEmpty(cluster);
  }

  static LongStream generateSeeds() {
    return RandomFaultSimulationTest.generateSeeds().filter(seed -> seed % 20 == 0);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void completesEveryAcknowledgedQueryUnderRandomFaults(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedCluster faultyCluster =
        new SimulatedCluster(seed, 2, random.nextInt(1, 5), random.nextInt(1, 4));
    List<SimulatedJob> queries = new ArrayList<>();
    for (int round = 0; round < 30; round++) {
      if (faultyCluster.leader.isRunning()) {
        queries.add(
            faultyCluster.submitQuery(
                JobShape.createRandom(random, 4, JobShape.Edge.SHUFFLE), random.nextInt(5_000)));
      }
      faultyCluster.advanceTime(random.nextInt(3_000));
      if (random.nextInt(6) == 0) {
        faultyCluster.confineHosts(faultyCluster.chooseLiveHosts(6), faultyCluster.leader, 5_000);
        faultyCluster.electLeader();
      } else {
        RandomFaultSimulationTest.injectFault(faultyCluster);
      }
    }

    faultyCluster.advanceTime(40_000);
    queries.removeIf(query -> query.loggedRecordCount == 0);
    assertThat(queries).isNotEmpty();
    for (SimulatedJob query : queries) {
      faultyCluster.waitUntil(query::hasEnded);
      if (query.failure != null) {
        // By chance, three crashes have hit the same task.
        assertThat(query.failure.getCode()).isEqualTo("WORKER_CRASHED");
      }
    }
    waitUntilWorkersAreEmpty(faultyCluster);
  }

  private static void waitUntilWorkersAreEmpty(SimulatedCluster cluster) {
    cluster.waitUntil(
        () ->
            cluster.hosts.stream()
                .allMatch(host -> host.worker.isIdle() && host.outputs.isEmpty()));
  }
}
