package dev.keelson.master.commit;

import com.google.common.collect.Maps;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.spi.TablePins;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * The tables that jobs have pinned, from their planning until no job can read them any more.
 * Thread-safe.
 */
public final class PinnedTables {
  private final ReplicatedState state;
  private final InstantSource clock;
  private final Set<Session> sessions = ConcurrentHashMap.newKeySet();

  public PinnedTables(ReplicatedState state, InstantSource clock) {
    this.state = state;
    this.clock = clock;
  }

  /** Holds the pins of one job until its submission, which takes them over, is in the log. */
  public final class Session implements TablePins, AutoCloseable {
    private final Map<String, Long> pinMillisByTable = new ConcurrentHashMap<>();

    private final Set<String> tablesPinnedByJob = ConcurrentHashMap.newKeySet();

    private Session() {}

    @Override
    public void pinTable(String tableIdentity) {
      pinTableDuringPlanning(tableIdentity);
      tablesPinnedByJob.add(tableIdentity);
    }

    @Override
    public void pinTableSince(String tableIdentity, long timeMillis) {
      pinTable(tableIdentity);
      pinMillisByTable.merge(tableIdentity, timeMillis, Math::min);
    }

    @Override
    public void pinTableDuringPlanning(String tableIdentity) {
      pinMillisByTable.putIfAbsent(tableIdentity, clock.millis());
    }

    @Override
    public OptionalLong findOldestPinMillis(String tableIdentity) {
      Long pinMillis = getOldestPinMillisByTable().get(tableIdentity);
      return pinMillis == null ? OptionalLong.empty() : OptionalLong.of(pinMillis);
    }

    public Map<String, Long> getPinMillisByTable() {
      return Map.copyOf(Maps.filterKeys(pinMillisByTable, tablesPinnedByJob::contains));
    }

    @Override
    public void close() {
      sessions.remove(this);
    }
  }

  /** Returns the earliest time at which each table was pinned. */
  public Map<String, Long> getOldestPinMillisByTable() {
    Map<String, Long> pins = new HashMap<>();
    BiConsumer<String, Long> collector =
        (table, pinMillis) -> pins.merge(table, pinMillis, Math::min);
    // Pins move from a session to the log, so reading in this order misses none.
    sessions.forEach(session -> session.pinMillisByTable.forEach(collector));
    Stream.concat(
            state.getJobs().listUnfinishedJobs().stream(),
            state.getJobs().listWritingJobs().stream())
        .filter(PinnedTables::holdsPins)
        .forEach(job -> job.getSubmission().getPinMillisMap().forEach(collector));
    return pins;
  }

  private static boolean holdsPins(JobRecord job) {
    return !JobRecords.isFinished(job)
        || (JobRecords.isResumable(job) && JobRecords.hasRetainedTables(job));
  }

  public Session openSession() {
    Session session = new Session();
    sessions.add(session);
    return session;
  }
}
