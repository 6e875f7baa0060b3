package dev.keelson.planner.job;

import com.google.common.collect.Lists;
import com.google.common.graph.Traverser;
import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.function.BuiltInScalar;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the partitions whose rows a job reads by {@code scanNode}, filters, and may write back to
 * the same partitions of {@code sink}. An overwrite that leaves one of them without rows is
 * refused, so a case that cannot be decided counts as such a copy.
 */
record FilteredCopies(LogicalPlan.Consumers consumers, SinkDefinition sink, LogicalNode scanNode) {
  /** The rows of the scan at {@code node}, where {@code columns} may hold its partition values. */
  private record Lineage(
      LogicalNode node,
      Set<Integer> columns,
      Map<Integer, Expression> literalsByColumn,
      boolean isFiltered) {}

  /** Returns, for each path to the sink, the conjuncts that the copied partitions satisfy. */
  Set<List<Expression>> listPartitionConditions() {
    Set<List<Expression>> copies = new LinkedHashSet<>();
    if (sink.getTable().getPartitionColumnsCount() == 0) {
      return copies;
    }
    ScanNode scan = scanNode.getOperator().getScan();
    Set<Integer> scanColumns =
        findIndexes(
            scan.getColumnsList(), column -> ReadSets.isPartitionColumn(scan, column, sink));
    for (Lineage rows :
        Traverser.forGraph(this::listSuccessors)
            .breadthFirst(new Lineage(scanNode, scanColumns, Map.of(), false))) {
      if (rows.isFiltered && rows.node.getOperator().getSink().getSink().equals(sink)) {
        findConditions(rows).ifPresent(copies::add);
      }
    }
    return copies;
  }

  /** Rows with a literal partition value return to their partition only if it has that value. */
  private Optional<List<Expression>> findConditions(Lineage rows) {
    List<String> scanNames =
        Lists.transform(
            scanNode.getOperator().getScan().getTable().getColumnsList(), FieldDescriptor::getName);
    List<Expression> conditions = new ArrayList<>();
    for (int column :
        TableColumns.findIndexes(sink.getTable(), sink.getTable().getPartitionColumnsList())) {
      Expression literal = rows.literalsByColumn.get(column);
      if (literal != null) {
        TableColumns.findName(scanNames, sink.getTable().getColumns(column).getName())
            .ifPresent(index -> conditions.add(createEquality(index, literal)));
      } else if (!rows.columns.contains(column)) {
        return Optional.empty();
      }
    }
    return Optional.of(conditions);
  }

  private static Expression createEquality(int columnIndex, Expression literal) {
    Expression column = Expressions.createColumn(columnIndex, literal.getType());
    return Expressions.isNull(literal)
        ? Expressions.createCall(BuiltInScalar.IS_NULL, Expressions.BOOLEAN, column)
        : Expressions.createCall(BuiltInScalar.EQUAL, Expressions.BOOLEAN, column, literal);
  }

  private List<Lineage> listSuccessors(Lineage rows) {
    return consumers.getEdges(rows.node).stream()
        .filter(edge -> !isExistenceTest(edge))
        .map(edge -> followEdge(rows, edge))
        .flatMap(Optional::stream)
        .toList();
  }

  private static boolean isExistenceTest(LogicalPlan.Edge edge) {
    JoinNode.Type type = edge.consumer().getOperator().getJoin().getType();
    return edge.inputIndex() == 1 && (type == JoinNode.Type.SEMI || type == JoinNode.Type.ANTI);
  }

  private static Optional<Lineage> followEdge(Lineage rows, LogicalPlan.Edge edge) {
    LogicalNode node = edge.consumer();
    return switch (node.getKind()) {
      case SINK, UNION, WINDOW ->
          Optional.of(new Lineage(node, rows.columns, rows.literalsByColumn, rows.isFiltered));
      case TOP_RANK, SORT ->
          Optional.of(new Lineage(node, rows.columns, rows.literalsByColumn, true));
      // An aggregate without keys, such as the latest day, is a parameter and not a copy of rows.
      case AGGREGATE ->
          node.getOperator().getAggregate().getKeyColumnsCount() == 0
              ? Optional.empty()
              : Optional.of(followAggregate(rows, node));
      case PROJECT -> {
        ProjectNode project = node.getOperator().getProject();
        // Only a condition on the partition values selects partitions instead of rows.
        boolean filtersRows =
            Nodes.listConjuncts(project).stream()
                .map(Expressions::findColumns)
                .anyMatch(
                    columns ->
                        columns.isEmpty() || !columns.stream().allMatch(rows.columns::contains));
        yield Optional.of(projectLineage(rows, node, project.getProjectionsList(), filtersRows));
      }
      case JOIN -> followJoin(rows, edge);
      // Any column of another operator may hold a partition value, and it may drop rows.
      default ->
          Optional.of(
              new Lineage(
                  node,
                  rows.columns.isEmpty()
                      ? Set.of()
                      : Set.copyOf(Nodes.listRange(0, node.getColumnCount())),
                  Map.of(),
                  true));
    };
  }

  private static Lineage followAggregate(Lineage rows, LogicalNode node) {
    AggregateNode aggregate = node.getOperator().getAggregate();
    Lineage keys =
        projectLineage(
            rows,
            node,
            Lists.transform(aggregate.getKeyColumnsList(), rows.node::getColumn),
            false);
    // A call such as MIN(day) selects one of the partitions of a group, and drops the others.
    Set<Integer> calls =
        findIndexes(
            aggregate.getCallsList(),
            call -> !Collections.disjoint(call.getArgumentColumnsList(), rows.columns));
    Set<Integer> columns = new HashSet<>(keys.columns);
    calls.forEach(index -> columns.add(aggregate.getKeyColumnsCount() + index));
    return new Lineage(node, columns, keys.literalsByColumn, rows.isFiltered || !calls.isEmpty());
  }

