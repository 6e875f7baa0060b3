package dev.keelson.planner.stream;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.NodeAnalysis;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.migration.OperatorDigests;
import dev.keelson.planner.migration.StoredLayout;
import dev.keelson.protocol.plan.ChangelogNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FinalizeNode;
import dev.keelson.protocol.plan.IncrementalNode;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.KeyConditions;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.protocol.plan.SortNode;
import dev.keelson.protocol.plan.SourceNode;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.protocol.plan.TemporalJoinNode;
import dev.keelson.protocol.plan.TimeBound;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.TableRefresh;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Translates logical nodes that depend on an unbounded table into stream operators and exchanges.
 *
 * <p>Invariant: an operator with several stream inputs reads each through an exchange. A stage then
 * has one source or one such operator, and the stages form no cycle.
 */
final class RelationPlanner extends NodeAnalysis<StreamRelation> {
  private final Sources sources;
  private final Map<String, LogicalNode> sourceNodes;
  private final boolean usesEffectiveWatermark;
  private final StoredLayout layout;

  /**
   * The nodes from which a sink with a primary key derives. It shows rows before they are final.
   */
  private final Set<LogicalNode> upsertInputs;

  private final TimeBounds timeBounds;
  private final OperatorDigests digests;
  private final JoinedTables joinedTables;
  private final InputHolds holds;
  private final Map<String, Integer> operatorCountsByName = new HashMap<>();
  private final Set<String> retainedTableNames = new TreeSet<>();
  private boolean hasFinalizedRows;

  RelationPlanner(
      Sources sources,
      Map<String, LogicalNode> sourceNodes,
      boolean usesEffectiveWatermark,
      StoredLayout layout,
      Set<LogicalNode> upsertInputs,
      InputHolds holds) {
    this.holds = holds;
    this.upsertInputs = upsertInputs;
    this.layout = layout;
    this.sources = sources;
    this.sourceNodes = sourceNodes;
    this.usesEffectiveWatermark = usesEffectiveWatermark;
    this.timeBounds = new TimeBounds(sources);
    this.digests = new OperatorDigests(sources::isUnbounded);
    this.joinedTables = new JoinedTables(sources);
  }

  @Override
  protected StreamRelation computeResult(LogicalNode node) {
    StreamRelation relation =
        switch (node.getKind()) {
          case SCAN -> planScan(node.getOperator().getScan());
          case PROJECT -> planProject(node);
          case EXPAND -> planExpand(node);
          case UNNEST -> planUnnest(node);
          case UNION -> planUnion(node);
          case AGGREGATE -> planAggregate(node);
          case JOIN -> planJoin(node);
          case STREAM ->
              node.getOperator().getStream().hasChangelog()
                  ? planChangelog(node)
                  : planTemporalJoin(node);
          case SORT -> planSort(node);
          case TOP_RANK -> planTopRank(node);
          case WINDOW ->
              planPartitions(node, node.getOperator().getWindow().getPartitionColumnsList(), null);
          default -> throw createUnsupportedError(node, "the operator " + node.getKind());
        };
    if (!node.getName().isEmpty() && !sourceNodes.containsValue(relation.node())) {
      relation.node().setName(node.getName());
    }
    return relation;
  }

  /**
   * Returns the rows of {@code node} once they are final, if the effective watermark ever makes
   * them so.
   */
  Optional<StreamRelation> finalizeRows(LogicalNode node) {
    hasFinalizedRows = true;
    // After the buffer, an expression sees no intermediate row, and a resumed job can correct it.
    return layout.buffersProjectedRows()
        ? bufferRows(node).or(() -> projectFinalRows(node))
        : projectFinalRows(node).or(() -> bufferRows(node));
  }

