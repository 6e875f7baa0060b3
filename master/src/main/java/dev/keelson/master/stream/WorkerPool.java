package dev.keelson.master.stream;

import dev.keelson.protocol.control.StreamPlacement;
import dev.keelson.protocol.control.StreamPlacement.Slot;
import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.control.WorkerState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The workers as the stream coordinator sees them, and the slots that executions reserve. */
final class WorkerPool {
  /** The condition of the worker process that a slot names. */
  enum Health {
    HEALTHY,
    /** The worker has not registered with this leader. */
    UNREGISTERED,
    SUSPECT,
    DISCONNECTED,
    /** The worker has announced an orderly shutdown. */
    STOPPED,
    RESTARTED,
    DRAINING
  }

  private static final class Worker {
    private final WorkerDescriptor descriptor;
    private Health health = Health.HEALTHY;
    private long unhealthySinceMillis;

    Worker(WorkerDescriptor descriptor) {
      this.descriptor = descriptor;
    }
  }

  private final Map<String, Worker> workers = new TreeMap<>();
  private final Map<String, Integer> reservedSlotCounts = new HashMap<>();
  private final Set<String> drainingWorkerIds = new HashSet<>();
  private volatile Set<String> reservedWorkerIds = Set.of();

  void registerWorker(WorkerDescriptor descriptor) {
    workers.put(descriptor.getWorkerId(), new Worker(descriptor));
  }

  void disconnectWorker(String workerId, long nowMillis) {
    setHealth(workerId, Health.DISCONNECTED, nowMillis);
  }

  void stopWorker(String workerId, long nowMillis) {
    setHealth(workerId, Health.STOPPED, nowMillis);
  }

  void setWorkerState(String workerId, WorkerState state, long nowMillis) {
    setHealth(workerId, state == WorkerState.ALIVE ? Health.HEALTHY : Health.SUSPECT, nowMillis);
  }

  void setDraining(String workerId, boolean isDraining) {
    if (isDraining) {
      drainingWorkerIds.add(workerId);
    } else {
      drainingWorkerIds.remove(workerId);
    }
  }

  private void setHealth(String workerId, Health health, long nowMillis) {
    Worker worker = workers.get(workerId);
    // Only a registration ends DISCONNECTED and STOPPED.
    if (worker != null
        && worker.health != Health.DISCONNECTED
        && worker.health != Health.STOPPED
        && worker.health != health) {
      worker.health = health;
      worker.unhealthySinceMillis = nowMillis;
    }
  }

  Health getHealth(Slot slot) {
    Worker worker = workers.get(slot.getWorkerId());
    if (worker == null) {
      return Health.UNREGISTERED;
    }
    if (worker.descriptor.getIncarnation() != slot.getIncarnation()) {
      return Health.RESTARTED;
    }
    boolean isDraining = drainingWorkerIds.contains(slot.getWorkerId());
    return worker.health == Health.HEALTHY && isDraining ? Health.DRAINING : worker.health;
  }

  /** Returns when the slot's worker became {@code SUSPECT} or {@code DISCONNECTED}. */
  long getUnhealthySinceMillis(Slot slot) {
    Worker worker = workers.get(slot.getWorkerId());
    return worker == null ? 0 : worker.unhealthySinceMillis;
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
              Worker worker = workers.get(slot.getWorkerId());
              return worker != null
                  && getReservedSlotCount(slot.getWorkerId()) > worker.descriptor.getSlotCount();
            });
  }

  Set<String> getReservedWorkerIds() {
    return reservedWorkerIds;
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
      Worker worker = workers.get(previous.getSlots(index).getWorkerId());
      if (worker != null
          && candidates.contains(worker.descriptor)
          && slotCounts.getOrDefault(worker.descriptor.getWorkerId(), 0)
              < worker.descriptor.getSlotCount()) {
        choices.put(index, worker.descriptor);
        slotCounts.merge(worker.descriptor.getWorkerId(), 1, Integer::sum);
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
    for (Worker worker : workers.values()) {
      String rack = worker.descriptor.getRack();
      if (worker.health == Health.SUSPECT
          || (worker.health == Health.DISCONNECTED && !racksWithExit.add(rack))) {
        racks.add(rack);
      }
    }
    return racks;
  }

  void reserveSlots(StreamPlacement placement) {
    for (Slot slot : placement.getSlotsList()) {
      reservedSlotCounts.merge(slot.getWorkerId(), 1, Integer::sum);
    }
    reservedWorkerIds = Set.copyOf(reservedSlotCounts.keySet());
  }

  void releaseSlots(StreamPlacement placement) {
    for (Slot slot : placement.getSlotsList()) {
      reservedSlotCounts.computeIfPresent(
          slot.getWorkerId(), (_, count) -> count == 1 ? null : count - 1);
    }
    reservedWorkerIds = Set.copyOf(reservedSlotCounts.keySet());
  }

  List<WorkerDescriptor> listUsableWorkers() {
    List<WorkerDescriptor> result = new ArrayList<>();
    for (Worker worker : workers.values()) {
      if (isUsable(worker)) {
        result.add(worker.descriptor);
      }
    }
    return result;
  }

  private boolean isUsable(Worker worker) {
    return worker.health == Health.HEALTHY
        && !drainingWorkerIds.contains(worker.descriptor.getWorkerId());
  }
}
