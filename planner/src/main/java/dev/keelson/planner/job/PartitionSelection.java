package dev.keelson.planner.job;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The partitions of a scan that a path through a plan selects, regardless of its filters on rows.
 *
 * @param partitions evaluates the path's conditions and joins that depend only on the partition;
 *     its first columns are the partition columns
 * @param valuesByColumn the path's output columns that are expressions over {@code partitions}
 * @param isFiltered whether the path may also drop rows of a selected partition
 */
record PartitionSelection(
    ScanCopy scan,
    LogicalNode partitions,
    Map<Integer, Expression> valuesByColumn,
    boolean hasPartitionJoin,
    boolean isFiltered) {
  /** The path count can be exponential in the depth of shared views. */
  private static final int MAX_PATH_COUNT = 256;

  /** A selection reads {@code copy}, so that {@code original} keeps its pushed filters. */
  record ScanCopy(LogicalNode original, LogicalNode copy) {}

  /** Returns a selection for each path to {@code root} from a scan of {@code partitionNames}. */
  static List<PartitionSelection> listSelections(LogicalNode root, List<String> partitionNames) {
    Map<LogicalNode, List<PartitionSelection>> selectionsByNode = new HashMap<>();
    for (LogicalNode node : new LogicalPlan(List.of(root)).listNodes()) {
      List<PartitionSelection> selections = new ArrayList<>();
      selectAllPartitions(node, partitionNames).ifPresent(selections::add);
      for (int inputIndex = 0; inputIndex < node.getInputs().size(); inputIndex++) {
        for (PartitionSelection input :
            selectionsByNode.getOrDefault(node.getInput(inputIndex), List.of())) {
          input.followEdge(node, inputIndex).ifPresent(selections::add);
        }
      }
      selectionsByNode.put(node, selections.stream().limit(MAX_PATH_COUNT).toList());
    }
    return selectionsByNode.getOrDefault(root, List.of());
  }

  /** Returns whether the output {@code columns} may hold the unchanged partition values. */
  boolean mayKeepPartition(List<Integer> columns) {
    return IntStream.range(0, columns.size())
        .allMatch(
            index ->
                valuesByColumn.get(columns.get(index)) instanceof Expression value
                    && FilteredCopies.mayEqualColumn(value, Set.of(index)));
  }

  private static Optional<PartitionSelection> selectAllPartitions(
      LogicalNode node, List<String> partitionNames) {
    ScanNode operator = node.getOperator().getScan();
    List<String> names =
        operator.getColumnsList().stream()
            .map(column -> operator.getTable().getColumns(column).getName())
            .toList();
    List<Integer> columns = new ArrayList<>();
    partitionNames.forEach(name -> TableColumns.findName(names, name).ifPresent(columns::add));
    if (columns.size() < partitionNames.size()) {
      return Optional.empty();
    }
    LogicalNode copy = node.copyNode();
    LogicalNode distinct = Nodes.createDistinct(copy.selectColumns(columns));
    Map<Integer, Expression> values = new HashMap<>();
    columns.forEach(column -> values.put(column, distinct.getColumn(columns.indexOf(column))));
    return Optional.of(
        new PartitionSelection(new ScanCopy(node, copy), distinct, values, false, false));
  }

  private Optional<PartitionSelection> followEdge(LogicalNode node, int inputIndex) {
    PlanNode operator = node.getOperator();
    return switch (node.getKind()) {
      case UNION, WINDOW -> Optional.of(this);
      case TOP_RANK, SORT ->
          Optional.of(
              new PartitionSelection(scan, partitions, valuesByColumn, hasPartitionJoin, true));
      case PROJECT ->
          Optional.of(
              followProject(
                  Nodes.listConjuncts(operator.getProject()),
                  operator.getProject().getProjectionsList()));
      // An aggregate below the join is the list of partitions, and not a copy of their rows.
      case AGGREGATE ->
          hasPartitionJoin
              ? Optional.of(
                  followProject(
                      List.of(),
                      operator.getAggregate().getKeyColumnsList().stream()
                          .map(node.getInput(0)::getColumn)
                          .toList()))
              : Optional.empty();
      case JOIN -> {
        List<Expression> columns = Joins.listInputColumns(node.getInput(0), node.getInput(1));
        List<Expression> outputs =
            operator.getJoin().getOutputColumnsList().stream().map(columns::get).toList();
        yield followJoin(node, inputIndex).map(joined -> joined.followProject(List.of(), outputs));
      }
      default -> Optional.empty();
    };
  }

  private PartitionSelection followProject(
      List<Expression> conjuncts, List<Expression> projections) {
    List<Expression> conditions =
        conjuncts.stream()
            .filter(conjunct -> !Expressions.findColumns(conjunct).isEmpty())
            .flatMap(conjunct -> translateValue(conjunct, valuesByColumn).stream())
            .map(
                conjunct ->
                    Predicates.needsGuard(conjunct)
                        ? Predicates.tolerateFailure(conjunct)
                        : conjunct)
            .toList();
    Map<Integer, Expression> values = new HashMap<>();
    for (int index : Nodes.listRange(0, projections.size())) {
      translateValue(projections.get(index), valuesByColumn)
          .ifPresent(value -> values.put(index, value));
    }
    return new PartitionSelection(
        scan,
        partitions.addFilter(conditions),
        values,
        hasPartitionJoin,
        isFiltered || conditions.size() < conjuncts.size());
  }

  /** Returns the selection for the columns of both inputs of the join {@code node}. */
  private Optional<PartitionSelection> followJoin(LogicalNode node, int inputIndex) {
    JoinNode.Type type = node.getOperator().getJoin().getType();
    int columnCount = node.getInput(inputIndex).getColumnCount();
    // Such an input supplies only a list of partitions.
    if ((Joins.isFiltering(type) && inputIndex == 1) || valuesByColumn.size() == columnCount) {
      return Optional.empty();
    }
    int probeCount = node.getInput(0).getColumnCount();
    int offset = inputIndex * probeCount;
    Map<Integer, Expression> ownValues = new HashMap<>();
    valuesByColumn.forEach((column, value) -> ownValues.put(column + offset, value));
    LogicalNode other = node.getInput(1 - inputIndex);
    List<Expression> joinedColumns = Joins.listInputColumns(partitions, other);
    Map<Integer, Expression> values = new HashMap<>(ownValues);
    for (int column = 0; column < other.getColumnCount(); column++) {
      values.put(
          probeCount - offset + column, joinedColumns.get(partitions.getColumnCount() + column));
    }
    List<Expression> conjuncts = Joins.listConjuncts(node);
    boolean dropsUnmatchedRows = !Joins.emitsUnmatchedRows(type, inputIndex);
    Optional<Expression> condition =
        translateValue(Expressions.combineConjuncts(conjuncts), values);
    if (condition.isEmpty()) {
      return Optional.of(
          new PartitionSelection(
              scan,
              partitions,
              ownValues,
              hasPartitionJoin,
              isFiltered || dropsUnmatchedRows || type == JoinNode.Type.ANTI));
    }
    if (type == JoinNode.Type.INNER) {
      conjuncts.forEach(conjunct -> addEqualColumn(conjunct, ownValues, values));
    }
    JoinNode.Type pairingType = dropsUnmatchedRows ? JoinNode.Type.INNER : JoinNode.Type.LEFT;
    LogicalNode joined =
        Joins.createJoin(
            Joins.isFiltering(type) ? type : pairingType,
            partitions,
            other,
            Expressions.splitConjuncts(condition.get()));
    BitSet comparedColumns = Expressions.findColumns(conjuncts).get(offset, offset + columnCount);
    return Optional.of(
        new PartitionSelection(
            scan,
            joined,
            values,
            hasPartitionJoin || (dropsUnmatchedRows && !comparedColumns.isEmpty()),
            isFiltered));
  }

  /** A query may output either operand of an equality of columns. */
  private static void addEqualColumn(
      Expression conjunct, Map<Integer, Expression> ownValues, Map<Integer, Expression> values) {
    List<Expression> operands = Expressions.getArguments(conjunct);
    if (Expressions.isCall(conjunct, BuiltInScalar.EQUAL)
        && operands.stream().allMatch(Expression::hasColumnIndex)) {
      for (int index = 0; index < 2; index++) {
        Expression value = ownValues.get(operands.get(index).getColumnIndex());
        if (value != null) {
          values.put(operands.get(1 - index).getColumnIndex(), value);
        }
      }
    }
  }

  private static Optional<Expression> translateValue(
      Expression value, Map<Integer, Expression> values) {
    return Expressions.isDeterministic(value)
            && Expressions.findColumns(value).stream().allMatch(values::containsKey)
        ? Optional.of(
            Expressions.substituteColumns(
                value, column -> Objects.requireNonNull(values.get(column))))
        : Optional.empty();
  }
}