  private Optional<StreamRelation> bufferRows(LogicalNode node) {
    List<Integer> columns = Nodes.listRange(0, node.getColumnCount());
    Optional<TimeBound> bound = timeBounds.findKeyExpiry(node, columns);
    if (bound.isEmpty()) {
      return bufferWithInputColumns(node);
    }
    StreamNode.Builder operator =
        createOperator(layout.buffersProjectedRows() ? "finalize" : "buffer", node, bound)
            .setFinalize(FinalizeNode.getDefaultInstance());
    return Optional.of(
        StreamRelation.createOutput(
            operator,
            node.getTypes(),
            false,
            columns,
            List.of(getResult(node).partitionBy(columns))));
  }

  /** A join's rows may become final by a time column that only its condition reads. */
  private Optional<StreamRelation> bufferWithInputColumns(LogicalNode node) {
    if (!node.getOperator().hasJoin()) {
      return Optional.empty();
    }
    PlanNode.Builder operator = node.getOperator().toBuilder();
    List<TypeDescriptor> inputTypes =
        Joins.canSwapInputs(operator.getJoin().getType())
            ? Nodes.concatenate(node.getInput(0).getTypes(), node.getInput(1).getTypes())
            : node.getInput(0).getTypes();
    for (int column = 0; column < inputTypes.size(); column++) {
      if (!operator.getJoin().getOutputColumnsList().contains(column)) {
        operator.addOutputTypes(inputTypes.get(column)).getJoinBuilder().addOutputColumns(column);
      }
    }
    if (operator.getOutputTypesCount() == node.getColumnCount()) {
      return Optional.empty();
    }
    LogicalNode join = node.copyNode();
    join.setOperator(operator);
    return bufferRows(join).map(rows -> rows.addProject(List.of(), node.getColumns()));
  }

  private Optional<StreamRelation> projectFinalRows(LogicalNode node) {
    if (node.getKind() != PlanNode.KindCase.PROJECT) {
      return Optional.empty();
    }
    ProjectNode project = node.getOperator().getProject();
    return finalizeRows(node.getInput(0))
        .map(input -> input.addProject(Nodes.listConjuncts(project), project.getProjectionsList()));
  }

  /** Returns whether an operator waits for the effective watermark before it emits a row. */
  boolean hasFinalizedRows() {
    return hasFinalizedRows;
  }

  Set<String> getRetainedTableNames() {
    return retainedTableNames;
  }

  private StreamRelation planScan(ScanNode scan) {
    LogicalNode source = Objects.requireNonNull(sourceNodes.get(scan.getTable().getName()));
    SourceNode reader = source.getOperator().getStream().getSource();
    return new StreamRelation(source, reader.getIsChanging(), null)
        .addProject(
            List.of(),
            scan.getColumnsList().stream()
                .map(
                    column ->
                        Expressions.remapColumns(
                            Sources.expandColumn(scan.getTable(), column),
                            reader.getColumnsList()::indexOf))
                .toList());
  }

  private StreamRelation planChangelog(LogicalNode node) {
    ChangelogNode changelog = node.getOperator().getStream().getChangelog();
    List<Integer> keyColumns = Nodes.listRange(0, changelog.getKeyCount());
    return StreamRelation.createOutput(
        createOperator("changelog", node, Optional.empty()).setChangelog(changelog),
        node.getTypes(),
        !changelog.getEmitsVersions(),
        keyColumns,
        List.of(getResult(node.getInput(0)).addExchange(keyColumns)));
  }

  private StreamRelation planTemporalJoin(LogicalNode node) {
    TemporalJoinNode join = node.getOperator().getStream().getTemporalJoin();
    TimeBound bound = timeBounds.getResult(node.getInput(0)).get(join.getKeyCount());
    if (bound == null) {
      throw createUnsupportedError(
          node, "FOR SYSTEM_TIME AS OF a time that no WATERMARK of an unbounded table bounds");
    }
    if (getResult(node.getInput(0)).isChanging()) {
      throw createUnsupportedError(
          node, "FOR SYSTEM_TIME AS OF with a left input whose rows can be updated");
    }
    List<Integer> keyColumns = Nodes.listRange(0, join.getKeyCount());
    return StreamRelation.createOutput(
        createOperator("temporal-join", node, Optional.empty())
            .setTemporalJoin(
                join.toBuilder()
                    .setMaxEventAgeMicros(
                        Math.max(0, TimeBounds.removeZone(bound).getOffsetMicros() - 1))),
        node.getTypes(),
        false,
        keyColumns,
        node.getInputs().stream().map(input -> getResult(input).addExchange(keyColumns)).toList());
  }

