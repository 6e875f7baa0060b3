package dev.keelson.worker.runtime;

import dev.keelson.columnar.StallMonitor;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.memory.MemoryManager;
import dev.keelson.protocol.plan.JobSettings;
import dev.keelson.protocol.transport.Transport;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import java.nio.file.Path;

/**
 * What the batch and stream runtimes of one worker share.
 *
 * @param directory the worker's local directory; each runtime uses its own subdirectories
 * @param temporaryDirectory for spill files; it is emptied at every start
 * @param dataTransport opens connections to other workers
 */
public record WorkerServices(
    String workerId,
    long incarnation,
    Path directory,
    Path temporaryDirectory,
    EventLoop eventLoop,
    StallMonitor stallMonitor,
    WorkerDirectory workers,
    Transport dataTransport,
    ConnectorContext connectorContext,
    ConnectorRegistry connectors,
    MemoryManager memoryManager,
    JobClassLoaders classLoaders) {
  /** Returns the services for batch tasks, whose storage requests have a low priority. */
  public WorkerServices withLowPriority() {
    ConnectorContext context = connectorContext.withLowPriority();
    return new WorkerServices(
        workerId,
        incarnation,
        directory,
        temporaryDirectory,
        eventLoop,
        stallMonitor,
        workers,
        dataTransport,
        context,
        new ConnectorRegistry(context),
        memoryManager,
        classLoaders);
  }

  /** Creates the context of one batch or stream task. It may download the job's JARs. */
  public TaskContext createTaskContext(
      String jobId, JobSettings settings, MemoryManager.TaskKind kind) {
    return new TaskContext(
        settings,
        classLoaders.getClassLoader(jobId, settings),
        memoryManager.createTaskMemory(kind, jobId),
        temporaryDirectory);
  }
}
