package dev.keelson.worker.batch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/**
 * Runs short tasks of one stage one after another in one slot, so that they share one handover
 * between threads and one report. Each task keeps its own operators, output and result.
 *
 * <p>The outcome of the run is that of the last task that started. A chain that is stopped starts
 * no further task, and from then on behaves as that task alone.
 */
final class TaskChain implements AttemptBody {
  /** A chain is stopped after this time, so that an unexpectedly long task delays no other. */
  static final Duration MAX_DURATION = Duration.ofMillis(60);

  private static final long TARGET_MICROS = 30_000;

  private final List<Attempt> attempts;
  private final List<AttemptBody> bodies;
  // This object's monitor guards both fields.
  private final List<AttemptOutcome.Succeeded> earlierOutcomes = new ArrayList<>();
  private boolean isStopped;

  TaskChain(List<Attempt> attempts, Function<Attempt, AttemptBody> bodyFactory) {
    this.attempts = attempts;
    this.bodies = attempts.stream().map(bodyFactory).toList();
  }

  /** Returns {@code first} and the attempts of {@code queue} that should follow it in its slot. */
  static List<Attempt> selectAttempts(Attempt first, Collection<Attempt> queue, int slotCount) {
    StageRuntime stage = first.stage;
    if (stage == null || first.assignment.getIsIsolated()) {
      return List.of(first);
    }
    List<Attempt> candidates = new ArrayList<>(List.of(first));
    for (Attempt other : queue) {
      if (stage.equals(other.stage)
          && other.isReady()
          && !other.equals(first)
          && !other.assignment.getIsIsolated()) {
        candidates.add(other);
      }
    }
    int maxCount = Math.ceilDiv(candidates.size(), slotCount);
    return candidates.subList(0, Math.clamp(TARGET_MICROS / stage.getMeanRunMicros(), 1, maxCount));
  }

  List<Attempt> getAttempts() {
    return attempts;
  }

  /** Starts no further task, and returns the outcomes of the tasks before the current one. */
  synchronized List<AttemptOutcome.Succeeded> stopChain() {
    isStopped = true;
    return earlierOutcomes;
  }

  synchronized Attempt getCurrentAttempt() {
    return attempts.get(earlierOutcomes.size());
  }

  private synchronized AttemptBody getCurrentBody() {
    return bodies.get(earlierOutcomes.size());
  }

  @Override
  public AttemptOutcome.Succeeded runBody() {
    AttemptOutcome.Succeeded outcome;
    do {
      outcome = getCurrentBody().runBody();
    } while (tryAdvance(outcome));
    return outcome;
  }

  private synchronized boolean tryAdvance(AttemptOutcome.Succeeded outcome) {
    if (isStopped || earlierOutcomes.size() + 1 == bodies.size()) {
      return false;
    }
    earlierOutcomes.add(outcome);
    return true;
  }

  @Override
  public long getProgressCount() {
    return getCurrentBody().getProgressCount();
  }

  @Override
  public synchronized void cancelBody() {
    isStopped = true;
    getCurrentBody().cancelBody();
  }

  @Override
  public synchronized void setSuspended(boolean isSuspended) {
    isStopped = true;
    getCurrentBody().setSuspended(isSuspended);
  }

  @Override
  public String describePosition() {
    return getCurrentBody().describePosition();
  }
}
