package dev.keelson.master.stream;

import dev.keelson.columnar.Backoff;

/**
 * Decides when a job that started while few workers were usable moves to the free slots of others.
 * Those workers may be the reason for the imbalance, so the delay doubles with each move.
 */
final class RebalancePolicy {
  private static final Backoff MOVE_BACKOFF = new Backoff(10_000, 2_560_000);

  /** After this time without an imbalance, the earlier moves are forgotten. */
  private static final long RESET_DELAY_MILLIS = 10 * 60_000;

  private boolean wasImbalanced;
  private long changeMillis;
  private int moveCount;

  /** Takes a sample, and returns whether a new execution should replace the current one. */
  boolean sampleBalance(boolean isImbalanced, long nowMillis) {
    if (isImbalanced != wasImbalanced) {
      wasImbalanced = isImbalanced;
      changeMillis = nowMillis;
    }
    long durationMillis = nowMillis - changeMillis;
    if (!isImbalanced && durationMillis >= RESET_DELAY_MILLIS) {
      moveCount = 0;
    }
    if (!isImbalanced || durationMillis < MOVE_BACKOFF.getDelayMillis(moveCount)) {
      return false;
    }
    moveCount++;
    changeMillis = nowMillis;
    return true;
  }
}
