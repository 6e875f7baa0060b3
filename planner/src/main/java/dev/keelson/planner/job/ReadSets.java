package dev.keelson.planner.job;

import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import com.google.common.primitives.Ints;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds what a batch job reads from each table that it writes, so that its commit can detect
 * conflicts.
 */
final class ReadSets {
  private final List<LogicalNode> nodes;
  private final LogicalPlan.Consumers consumers;
  private final Map<LogicalNode, TableSource> scanSources;

  /** The rows of a scan at {@code node}, where {@code columns} hold its partition values. */
  private record Lineage(LogicalNode node, Set<Integer> columns, boolean isFiltered) {}

  ReadSets(LogicalPlan plan, Map<LogicalNode, TableSource> scanSources) {
    nodes = plan.listNodes();
    consumers = plan.findConsumers();
    this.scanSources = scanSources;
  }

  /** Returns {@code definition} with the job's scans of {@code table}, if it has any. */
  SinkDefinition addReadSet(SinkDefinition definition, TableSink table) {
    SinkDefinition.Builder result = definition.toBuilder();
    for (LogicalNode node : nodes) {
      Optional.ofNullable(scanSources.get(node))
          .flatMap(table::trackScan)
          .ifPresent(
              scan ->
                  result
                      .getReadSetBuilder()
                      .addScans(
                          scan.toBuilder()
                              .addAllColumns(
                                  node.getOperator().getScan().getTable().getColumnsList())
                              .addAllConditions(listPartitionConditions(node, definition))
                              .setIsFilteredCopy(isFilteredCopy(node, definition))));
    }
    return result.build();
  }

  /**
   * Conflicts are detected by partition, so the other conditions would only enlarge the master log.
   */
  private List<Expression> listPartitionConditions(LogicalNode scanNode, SinkDefinition sink) {
    ScanNode scan = scanNode.getOperator().getScan();
    return SplitListing.listConditions(scanNode, consumers).stream()
        .filter(
            condition ->
                Expressions.findColumns(condition).stream()
                    .anyMatch(column -> isPartitionColumn(scan, column, sink)))
        .toList();
  }

  private static boolean isPartitionColumn(ScanNode scan, int column, SinkDefinition sink) {
    return TableColumns.findName(
            sink.getTable().getPartitionColumnsList(), scan.getTable().getColumns(column).getName())
        .isPresent();
  }

  private boolean isFilteredCopy(LogicalNode scanNode, SinkDefinition sink) {
    ScanNode scan = scanNode.getOperator().getScan();
    List<String> partitionNames = sink.getTable().getPartitionColumnsList();
    List<Integer> sinkColumns =
        Ints.asList(TableColumns.findIndexes(sink.getTable(), partitionNames));
    Set<Integer> scanColumns =
        findIndexes(scan.getColumnsList(), column -> isPartitionColumn(scan, column, sink));
    return !sinkColumns.isEmpty()
        && Iterables.any(
            Traverser.forGraph(this::listSuccessors)
                .breadthFirst(new Lineage(scanNode, scanColumns, false)),
            rows ->
                rows.isFiltered
                    && rows.columns.containsAll(sinkColumns)
                    && rows.node.getOperator().getSink().getSink().equals(sink));
  }

  private List<Lineage> listSuccessors(Lineage rows) {
    return consumers.getEdges(rows.node).stream()
        .map(edge -> followEdge(rows, edge))
        .filter(next -> !next.columns.isEmpty())
        .toList();
  }

  private static Lineage followEdge(Lineage rows, LogicalPlan.Edge edge) {
    LogicalNode node = edge.consumer();
    return switch (node.getKind()) {
      case SINK, UNION, WINDOW -> new Lineage(node, rows.columns, rows.isFiltered);
      case TOP_RANK, SORT -> new Lineage(node, rows.columns, true);
      case AGGREGATE ->
          new Lineage(
              node,
              findIndexes(
                  node.getOperator().getAggregate().getKeyColumnsList(), rows.columns::contains),
              rows.isFiltered);
      case PROJECT -> {
        ProjectNode project = node.getOperator().getProject();
        yield new Lineage(
            node,
            findIndexes(
                project.getProjectionsList(),
                value -> value.hasColumnIndex() && rows.columns.contains(value.getColumnIndex())),
            rows.isFiltered
                || !Expressions.findColumns(Nodes.listConjuncts(project)).stream()
                    .allMatch(rows.columns::contains));
      }
      case JOIN -> followJoin(rows, edge);
      default -> new Lineage(node, Set.of(), false);
    };
  }

  private static Lineage followJoin(Lineage rows, LogicalPlan.Edge edge) {
    LogicalNode node = edge.consumer();
    JoinNode join = node.getOperator().getJoin();
    int offset = edge.inputIndex() * node.getInput(0).getColumnCount();
    Predicate<Integer> isPartitionColumn = column -> rows.columns.contains(column - offset);
    boolean dropsRows =
        join.getType() == JoinNode.Type.ANTI
            || !Joins.emitsUnmatchedRows(join.getType(), edge.inputIndex());
    // As in `day IN (SELECT day FROM updates)`, such a join selects the partitions to rewrite.
    boolean selectsPartitions =
        dropsRows
            && join.getType() != JoinNode.Type.ANTI
            && Expressions.findColumns(Joins.listConjuncts(node)).stream()
                .anyMatch(isPartitionColumn::test);
    return new Lineage(
        node,
        selectsPartitions ? Set.of() : findIndexes(join.getOutputColumnsList(), isPartitionColumn),
        rows.isFiltered || dropsRows);
  }

  private static <T> Set<Integer> findIndexes(List<T> elements, Predicate<T> predicate) {
    return IntStream.range(0, elements.size())
        .filter(index -> predicate.test(elements.get(index)))
        .boxed()
        .collect(Collectors.toSet());
  }
}
