package dev.keelson.master.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.log.KnownWorker;
import dev.keelson.protocol.log.LeaderDescriptor;
import dev.keelson.protocol.log.LogRecord;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KnownWorkersTest {
  private final ReplicatedState state = new ReplicatedState();

  @ParameterizedTest
  @CsvSource({"23, alive lost", "25, alive"})
  void forgetsLostWorkerAtAFailoverAfterADay(int elapsedHours, String expectedIds) {
    applyRecord(LogRecord.newBuilder().setKnownWorker(createWorker("alive")));
    applyRecord(LogRecord.newBuilder().setKnownWorker(createWorker("lost").setLossTimeMillis(0)));
    state.restoreSnapshot(state.createSnapshot());

    applyRecord(
        LogRecord.newBuilder()
            .setTimeMillis(Duration.ofHours(elapsedHours).toMillis())
            .setLeader(LeaderDescriptor.newBuilder().setEpoch(2)));

    assertThat(state.getWorkers().listKnownWorkers())
        .map(known -> known.getWorker().getWorkerId())
        .containsExactly(expectedIds.split(" "));
  }

  private static KnownWorker.Builder createWorker(String workerId) {
    return KnownWorker.newBuilder().setWorker(WorkerDescriptor.newBuilder().setWorkerId(workerId));
  }

  private void applyRecord(LogRecord.Builder record) {
    state.applyRecord(
        record.setFormatVersion(ReplicatedState.FORMAT_VERSION).build().toByteString());
  }
}