  private StreamRelation planInput(LogicalNode node, int inputIndex) {
    return holds.holdIfNeeded(node, inputIndex, getResult(node.getInput(inputIndex)));
  }

  private StreamRelation planProject(LogicalNode node) {
    StreamRelation input = planInput(node, 0);
    if (input.isChanging()) {
      requireDeterminism(node);
    }
    ProjectNode project = node.getOperator().getProject();
    return input.addProject(Nodes.listConjuncts(project), project.getProjectionsList());
  }

  private StreamRelation planExpand(LogicalNode node) {
    StreamRelation input = getResult(node.getInput(0));
    PlanNode.Builder operator = node.getOperator().toBuilder();
    if (input.isChanging()) {
      operator.addOutputTypes(Expressions.BIGINT);
      operator
          .getExpandBuilder()
          .getProjectionsBuilderList()
          .forEach(project -> project.addProjections(input.getWeight()));
    }
    return new StreamRelation(
        new LogicalNode(operator.build(), List.of(input.node())), input.isChanging(), null);
  }

  private StreamRelation planUnnest(LogicalNode node) {
    StreamRelation input = getResult(node.getInput(0));
    int arrayColumn = node.getInput(0).getColumnCount() - 1;
    List<Integer> partitioning =
        input.mapPartitioning(column -> column < arrayColumn ? column : -1);
    if (!input.isChanging()) {
      return new StreamRelation(
          new LogicalNode(node.getOperator(), List.of(input.node())), false, partitioning);
    }
    // The array must be the last column, so the weight moves before it and back to the end.
    List<Integer> otherColumns = Nodes.listRange(0, arrayColumn);
    LogicalNode rows =
        input
            .node()
            .selectColumns(Nodes.concatenate(otherColumns, List.of(arrayColumn + 1, arrayColumn)));
    List<TypeDescriptor> types = new ArrayList<>(node.getTypes());
    types.add(arrayColumn, Expressions.BIGINT);
    LogicalNode elements =
        LogicalNode.create(
            PlanNode.newBuilder().setUnnest(node.getOperator().getUnnest()), types, rows);
    return new StreamRelation(
        elements.selectColumns(
            Nodes.concatenate(
                otherColumns, List.of(arrayColumn + 1, arrayColumn + 2, arrayColumn))),
        true,
        partitioning);
  }

  private StreamRelation planUnion(LogicalNode node) {
    if (!node.getInputs().stream().allMatch(sources::isUnbounded)) {
      throw createUnsupportedError(node, "a union of a stream and a bounded table of constants");
    }
    List<StreamRelation> inputs = node.getInputs().stream().map(this::getResult).toList();
    boolean isChanging = inputs.stream().anyMatch(StreamRelation::isChanging);
    List<LogicalNode> exchanges =
        inputs.stream()
            .map(input -> (isChanging ? input.addWeight() : input).addForwardExchange())
            .toList();
    return new StreamRelation(Nodes.createUnion(exchanges), isChanging, null);
  }

  private StreamRelation planAggregate(LogicalNode node) {
    if (!layout.aggregatesRowCopies()) {
      Optional<StreamRelation> result = planSlices(node).or(() -> planDistinctCalls(node));
      if (result.isPresent()) {
        return result.get();
      }
    }
    Optional<LogicalNode> rewritten = DistinctCallRewriter.rewriteAggregate(node);
    if (rewritten.isPresent()) {
      node.getKeyConditions().forEach(rewritten.get()::addKeyCondition);
      return getResult(rewritten.get());
    }
    Optional<SessionPlanner> sessions =
        SessionPlanner.matchAggregate(node)
            .filter(
                match ->
                    !layout.storesSessionRows()
                        && !getResult(match.getWindow().getInput(0)).isChanging());
    if (sessions.isPresent()) {
      return planSessions(node, sessions.get());
    }
    return createAggregatePlanner(node).planAggregate(getResult(node.getInput(0)));
  }

