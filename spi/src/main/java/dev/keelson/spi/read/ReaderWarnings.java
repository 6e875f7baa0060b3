package dev.keelson.spi.read;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Collects what the readers of one task must tell the user, such as that they have rounded values.
 * The job's status and log show each distinct message once, and the CLI prints it. Only the task's
 * thread calls it.
 */
public final class ReaderWarnings {
  /** The limit for a task, and for a job. */
  public static final int MAX_WARNING_COUNT = 32;

  private static final int MAX_MESSAGE_LENGTH = 1000;
  private static final ScopedValue<ReaderWarnings> CURRENT = ScopedValue.newInstance();

  private final Set<String> messages = new LinkedHashSet<>();

  /**
   * Adds a warning to the task that runs on this thread, if there is one. {@code message} should
   * name a column, but no row or value, so that it is equal for all occurrences.
   */
  public static void reportWarning(String message) {
    if (CURRENT.isBound() && CURRENT.get().messages.size() < MAX_WARNING_COUNT) {
      CURRENT
          .get()
          .messages
          .add(message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)));
    }
  }

  /** Runs {@code task}, and collects the warnings that it reports. */
  public void runTask(Runnable task) {
    ScopedValue.where(CURRENT, this).run(task);
  }

  public List<String> listMessages() {
    return List.copyOf(messages);
  }
}
