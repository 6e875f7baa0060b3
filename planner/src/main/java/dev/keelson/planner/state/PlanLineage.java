package dev.keelson.planner.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.execution.stream.RelationKinds;
import dev.keelson.execution.stream.body.BodyFragment;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.state.Aggregation.AggregateId;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.AggregateNode.Step;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.IncrementalNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Relates the state of a physical stream plan to the SQL of its script and to the columns of its
 * sinks.
 */
public final class PlanLineage {
  /**
   * The output of a node.
   *
   * @param operatorIds the stateful operators that the rows have passed
   */
  public record Relation(List<ColumnLineage> columns, Set<String> operatorIds) {}

  private final RelationKinds kinds;
  private final List<List<Relation>> relationsByStage = new ArrayList<>();
  private final Map<Integer, Relation> relationsBySinkIndex = new HashMap<>();
  private final Map<AggregateId, String> sqlByAggregateId = new LinkedHashMap<>();
  private final Map<String, String> keySqlByOperatorId = new HashMap<>();

  public PlanLineage(StreamPlan plan) {
    kinds = new RelationKinds(plan);
    for (Stage stage : plan.getStagesList()) {
      List<Relation> relations = new ArrayList<>();
      relationsByStage.add(relations);
      for (PlanNode node : stage.getFragment().getNodesList()) {
        relations.add(
            traceNode(
                new PlanLocation(plan, stage.getStageId(), relations.size()),
                node.getInputNodesList().stream().map(relations::get).toList()));
      }
    }
  }

  /** Returns the rows that all statements write to the sink. */
  public Relation getSinkInput(int sinkIndex) {
    return relationsBySinkIndex.getOrDefault(sinkIndex, new Relation(List.of(), Set.of()));
  }

  /** Returns text such as {@code SUM(fee * 2)}. */
  public String getAggregateSql(AggregateId id) {
    return requireNonNull(sqlByAggregateId.get(id));
  }

  public List<AggregateId> listAggregateIds(String operatorId) {
    return sqlByAggregateId.keySet().stream()
        .filter(id -> id.operatorId().equals(operatorId))
        .toList();
  }

  /** Returns the keys of the operator's state, separated by commas. */
  public String getKeySql(String operatorId) {
    return keySqlByOperatorId.getOrDefault(operatorId, "");
  }

  private Relation traceNode(PlanLocation location, List<Relation> inputs) {
    PlanNode node = location.getNode();
    if (node.hasExchangeRead()) {
      ExchangeId exchange = node.getExchangeRead().getExchange();
      return relationsByStage.get(exchange.getStageId()).get(exchange.getNodeIndex());
    }
    if (node.hasSink()) {
      relationsBySinkIndex.merge(
          node.getSink().getSinkIndex(),
          inputs.getFirst(),
          (left, right) ->
              new Relation(
                  combineBranches(List.of(left.columns(), right.columns())),
                  Sets.union(left.operatorIds(), right.operatorIds())));
    }
    Set<String> operatorIds = new HashSet<>();
    inputs.forEach(input -> operatorIds.addAll(input.operatorIds()));
    List<List<ColumnLineage>> inputColumns = inputs.stream().map(Relation::columns).toList();
    List<ColumnLineage> columns;
    if (!node.getStream().getOperatorId().isEmpty()) {
      operatorIds.add(node.getStream().getOperatorId());
      columns = traceOperator(node.getStream(), inputColumns);
    } else if (location.isAggregateStep(Step.PARTIAL)) {
      columns = tracePartialStep(location, inputColumns.getFirst());
    } else {
      columns = traceColumns(node, inputColumns);
    }
    return new Relation(fitColumnCount(columns, node), operatorIds);
  }

  /** Adds or removes the weight. */
  private static List<ColumnLineage> fitColumnCount(List<ColumnLineage> columns, PlanNode node) {
    return IntStream.range(0, node.getOutputTypesCount())
        .mapToObj(index -> index < columns.size() ? columns.get(index) : ColumnLineage.HIDDEN)
        .toList();
  }

  private List<ColumnLineage> traceOperator(StreamNode operator, List<List<ColumnLineage>> inputs) {
    if (operator.hasChangelog() || operator.hasTemporalJoin()) {
      return traceKeyedChanges(operator, inputs);
    }
    IncrementalNode incremental = operator.getIncremental();
    List<ColumnLineage> output = inputs.getFirst();
    List<ColumnLineage> keys =
        operator.hasDistinct()
            ? output
            : incremental.getInputsList().stream()
                .limit(1)
                .flatMap(input -> input.getKeyColumnsList().stream())
                .map(inputs.getFirst()::get)
                .toList();
    if (operator.hasTemporalJoin()) {
      // A version has the keys and the time before its values.
      output =
          Nodes.concatenate(
              output,
              inputs
                  .getLast()
                  .subList(operator.getTemporalJoin().getKeyCount() + 1, inputs.getLast().size()));
    }
    int keyCount = Integer.MAX_VALUE;
    List<List<ColumnLineage>> steps = new ArrayList<>();
    for (PlanNode step : BodyFragment.decodeBody(incremental.getBody()).getNodesList()) {
      output =
          step.hasExchangeRead()
              ? inputs.get(step.getExchangeRead().getExchange().getNodeIndex())
              : traceColumns(step, step.getInputNodesList().stream().map(steps::get).toList());
      steps.add(fitColumnCount(output, step));
      if (step.hasAggregate()) {
        keyCount = step.getAggregate().getKeyColumnsCount();
        keys = output.subList(0, keyCount);
      }
    }
    keySqlByOperatorId.put(operator.getOperatorId(), ColumnLineage.formatList(keys));
    List<ColumnLineage> columns = new ArrayList<>(output);
    for (int column = keyCount; column < columns.size(); column++) {
      AggregateId id = new AggregateId(operator.getOperatorId(), column);
      ColumnLineage value = columns.get(column);
      sqlByAggregateId.put(id, value.sql());
      columns.set(
          column, new ColumnLineage(value.sql(), Sets.union(value.aggregateIds(), Set.of(id))));
    }
    return columns;
  }

