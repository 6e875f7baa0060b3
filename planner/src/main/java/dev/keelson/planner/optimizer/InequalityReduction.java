package dev.keelson.planner.optimizer;

import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.JoinComparison;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.NearestMatches;
import dev.keelson.planner.logical.NearestMatches.OrderValue;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.planner.logical.TimeShift;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.TopRankNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Removes the pairs of a join on one inequality that cannot affect the result, of which there would
 * be quadratically many: all but the nearest ones below a top rank or an extremum, and all but the
 * farthest one in a semi or anti join.
 */
final class InequalityReduction {
  /** With fewer rows per key, an aggregation costs more than it saves. */
  private static final double MIN_ROWS_PER_KEY = 8;

  private InequalityReduction() {}

  static void reduceJoins(LogicalPlan plan, JoinCardinality cardinality) {
    LogicalPlan.Consumers consumers = plan.findConsumers();
    for (LogicalNode node : plan.listNodes()) {
      if (node.getOperator().hasJoin()) {
        aggregateBuildRows(node, cardinality);
      } else if (node.getOperator().hasTopRank() || node.getOperator().hasAggregate()) {
        keepNearestMatches(node, consumers);
      }
    }
  }

  /** Some build row is later than a probe row exactly if the latest one of its key is. */
  private static void aggregateBuildRows(LogicalNode node, JoinCardinality cardinality) {
    JoinNode join = node.getOperator().getJoin();
    LogicalNode build = node.getInput(1);
    int probeCount = node.getInput(0).getColumnCount();
    List<Expression> pairConjuncts = listBuildConjuncts(node);
    if (!Joins.isFiltering(join.getType()) || pairConjuncts.size() != 1) {
      return;
    }
    List<Integer> keys = join.getBuildKeyColumnsList().stream().distinct().toList();
    JoinComparison comparison = parseComparison(pairConjuncts.getFirst(), probeCount).orElse(null);
    if (comparison == null
        || MIN_ROWS_PER_KEY * cardinality.estimateGroupCount(build, keys)
            > cardinality.estimateRows(build)) {
      return;
    }
    Expression value =
        Expressions.remapColumns(comparison.buildValue(), column -> column - probeCount);
    LogicalNode rows = build.addProject(Nodes.concatenate(build.getColumns(), List.of(value)));
    AggregateCall call =
        Nodes.createAggregateCall(
            comparison.isLowerBound() ? BuiltInAggregate.MIN : BuiltInAggregate.MAX,
            value.getType(),
            List.of(rows.getColumns().getLast()));
    Expression reduced =
        comparison.replaceBuildValue(
            Expressions.createColumn(probeCount + keys.size(), value.getType()));
    List<Expression> conjuncts =
        new ArrayList<>(Expressions.splitConjuncts(join.getResidualCondition()));
    Collections.replaceAll(conjuncts, comparison.conjunct(), reduced);
    node.replaceWith(
        Joins.createJoin(
            join.toBuilder()
                .clearBuildKeyColumns()
                .addAllBuildKeyColumns(
                    join.getBuildKeyColumnsList().stream().map(keys::indexOf).toList())
                .setResidualCondition(Expressions.combineConjuncts(conjuncts)),
            node.getInput(0),
            Nodes.createAggregate(rows, keys, List.of(call))));
  }

  /** Returns the conjuncts of a join's residual condition that can differ between build rows. */
  private static List<Expression> listBuildConjuncts(LogicalNode node) {
    JoinNode join = node.getOperator().getJoin();
    return !join.hasResidualCondition()
        ? List.of()
        : Expressions.splitConjuncts(join.getResidualCondition()).stream()
            .filter(conjunct -> !isFixedByProbeRow(conjunct, node, List.of()))
            .toList();
  }

  private static boolean isFixedByProbeRow(
      Expression value, LogicalNode join, List<Integer> buildKeys) {
    int probeCount = join.getInput(0).getColumnCount();
    return Expressions.isDeterministic(value)
        && Expressions.findColumns(value).stream()
            .allMatch(column -> column < probeCount || buildKeys.contains(column - probeCount));
  }

  private static Optional<JoinComparison> parseComparison(Expression conjunct, int probeCount) {
    return JoinComparison.parseConjunct(conjunct, probeCount)
        .filter(found -> !Predicates.needsGuard(found.buildValue()))
        .filter(found -> found.buildValue().getType().getFieldsCount() == 0);
  }

