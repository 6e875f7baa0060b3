package dev.keelson.planner.write;

import com.google.common.collect.Lists;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A scan of a table that the job overwrites, and the first columns that the expressions of its
 * {@link PartitionSelection}s read.
 *
 * @param partitionColumns the index in the scanned table of each partition column of the sink, or
 *     {@link #UNDECLARED}
 * @param emptyNode a node without rows, which selections share so that they can be equal
 */
record PartitionedScan(LogicalNode node, List<Integer> partitionColumns, LogicalNode emptyNode) {
  static final int UNDECLARED = -1;

  /** The path count can be exponential in the depth of shared views, so more paths are merged. */
  private static final int MAX_PATH_COUNT = 256;

  static PartitionedScan create(LogicalNode node, List<String> partitionNames) {
    List<String> names =
        Lists.transform(
            node.getOperator().getScan().getTable().getColumnsList(), FieldDescriptor::getName);
    return new PartitionedScan(
        node,
        partitionNames.stream()
            .map(name -> TableColumns.findName(names, name).orElse(UNDECLARED))
            .toList(),
        Nodes.createValues(List.of(), List.of()));
  }

  /** Returns selections that cover every path from the scan to {@code root}. */
  List<PartitionSelection> listSelections(LogicalNode root, TableLineage lineage) {
    Map<LogicalNode, List<PartitionSelection>> selectionsByNode = new HashMap<>();
    selectionsByNode.put(node, List.of(PartitionSelection.selectAllPartitions(this)));
    for (LogicalNode consumer : new LogicalPlan(List.of(root)).listNodes()) {
      Set<PartitionSelection> selections = new LinkedHashSet<>();
      for (int inputIndex = 0; inputIndex < consumer.getInputs().size(); inputIndex++) {
        for (PartitionSelection input :
            selectionsByNode.getOrDefault(consumer.getInput(inputIndex), List.of())) {
          selections.addAll(input.followEdge(consumer, inputIndex, lineage));
        }
      }
      List<PartitionSelection> paths = List.copyOf(selections);
      selectionsByNode.putIfAbsent(
          consumer,
          paths.size() > MAX_PATH_COUNT
              ? List.of(PartitionSelection.mergeSelections(paths))
              : paths);
    }
    return selectionsByNode.getOrDefault(root, List.of());
  }

  TableDefinition getTable() {
    return node.getOperator().getScan().getTable();
  }

  List<Expression> listOutputs() {
    return node.getOperator().getScan().getColumnsList().stream()
        .map(this::getTableColumn)
        .toList();
  }

  Expression getTableColumn(int column) {
    return Expressions.createColumn(column, getTable().getColumns(column).getType());
  }

  /** Returns the number of the table's columns and the placeholders. */
  int getColumnCount() {
    return getTable().getColumnsCount() + 2;
  }

  boolean isTableColumn(int column) {
    return column < getTable().getColumnsCount();
  }

  boolean isPartitionColumn(int column) {
    return partitionColumns.contains(column);
  }

  /** Returns whether {@code column} is a partition column, or is joined on those alone. */
  boolean isPartitionLevel(int column) {
    return isPartitionColumn(column) || column >= getColumnCount();
  }

  boolean isPartitionLevel(List<Expression> expressions) {
    return Expressions.findColumns(expressions).stream().allMatch(this::isPartitionLevel)
        && expressions.stream().allMatch(Expressions::isDeterministic);
  }

  boolean readsPartitionColumn(Expression value) {
    return Expressions.findColumns(value).stream().anyMatch(this::isPartitionColumn);
  }

  Expression createForeignValue(TypeDescriptor type) {
    return Expressions.createColumn(getTable().getColumnsCount(), type);
  }

  Expression createUnknownValue(TypeDescriptor type) {
    return Expressions.createColumn(getTable().getColumnsCount() + 1, type);
  }

  /**
   * Returns an expression that is {@code value} where {@code condition} holds, and foreign
   * elsewhere.
   */
  Expression restrictValue(Expression value, Expression condition) {
    return Expressions.createCall(
        BuiltInScalar.CASE, value.getType(), condition, value, createForeignValue(value.getType()));
  }

  /** Returns a value that is {@code joinedColumn} in unknown rows, and foreign in the others. */
  Expression createPairedValue(Expression joinedColumn) {
    return restrictValue(joinedColumn, createUnknownValue(Expressions.BOOLEAN));
  }

  /** Returns a value that is foreign or one of {@code alternatives}. */
  Expression createChoice(List<Expression> alternatives) {
    TypeDescriptor type = alternatives.getFirst().getType();
    return Expressions.createCall(
        BuiltInScalar.COALESCE,
        type,
        Nodes.concatenate(List.of(createForeignValue(type)), alternatives));
  }

  /** Returns whether {@code value} reads no column other than the foreign placeholder. */
  boolean isForeign(Expression value) {
    return Expressions.findColumns(value).stream()
        .allMatch(column -> column == getTable().getColumnsCount());
  }

  boolean hasUnknownValue(Expression value) {
    return Expressions.findColumns(value).get(getTable().getColumnsCount() + 1);
  }

  boolean readsDataColumn(List<Expression> expressions) {
    return Expressions.findColumns(expressions).stream()
        .anyMatch(column -> isTableColumn(column) && !isPartitionColumn(column));
  }

  boolean readsJoinedColumn(List<Expression> expressions) {
    return Expressions.findColumns(expressions).length() > getColumnCount();
  }

  boolean hasPlaceholder(Expression value) {
    return !Expressions.findColumns(value)
        .get(getTable().getColumnsCount(), getColumnCount())
        .isEmpty();
  }
}
