package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.ExpandNode;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.TopRankNode;
import dev.keelson.protocol.plan.ValuesNode;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.protocol.plan.WindowNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/**
 * Removes the columns that no consumer reads. Afterwards every operator receives exactly the
 * columns that it needs, so an exchange can be inserted on any edge.
 */
public final class ColumnPruning {
  private final Map<LogicalNode, BitSet> outputColumns = new HashMap<>();

  private ColumnPruning() {}

  public static void pruneColumns(LogicalPlan plan) {
    ColumnPruning pruning = new ColumnPruning();
    // Consumers go first: each asks for columns of its inputs, by their indexes before pruning.
    record Selection(LogicalNode consumer, int inputIndex, BitSet columns) {}
    List<Selection> selections = new ArrayList<>();
    for (LogicalNode node : plan.listNodes().reversed()) {
      List<BitSet> inputColumns = pruning.pruneNode(node);
      for (int inputIndex = 0; inputIndex < inputColumns.size(); inputIndex++) {
        pruning.getOutputColumns(node.getInput(inputIndex)).or(inputColumns.get(inputIndex));
        selections.add(new Selection(node, inputIndex, inputColumns.get(inputIndex)));
      }
    }
    for (Selection selection : selections) {
      LogicalNode input = selection.consumer().getInput(selection.inputIndex());
      IntUnaryOperator mapping = createRankMapping(pruning.getOutputColumns(input));
      selection
          .consumer()
          .setInput(
              selection.inputIndex(),
              input.selectColumns(selection.columns().stream().map(mapping).boxed().toList()));
    }
  }

  /** Maps each member of {@code columns} to its position among the members. */
  private static IntUnaryOperator createRankMapping(BitSet columns) {
    return column -> columns.get(0, column).cardinality();
  }

  private BitSet getOutputColumns(LogicalNode node) {
    return outputColumns.computeIfAbsent(node, _ -> new BitSet());
  }

  /** Drops outputs of {@code node}, and returns the columns that it reads from each input. */
  private List<BitSet> pruneNode(LogicalNode node) {
    BitSet outputs = getOutputColumns(node);
    PlanNode operator = node.getOperator();
    if (operator.hasStream()) {
      List<BitSet> inputColumns = StreamNodePruning.findInputColumns(node, outputs);
      node.setOperator(
          operator.toBuilder()
              .clearOutputTypes()
              .addAllOutputTypes(select(node.getTypes(), outputs)));
      return inputColumns;
    }
    int firstInputCount = node.getInputs().isEmpty() ? 0 : node.getInput(0).getColumnCount();
    BitSet inputs = new BitSet();
    switch (node.getKind()) {
      case SINK, RESULT -> inputs.set(0, firstInputCount);
      case RECURSION, PARAMETER, EXCHANGE_READ -> {
        outputs.set(0, node.getColumnCount());
        inputs.set(0, firstInputCount);
      }
      case AGGREGATE -> outputs.set(0, operator.getAggregate().getKeyColumnsCount());
      case UNNEST -> {
        outputs.set(firstInputCount - 1, firstInputCount + 1);
        inputs.or(outputs.get(0, firstInputCount));
      }
      case UNION, SORT, WINDOW, TOP_RANK -> inputs.or(outputs.get(0, firstInputCount));
      default -> {}
    }
    // The first rewrite only records the columns that the pruned operator reads.
    rewriteOperator(
        node,
        outputs,
        column -> {
          inputs.set(column);
          return column;
        });
    if (operator.hasSort() || operator.hasWindow() || operator.hasTopRank()) {
      outputs.or(inputs);
      outputs.set(firstInputCount, outputs.get(firstInputCount) || operator.hasTopRank());
    }
    PlanNode.Builder pruned = rewriteOperator(node, outputs, createRankMapping(inputs));
    pruned.clearOutputTypes().addAllOutputTypes(select(node.getTypes(), outputs));
    if (operator.hasJoin()) {
      // The mapping counts the probe columns too, but build keys are relative to the build input.
      JoinNode.Builder join = pruned.getJoinBuilder();
      int probeCount = inputs.get(0, firstInputCount).cardinality();
      for (int index = 0; index < join.getBuildKeyColumnsCount(); index++) {
        join.setBuildKeyColumns(index, join.getBuildKeyColumns(index) - probeCount);
      }
    }
    node.setOperator(pruned);
    if (operator.hasJoin()) {
      return List.of(
          inputs.get(0, firstInputCount),
          inputs.get(firstInputCount, Math.max(firstInputCount, inputs.length())));
    }
    return Collections.nCopies(node.getInputs().size(), inputs);
  }

