package dev.keelson.master.scheduler;

import dev.keelson.master.membership.Exclusion;
import dev.keelson.protocol.control.AttemptStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Resolves attempts that stay blocked although the scheduler sees all their inputs. If a few
 * workers explain all blocked fetches, it acts after seconds. Otherwise the cause may be
 * congestion, so it waits longer and judges each attempt alone. See journal/broken-paths.md.
 */
final class StuckReaderResolver {
  // Both exceed the suspect timeout, so that a paused source is recognized as such first.
  private static final long BROKEN_PATH_TIMEOUT_MILLIS = 4_000;
  private static final long STUCK_TIMEOUT_MILLIS = 8_000;
  // The share of the workers that may be taken as the cause of all broken paths.
  private static final double MAX_FAULTY_SHARE = 0.01;
  private static final int MAX_FAULTY_COUNT_IN_SMALL_CLUSTER = 2;
  // A fetch takes one request per worker, and opening their connections takes longer still.
  private static final long STUCK_TIMEOUT_MILLIS_PER_WORKER = 30;
  // A reader that cannot reach a larger share of the workers is itself at fault.
  private static final double MAX_BLAMED_SOURCE_SHARE = 0.1;
  // The share of the workers that must fail to reach a source before it is at fault.
  private static final double MIN_BLAMING_SHARE = 0.04;

  private final WorkerPool workers;
  private final AttemptTracker attempts;
  private final FailurePolicy failurePolicy;
  private final Outbox outbox;
  private long overloadDelayMillis;

  StuckReaderResolver(
      WorkerPool workers, AttemptTracker attempts, FailurePolicy failurePolicy, Outbox outbox) {
    this.workers = workers;
    this.attempts = attempts;
    this.failurePolicy = failurePolicy;
    this.outbox = outbox;
  }

  /** Under overload a slow source resembles a broken path, and moving its readers adds work. */
  void setOverloadDelayMillis(long delayMillis) {
    overloadDelayMillis = delayMillis;
  }

  private long getStuckMillis(Attempt attempt, long nowMillis) {
    return nowMillis - attempt.stuckSinceMillis - overloadDelayMillis;
  }

  void resolveStuckAttempts(long nowMillis) {
    long timeoutMillis =
        STUCK_TIMEOUT_MILLIS + STUCK_TIMEOUT_MILLIS_PER_WORKER * workers.getWorkers().size();
    List<Attempt> unexplainedAttempts = new ArrayList<>();
    for (Attempt attempt : attempts.listBlockedAttempts()) {
      if (attempt.blockedStatus == null || !attempt.worker.attempts.containsKey(attempt.id)) {
        continue;
      }
      boolean isEvidence = attempt.isProducer() && !attempt.isBlockExplained;
      if (!attempt.worker.isAlive()
          || (attempt.isProducer() && attempt.getUnrecoveredShare() > 0)) {
        attempt.stuckSinceMillis = Attempt.NEVER;
        attempt.isBlockExplained = true;
      } else if (attempt.stuckSinceMillis == Attempt.NEVER) {
        attempt.stuckSinceMillis = nowMillis;
      } else if (getStuckMillis(attempt, nowMillis) > timeoutMillis) {
        moveAttempt(attempt);
        if (isEvidence) {
          actOnEvidence(attempt);
        }
      } else if (isEvidence) {
        unexplainedAttempts.add(attempt);
      }
    }
    if (unexplainedAttempts.stream()
        .anyMatch(attempt -> getStuckMillis(attempt, nowMillis) > BROKEN_PATH_TIMEOUT_MILLIS)) {
      resolveBrokenPaths(unexplainedAttempts, nowMillis);
    }
  }