  private AggregatePlanner createAggregatePlanner(LogicalNode node) {
    List<Integer> keyColumns = node.getOperator().getAggregate().getKeyColumnsList();
    return new AggregatePlanner(
        node,
        createKeyedOperator(
            "aggregate", node, timeBounds.findKeyExpiry(node.getInput(0), keyColumns)));
  }

  private Optional<StreamRelation> planSlices(LogicalNode node) {
    return SlicePlanner.matchAggregate(node)
        .filter(slices -> !getResult(slices.getCopies().expansionInput()).isChanging())
        .map(slices -> planSlices(node, slices));
  }

  private StreamRelation planSlices(LogicalNode node, SlicePlanner slices) {
    StreamRelation firstCopies = getResult(slices.getCopies().firstCopies());
    Optional<TimeBound> expiry = slices.findSliceExpiry(timeBounds);
    if (expiry.isEmpty() || upsertInputs.contains(node)) {
      return createAggregatePlanner(node).mergeStates(slices.planWindowStates(firstCopies));
    }
    hasFinalizedRows = true;
    return slices.planFinalWindows(createOperator("slices", node, expiry), firstCopies);
  }

  private Optional<StreamRelation> planDistinctCalls(LogicalNode node) {
    LogicalNode input = node.getInput(0);
    if (!DistinctCallRewriter.hasDecomposableDistinctCalls(node.getOperator().getAggregate())
        || getResult(input).isChanging()) {
      return Optional.empty();
    }
    DistinctCallPlanner planner =
        new DistinctCallPlanner(
            node,
            getResult(input),
            columns ->
                createOperator("aggregate", node, timeBounds.findKeyExpiry(input, columns))
                    .setKeyConditions(KeyConditions.getDefaultInstance()));
    return Optional.of(createAggregatePlanner(node).mergeStates(planner.planStates()));
  }

  private StreamRelation planSessions(LogicalNode aggregate, SessionPlanner sessions) {
    LogicalNode window = sessions.getWindow();
    Optional<TimeBound> keyExpiry =
        timeBounds.findKeyExpiry(
            window.getInput(0), window.getOperator().getWindow().getPartitionColumnsList());
    return sessions.planSessions(
        createKeyedOperator("session", aggregate, keyExpiry),
        getResult(window.getInput(0)),
        timeBounds.findOrderBound(window).filter(_ -> usesEffectiveWatermark));
  }

  /** A table has no order, so only a limit has an effect. */
  private StreamRelation planSort(LogicalNode node) {
    SortNode sort = node.getOperator().getSort();
    if (!sort.hasLimit() && sort.getOffset() == 0) {
      return getResult(node.getInput(0));
    }
    if (!sort.hasLimit() || sort.getLimit() > Long.MAX_VALUE - sort.getOffset()) {
      return planPartitions(node, List.of(), null);
    }
    LogicalNode reducer = Bodies.detachNode(node);
    reducer.setOperator(
        node.getOperator().toBuilder()
            .setSort(sort.toBuilder().setOffset(0).setLimit(sort.getOffset() + sort.getLimit())));
    return planPartitions(node, List.of(), reducer);
  }

  private StreamRelation planTopRank(LogicalNode node) {
    return planPartitions(node, node.getOperator().getTopRank().getPartitionColumnsList(), null);
  }

