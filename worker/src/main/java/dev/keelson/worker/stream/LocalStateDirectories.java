package dev.keelson.worker.stream;

import com.google.common.collect.EvictingQueue;
import dev.keelson.worker.runtime.LocalDisk;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The directories of the stream jobs' local state files. Belongs to the event loop. */
final class LocalStateDirectories {
  private static final int MAX_ENDED_JOB_COUNT = 256;

  private final Path root;
  private final Set<String> jobIds = ConcurrentHashMap.newKeySet();
  private final Queue<String> endedJobIds = EvictingQueue.create(MAX_ENDED_JOB_COUNT);

  LocalStateDirectories(Path root) {
    this.root = root;
  }

  /** Returns the job's directory, which stays until {@link #removeJob}. */
  Path addJob(String jobId) {
    jobIds.add(jobId);
    return root.resolve(jobId);
  }

  void removeJob(String jobId) {
    jobIds.remove(jobId);
    endedJobIds.add(jobId);
  }

  boolean hasRecentlyEnded(String jobId) {
    return endedJobIds.contains(jobId);
  }

  Set<String> getJobIds() {
    return Set.copyOf(jobIds);
  }

  /**
   * Any thread may call it. It must run repeatedly, because a cancelled task or merge can create
   * its job's directory again.
   */
  void deleteUnusedDirectories() {
    for (String jobId : Objects.requireNonNullElse(root.toFile().list(), new String[0])) {
      if (!jobIds.contains(jobId)) {
        LocalDisk.deleteRecursively(root.resolve(jobId));
      }
    }
  }
}
