package dev.keelson.execution.stream;

import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.memory.MemoryManager;
import dev.keelson.execution.memory.MemoryManager.TaskKind;
import dev.keelson.protocol.plan.JobSettings;
import java.nio.file.Path;

/** Creates the contexts of stream tasks for tests. */
public final class StreamTaskContexts {
  private StreamTaskContexts() {}

  /** Returns the context of one of {@code taskCount} tasks on a worker that can reserve 128 MiB. */
  public static TaskContext createContext(int taskCount, Path spillDirectory) {
    MemoryManager manager = new MemoryManager(128 << 20, 2);
    for (int count = 1; count < taskCount; count++) {
      manager.createTaskMemory(TaskKind.STREAM);
    }
    return new TaskContext(
        JobSettings.getDefaultInstance(),
        StreamTaskContexts.class.getClassLoader(),
        manager.createTaskMemory(TaskKind.STREAM),
        spillDirectory);
  }
}
