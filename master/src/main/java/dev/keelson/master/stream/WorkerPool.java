package dev.keelson.master.stream;

import dev.keelson.master.membership.Lifecycle;
import dev.keelson.master.membership.WorkerStatus;
import dev.keelson.protocol.control.StreamPlacement;
import dev.keelson.protocol.control.StreamPlacement.Slot;
import dev.keelson.protocol.control.WorkerDescriptor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;

/** The latest status of each worker, and the slots that executions reserve. */
final class WorkerPool {
  /** What the status of a worker means for a slot that names one of its processes. */
  enum Health {
    HEALTHY,
    /** The worker has not registered with this leader. */
    UNREGISTERED,
    SUSPECT,
    DISCONNECTED,
    /** The worker has announced its exit, and has ended or become silent. */
    STOPPED,
    RESTARTED,

    DRAINING,
    SLOW
  }

  private final Map<String, WorkerStatus> workers = new TreeMap<>();
  private final Map<String, Integer> reservedSlotCounts = new HashMap<>();
  private final AtomicReference<Set<String>> reservedWorkerIds = new AtomicReference<>(Set.of());

  void updateWorker(WorkerStatus status) {
    workers.put(status.getWorkerId(), status);
  }

  void removeWorker(String workerId) {
    workers.remove(workerId);
  }

  Health getHealth(Slot slot) {
    WorkerStatus worker = workers.get(slot.getWorkerId());
    if (worker == null) {
      return Health.UNREGISTERED;
    }
    return worker.descriptor().getIncarnation() == slot.getIncarnation()
        ? getHealth(worker)
        : Health.RESTARTED;
  }

  private Health getHealth(WorkerStatus worker) {
    if (worker.lifecycle() == Lifecycle.STOPPED
        || (worker.lifecycle().isExitAnnounced() && !worker.isResponsive())) {
      return Health.STOPPED;
    }
    return switch (worker.liveness()) {
      case RESPONSIVE ->
          worker.isLeaving() ? Health.DRAINING : worker.isSlow() ? Health.SLOW : Health.HEALTHY;
      case SILENT, SUSPECT, LOST_AFTER_SILENCE -> Health.SUSPECT;
      case DISCONNECTED, EXITED, LOST_AFTER_EXIT -> Health.DISCONNECTED;
    };
  }

  /** Returns when the slot's worker became {@code SUSPECT} or {@code DISCONNECTED}. */
  long getUnhealthySinceMillis(Slot slot) {
    WorkerStatus worker = workers.get(slot.getWorkerId());
    return worker == null ? 0 : worker.unresponsiveSinceMillis();
  }

  /** Returns the slot count of the workers that can take tasks, including reserved slots. */
  int getUsableSlotCount() {
    return listUsableWorkers().stream().mapToInt(WorkerDescriptor::getSlotCount).sum();
  }

  boolean hasUsableWorkerOutside(Set<String> workerIds) {
    return listUsableWorkers().stream()
        .anyMatch(worker -> !workerIds.contains(worker.getWorkerId()));
  }

  boolean isRegistered(String workerId) {
    return workers.containsKey(workerId);
  }

  int getWorkerCount() {
    return workers.size();
  }

  boolean hasFreeSlotOutside(List<Set<String>> workerIdSets) {
    return listUsableWorkers().stream()
        .filter(worker -> getReservedSlotCount(worker.getWorkerId()) < worker.getSlotCount())
        .anyMatch(
            worker -> workerIdSets.stream().noneMatch(ids -> ids.contains(worker.getWorkerId())));
  }

  /** Returns whether a worker of {@code placement} has more reserved slots than it has slots. */
  boolean isOvercommitted(StreamPlacement placement) {
    return placement.getSlotsList().stream()
        .anyMatch(
            slot -> {
              WorkerStatus worker = workers.get(slot.getWorkerId());
              return worker != null
                  && getReservedSlotCount(slot.getWorkerId()) > worker.descriptor().getSlotCount();
            });
  }

  Set<String> getReservedWorkerIds() {
    return Objects.requireNonNull(reservedWorkerIds.get());
  }

  int getReservedSlotCount(String workerId) {
    return reservedSlotCounts.getOrDefault(workerId, 0);
  }

