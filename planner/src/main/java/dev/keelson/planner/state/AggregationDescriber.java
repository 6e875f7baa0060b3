package dev.keelson.planner.state;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.execution.stream.RelationKinds;
import dev.keelson.execution.stream.body.BodyFragment;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.state.Aggregation.Aggregate;
import dev.keelson.planner.state.Aggregation.AggregateId;
import dev.keelson.planner.state.Derivation.Term;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.AggregateNode.Step;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.TypeDescriptor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Identifies each {@link Aggregation} of a plan by its groups alone, and each of its aggregates by
 * itself. A later operator then keeps its identity when an aggregate that it does not read changes.
 */
final class AggregationDescriber {
  /**
   * What identifies a stateful operator.
   *
   * @param inputs the relations whose origins are the operator's
   * @param columns the output, without the weight
   */
  record Identity(String digest, List<Derivation> inputs, List<Term> columns) {}

  /** Column {@code stateIndex} of the state of {@code call} in the PARTIAL step {@code step}. */
  private record StateOrigin(PlanLocation step, AggregateCall call, int stateIndex) {}

  private final RelationKinds kinds;
  private final Function<PlanLocation, Derivation> derivations;
  private final Map<AggregateId, String> formerDigests;
  private final Map<String, Aggregation> aggregationsById = new LinkedHashMap<>();
  private final Map<String, String> aggregationIdsByBufferId = new LinkedHashMap<>();

  /** Later operators see each aggregate in {@code formerDigests} as the one that it continues. */
  AggregationDescriber(
      RelationKinds kinds,
      Function<PlanLocation, Derivation> derivations,
      Map<AggregateId, String> formerDigests) {
    this.kinds = kinds;
    this.derivations = derivations;
    this.formerDigests = formerDigests;
  }

  Map<String, Aggregation> getAggregationsById() {
    return aggregationsById;
  }

  Map<String, String> getAggregationIdsByBufferId() {
    return aggregationIdsByBufferId;
  }

  /**
   * Returns nothing unless {@code operator} is an aggregation, or buffers the rows of one until
   * they are final.
   */
  Optional<Identity> identifyOperator(PlanLocation operator, String layout) {
    StreamNode node = operator.getNode().getStream();
    String inputId = operator.getInput(0).getNode().getStream().getOperatorId();
    if (node.hasFinalize() && aggregationsById.containsKey(inputId)) {
      aggregationIdsByBufferId.put(node.getOperatorId(), inputId);
      Derivation input = derivations.apply(operator.getInput(0));
      return Optional.of(
          new Identity(
              Term.createTerm(layout, List.of(input.rows())).digest(),
              List.of(input),
              input.columns()));
    }
    List<PlanNode> body = listSteps(node.getIncremental().getBody());
    List<PlanNode> reducer = listSteps(node.getIncremental().getReducer());
    return body.stream().anyMatch(PlanNode::hasAggregate)
            && reducer.stream().anyMatch(PlanNode::hasAggregate)
        ? Optional.of(identifyAggregation(operator, layout, body, reducer))
        : Optional.empty();
  }

  private static List<PlanNode> listSteps(ByteString body) {
    return BodyFragment.decodeBody(body).getNodesList().stream()
        .filter(node -> !node.hasExchangeRead() && !node.hasResult())
        .toList();
  }

  private Identity identifyAggregation(
      PlanLocation operator, String layout, List<PlanNode> body, List<PlanNode> reducer) {
    PlanLocation input = operator.getInput(0);
    List<TypeDescriptor> storedTypes = input.getNode().getOutputTypesList();
    Derivation groups = describeGroups(input);
    Map<Integer, StateOrigin> originsByColumn = new HashMap<>();
    List<Term> storedColumns = new ArrayList<>();
    for (int column : Nodes.listRange(0, storedTypes.size())) {
      Optional<StateOrigin> origin = findStateOrigin(input, column);
      origin.ifPresent(found -> originsByColumn.put(column, found));
      storedColumns.add(
          origin.map(this::describeState).orElseGet(() -> groups.columns().get(column)));
    }
    Derivation stored =
        new Derivation(groups.rows(), storedColumns, List.of(), true, Set.of(), Set.of());
    Derivation output = describeSteps(body, stored);
    int finalIndex = Iterables.indexOf(body, PlanNode::hasAggregate);
    int keyCount = body.get(finalIndex).getAggregate().getKeyColumnsCount();
    String operatorId = operator.getNode().getStream().getOperatorId();
    List<Term> outputColumns = new ArrayList<>(output.columns().subList(0, keyCount));
    List<Aggregate> aggregates = new ArrayList<>();
    for (int column = keyCount; column < output.columns().size(); column++) {
      List<AggregateCall> calls = listFinalCalls(body, finalIndex, column);
      List<Integer> stateColumns =
          calls.stream()
              .flatMap(call -> call.getArgumentColumnsList().stream())
              .map(
                  argument ->
                      finalIndex == 0
                          ? argument
                          : Integer.valueOf(
                              body.getFirst()
                                  .getProject()
                                  .getProjections(argument)
                                  .getColumnIndex()))
              .distinct()
              .toList();
      Aggregate aggregate =
          new Aggregate(
              new AggregateId(operatorId, column),
              output.columns().get(column).digest(),
              calls.getLast(),
              stateColumns,
              Optional.ofNullable(originsByColumn.get(stateColumns.getFirst()))
                  .flatMap(origin -> findCallDeduplication(origin.step()))
                  .map(distinct -> distinct.getNode().getStream().getOperatorId()));
      aggregates.add(aggregate);
      outputColumns.add(
          Term.createTerm(
              formerDigests.getOrDefault(aggregate.id(), aggregate.digest()), List.of()));
    }
    Aggregation aggregation =
        new Aggregation(
            operatorId,
            storedTypes,
            keyCount,
            aggregates,
            originsByColumn.values().stream()
                .map(origin -> origin.step().getInput(0))
                .anyMatch(
                    rows ->
                        kinds.getKind(rows.stageId(), rows.nodeIndex())
                            == RelationKinds.Kind.CHANGING));
    aggregationsById.put(operatorId, aggregation);
    List<Term> operands = new ArrayList<>(stored.selectColumns(aggregation.listGroupColumns()));
    operands.add(output.rows());
    operands.add(
        describeSteps(
                reducer.subList(0, Iterables.indexOf(reducer, PlanNode::hasAggregate) + 1), stored)
            .rows());
    return new Identity(Term.createTerm(layout, operands).digest(), List.of(groups), outputColumns);
  }