  /** Restricts the join whose only consumer, through projections, is {@code consumer}. */
  private static void keepNearestMatches(LogicalNode consumer, LogicalPlan.Consumers consumers) {
    LogicalNode node = consumer.getInput(0);
    List<Expression> values = node.getColumns();
    while (node.getOperator().hasProject()
        && !node.getOperator().getProject().hasCondition()
        && Nodes.isDeterministic(node.getOperator())
        && !consumers.isShared(node)) {
      values = Expressions.substituteAll(values, node.getOperator().getProject()::getProjections);
      node = node.getInput(0);
    }
    JoinNode original = node.getOperator().getJoin();
    if (!original.hasResidualCondition()
        || !Joins.canSwapInputs(original.getType())
        || consumers.isShared(node)) {
      return;
    }
    LogicalNode join = node.copyNode();
    for (int orientation = 0; orientation < 2; orientation++, Joins.swapInputs(join)) {
      List<Integer> outputs = join.getOperator().getJoin().getOutputColumnsList();
      Optional<NearestMatches> matches =
          findNearestMatches(
              consumer.getOperator(),
              values.stream().map(value -> Expressions.remapColumns(value, outputs::get)).toList(),
              join);
      if (matches.isPresent()) {
        node.replaceWith(matches.get().restrictJoin(join));
        return;
      }
    }
  }

  /** {@code values} are the input columns of {@code consumer}, over the columns of the join. */
  private static Optional<NearestMatches> findNearestMatches(
      PlanNode consumer, List<Expression> values, LogicalNode node) {
    JoinNode join = node.getOperator().getJoin();
    Predicate<Expression> isFixed =
        value -> isFixedByProbeRow(value, node, join.getBuildKeyColumnsList());
    TopRankNode topRank = consumer.getTopRank();
    List<OrderValue> order =
        (consumer.hasTopRank()
                ? topRank.getOrderList()
                : findExtremumOrder(consumer.getAggregate()))
            .stream()
                .map(key -> new OrderValue(values.get(key.getColumnIndex()), key))
                .filter(key -> !isFixed.test(key.value()))
                .toList();
    List<Integer> groupColumns =
        consumer.hasTopRank()
            ? topRank.getPartitionColumnsList()
            : consumer.getAggregate().getKeyColumnsList();
    int probeCount = node.getInput(0).getColumnCount();
    if (order.isEmpty()
        || Joins.emitsUnmatchedRows(join.getType(), 1)
        || !groupColumns.stream().map(values::get).allMatch(isFixed)
        || !order.stream().allMatch(key -> isBuildValue(key.value(), probeCount))) {
      return Optional.empty();
    }
    // A comparison in the other direction removes only rows that are farther away.
    List<JoinComparison> nearBounds = new ArrayList<>();
    for (Expression conjunct : listBuildConjuncts(node)) {
      JoinComparison bound = parseComparison(conjunct, probeCount).orElse(null);
      if (bound == null || !hasSameOrder(bound.buildValue(), order.getFirst().value())) {
        return Optional.empty();
      }
      if (bound.isLowerBound() == order.getFirst().key().getIsDescending()) {
        nearBounds.add(bound);
      }
    }
    List<Expression> columns = Joins.listInputColumns(node.getInput(0), node.getInput(1));
    boolean keepsTies = topRank.getFunction() != TopRankNode.Function.ROW_NUMBER;
    return nearBounds.size() != 1
        ? Optional.empty()
        : Optional.of(
            new NearestMatches(
                nearBounds.getFirst(),
                join.getBuildKeyColumnsList().stream()
                    .map(key -> columns.get(probeCount + key))
                    .toList(),
                keepsTies ? List.of() : order.subList(1, order.size()),
                Math.max(1, topRank.getLimit()),
                keepsTies));
  }

  private static boolean isBuildValue(Expression value, int probeCount) {
    return Expressions.findColumns(value).nextSetBit(0) >= probeCount
        && !Predicates.needsGuard(value);
  }

  /**
   * Returns whether {@code compared} is {@code value}, or a cast that keeps its values distinct.
   */
  private static boolean hasSameOrder(Expression compared, Expression value) {
    return compared.equals(value)
        || (Expressions.isCall(compared, BuiltInScalar.CAST)
            && Expressions.getArguments(compared).getFirst().equals(value)
            && (BuiltInScalar.isInfallibleCall(compared)
                || (Expressions.getTypeKind(value.getType()) == TypeKind.DATE
                    && TimeShift.isTimestamp(compared))));
  }

  /** Returns the order in which the first row has the result, if the only call is MIN or MAX. */
  private static List<SortKey> findExtremumOrder(AggregateNode aggregate) {
    if (aggregate.getCallsCount() != 1 || aggregate.getCalls(0).hasFilterColumn()) {
      return List.of();
    }
    BuiltInAggregate function = BuiltInAggregate.getFunction(aggregate.getCalls(0));
    return function == BuiltInAggregate.MIN || function == BuiltInAggregate.MAX
        ? List.of(
            SortKey.newBuilder()
                .setColumnIndex(aggregate.getCalls(0).getArgumentColumns(0))
                .setIsDescending(function == BuiltInAggregate.MAX)
                .build())
        : List.of();
  }
}
