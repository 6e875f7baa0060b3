package dev.keelson.master.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.master.membership.TestWorkerStatuses;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.log.StreamFailures;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.Stage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class StreamCapacityTest {
  /** Asserts the known issue overload-6. */
  @Test
  void placesAThousandJobsOnAWorkerWithOneSlot() {
    StreamCoordinator coordinator = new StreamCoordinator(1);
    WorkerDescriptor worker =
        WorkerDescriptor.newBuilder().setWorkerId("worker").setSlotCount(1).build();
    coordinator.handleRegistration(new TestWorkerStatuses().registerWorker(worker), List.of(), 0);
    JobPlan.Builder plan = JobPlan.newBuilder();
    plan.getStreamBuilder()
        .addStages(Stage.getDefaultInstance())
        .getSettingsBuilder()
        .setCheckpointIntervalMillis(1000)
        .setParallelism(1)
        .addMaxStageParallelisms(1);
    List<String> jobIds = IntStream.range(0, 1000).mapToObj(index -> "job-" + index).toList();

    for (String jobId : jobIds) {
      coordinator.addJob(
          new StreamJobDefinition(
              jobId,
              plan.build(),
              "jobs/" + jobId,
              StreamCheckpoint.getDefaultInstance(),
              0,
              false,
              StreamFailures.getDefaultInstance()),
          PublicationMonitor.NONE,
          0);
    }
    var _ = coordinator.advanceTime(0);

    assertThat(jobIds)
        .map(jobId -> coordinator.getStatus(jobId, 0).orElseThrow().workerIds())
        .containsOnly(List.of("worker"));
  }
}
