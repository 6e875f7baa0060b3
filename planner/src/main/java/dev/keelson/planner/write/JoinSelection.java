package dev.keelson.planner.write;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.write.PartitionSelection.Grain;
import dev.keelson.planner.write.PartitionSelection.PartitionJoin;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** Continues the path of a {@link PartitionSelection} through one join. */
final class JoinSelection {
  private final PartitionSelection path;
  private final PartitionedScan scan;
  private final TableLineage lineage;
  private final LogicalNode node;
  private final JoinNode.Type type;
  private final int inputIndex;
  private final LogicalNode other;

  /** The columns of {@link #other}, as those of the path's next {@link PartitionJoin}. */
  private final List<Expression> joinedColumns;

  /** The join's condition over the path's values and {@link #joinedColumns}. */
  private final Expression condition;

  /** Maps columns of the other input to equal ones of the path's, as the join numbers them. */
  private final Map<Integer, Integer> equalColumns = new TreeMap<>();

  /** The input {@code inputIndex} of the join {@code node} is the last node of {@code path}. */
  JoinSelection(PartitionSelection path, TableLineage lineage, LogicalNode node, int inputIndex) {
    this.path = path;
    this.scan = path.scan();
    this.lineage = lineage;
    this.node = node;
    this.type = node.getOperator().getJoin().getType();
    this.inputIndex = inputIndex;
    this.other = node.getInput(1 - inputIndex);
    this.joinedColumns = path.listJoinedColumns(other);
    List<Expression> conjuncts = Joins.listConjuncts(node);
    this.condition =
        Expressions.substituteColumns(
            Expressions.combineConjuncts(conjuncts), listInputValues(joinedColumns)::get);
    if (emitsOnlyMatches()) {
      conjuncts.forEach(this::addEqualColumns);
    }
  }

  /** Returns the selections at the join, or none if the path is only a lookup for it. */
  List<PartitionSelection> listSelections() {
    if (isLookup()) {
      return List.of();
    }
    if (!scan.isPartitionLevel(List.of(condition))) {
      PartitionSelection rows = joinRows(selectByPartitionKeys());
      return extendsOtherRows() ? List.of(rows, selectPartitionsOfOtherRows()) : List.of(rows);
    }
    boolean selectsPartitions = readsPartition(condition);
    if (selectsPartitions && joinsFilteredValues()) {
      return List.of(joinRows(path));
    }
    JoinNode.Type pairingType = dropsRows() ? JoinNode.Type.INNER : JoinNode.Type.LEFT;
    PartitionSelection matches =
        selectsPartitions
            ? joinPartitions(
                Joins.isFiltering(type) ? type : pairingType, type == JoinNode.Type.ANTI)
            : joinPartitions(JoinNode.Type.LEFT, dropsRows());
    return mayLackEmptiedPartitions()
        ? List.of(matches, joinRows(selectEmptiedPartitions()))
        : List.of(matches);
  }

  /**
   * Returns whether the join emits rows of the other input, which the path only helps to select.
   */
  private boolean isLookup() {
    if (Joins.isFiltering(type)) {
      // INTERSECT emits rows of both inputs.
      return inputIndex == 1
          && (listWrittenColumns(0).isEmpty()
              || scan.isPartitionLevel(path.values())
              || writesTableRows(0)
              || !equalColumns.keySet().containsAll(getOutputColumns()));
    }
    if (Joins.emitsUnmatchedRows(type, inputIndex)) {
      return false;
    }

    List<Expression> values = listInputValues(joinedColumns);
    List<Integer> ownColumns = new ArrayList<>(listWrittenColumns(inputIndex));
    if (path.grain() == Grain.TABLE) {
      // One row, such as the latest day, is a parameter unless the join can drop a written total.
      return type != JoinNode.Type.INNER
          || ownColumns.isEmpty()
          || path.values().stream().anyMatch(scan::readsPartitionColumn);
    }
    if (!scan.isPartitionLevel(ownColumns.stream().map(values::get).toList())) {
      return false;
    }
    // The path supplies at most the partition values, possibly through equal columns.
    listWrittenColumns(1 - inputIndex).stream()
        .filter(equalColumns::containsKey)
        .map(equalColumns::get)
        .filter(column -> scan.readsPartitionColumn(values.get(column)))
        .forEach(ownColumns::add);
    return (ownColumns.isEmpty() && type != JoinNode.Type.INNER)
        || (equalColumns.values().containsAll(ownColumns)
            && (writesTableRows(1 - inputIndex)
                || (path.grain() == Grain.PARTITION && hasOnlyPartitionKeys())));
  }

