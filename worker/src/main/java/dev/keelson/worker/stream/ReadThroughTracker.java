package dev.keelson.worker.stream;

/** Computes {@code Barrier.read_through_checkpoint_id} for one reader. */
final class ReadThroughTracker {
  private long readThroughCheckpointId;

  // An earlier barrier. A busy reader passes its time, although it may never pass the latest one's.
  private long targetCheckpointId;
  private long targetTimeMillis = Long.MIN_VALUE;

  /** Records the barrier {@code checkpointId}, and returns its field. */
  long addBarrier(long checkpointId, long nowMillis, long readThroughTimeMillis) {
    if (targetCheckpointId == 0 || readThroughTimeMillis > targetTimeMillis) {
      readThroughCheckpointId = targetCheckpointId;
      targetCheckpointId = checkpointId;
      targetTimeMillis = nowMillis;
    }
    return readThroughCheckpointId;
  }
}
