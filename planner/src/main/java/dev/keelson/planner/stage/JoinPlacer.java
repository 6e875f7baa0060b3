package dev.keelson.planner.stage;

import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.planner.ExchangeLayout;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Chooses how one join runs. In order of preference: in the tasks that already hold matching rows,
 * with a broadcast, or after a shuffle. Only a measured input is broadcast, so an input that may be
 * small enough is stored first, and the choice is made in a later step.
 */
final class JoinPlacer {
  private final NodePlacer placer;
  private final RemainingPlan plan;
  private final Sizing sizing;
  private final LogicalNode node;
  private final JoinInputs inputs;
  private final JoinBroadcaster broadcaster;
  private final JoinShuffler shuffler;

  JoinPlacer(NodePlacer placer, RemainingPlan plan, Sizing sizing, LogicalNode node) {
    this.placer = placer;
    this.plan = plan;
    this.sizing = sizing;
    this.node = node;
    this.inputs = new JoinInputs(placer, plan, sizing, node);
    this.broadcaster = new JoinBroadcaster(placer, plan, sizing, node);
    this.shuffler = new JoinShuffler(placer, plan, sizing, node);
  }

  Optional<Placement> placeJoin() {
    if (inputs.getJoin().getIsBuildShared()) {
      return placer.placeNode(node.getInput(0)).map(_ -> inputs.placeWithInput(0));
    }
    if (inputs.getJoin().getIsLookup()) {
      return new LookupJoin(placer, plan, sizing, node).placeJoin();
    }
    if (inputs.getJoin().getIsRedundant()) {
      return placeRedundantJoin();
    }
    if (node.getInputs().stream().anyMatch(input -> placer.placeNode(input).isEmpty())) {
      broadcaster.storeSmallInput();
      shuffler.shuffleTableEarly();
      shuffler.shuffleStoredInputEarly();
      return Optional.empty();
    }
    JoinDivider divider = new JoinDivider(placer, plan, sizing, node);
    boolean isColocated = isColocated();
    if (divider.needsMeasurement()) {
      placer.requestStorage(node.getInput(inputs.getSmallerInput()));
      return Optional.empty();
    }
    Optional<LogicalNode> divided = divider.divideJoin(isColocated);
    if (divided.isPresent()) {
      node.replaceWith(divided.get().addProject(List.of(), divided.get().getColumns()));
      return placer.placeNode(divided.get()).map(placement -> placement.mapThrough(node, 0));
    }
    if (isColocated) {
      return placeColocatedJoin();
    }
    if (broadcaster.broadcastPages()) {
      return Optional.of(inputs.placeWithInput(0));
    }
    if (broadcaster.encodePages()) {
      return Optional.empty();
    }
    OptionalInt candidate = broadcaster.findBroadcastCandidate();
    if (candidate.isPresent() && inputs.isMeasured(candidate.getAsInt())) {
      return Optional.of(broadcaster.broadcastInput(candidate.getAsInt()));
    }
    if (placer.mergeIntoSingleTask(node.getInputs())) {
      return Optional.of(placeLocalJoin());
    }
    for (int inputIndex : List.of(inputs.getSmallerInput(), 1 - inputs.getSmallerInput())) {
      if (inputs.canBroadcast(inputIndex)
          && sizing.isTinyBuild(inputs.estimateRows(inputIndex))
          && broadcaster.mayBroadcastPay(inputIndex)) {
        // Either is faster than the stage that would measure an input.
        if (inputs.isMeasured(inputIndex)) {
          return Optional.of(broadcaster.broadcastInput(inputIndex));
        }
        if (placer.getReplicatedBuilds().shouldReplicate(node, inputIndex)) {
          return Optional.of(broadcaster.replicateInput(inputIndex));
        }
      }
    }
    if (candidate.isPresent()) {
      broadcaster.storeInput(candidate.getAsInt());
    } else if (!new LookupJoin(placer, plan, sizing, node).tryRewriteJoin()) {
      shuffler.shuffleInputs();
    }
    return Optional.empty();
  }

