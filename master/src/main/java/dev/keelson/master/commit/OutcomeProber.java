package dev.keelson.master.commit;

import dev.keelson.master.state.JobRecords;
import dev.keelson.master.state.TableOutcomes;
import dev.keelson.protocol.control.PublishResponse;
import dev.keelson.protocol.control.WriteOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.TableOutcome;
import dev.keelson.protocol.plan.Failure;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Fences and probes the tables of abandoned jobs, until the log shows each as published or
 * unpublished, and those of a failed job whose commit a copied log may lack. It is a part of the
 * {@link CommitCoordinator}'s state machine. Each table has its own publisher, so that one which
 * hangs delays no other.
 *
 * <p>Invariant: a probe starts after the job's publishers were abandoned, so its token is higher
 * than that of every write in doubt.
 */
final class OutcomeProber {
  // The retry delay is a tenth of the time since the first probe, within these limits.
  private static final long MIN_RETRY_DELAY_MILLIS = 200;
  private static final long MAX_RETRY_DELAY_MILLIS = 300_000;

  private record TableKey(String jobId, int sinkIndex) {}

  private static final class ProbeState {
    final SinkOperation.OutcomeProbe operation;
    final long startMillis;
    long dueMillis;
    Optional<PublisherAssignment> publisher = Optional.empty();
    Optional<PublisherPool.WorkerProcess> process = Optional.empty();
    OperationFailures failures = new OperationFailures();
    int stallCount;
    String loggedErrorCode = "";

    ProbeState(SinkOperation.OutcomeProbe operation, long startMillis) {
      this.operation = operation;
      this.startMillis = startMillis;
      this.dueMillis = startMillis;
    }

    /** A probe that ends its workers' processes is delayed like a publication that does. */
    long getDueMillis() {
      return failures.isCrashingWorkers() ? dueMillis + failures.getCrashDelayMillis() : dueMillis;
    }
  }

  private final PublisherPool pool;
  private final Consumer<CommitCommand> commands;
  private final Map<TableKey, ProbeState> probes = new LinkedHashMap<>();

  OutcomeProber(PublisherPool pool, Consumer<CommitCommand> commands) {
    this.pool = pool;
    this.commands = commands;
  }

  void updateJob(JobRecord job, long nowMillis) {
    // A job that resumes this one publishes the commit, and a probe would fence its publisher.
    List<Integer> unknownIndexes =
        job.getSuccessorJobId().isEmpty()
            ? TableOutcomes.listSinkIndexes(job, TableOutcome.State.UNKNOWN)
            : List.of();
    for (int sinkIndex = 0; sinkIndex < job.getSubmission().getSinksCount(); sinkIndex++) {
      TableKey key = new TableKey(job.getJobId(), sinkIndex);
      if (unknownIndexes.contains(sinkIndex)) {
        probes.putIfAbsent(
            key, new ProbeState(new SinkOperation.OutcomeProbe(job, sinkIndex), nowMillis));
      } else {
        Optional.ofNullable(probes.remove(key))
            .flatMap(probe -> probe.publisher)
            .ifPresent(pool::closePublisher);
      }
    }
  }

  /** Logs what the failed attempts have shown, which needs no answer from an unreachable sink. */
  void logKnownOutcomes(JobRecord job, PublicationState publication) {
    for (int sinkIndex : TableOutcomes.listSinkIndexes(job, TableOutcome.State.UNKNOWN)) {
      TableOutcome.State state = publication.getTableState(sinkIndex);
      if (state != TableOutcome.State.UNKNOWN && !PublishRequests.lacksPublishedCommit(job)) {
        logOutcome(new TableKey(job.getJobId(), sinkIndex), state, "");
      }
    }
  }