  /** Returns whether an outer join adds written values of the path to the rows of another table. */
  private boolean extendsOtherRows() {
    return Joins.emitsUnmatchedRows(type, 1 - inputIndex)
        && writesTableRows(inputIndex)
        && !writesTableRows(1 - inputIndex);
  }

  /**
   * Returns the path of the preserved input's rows, whose partitions only their own filters can
   * empty.
   */
  private PartitionSelection selectPartitionsOfOtherRows() {
    // A condition on a column that equals a value of the table's rows filters those rows.
    BitSet rowKeys =
        Expressions.findColumns(
                Expressions.splitConjuncts(condition).stream()
                    .filter(
                        conjunct ->
                            dropsRows() && scan.readsDataColumn(listEqualOperands(conjunct)))
                    .toList())
            .get(path.getColumnCount(), path.getColumnCount() + other.getColumnCount());
    List<Expression> otherValues = new ArrayList<>(joinedColumns);
    rowKeys.stream()
        .forEach(key -> otherValues.set(key, scan.createChoice(List.of(joinedColumns.get(key)))));
    List<Expression> values = new ArrayList<>();
    for (int column : getOutputColumns()) {
      values.add(
          ColumnSource.getInputIndex(node, column) == inputIndex
              ? scan.createForeignValue(node.getTypes().get(values.size()))
              : otherValues.get(ColumnSource.findInput(node, column).column()));
    }
    PartitionSelection rows =
        path.removeFilters()
            .addJoin(
                new PartitionJoin(
                    JoinNode.Type.INNER, other, findKeyCondition(path), true, rowKeys))
            .replaceValues(values);
    return new RowFilterRemoval(UnaryOperator.identity())
            .removeFilters(other, rowKeys)
            .equals(other)
        ? rows
        : rows.addUnknownFilter();
  }

  /**
   * Returns what the join's condition implies for the partition, as the next join of {@code
   * selection}.
   */
  private Expression findKeyCondition(PartitionSelection selection) {
    int offset = selection.getColumnCount() - path.getColumnCount();
    return Expressions.remapColumns(
        PartitionSelection.weakenCondition(condition, scan::isPartitionLevel),
        column -> column < path.getColumnCount() ? column : column + offset);
  }

  /**
   * Returns whether the other input is more than a list of partitions, and has no path of its own
   * that would notice a partition that its filter has emptied.
   */
  private boolean joinsFilteredValues() {
    BitSet columns = Expressions.findColumns(Joins.listConjuncts(node));
    getOutputColumns().forEach(columns::set);
    return emitsOnlyMatches()
        && isOtherFiltered()
        && !writesTableRows(1 - inputIndex)
        && columns.stream()
            .filter(column -> ColumnSource.getInputIndex(node, column) != inputIndex)
            .anyMatch(column -> lineage.hasRowOrigin(ColumnSource.findInput(node, column)));
  }

  /**
   * Returns whether a partition may be absent from the other input because the query empties it.
   */
  private boolean mayLackEmptiedPartitions() {
    return path.isFiltered()
        && isOtherFiltered()
        && (writesTableRows(1 - inputIndex)
            || !writesTableRows(inputIndex)
            || !Collections.disjoint(
                lineage.getFilterOrigins(other),
                lineage.getFilterOrigins(node.getInput(inputIndex))));
  }

