package dev.keelson.master.membership;

import dev.keelson.columnar.Backoff;
import dev.keelson.protocol.control.WorkerDescriptor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The only writer of each worker's {@link WorkerStatus} in one leader epoch: a single-threaded
 * state machine without I/O. Times come from one monotonic clock.
 *
 * <pre>
 * registration        any                          -> RESPONSIVE
 * silence             RESPONSIVE -> SILENT -> SUSPECT -> LOST_AFTER_SILENCE
 * heartbeat           SILENT, SUSPECT              -> RESPONSIVE
 * closed connection   RESPONSIVE, SILENT, SUSPECT  -> DISCONNECTED -> LOST_AFTER_SILENCE
 * refused connection  DISCONNECTED                 -> EXITED -> LOST_AFTER_EXIT
 * </pre>
 *
 * <p>Invariant: a worker is removed a minute after it is lost, and its index is reused. The
 * leader's memory and time therefore do not grow with the number of workers that it has seen.
 */
public final class WorkerRegistry {
  /** The caller invokes {@link #advanceTime} at least this often. */
  public static final long TICK_INTERVAL_MILLIS = 100;

  // A longer gap between two calls means that the leader itself did not run.
  private static final long LEADER_PAUSE_MILLIS = 5 * TICK_INTERVAL_MILLIS;
  // Messages that name a lost worker by its index have arrived by then.
  private static final long LOST_RETENTION_MILLIS = 60_000;
  // An exclusion doubles if the previous one ended less than the maximum ago.
  private static final Backoff EXCLUSION_DURATIONS = new Backoff(60_000, 480_000);
  // More exclusions than this indicate overload, which excluding workers would worsen.
  private static final int MAX_EXCLUDED_PERCENT = 10;
  private static final int MAX_EXCLUDED_COUNT_IN_SMALL_CLUSTER = 10;

  /** Gets each change during the call that makes it, except for registrations. */
  public interface Listener {
    void handleStatusChange(WorkerStatus previous, WorkerStatus current);

    /** Handles the removal of a lost worker, whose index a later registration reuses. */
    void handleRemoval(WorkerStatus status);
  }

  private static final class Entry {
    WorkerStatus status;
    // In running time: the last contact, or else the detection of the worker's exit or loss.
    long timerStartMillis;
    long exclusionEndMillis = Long.MIN_VALUE / 2;
    int repeatedExclusionCount;

    Entry(WorkerStatus status) {
      this.status = status;
    }
  }

  private final MembershipSettings settings;
  private final SuspectTimeout suspectTimeout;
  private final SilentChurnDetector churnDetector;
  private final RackLossLimiter rackLosses;
  private final Map<String, Entry> entries = new LinkedHashMap<>();
  private final BitSet usedIndexes = new BitSet();
  private final List<Listener> listeners = new ArrayList<>();
  private long lastCallMillis;
  // Elapsed time without the leader's own pauses, during which it could not have heard anybody.
  private long runningMillis;

  public WorkerRegistry(MembershipSettings settings, long nowMillis) {
    this.settings = settings;
    this.suspectTimeout = new SuspectTimeout(settings);
    this.churnDetector = new SilentChurnDetector(settings);
    this.rackLosses = new RackLossLimiter(settings);
    this.lastCallMillis = nowMillis;
  }

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  /**
   * Returns the new status, which the caller passes on together with the worker's state. Returns
   * nothing if a higher incarnation of the worker may still be running. An incarnation decreases if
   * a worker loses its directory and its clock is set back.
   */
  public Optional<WorkerStatus> registerWorker(
      WorkerDescriptor descriptor, Lifecycle lifecycle, long nowMillis) {
    observeClock(nowMillis);
    Entry entry = entries.get(descriptor.getWorkerId());
    if (entry != null
        && entry.status.descriptor().getIncarnation() > descriptor.getIncarnation()
        && !entry.status.liveness().hasExited()
        && !entry.status.isLost()) {
      return Optional.empty();
    }
    int index = entry == null ? usedIndexes.nextClearBit(0) : entry.status.index();
    usedIndexes.set(index);
    WorkerStatus status = WorkerStatus.createForRegistration(index, descriptor, nowMillis);
    if (entry == null || !entry.status.hasIncarnationOf(descriptor)) {
      entry = new Entry(status);
      entries.put(descriptor.getWorkerId(), entry);
    } else {
      churnDetector.recordContact(descriptor.getWorkerId(), getSilenceMillis(entry), runningMillis);
    }
    entry.status =
        status
            .withLifecycle(lifecycle)
            .withLifecycle(entry.status.lifecycle())
            .withExclusion(entry.status.exclusion());
    entry.timerStartMillis = runningMillis;
    return Optional.of(entry.status);
  }

