package dev.keelson.planner.scan;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Lists the paths from one scan through its consumers, whose conditions may select its files. */
final class ScanPaths {
  /** The number of paths can be exponential in the number of shared views. */
  private static final int MAX_OPERATOR_VISIT_COUNT = 1_000;

  /**
   * One operator of a path, as a projection.
   *
   * @param project reads the outputs of the previous step, and then the unknown values
   * @param unknownTypes the types of the operator's outputs that a file does not determine
   */
  record Step(ProjectNode project, List<TypeDescriptor> unknownTypes) {
    /** Appends a column for each unknown value to {@code values}, from {@code firstIndex} on. */
    List<Expression> appendUnknownValues(List<Expression> values, int firstIndex) {
      List<Expression> inputs = new ArrayList<>(values);
      for (int index = 0; index < unknownTypes.size(); index++) {
        inputs.add(Expressions.createColumn(firstIndex + index, unknownTypes.get(index)));
      }
      return inputs;
    }
  }

  private enum Phase {
    ONLY_PROJECTIONS,
    AFTER_OPERATOR,
    /** A condition on the file's values follows an operator other than a projection. */
    AFTER_CONDITION
  }

  private final LogicalPlan.Consumers consumers;
  private final Set<LogicalNode> readers = new HashSet<>();

  /** The readers with a path to a root that has no lookup. */
  private final Set<LogicalNode> requiredNodes = new HashSet<>();

  private final Set<List<Step>> paths = new LinkedHashSet<>();
  private int operatorVisitCount;

  private ScanPaths(LogicalNode scan, List<LogicalNode> nodes, LogicalPlan.Consumers consumers) {
    this.consumers = consumers;
    for (LogicalNode node : nodes) {
      if (node.equals(scan) || node.getInputs().stream().anyMatch(readers::contains)) {
        readers.add(node);
      }
    }
    for (LogicalNode node : nodes.reversed()) {
      List<LogicalPlan.Edge> edges = consumers.getEdges(node);
      if (readers.contains(node)
          && (edges.isEmpty() || edges.stream().anyMatch(this::isRequired))) {
        requiredNodes.add(node);
      }
    }
  }

  /**
   * Returns each chain of projections above {@code scan}, and each longer path with a further
   * condition on its outputs {@code fileColumns}. Such a condition stays above a shared view.
   *
   * @param nodes those of the plan, with inputs before their consumers
   */
  static List<List<Step>> listPaths(
      LogicalNode scan,
      BitSet fileColumns,
      List<LogicalNode> nodes,
      LogicalPlan.Consumers consumers) {
    ScanPaths search = new ScanPaths(scan, nodes, consumers);
    search.visitConsumers(scan, List.of(), fileColumns, Phase.ONLY_PROJECTIONS);
    return List.copyOf(search.paths);
  }

  /**
   * Returns the input column of each leading output that {@code node} passes on unchanged. {@code
   * node} is neither a projection nor a join.
   */
  static List<Integer> listPassedColumns(LogicalNode node) {
    return switch (node.getKind()) {
      case UNION, SORT, WINDOW, TOP_RANK -> Nodes.listRange(0, node.getInput(0).getColumnCount());
      case UNNEST -> Nodes.listRange(0, node.getInput(0).getColumnCount() - 1);
      case AGGREGATE -> node.getOperator().getAggregate().getKeyColumnsList();
      default -> List.of();
    };
  }

  private void visitConsumers(LogicalNode node, List<Step> path, BitSet fileColumns, Phase phase) {
    for (LogicalPlan.Edge edge : consumers.getEdges(node)) {
      if (edge.consumer().getOperator().hasProject()) {
        visitProject(edge.consumer(), path, fileColumns, phase);
        continue;
      }
      if (phase == Phase.ONLY_PROJECTIONS || (phase == Phase.AFTER_CONDITION && isRequired(edge))) {
        paths.add(path);
      }
      if (isRequired(edge)
          && !fileColumns.isEmpty()
          && operatorVisitCount++ < MAX_OPERATOR_VISIT_COUNT) {
        visitStep(edge.consumer(), createStep(edge), path, fileColumns, Phase.AFTER_OPERATOR);
      }
    }
  }