  /** Returns the path's partitions of which no row reaches the join. */
  private PartitionSelection selectEmptiedPartitions() {
    LogicalNode input = node.getInput(inputIndex);
    List<Expression> inputColumns = path.listJoinedColumns(input);
    List<Integer> keys =
        Expressions.findColumns(Joins.listConjuncts(node)).stream()
            .filter(column -> ColumnSource.getInputIndex(node, column) == inputIndex)
            .mapToObj(column -> ColumnSource.findInput(node, column).column())
            .toList();
    List<Expression> equalities =
        Nodes.listRange(0, input.getColumnCount()).stream()
            .filter(
                column ->
                    keys.isEmpty()
                        ? scan.isPartitionLevel(List.of(path.values().get(column)))
                            && path.values().get(column).hasColumnIndex()
                        : keys.contains(column))
            .map(key -> Joins.createNullSafeEquality(path.values().get(key), inputColumns.get(key)))
            .toList();
    return path.addJoin(
            new PartitionJoin(JoinNode.Type.ANTI, input, Expressions.combineConjuncts(equalities)))
        .mergeWithOtherRows(scan.emptyNode())
        .addUnknownFilter();
  }

  /** A join whose keys are all partition values selects partitions, whatever else it compares. */
  private PartitionSelection selectByPartitionKeys() {
    Expression keyCondition = findKeyCondition(path);
    return !Joins.emitsUnmatchedRows(type, inputIndex)
            && readsPartition(keyCondition)
            && hasOnlyPartitionKeys()
            && !isOtherFiltered()
        ? path.addJoin(new PartitionJoin(JoinNode.Type.SEMI, other, keyCondition))
        : path;
  }

  /** Continues the path with a join that the check repeats on the partition values. */
  private PartitionSelection joinPartitions(JoinNode.Type checkType, boolean filtersRows) {
    PartitionSelection joined = path.addJoin(new PartitionJoin(checkType, other, condition));
    return selectOutputs(filtersRows ? joined.addUnknownFilter() : joined, joinedColumns);
  }

  /** Continues {@code selection} with a join that the check does not repeat. */
  private PartitionSelection joinRows(PartitionSelection selection) {
    // A value of the other input is not the partition of this path's row if that row is optional or
    // not written, or if the value belongs to another written row of the table, whose own path is
    // checked.
    boolean writesOtherRows =
        Joins.emitsUnmatchedRows(type, 1 - inputIndex)
            || listWrittenColumns(inputIndex).isEmpty()
            || path.grain() == Grain.TABLE;
    boolean hasOtherPath = writesTableRows(1 - inputIndex);
    boolean pairsRows =
        !writesOtherRows
            && readsPartition(findKeyCondition(path))
            && !scan.isPartitionLevel(List.of(condition));
    List<Expression> pairedColumns = selection.listJoinedColumns(other);
    List<Expression> otherValues = new ArrayList<>();
    for (ColumnSource source : ColumnSource.listOutputs(other)) {
      Expression column = joinedColumns.get(source.column());
      Expression value =
          pairsRows
              ? scan.createPairedValue(pairedColumns.get(source.column()))
              : scan.createUnknownValue(column.getType());
      otherValues.add(
          writesOtherRows || (hasOtherPath && lineage.hasOrigin(source))
              ? scan.createForeignValue(column.getType())
              : applyComparisons(value, column));
    }
    PartitionSelection joined =
        pairsRows
            ? selection.addJoin(
                new PartitionJoin(
                    JoinNode.Type.INNER, other, findKeyCondition(selection), true, new BitSet()))
            : selection;
    return selectOutputs(dropsRows() ? joined.addUnknownFilter() : joined, otherValues);
  }

