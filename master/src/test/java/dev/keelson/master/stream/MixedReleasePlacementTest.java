package dev.keelson.master.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.master.membership.TestWorkerStatuses;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.log.StreamFailures;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.StreamSettings;
import dev.keelson.spi.function.Release;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A job whose meaning differs between two releases runs only on the workers of the later one. */
final class MixedReleasePlacementTest {
  private final StreamCoordinator coordinator = new StreamCoordinator(1, () -> 6);
  private final TestWorkerStatuses statuses = new TestWorkerStatuses();

  @Test
  void placesChangedJobOnlyOnUpgradedWorker() {
    registerWorker("previous", 0);
    addJob("changed", Release.CURRENT.getNumber());
    addJob("unchanged", 0);

    assertThat(getStatus("changed").workerIds()).isEmpty();
    assertThat(getStatus("changed").waitCause()).contains("a worker of this release");
    assertThat(getStatus("unchanged").workerIds()).containsExactly("previous");

    registerWorker("upgraded", Release.CURRENT.getNumber());

    assertThat(getStatus("changed").workerIds()).containsExactly("upgraded");
    assertThat(coordinator.getReservedWorkerIds())
        .containsExactlyInAnyOrder("previous", "upgraded");
  }

  private StreamJobStatus getStatus(String jobId) {
    var _ = coordinator.advanceTime(0);
    return coordinator.getStatus(jobId, 0).orElseThrow();
  }

  private void registerWorker(String workerId, int releaseNumber) {
    WorkerDescriptor worker =
        WorkerDescriptor.newBuilder()
            .setWorkerId(workerId)
            .setSlotCount(2)
            .setReleaseNumber(releaseNumber)
            .build();
    coordinator.handleRegistration(statuses.registerWorker(worker), List.of(), 0);
  }

  private void addJob(String jobId, int minReleaseNumber) {
    JobPlan plan =
        JobPlan.newBuilder()
            .setMinWorkerReleaseNumber(minReleaseNumber)
            .setStream(
                StreamPlan.newBuilder()
                    .addStages(Stage.getDefaultInstance())
                    .setSettings(
                        StreamSettings.newBuilder()
                            .setCheckpointIntervalMillis(1000)
                            .setParallelism(4)
                            .addMaxStageParallelisms(4)))
            .build();
    coordinator.addJob(
        new StreamJobDefinition(
            jobId,
            plan,
            "jobs/" + jobId,
            StreamCheckpoint.getDefaultInstance(),
            0,
            false,
            StreamFailures.getDefaultInstance()),
        PublicationMonitor.NONE,
        0);
  }
}
