package dev.keelson.master.membership;

import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.control.WorkerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The failure detector of one leader epoch: a single-threaded state machine without I/O. Each
 * method returns the members that it changed. Times come from one monotonic clock.
 *
 * <pre>
 * registration           any      -> ALIVE
 * silence, disconnection ALIVE    -> SUSPECT
 * heartbeat              SUSPECT  -> ALIVE, if its control connection is still open
 * long silence           SUSPECT  -> LOST
 * refused connection     SUSPECT, exited -> LOST after the restart grace period
 * </pre>
 */
public final class Membership {
  /** The caller invokes {@link #advanceTime} at least this often. */
  public static final long TICK_INTERVAL_MILLIS = 100;

  // A longer gap between two calls means that the leader itself did not run.
  private static final long LEADER_PAUSE_MILLIS = 5 * TICK_INTERVAL_MILLIS;
  // The minimum time between two losses in a rack whose silence is correlated.
  private static final long RACK_LOSS_INTERVAL_MILLIS = 250;

  private static final class Entry {
    Member member;
    boolean isConnected = true;
    // In running time. For an exited worker, the time at which the exit was detected.
    long lastContactMillis;

    Entry(Member member, long lastContactMillis) {
      this.member = member;
      this.lastContactMillis = lastContactMillis;
    }
  }

  private static final class Rack {
    int workerCount;
    int silentCount;

    boolean isSilenceCorrelated() {
      return silentCount >= 2 && 2 * silentCount >= workerCount;
    }
  }

  private final MembershipSettings settings;
  private final SuspectTimeout suspectTimeout;
  private final Map<String, Entry> entries = new LinkedHashMap<>();
  private final Map<String, Long> lastLossMillisByRack = new HashMap<>();
  private long lastCallMillis;
  // Elapsed time without the leader's own pauses, during which it could not have heard anybody.
  private long runningMillis;

  public Membership(MembershipSettings settings, long nowMillis) {
    this.settings = settings;
    this.suspectTimeout = new SuspectTimeout(settings);
    this.lastCallMillis = nowMillis;
  }

  /**
   * Returns the ALIVE member, or nothing if a higher incarnation of the worker may still be
   * running. An incarnation decreases if a worker loses its directory and its clock is set back.
   */
  public Optional<Member> registerWorker(WorkerDescriptor descriptor, long nowMillis) {
    observeClock(nowMillis);
    Entry previous = entries.get(descriptor.getWorkerId());
    if (previous != null
        && previous.member.descriptor().getIncarnation() > descriptor.getIncarnation()
        && !previous.member.hasExited()
        && previous.member.state() != WorkerState.LOST) {
      return Optional.empty();
    }
    int index = previous == null ? entries.size() : previous.member.index();
    Member member = new Member(index, descriptor, WorkerState.ALIVE, false, nowMillis, nowMillis);
    entries.put(descriptor.getWorkerId(), new Entry(member, runningMillis));
    return Optional.of(member);
  }

  /** Ignores a LOST worker: the caller closes its connections, so that it registers again. */
  public Optional<Member> recordHeartbeat(String workerId, long incarnation, long nowMillis) {
    observeClock(nowMillis);
    return findEntry(workerId, incarnation)
        .filter(entry -> entry.isConnected)
        .flatMap(
            entry -> {
              suspectTimeout.recordHeartbeat(
                  workerId, runningMillis - entry.lastContactMillis, runningMillis);
              entry.lastContactMillis = runningMillis;
              return entry.member.state() == WorkerState.SUSPECT
                  ? Optional.of(changeState(entry, WorkerState.ALIVE, false, nowMillis))
                  : Optional.empty();
            });
  }

  /** Records that the control connection of the worker's latest registration has closed. */
  public Optional<Member> recordDisconnection(String workerId, long incarnation, long nowMillis) {
    observeClock(nowMillis);
    return findEntry(workerId, incarnation)
        .flatMap(
            entry -> {
              entry.isConnected = false;
              return entry.member.state() == WorkerState.ALIVE
                  ? Optional.of(changeState(entry, WorkerState.SUSPECT, false, nowMillis))
                  : Optional.empty();
            });
  }

  /** Records that the data port of a disconnected worker refused a connection. */
  public Optional<Member> recordRefusedConnection(
      String workerId, long incarnation, long nowMillis) {
    observeClock(nowMillis);
    return findEntry(workerId, incarnation)
        .filter(entry -> !entry.isConnected && !entry.member.hasExited())
        .map(
            entry -> {
              entry.lastContactMillis = runningMillis;

              return changeState(entry, WorkerState.SUSPECT, true, nowMillis);
            });
  }

