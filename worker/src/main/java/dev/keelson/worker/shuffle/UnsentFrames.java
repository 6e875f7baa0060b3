package dev.keelson.worker.shuffle;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the direct memory of the frames that no socket has taken yet. Frames shrink as the budget
 * fills, but never wait for it, so that paused clients cannot stall the others. Thread-safe.
 */
final class UnsentFrames {
  private static final long BUDGET_BYTES = 8 << 20;
  private static final int MIN_PAYLOAD_BYTES = 16 << 10;

  private final AtomicLong byteCount = new AtomicLong();

  int getNextPayloadLimit() {
    return (int) Math.max(MIN_PAYLOAD_BYTES, (BUDGET_BYTES - byteCount.get()) / 8);
  }

  void addFrame(int payloadBytes) {
    byteCount.addAndGet(payloadBytes);
  }

  void removeFrame(int payloadBytes) {
    byteCount.addAndGet(-payloadBytes);
  }
}