  private boolean isRequired(LogicalPlan.Edge edge) {
    return requiredNodes.contains(edge.consumer()) && !isLookup(edge);
  }

  /**
   * Returns whether {@code edge} is the optional input of a join whose other input reads the scan
   * too. The plan of a correlated subquery has this form, and its conditions select no upload.
   */
  private boolean isLookup(LogicalPlan.Edge edge) {
    JoinNode.Type type = edge.consumer().getOperator().getJoin().getType();
    return edge.consumer().getOperator().hasJoin()
        && !Joins.emitsUnmatchedRows(type, edge.inputIndex())
        && Joins.emitsUnmatchedRows(type, 1 - edge.inputIndex())
        && readers.contains(edge.consumer().getInput(1 - edge.inputIndex()));
  }

  private void visitProject(LogicalNode node, List<Step> path, BitSet fileColumns, Phase phase) {
    ProjectNode project = node.getOperator().getProject();
    boolean addsCondition =
        phase == Phase.AFTER_OPERATOR
            && Expressions.findColumns(Nodes.listConjuncts(project)).intersects(fileColumns);
    Step step = new Step(project, List.of());
    visitStep(node, step, path, fileColumns, addsCondition ? Phase.AFTER_CONDITION : phase);
  }

  private void visitStep(
      LogicalNode node, Step step, List<Step> path, BitSet fileColumns, Phase phase) {
    BitSet outputs = new BitSet();
    for (int column = 0; column < step.project().getProjectionsCount(); column++) {
      outputs.set(
          column,
          Expressions.findColumns(step.project().getProjections(column)).intersects(fileColumns));
    }
    if (!outputs.isEmpty() || node.getOperator().hasProject()) {
      visitConsumers(node, Nodes.concatenate(path, List.of(step)), outputs, phase);
    }
  }

  /** Describes the consumer at {@code edge}, which is not a projection. */
  private static Step createStep(LogicalPlan.Edge edge) {
    LogicalNode node = edge.consumer();
    LogicalNode input = edge.getInput();
    List<Integer> inputColumns =
        node.getOperator().hasJoin() ? listJoinColumns(edge) : listPassedColumns(node);
    ProjectNode.Builder project = ProjectNode.newBuilder();
    List<TypeDescriptor> unknownTypes = new ArrayList<>();
    for (TypeDescriptor type : node.getTypes()) {
      int column = project.getProjectionsCount();
      if (column < inputColumns.size() && inputColumns.get(column) >= 0) {
        project.addProjections(input.getColumn(inputColumns.get(column)));
      } else {
        project.addProjections(
            Expressions.createColumn(input.getColumnCount() + unknownTypes.size(), type));
        unknownTypes.add(type);
      }
    }
    return new Step(project.build(), unknownTypes);
  }

  /** Returns for each output of a join the equal column of the input at {@code edge}, or -1. */
  private static List<Integer> listJoinColumns(LogicalPlan.Edge edge) {
    JoinNode join = edge.consumer().getOperator().getJoin();
    if (Joins.emitsUnmatchedRows(join.getType(), 1 - edge.inputIndex())) {
      return List.of();
    }
    int offset = edge.inputIndex() * edge.consumer().getInput(0).getColumnCount();
    Map<Integer, Integer> ownColumns = new HashMap<>();
    for (int column = 0; column < edge.getInput().getColumnCount(); column++) {
      ownColumns.put(offset + column, column);
    }
    Map<Integer, Integer> equalColumns = new HashMap<>(ownColumns);
    for (Expression conjunct : Joins.listConjuncts(edge.consumer())) {
      List<Expression> operands = Expressions.getArguments(conjunct);
      if (join.getType() == JoinNode.Type.INNER
          && Expressions.isCall(conjunct, BuiltInScalar.EQUAL)
          && operands.stream().allMatch(Expression::hasColumnIndex)
          && operands.getFirst().getType().equals(operands.getLast().getType())) {
        for (int side = 0; side < 2; side++) {
          if (ownColumns.get(operands.get(side).getColumnIndex()) instanceof Integer column) {
            equalColumns.putIfAbsent(operands.get(1 - side).getColumnIndex(), column);
          }
        }
      }
    }
    return join.getOutputColumnsList().stream()
        .map(column -> equalColumns.getOrDefault(column, -1))
        .toList();
  }
}
