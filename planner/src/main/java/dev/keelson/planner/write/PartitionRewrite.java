package dev.keelson.planner.write;

import com.google.common.collect.Lists;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A path from a scan to an overwrite of the same table, which may write rows back to their own
 * partitions. If it does so for any selected row, the job must write every selected partition.
 *
 * @param conditions the conjuncts that select the partitions
 * @param identityConditions the conjuncts under which a row keeps its partition values
 * @param uncertainRows if only the written rows can show whether the path is a copy to other
 *     partitions, a node that has rows only if the path has
 */
record PartitionRewrite(
    PartitionedScan scan,
    List<PartitionSelection.PartitionJoin> joins,
    List<Expression> conditions,
    List<Expression> identityConditions,
    Optional<LogicalNode> uncertainRows) {
  private static final int MAX_ALTERNATIVE_COUNT = 4096;

  /**
   * Returns the rewrite, or nothing if {@code selection} cannot empty a partition.
   *
   * @param rows the last node of {@code selection}
   * @param columns the output columns of {@code rows} that become the partition values
   */
  static Optional<PartitionRewrite> findRewrite(
      PartitionSelection selection, LogicalNode rows, List<Integer> columns) {
    PartitionedScan scan = selection.scan();
    List<Expression> conditions = new ArrayList<>(selection.conditions());
    List<Expression> identityConditions = new ArrayList<>();
    boolean removesRows = selection.isFiltered();
    boolean isUncertain = false;
    for (int index = 0; index < columns.size(); index++) {
      Expression value = selection.values().get(columns.get(index));
      int scanColumn = scan.partitionColumns().get(index);
      Expression column =
          scanColumn == PartitionedScan.UNDECLARED
              ? scan.createUnknownValue(value.getType())
              : scan.getTableColumn(scanColumn);
      List<Expression> alternatives = listAlternatives(value, scan);
      BitSet operands = Expressions.findColumns(value).get(0, scan.getTable().getColumnsCount());
      // A computed value can move all rows out of a partition.
      removesRows |= !value.equals(column) && (!operands.isEmpty() || isUnknown(value, scan));
      boolean readsPairedRow = scan.hasUnknownValue(value) && scan.readsJoinedColumn(alternatives);
      isUncertain |=
          !alternatives.contains(column)
              && (readsPairedRow
                  || alternatives.stream().anyMatch(alternative -> isUnknown(alternative, scan)));
      conditions.addAll(listValueConditions(selection, value, column));
      List<Expression> terms =
          alternatives.stream()
              .filter(
                  alternative -> !scan.isForeign(alternative) || !scan.hasPlaceholder(alternative))
              .map(alternative -> createEquality(column, alternative, scan))
              .toList();
      if (terms.isEmpty()) {
        return Optional.empty();
      }
      if (!terms.contains(Expressions.TRUE)) {
        // A literal or a parameter rewrites only the partition that it names.
        boolean readsRow =
            readsPairedRow
                || Expressions.findColumns(alternatives).stream().anyMatch(scan::isTableColumn)
                || scan.readsDataColumn(List.of(value));
        (readsRow ? identityConditions : conditions).add(Expressions.combineDisjuncts(terms));
      }
    }
    conditions.removeIf(Expressions.TRUE::equals);
    boolean needsJoins =
        selection.joins().stream().anyMatch(PartitionSelection.PartitionJoin::selectsPartitions)
            || scan.readsJoinedColumn(Nodes.concatenate(conditions, identityConditions));
    return removesRows
        ? Optional.of(
            new PartitionRewrite(
                scan,
                needsJoins ? selection.joins() : List.of(),
                conditions,
                identityConditions,
                isUncertain ? Optional.of(selection.branch().orElse(rows)) : Optional.empty()))
        : Optional.empty();
  }

  private static boolean isUnknown(Expression value, PartitionedScan scan) {
    return (scan.hasPlaceholder(value) && !scan.isForeign(value))
        || !Expressions.isDeterministic(value);
  }

  /**
   * Returns conjuncts that hold for {@code column} in a written row in which it equals {@code
   * value}.
   */
  private static List<Expression> listValueConditions(
      PartitionSelection selection, Expression value, Expression column) {
    PartitionedScan scan = selection.scan();
    List<Expression> arguments = Expressions.getArguments(value);
    if (arguments.size() == 3
        && scan.hasUnknownValue(arguments.get(1))
        && value.equals(scan.restrictValue(arguments.get(1), arguments.getFirst()))) {
      return List.of(
          PartitionSelection.weakenCondition(
              arguments.getFirst(),
              index -> scan.isPartitionColumn(index) && index == column.getColumnIndex()));
    }
    if (scan.hasPlaceholder(value)
        || scan.isPartitionLevel(List.of(value))
        || !Expressions.isDeterministic(value)
        || !value.getType().equals(column.getType())) {
      return List.of();
    }
    return selection.filters().stream()
        .map(
            filter ->
                PartitionSelection.weakenCondition(
                    replaceTerm(filter, value, column), scan::isPartitionColumn))
        .filter(condition -> !selection.conditions().contains(condition))
        .toList();
  }

  private static Expression replaceTerm(
      Expression expression, Expression term, Expression replacement) {
    return expression.equals(term)
        ? replacement
        : Expressions.mapArguments(
            expression, argument -> replaceTerm(argument, term, replacement));
  }

  /** Returns expressions without branches, one of which equals {@code value} in each row. */
  private static List<Expression> listAlternatives(Expression value, PartitionedScan scan) {
    List<Expression> arguments = Expressions.getArguments(value);
    BuiltInScalar function = BuiltInScalar.getFunction(value.getCall());
    if (function == BuiltInScalar.CASE || function == BuiltInScalar.COALESCE) {
      return IntStream.range(0, arguments.size())
          .filter(
              index ->
                  function != BuiltInScalar.CASE || index % 2 == 1 || index == arguments.size() - 1)
          .mapToObj(index -> listAlternatives(arguments.get(index), scan))
          .flatMap(List::stream)
          .distinct()
          .toList();
    }
    List<List<Expression>> factors =
        arguments.stream().map(argument -> listAlternatives(argument, scan)).toList();
    if (factors.stream().mapToDouble(List::size).reduce(1, (left, right) -> left * right)
        > MAX_ALTERNATIVE_COUNT) {
      return List.of(scan.createUnknownValue(value.getType()));
    }
    return arguments.isEmpty()
        ? List.of(value)
        : Lists.cartesianProduct(factors).stream()
            .map(
                operands ->
                    value.toBuilder()
                        .setCall(
                            value.getCall().toBuilder().clearArguments().addAllArguments(operands))
                        .build())
            .toList();
  }

  /** Returns a condition that is true wherever {@code column} may equal {@code value}. */
  private static Expression createEquality(
      Expression column, Expression value, PartitionedScan scan) {
    List<Expression> parts =
        Expressions.splitOperands(
            value,
            Expressions.isCall(value, BuiltInScalar.CONCAT)
                ? BuiltInScalar.CONCAT
                : BuiltInScalar.CONCATENATE);
    if (!scan.hasPlaceholder(column)
        && parts.contains(column)
        && parts.stream().anyMatch(part -> !part.getLiteral().getBytesValue().isEmpty())) {
      // The value is longer than the column, whatever its other parts are.
      return Expressions.createCall(BuiltInScalar.IS_NULL, Expressions.BOOLEAN, column);
    }
    if (value.equals(column)
        || scan.hasPlaceholder(column)
        || scan.hasPlaceholder(value)
        || !value.getType().equals(column.getType())
        || !Expressions.isDeterministic(value)) {
      return Expressions.TRUE;
    }
    if (Expressions.isNull(value)) {
      return Expressions.createCall(BuiltInScalar.IS_NULL, Expressions.BOOLEAN, column);
    }
    return value.hasLiteral()
        ? Expressions.createCall(BuiltInScalar.EQUAL, Expressions.BOOLEAN, column, value)
        : Joins.createNullSafeEquality(column, Predicates.replaceFailureByNull(value));
  }

  /**
   * Returns the conditions with which the commit finds the partitions in the table's metadata, or
   * nothing if only the job can evaluate them.
   */
  Optional<List<Expression>> findCommitConditions() {
    List<Expression> comparisons =
        conditions.stream().filter(this::isComparisonWithLiterals).toList();
    boolean isExact =
        joins.isEmpty()
            && identityConditions.isEmpty()
            && uncertainRows.isEmpty()
            && comparisons.equals(conditions);
    return isExact || scan.partitionColumns().contains(PartitionedScan.UNDECLARED)
        ? Optional.of(comparisons)
        : Optional.empty();
  }

  private boolean isComparisonWithLiterals(Expression condition) {
    List<Expression> arguments = Expressions.getArguments(condition);
    return switch (BuiltInScalar.getFunction(condition.getCall())) {
      case AND, OR -> arguments.stream().allMatch(this::isComparisonWithLiterals);
      case IS_NULL,
          IS_NOT_NULL,
          IN,
          EQUAL,
          NOT_EQUAL,
          LESS,
          LESS_OR_EQUAL,
          GREATER,
          GREATER_OR_EQUAL ->
          arguments.getFirst().hasColumnIndex()
              && scan.isPartitionColumn(arguments.getFirst().getColumnIndex())
              && arguments.stream()
                  .skip(1)
                  .allMatch(argument -> argument.hasLiteral() && !Expressions.isNull(argument));
      default -> false;
    };
  }

  /**
   * Returns a node that emits the values of the partitions that the job must write.
   *
   * @param writtenPartitions emits the values of the partitions that the job writes
   * @param copyScan returns a new scan of the same table version
   */
  LogicalNode createPartitionNode(
      LogicalNode writtenPartitions, UnaryOperator<LogicalNode> copyScan) {
    LogicalNode partitions = selectRows(List.of(), copyScan).selectColumns(scan.partitionColumns());
    LogicalNode required =
        identityConditions.isEmpty() ? partitions : selectIfAnyRowStays(partitions, copyScan);
    if (uncertainRows.isEmpty()) {
      return required;
    }
    // The path is a copy if it has rows, and the job writes none of its selected partitions.
    LogicalNode copyMarker =
        Joins.createJoin(
            JoinNode.Type.ANTI,
            createMarker(uncertainRows.get()),
            createMarker(Joins.filterByRows(JoinNode.Type.SEMI, required, writtenPartitions)),
            List.of());
    // Without a joined row, the absence of a row that keeps its partition proves nothing.
    return Joins.createJoin(
        JoinNode.Type.ANTI,
        scan.readsJoinedColumn(identityConditions) ? partitions : required,
        copyMarker,
        List.of());
  }

  /** Returns a node that has one row if {@code rows} has any. */
  private static LogicalNode createMarker(LogicalNode rows) {
    return Nodes.createDistinct(rows.addProject(List.of(Expressions.TRUE)));
  }

  /** Returns {@code partitions} if a selected row keeps its partition values. */
  private LogicalNode selectIfAnyRowStays(
      LogicalNode partitions, UnaryOperator<LogicalNode> copyScan) {
    LogicalNode keptPartitions =
        Nodes.createDistinct(
            selectRows(identityConditions, copyScan).selectColumns(scan.partitionColumns()));
    // Even a shift maps NULL to NULL, so such a partition implies nothing for the others.
    List<Expression> nullTests =
        keptPartitions.getColumns().stream()
            .map(
                column ->
                    Expressions.createCall(BuiltInScalar.IS_NOT_NULL, Expressions.BOOLEAN, column))
            .toList();
    return Nodes.createUnion(
        List.of(
            keptPartitions,
            Joins.createJoin(
                JoinNode.Type.SEMI, partitions, keptPartitions.addFilter(nullTests), List.of())));
  }

  /** Returns the selected rows that satisfy {@code rowConditions}, with the selection's columns. */
  private LogicalNode selectRows(
      List<Expression> rowConditions, UnaryOperator<LogicalNode> copyScan) {
    List<Expression> pending = Nodes.concatenate(conditions, rowConditions);
    // The query's filters on rows may have removed the values for which a condition fails.
    pending.replaceAll(
        condition ->
            Predicates.isInfallible(condition) ? condition : Predicates.tolerateFailure(condition));
    List<Integer> tableColumns = Nodes.listRange(0, scan.getTable().getColumnsCount());
    // A separate scan lets the query's own scan keep its pushed filters.
    LogicalNode rows = copyScan.apply(scan.node());
    rows.replaceWith(
        LogicalNode.create(
            PlanNode.newBuilder()
                .setScan(
                    ScanNode.newBuilder().setTable(scan.getTable()).addAllColumns(tableColumns)),
            Lists.transform(scan.getTable().getColumnsList(), FieldDescriptor::getType)));
    rows = applyConditions(rows, pending);

    BitSet usedColumns = findUsedColumns(pending, 0);
    scan.partitionColumns().forEach(usedColumns::set);
    rows = selectDistinctValues(rows, usedColumns, scan.getColumnCount());
    for (int index = 0; index < joins.size(); index++) {
      PartitionSelection.PartitionJoin join = joins.get(index);
      int start = rows.getColumnCount();
      int end = start + join.other().getColumnCount();
      if (join.selectsPartitions()
          || !findUsedColumns(pending, index + 1).get(start, end).isEmpty()) {
        BitSet joinedColumns = findUsedColumns(pending, index).get(start, end);
        LogicalNode other =
            new RowFilterRemoval(copyScan).removeFilters(join.other(), join.rowKeys());
        rows =
            Joins.createJoin(
                join.type(),
                rows,
                selectDistinctValues(other, joinedColumns, end - start),
                Expressions.splitConjuncts(join.condition()).stream()
                    .map(PartitionRewrite::guardOperands)
                    .toList());
      }
      List<Expression> padding = Collections.nCopies(end - rows.getColumnCount(), Expressions.TRUE);
      rows =
          applyConditions(rows.addProject(Nodes.concatenate(rows.getColumns(), padding)), pending);
    }
    return rows;
  }

  /**
   * Returns {@code columnCount} columns, of which {@code usedColumns} have the distinct values of
   * {@code rows}.
   */
  private static LogicalNode selectDistinctValues(
      LogicalNode rows, BitSet usedColumns, int columnCount) {
    List<Integer> keys = usedColumns.get(0, rows.getColumnCount()).stream().boxed().toList();
    return (keys.isEmpty() ? createMarker(rows) : Nodes.createDistinct(rows.selectColumns(keys)))
        .selectColumns(
            IntStream.range(0, columnCount)
                .mapToObj(column -> Math.max(0, keys.indexOf(column)))
                .toList());
  }

  /** The check joins values that the query has filtered out. An equality stays a hash key. */
  private static Expression guardOperands(Expression conjunct) {
    return Expressions.isCall(conjunct, BuiltInScalar.EQUAL)
            || Expressions.isCall(conjunct, BuiltInScalar.NOT)
            || Expressions.isCall(conjunct, BuiltInScalar.IS_DISTINCT_FROM)
        ? Expressions.mapArguments(conjunct, PartitionRewrite::guardOperands)
        : Predicates.replaceFailureByNull(conjunct);
  }

  /** Returns the columns that {@code pending} and the joins from {@code joinIndex} on read. */
  private BitSet findUsedColumns(List<Expression> pending, int joinIndex) {
    BitSet columns = Expressions.findColumns(pending);
    joins
        .subList(joinIndex, joins.size())
        .forEach(join -> columns.or(Expressions.findColumns(join.condition())));
    return columns;
  }

  /** Applies the elements of {@code pending} whose columns {@code rows} has, and removes them. */
  private static LogicalNode applyConditions(LogicalNode rows, List<Expression> pending) {
    List<Expression> applicable =
        pending.stream()
            .filter(
                condition -> Expressions.findColumns(condition).length() <= rows.getColumnCount())
            .toList();
    pending.removeAll(applicable);
    return rows.addFilter(applicable);
  }
}
