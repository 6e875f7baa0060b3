package dev.keelson.planner.job;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * The partitions of {@code scan} that one path through a plan selects, regardless of the path's
 * filters on rows.
 *
 * <p>The expressions of a selection read, in this order, the columns of the scanned table, a
 * placeholder for a foreign value, a placeholder for an unknown value, and the columns of {@code
 * joins}. A foreign value does not depend on the scanned row. An unknown value may.
 *
 * @param conditions the path's conjuncts that depend only on the partition
 * @param joins the path's joins whose condition depends only on the partition
 * @param values the output columns of the path's last node
 * @param isFiltered whether the path may also drop rows of a selected partition
 * @param isSummary whether the path aggregates whole partitions
 */
record PartitionSelection(
    PartitionedScan scan,
    List<Expression> conditions,
    List<PartitionJoin> joins,
    List<Expression> values,
    boolean isFiltered,
    boolean isSummary) {
  /** The size of a substituted expression can be exponential in the length of the path. */
  private static final int MAX_VALUE_BYTE_COUNT = 16_384;

  /** A join of the partitions with the rows of {@code other}. */
  record PartitionJoin(JoinNode.Type type, LogicalNode other, Expression condition) {}

  static PartitionSelection selectAllPartitions(PartitionedScan scan) {
    return new PartitionSelection(scan, List.of(), List.of(), scan.listOutputs(), false, false);
  }

  /** Returns a selection that contains all of {@code selections}, which have the same scan. */
  static PartitionSelection mergeSelections(List<PartitionSelection> selections) {
    PartitionSelection first = selections.getFirst();
    PartitionedScan scan = first.scan;
    boolean hasEqualJoins = selections.stream().allMatch(other -> other.joins.equals(first.joins));
    List<PartitionSelection> parts =
        hasEqualJoins
            ? selections
            : selections.stream().map(PartitionSelection::removeJoins).toList();
    List<Expression> values = new ArrayList<>();
    for (int column : Nodes.listRange(0, first.values.size())) {
      List<Expression> alternatives =
          parts.stream().map(part -> part.values.get(column)).distinct().toList();
      values.add(
          alternatives.size() == 1 ? alternatives.getFirst() : scan.createChoice(alternatives));
    }
    return new PartitionSelection(
        scan,
        List.of(
            Expressions.combineDisjuncts(
                parts.stream()
                    .map(part -> Expressions.combineConjuncts(part.conditions))
                    .distinct()
                    .toList())),
        parts.getFirst().joins,
        values,
        parts.stream().anyMatch(PartitionSelection::isFiltered),
        parts.stream().allMatch(PartitionSelection::isSummary));
  }

  /** Returns a selection that contains this one, and in which the joins are filters on rows. */
  private PartitionSelection removeJoins() {
    return new PartitionSelection(
        scan,
        conditions.stream()
            .map(condition -> weakenCondition(condition, scan::isTableColumn))
            .toList(),
        List.of(),
        values.stream().map(this::replaceJoinedColumns).toList(),
        isFiltered,
        isSummary);
  }

  private Expression replaceJoinedColumns(Expression value) {
    return value.hasColumnIndex() && value.getColumnIndex() >= scan.getColumnCount()
        ? scan.createUnknownValue(value.getType())
        : Expressions.mapArguments(value, this::replaceJoinedColumns);
  }

  /** Returns the selections at {@code node}, whose input {@code inputIndex} ends this path. */
  List<PartitionSelection> followEdge(LogicalNode node, int inputIndex) {
    PlanNode operator = node.getOperator();
    return switch (node.getKind()) {
      case UNION -> List.of(this);
      case TOP_RANK, SORT -> List.of(replaceValues(node, values, true));
      case PROJECT -> List.of(followProject(operator.getProject()));
      case EXPAND ->
          operator.getExpand().getProjectionsList().stream().map(this::followProject).toList();
      case UNNEST ->
          List.of(
              replaceValues(node, listUnnestedValues(node), !operator.getUnnest().getIsOuter()));
      case WINDOW -> {
        List<Expression> outputs = new ArrayList<>(values);
        operator
            .getWindow()
            .getCallsList()
            .forEach(call -> outputs.add(getCallValue(call.getFunction())));
        yield List.of(replaceValues(node, outputs, false));
      }
      case AGGREGATE -> List.of(followAggregate(operator.getAggregate()));
      case JOIN -> followJoin(node, inputIndex).stream().toList();
      default -> List.of(replaceValues(node, List.of(), true));
    };
  }

  /** The columns of {@code node} that follow {@code leadingValues} are unknown. */
  private PartitionSelection replaceValues(
      LogicalNode node, List<Expression> leadingValues, boolean filtersRows) {
    List<Expression> outputs = new ArrayList<>(leadingValues);

    for (TypeDescriptor type : node.getTypes().subList(outputs.size(), node.getColumnCount())) {
      outputs.add(scan.createUnknownValue(type));
    }
    return new PartitionSelection(
        scan, conditions, joins, outputs, isFiltered || filtersRows, isSummary);
  }

  /** Returns the outputs of the UNNEST {@code node}, without trailing unknown ones. */
  private List<Expression> listUnnestedValues(LogicalNode node) {
    List<Expression> outputs = new ArrayList<>(values);
    Expression array = outputs.removeLast();
    if (scan.isForeign(array)) {
      node.getTypes()
          .subList(outputs.size(), node.getColumnCount())
          .forEach(type -> outputs.add(scan.createForeignValue(type)));
    } else if (Expressions.isCall(array, BuiltInScalar.ARRAY)) {
      outputs.add(scan.createChoice(Expressions.getArguments(array)));
    }
    return outputs;
  }

  private PartitionSelection followProject(ProjectNode project) {
    Set<Expression> newConditions = new LinkedHashSet<>(conditions);
    boolean filtersRows = false;
    for (Expression conjunct : Nodes.listConjuncts(project)) {
      Expression condition = Expressions.substituteColumns(conjunct, values::get);
      newConditions.add(weakenCondition(condition, scan::isPartitionLevel));
      filtersRows |= !weakenCondition(condition, scan::isPartitionColumn).equals(condition);
    }
    newConditions.remove(Expressions.TRUE);
    return new PartitionSelection(
        scan,
        List.copyOf(newConditions),
        joins,
        project.getProjectionsList().stream().map(this::substituteValues).toList(),
        isFiltered || filtersRows,
        isSummary);
  }

  private Expression substituteValues(Expression projection) {
    Expression value = Expressions.substituteColumns(projection, values::get);
    if (projection.hasColumnIndex() || value.getSerializedSize() <= MAX_VALUE_BYTE_COUNT) {
      return value;
    }
    return scan.isForeign(value)
        ? scan.createForeignValue(value.getType())
        : scan.createUnknownValue(value.getType());
  }

  /** Returns a condition that {@code condition} implies, and that reads only accepted columns. */
  private static Expression weakenCondition(Expression condition, IntPredicate isAccepted) {
    BitSet columns = Expressions.findColumns(condition);
    if (!columns.isEmpty()
        && columns.stream().allMatch(isAccepted)
        && Expressions.isDeterministic(condition)) {
      return condition;
    }
    boolean isConjunction = Expressions.isCall(condition, BuiltInScalar.AND);
    if (!isConjunction && !Expressions.isCall(condition, BuiltInScalar.OR)) {
      return Expressions.TRUE;
    }
    List<Expression> terms = new ArrayList<>();
    Expressions.getArguments(condition)
        .forEach(term -> terms.add(weakenCondition(term, isAccepted)));
    boolean hasTrueTerm = terms.removeIf(Expressions.TRUE::equals);
    if (isConjunction) {
      return Expressions.combineConjuncts(terms);
    }
    return hasTrueTerm ? Expressions.TRUE : Expressions.combineDisjuncts(terms);
  }

  private PartitionSelection followAggregate(AggregateNode aggregate) {
    List<Expression> keys = aggregate.getKeyColumnsList().stream().map(values::get).toList();
    List<Expression> outputs = new ArrayList<>(keys);
    for (AggregateCall call : aggregate.getCallsList()) {
      // An aggregate without keys, such as the latest day, is a parameter and not a copy of rows.
      outputs.add(
          keys.isEmpty() ? scan.createForeignValue(call.getResultType()) : getCallValue(call));
    }
    return new PartitionSelection(
        scan, conditions, joins, outputs, isFiltered, isSummary || isPartitionLevel(keys));
  }

  /** A call such as MIN(day) may return the scanned row's own argument. */
  private Expression getCallValue(AggregateCall call) {
    List<Expression> arguments = call.getArgumentColumnsList().stream().map(values::get).toList();
    if (arguments.stream().allMatch(scan::isForeign)) {
      return scan.createForeignValue(call.getResultType());
    }
    BuiltInAggregate function = BuiltInAggregate.getFunction(call);
    Expression value =
        function == BuiltInAggregate.PERCENTILE_DISC ? arguments.getLast() : arguments.getFirst();
    if (value.getType().equals(call.getResultType()) && call.getClassName().isEmpty()) {
      return scan.createChoice(List.of(value));
    }
    Expression unknownValue = scan.createUnknownValue(call.getResultType());
    return function == BuiltInAggregate.ARRAY_AGG
            && Expressions.findColumns(value).stream().anyMatch(scan::isPartitionColumn)
        ? scan.createChoice(List.of(unknownValue))
        : unknownValue;
  }

  private boolean isPartitionLevel(List<Expression> expressions) {
    return Expressions.findColumns(expressions).stream().allMatch(scan::isPartitionLevel)
        && expressions.stream().allMatch(Expressions::isDeterministic);
  }

  private Optional<PartitionSelection> followJoin(LogicalNode node, int inputIndex) {
    JoinNode join = node.getOperator().getJoin();
    JoinNode.Type type = join.getType();
    if (suppliesOnlyKeys(node, inputIndex)) {
      return Optional.empty();
    }
    LogicalNode other = node.getInput(1 - inputIndex);
    int columnCount =
        scan.getColumnCount()
            + joins.stream().mapToInt(earlier -> earlier.other.getColumnCount()).sum();
    List<Expression> otherValues =
        other.getColumns().stream()
            .map(column -> Expressions.remapColumns(column, index -> index + columnCount))
            .toList();
    List<Expression> conjuncts = Joins.listConjuncts(node);
    Expression condition =
        Expressions.substituteColumns(
            Expressions.combineConjuncts(conjuncts), listInputValues(otherValues, inputIndex)::get);
    boolean dropsUnmatchedRows = !Joins.emitsUnmatchedRows(type, inputIndex);
    boolean selectsMatches = false;
    List<PartitionJoin> newJoins = new ArrayList<>(joins);
    List<Expression> newConditions = new ArrayList<>(conditions);
    if (isPartitionLevel(List.of(condition)) && matchesAllKeys(node, inputIndex)) {
      // The other input lacks an emptied partition only because of this path's own filter.
      selectsMatches = true;
      newJoins.add(new PartitionJoin(JoinNode.Type.LEFT, other, condition));
      Expressions.splitConjuncts(condition).stream()
          .filter(conjunct -> Expressions.isCall(conjunct, BuiltInScalar.EQUAL))
          .flatMap(conjunct -> Expressions.getArguments(conjunct).stream())
          .filter(key -> Expressions.findColumns(key).length() <= columnCount)
          .map(key -> Expressions.createCall(BuiltInScalar.IS_NOT_NULL, Expressions.BOOLEAN, key))
          .forEach(newConditions::add);
    } else if (isPartitionLevel(List.of(condition))) {
      boolean readsPartition = !Expressions.findColumns(condition).get(0, columnCount).isEmpty();
      selectsMatches = dropsUnmatchedRows && readsPartition;
      JoinNode.Type pairingType = selectsMatches ? JoinNode.Type.INNER : JoinNode.Type.LEFT;
      newJoins.add(
          new PartitionJoin(
              Joins.isFiltering(type) && readsPartition ? type : pairingType, other, condition));
    } else {
      Expression partitionCondition = weakenCondition(condition, scan::isPartitionLevel);
      if (dropsUnmatchedRows
          && !Expressions.findColumns(partitionCondition).get(0, columnCount).isEmpty()
          && hasOnlyPartitionKeys(condition)
          && !scan.isTableReadBy(other)) {
        newJoins.add(new PartitionJoin(JoinNode.Type.SEMI, other, partitionCondition));
      }
      otherValues = other.getTypes().stream().map(scan::createForeignValue).toList();
    }
    List<Expression> inputValues = listInputValues(otherValues, inputIndex);
    // A query may output either operand of an equality of columns.
    findEqualColumns(node, inputIndex)
        .forEach(
            (otherColumn, ownColumn) -> inputValues.set(otherColumn, inputValues.get(ownColumn)));
    return Optional.of(
        new PartitionSelection(
            scan,
            newConditions,
            newJoins,
            join.getOutputColumnsList().stream().map(inputValues::get).toList(),
            isFiltered || type == JoinNode.Type.ANTI || (dropsUnmatchedRows && !selectsMatches),
            isSummary));
  }

  /**
   * Returns whether the other input of an inner or semi join has each key of {@code inputIndex}.
   */
  private static boolean matchesAllKeys(LogicalNode node, int inputIndex) {
    JoinNode.Type type = node.getOperator().getJoin().getType();
    List<Expression> conjuncts = Joins.listConjuncts(node);
    Map<Integer, Integer> keys = findKeyColumns(node, inputIndex);
    return (type == JoinNode.Type.INNER || type == JoinNode.Type.SEMI)
        && !keys.isEmpty()
        && keys.size() == conjuncts.size()
        && keys.entrySet().stream()
            .allMatch(
                key ->
                    ColumnSource.findJoinInput(node, key.getKey())
                        .containsValues(ColumnSource.findJoinInput(node, key.getValue())));
  }

  /** A join with another key selects rows, so a partition without a match counts as emptied. */
  private boolean hasOnlyPartitionKeys(Expression condition) {
    return Expressions.splitConjuncts(condition).stream()
        .allMatch(conjunct -> isPartitionLevel(listEqualOperands(conjunct)));
  }

  /** Returns the operands of an equality, or an empty list for any other conjunct. */
  private static List<Expression> listEqualOperands(Expression conjunct) {
    boolean isNegated = Expressions.isCall(conjunct, BuiltInScalar.NOT);
    Expression comparison = isNegated ? Expressions.getArguments(conjunct).getFirst() : conjunct;
    return Expressions.isCall(
            comparison, isNegated ? BuiltInScalar.IS_DISTINCT_FROM : BuiltInScalar.EQUAL)
        ? Expressions.getArguments(comparison)
        : List.of();
  }

  private List<Expression> listInputValues(List<Expression> otherValues, int inputIndex) {
    return inputIndex == 0
        ? Nodes.concatenate(values, otherValues)
        : Nodes.concatenate(otherValues, values);
  }

  /**
   * Returns whether the join {@code node} emits the rows of its other input, for which this path is
   * only an existence test, a list of partitions or a parameter.
   */
  private boolean suppliesOnlyKeys(LogicalNode node, int inputIndex) {
    JoinNode join = node.getOperator().getJoin();
    if (Joins.isFiltering(join.getType())) {
      return inputIndex == 1;
    }
    if (isPartitionLevel(values)) {
      return true;
    }
    Map<Integer, Integer> equalColumns = findEqualColumns(node, inputIndex);
    List<Expression> ownOutputs = new ArrayList<>();
    boolean emitsOtherValues = false;
    boolean emitsOwnPartition = false;
    for (int column : join.getOutputColumnsList()) {
      if (getInputIndex(node, column) == inputIndex) {
        ownOutputs.add(values.get(column - inputIndex * node.getInput(0).getColumnCount()));
        emitsOwnPartition |=
            !equalColumns.containsValue(column)
                && Expressions.findColumns(ownOutputs.getLast()).stream()
                    .anyMatch(scan::isPartitionColumn);
      } else {
        emitsOtherValues |= !equalColumns.containsKey(column);
      }
    }
    boolean isLookup =
        Joins.emitsUnmatchedRows(join.getType(), 1 - inputIndex)
            && !Joins.emitsUnmatchedRows(join.getType(), inputIndex);
    return isSummary
        && emitsOtherValues
        && (isLookup
            || values.stream().allMatch(scan::isForeign)
            || isPartitionLevel(ownOutputs)
            || (!emitsOwnPartition && scan.suppliesRows(node.getInput(1 - inputIndex))));
  }

  /** Maps columns of the other input of an inner join to equal columns of {@code inputIndex}. */
  private static Map<Integer, Integer> findEqualColumns(LogicalNode node, int inputIndex) {
    return node.getOperator().getJoin().getType() == JoinNode.Type.INNER
        ? findKeyColumns(node, inputIndex)
        : Map.of();
  }

  private static Map<Integer, Integer> findKeyColumns(LogicalNode node, int inputIndex) {
    Map<Integer, Integer> equalColumns = new HashMap<>();
    for (Expression conjunct : Joins.listConjuncts(node)) {
      List<Expression> operands = listEqualOperands(conjunct);
      if (!operands.isEmpty() && operands.stream().allMatch(Expression::hasColumnIndex)) {
        List<Integer> columns = operands.stream().map(Expression::getColumnIndex).sorted().toList();
        if (getInputIndex(node, columns.getFirst()) != getInputIndex(node, columns.getLast())) {
          equalColumns.put(columns.get(1 - inputIndex), columns.get(inputIndex));
        }
      }
    }
    return equalColumns;
  }

  private static int getInputIndex(LogicalNode join, int column) {
    return column < join.getInput(0).getColumnCount() ? 0 : 1;
  }
}
