package dev.keelson.worker.runtime;

import dev.keelson.columnar.BackgroundThreads;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.io.RangeInput;
import dev.keelson.protocol.plan.JobSettings;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One class loader per job for the JARs of ADD JAR. Thread-safe. */
public final class JobClassLoaders {
  private static final int READ_AHEAD_BYTES = 1 << 20;
  private static final int MAX_ENDED_JOB_COUNT = 1_000;

  private final ObjectStore objectStore;
  private final Map<String, LazyLoader> loadersByJob = new ConcurrentHashMap<>();

  // Their closed loaders stay in the map, because a cancelled task may still ask for one.
  private final SequencedSet<String> endedJobIds = new LinkedHashSet<>();

  public JobClassLoaders(ObjectStore objectStore) {
    this.objectStore = objectStore;
  }

  /**
   * Returns the job's loader. The first call downloads the JARs, so it belongs on a task thread.
   */
  public ClassLoader getClassLoader(String jobId, JobSettings settings) {
    if (settings.getJarUrisList().isEmpty()) {
      return JobClassLoaders.class.getClassLoader();
    }
    if (Thread.currentThread() instanceof TaskThread thread) {
      // A ThreadLocal of user code would retain the job's classes as long as the thread lives.
      thread.preventReuse();
    }
    return loadersByJob
        .computeIfAbsent(jobId, _ -> new LazyLoader())
        .getOrCreate(() -> createLoader(jobId, settings));
  }

  /** Deletes the JARs of an ended job, and lets its classes be unloaded. Does not block. */
  public synchronized void removeJob(String jobId) {
    LazyLoader closedLoader = new LazyLoader();
    closedLoader.closeLoader();
    LazyLoader loader = loadersByJob.put(jobId, closedLoader);
    if (endedJobIds.add(jobId) && endedJobIds.size() > MAX_ENDED_JOB_COUNT) {
      loadersByJob.remove(endedJobIds.removeFirst());
    }
    if (loader != null) {
      BackgroundThreads.startDetachedTask("class-loader-close", loader::closeLoader);
    }
  }

  private UserClassLoader createLoader(String jobId, JobSettings settings) {
    UserClassLoader loader = new UserClassLoader("job-" + jobId);
    try {
      for (String uri : settings.getJarUrisList()) {
        ObjectMetadata jar =
            objectStore
                .getMetadata(uri)
                .orElseThrow(
                    () ->
                        new KeelsonException(
                            ErrorCode.PATH_NOT_FOUND, "JAR %s does not exist".formatted(uri)));
        try (RangeInput input =
            new RangeInput(objectStore, jar, 0, jar.length(), READ_AHEAD_BYTES)) {
          loader.addJar(input);
        }
      }
      loader.registerJdbcDrivers();
      return loader;
    } catch (RuntimeException e) {
      loader.close();
      throw e;
    }
  }

  /** Keeps one job's download from blocking the other jobs' lookups. */
  private static final class LazyLoader {
    private @Nullable UserClassLoader loader;
    private boolean isClosed;

    synchronized ClassLoader getOrCreate(Supplier<UserClassLoader> factory) {
      if (isClosed) {
        throw new KeelsonException(ErrorCode.CANCELLED, "The task's job has ended");
      }
      if (loader == null) {
        loader = factory.get();
      }
      return loader;
    }

    synchronized void closeLoader() {
      isClosed = true;
      if (loader != null) {
        loader.close();
      }
    }
  }
}