  /** Measures the keys, and then broadcasts them if they are selective, or removes the join. */
  private Optional<Placement> placeRedundantJoin() {
    LogicalNode probe = node.getInput(0);
    if (!inputs.isMeasured(1)) {
      placer.placeNode(node.getInput(1)).ifPresent(_ -> placer.requestStorage(node.getInput(1)));
      return Optional.empty();
    }
    if (placer.placeNode(probe).isEmpty()) {
      return Optional.empty();
    }
    if (inputs.isKeyFilterUseful(0)) {
      return Optional.of(broadcaster.broadcastInput(1));
    }
    node.replaceWith(probe.addProject(List.of(), probe.getColumns()));
    return Optional.of(inputs.placeWithInput(0));
  }

  private boolean isColocated() {
    TaskGroup probeGroup = inputs.getPlacement(0).getGroup();
    TaskGroup buildGroup = inputs.getPlacement(1).getGroup();
    return (probeGroup.isSingle() && buildGroup.isSingle())
        || (probeGroup.isAlignedWith(buildGroup)
            && inputs
                .getPlacement(0)
                .keys()
                .matchesBuildKeys(inputs.getJoin(), inputs.getPlacement(1).keys()));
  }

  private Placement placeLocalJoin() {
    if (inputs.getSmallerInput() == 0 && Joins.canSwapInputs(inputs.getJoin().getType())) {
      Joins.swapInputs(node);
    }
    Placement probe = inputs.placeWithInput(0);
    Placement build = inputs.placeWithInput(1);
    return new Placement(
        probe.getGroup(),
        probe.getGroup().isSingle() ? HashKeys.NONE : probe.keys().addEqualKeys(build.keys()),
        inputs.getJoin().getType() == JoinNode.Type.RIGHT
            ? build.formerKeys()
            : probe.formerKeys());
  }

  private Optional<Placement> placeColocatedJoin() {
    for (int inputIndex = 0; inputIndex < 2; inputIndex++) {
      LogicalNode input = node.getInput(inputIndex);
      if (inputs.getPlacement(inputIndex).getGroup().isPartitioned()
          && plan.hasLayout(input, ExchangeLayout.Kind.HASH)
          && !plan.getLayout(input).getIsUnsplittable()
          && inputs.canBroadcast(1 - inputIndex)) {
        List<Integer> hotPartitions = sizing.findHotJoinPartitions(plan.getPartitionRows(input));
        if (!hotPartitions.isEmpty()) {
          return splitHotPartitions(inputIndex, hotPartitions);
        }
      }
    }
    inputs.getPlacement(0).getGroup().mergeGroup(inputs.getPlacement(1).getGroup());
    return Optional.of(placeLocalJoin());
  }

  /** Lets several tasks share a hot partition of one input; each reads all of the other's part. */
  private Optional<Placement> splitHotPartitions(int inputIndex, List<Integer> hotPartitions) {
    LogicalNode other = node.getInput(1 - inputIndex);
    if (!inputs.isMeasured(1 - inputIndex)) {
      placer.requestStorage(other);
      return Optional.empty();
    }
    // Only this join tolerates the repeated rows, so it gets leaves of its own.
    for (int index = 0; index < 2; index++) {
      LogicalNode read = JoinInputs.skipColumnSelection(node.getInput(index));
      LogicalNode copy = plan.copyRead(read, plan.getLayout(read));
      node.setInput(
          index,
          read.equals(node.getInput(index))
              ? copy
              : copy.addProject(other.getOperator().getProject().getProjectionsList()));
    }
    TaskGroup group = inputs.getPlacement(0).getGroup();
    group.mergeGroup(inputs.getPlacement(1).getGroup());
    group.splitPartitions(node.getInput(inputIndex), hotPartitions);
    return Optional.of(new Placement(group, HashKeys.NONE, placeLocalJoin().formerKeys()));
  }
}
