package dev.keelson.planner.stage;

import dev.keelson.planner.logical.AggregateSteps;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.planner.ExchangeLayout;
import dev.keelson.protocol.planner.StageOptions.RuleMode;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Joins a stored view that is divided by other keys without moving it. See journal/lookup-joins.md.
 *
 * <p>A <em>group</em> is an equal range of the hash that divides the view. The distinct pairs of a
 * join key and a group are the <em>requests</em>, which meet the build input by an ordinary join. A
 * routed exchange returns the matches to the tasks that read each group.
 *
 * <p>Invariant: the group is also a key of the final join, so each row of the view meets each of
 * its matches once, however that stage's tasks divide the groups.
 */
record LookupJoin(NodePlacer placer, RemainingPlan plan, Sizing sizing, LogicalNode node) {
  /** The requests and matches are rarely few unless the view has several rows per build row. */
  private static final double MIN_ROWS_PER_BUILD_ROW = 4;

  /** About the CPU time per row of both steps that make the requests distinct. */
  private static final double MIN_SAVED_SECONDS = 60e-9;

  /** Returns whether it rewrote the join, both of whose inputs are placed. */
  boolean tryRewriteJoin() {
    JoinInputs inputs = new JoinInputs(placer, plan, sizing, node);
    int buildIndex = inputs.getSmallerInput();
    int probeIndex = 1 - buildIndex;
    RuleMode mode = plan.getOptions().getLookupMode();
    Placement placement = inputs.getPlacement(probeIndex);
    if (mode == RuleMode.NEVER
        || inputs.getJoin().getProbeKeyColumnsCount() == 0
        || !inputs.canBroadcast(buildIndex)
        || findStoredRead(node.getInput(probeIndex)).isEmpty()
        || !placement.getGroup().isPartitioned()
        || !placement.keys().isKnown()
        || inputs.isPartitionedOnKeys(probeIndex)
        || (mode == RuleMode.AUTO && !savesBytes(inputs, probeIndex))) {
      return false;
    }
    if (buildIndex == 0) {
      Joins.swapInputs(node);
    }
    int groupCount = countGroups(plan.getLayout(findStoredRead(node.getInput(0)).orElseThrow()));
    LogicalNode matches = joinRequests(inputs, addGroup(placement.keys(), groupCount));
    List<Expression> columns = matches.getColumns();
    columns.add(columns.getLast());
    LogicalNode build =
        RoutedExchanges.addExchange(sizing, matches.addProject(columns), groupCount);
    node.replaceWith(createFinalJoin(addGroup(placement.keys(), groupCount), build));
    node.getInputs().forEach(placer::placeNode);
    return true;
  }

  /** Returns the stored view of which {@code input} is a repeatable projection. */
  private Optional<LogicalNode> findStoredRead(LogicalNode input) {
    if (input.getOperator().hasProject() && Nodes.isDeterministic(input.getOperator())) {
      return findStoredRead(input.getInput(0));
    }
    return Optional.of(input).filter(read -> plan.hasLayout(read, ExchangeLayout.Kind.STORED));
  }

  /** Returns whether a shuffled join would move the view twice, and that costs far more. */
  private boolean savesBytes(JoinInputs inputs, int probeIndex) {
    LogicalNode probe = node.getInput(probeIndex);
    LogicalNode keys = probe.selectColumns(Joins.getKeyColumns(inputs.getJoin(), probeIndex));
    int lookupBytes =
        RowEstimator.estimateRowBytes(keys)
            + RowEstimator.estimateRowBytes(node.getInput(1 - probeIndex));
    int shuffleBytes = RowEstimator.estimateRowBytes(probe) + RowEstimator.estimateRowBytes(node);
    // Each match then gives an output row. Otherwise each group may request most of the build
    // input.
    boolean usesAllMatches =
        !Joins.isFiltering(inputs.getJoin().getType()) && !inputs.getJoin().hasResidualCondition();
    return usesAllMatches
        && 2 * lookupBytes <= shuffleBytes
        && sizing.estimateTransferSeconds(shuffleBytes - lookupBytes) >= MIN_SAVED_SECONDS
        && inputs.estimateRows(probeIndex)
            >= MIN_ROWS_PER_BUILD_ROW * inputs.estimateRows(1 - probeIndex)
        && !inputs.isKeyFilterUseful(probeIndex)
        && placer.countConsumersOfKeys(node, inputs.placeWithInput(probeIndex).keys()) > 0;
  }

  /** Returns one group for each map, if the maps of {@code layout} have equal ranges. */
  private static int countGroups(ExchangeLayout layout) {
    int rangeCount =
        IntStream.range(0, layout.getPartitionCount())
            .map(
                partition ->
                    SubPartitionLayout.findFirstMap(layout, partition + 1)
                        - SubPartitionLayout.findFirstMap(layout, partition))
            .max()
            .orElseThrow();
    int maxRangeCount =
        Integer.highestOneBit(Sizing.MAX_PARTITION_COUNT / layout.getPartitionCount());
    return layout.getPartitionCount() * Math.max(1, Math.min(rangeCount, maxRangeCount));
  }

