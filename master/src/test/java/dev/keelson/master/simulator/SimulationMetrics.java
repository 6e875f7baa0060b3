package dev.keelson.master.simulator;

import dev.keelson.master.membership.WorkerStatus;
import dev.keelson.protocol.control.BatchCommand;
import dev.keelson.protocol.control.WorkerState;
import java.util.Set;
import java.util.TreeSet;

/** What a simulation observed, over all leaders. */
final class SimulationMetrics {
  final Set<String> suspectedWorkerIds = new TreeSet<>();
  final Set<String> lostWorkerIds = new TreeSet<>();
  long leaderMessageCount;
  long commandBytes;
  // Assignments and results.
  long taskEventCount;
  int crashCount;
  int probeCount;
  int rejectedCommandCount;
  int rejectedAppendCount;
  long assignmentCount;
  int subscriptionCount;
  // The slices that tasks got from owners: from their own worker alone, and also from others.
  int localRunReadCount;
  int remoteRunReadCount;
  // Real time inside the state machines. It never influences the simulation.
  long leaderNanos;

  void recordState(WorkerStatus status) {
    if (status.getState() == WorkerState.SUSPECT) {
      suspectedWorkerIds.add(status.getWorkerId());
    } else if (status.isLost()) {
      lostWorkerIds.add(status.getWorkerId());
    }
  }

  void recordCommand(BatchCommand command) {
    leaderMessageCount++;
    commandBytes += command.getSerializedSize();
    taskEventCount += command.getAssignmentsCount();
    subscriptionCount += command.getSubscriptionsCount();
    assignmentCount += command.getAssignmentsCount();
  }

  void measureLeader(Runnable action) {
    long startNanos = System.nanoTime();
    action.run();
    leaderNanos += System.nanoTime() - startNanos;
  }
}
