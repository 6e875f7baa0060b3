package dev.keelson.master.stream;

import dev.keelson.protocol.control.WorkerDescriptor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Chooses the workers that a job avoids after a broken path between two of its healthy workers. One
 * report does not tell whether a worker or the link between two racks is at fault, and each wrong
 * guess costs a detection timeout, so the first move escapes all of these causes if it can.
 */
final class BrokenPathPolicy {
  static final long AVOIDANCE_MILLIS = 5 * 60_000;

  private record Avoidance(Predicate<WorkerDescriptor> condition, long expiryMillis) {}

  /** Newest first. */
  private final Deque<Avoidance> avoidances = new ArrayDeque<>();

  /**
   * Records that {@code consumerId} gets no reply from {@code producerId}, in a job of {@code
   * slotCount} slots.
   */
  void recordBrokenPath(
      String consumerId, String producerId, int slotCount, WorkerPool workers, long nowMillis) {
    List<WorkerDescriptor> usableWorkers = workers.listUsableWorkers();
    WorkerDescriptor consumer =
        usableWorkers.stream().filter(hasId(consumerId)).findFirst().orElse(null);
    WorkerDescriptor producer =
        usableWorkers.stream().filter(hasId(producerId)).findFirst().orElse(null);
    if (consumer == null || producer == null) {
      // The failure of that worker explains the report.
      return;
    }
    Predicate<WorkerDescriptor> condition = hasId(producerId);
    if (!consumer.getRack().equals(producer.getRack())) {
      condition =
          countOtherSlots(usableWorkers, isInRackOf(consumer))
                  > countOtherSlots(usableWorkers, isInRackOf(producer))
              ? isInRackOf(consumer)
              : isInRackOf(producer);
    }
    Predicate<WorkerDescriptor> withEndpoints =
        condition.or(hasId(consumerId)).or(hasId(producerId));
    avoidances.addFirst(
        new Avoidance(
            countOtherSlots(usableWorkers, withEndpoints) >= slotCount ? withEndpoints : condition,
            nowMillis + AVOIDANCE_MILLIS));
  }

  /** Ignores an earlier broken path if avoiding it too would leave no worker. */
  Set<String> listAvoidedWorkerIds(WorkerPool workers, long nowMillis) {
    avoidances.removeIf(avoidance -> nowMillis >= avoidance.expiryMillis());
    List<WorkerDescriptor> remainingWorkers = workers.listUsableWorkers();
    Set<String> workerIds = new HashSet<>();
    for (Avoidance avoidance : avoidances) {
      if (!remainingWorkers.stream().allMatch(avoidance.condition())) {
        remainingWorkers.stream()
            .filter(avoidance.condition())
            .forEach(worker -> workerIds.add(worker.getWorkerId()));
        remainingWorkers.removeIf(avoidance.condition());
      }
    }
    return workerIds;
  }

  private static int countOtherSlots(
      List<WorkerDescriptor> workers, Predicate<WorkerDescriptor> condition) {
    return workers.stream()
        .filter(condition.negate())
        .mapToInt(WorkerDescriptor::getSlotCount)
        .sum();
  }

  private static Predicate<WorkerDescriptor> hasId(String workerId) {
    return worker -> worker.getWorkerId().equals(workerId);
  }

  private static Predicate<WorkerDescriptor> isInRackOf(WorkerDescriptor other) {
    return worker -> worker.getRack().equals(other.getRack());
  }
}
