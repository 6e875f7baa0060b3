package dev.keelson.master.simulator;

import dev.keelson.master.membership.Member;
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
  int rejectedCommandCount;
  int rejectedAppendCount;
  long assignmentCount;
  int usedPrefetchCount;
  // Real time inside the state machines. It never influences the simulation.
  long leaderNanos;

  void recordState(Member member) {
    if (member.state() == WorkerState.SUSPECT) {
      suspectedWorkerIds.add(member.getWorkerId());
    } else if (member.state() == WorkerState.LOST) {
      lostWorkerIds.add(member.getWorkerId());
    }
  }

  void recordCommand(BatchCommand command) {
    leaderMessageCount++;
    commandBytes += command.getSerializedSize();
    taskEventCount += command.getAssignmentsCount();
    assignmentCount += command.getAssignmentsCount();
  }

  void measureLeader(Runnable action) {
    long startNanos = System.nanoTime();
    action.run();
    leaderNanos += System.nanoTime() - startNanos;
  }
}
