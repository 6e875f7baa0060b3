package dev.keelson.master.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.log.JobEvent;
import dev.keelson.protocol.log.JobSample;
import dev.keelson.protocol.log.StateSnapshot;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ObservationStoreTest {
  private final ObservationStore store = new ObservationStore();

  @Test
  void keepsWholeRunOfBatchJobAndEndOfStream() {
    addSamples("batch", 0.5f, 4000);
    addSamples("stream", 0, 4000);

    List<Long> times = store.listSamples("batch").stream().map(JobSample::getTimeMillis).toList();
    assertThat(times).hasSize(ObservationStore.MAX_JOB_SAMPLE_COUNT).startsWith(0L).endsWith(3999L);
    assertThat(IntStream.range(1, times.size()))
        .allMatch(index -> times.get(index) - times.get(index - 1) <= 8);
    assertThat(store.listSamples("stream").getFirst().getTimeMillis()).isEqualTo(3000);
  }

  @Test
  void evictsOldestJobsAndRestoresSnapshot() {
    IntStream.range(0, 40).forEach(index -> addSamples("job-" + index, 0, 1000));
    store.addEvent(JobEvent.newBuilder().setMessage("lost").build());
    StateSnapshot.Builder snapshot = StateSnapshot.newBuilder();
    store.writeSnapshot(snapshot);
    ObservationStore restored = new ObservationStore();

    restored.restoreSnapshot(snapshot.build());

    assertThat(restored.getObservations()).isEqualTo(store.getObservations());
    assertThat(restored.getObservations().getSamplesCount())
        .isEqualTo(ObservationStore.MAX_SAMPLE_COUNT);
    assertThat(restored.getLastSamples()).containsKey("job-10").doesNotContainKey("job-9");
  }

  private void addSamples(String jobId, float progress, int count) {
    for (int index = 0; index < count; index++) {
      store.addSample(
          JobSample.newBuilder()
              .setJobId(jobId)
              .setTimeMillis(index)
              .setProgress(progress)
              .build());
    }
  }
}