  public List<Member> advanceTime(long nowMillis) {
    observeClock(nowMillis);
    List<Member> changes = new ArrayList<>();
    List<Entry> overdueEntries = new ArrayList<>();
    for (Entry entry : entries.values()) {
      long silenceMillis = runningMillis - entry.lastContactMillis;
      WorkerState state = entry.member.state();
      if (state == WorkerState.ALIVE && silenceMillis > getSuspectTimeoutMillis()) {
        changes.add(changeState(entry, WorkerState.SUSPECT, false, nowMillis));
      } else if (state == WorkerState.SUSPECT && entry.member.hasExited()) {
        if (silenceMillis > settings.restartGraceMillis()) {
          changes.add(changeState(entry, WorkerState.LOST, true, nowMillis));
        }
      } else if (state == WorkerState.SUSPECT && silenceMillis > settings.lostTimeoutMillis()) {
        overdueEntries.add(entry);
      }
    }

    if (!overdueEntries.isEmpty()) {
      Map<String, Rack> racks = summarizeRacks();
      for (Entry entry : overdueEntries) {
        Rack rack = racks.get(entry.member.descriptor().getRack());
        if (rack == null || !rack.isSilenceCorrelated() || tryClaimRackLoss(entry)) {
          changes.add(changeState(entry, WorkerState.LOST, false, nowMillis));
        }
      }
    }
    return changes;
  }

  /** Returns every worker that has registered in this epoch, in the order of their indexes. */
  public List<Member> getMembers() {
    return entries.values().stream().map(entry -> entry.member).toList();
  }

  /** Returns the configured suspect timeout, or a longer one while the cluster is overloaded. */
  public long getSuspectTimeoutMillis() {
    return suspectTimeout.getTimeoutMillis(runningMillis);
  }

  /** Returns the time by which overload has lengthened the suspect timeout. */
  public long getOverloadDelayMillis() {
    return Math.max(0, getSuspectTimeoutMillis() - settings.suspectTimeoutMillis());
  }

  /**
   * Returns the ALIVE workers that stream tasks and publishers leave. They do so before the suspect
   * timeout, because one silent worker stops a whole stream job, and a move discards little.
   */
  public List<String> listSilentWorkerIds() {
    long relocationTimeoutMillis = getSuspectTimeoutMillis() * 2 / 3;
    return entries.values().stream()
        .filter(entry -> runningMillis - entry.lastContactMillis > relocationTimeoutMillis)
        .filter(entry -> entry.member.state() == WorkerState.ALIVE)
        .map(entry -> entry.member.getWorkerId())
        .toList();
  }

  public Optional<Member> findMember(String workerId) {
    return Optional.ofNullable(entries.get(workerId)).map(entry -> entry.member);
  }

  private boolean tryClaimRackLoss(Entry entry) {
    String rack = entry.member.descriptor().getRack();
    if (runningMillis - entry.lastContactMillis <= settings.rackLostTimeoutMillis()
        || runningMillis - lastLossMillisByRack.getOrDefault(rack, 0L)
            < RACK_LOSS_INTERVAL_MILLIS) {
      return false;
    }
    lastLossMillisByRack.put(rack, runningMillis);
    return true;
  }

  private Map<String, Rack> summarizeRacks() {
    Map<String, Rack> racks = new HashMap<>();
    for (Entry entry : entries.values()) {
      if (!entry.member.hasExited()) {
        Rack rack = racks.computeIfAbsent(entry.member.descriptor().getRack(), _ -> new Rack());
        rack.workerCount++;
        rack.silentCount += entry.member.state() == WorkerState.ALIVE ? 0 : 1;
      }
    }
    return racks;
  }

  private Optional<Entry> findEntry(String workerId, long incarnation) {
    return Optional.ofNullable(entries.get(workerId))
        .filter(entry -> entry.member.descriptor().getIncarnation() == incarnation)
        .filter(entry -> entry.member.state() != WorkerState.LOST);
  }

  private Member changeState(Entry entry, WorkerState state, boolean hasExited, long nowMillis) {
    Member previous = entry.member;
    long sinceMillis = previous.state() == state ? previous.stateSinceMillis() : nowMillis;
    entry.member =
        new Member(
            previous.index(),
            previous.descriptor(),
            state,
            hasExited,
            sinceMillis,
            nowMillis - (runningMillis - entry.lastContactMillis));
    return entry.member;
  }

  private void observeClock(long nowMillis) {
    runningMillis += Math.clamp(nowMillis - lastCallMillis, 0, LEADER_PAUSE_MILLIS);
    lastCallMillis = Math.max(lastCallMillis, nowMillis);
  }
}
