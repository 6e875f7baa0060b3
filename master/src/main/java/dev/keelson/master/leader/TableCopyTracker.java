package dev.keelson.master.leader;

import com.google.common.collect.Multimaps;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.MasterMessage;
import dev.keelson.protocol.control.TableCopyCommand;
import dev.keelson.protocol.control.TableCopyGroup;
import dev.keelson.protocol.control.TableCopyReport;
import dev.keelson.protocol.control.TableCopyReport.Phase;
import dev.keelson.protocol.plan.TableCopy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Assigns table copies to workers and tracks their phases. Only the event loop calls it. */
final class TableCopyTracker {
  /**
   * One assigned copy. Other threads may wait for its futures, which fail if the copy does.
   *
   * @param snapshot completes once later changes of the table cannot affect the copy
   */
  record RunningCopy(
      String uri,
      String workerId,
      CompletableFuture<Void> snapshot,
      CompletableFuture<Void> completion) {
    private void fail(KeelsonException failure) {
      snapshot.completeExceptionally(failure);
      completion.completeExceptionally(failure);
    }
  }

  private final Supplier<List<String>> availableWorkerIds;
  private final BiConsumer<String, MasterMessage.Builder> sender;
  private final Map<String, RunningCopy> copiesByUri = new HashMap<>();
  private int assignmentCount;

  TableCopyTracker(
      Supplier<List<String>> availableWorkerIds, BiConsumer<String, MasterMessage.Builder> sender) {
    this.availableWorkerIds = availableWorkerIds;
    this.sender = sender;
  }

  /**
   * Assigns the snapshot groups of {@code copies} round-robin, or returns nothing if no worker is
   * available.
   */
  Optional<List<RunningCopy>> startCopies(List<TableCopy> copies, int stallCount) {
    List<String> workerIds = availableWorkerIds.get();
    if (workerIds.isEmpty()) {
      return Optional.empty();
    }
    List<RunningCopy> started = new ArrayList<>();
    for (Collection<TableCopy> group :
        Multimaps.index(copies, TableCopy::getSnapshotGroup).asMap().values()) {
      String workerId = workerIds.get(Math.floorMod(assignmentCount++, workerIds.size()));
      for (TableCopy copy : group) {
        started.add(
            new RunningCopy(
                copy.getUri(), workerId, new CompletableFuture<>(), new CompletableFuture<>()));
        copiesByUri.put(copy.getUri(), started.getLast());
      }
      sendCommand(
          workerId,
          TableCopyCommand.newBuilder()
              .setStart(TableCopyGroup.newBuilder().addAllCopies(group).setStallCount(stallCount)));
    }
    return Optional.of(started);
  }

  /** Does nothing if {@code copy} has ended. */
  void cancelCopy(RunningCopy copy) {
    if (copiesByUri.remove(copy.uri) != null) {
      sendCommand(copy.workerId, TableCopyCommand.newBuilder().setCancelledUri(copy.uri));
    }
  }

  void handleReport(TableCopyReport report) {
    RunningCopy copy = copiesByUri.get(report.getUri());
    if (copy == null) {
      return;
    }
    if (report.getPhase() == Phase.COPYING_ROWS) {
      copy.snapshot.complete(null);
      return;
    }
    copiesByUri.remove(copy.uri);
    if (report.getPhase() == Phase.FINISHED) {
      copy.completion.complete(null);
    } else {
      copy.fail(
          new KeelsonException(
              FailureCodec.getErrorCode(report.getFailure()), report.getFailure().getMessage()));
    }
  }

  boolean hasCopies(String workerId) {
    return copiesByUri.values().stream().anyMatch(copy -> copy.workerId.equals(workerId));
  }

  /** Fails the copies of a worker that is silent, or whose session has ended. */
  void abandonCopies(String workerId) {
    for (RunningCopy copy : List.copyOf(copiesByUri.values())) {
      if (copy.workerId.equals(workerId)) {
        cancelCopy(copy);
        copy.fail(
            new KeelsonException(
                ErrorCode.WORKER_CRASHED,
                "Worker %s became unavailable while it copied an input table".formatted(workerId)));
      }
    }
  }

  private void sendCommand(String workerId, TableCopyCommand.Builder command) {
    sender.accept(workerId, MasterMessage.newBuilder().setTableCopyCommand(command));
  }
}
