package dev.keelson.master.commit;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Places publishers on workers and gives them their attempt numbers.
 *
 * <p>Invariant: a publisher that starts after another was abandoned has a higher attempt number, so
 * its first write makes the table reject the abandoned one. All jobs share the counter, because
 * several can write one table, also under different names.
 */
final class PublisherPool {
  /** Publishers gather on a few workers, whose connector code is then loaded and compiled. */
  private static final int PUBLISHERS_PER_WORKER = 4;

  /** How long a worker whose publisher has failed is the last choice for a new one. */
  private static final long AVOIDANCE_MILLIS = 300_000;

  private static final long RETENTION_MILLIS = 2000;
  private static final int MAX_RETAINED_COUNT = 8;

  /** One process of a worker, which may register several times. */
  static final class WorkerProcess {
    private final long incarnation;
    private boolean hasExited;

    private WorkerProcess(long incarnation) {
      this.incarnation = incarnation;
    }

    boolean hasExited() {
      return hasExited;
    }
  }

  /** One registration of a worker. Its publishers end with it. */
  private static final class RegisteredWorker {
    final String workerId;
    final Set<Long> publisherIds = new HashSet<>();
    boolean isAlive = true;
    boolean isDraining;
    long avoidedUntilMillis = Long.MIN_VALUE;

    RegisteredWorker(String workerId) {
      this.workerId = workerId;
    }
  }

  private record RetainedPublisher(PublisherAssignment publisher, long expiryMillis) {}

  private final Consumer<CommitCommand> commands;
  private final Map<String, RetainedPublisher> retainedByJobId = new LinkedHashMap<>();
  private final Map<String, RegisteredWorker> workers = new LinkedHashMap<>();
  private final Map<String, WorkerProcess> processesByWorkerId = new HashMap<>();
  private Set<String> streamWorkerIds = Set.of();
  private long publisherCount;
  private long attempt;

  PublisherPool(Consumer<CommitCommand> commands) {
    this.commands = commands;
  }

  void registerWorker(String workerId, long incarnation) {
    WorkerProcess previous = processesByWorkerId.get(workerId);
    if (previous == null || previous.incarnation != incarnation) {
      recordExit(workerId);
      processesByWorkerId.put(workerId, new WorkerProcess(incarnation));
    }
    workers.put(workerId, new RegisteredWorker(workerId));
  }

  void recordExit(String workerId) {
    removeWorker(workerId);
    Optional.ofNullable(processesByWorkerId.remove(workerId))
        .ifPresent(process -> process.hasExited = true);
  }

  /** Returns the process of a publisher that is not lost. */
  WorkerProcess getProcess(PublisherAssignment publisher) {
    return Objects.requireNonNull(processesByWorkerId.get(publisher.workerId()));
  }

  void removeWorker(String workerId) {
    workers.remove(workerId);
  }

  void setWorkerAlive(String workerId, boolean isAlive) {
    Optional.ofNullable(workers.get(workerId)).ifPresent(worker -> worker.isAlive = isAlive);
  }

  void setWorkerDraining(String workerId, boolean isDraining) {
    Optional.ofNullable(workers.get(workerId)).ifPresent(worker -> worker.isDraining = isDraining);
  }

  void setStreamWorkers(Set<String> workerIds) {
    streamWorkerIds = workerIds;
  }

  /**
   * Returns nothing if no worker is alive. A stream's publisher prefers the workers of stream
   * tasks, which run the fewest batch tasks, and other publishers avoid them.
   */
  Optional<PublisherAssignment> startPublisher(boolean isForStream, long nowMillis) {
    return workers.values().stream()
        .filter(worker -> worker.isAlive)
        .min(
            Comparator.<RegisteredWorker, Boolean>comparing(worker -> worker.isDraining)
                .thenComparingLong(worker -> Math.max(nowMillis, worker.avoidedUntilMillis))
                .thenComparingInt(worker -> worker.publisherIds.size() / PUBLISHERS_PER_WORKER)
                .thenComparing(worker -> streamWorkerIds.contains(worker.workerId) != isForStream)
                // A new leader then chooses the same worker as its predecessor.
                .thenComparing(worker -> worker.workerId))
        .map(
            worker -> {
              worker.publisherIds.add(++publisherCount);
              return new PublisherAssignment(publisherCount, worker.workerId, attempt);
            });
  }

  /**
   * Keeps the publisher that has verified a submission for a short time, so that a small job
   * commits without connecting to its sinks again, and a long job holds no connection.
   */
  void retainPublisher(String jobId, PublisherAssignment publisher, long nowMillis) {
    if (retainedByJobId.size() < MAX_RETAINED_COUNT) {
      retainedByJobId.put(jobId, new RetainedPublisher(publisher, nowMillis + RETENTION_MILLIS));
    } else {
      closePublisher(publisher);
    }
  }

  /** Follows {@link #expirePublishers}, so that the result needs no replacement. */
  Optional<PublisherAssignment> takeRetainedPublisher(String jobId) {
    return Optional.ofNullable(retainedByJobId.remove(jobId)).map(RetainedPublisher::publisher);
  }

  void expirePublishers(long nowMillis) {
    List<RetainedPublisher> expired =
        retainedByJobId.values().stream()
            .filter(
                retained ->
                    nowMillis >= retained.expiryMillis() || needsReplacement(retained.publisher()))
            .toList();
    retainedByJobId.values().removeAll(expired);
    expired.forEach(retained -> closePublisher(retained.publisher()));
  }

  boolean isAlive(PublisherAssignment publisher) {
    return findWorker(publisher).filter(worker -> worker.isAlive).isPresent();
  }

  /** Returns whether the registration in which the publisher started has ended. */
  boolean isLost(PublisherAssignment publisher) {
    return findWorker(publisher).isEmpty();
  }

  /**
   * Returns whether the publisher is lost, or is suspect or draining while a better worker exists.
   */
  boolean needsReplacement(PublisherAssignment publisher) {
    RegisteredWorker worker = findWorker(publisher).orElse(null);
    if (worker == null) {
      return true;
    }
    if (!worker.isAlive) {
      return workers.values().stream().anyMatch(other -> other.isAlive);
    }
    return worker.isDraining
        && workers.values().stream().anyMatch(other -> other.isAlive && !other.isDraining);
  }

  /** Returns whether the publisher of another job may have fenced this one. */
  boolean isOutdated(PublisherAssignment publisher) {
    return publisher.attempt() < attempt;
  }

  /** Makes the worker of a failed publisher the last choice for a new one. */
  void avoidWorker(PublisherAssignment publisher, long nowMillis) {
    findWorker(publisher)
        .ifPresent(worker -> worker.avoidedUntilMillis = nowMillis + AVOIDANCE_MILLIS);
  }

  /** Closes a publisher that may still write. */
  void abandonPublisher(PublisherAssignment publisher) {
    attempt++;
    closePublisher(publisher);
  }

  void closePublisher(PublisherAssignment publisher) {
    findWorker(publisher).ifPresent(worker -> worker.publisherIds.remove(publisher.publisherId()));
    commands.accept(new CommitCommand.ClosePublisher(publisher));
  }

  private Optional<RegisteredWorker> findWorker(PublisherAssignment publisher) {
    return Optional.ofNullable(workers.get(publisher.workerId()))
        .filter(worker -> worker.publisherIds.contains(publisher.publisherId()));
  }
}