  /** Ignores a worker without a control connection, which has to register again. */
  public void recordHeartbeat(String workerId, long incarnation, long nowMillis) {
    observeClock(nowMillis);
    Entry entry = findEntry(workerId, incarnation);
    if (entry != null && entry.status.liveness().isConnected()) {
      suspectTimeout.recordHeartbeat(workerId, getSilenceMillis(entry), runningMillis);
      churnDetector.recordContact(workerId, getSilenceMillis(entry), runningMillis);
      entry.timerStartMillis = runningMillis;
      setLiveness(entry, Liveness.RESPONSIVE);
    }
  }

  /** Records that the control connection of the worker's latest registration has closed. */
  public void recordDisconnection(String workerId, long incarnation, long nowMillis) {
    observeClock(nowMillis);
    Entry entry = findEntry(workerId, incarnation);
    if (entry != null && entry.status.liveness().isConnected()) {
      setLiveness(entry, Liveness.DISCONNECTED);
    }
  }

  /** Records that the data port of a disconnected worker refused a connection. */
  public void recordRefusedConnection(String workerId, long incarnation, long nowMillis) {
    observeClock(nowMillis);
    Entry entry = findEntry(workerId, incarnation);
    if (entry != null && entry.status.liveness() == Liveness.DISCONNECTED) {
      entry.timerStartMillis = runningMillis;
      setLiveness(entry, Liveness.EXITED);
    }
  }

  /** Ignores an earlier {@code lifecycle} than that of the worker's current process. */
  public void advanceLifecycle(String workerId, Lifecycle lifecycle) {
    updateStatus(workerId, status -> status.withLifecycle(lifecycle));
  }

  /** Records that the worker's process drains and stops by {@code deadlineMillis}. */
  public void recordTermination(String workerId, long deadlineMillis) {
    updateStatus(
        workerId,
        status -> status.withLifecycle(Lifecycle.TERMINATING).withDrainDeadline(deadlineMillis));
  }

  /**
   * Starts or extends an exclusion that ends by itself. Returns false if too many workers are
   * excluded already.
   */
  public boolean tryExcludeWorker(String workerId, String reason) {
    return tryExcludeWorker(workerId, Exclusion.Cause.FAILURES, reason);
  }

  /** Excludes a worker for as long as its heartbeats have a {@code description}. */
  public void recordHungOperation(String workerId, String description) {
    if (!description.isEmpty()) {
      var _ =
          tryExcludeWorker(
              workerId,
              Exclusion.Cause.HANG,
              "a thread hangs; restart the worker if that lasts (%s)".formatted(description));
    } else if (findStatus(workerId).filter(WorkerStatus::hasHungThread).isPresent()) {
      readmitWorker(workerId);
    }
  }

  private boolean tryExcludeWorker(String workerId, Exclusion.Cause cause, String reason) {
    Entry entry = entries.get(workerId);
    if (entry == null || (entry.status.isAvailable() && !allowsFurtherExclusion())) {
      return false;
    }
    if (entry.status.isSlow()) {
      return true;
    }
    if (!entry.status.isExcluded()) {
      boolean isRepeated =
          lastCallMillis - entry.exclusionEndMillis < EXCLUSION_DURATIONS.maxDelayMillis();
      entry.repeatedExclusionCount = isRepeated ? entry.repeatedExclusionCount + 1 : 0;
    }
    entry.exclusionEndMillis =
        lastCallMillis + EXCLUSION_DURATIONS.getDelayMillis(entry.repeatedExclusionCount);
    Exclusion exclusion =
        new Exclusion(cause, reason, entry.status.getOutputAccess(), Double.POSITIVE_INFINITY);
    setStatus(entry, entry.status.withExclusion(Optional.of(exclusion)));
    return true;
  }

  /** Starts an exclusion without an end, unless too many workers are excluded already. */
  void excludeSlowWorker(String workerId, String reason, double outputBytesPerSecond) {
    if (allowsFurtherExclusion()) {
      Exclusion exclusion =
          new Exclusion(
              Exclusion.Cause.SLOWNESS,
              reason,
              Exclusion.OutputAccess.COPIED,
              outputBytesPerSecond);
      updateStatus(
          workerId,
          status -> status.isAvailable() ? status.withExclusion(Optional.of(exclusion)) : status);
    }
  }

  /** Changes the exclusion of a worker, if it has one. */
  public void setOutputAccess(String workerId, Exclusion.OutputAccess access) {
    updateStatus(
        workerId,
        status ->
            status.withExclusion(
                status.exclusion().map(exclusion -> exclusion.withOutputAccess(access))));
  }

  public void readmitWorker(String workerId) {
    updateStatus(workerId, status -> status.withExclusion(Optional.empty()));
  }

