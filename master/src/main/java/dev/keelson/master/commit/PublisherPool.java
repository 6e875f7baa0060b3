package dev.keelson.master.commit;

import dev.keelson.master.membership.Lifecycle;
import dev.keelson.master.membership.WorkerStatus;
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
    private boolean hasCrashed;

    private WorkerProcess(long incarnation) {
      this.incarnation = incarnation;
    }

    /** Returns whether the process has ended or is lost, without having announced its exit. */
    boolean hasCrashed() {
      return hasCrashed;
    }
  }

  /** One registration of a worker. Its publishers end with it. */
  private static final class RegisteredWorker {
    final Set<Long> publisherIds = new HashSet<>();
    WorkerStatus status;
    long avoidedUntilMillis = Long.MIN_VALUE;

    RegisteredWorker(WorkerStatus status) {
      this.status = status;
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

  void registerWorker(WorkerStatus status) {
    String workerId = status.getWorkerId();
    long incarnation = status.descriptor().getIncarnation();
    WorkerProcess previous = processesByWorkerId.get(workerId);
    if (previous == null || previous.incarnation != incarnation) {
      recordExit(workerId, status.descriptor().getFollowsOrderlyStop());
      processesByWorkerId.put(workerId, new WorkerProcess(incarnation));
    }
    workers.put(workerId, new RegisteredWorker(status));
  }

  void updateWorker(WorkerStatus status) {
    String workerId = status.getWorkerId();
    if (status.liveness().isConnected() && status.lifecycle() != Lifecycle.STOPPED) {
      Optional.ofNullable(workers.get(workerId)).ifPresent(worker -> worker.status = status);
      return;
    }
    workers.remove(workerId);
    if (status.isLost() || status.lifecycle().isExitAnnounced()) {
      recordExit(workerId, status.lifecycle().isExitAnnounced());
    }
  }

  private void recordExit(String workerId, boolean isOrderly) {
    Optional.ofNullable(processesByWorkerId.remove(workerId))
        .ifPresent(process -> process.hasCrashed = !isOrderly);
  }

  /** Returns the process of a publisher that is not lost. */
  WorkerProcess getProcess(PublisherAssignment publisher) {
    return Objects.requireNonNull(processesByWorkerId.get(publisher.workerId()));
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
        .filter(worker -> worker.status.isResponsive())
        .min(
            Comparator.<RegisteredWorker, Boolean>comparing(worker -> worker.status.isLeaving())
                .thenComparing(worker -> worker.status.hasHungThread())
                .thenComparing(worker -> worker.status.isSlow())
                .thenComparingLong(worker -> Math.max(nowMillis, worker.avoidedUntilMillis))
                .thenComparing(worker -> worker.status.isExcluded())
                .thenComparingInt(worker -> worker.publisherIds.size() / PUBLISHERS_PER_WORKER)
                .thenComparing(
                    worker -> streamWorkerIds.contains(worker.status.getWorkerId()) != isForStream)
                // A new leader then chooses the same worker as its predecessor.
                .thenComparing(worker -> worker.status.getWorkerId()))
        .map(
            worker -> {
              worker.publisherIds.add(++publisherCount);
              return new PublisherAssignment(publisherCount, worker.status.getWorkerId(), attempt);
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
    return findWorker(publisher).filter(worker -> worker.status.isResponsive()).isPresent();
  }

  /** Returns whether the registration in which the publisher started has ended. */
  boolean isLost(PublisherAssignment publisher) {
    return findWorker(publisher).isEmpty();
  }

  /**
   * Returns whether the publisher is lost, or is suspect, draining or slow while a better worker
   * exists.
   */
  boolean needsReplacement(PublisherAssignment publisher) {
    RegisteredWorker worker = findWorker(publisher).orElse(null);
    if (worker == null) {
      return true;
    }
    if (!worker.status.isResponsive()) {
      return workers.values().stream().anyMatch(other -> other.status.isResponsive());
    }
    if (worker.status.isSlow() && !worker.status.isLeaving()) {
      return workers.values().stream()
          .anyMatch(other -> other.status.isResponsive() && other.status.isAvailable());
    }
    return worker.status.isLeaving()
        && workers.values().stream()
            .anyMatch(other -> other.status.isResponsive() && !other.status.isLeaving());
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
