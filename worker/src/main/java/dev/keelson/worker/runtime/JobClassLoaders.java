package dev.keelson.worker.runtime;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.plan.JobSettings;
import dev.keelson.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One class loader per job for the JARs of ADD JAR. Thread-safe. */
public final class JobClassLoaders {
  private final ObjectStore objectStore;
  private final Map<String, LazyLoader> loadersByJob = new ConcurrentHashMap<>();

  public JobClassLoaders(ObjectStore objectStore) {
    this.objectStore = objectStore;
  }

  /**
   * Returns the job's loader. The first call downloads the JARs, so it belongs on a task thread.
   */
  public ClassLoader getClassLoader(String jobId, JobSettings settings) {
    if (settings.getJarUrisCount() == 0) {
      return JobClassLoaders.class.getClassLoader();
    }
    return loadersByJob
        .computeIfAbsent(jobId, _ -> new LazyLoader())
        .getOrCreate(() -> new UserClassLoader("job-" + jobId, readJars(settings)));
  }

  /** Lets the classes of an ended job be unloaded. */
  public void removeJob(String jobId) {
    loadersByJob.remove(jobId);
  }

  private List<byte[]> readJars(JobSettings settings) {
    List<byte[]> jars = new ArrayList<>();
    for (String uri : settings.getJarUrisList()) {
      jars.add(
          objectStore
              .readObject(uri)
              .orElseThrow(
                  () ->
                      new KeelsonException(
                          ErrorCode.PATH_NOT_FOUND, "JAR %s does not exist".formatted(uri))));
    }
    return jars;
  }

  /** Keeps one job's download from blocking the other jobs' lookups. */
  private static final class LazyLoader {
    private @Nullable ClassLoader loader;

    synchronized ClassLoader getOrCreate(Supplier<ClassLoader> factory) {
      if (loader == null) {
        loader = factory.get();
      }
      return loader;
    }
  }
}