  private void resolveBrokenPaths(List<Attempt> stuckAttempts, long nowMillis) {
    BrokenPaths paths = new BrokenPaths();
    // A worker is at fault only once one of its own paths has been broken for long enough.
    Set<ScheduledWorker> overdueWorkers = new HashSet<>();
    for (Attempt attempt : stuckAttempts) {
      for (ScheduledWorker source : listUnreachableSources(attempt)) {
        if (!source.isPartlyReachable()) {
          paths.addPath(attempt.worker, source);
          if (getStuckMillis(attempt, nowMillis) > BROKEN_PATH_TIMEOUT_MILLIS) {
            overdueWorkers.add(attempt.worker);
            overdueWorkers.add(source);
          }
        }
      }
    }
    int maxFaultyCount =
        (int)
            Math.max(
                MAX_FAULTY_COUNT_IN_SMALL_CLUSTER, MAX_FAULTY_SHARE * workers.getWorkers().size());
    for (BrokenPaths.Endpoint endpoint : paths.takeFaultyEndpoints(maxFaultyCount)) {
      ScheduledWorker worker = endpoint.worker();
      if (!overdueWorkers.contains(worker)) {
        continue;
      }
      if (endpoint.isSource()) {
        endpoint.peers().forEach(reader -> worker.disconnectedReaders.set(reader.index));
        // Copying the outputs needs workers that reach the source.
        excludeSource(
            worker, 2 * worker.disconnectedReaders.cardinality() < workers.getWorkers().size());
      } else if (excludeReader(worker, List.copyOf(endpoint.peers()))) {
        stuckAttempts.stream()
            .filter(attempt -> attempt.worker.equals(worker))
            .forEach(this::moveAttempt);
      }
    }
  }

  private void moveAttempt(Attempt attempt) {
    attempts.cancelAttempt(attempt);
    failurePolicy.recordLoss(attempt);
  }

  private List<ScheduledWorker> listUnreachableSources(Attempt attempt) {
    return Objects.requireNonNull(attempt.blockedStatus).getUnreachableWorkerIndexesList().stream()
        .map(workers::findWorker)
        .filter(Objects::nonNull)
        .filter(ScheduledWorker::canServeOutputs)
        .toList();
  }

  /** Removes one side of a broken path or, if all sources answered, the copies that they lack. */
  private void actOnEvidence(Attempt attempt) {
    List<ScheduledWorker> sources = listUnreachableSources(attempt);
    if (!sources.isEmpty()) {
      separateWorkers(attempt.worker, sources);
    }
    AttemptStatus status = Objects.requireNonNull(attempt.blockedStatus);
    ScheduledStage producer = attempt.task.stage.job.findStage(status.getMissingStage());
    if (producer == null || status.getUnreachableWorkerIndexesCount() > 0) {
      return;
    }
    for (int mapIndex : status.getMissingMapIndexesList()) {
      ScheduledTask map = producer.tasks[mapIndex];
      map.getCopies()
          .forEach(copy -> outbox.getWorkerCommand(copy.worker()).addRejections(copy.attemptId()));
      producer.outputs.removeCopies(map, _ -> true);
    }
  }

  /**
   * Excludes the reader, which loses no output. A source is excluded instead, and its outputs are
   * recomputed, only if several readers that reach most other workers cannot reach it.
   */
  private void separateWorkers(ScheduledWorker reader, List<ScheduledWorker> sources) {
    boolean isReaderExcluded = excludeReader(reader, sources);
    double minReaderCount =
        Math.max(isReaderExcluded ? 2 : 1, MIN_BLAMING_SHARE * workers.getWorkers().size());
    for (ScheduledWorker source : sources) {
      if (source.disconnectedReaders.get(reader.index)
          && source.disconnectedReaders.cardinality() >= minReaderCount) {
        excludeSource(source, false);
      }
    }
  }

  /** Returns false if too many workers are excluded already. */
  private boolean excludeReader(ScheduledWorker reader, List<ScheduledWorker> sources) {
    if (sources.size() <= Math.max(2, MAX_BLAMED_SOURCE_SHARE * workers.getWorkers().size())) {
      sources.forEach(source -> source.disconnectedReaders.set(reader.index));
    }
    String reason = "it cannot fetch from worker " + sources.getFirst().status.getWorkerId();
    return workers.tryExcludeWorker(reader, reason);
  }

  /**
   * The source's outputs are copied to other workers if {@code isPartlyReachable}, and otherwise
   * recomputed.
   */
  private void excludeSource(ScheduledWorker source, boolean isPartlyReachable) {
    // The readers that were excluded because of this source were not at fault.
    source.disconnectedReaders.stream()
        .mapToObj(workers::findWorker)
        .filter(Objects::nonNull)
        .filter(other -> other.status.getOutputAccess() == Exclusion.OutputAccess.DIRECT)
        .forEach(workers::readmitWorker);
    if (workers.tryExcludeWorker(source, "other workers cannot fetch from it")) {
      workers.setOutputAccess(
          source, isPartlyReachable ? Exclusion.OutputAccess.COPIED : Exclusion.OutputAccess.NONE);
    }
  }
}