  /**
   * Maintains an operator whose output begins with its input columns.
   *
   * @param reducer drops the rows that only a deletion could bring back into the result
   */
  private StreamRelation planPartitions(
      LogicalNode node, List<Integer> keyColumns, @Nullable LogicalNode reducer) {
    StreamRelation input = getResult(node.getInput(0));
    String kind = node.getKind().name().toLowerCase(Locale.ROOT).replace('_', '-');
    StreamNode.Builder operator =
        createKeyedOperator(kind, node, timeBounds.findKeyExpiry(node.getInput(0), keyColumns));
    timeBounds
        .findRowExpiry(node)
        .filter(_ -> usesEffectiveWatermark)
        .ifPresent(operator.getIncrementalBuilder()::setRowExpiry);
    timeBounds
        .findListExpiry(node)
        .filter(_ -> usesEffectiveWatermark)
        .ifPresent(operator.getIncrementalBuilder()::setListExpiry);
    operator
        .getIncrementalBuilder()
        .setIsBodyReducing(node.getKind() == PlanNode.KindCase.TOP_RANK && !input.isChanging());
    return Bodies.maintainBody(
        operator,
        input,
        keyColumns,
        Bodies.detachNode(node),
        input.isChanging() ? null : reducer,
        keyColumns);
  }

  private StreamRelation planJoin(LogicalNode node) {
    JoinNode.Type type = node.getOperator().getJoin().getType();
    boolean isProbeBounded = !sources.isUnbounded(node.getInput(0));
    boolean isBuildBounded = !sources.isUnbounded(node.getInput(1));
    if ((isProbeBounded && (Joins.emitsUnmatchedRows(type, 0) || !Joins.canSwapInputs(type)))
        || (isBuildBounded && Joins.emitsUnmatchedRows(type, 1))) {
      throw createUnsupportedError(
          node, "a %s join that preserves or filters a bounded table by a stream".formatted(type));
    }
    if (isProbeBounded || type == JoinNode.Type.RIGHT) {
      LogicalNode swapped = node.copyNode();
      Joins.swapInputs(swapped);
      return getResult(swapped);
    }
    if (isBuildBounded) {
      return planBoundedJoin(node);
    }
    boolean needsBucket =
        type != JoinNode.Type.FULL && timeBounds.findJoinKeyExpiry(node).isEmpty();
    return planStreamJoin(
        timeBounds
            .findInterval(node)
            .filter(_ -> needsBucket)
            .map(interval -> interval.addBucketKey(node))
            .orElse(node));
  }

  /**
   * Every task reads the whole bounded input when it starts, and probes it as a batch task does.
   */
  private StreamRelation planBoundedJoin(LogicalNode node) {
    new LogicalPlan(List.of(node.getInput(1)))
        .listNodes()
        .forEach(RelationPlanner::requireDeterminism);
    StreamRelation probe = planInput(node, 0);
    JoinNode join = node.getOperator().getJoin();
    JoinNode.Builder weighted = join.toBuilder().setIsBuildShared(false);
    if (probe.isChanging()) {
      requireDeterminism(node);
      for (LogicalNode boundedNode : new LogicalPlan(List.of(node.getInput(1))).listNodes()) {
        TableDefinition table = boundedNode.getOperator().getScan().getTable();
        if (TableRefresh.isRefreshed(table)) {
          throw createUnsupportedError(
              node,
              "'%s' on table %s, which is joined with rows that can be updated"
                  .formatted(TableRefresh.CACHE, table.getName()));
        }
      }

      int weightColumn = node.getInput(0).getColumnCount();
      IntUnaryOperator mapping = column -> column < weightColumn ? column : column + 1;
      weighted
          .clearOutputColumns()
          .addAllOutputColumns(
              join.getOutputColumnsList().stream().map(mapping::applyAsInt).toList())
          .addOutputColumns(weightColumn);
      if (join.hasResidualCondition()) {
        weighted.setResidualCondition(
            Expressions.remapColumns(join.getResidualCondition(), mapping));
      }
    }
    return new StreamRelation(
        Joins.createJoin(weighted, probe.node(), node.getInput(1)),
        probe.isChanging(),
        probe.mapPartitioning(join.getOutputColumnsList()::indexOf));
  }

