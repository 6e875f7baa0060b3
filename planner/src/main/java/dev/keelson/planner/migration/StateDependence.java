package dev.keelson.planner.migration;

import dev.keelson.execution.expression.ClosureEvaluator;
import dev.keelson.execution.stream.RelationKinds;
import dev.keelson.execution.stream.RelationKinds.Kind;
import dev.keelson.execution.stream.body.BodyFragment;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.protocol.plan.WindowCall;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides whether the state of a stream plan needs the former results of a changed function. It
 * does if a deletion computes the function again, and must equal its insertion. It also does if a
 * result is a key, by which a later event finds the row that it replaces.
 */
public final class StateDependence {
  /** How a value depends on the changed function, in ascending order. */
  private enum Influence {
    NONE,
    /** Through results that an operator has stored. */
    STORED,
    /** Through calls since the last stateful operator. */
    COMPUTED
  }

  /** The influence on which rows a relation has, and on each of its columns. */
  private record Relation(Influence rows, List<Influence> columns) {
    Influence combineColumns(List<Integer> columnIndexes) {
      return findMaximum(columnIndexes.stream().map(columns::get));
    }

    Influence combineAll() {
      return findMaximum(rows, findMaximum(columns.stream()));
    }
  }

  private final MeaningChange change;
  private final List<List<Relation>> relationsByStage = new ArrayList<>();

  private StateDependence(MeaningChange change) {
    this.change = change;
  }

  public static boolean needsFormerResults(StreamPlan plan, MeaningChange change) {
    return hasDependentInput(plan, change, false);
  }

  /** Also counts the results that are only accumulated. No edit may change their expression. */
  static boolean storesResults(StreamPlan plan, MeaningChange change) {
    return hasDependentInput(plan, change, true);
  }

  private static boolean hasDependentInput(
      StreamPlan plan, MeaningChange change, boolean countsStoredValues) {
    StateDependence analysis = new StateDependence(change);
    RelationKinds kinds = new RelationKinds(plan);
    for (Stage stage : plan.getStagesList()) {
      List<Relation> relations = new ArrayList<>();
      for (PlanNode node : stage.getFragment().getNodesList()) {
        List<Relation> inputs = node.getInputNodesList().stream().map(relations::get).toList();
        List<Kind> inputKinds = kinds.listInputKinds(stage.getStageId(), node);
        for (int index = 0; index < inputs.size(); index++) {
          Relation input = inputs.get(index);
          List<Integer> matchedColumns =
              countsStoredValues && !node.getStream().getOperatorId().isEmpty()
                  ? Nodes.listRange(0, input.columns().size())
                  : listKeyColumns(node, index);
          if (input.combineColumns(matchedColumns) != Influence.NONE
              || (inputKinds.get(index) == Kind.CHANGING
                  && findRetractedInfluence(node, input) == Influence.COMPUTED)) {
            return true;
          }
        }
        relations.add(analysis.analyzeNode(node, inputs));
      }
      analysis.relationsByStage.add(relations);
    }
    return false;
  }

  private static List<Integer> listKeyColumns(PlanNode node, int inputIndex) {
    if (node.getStream().hasIncremental()) {
      return node.getStream().getIncremental().getInputs(inputIndex).getKeyColumnsList();
    }
    if (node.getStream().hasTemporalJoin()) {
      // An event finds its version by the keys and the time.
      return Nodes.listRange(0, node.getStream().getTemporalJoin().getKeyCount() + 1);
    }
    if (node.getStream().hasDistinct()) {
      return Nodes.listRange(0, node.getOutputTypesCount());
    }
    TableDefinition table = node.getSink().getSink().getTable();
    List<String> names = table.getColumnsList().stream().map(FieldDescriptor::getName).toList();
    return table.getPrimaryKeyList().stream().map(names::indexOf).toList();
  }

  /**
   * Returns the influence on the parts of a deletion that {@code node} matches with an insertion.
   */
  private static Influence findRetractedInfluence(PlanNode node, Relation input) {
    if (node.getStream().hasMiniBatch()) {
      // A sink deletes by key, so the other columns of a deletion may differ.
      return input.rows();
    }
    return node.hasStream() || node.hasAggregate() ? input.combineAll() : Influence.NONE;
  }

  private Relation analyzeNode(PlanNode node, List<Relation> inputs) {
    if (node.hasExchangeRead()) {
      ExchangeId exchange = node.getExchangeRead().getExchange();
      return relationsByStage.get(exchange.getStageId()).get(exchange.getNodeIndex());
    }
    if (inputs.isEmpty()) {
      return createRelation(node, Influence.NONE, _ -> Influence.NONE);
    }
    Relation input = inputs.getFirst();
    return switch (node.getKindCase()) {
      case EXCHANGE_WRITE, RESULT, SINK -> input;
      case STREAM -> analyzeStreamNode(node, inputs);
      case PROJECT -> analyzeProjection(node.getProject(), input);
      case EXPAND ->
          uniteRelations(
              node,
              node.getExpand().getProjectionsList().stream()
                  .map(project -> analyzeProjection(project, input))
                  .toList());
      case UNION -> uniteRelations(node, inputs);
      case JOIN -> analyzeJoin(node.getJoin(), input, inputs.getLast());
      case AGGREGATE -> analyzeAggregate(node, input);
      default -> {
        // The other nodes select rows by any column, and may append columns.
        Influence appended =
            findMaximum(input.combineAll(), analyzeCalls(node.getWindow().getCallsList().stream()));
        yield createRelation(
            node,
            input.combineAll(),
            column -> column < input.columns().size() ? input.columns().get(column) : appended);
      }
    };
  }

