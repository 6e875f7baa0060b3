package dev.keelson.planner.logical;

import dev.keelson.columnar.Cancellation;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.TypeDescriptor;
import java.util.ArrayList;
import java.util.List;

/**
 * An operator in a DAG that is not yet divided into stages. Nodes are compared by identity: a view
 * with several consumers is one node. A rewrite changes a node in place, so that every consumer
 * sees it.
 */
public final class LogicalNode {
  private PlanNode operator;
  private List<LogicalNode> inputs;
  private String name = "";
  private List<Expression> keyConditions = List.of();

  /** Creates a node. {@code operator} has its output types and no {@code input_nodes}. */
  public LogicalNode(PlanNode operator, List<LogicalNode> inputs) {
    Cancellation.checkInterrupt();
    this.operator = operator;
    this.inputs = List.copyOf(inputs);
  }

  public static LogicalNode create(
      PlanNode.Builder operator, List<TypeDescriptor> types, LogicalNode... inputs) {
    return new LogicalNode(
        operator.clearOutputTypes().addAllOutputTypes(types).build(), List.of(inputs));
  }

  public PlanNode getOperator() {
    // Every pass over a plan calls this, so the check bounds how long a cancelled planner runs.
    Cancellation.checkInterrupt();
    return operator;
  }

  public PlanNode.KindCase getKind() {
    return operator.getKindCase();
  }

  public List<LogicalNode> getInputs() {
    return inputs;
  }

  public LogicalNode getInput(int inputIndex) {
    return inputs.get(inputIndex);
  }

  public List<TypeDescriptor> getTypes() {
    return operator.getOutputTypesList();
  }

  public int getColumnCount() {
    return operator.getOutputTypesCount();
  }

  /** Returns a reference to an output column. */
  public Expression getColumn(int columnIndex) {
    return Expressions.createColumn(columnIndex, operator.getOutputTypes(columnIndex));
  }

  /** Returns a new, mutable list of references to all output columns. */
  public List<Expression> getColumns() {
    List<Expression> columns = new ArrayList<>();
    for (int columnIndex = 0; columnIndex < getColumnCount(); columnIndex++) {
      columns.add(getColumn(columnIndex));
    }
    return columns;
  }

  /** Returns the view or table that this node is a part of, or an empty string. */
  public String getName() {
    return name;
  }

  public LogicalNode setName(String name) {
    this.name = name;
    return this;
  }

  /**
   * Returns the conjuncts on the output of this aggregation, window or top-rank node that the
   * optimizer has moved to its input. Their column indexes are indexes into the node's keys.
   */
  public List<Expression> getKeyConditions() {
    return keyConditions;
  }

  public void addKeyCondition(Expression conjunct) {
    keyConditions = Nodes.concatenate(keyConditions, List.of(conjunct));
  }

  public void setOperator(PlanNode.Builder operator) {
    this.operator = operator.build();
  }

  public void setInput(int inputIndex, LogicalNode input) {
    List<LogicalNode> newInputs = new ArrayList<>(inputs);
    newInputs.set(inputIndex, input);
    inputs = List.copyOf(newInputs);
  }

  /** Takes the operator and inputs of {@code replacement}, which must not read this node. */
  public void replaceWith(LogicalNode replacement) {
    operator = replacement.operator;
    inputs = replacement.inputs;
  }

  /** Returns a node with the same operator, inputs and name, and no consumers. */
  public LogicalNode copyNode() {
    return new LogicalNode(operator, inputs).setName(name);
  }

  /** Returns a node that emits {@code projections} of the rows that satisfy all conjuncts. */
  public LogicalNode addProject(List<Expression> conjuncts, List<Expression> projections) {
    ProjectNode.Builder project = ProjectNode.newBuilder().addAllProjections(projections);
    if (!conjuncts.isEmpty()) {
      project.setCondition(Expressions.combineConjuncts(conjuncts));
    }
    return create(
            PlanNode.newBuilder().setProject(project), Expressions.getTypes(projections), this)
        .setName(name);
  }

  /** Returns a node that emits {@code projections}: this node, if they are its columns. */
  public LogicalNode addProject(List<Expression> projections) {
    return projections.equals(getColumns()) ? this : addProject(List.of(), projections);
  }

  /** Returns a node that emits the rows that satisfy all conjuncts: this node, if there is none. */
  public LogicalNode addFilter(List<Expression> conjuncts) {
    return conjuncts.isEmpty() ? this : addProject(conjuncts, getColumns());
  }

  /** Returns a node that emits the given columns: this node, if they are all of its columns. */
  public LogicalNode selectColumns(List<Integer> columnIndexes) {
    return addProject(columnIndexes.stream().map(this::getColumn).toList());
  }

  @Override
  public String toString() {
    return getKind() + "(" + name + ")";
  }
}
