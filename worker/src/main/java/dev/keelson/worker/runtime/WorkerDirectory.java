package dev.keelson.worker.runtime;

import dev.keelson.protocol.control.DirectoryUpdate;
import dev.keelson.protocol.control.WorkerState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's workers as the leader last described them, without the lost ones. It stays usable
 * without a leader. Any thread may look a worker up by id; everything else belongs to the event
 * loop.
 */
public final class WorkerDirectory {
  private static final long MIN_PEER_TIMEOUT_MILLIS = 5000;
  private static final long SUSPECT_MARGIN_MILLIS = 2000;

  private final Map<String, DirectoryUpdate.Entry> entriesById = new ConcurrentHashMap<>();
  private final Map<Integer, String> idsByIndex = new TreeMap<>();
  private final FetchDelays fetchDelays = new FetchDelays();
  private long suspectTimeoutMillis;

  /**
   * Forgets the worker indexes, which are valid only within one registration, and the SUSPECT
   * workers that the previous registration did not list.
   */
  public void clearIndexes() {
    if (!idsByIndex.isEmpty()) {
      entriesById
          .values()
          .removeIf(entry -> entry.getState() != WorkerState.ALIVE && !isListed(entry));
    }
    idsByIndex.clear();
  }

  public void applyUpdate(DirectoryUpdate update) {
    suspectTimeoutMillis = update.getSuspectTimeoutMillis();
    for (DirectoryUpdate.Entry entry : update.getEntriesList()) {
      String workerId = entry.getWorker().getWorkerId();
      if (entry.getState() == WorkerState.LOST) {
        entriesById.remove(workerId);
        idsByIndex.remove(entry.getWorkerIndex());
      } else {
        entriesById.put(workerId, entry);
        idsByIndex.put(entry.getWorkerIndex(), workerId);
      }
    }
  }

  /**
   * Marks the workers SUSPECT that the current leader has not listed. It never mentions one that
   * failed together with its predecessor.
   */
  public void suspectUnlistedWorkers() {
    if (!idsByIndex.isEmpty()) {
      entriesById.replaceAll(
          (workerId, entry) ->
              isAlive(workerId) && !isListed(entry)
                  ? entry.toBuilder().setState(WorkerState.SUSPECT).build()
                  : entry);
    }
  }

  private boolean isListed(DirectoryUpdate.Entry entry) {
    return entry.getWorker().getWorkerId().equals(idsByIndex.get(entry.getWorkerIndex()));
  }

  public DirectoryUpdate.@Nullable Entry findEntry(String workerId) {
    return entriesById.get(workerId);
  }

  /**
   * Returns the silence after which the path to another worker counts as broken. It exceeds the
   * suspect timeout, so that a paused worker is not taken for a broken path.
   */
  public Duration getPeerTimeout() {
    return Duration.ofMillis(
        Math.max(MIN_PEER_TIMEOUT_MILLIS, suspectTimeoutMillis + SUSPECT_MARGIN_MILLIS));
  }

  public int getWorkerCount() {
    return idsByIndex.size();
  }

  public boolean isAlive(String workerId) {
    DirectoryUpdate.Entry entry = entriesById.get(workerId);
    return entry != null && entry.getState() == WorkerState.ALIVE;
  }

  /** Returns whether the worker is ALIVE, and the leader has not given its outputs up. */
  public boolean servesOutputs(String workerId) {
    DirectoryUpdate.Entry entry = entriesById.get(workerId);
    return entry != null && entry.getState() == WorkerState.ALIVE && !entry.getServesNoOutputs();
  }

  public FetchDelays getFetchDelays() {
    return fetchDelays;
  }

  public @Nullable String findWorkerId(int workerIndex) {
    return idsByIndex.get(workerIndex);
  }

  /** Returns the ids of the known workers among {@code workerIndexes}. */
  public List<String> resolveIndexes(List<Integer> workerIndexes) {
    return workerIndexes.stream().map(idsByIndex::get).filter(Objects::nonNull).toList();
  }

  /** Returns the indexes that the current leader gave to the workers among {@code workerIds}. */
  public List<Integer> getIndexes(List<String> workerIds) {
    List<Integer> indexes = new ArrayList<>();
    for (String workerId : workerIds) {
      DirectoryUpdate.Entry entry = entriesById.get(workerId);
      if (entry != null && isListed(entry)) {
        indexes.add(entry.getWorkerIndex());
      }
    }
    return indexes;
  }

  /** Returns the ALIVE workers in an order that all workers with the same directory share. */
  public List<String> listAliveWorkers() {
    return entriesById.keySet().stream().filter(this::isAlive).sorted().toList();
  }

  /** Returns the ALIVE workers that are not excluded, for example because of a broken path. */
  public List<String> listRelayWorkers() {
    return listAliveWorkers().stream()
        .filter(workerId -> !Objects.requireNonNull(entriesById.get(workerId)).getIsExcluded())
        .toList();
  }
}