  private StreamRelation planStreamJoin(LogicalNode node) {
    JoinNode join = node.getOperator().getJoin();
    StreamNode.Builder operator = createOperator("join", node, timeBounds.findJoinKeyExpiry(node));
    IncrementalNode.Builder incremental = operator.getIncrementalBuilder();
    List<StreamRelation> inputs = new ArrayList<>();
    boolean isChanging = false;
    for (int inputIndex = 0; inputIndex < 2; inputIndex++) {
      List<Integer> keyColumns = Joins.getKeyColumns(join, inputIndex);
      StreamRelation input = removeNullKeys(planInput(node, inputIndex), join, inputIndex);
      boolean isLinear =
          join.getType() == JoinNode.Type.INNER
              || (inputIndex == 0 && join.getType() != JoinNode.Type.FULL);
      incremental.addInputs(Bodies.describeInput(input, keyColumns, isLinear));
      inputs.add(input.addExchange(keyColumns));
      isChanging |= input.isChanging() || !isLinear;
    }
    LogicalNode body = Bodies.detachNode(node);
    body.setOperator(
        node.getOperator().toBuilder().setJoin(join.toBuilder().setIsBuildShared(false)));
    incremental.setBody(Bodies.encodeBody(body)).setIsOutputChanging(isChanging);
    List<Integer> partitioning =
        join.getType() == JoinNode.Type.FULL
            ? null
            : inputs.getFirst().mapPartitioning(join.getOutputColumnsList()::indexOf);
    return StreamRelation.createOutput(operator, node.getTypes(), isChanging, partitioning, inputs);
  }

  /** Rows that can match nothing would otherwise pile up under one key. */
  private static StreamRelation removeNullKeys(
      StreamRelation input, JoinNode join, int inputIndex) {
    List<Integer> keyColumns = Joins.getKeyColumns(join, inputIndex);
    List<Expression> conjuncts = new ArrayList<>();
    for (int index = 0; index < keyColumns.size(); index++) {
      if (!Joins.matchesNulls(join, index)
          && !Joins.emitsUnmatchedRows(join.getType(), inputIndex)) {
        Expression key = input.node().getColumn(keyColumns.get(index));
        conjuncts.add(Expressions.createCall(BuiltInScalar.IS_NOT_NULL, Expressions.BOOLEAN, key));
      }
    }
    return new StreamRelation(
        input.node().addFilter(conjuncts), input.isChanging(), input.partitioning());
  }

  private StreamNode.Builder createOperator(
      String kind, LogicalNode node, Optional<TimeBound> keyExpiry) {
    requireDeterminism(node);
    retainedTableNames.addAll(joinedTables.getResult(node).tableNames());
    // An id is only a name within one plan. StateDescriber identifies an operator across plans.
    String name =
        layout.hasOperatorDigests() ? kind + "-" + digests.computeOperatorDigest(node) : kind;
    int count = operatorCountsByName.merge(name, 1, Integer::sum);
    StreamNode.Builder operator =
        StreamNode.newBuilder().setOperatorId(count == 1 ? name : name + "-" + count);
    keyExpiry.filter(_ -> usesEffectiveWatermark).ifPresent(operator::setKeyExpiry);
    return operator;
  }

  private StreamNode.Builder createKeyedOperator(
      String kind, LogicalNode node, Optional<TimeBound> keyExpiry) {
    return createOperator(kind, node, keyExpiry)
        .setDefersErrorsInVersion(keyExpiry.isEmpty() && holds.canDeferErrors(node))
        .setKeyConditions(KeyConditions.newBuilder().addAllConjuncts(node.getKeyConditions()));
  }

  /** A deletion is computed again from its input, and must equal the row that was inserted. */
  private static void requireDeterminism(LogicalNode node) {
    if (!Nodes.isDeterministic(node.getOperator())) {
      throw createUnsupportedError(
          node, "a nondeterministic or user-defined function on rows that can be updated");
    }
  }

  static KeelsonException createUnsupportedError(LogicalNode node, String feature) {
    String location = node.getName().isEmpty() ? "" : " (in %s)".formatted(node.getName());
    return new KeelsonException(
        ErrorCode.UNSUPPORTED, "A stream job does not support %s%s".formatted(feature, location));
  }
}
