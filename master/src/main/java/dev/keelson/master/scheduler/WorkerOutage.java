package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.StageKey;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes a service that one worker cannot reach from a general outage. A <em>round</em> is a
 * failure on the worker and a later success of one of its failed tasks elsewhere. A general outage
 * causes at most one round, because all its failures precede the successes.
 */
final class WorkerOutage {
  private @Nullable StageKey lastFailedStage;
  private boolean hasFailedInRound;
  private int roundCount;

  void recordFailure(StageKey stage) {
    lastFailedStage = stage;
    hasFailedInRound = true;
  }

  void recordLocalSuccess(StageKey stage) {
    if (Objects.equals(stage, lastFailedStage)) {
      lastFailedStage = null;
      hasFailedInRound = false;
      roundCount = 0;
    }
  }

  /** Returns the number of consecutive rounds if this success ends one, and otherwise 0. */
  int recordSuccessElsewhere() {
    boolean endsRound = hasFailedInRound;
    hasFailedInRound = false;
    return endsRound ? ++roundCount : 0;
  }
}
