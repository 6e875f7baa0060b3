package dev.keelson.worker.runtime;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Measures how much of the CPU time that one thread needs it gets. One thread at a time may use it.
 */
final class CpuShareGauge {
  // In the thread's stat file, counted from the field after its name.
  private static final int STATE_INDEX = 0;
  private static final int USER_TIME_INDEX = 11;
  private static final int SYSTEM_TIME_INDEX = 12;
  private static final long CLOCK_TICK_NANOS = 10_000_000;

  private final int threadId = ThreadPriority.findCurrentThreadId();
  private long lastSampleNanos = System.nanoTime();
  private long lastCpuNanos;

  /** Refers to the calling thread. */
  CpuShareGauge() {}

  /**
   * Returns the share of a core that the thread has used since the previous call, if it is
   * runnable. Returns 1 if it is blocked, and on systems other than Linux.
   */
  double measureShare() {
    String text;
    try {
      text = Files.readString(Path.of("/proc/self/task", Integer.toString(threadId), "stat"));
    } catch (IOException _) {
      return 1;
    }
    List<String> fields = Splitter.on(' ').splitToList(text.substring(text.lastIndexOf(')') + 2));
    long cpuNanos =
        CLOCK_TICK_NANOS
            * (Long.parseLong(fields.get(USER_TIME_INDEX))
                + Long.parseLong(fields.get(SYSTEM_TIME_INDEX)));
    long nowNanos = System.nanoTime();
    double share = (double) (cpuNanos - lastCpuNanos) / Math.max(1, nowNanos - lastSampleNanos);
    lastCpuNanos = cpuNanos;
    lastSampleNanos = nowNanos;
    return fields.get(STATE_INDEX).equals("R") ? share : 1;
  }
}
