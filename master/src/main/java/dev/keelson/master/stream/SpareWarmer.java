package dev.keelson.master.stream;

import dev.keelson.master.stream.StreamAction.SendCommand;
import dev.keelson.protocol.control.ExecutionId;
import dev.keelson.protocol.control.StreamCommand;
import dev.keelson.protocol.control.StreamPlacement;
import dev.keelson.protocol.control.WorkerDescriptor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one spare worker ready to take over a slot of a job. A worker that has never run the job
 * spends seconds on loading and compiling its code, and all other tasks wait for it. So the spare
 * runs a <i>warm-up</i> once: the whole job in one slot, without state, on a limited count of
 * records.
 *
 * <p>Invariant: a warm-up contributes to no checkpoint. It gets no barrier, the job ignores its
 * reports, and a new leader cannot adopt it, because it claims to continue a checkpoint that does
 * not exist.
 */
final class SpareWarmer {
  /** How long the job runs undisturbed before a warm-up starts, and between checks for a spare. */
  static final long CHECK_INTERVAL_MILLIS = 20_000;

  static final long WARM_UP_MILLIS = 8000;
  static final long WARM_UP_CHECKPOINT_ID = Long.MAX_VALUE;
  private static final long WARM_UP_RECORD_COUNT = 1_000_000;

  private record WarmUp(String workerId, ExecutionId execution) {}

  private final WorkerPool workers;
  private final Consumer<StreamAction> actions;

  /** The incarnation in which each worker has run the job's code. */
  private final Map<String, Long> warmIncarnations = new HashMap<>();

  private @Nullable WarmUp warmUp;

  /** When {@link #warmUp} ends or, without one, when the next may start. */
  private long deadlineMillis;

  SpareWarmer(WorkerPool workers, Consumer<StreamAction> actions) {
    this.workers = workers;
    this.actions = actions;
  }

  void handleExecutionStart(StreamPlacement placement, long nowMillis) {
    placement.getSlotsList().forEach(this::recordWarmWorker);
    deadlineMillis = nowMillis + CHECK_INTERVAL_MILLIS;
  }

  boolean isWarm(WorkerDescriptor worker) {
    return Objects.equals(warmIncarnations.get(worker.getWorkerId()), worker.getIncarnation());
  }

  /** {@code commandFactory} returns the deployment of a new execution on the given placement. */
  void advanceTime(
      Execution current,
      Function<StreamPlacement, StreamCommand.Builder> commandFactory,
      long nowMillis) {
    if (nowMillis < deadlineMillis) {
      return;
    }
    deadlineMillis = nowMillis + CHECK_INTERVAL_MILLIS;
    if (warmUp != null) {
      cancelWarmUp();
      return;
    }
    Set<String> usedWorkerIds = Set.copyOf(current.getWorkerIds());
    if (!workers.hasUsableWorkerOutside(usedWorkerIds)) {
      return;
    }
    StreamPlacement placement =
        workers.choosePlacement(
            1, StreamPlacement.getDefaultInstance(), List.of(usedWorkerIds), this::isWarm);
    StreamPlacement.Slot spare = placement.getSlots(0);
    if (!recordWarmWorker(spare)) {
      return;
    }
    StreamCommand.Builder command = commandFactory.apply(placement);
    command
        .getDeploymentBuilder()
        .setRecordLimit(WARM_UP_RECORD_COUNT)
        .getCheckpointBuilder()
        .setCheckpointId(WARM_UP_CHECKPOINT_ID)
        .clearOperators();
    actions.accept(new SendCommand(spare.getWorkerId(), command.build()));
    warmUp = new WarmUp(spare.getWorkerId(), command.getExecution());
    deadlineMillis = nowMillis + WARM_UP_MILLIS;
  }

  void cancelWarmUp() {
    if (warmUp != null) {
      actions.accept(Execution.createCancellation(warmUp.workerId(), warmUp.execution()));
      warmUp = null;
    }
  }

  /** Returns whether the worker was not warm before. */
  private boolean recordWarmWorker(StreamPlacement.Slot slot) {
    warmIncarnations.keySet().removeIf(workerId -> !workers.isRegistered(workerId));
    return !Objects.equals(
        warmIncarnations.put(slot.getWorkerId(), slot.getIncarnation()), slot.getIncarnation());
  }
}
