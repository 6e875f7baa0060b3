package dev.keelson.worker.control;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;

/**
 * Describes the platform threads of this process. {@link ThreadInfo#toString} has only 8 frames.
 */
final class ThreadDump {
  private static final int MAX_FRAME_COUNT = 32;

  private ThreadDump() {}

  /** Returns each thread's state, the lock that it waits for, that lock's owner, and its stack. */
  static String formatThreads() {
    StringBuilder text = new StringBuilder();
    for (ThreadInfo thread :
        ManagementFactory.getThreadMXBean().dumpAllThreads(false, false, MAX_FRAME_COUNT)) {
      text.append('"').append(thread.getThreadName()).append("\" ").append(thread.getThreadState());
      if (thread.getLockName() != null) {
        text.append(" on ").append(thread.getLockName());
      }
      if (thread.getLockOwnerName() != null) {
        text.append(" owned by \"").append(thread.getLockOwnerName()).append('"');
      }
      for (StackTraceElement frame : thread.getStackTrace()) {
        text.append("\n\tat ").append(frame);
      }
      text.append('\n');
    }
    return text.toString();
  }
}
