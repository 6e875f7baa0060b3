package dev.keelson.master.scheduler;

import dev.keelson.master.scheduler.PushedInput.Route;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.plan.ExchangeSlice;
import dev.keelson.protocol.plan.PlanNode;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Tells for each slice of a stage's tasks whether it comes from owners or from the sources. */
final class PushedInputs {
  private final Map<Integer, PushedInput> inputsByNodeIndex = new TreeMap<>();
  // Whether first runs of the stage waited for a slot at the latest maintenance.
  boolean hasQueuedTasks;

  PushedInputs(ScheduledStage stage) {
    List<PlanNode> nodes = stage.definition.getFragment().getNodesList();
    for (int index = 0; index < nodes.size(); index++) {
      if (nodes.get(index).hasExchangeRead()) {
        int producerId = stage.getExchange(index).getStageId();
        PushedExchange exchange =
            stage
                .job
                .stages
                .get(producerId)
                .pushedExchanges
                .get(stage.getExchange(index).getNodeIndex());
        if (exchange != null) {
          inputsByNodeIndex.put(index, new PushedInput(stage, index, exchange));
        }
      }
    }
  }

  Collection<PushedInput> getInputs() {
    return inputsByNodeIndex.values();
  }

  private @Nullable PushedInput findInput(ScheduledTask task, ExchangeSlice slice) {
    PushedInput input = inputsByNodeIndex.get(slice.getNodeIndex());
    return input != null && !task.readsSources && input.canReadRuns(slice) ? input : null;
  }

  /** Returns the owners from which {@code task} can read {@code slice} now, if any. */
  @Nullable Ownership findOwnership(ScheduledTask task, ExchangeSlice slice) {
    PushedInput input = findInput(task, slice);
    return input == null ? null : input.findUsableOwnership(slice);
  }

  /** Returns the route that applies if {@link #findOwnership} finds nothing. */
  private Route getRoute(ScheduledTask task, ExchangeSlice slice) {
    PushedInput input = findInput(task, slice);
    return input == null
            || input.findUsableOwnership(input.getPartition(slice)) != null
            || input.hasKeptRuns(task)
        ? Route.SOURCES
        : input.routesByPartition.getOrDefault(input.getPartition(slice), Route.SOURCES);
  }

  /** Returns whether the maps of {@code slice} must be recomputed if they are unavailable. */
  boolean needsMaps(ScheduledTask task, ExchangeSlice slice) {
    return findOwnership(task, slice) == null && getRoute(task, slice) != Route.DEFERRED;
  }

  /** Returns whether an owner has yet to get a partition that {@code task} reads. */
  boolean awaitsOwners(ScheduledTask task) {
    return !inputsByNodeIndex.isEmpty()
        && task.getDefinition().getSlicesList().stream()
            .anyMatch(slice -> getRoute(task, slice) != Route.SOURCES);
  }

  /** Returns a usable worker with runs that {@code task} reads, if any. */
  @Nullable ScheduledWorker findOwner(ScheduledTask task) {
    for (ExchangeSlice slice : task.getDefinition().getSlicesList()) {
      if (findOwnership(task, slice) instanceof Ownership ownership) {
        List<ScheduledWorker> owners = ownership.listOwners();
        ScheduledWorker owner = owners.get(task.index % owners.size());
        return owner.canRunTasks() ? owner : null;
      }
    }
    return null;
  }

  boolean readsStage(StageKey producer) {
    return getInputs().stream().anyMatch(input -> input.exchange.producer.key.equals(producer));
  }

  /** Returns whether some task of the stage reads, or will read, runs. */
  boolean hasOwners() {
    return getInputs().stream().anyMatch(input -> !input.exchange.ownershipsById.isEmpty());
  }

  /** Returns whether {@code worker} is about to have the input of tasks of its own. */
  boolean isFetching(ScheduledWorker worker) {
    return getInputs().stream().anyMatch(input -> input.exchange.isFetching(worker));
  }
}