  public void advanceTime(long nowMillis) {
    observeClock(nowMillis);
    List<Entry> overdueEntries = new ArrayList<>();
    long churnTimeoutMillis = churnDetector.computeTimeoutMillis(runningMillis);
    for (Iterator<Entry> iterator = entries.values().iterator(); iterator.hasNext(); ) {
      Entry entry = iterator.next();
      if (entry.status.isLost()) {
        if (getSilenceMillis(entry) > LOST_RETENTION_MILLIS) {
          iterator.remove();
          usedIndexes.clear(entry.status.index());
          listeners.forEach(listener -> listener.handleRemoval(entry.status));
        }
        continue;
      }
      advanceLiveness(entry, churnTimeoutMillis, overdueEntries);
      if (entry.status.isExcluded()
          && !entry.status.isSlow()
          && nowMillis >= entry.exclusionEndMillis) {
        readmitWorker(entry.status.getWorkerId());
      }
    }
    if (!overdueEntries.isEmpty()) {
      rackLosses.updateRacks(listStatuses());
      for (Entry entry : overdueEntries) {
        if (rackLosses.tryClaimLoss(entry.status, getSilenceMillis(entry), runningMillis)) {
          setLiveness(entry, Liveness.LOST_AFTER_SILENCE);
        }
      }
    }
  }

  /** Adds {@code entry} to {@code overdueEntries} if it has been silent for the lost timeout. */
  private void advanceLiveness(Entry entry, long churnTimeoutMillis, List<Entry> overdueEntries) {
    long silenceMillis = getSilenceMillis(entry);
    boolean hasTimedOut = silenceMillis > getSuspectTimeoutMillis();
    if (hasTimedOut && entry.status.liveness().isConnected()) {
      churnDetector.recordSilence(entry.status.getWorkerId(), silenceMillis, runningMillis);
    }
    if (entry.status.isAlive()) {
      if (hasTimedOut || (silenceMillis > churnTimeoutMillis && getOverloadDelayMillis() == 0)) {
        setLiveness(entry, Liveness.SUSPECT);
      } else if (silenceMillis > getSuspectTimeoutMillis() * 2 / 3) {
        setLiveness(entry, Liveness.SILENT);
      }
    } else if (entry.status.liveness() == Liveness.EXITED) {
      if (silenceMillis > settings.restartGraceMillis()) {
        setLiveness(entry, Liveness.LOST_AFTER_EXIT);
      }
    } else if (silenceMillis > settings.lostTimeoutMillis()) {
      overdueEntries.add(entry);
    }
  }

  /** Returns the workers in the order of their first registrations. */
  public List<WorkerStatus> listStatuses() {
    return entries.values().stream().map(entry -> entry.status).toList();
  }

  public Optional<WorkerStatus> findStatus(String workerId) {
    return Optional.ofNullable(entries.get(workerId)).map(entry -> entry.status);
  }

  /** Returns the configured suspect timeout, or a longer one while the cluster is overloaded. */
  public long getSuspectTimeoutMillis() {
    return suspectTimeout.getTimeoutMillis(runningMillis);
  }

  /** Returns the time by which overload has lengthened the suspect timeout. */
  public long getOverloadDelayMillis() {
    return Math.max(0, getSuspectTimeoutMillis() - settings.suspectTimeoutMillis());
  }

  private boolean allowsFurtherExclusion() {
    int activeCount = 0;
    int excludedCount = 0;
    for (Entry entry : entries.values()) {
      if (entry.status.isAlive() && !entry.status.isLeaving()) {
        activeCount++;
        excludedCount += entry.status.isExcluded() ? 1 : 0;
      }
    }
    return excludedCount
        < Math.min(
            activeCount / 2,
            Math.max(
                MAX_EXCLUDED_COUNT_IN_SMALL_CLUSTER, activeCount * MAX_EXCLUDED_PERCENT / 100));
  }

  private @Nullable Entry findEntry(String workerId, long incarnation) {
    Entry entry = entries.get(workerId);
    return entry != null && entry.status.descriptor().getIncarnation() == incarnation
        ? entry
        : null;
  }

  private long getSilenceMillis(Entry entry) {
    return runningMillis - entry.timerStartMillis;
  }

  private void setLiveness(Entry entry, Liveness liveness) {
    if (entry.status.liveness() == liveness) {
      return;
    }
    WorkerStatus status =
        entry.status.withLiveness(
            liveness, lastCallMillis - getSilenceMillis(entry), lastCallMillis);
    if (status.isLost()) {
      entry.timerStartMillis = runningMillis;
    }
    setStatus(entry, status);
  }

  private void updateStatus(String workerId, UnaryOperator<WorkerStatus> update) {
    Entry entry = entries.get(workerId);
    if (entry != null) {
      setStatus(entry, update.apply(entry.status));
    }
  }

  private void setStatus(Entry entry, WorkerStatus status) {
    WorkerStatus previous = entry.status;
    if (!status.equals(previous)) {
      entry.status = status;
      listeners.forEach(listener -> listener.handleStatusChange(previous, status));
    }
  }

  private void observeClock(long nowMillis) {
    runningMillis += Math.clamp(nowMillis - lastCallMillis, 0, LEADER_PAUSE_MILLIS);
    lastCallMillis = Math.max(lastCallMillis, nowMillis);
  }
}