  /** A conjunct such as {@code day < d} shows that the joined column d is not the row's day. */
  private Expression applyComparisons(Expression value, Expression joinedColumn) {
    for (Expression conjunct : Expressions.splitConjuncts(condition)) {
      BitSet columns = Expressions.findColumns(conjunct);
      int firstColumn = columns.nextSetBit(0);
      if (columns.cardinality() == 2
          && columns.get(joinedColumn.getColumnIndex())
          && scan.isPartitionColumn(firstColumn)
          && scan.getTableColumn(firstColumn).getType().equals(joinedColumn.getType())
          && Expressions.isDeterministic(conjunct)) {
        return scan.restrictValue(
            value,
            Expressions.combineConjuncts(
                Expressions.splitConjuncts(condition).stream()
                    .filter(Expressions::isDeterministic)
                    .filter(term -> Expressions.findColumns(term).equals(columns))
                    .map(term -> Expressions.remapColumns(term, _ -> firstColumn))
                    .toList()));
      }
    }
    return value;
  }

  private PartitionSelection selectOutputs(
      PartitionSelection selection, List<Expression> otherValues) {
    List<Expression> values = listInputValues(otherValues);
    List<Expression> impliedConditions = new ArrayList<>();
    equalColumns.forEach(
        (otherColumn, ownColumn) -> {
          values.set(otherColumn, values.get(ownColumn));
          impliedConditions.addAll(
              ColumnSource.findInput(node, otherColumn).listConditions(values.get(ownColumn)));
        });
    return (Joins.emitsUnmatchedRows(type, 1 - inputIndex)
            ? selection.mergeWithOtherRows(node.getInput(inputIndex))
            : selection)
        .addConditions(impliedConditions)
        .replaceValues(getOutputColumns().stream().map(values::get).toList());
  }

  private List<Expression> listInputValues(List<Expression> otherValues) {
    return inputIndex == 0
        ? Nodes.concatenate(path.values(), otherValues)
        : Nodes.concatenate(otherValues, path.values());
  }

  private List<Integer> getOutputColumns() {
    return node.getOperator().getJoin().getOutputColumnsList();
  }

  /** Returns the columns of the input {@code index} from which a written value is computed. */
  private List<Integer> listWrittenColumns(int index) {
    return ColumnSource.listOutputs(node).stream()
        .filter(lineage::isWritten)
        .map(output -> getOutputColumns().get(output.column()))
        .filter(column -> ColumnSource.getInputIndex(node, column) == index)
        .toList();
  }

  private boolean writesTableRows(int index) {
    return listWrittenColumns(index).stream()
        .anyMatch(column -> lineage.hasRowOrigin(ColumnSource.findInput(node, column)));
  }

  private boolean isOtherFiltered() {
    return !lineage.getFilterOrigins(other).isEmpty();
  }

  private boolean emitsOnlyMatches() {
    return type == JoinNode.Type.INNER || type == JoinNode.Type.SEMI;
  }

  private boolean dropsRows() {
    return type == JoinNode.Type.ANTI || !Joins.emitsUnmatchedRows(type, inputIndex);
  }

  private boolean readsPartition(Expression partitionCondition) {
    return !Expressions.findColumns(partitionCondition).get(0, path.getColumnCount()).isEmpty();
  }

  /** A join with another key selects rows, so a partition without a match counts as emptied. */
  private boolean hasOnlyPartitionKeys() {
    return Expressions.splitConjuncts(condition).stream()
        .allMatch(conjunct -> scan.isPartitionLevel(listEqualOperands(conjunct)));
  }

  private void addEqualColumns(Expression conjunct) {
    List<Expression> operands = listEqualOperands(conjunct);
    if (!operands.isEmpty() && operands.stream().allMatch(Expression::hasColumnIndex)) {
      List<Integer> columns = operands.stream().map(Expression::getColumnIndex).sorted().toList();
      if (ColumnSource.getInputIndex(node, columns.getFirst())
          != ColumnSource.getInputIndex(node, columns.getLast())) {
        equalColumns.put(columns.get(1 - inputIndex), columns.get(inputIndex));
      }
    }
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
}
