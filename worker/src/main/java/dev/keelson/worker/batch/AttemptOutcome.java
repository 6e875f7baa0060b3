package dev.keelson.worker.batch;

import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.worker.shuffle.MapOutput;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How one run of an attempt ended. */
sealed interface AttemptOutcome {
  /**
   * The run has a result.
   *
   * @param output the file of the task's exchanges, if it has any
   * @param histograms the rows per partition, by the node index of each partitioned exchange
   */
  record Succeeded(
      AttemptResult result, @Nullable MapOutput output, Map<Integer, long[]> histograms)
      implements AttemptOutcome {
    static Succeeded ofCopy(MapOutput output) {
      return new Succeeded(output.getResult(), output, Map.of());
    }
  }

  /**
   * The run ended with an error.
   *
   * @param hasInvalidInput whether the cause is shuffle data that can be fetched again
   */
  record Failed(Failure failure, boolean hasInvalidInput) implements AttemptOutcome {}
}
