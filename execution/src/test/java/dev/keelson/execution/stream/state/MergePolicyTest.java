package dev.keelson.execution.stream.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Simulates the runs of one task over 100,000 checkpoints, which are about a day. */
final class MergePolicyTest {
  private static final int CHECKPOINT_COUNT = 100_000;

  private record SimulatedRun(long byteCount, int lastCheckpointIndex) {}

  /** The size of a checkpoint's run is log-normal, with the standard deviation {@code sigma}. */
  @ParameterizedTest
  @CsvSource({
    "false, 0.1, 100000, 90, 5.5",
    "false, 1.0, 100000, 200, 5.5",
    "false, 0.1, 20000, 110, 5.5",
    "false, 1.0, 20000, 200, 5.5",
    "true, 0.1, 100000, 45, 7.5",
    "true, 1.0, 100000, 110, 7.5"
  })
  void boundsRunCountRewritesAndExpiredBytes(
      boolean hasRandomKeys,
      double sigma,
      int retainedCheckpointCount,
      int maxRunCount,
      double maxWriteAmplification) {
    Random random = new Random(1);
    MergePolicy policy = new MergePolicy(256 << 10, retainedCheckpointCount < CHECKPOINT_COUNT);
    List<SimulatedRun> runs = new ArrayList<>();
    long flushedBytes = 0;
    long mergedBytes = 0;
    long peakBytes = 0;
    int peakRunCount = 0;
    for (int index = 0; index < CHECKPOINT_COUNT; index++) {
      int checkpointIndex = index;
      runs.add(new SimulatedRun((long) (2e6 * Math.exp(sigma * random.nextGaussian())), index));
      flushedBytes += runs.getLast().byteCount();
      runs.removeIf(run -> run.lastCheckpointIndex() <= checkpointIndex - retainedCheckpointCount);
      Optional<MergePolicy.Selection> selection =
          policy.chooseRuns(
              runs.stream()
                  .map(
                      run ->
                          new MergePolicy.Run(
                              run.byteCount(),
                              false,
                              hasRandomKeys || run.lastCheckpointIndex() > checkpointIndex - 2))
                  .toList());
      if (selection.isPresent()) {
        List<SimulatedRun> inputs =
            runs.subList(selection.get().startIndex(), selection.get().endIndex());
        SimulatedRun output =
            new SimulatedRun(sumBytes(inputs), inputs.getLast().lastCheckpointIndex());
        inputs.clear();
        inputs.add(output);
        mergedBytes += output.byteCount();
      }
      peakRunCount = Math.max(peakRunCount, runs.size());
      peakBytes = Math.max(peakBytes, sumBytes(runs));
    }

    assertThat(peakRunCount).isLessThan(maxRunCount);
    assertThat(1 + (double) mergedBytes / flushedBytes).isLessThan(maxWriteAmplification);
    assertThat((double) peakBytes)
        .isLessThan(1.6 * flushedBytes * retainedCheckpointCount / CHECKPOINT_COUNT);
  }

  private static long sumBytes(List<SimulatedRun> runs) {
    return runs.stream().mapToLong(SimulatedRun::byteCount).sum();
  }
}
