package dev.keelson.planner.write;

import com.google.common.collect.ImmutableSet;
import com.google.common.graph.Traverser;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * The column lineage of a query that overwrites a table that it reads. An origin is the name of a
 * column of that table, {@link #PARTITION} or {@link #ROWS}. A scalar result of an aggregate
 * without keys, such as the latest day, is a parameter and has no origin.
 */
final class TableLineage {
  /** Any partition column. Column names are in lower case, so none has this name. */
  private static final String PARTITION = "PARTITION";

  /** The number, the order or a random sample of the table's rows. */
  private static final String ROWS = "ROWS";

  private final Set<ColumnSource> writtenColumns;
  private final Map<ColumnSource, Set<String>> columnOrigins = new HashMap<>();
  private final Map<LogicalNode, Set<String>> filterOrigins = new HashMap<>();

  /** {@code rows} emits the written rows, and {@code scans} are its scans of the table. */
  TableLineage(LogicalNode rows, List<PartitionedScan> scans) {
    writtenColumns =
        ImmutableSet.copyOf(
            Traverser.forGraph(ColumnSource::listOperands)
                .breadthFirst(ColumnSource.listOutputs(rows)));
    scans.forEach(this::addScan);
    for (LogicalNode node : new LogicalPlan(List.of(rows)).listNodes()) {
      if (!node.getInputs().isEmpty() && !isParameter(node)) {
        addConsumer(node);
      }
    }
  }

  private static boolean isParameter(LogicalNode node) {
    PlanNode operator = node.getOperator();
    return operator.hasAggregate()
        && operator.getAggregate().getKeyColumnsCount() == 0
        && node.getTypes().stream().allMatch(type -> type.getFieldsCount() == 0);
  }

  private void addScan(PartitionedScan scan) {
    for (ColumnSource output : ColumnSource.listOutputs(scan.node())) {
      int column = scan.node().getOperator().getScan().getColumns(output.column());
      String name = scan.getTable().getColumns(column).getName().toLowerCase(Locale.ROOT);
      columnOrigins.put(output, Set.of(scan.isPartitionColumn(column) ? PARTITION : name));
    }
  }

  private void addConsumer(LogicalNode node) {
    boolean readsTable =
        node.getInputs().stream()
            .anyMatch(input -> !findOrigins(ColumnSource.listOutputs(input)).isEmpty());
    PlanNode operator = node.getOperator();
    boolean countsRows = readsTable && !operator.hasProject() && !operator.hasExpand();
    for (ColumnSource output : ColumnSource.listOutputs(node)) {
      List<ColumnSource> operands = output.listOperands();
      columnOrigins.put(
          output, operands.isEmpty() && countsRows ? Set.of(ROWS) : findOrigins(operands));
    }
    List<Expression> conjuncts =
        operator.hasJoin() ? Joins.listConjuncts(node) : Nodes.listConjuncts(operator.getProject());
    Set<String> origins =
        findOrigins(
            Expressions.findColumns(conjuncts).stream()
                .mapToObj(column -> ColumnSource.findInput(node, column))
                .toList());
    origins.remove(PARTITION);
    if (readsTable
        && (operator.hasSort()
            || operator.hasTopRank()
            || operator.hasUnnest()
            || !conjuncts.stream().allMatch(Expressions::isDeterministic))) {
      origins.add(ROWS);
    }
    node.getInputs().forEach(input -> origins.addAll(getFilterOrigins(input)));
    filterOrigins.put(node, origins);
  }

  private Set<String> findOrigins(List<ColumnSource> columns) {
    Set<String> origins = new HashSet<>();
    columns.forEach(column -> origins.addAll(columnOrigins.getOrDefault(column, Set.of())));
    return origins;
  }

  /** Returns whether a written value is computed from {@code column}. */
  boolean isWritten(ColumnSource column) {
    return writtenColumns.contains(column);
  }

  boolean hasOrigin(ColumnSource column) {
    return !findOrigins(List.of(column)).isEmpty();
  }

  /** Returns whether {@code column} depends on more of the table than its partition values. */
  boolean hasRowOrigin(ColumnSource column) {
    return !Set.of(PARTITION).containsAll(findOrigins(List.of(column)));
  }

  /** Returns the origins by which {@code node} or a node below it filters the table's rows. */
  Set<String> getFilterOrigins(LogicalNode node) {
    return filterOrigins.getOrDefault(node, Set.of());
  }
}