  /**
   * Chooses {@code slotCount} slots, without reserving them. A slot stays on its worker in {@code
   * previous} if it can, because that worker has local copies of its state. The others go to the
   * least reserved workers, beyond their slot counts if necessary. Requires a usable worker.
   *
   * @param avoidedWorkerIdSets each set, in order, gets no slot unless no other worker remains
   * @param isWarm selects the workers that come first among equally reserved ones
   */
  StreamPlacement choosePlacement(
      int slotCount,
      StreamPlacement previous,
      List<Set<String>> avoidedWorkerIdSets,
      Predicate<WorkerDescriptor> isWarm) {
    List<WorkerDescriptor> candidates = listUsableWorkers();
    for (Set<String> avoidedWorkerIds : avoidedWorkerIdSets) {
      if (candidates.stream()
          .anyMatch(worker -> !avoidedWorkerIds.contains(worker.getWorkerId()))) {
        candidates.removeIf(worker -> avoidedWorkerIds.contains(worker.getWorkerId()));
      }
    }
    removeExcludedWorkers(candidates, slotCount);
    Set<String> suspectRacks = listSuspectRacks();
    candidates.sort(
        Comparator.<WorkerDescriptor, Boolean>comparing(
                worker -> suspectRacks.contains(worker.getRack()))
            .thenComparing(worker -> !isWarm.test(worker)));
    Map<String, Integer> slotCounts = new HashMap<>(reservedSlotCounts);
    Comparator<WorkerDescriptor> byLoad =
        Comparator.comparingDouble(
            worker ->
                (double) slotCounts.getOrDefault(worker.getWorkerId(), 0) / worker.getSlotCount());
    Map<Integer, WorkerDescriptor> choices = new TreeMap<>();
    for (int index = 0; index < Math.min(slotCount, previous.getSlotsCount()); index++) {
      WorkerStatus worker = workers.get(previous.getSlots(index).getWorkerId());
      if (worker != null
          && candidates.contains(worker.descriptor())
          && slotCounts.getOrDefault(worker.descriptor().getWorkerId(), 0)
              < worker.descriptor().getSlotCount()) {
        choices.put(index, worker.descriptor());
        slotCounts.merge(worker.descriptor().getWorkerId(), 1, Integer::sum);
      }
    }
    for (int index = 0; index < slotCount; index++) {
      if (!choices.containsKey(index)) {
        WorkerDescriptor worker = candidates.stream().min(byLoad).orElseThrow();
        choices.put(index, worker);
        slotCounts.merge(worker.getWorkerId(), 1, Integer::sum);
      }
    }
    StreamPlacement.Builder placement = StreamPlacement.newBuilder();
    for (WorkerDescriptor worker : choices.values()) {
      placement
          .addSlotsBuilder()
          .setWorkerId(worker.getWorkerId())
          .setIncarnation(worker.getIncarnation())
          .setDataAddress(worker.getDataAddress());
    }
    return placement.build();
  }

  /** Returns the racks whose other workers may be paused too, or about to fail. */
  private Set<String> listSuspectRacks() {
    Set<String> racks = new HashSet<>();
    Set<String> racksWithExit = new HashSet<>();
    for (WorkerStatus worker : workers.values()) {
      String rack = worker.descriptor().getRack();
      if (getHealth(worker) == Health.SUSPECT
          || (getHealth(worker) == Health.DISCONNECTED && !racksWithExit.add(rack))) {
        racks.add(rack);
      }
    }
    return racks;
  }

  void reserveSlots(StreamPlacement placement) {
    for (Slot slot : placement.getSlotsList()) {
      reservedSlotCounts.merge(slot.getWorkerId(), 1, Integer::sum);
    }
    reservedWorkerIds.set(Set.copyOf(reservedSlotCounts.keySet()));
  }

  void releaseSlots(StreamPlacement placement) {
    for (Slot slot : placement.getSlotsList()) {
      reservedSlotCounts.computeIfPresent(
          slot.getWorkerId(), (_, count) -> count == 1 ? null : count - 1);
    }
    reservedWorkerIds.set(Set.copyOf(reservedSlotCounts.keySet()));
  }

  List<WorkerDescriptor> listUsableWorkers() {
    List<WorkerDescriptor> result = new ArrayList<>();
    for (WorkerStatus worker : workers.values()) {
      if (getHealth(worker) == Health.HEALTHY) {
        result.add(worker.descriptor());
      }
    }
    return result;
  }

  /** Removes the excluded {@code candidates} if the others have {@code slotCount} free slots. */
  private void removeExcludedWorkers(List<WorkerDescriptor> candidates, int slotCount) {
    Predicate<WorkerDescriptor> isExcluded =
        worker -> Objects.requireNonNull(workers.get(worker.getWorkerId())).isExcluded();
    int freeSlotCount =
        candidates.stream()
            .filter(isExcluded.negate())
            .mapToInt(
                worker ->
                    Math.max(0, worker.getSlotCount() - getReservedSlotCount(worker.getWorkerId())))
            .sum();
    if (freeSlotCount >= slotCount) {
      candidates.removeIf(isExcluded);
    }
  }
}
