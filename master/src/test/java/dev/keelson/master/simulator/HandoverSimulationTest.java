package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.state.JobRecords;
import dev.keelson.protocol.log.JobOutcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Replaces a running stream job, with a fault at each step. {@link SimulatedStream} checks that the
 * sink gets each offset once.
 */
class HandoverSimulationTest {
  /** Longer than a handover without faults. */
  private static final int MAX_FAULT_DELAY_MILLIS = 330;

  private enum Fault {
    KILLED_LEADER,
    DEPOSED_LEADER,
    CRASHED_WORKER,
    RECONNECTED_WORKER,
    STOPPED_JOB,
    SECOND_REPLACEMENT
  }

  private final List<RuntimeException> errors = new ArrayList<>();

  @Test
  void keepsLagWithinTheInterval() {
    SimulatedCluster cluster = new SimulatedCluster(1, 2, 2, 2);
    SimulatedStream stream = new SimulatedStream(cluster, 4);
    cluster.advanceTime(3_000);

    stream.startReplacement(() -> {}, errors::add);
    cluster.advanceTime(MAX_FAULT_DELAY_MILLIS);

    assertThat(stream.getJobId()).isEqualTo("stream-1");
    for (int step = 0; step < 200; step++) {
      assertThat(stream.computeLagMillis()).isLessThan(1_000);
      cluster.advanceTime(10);
    }
    assertThat(cluster.leader.state.getJobs().findJob("stream-0").orElseThrow().getOutcome())
        .isEqualTo(JobOutcome.STOPPED);
  }

  @ParameterizedTest
  @EnumSource
  void leavesExactlyOneJobRunning(Fault fault) {
    Set<String> survivorIds = new HashSet<>();
    for (int delayMillis = 0; delayMillis < MAX_FAULT_DELAY_MILLIS; delayMillis += 7) {
      SimulatedCluster cluster = new SimulatedCluster(delayMillis, 2, 2, 2);
      SimulatedStream stream = new SimulatedStream(cluster, 4);
      cluster.advanceTime(cluster.random.nextInt(1_500));
      stream.startReplacement(() -> {}, errors::add);
      cluster.advanceTime(delayMillis);

      switch (fault) {
        case KILLED_LEADER -> cluster.killLeader();
        case DEPOSED_LEADER -> cluster.electLeader();
        case CRASHED_WORKER -> cluster.crashWorker(cluster.chooseLiveHosts(1).getFirst());
        case RECONNECTED_WORKER -> cluster.chooseLiveHosts(1).getFirst().worker.resetConnection();
        case SECOND_REPLACEMENT -> stream.startReplacement(() -> {}, errors::add);
        case STOPPED_JOB -> {
          cluster.leader.stopJob(stream.getJobId());
          cluster.waitUntil(() -> JobRecords.isFinished(stream.getJob()));
          cluster.advanceTime(100);
          stream.resumeJob();
        }
      }
      cluster.advanceTime(fault == Fault.DEPOSED_LEADER ? 40_000 : 8_000);

      assertThat(stream.computeLagMillis())
          .as("lag after a fault at %d ms", delayMillis)
          .isLessThan(1_000);
      assertThat(cluster.leader.state.getJobs().listUnfinishedJobs())
          .containsExactly(stream.getJob());
      survivorIds.add(stream.getJobId());
    }
    switch (fault) {
      case KILLED_LEADER, DEPOSED_LEADER ->
          assertThat(survivorIds).containsOnly("stream-0", "stream-1");
      case CRASHED_WORKER, RECONNECTED_WORKER -> assertThat(survivorIds).containsOnly("stream-1");
      case SECOND_REPLACEMENT -> assertThat(survivorIds).containsOnly("stream-1", "stream-2");
      case STOPPED_JOB -> assertThat(survivorIds).containsOnly("stream-2");
    }
  }

  @Test
  void continuesTheJobIfSinkRefusesItsSuccessor() {
    SimulatedCluster cluster = new SimulatedCluster(1, 2, 2, 2);
    SimulatedStream stream = new SimulatedStream(cluster, 4);
    cluster.advanceTime(3_000);

    stream.startReplacement(
        () -> {
          throw new KeelsonException(ErrorCode.SCHEMA_MISMATCH, "injected");
        },
        errors::add);
    cluster.advanceTime(3_000);

    assertThat(errors).hasSize(1);
    assertThat(stream.getJobId()).isEqualTo("stream-0");
    assertThat(stream.computeLagMillis()).isLessThan(1_000);
  }
}