  private static Derivation describeSteps(List<PlanNode> steps, Derivation input) {
    Derivation result = input;
    for (PlanNode step : steps) {
      result = StatelessDerivations.describeNode(step, List.of(result));
    }
    return result;
  }

  /** An aggregate of changing rows is a projection of several signed sums. */
  private static List<AggregateCall> listFinalCalls(
      List<PlanNode> body, int finalIndex, int outputColumn) {
    AggregateNode step = body.get(finalIndex).getAggregate();
    IntStream columns =
        finalIndex == body.size() - 1
            ? IntStream.of(outputColumn)
            : Expressions.findColumns(body.getLast().getProject().getProjections(outputColumn))
                .stream();
    return columns.mapToObj(column -> step.getCalls(column - step.getKeyColumnsCount())).toList();
  }

  private Term describeState(StateOrigin origin) {
    return StatelessDerivations.describeCall(
        origin.call(),
        Term.createTerm("state " + origin.stateIndex(), List.of()),
        derivations.apply(origin.step().getInput(0)));
  }

  /**
   * Describes the rows and the keys of {@code states}, whichever branches for DISTINCT calls it
   * has.
   */
  private Derivation describeGroups(PlanLocation states) {
    PlanLocation branch = states.getNode().hasUnion() ? states.getInput(0) : states;
    PlanLocation step = branch.getNode().hasProject() ? branch.getInput(0) : branch;
    PlanLocation distinct = findCallDeduplication(step).orElse(null);
    if (distinct == null) {
      return derivations.apply(branch);
    }
    PlanLocation values = distinct.getInput(0).getInput(0);
    boolean dropsFilteredRows =
        distinct.getNode().getStream().getDistinct().getFilterCount() > 0
            && values.getNode().getProject().hasCondition();
    Derivation rows = derivations.apply(dropsFilteredRows ? values.getInput(0) : values);
    List<Term> keys =
        derivations
            .apply(values)
            .columns()
            .subList(0, step.getNode().getAggregate().getKeyColumnsCount());
    return Derivation.combineInputs(
        StatelessDerivations.describeGroups(rows, keys), keys, List.of(rows));
  }

  /** Unlike a SELECT DISTINCT, the operator of a DISTINCT call lies between two PARTIAL steps. */
  static Optional<PlanLocation> findCallDeduplication(PlanLocation step) {
    return Optional.of(step)
        .filter(_ -> step.isAggregateStep(Step.PARTIAL))
        .map(_ -> step.getInput(0))
        .filter(
            input ->
                input.getNode().getStream().hasDistinct()
                    && input.getInput(0).isAggregateStep(Step.PARTIAL));
  }

  /**
   * Returns nothing if {@code column} of {@code states} is a key, or NULL in a branch that lacks
   * its call.
   */
  private static Optional<StateOrigin> findStateOrigin(PlanLocation states, int column) {
    PlanNode node = states.getNode();
    return switch (node.getKindCase()) {
      case UNION ->
          IntStream.range(0, node.getInputNodesCount())
              .mapToObj(index -> findStateOrigin(states.getInput(index), column))
              .flatMap(Optional::stream)
              .findFirst();
      case PROJECT, EXPAND ->
          Optional.of(
                  (node.hasProject() ? node.getProject() : node.getExpand().getProjections(0))
                      .getProjections(column))
              .filter(Expression::hasColumnIndex)
              .flatMap(
                  reference -> findStateOrigin(states.getInput(0), reference.getColumnIndex()));
      case AGGREGATE -> findCallState(states, column - node.getAggregate().getKeyColumnsCount());
      default -> Optional.empty();
    };
  }

  private static Optional<StateOrigin> findCallState(PlanLocation step, int stateColumn) {
    int stateIndex = stateColumn;
    for (AggregateCall call : step.getNode().getAggregate().getCallsList()) {
      int stateCount = AggregateFunctions.getIntermediateTypes(call).size();
      if (stateIndex >= 0 && stateIndex < stateCount) {
        return step.isAggregateStep(Step.PARTIAL)
            ? Optional.of(new StateOrigin(step, call, stateIndex))
            : findStateOrigin(step.getInput(0), call.getArgumentColumns(stateIndex));
      }
      stateIndex -= stateCount;
    }
    return Optional.empty();
  }
}