  private List<ColumnLineage> traceKeyedChanges(
      StreamNode operator, List<List<ColumnLineage>> inputs) {
    List<ColumnLineage> changes = inputs.getLast();
    int keyCount = operator.getChangelog().getKeyCount() + operator.getTemporalJoin().getKeyCount();
    keySqlByOperatorId.put(
        operator.getOperatorId(), ColumnLineage.formatList(changes.subList(0, keyCount)));
    return operator.hasChangelog()
        ? changes
        : Nodes.concatenate(inputs.getFirst(), changes.subList(keyCount + 1, changes.size()));
  }

  private List<ColumnLineage> tracePartialStep(PlanLocation step, List<ColumnLineage> input) {
    AggregateNode aggregate = step.getNode().getAggregate();
    PlanLocation rows = step.getInput(0);
    if (kinds.getKind(rows.stageId(), rows.nodeIndex()) != RelationKinds.Kind.CHANGING
        || !rows.getNode().hasProject()) {
      return traceAggregate(
          aggregate, AggregationDescriber.findCallDeduplication(step).isPresent(), input);
    }
    // The step sums signed values, whose expressions are not those of the script.
    PlanLocation source = rows.getInput(0);
    List<ColumnLineage> sourceColumns =
        relationsByStage.get(source.stageId()).get(source.nodeIndex()).columns();
    List<ColumnLineage> columns = new ArrayList<>(input.subList(0, aggregate.getKeyColumnsCount()));
    for (AggregateCall call : aggregate.getCallsList()) {
      List<ColumnLineage> operands =
          Expressions.findColumns(
                  rows.getNode().getProject().getProjections(call.getArgumentColumns(0)))
              .stream()
              .filter(column -> column < sourceColumns.size() - 1)
              .mapToObj(sourceColumns::get)
              .toList();
      String sql =
          operands.isEmpty()
              ? "COUNT(*)"
              : "the aggregate of " + ColumnLineage.formatList(operands);
      columns.addAll(
          Collections.nCopies(
              AggregateFunctions.getIntermediateTypes(call).size(),
              ColumnLineage.combineOperands(sql, operands)));
    }
    return columns;
  }

  private static List<ColumnLineage> traceColumns(PlanNode node, List<List<ColumnLineage>> inputs) {
    List<ColumnLineage> input = inputs.stream().flatMap(List::stream).toList();
    return switch (node.getKindCase()) {
      case SCAN -> traceTable(node.getScan().getTable(), node.getScan().getColumnsList());
      case STREAM ->
          node.getStream().hasSource()
              ? traceTable(
                  node.getStream().getSource().getTable(),
                  node.getStream().getSource().getColumnsList())
              : input;
      case PROJECT -> traceProjection(node.getProject(), input);
      case EXPAND ->
          combineBranches(
              node.getExpand().getProjectionsList().stream()
                  .map(project -> traceProjection(project, input))
                  .toList());
      case UNION -> combineBranches(inputs);
      case JOIN ->
          node.getJoin().getOutputColumnsList().stream()
              .map(column -> column < input.size() ? input.get(column) : ColumnLineage.HIDDEN)
              .toList();
      case AGGREGATE -> traceAggregate(node.getAggregate(), false, input);
      case WINDOW ->
          Nodes.concatenate(
              input,
              node.getWindow().getCallsList().stream()
                  .map(call -> ColumnLineage.traceCall(call.getFunction(), false, input))
                  .toList());
      default -> input;
    };
  }

  private static List<ColumnLineage> traceTable(TableDefinition table, List<Integer> columns) {
    return columns.stream()
        .map(column -> new ColumnLineage(table.getColumns(column).getName(), Set.of()))
        .toList();
  }

  private static List<ColumnLineage> traceProjection(
      ProjectNode project, List<ColumnLineage> input) {
    return project.getProjectionsList().stream()
        .map(output -> ColumnLineage.traceExpression(output, input))
        .toList();
  }

  private static List<ColumnLineage> combineBranches(List<List<ColumnLineage>> branches) {
    return IntStream.range(0, branches.getFirst().size())
        .mapToObj(
            column ->
                ColumnLineage.combineBranches(
                    branches.stream().map(branch -> branch.get(column)).toList()))
        .toList();
  }

  private static List<ColumnLineage> traceAggregate(
      AggregateNode aggregate, boolean isDistinct, List<ColumnLineage> input) {
    Step step = aggregate.getStep();
    List<ColumnLineage> columns =
        new ArrayList<>(aggregate.getKeyColumnsList().stream().map(input::get).toList());
    for (AggregateCall call : aggregate.getCallsList()) {
      columns.addAll(
          Collections.nCopies(
              step == Step.SINGLE || step == Step.FINAL
                  ? 1
                  : AggregateFunctions.getIntermediateTypes(call).size(),
              step == Step.SINGLE || step == Step.PARTIAL
                  ? ColumnLineage.traceCall(call, isDistinct, input)
                  : input.get(call.getArgumentColumns(0))));
    }
    return columns;
  }
}