  private static Optional<Lineage> followJoin(Lineage rows, LogicalPlan.Edge edge) {
    LogicalNode node = edge.consumer();
    JoinNode join = node.getOperator().getJoin();
    int offset = edge.inputIndex() * node.getInput(0).getColumnCount();
    List<Expression> conjuncts = Joins.listConjuncts(node);
    boolean isAnti = join.getType() == JoinNode.Type.ANTI;
    boolean dropsUnmatchedRows = !Joins.emitsUnmatchedRows(join.getType(), edge.inputIndex());
    BitSet comparedColumns =
        Expressions.findColumns(conjuncts).get(offset, offset + rows.node.getColumnCount());
    // As in `day IN (SELECT day FROM updates)`, such a join selects the partitions to rewrite.
    // EmptiedPartitionCheck verifies those while the job runs.
    if (dropsUnmatchedRows
        && !comparedColumns.isEmpty()
        && comparedColumns.stream().allMatch(rows.columns::contains)) {
      return Optional.empty();
    }
    Set<Integer> columns =
        rows.columns.stream()
            .map(column -> column + offset)
            .collect(Collectors.toCollection(HashSet::new));
    for (int index = 0; index < join.getProbeKeyColumnsCount(); index++) {
      // The optimizer may output either of two equal keys.
      List<Integer> keys =
          List.of(
              join.getProbeKeyColumns(index),
              node.getInput(0).getColumnCount() + join.getBuildKeyColumns(index));
      if (join.getType() == JoinNode.Type.INNER && !Collections.disjoint(keys, columns)) {
        columns.addAll(keys);
      }
    }
    Map<Integer, Expression> literals = new HashMap<>();
    for (int index = 0; index < join.getOutputColumnsCount(); index++) {
      Expression literal = rows.literalsByColumn.get(join.getOutputColumns(index) - offset);
      if (literal != null) {
        literals.put(index, literal);
      }
    }
    return Optional.of(
        new Lineage(
            node,
            findIndexes(join.getOutputColumnsList(), columns::contains),
            literals,
            rows.isFiltered || isAnti || dropsUnmatchedRows));
  }

  private static Lineage projectLineage(
      Lineage rows, LogicalNode node, List<Expression> values, boolean filtersRows) {
    Map<Integer, Expression> literals = new HashMap<>();
    for (int index = 0; index < values.size(); index++) {
      Expression value = values.get(index);
      Expression resolved =
          value.hasColumnIndex()
              ? rows.literalsByColumn.getOrDefault(value.getColumnIndex(), value)
              : value;
      if (resolved.hasLiteral()) {
        literals.put(index, resolved);
      }
    }
    return new Lineage(
        node,
        findIndexes(values, value -> mayEqualColumn(value, rows.columns)),
        literals,
        rows.isFiltered || filtersRows);
  }

  static boolean mayEqualColumn(Expression value, Set<Integer> columns) {
    if (value.hasColumnIndex()) {
      return columns.contains(value.getColumnIndex());
    }
    if (Expressions.getTypeKind(value.getType()) == TypeKind.BOOLEAN) {
      return false;
    }
    int offsetSign = getOffsetSign(value);
    // Offsets with opposite signs may cancel, as in `day + 1 - 1`.
    if (offsetSign != 0 && containsOffset(value, -offsetSign)) {
      return Expressions.findColumns(value).stream().anyMatch(columns::contains);
    }
    return !isShift(value)
        && Expressions.getArguments(value).stream()
            .anyMatch(argument -> mayEqualColumn(argument, columns));
  }

  /** With a constant offset other than zero, a query writes rows to other partitions. */
  private static boolean isShift(Expression value) {
    List<Expression> arguments = Expressions.getArguments(value);
    if (Expressions.isCall(value, BuiltInScalar.CONCAT)
        || Expressions.isCall(value, BuiltInScalar.CONCATENATE)) {
      return arguments.stream()
          .map(Expression::getLiteral)
          .anyMatch(literal -> literal.hasLongValue() || !literal.getBytesValue().isEmpty());
    }
    return getOffsetSign(value) != 0;
  }

  /** Returns whether {@code value} or a nested call adds a constant with the sign {@code sign}. */
  private static boolean containsOffset(Expression value, int sign) {
    return getOffsetSign(value) == sign
        || Expressions.getArguments(value).stream()
            .anyMatch(argument -> containsOffset(argument, sign));
  }

  /** Returns the sign of the constant that {@code value} adds to its operand, or 0 without one. */
  private static int getOffsetSign(Expression value) {
    List<Expression> arguments = Expressions.getArguments(value);
    return switch (BuiltInScalar.getFunction(value.getCall())) {
      case ADD -> getLiteralSign(arguments.get(arguments.getFirst().hasLiteral() ? 0 : 1));
      case TIMESTAMPADD, DATE_ADD, ADD_MONTHS -> getLiteralSign(arguments.get(1));
      case SUBTRACT, DATE_SUB -> -getLiteralSign(arguments.get(1));
      default -> 0;
    };
  }

  /** Returns 0 if {@code value} is not a literal. */
  private static int getLiteralSign(Expression value) {
    Literal literal = value.getLiteral();
    return literal.getBytesValue().isEmpty()
        ? Long.signum(literal.getLongValue())
        : new BigInteger(literal.getBytesValue().toByteArray()).signum();
  }

  private static <T> Set<Integer> findIndexes(List<T> elements, Predicate<T> predicate) {
    return IntStream.range(0, elements.size())
        .filter(index -> predicate.test(elements.get(index)))
        .boxed()
        .collect(Collectors.toSet());
  }
}
