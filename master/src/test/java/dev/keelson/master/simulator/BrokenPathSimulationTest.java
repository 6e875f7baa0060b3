package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Paths between 600 ALIVE workers break for good. All durations are simulated. */
class BrokenPathSimulationTest {
  private static final long SEED = 11;
  private static final long FAILURE_FREE_MILLIS = new NightRun(SEED).finishJob();

  @Test
  void movesOnlyTheReaderOfASinglePair() {
    NightRun run = new NightRun(SEED);
    run.cluster.hosts.get(7).blockedReaders.add(run.cluster.hosts.get(300));

    assertThat(run.finishJob()).isLessThan(FAILURE_FREE_MILLIS + 9_000);
    assertThat(run.job.rerunMillis).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.4, 0.75})
  void copiesTheOutputsOfAWorkerThatNinetyOthersCannotReach(double progress) {
    NightRun run = new NightRun(SEED);
    run.cluster.waitForProgress(run.job, progress);
    run.breakPaths(90);

    assertThat(run.finishJob()).isLessThan(FAILURE_FREE_MILLIS + 15_000);
    assertThat(run.job.rerunMillis).isZero();
  }

  @Test
  void recomputesTheOutputsOfAWorkerThatNobodyReaches() {
    NightRun run = new NightRun(SEED);
    run.cluster.waitForProgress(run.job, 0.4);
    run.cluster.hosts.get(7).blockedReaders.addAll(run.cluster.hosts);

    assertThat(run.finishJob()).isLessThan(FAILURE_FREE_MILLIS + 15_000);
    assertThat(run.getRerunShare()).isBetween(1e-6, 2.0 / 600);
  }

  @Test
  void blamesNobodyForCongestion() {
    NightRun run = new NightRun(SEED);
    run.cluster.waitForProgress(run.job, 0.4);
    List<SimulatedHost> hosts = run.cluster.hosts;
    for (int index = 0; index < 100; index++) {
      hosts.get(index).blockedReaders.add(hosts.get(200 + index));
    }
    run.cluster.advanceTime(15_000);

    assertThat(run.cluster.leader.getProgress(run.job).orElseThrow().waitCauses()).isEmpty();
    hosts.forEach(host -> host.blockedReaders.clear());
    run.finishJob();
    assertThat(run.job.rerunMillis).isZero();
  }
}
