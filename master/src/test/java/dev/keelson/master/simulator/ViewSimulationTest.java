package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.master.state.JobStore;
import dev.keelson.protocol.log.JobRecord;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Creates and replaces a materialized view, with a fault at each step. */
class ViewSimulationTest {
  /** Longer than a fill and the start of its continuation. */
  private static final int MAX_FAULT_DELAY_MILLIS = 700;

  private static final int STEP_MILLIS = Integer.getInteger("keelson.test.step-millis", 23);

  private enum Fault {
    KILLED_LEADER,
    DEPOSED_LEADER,
    CRASHED_WORKER
  }

  @ParameterizedTest
  @EnumSource
  void showsOnlyFilledTablesAndKeepsOneJob(Fault fault) {
    Set<Boolean> filledStatesAtFault = new HashSet<>();
    for (int delayMillis = 0; delayMillis < MAX_FAULT_DELAY_MILLIS; delayMillis += STEP_MILLIS) {
      // A simulated worker runs only one stream job, so each has one slot.
      SimulatedCluster cluster = new SimulatedCluster(delayMillis, 2, 6, 1);
      cluster.advanceTime(1_000);
      SimulatedView view = new SimulatedView(cluster);
      for (long tableId = 1; tableId <= 2; tableId++) {
        view.fillTable(tableId);
        readView(cluster, view, delayMillis);
        filledStatesAtFault.add(view.getTableId() == tableId);
        switch (fault) {
          case KILLED_LEADER -> cluster.killLeader();
          case DEPOSED_LEADER -> cluster.electLeader();
          case CRASHED_WORKER -> cluster.crashWorker(cluster.chooseLiveHosts(1).getFirst());
        }
        readView(cluster, view, 8_000);

        assertThat(view.getTableId())
            .as("table after a fault at %d ms", delayMillis)
            .isEqualTo(tableId);
        assertThat(cluster.events.getNowMillis() - view.readVersion())
            .as("lag after a fault at %d ms", delayMillis)
            .isLessThan(5 * SimulatedView.FRESHNESS_MILLIS);
        JobStore jobs = cluster.leader.state.getJobs();
        assertThat(jobs.listUnfinishedJobs())
            .hasSize(1)
            .containsExactlyElementsOf(jobs.listViewJobs());
      }
    }
    assertThat(filledStatesAtFault).containsOnly(false, true);
  }

  @Test
  void namesTheChangeOfAnInputForWhichACheckpointWaits() {
    SimulatedCluster cluster = new SimulatedCluster(0, 2, 6, 1);
    cluster.advanceTime(1_000);
    SimulatedView view = new SimulatedView(cluster);
    view.hasChangedInput = true;

    view.fillTable(1);
    cluster.advanceTime(8_000);

    JobRecord job = cluster.leader.state.getJobs().listUnfinishedJobs().getFirst();
    assertThat(cluster.leader.getProgress(job.getJobId()).orElseThrow().waitCauses())
        .singleElement()
        .asString()
        .contains("changes an input");
  }

  private static void readView(SimulatedCluster cluster, SimulatedView view, int durationMillis) {
    long version = view.readVersion();
    for (int millis = 0; millis < durationMillis; millis++) {
      cluster.advanceTime(1);
      if (view.getTableId() != 0) {
        long previousVersion = version;
        version = view.readVersion();
        assertThat(version)
            .as("version of the table that has the name")
            .isPositive()
            .isGreaterThanOrEqualTo(previousVersion);
      }
    }
  }
}
