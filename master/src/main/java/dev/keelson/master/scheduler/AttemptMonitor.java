package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptStatus;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Finds attempts that will not finish soon by themselves: blocked readers and stragglers. */
final class AttemptMonitor {
  // How long an attempt may stay blocked although the scheduler sees all its inputs. It exceeds the
  // suspect timeout, so that a paused source is recognized as such first.
  private static final long STUCK_TIMEOUT_MILLIS = 8_000;
  // A fetch takes one request per worker, and opening their connections takes longer still.
  private static final long STUCK_TIMEOUT_MILLIS_PER_WORKER = 30;
  // A reader that cannot reach a larger share of the workers is itself at fault.
  private static final double MAX_BLAMED_SOURCE_SHARE = 0.1;
  // The share of the workers that must fail to reach a source before it is at fault.
  private static final double MIN_BLAMING_SHARE = 0.04;
  private static final double MIN_STRAGGLER_SECONDS = 3;
  private static final double STRAGGLER_FACTOR = 4;

  private final WorkerPool workers;
  private final AttemptTracker attempts;
  private final FailurePolicy failurePolicy;
  private final Outbox outbox;

  AttemptMonitor(
      WorkerPool workers, AttemptTracker attempts, FailurePolicy failurePolicy, Outbox outbox) {
    this.workers = workers;
    this.attempts = attempts;
    this.failurePolicy = failurePolicy;
    this.outbox = outbox;
  }

  /**
   * Makes blocked readers ask again once all their inputs are available. Waiting for that keeps the
   * messages and requests of a recovery independent of the number of recomputed maps.
   */
  void announceOutputs() {
    Set<ScheduledStage> announcedStages = new HashSet<>();
    for (Attempt attempt : attempts.listBlockedAttempts()) {
      if (attempt.kind != Assignment.Kind.COMPUTE || attempt.task.findUnavailableInput() != null) {
        attempt.needsAnnouncement = true;
        continue;
      }
      if (attempt.needsAnnouncement) {
        attempt.needsAnnouncement = false;
        for (ScheduledStage producer : attempt.task.stage.getProducers()) {
          if (announcedStages.add(producer)) {
            producer.sourceRecipients.clear();
          }
        }
      }
      outbox.sendInputSources(attempt.task.stage, attempt.worker);
    }
  }

  void resolveStuckAttempts(long nowMillis) {
    long timeoutMillis =
        STUCK_TIMEOUT_MILLIS + STUCK_TIMEOUT_MILLIS_PER_WORKER * workers.getWorkers().size();
    for (Attempt attempt : attempts.listBlockedAttempts()) {
      AttemptStatus status = attempt.blockedStatus;
      if (status == null || !attempt.worker.attempts.containsKey(attempt.id)) {
        continue;
      }
      if (!attempt.worker.isAlive()
          || (attempt.isProducer() && attempt.task.findUnavailableInput() != null)) {
        attempt.stuckSinceMillis = Attempt.NEVER;
        attempt.isBlockExplained = true;
      } else if (attempt.stuckSinceMillis == Attempt.NEVER) {
        attempt.stuckSinceMillis = nowMillis;
      } else if (nowMillis - attempt.stuckSinceMillis > timeoutMillis) {
        attempts.cancelAttempt(attempt);
        failurePolicy.recordLoss(attempt);
        if (attempt.isProducer() && !attempt.isBlockExplained) {
          actOnEvidence(attempt, status, nowMillis);
        }
      }
    }
  }

  /** Lets tasks that run much longer than their stage's others get one backup attempt. */
  void markStragglers(long nowMillis) {
    for (ScheduledWorker worker : workers.getUsableWorkers()) {
      Iterator<Attempt> queue = worker.slotAttempts.iterator();
      for (int slot = 0; slot < worker.getSlotCount() && queue.hasNext(); slot++) {
        Attempt attempt = queue.next();
        if (attempt.startMillis == Attempt.NEVER) {
          attempt.startMillis = nowMillis;
        } else if (isStraggler(attempt, (nowMillis - attempt.startMillis) / 1e3)) {
          attempt.isSlow = true;
          attempt.task.hasHadStraggler = true;
          attempt.task.stage.job.isLineageStale = true;
        }
      }
    }
  }

  private static boolean isStraggler(Attempt attempt, double elapsedSeconds) {
    ScheduledTask task = attempt.task;
    ScheduledStage stage = task.stage;
    return elapsedSeconds > MIN_STRAGGLER_SECONDS
        && !task.hasHadStraggler
        && task.failures == null
        && 2 * stage.statistics.getFinishedTaskCount() >= stage.tasks.length
        && elapsedSeconds
            > STRAGGLER_FACTOR
                * stage.getMeanTaskSeconds()
                * Math.max(1, stage.getRelativeSize(task));
  }

  /** Removes one side of a broken path or, if all sources answered, the copies that they lack. */
  private void actOnEvidence(Attempt attempt, AttemptStatus status, long nowMillis) {
    List<ScheduledWorker> sources =
        status.getUnreachableWorkerIndexesList().stream()
            .map(workers::findWorker)
            .filter(Objects::nonNull)
            .filter(ScheduledWorker::canServeOutputs)
            .toList();
    if (!sources.isEmpty()) {
      separateWorkers(attempt.worker, sources, nowMillis);
    }
    ScheduledStage producer = attempt.task.stage.job.findStage(status.getMissingStage());
    if (producer == null || status.getUnreachableWorkerIndexesCount() > 0) {
      return;
    }
    for (int mapIndex : status.getMissingMapIndexesList()) {
      ScheduledTask map = producer.tasks[mapIndex];
      map.copies.forEach(
          copy -> outbox.getWorkerCommand(copy.worker()).addRejections(copy.attemptId()));
      map.copies = List.of();
    }
  }

  /**
   * Excludes the reader, which loses no output. A source is excluded instead, and its outputs are
   * recomputed, only if several readers that reach most other workers cannot reach it.
   */
  private void separateWorkers(
      ScheduledWorker reader, List<ScheduledWorker> sources, long nowMillis) {
    int workerCount = workers.getWorkers().size();
    String reason = "it cannot fetch from worker " + sources.getFirst().member.getWorkerId();
    boolean isReaderExcluded = workers.tryExcludeWorker(reader, reason, nowMillis);
    if (sources.size() > Math.max(2, MAX_BLAMED_SOURCE_SHARE * workerCount)) {
      return;
    }
    for (ScheduledWorker source : sources) {
      source.disconnectedReaders.set(reader.index);
      int readerCount = source.disconnectedReaders.cardinality();
      if (readerCount >= Math.max(isReaderExcluded ? 2 : 1, MIN_BLAMING_SHARE * workerCount)) {
        excludeSource(source, nowMillis);
      }
    }
  }

  private void excludeSource(ScheduledWorker source, long nowMillis) {
    // The readers that were excluded because of this source were not at fault.
    source.disconnectedReaders.stream()
        .mapToObj(workers::findWorker)
        .filter(Objects::nonNull)
        .filter(other -> !other.isUnreachable)
        .forEach(workers::readmitWorker);
    source.isUnreachable =
        workers.tryExcludeWorker(source, "other workers cannot fetch from it", nowMillis);
  }
}