  /** Returns the operator with only {@code outputs}, and its input columns mapped. */
  private static PlanNode.Builder rewriteOperator(
      LogicalNode node, BitSet outputs, IntUnaryOperator mapping) {
    PlanNode operator = node.getOperator();
    PlanNode.Builder result = operator.toBuilder();
    switch (node.getKind()) {
      case SCAN ->
          result
              .getScanBuilder()
              .clearColumns()
              .addAllColumns(select(operator.getScan().getColumnsList(), outputs));
      case VALUES -> {
        ValuesNode.Builder values = ValuesNode.newBuilder();
        for (ValuesNode.Row row : operator.getValues().getRowsList()) {
          values.addRowsBuilder().addAllValues(select(row.getValuesList(), outputs));
        }
        result.setValues(values);
      }
      case PROJECT -> result.setProject(rewriteProject(operator.getProject(), outputs, mapping));
      case EXPAND -> {
        ExpandNode.Builder expand = ExpandNode.newBuilder();
        for (ProjectNode project : operator.getExpand().getProjectionsList()) {
          expand.addProjections(rewriteProject(project, outputs, mapping));
        }
        result.setExpand(expand);
      }
      case AGGREGATE ->
          result.setAggregate(rewriteAggregate(operator.getAggregate(), outputs, mapping));
      case JOIN -> result.setJoin(rewriteJoin(node, outputs, mapping));
      case SORT ->
          result
              .getSortBuilder()
              .clearKeys()
              .addAllKeys(Nodes.remapSortKeys(operator.getSort().getKeysList(), mapping));
      case WINDOW -> rewriteWindow(node, outputs, mapping, result);
      case TOP_RANK -> {
        TopRankNode topRank = operator.getTopRank();
        result
            .getTopRankBuilder()
            .clearPartitionColumns()
            .addAllPartitionColumns(mapColumns(topRank.getPartitionColumnsList(), mapping))
            .clearOrder()
            .addAllOrder(Nodes.remapSortKeys(topRank.getOrderList(), mapping));
      }
      default -> {}
    }
    return result;
  }

  private static ProjectNode rewriteProject(
      ProjectNode project, BitSet outputs, IntUnaryOperator mapping) {
    ProjectNode.Builder result = ProjectNode.newBuilder();
    if (project.hasCondition()) {
      result.setCondition(Expressions.remapColumns(project.getCondition(), mapping));
    }
    select(project.getProjectionsList(), outputs)
        .forEach(output -> result.addProjections(Expressions.remapColumns(output, mapping)));
    return result.build();
  }

  private static AggregateNode rewriteAggregate(
      AggregateNode aggregate, BitSet outputs, IntUnaryOperator mapping) {
    AggregateNode.Builder result =
        AggregateNode.newBuilder()
            .addAllKeyColumns(mapColumns(aggregate.getKeyColumnsList(), mapping));
    for (int index = 0; index < aggregate.getCallsCount(); index++) {
      if (outputs.get(aggregate.getKeyColumnsCount() + index)) {
        result.addCalls(Nodes.remapCall(aggregate.getCalls(index), mapping));
      }
    }
    return result.build();
  }

  /** {@code mapping} applies to the probe columns followed by the build columns. */
  private static JoinNode rewriteJoin(LogicalNode node, BitSet outputs, IntUnaryOperator mapping) {
    JoinNode join = node.getOperator().getJoin();
    int probeCount = node.getInput(0).getColumnCount();
    JoinNode.Builder result =
        join.toBuilder()
            .clearProbeKeyColumns()
            .addAllProbeKeyColumns(mapColumns(join.getProbeKeyColumnsList(), mapping))
            .clearBuildKeyColumns()
            .clearOutputColumns()
            .addAllOutputColumns(mapColumns(select(join.getOutputColumnsList(), outputs), mapping));
    for (int key : join.getBuildKeyColumnsList()) {
      result.addBuildKeyColumns(mapping.applyAsInt(probeCount + key));
    }
    if (join.hasResidualCondition()) {
      result.setResidualCondition(Expressions.remapColumns(join.getResidualCondition(), mapping));
    }
    return result.build();
  }

  private static void rewriteWindow(
      LogicalNode node, BitSet outputs, IntUnaryOperator mapping, PlanNode.Builder result) {
    WindowNode window = node.getOperator().getWindow();
    LogicalNode input = node.getInput(0);
    List<WindowCall> calls =
        select(window.getCallsList(), outputs.get(input.getColumnCount(), node.getColumnCount()));
    if (calls.isEmpty()) {
      result.setProject(
          rewriteProject(
              ProjectNode.newBuilder().addAllProjections(input.getColumns()).build(),
              outputs,
              mapping));
      return;
    }
    WindowNode.Builder pruned =
        WindowNode.newBuilder()
            .addAllPartitionColumns(mapColumns(window.getPartitionColumnsList(), mapping))
            .addAllOrder(Nodes.remapSortKeys(window.getOrderList(), mapping));
    for (WindowCall call : calls) {
      pruned.addCalls(call.toBuilder().setFunction(Nodes.remapCall(call.getFunction(), mapping)));
    }
    result.setWindow(pruned);
  }

  private static List<Integer> mapColumns(List<Integer> columns, IntUnaryOperator mapping) {
    return columns.stream().map(mapping::applyAsInt).toList();
  }

  private static <T> List<T> select(List<T> elements, BitSet indexes) {
    if (indexes.length() == elements.size() && indexes.cardinality() == elements.size()) {
      return List.copyOf(elements);
    }
    return indexes.stream().mapToObj(elements::get).toList();
  }
}
