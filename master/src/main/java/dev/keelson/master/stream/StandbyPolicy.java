package dev.keelson.master.stream;

import dev.keelson.execution.stream.state.KeyGroupRange;
import dev.keelson.protocol.control.OperatorSnapshot;
import dev.keelson.protocol.control.StateFile;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.StreamPlacement;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Makes the worker of each slot the warm standby of the previous slot. A standby already runs the
 * job's code, and keeps copies of that slot's state files.
 */
final class StandbyPolicy {
  private StandbyPolicy() {}

  /** Returns the files of {@code checkpoint} by the id of their standby worker. */
  static Map<String, OperatorSnapshot.Builder> assignFiles(
      StreamCheckpoint checkpoint, StreamPlacement placement) {
    Map<String, OperatorSnapshot.Builder> files = new TreeMap<>();
    for (OperatorSnapshot operator : checkpoint.getOperatorsList()) {
      for (StateFile file : operator.getFilesList()) {
        int slotIndex =
            file.getKeyGroupStart() * placement.getSlotsCount() / KeyGroupRange.KEY_GROUP_COUNT;
        if (file.getContent().isEmpty()) {
          findStandby(placement, slotIndex)
              .ifPresent(
                  standby ->
                      files
                          .computeIfAbsent(
                              standby.getWorkerId(), _ -> OperatorSnapshot.newBuilder())
                          .addFiles(file));
        }
      }
    }
    return files;
  }

  /**
   * Returns {@code chosen}, except that each slot whose previous worker is unhealthy goes to its
   * healthy standby.
   */
  static StreamPlacement promoteStandbys(
      StreamPlacement chosen, StreamPlacement previous, WorkerPool workers) {
    if (chosen.getSlotsCount() != previous.getSlotsCount()) {
      return chosen;
    }
    StreamPlacement.Builder placement = chosen.toBuilder();
    for (int index = 0; index < previous.getSlotsCount(); index++) {
      Optional<StreamPlacement.Slot> standby = findStandby(previous, index);
      if (workers.getHealth(previous.getSlots(index)) != WorkerPool.Health.HEALTHY
          && standby.isPresent()
          && workers.getHealth(standby.get()) == WorkerPool.Health.HEALTHY) {
        placement.setSlots(index, standby.get());
      }
    }
    return placement.build();
  }

  private static Optional<StreamPlacement.Slot> findStandby(
      StreamPlacement placement, int slotIndex) {
    return IntStream.range(1, placement.getSlotsCount())
        .mapToObj(
            distance -> placement.getSlots((slotIndex + distance) % placement.getSlotsCount()))
        .filter(slot -> !slot.getWorkerId().equals(placement.getSlots(slotIndex).getWorkerId()))
        .findFirst();
  }
}
