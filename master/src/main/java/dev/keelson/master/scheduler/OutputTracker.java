package dev.keelson.master.scheduler;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.keelson.protocol.control.OutputSources;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which workers hold the outputs of one stage. An output is <em>available</em> while it has a
 * reachable copy. Only this class changes that.
 *
 * <p>Invariant: removing a copy makes the job's lineage stale, and the output counts as available
 * until {@link Lineage} calls {@link #refreshAvailability}.
 */
final class OutputTracker {
  private final ScheduledStage stage;
  // By task index. The copies of a task have the same rows. Each list is immutable.
  private final List<List<OutputCopy>> copies;
  private final BitSet unavailableOutputs = new BitSet();
  // The workers that hold a reachable copy of some output.
  private final BitSet sourceWorkers = new BitSet();
  // How many outputs each worker has reported, by worker index; see OutputSources.versions.
  private final Multiset<Integer> sourceVersions = HashMultiset.create();
  private int suspectSourceCount;

  OutputTracker(ScheduledStage stage) {
    this.stage = stage;
    this.copies = new ArrayList<>(Collections.nCopies(stage.tasks.length, List.of()));
    unavailableOutputs.set(0, stage.tasks.length);
  }

  List<OutputCopy> getCopies(ScheduledTask task) {
    return copies.get(task.index);
  }

  void addCopy(ScheduledTask task, OutputCopy copy) {
    copies.set(task.index, ScheduledTask.appendElement(getCopies(task), copy));
    // A late result of a released stage must be released too.
    stage.job.isLineageStale |= !stage.mayBeNeeded;
    sourceVersions.add(copy.worker().index);
    if (!sourceWorkers.get(copy.worker().index)) {
      sourceWorkers.set(copy.worker().index);
      stage.sourceRecipients.clear();
    }
    if (copy.isReachable()) {
      unavailableOutputs.clear(task.index);
      stage.job.readyTasks.wakeWatchers(task);
    }
  }

  void removeCopies(ScheduledTask task, Predicate<OutputCopy> condition) {
    copies.set(task.index, ScheduledTask.removeElements(getCopies(task), condition));
    stage.job.isLineageStale = true;
  }

  /** Forgets all copies of a stage that nothing can read again. */
  void releaseOutputs() {
    Collections.fill(copies, List.of());
    unavailableOutputs.set(0, stage.tasks.length);
    sourceWorkers.clear();
    stage.sourceRecipients.clear();
  }

  /** Applies the removed copies and the current states of the workers. */
  void refreshAvailability() {
    BitSet reachableWorkers = new BitSet();
    BitSet suspectWorkers = new BitSet();
    for (ScheduledTask task : stage.tasks) {
      copies.set(
          task.index, ScheduledTask.removeElements(getCopies(task), copy -> !copy.isRegistered()));
      for (OutputCopy copy : getCopies(task)) {
        if (copy.isReachable()) {
          reachableWorkers.set(copy.worker().index);
        } else if (!copy.worker().isAlive()) {
          suspectWorkers.set(copy.worker().index);
        }
      }
      unavailableOutputs.set(task.index, task.findReachableCopy() == null);
    }
    suspectSourceCount = suspectWorkers.cardinality();
    if (!reachableWorkers.equals(sourceWorkers)) {
      sourceWorkers.clear();
      sourceWorkers.or(reachableWorkers);
      stage.sourceRecipients.clear();
    }
  }

  boolean isAvailable(ScheduledTask task) {
    return !unavailableOutputs.get(task.index);
  }

  /** Includes the outputs that have been lost since. */
  int countAddedOutputs() {
    return sourceVersions.size();
  }

  int countUnavailableOutputs() {
    return unavailableOutputs.cardinality();
  }

  /**
   * Returns the last task in {@code [start, end)} with an unavailable output. Tasks finish roughly
   * in order, so a reader that waits for the last one is rarely woken too early.
   */
  @Nullable ScheduledTask findUnavailableOutput(int start, int end) {
    if (end - start <= AttemptTracker.MAX_HINTED_MAP_COUNT) {
      // A search of the bit set would continue far below `start`.
      for (int index = end - 1; index >= start; index--) {
        if (unavailableOutputs.get(index)) {
          return stage.tasks[index];
        }
      }
      return null;
    }
    int index = unavailableOutputs.previousSetBit(end - 1);
    return index >= start ? stage.tasks[index] : null;
  }

  /** Returns a copy of the indexes of the workers that hold an available output. */
  BitSet getSourceWorkers() {
    return (BitSet) sourceWorkers.clone();
  }

  boolean isSource(ScheduledWorker worker) {
    return sourceWorkers.get(worker.index);
  }

  int countSources() {
    return sourceWorkers.cardinality();
  }

  /** Returns the number of SUSPECT workers that hold a copy of some output. */
  int countSuspectSources() {
    return suspectSourceCount;
  }

  OutputSources.Builder createSources() {
    OutputSources.Builder sources = OutputSources.newBuilder().setStage(stage.key);
    sourceWorkers.stream()
        .forEach(index -> sources.addWorkerIndexes(index).addVersions(sourceVersions.count(index)));
    return sources;
  }
}
