package dev.keelson.master.stream;

import dev.keelson.protocol.control.StreamReport;
import dev.keelson.protocol.control.TaskIntake;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;

/** The time, network and storage around a {@link SimulatedStreamWorker}. */
public abstract class SimulatedStreamEnvironment {
  final Random random;
  final Set<String> storedFiles = new TreeSet<>();
  final Set<String> stagedFiles = new TreeSet<>();
  boolean isOverloaded;
  long unreadAgeMillis;

  /** What each task reports since its last barrier, and its backlog. */
  TaskIntake intake = TaskIntake.getDefaultInstance();

  long backlogRecordCount;

  /** Added to the unread age in snapshots. */
  long backlogMillis;

  /** The partitions stop growing at this offset. */
  long maxOffset = Long.MAX_VALUE;

  protected SimulatedStreamEnvironment(long seed) {
    random = new Random(seed);
  }

  protected abstract long getTimeMillis();

  protected abstract void sendReport(SimulatedStreamWorker worker, StreamReport report);

  /** Defers {@code action} while the worker is paused, and keeps the order of deferred actions. */
  protected abstract void scheduleOnWorker(
      SimulatedStreamWorker worker, long delayMillis, Runnable action);
}