  /** Returns a copy of the probe input with each row's group, which is as in RowHasher. */
  private LogicalNode addGroup(HashKeys keys, int groupCount) {
    LogicalNode rows = copyProjections(node.getInput(0));
    Expression hash =
        Expressions.createCall(
            BuiltInScalar.HASH64,
            Expressions.BIGINT,
            keys.listColumns().stream().map(rows::getColumn).toList());
    Expression highBits =
        applyFunction(
            BuiltInScalar.BITAND,
            applyFunction(BuiltInScalar.SHIFTRIGHT, hash, Integer.SIZE),
            Integer.toUnsignedLong(-1));
    List<Expression> columns = rows.getColumns();
    columns.add(
        applyFunction(
            BuiltInScalar.SHIFTRIGHT,
            applyFunction(BuiltInScalar.MULTIPLY, highBits, groupCount),
            Integer.SIZE));
    return rows.addProject(columns).setName(node.getName() + " lookup");
  }

  private static Expression applyFunction(BuiltInScalar function, Expression value, long operand) {
    return Expressions.createCall(
        function,
        Expressions.BIGINT,
        value,
        Expressions.createLiteral(operand, Expressions.BIGINT));
  }

  /** No other consumer can then make a later step divide the copy differently. */
  private LogicalNode copyProjections(LogicalNode input) {
    if (input.getInputs().isEmpty()) {
      return plan.copyRead(input, plan.getLayout(input));
    }
    LogicalNode copy = input.copyNode();
    copy.setInput(0, copyProjections(input.getInput(0)));
    return copy;
  }

  /** Returns each build row once for each group that requests its key, followed by that group. */
  private LogicalNode joinRequests(JoinInputs inputs, LogicalNode probe) {
    JoinNode join = inputs.getJoin();
    int keyCount = join.getProbeKeyColumnsCount();
    List<Integer> requestColumns = Nodes.listRange(0, keyCount + 1);
    LogicalNode partial =
        AggregateSteps.createStep(
            AggregateNode.Step.PARTIAL,
            probe.selectColumns(
                Nodes.concatenate(
                    join.getProbeKeyColumnsList(), List.of(probe.getColumnCount() - 1))),
            requestColumns,
            List.of());
    Placement buildPlacement = inputs.getPlacement(1);
    LogicalNode exchange =
        inputs.isPartitionedOnKeys(1)
            ? Exchanges.addExchange(
                partial,
                buildPlacement.keys().findPositions(join.getBuildKeyColumnsList()).orElseThrow(),
                buildPlacement.getGroup().getPartitionCount())
            : Exchanges.addExchange(partial, Nodes.listRange(0, keyCount), 0);
    LogicalNode build = node.getInput(1);
    List<Integer> outputColumns =
        new ArrayList<>(Nodes.listRange(keyCount + 1, keyCount + 1 + build.getColumnCount()));
    outputColumns.add(keyCount);
    return Joins.createJoin(
            JoinNode.newBuilder()
                .addAllProbeKeyColumns(Nodes.listRange(0, keyCount))
                .addAllBuildKeyColumns(join.getBuildKeyColumnsList())
                .addAllNullsMatch(join.getNullsMatchList())
                .addAllOutputColumns(outputColumns)
                .setHasPagedInput(join.getHasPagedInput()),
            AggregateSteps.createStep(
                AggregateNode.Step.FINAL, exchange, requestColumns, List.of()),
            build)
        .setName(probe.getName());
  }

  /** Both {@code probe} and {@code build} have the columns of the join's input, then the group. */
  private LogicalNode createFinalJoin(LogicalNode probe, LogicalNode build) {
    JoinNode original = node.getOperator().getJoin();
    int groupColumn = probe.getColumnCount() - 1;
    JoinNode.Builder join =
        Joins.widenProbe(node, probe).getOperator().getJoin().toBuilder()
            .setIsLookup(true)
            .addProbeKeyColumns(groupColumn)
            .addBuildKeyColumns(build.getColumnCount() - 1)
            .clearOutputColumns();
    original
        .getOutputColumnsList()
        .forEach(column -> join.addOutputColumns(column < groupColumn ? column : column + 1));
    if (join.getNullsMatchCount() > 0) {
      join.addNullsMatch(false);
    }
    return Joins.createJoin(join, probe, build);
  }

  /** Places a rewritten join in the tasks of the view, once its matches are measured. */
  Optional<Placement> placeJoin() {
    LogicalNode matches = node.getInput(1);
    if (!plan.isMeasured(matches)) {
      return Optional.empty();
    }
    RoutedExchanges.routeRead(plan, matches, findStoredRead(node.getInput(0)).orElseThrow(), 0);
    return placer.placeNode(node.getInput(0)).map(probe -> probe.mapThrough(node, 0));
  }
}