  private Relation analyzeStreamNode(PlanNode node, List<Relation> inputs) {
    if (node.getStream().hasIncremental()) {
      return analyzeOperator(node, inputs);
    }
    // A temporal join appends a version's values. Row ids are found by the stored rows.
    Relation input = inputs.getFirst();
    Influence appended =
        node.getStream().hasTemporalJoin() ? inputs.getLast().combineAll() : Influence.NONE;
    return createRelation(
        node,
        input.rows(),
        column -> column < input.columns().size() ? input.columns().get(column) : appended);
  }

  private Relation analyzeOperator(PlanNode node, List<Relation> inputs) {
    List<Relation> relations = new ArrayList<>();
    for (PlanNode step :
        BodyFragment.decodeBody(node.getStream().getIncremental().getBody()).getNodesList()) {
      if (step.hasExchangeRead()) {
        Relation input = inputs.get(step.getExchangeRead().getExchange().getNodeIndex());
        relations.add(
            createRelation(
                step,
                Influence.NONE,
                column ->
                    input.columns().get(column) == Influence.NONE
                        ? Influence.NONE
                        : Influence.STORED));
      } else {
        relations.add(
            analyzeNode(step, step.getInputNodesList().stream().map(relations::get).toList()));
      }
    }
    Relation output = relations.getLast();
    // The output of a changing operator ends with the weight.
    return createRelation(
        node,
        output.rows(),
        column -> column < output.columns().size() ? output.columns().get(column) : Influence.NONE);
  }

  private Relation analyzeProjection(ProjectNode project, Relation input) {
    return new Relation(
        findMaximum(input.rows(), analyzeExpression(project.getCondition(), input.columns())),
        project.getProjectionsList().stream()
            .map(output -> analyzeExpression(output, input.columns()))
            .toList());
  }

  private Relation analyzeJoin(JoinNode join, Relation probe, Relation build) {
    List<Influence> columns = Nodes.concatenate(probe.columns(), build.columns());
    Influence matches =
        findMaximum(
            build.rows(),
            probe.combineColumns(join.getProbeKeyColumnsList()),
            build.combineColumns(join.getBuildKeyColumnsList()),
            analyzeExpression(join.getResidualCondition(), columns));
    return new Relation(
        findMaximum(probe.rows(), matches),
        join.getOutputColumnsList().stream()
            .map(
                column ->
                    column < probe.columns().size()
                        ? columns.get(column)
                        : findMaximum(columns.get(column), matches))
            .toList());
  }

  private Relation analyzeAggregate(PlanNode node, Relation input) {
    List<Integer> keyColumns = node.getAggregate().getKeyColumnsList();
    Influence results =
        findMaximum(
            input.combineAll(),
            analyzeCalls(
                node.getAggregate().getCallsList().stream()
                    .map(call -> WindowCall.newBuilder().setFunction(call).build())));
    return createRelation(
        node,
        findMaximum(input.rows(), input.combineColumns(keyColumns)),
        column ->
            column < keyColumns.size() ? input.columns().get(keyColumns.get(column)) : results);
  }

  private Influence analyzeCalls(Stream<WindowCall> calls) {
    return calls.anyMatch(change.affectsAggregate()) ? Influence.COMPUTED : Influence.NONE;
  }

  private Influence analyzeExpression(Expression expression, List<Influence> columns) {
    if (expression.hasColumnIndex()) {
      return columns.get(expression.getColumnIndex());
    }
    return hasAffectedCall(expression)
        ? Influence.COMPUTED
        : findMaximum(
            Expressions.getArguments(expression).stream()
                .map(argument -> analyzeExpression(argument, columns)));
  }

  /** Also searches the bodies of TRY and lambdas, whose column indexes are not the input's. */
  private boolean hasAffectedCall(Expression expression) {
    return expression.hasCall()
        && (change.affectsCall().test(expression)
            || Stream.concat(
                    ClosureEvaluator.findBody(expression.getCall()).stream(),
                    Expressions.getArguments(expression).stream())
                .anyMatch(this::hasAffectedCall));
  }

  private static Relation uniteRelations(PlanNode node, List<Relation> relations) {
    return createRelation(
        node,
        findMaximum(relations.stream().map(Relation::rows)),
        column -> findMaximum(relations.stream().map(relation -> relation.columns().get(column))));
  }

  private static Relation createRelation(
      PlanNode node, Influence rows, IntFunction<Influence> analyzeColumn) {
    return new Relation(
        rows, IntStream.range(0, node.getOutputTypesCount()).mapToObj(analyzeColumn).toList());
  }

  private static Influence findMaximum(Influence... influences) {
    return findMaximum(Stream.of(influences));
  }

  private static Influence findMaximum(Stream<Influence> influences) {
    return influences.max(Comparator.naturalOrder()).orElse(Influence.NONE);
  }
}
