package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamReservationSimulationTest {
  @ParameterizedTest
  @CsvSource({"4, 0", "5, 5"})
  void reservesStreamWorkersUpToTenPercent(int streamHostCount, int expectedUsedCount) {
    SimulatedCluster cluster = new SimulatedCluster(3, 4, 10, 1);
    cluster.advanceTime(5_000);
    var _ = new SimulatedStream(cluster, streamHostCount);
    cluster.advanceTime(1_000);
    List<SimulatedHost> streamHosts =
        cluster.hosts.stream().filter(host -> host.worker.streamTasks.hasTasks()).toList();
    assertThat(streamHosts).hasSize(streamHostCount);
    JobShape shape = new JobShape();
    shape.addStage(200, 20_000, 0, JobShape.shuffle(shape.addStage(200, 20_000, 1_000_000)));

    SimulatedJob job = cluster.submitJob(shape);
    cluster.waitForProgress(job, 0.6);

    assertThat(streamHosts).filteredOn(host -> !host.outputs.isEmpty()).hasSize(expectedUsedCount);
    cluster.waitForSuccess(job);
  }
}