  void advanceTime(long nowMillis) {
    for (ProbeState probe : probes.values()) {
      if (probe.publisher.isPresent() && pool.needsReplacement(probe.publisher.get())) {
        if (pool.isLost(probe.publisher.get())) {
          probe.process.ifPresent(probe.failures::recordDisconnection);
        }
        probe.dueMillis = nowMillis;
        // A paused probe may hold a lock, which only a higher token takes over.
        pool.abandonPublisher(probe.publisher.get());
        probe.publisher = Optional.empty();
      }
      if (probe.publisher.isEmpty() && nowMillis >= probe.getDueMillis()) {
        probe.publisher = pool.startPublisher(false, nowMillis);
        probe.process = probe.publisher.map(pool::getProcess);
        probe.publisher.ifPresent(
            publisher ->
                commands.accept(new CommitCommand.StartOperation(publisher, probe.operation)));
      }
    }
  }

  /** Returns when the next probe is due, or {@code Long.MAX_VALUE}. */
  long getNextDueMillis() {
    return probes.values().stream()
        .filter(probe -> probe.publisher.isEmpty())
        .mapToLong(ProbeState::getDueMillis)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  boolean isAwaitingResponse(PublisherAssignment publisher) {
    return probes.values().stream()
        .anyMatch(probe -> probe.publisher.equals(Optional.of(publisher)));
  }

  int getStallCount(PublisherAssignment publisher) {
    return probes.values().stream()
        .filter(probe -> probe.publisher.equals(Optional.of(publisher)))
        .mapToInt(probe -> probe.stallCount)
        .sum();
  }

  void handleResponse(PublishResponse response, long nowMillis) {
    probes.forEach(
        (key, probe) -> {
          if (probe.publisher.isPresent()
              && probe.publisher.get().publisherId() == response.getPublisherId()) {
            if (response.hasFailure()) {
              pool.avoidWorker(probe.publisher.get(), nowMillis);
            }
            if (OperationFailures.isStall(response)) {
              probe.stallCount++;
              pool.abandonPublisher(probe.publisher.get());
            } else {
              pool.closePublisher(probe.publisher.get());
            }
            probe.publisher = Optional.empty();
            handleResult(key, probe, response, nowMillis);
          }
        });
  }

  private void handleResult(
      TableKey key, ProbeState probe, PublishResponse response, long nowMillis) {
    Failure failure = response.getFailure();
    probe.failures = new OperationFailures();
    probe.dueMillis = Long.MAX_VALUE;
    switch (response.getOutcomesOrDefault(key.sinkIndex(), WriteOutcome.WRITE_UNKNOWN)) {
      case WRITE_PUBLISHED, WRITE_UNNECESSARY -> logOutcome(key, TableOutcome.State.PUBLISHED, "");
      case WRITE_ABSENT -> logOutcome(key, TableOutcome.State.UNPUBLISHED, "");
      // The table is fenced and has lost the evidence, so a retry would show nothing new.
      case WRITE_REFUSED -> logOutcome(key, TableOutcome.State.UNKNOWN, failure.getMessage());
      case WRITE_NOT_SENT, WRITE_UNKNOWN, UNRECOGNIZED -> {
        probe.dueMillis =
            nowMillis
                + Math.clamp(
                    (nowMillis - probe.startMillis) / 10,
                    MIN_RETRY_DELAY_MILLIS,
                    MAX_RETRY_DELAY_MILLIS);
        // An UNKNOWN table abandons a job that could otherwise end as FAILED or CANCELLED.
        boolean isAbandonmentDelayed =
            JobRecords.isProbingLostCommit(probe.operation.job())
                && nowMillis - probe.startMillis
                    < CommitCoordinator.FINAL_PUBLICATION_TIMEOUT_MILLIS;
        if (!isAbandonmentDelayed && !failure.getCode().equals(probe.loggedErrorCode)) {
          probe.loggedErrorCode = failure.getCode();
          logOutcome(key, TableOutcome.State.UNKNOWN, failure.getMessage());
        }
      }
    }
  }

  private void logOutcome(TableKey key, TableOutcome.State state, String cause) {
    commands.accept(
        new CommitCommand.AppendRecord(
            LogRecord.newBuilder()
                .setJobId(key.jobId())
                .setTableOutcome(
                    TableOutcome.newBuilder()
                        .setSinkIndex(key.sinkIndex())
                        .setState(state)
                        .setCause(cause))
                .build()));
  }
}
