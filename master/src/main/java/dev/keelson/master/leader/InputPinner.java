package dev.keelson.master.leader;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.commit.ReadIsolation;
import dev.keelson.master.leader.TableCopyTracker.RunningCopy;
import dev.keelson.master.planning.PlanningSupervisor;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.TableCopy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pins the inputs of a submission: plans it, has workers copy the tables that keep no old versions,
 * and starts again if a publication or the loss of a worker interferes. Each plan names new copy
 * directories, so a job never reads what an abandoned copy wrote. Thread-safe.
 */
final class InputPinner {
  private static final Logger logger = LoggerFactory.getLogger(InputPinner.class);
  private static final int MAX_ATTEMPT_COUNT = 10;
  private static final int MAX_COPY_ERROR_COUNT = 2;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration WORKER_TIMEOUT = Duration.ofMinutes(1);

  /** Plans the submission, and reports each read of a table to {@code session}. */
  @FunctionalInterface
  interface Planner {
    JobPlan planJob(ReadIsolation.ReadSession session) throws InterruptedException;
  }

  private final EventLoop loop;
  private final TableCopyTracker tracker;
  private final ReadIsolation readIsolation;

  InputPinner(EventLoop loop, TableCopyTracker tracker, ReadIsolation readIsolation) {
    this.loop = loop;
    this.tracker = tracker;
    this.readIsolation = readIsolation;
  }

  /** Returns a plan whose splits can all be read, and which sees no job's commit in part. */
  JobPlan pinInputs(Planner planner, PlanningSupervisor.Requester requester)
      throws InterruptedException {
    ReadIsolation.Priority priority = ReadIsolation.Priority.NONE;
    int copyErrorCount = 0;
    int stallCount = 0;
    for (int attemptCount = 1; attemptCount <= MAX_ATTEMPT_COUNT; attemptCount++) {
      try (ReadIsolation.ReadSession session = readIsolation.openSession(priority)) {
        JobPlan plan = planner.planJob(session);
        List<RunningCopy> copies = startCopies(plan.getTableCopiesList(), stallCount, requester);
        try {
          waitForAll(Lists.transform(copies, RunningCopy::snapshot), requester);
          Optional<ReadIsolation.Priority> retryPriority = session.validateReads();
          if (retryPriority.isEmpty()) {
            waitForAll(Lists.transform(copies, RunningCopy::completion), requester);
            return plan;
          }
          priority = retryPriority.get();
        } catch (ExecutionException e) {
          KeelsonException failure = (KeelsonException) requireNonNull(e.getCause());
          boolean isRetried =
              switch (failure.getErrorCode()) {
                case WORKER_CRASHED, INPUT_CHANGED -> true;
                case OPERATION_STALLED -> {
                  stallCount++;
                  yield true;
                }
                // Another worker may reach the database, or have the memory.
                case SERVICE_UNAVAILABLE, OUT_OF_MEMORY -> ++copyErrorCount < MAX_COPY_ERROR_COUNT;
                default -> false;
              };
          if (!isRetried || attemptCount == MAX_ATTEMPT_COUNT) {
            throw failure;
          }
          logger.warn("Pinning the inputs of a submission again: {}", failure.getMessage());
        } finally {
          copies.forEach(copy -> loop.execute(() -> tracker.cancelCopy(copy)));
        }
      }
    }
    throw new KeelsonException(
        ErrorCode.SERVICE_UNAVAILABLE,
        "Jobs %s published to the script's input tables during each of %d attempts to pin them"
            .formatted(priority.jobIds(), MAX_ATTEMPT_COUNT));
  }

  private List<RunningCopy> startCopies(
      List<TableCopy> copies, int stallCount, PlanningSupervisor.Requester requester)
      throws InterruptedException {
    if (copies.isEmpty()) {
      return List.of();
    }
    long deadlineMillis = loop.getNowMillis() + WORKER_TIMEOUT.toMillis();
    while (loop.getNowMillis() < deadlineMillis) {
      Optional<List<RunningCopy>> started =
          loop.call(() -> tracker.startCopies(copies, stallCount));
      if (started.isPresent()) {
        return started.get();
      }
      checkCancellation(requester);
      Thread.sleep(POLL_INTERVAL);
    }
    throw new KeelsonException(
        ErrorCode.SERVICE_UNAVAILABLE,
        "No worker was available for %d s to read table %s"
            .formatted(WORKER_TIMEOUT.toSeconds(), copies.getFirst().getTable().getName()));
  }

  /** Throws as soon as one of {@code futures} fails. */
  private void waitForAll(
      List<CompletableFuture<Void>> futures, PlanningSupervisor.Requester requester)
      throws InterruptedException, ExecutionException {
    List<CompletableFuture<Void>> pending = new ArrayList<>(futures);
    while (!pending.isEmpty()) {
      try {
        CompletableFuture.anyOf(pending.toArray(CompletableFuture<?>[]::new))
            .get(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        pending.removeIf(future -> future.state() == Future.State.SUCCESS);
      } catch (TimeoutException _) {
        checkCancellation(requester);
      }
    }
  }

  private void checkCancellation(PlanningSupervisor.Requester requester) {
    // The call throws if this master no longer leads.
    var _ = loop.call(() -> true);
    if (requester.isDisconnected()) {
      throw new KeelsonException(ErrorCode.CANCELLED, "The client has disconnected");
    }
  }
}
