package dev.keelson.planner.write;

import dev.keelson.planner.logical.Expressions;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * The partitions of {@code scan} that one path through a plan selects, regardless of the path's
 * filters on rows.
 *
 * <p>The expressions of a selection read, in this order, the columns of the scanned table, a
 * placeholder for a foreign value, a placeholder for an unknown value, and the columns of {@code
 * joins}. A foreign value belongs to another row than the scanned one. An unknown value may be the
 * scanned row's partition value.
 *
 * @param conditions the path's conjuncts that depend only on the partition
 * @param joins the path's joins whose condition depends only on the partition
 * @param values the output columns of the path's last node
 * @param filters the path's conjuncts that may drop rows of a selected partition
 * @param branch if other rows have been added to the path's, a node that has rows only if the path
 *     has
 */
record PartitionSelection(
    PartitionedScan scan,
    List<Expression> conditions,
    List<PartitionJoin> joins,
    List<Expression> values,
    List<Expression> filters,
    Grain grain,
    Optional<LogicalNode> branch) {
  /** The size of a substituted expression can be exponential in the length of the path. */
  private static final int MAX_VALUE_BYTE_COUNT = 16_384;

  /**
   * A join of the partitions with the rows of {@code other}.
   *
   * @param pairsRows whether the query joins on further columns. Such a join selects no partition,
   *     and only gives the values that the rows of a partition can be paired with.
   * @param rowKeys the columns of {@code other} whose filters the check ignores
   */
  record PartitionJoin(
      JoinNode.Type type,
      LogicalNode other,
      Expression condition,
      boolean pairsRows,
      BitSet rowKeys) {
    PartitionJoin(JoinNode.Type type, LogicalNode other, Expression condition) {
      this(type, other, condition, false, new BitSet());
    }

    boolean selectsPartitions() {
      return type != JoinNode.Type.LEFT && !pairsRows;
    }
  }

  /** What one row of a path aggregates. */
  enum Grain {
    ROW,
    PARTITION,
    TABLE
  }

  static PartitionSelection selectAllPartitions(PartitionedScan scan) {
    return new PartitionSelection(
        scan, List.of(), List.of(), scan.listOutputs(), List.of(), Grain.ROW, Optional.empty());
  }

  boolean isFiltered() {
    return !filters.isEmpty();
  }

  /** Returns the number of the columns that the selection's expressions can read. */
  int getColumnCount() {
    return scan.getColumnCount()
        + joins.stream().mapToInt(join -> join.other.getColumnCount()).sum();
  }

  /** Returns the columns that {@code other} has as the input of the selection's next join. */
  List<Expression> listJoinedColumns(LogicalNode other) {
    int offset = getColumnCount();
    return other.getColumns().stream()
        .map(column -> Expressions.remapColumns(column, index -> index + offset))
        .toList();
  }

  /** Adds what {@code conjuncts} imply for the partition. */
  PartitionSelection addConditions(List<Expression> conjuncts) {
    Set<Expression> newConditions = new LinkedHashSet<>(conditions);
    conjuncts.forEach(
        conjunct -> newConditions.add(weakenCondition(conjunct, scan::isPartitionLevel)));
    newConditions.remove(Expressions.TRUE);
    return new PartitionSelection(
        scan, List.copyOf(newConditions), joins, values, filters, grain, branch);
  }

  PartitionSelection addJoin(PartitionJoin join) {
    return new PartitionSelection(
        scan, conditions, Nodes.concatenate(joins, List.of(join)), values, filters, grain, branch);
  }

  PartitionSelection addUnknownFilter() {
    return addFilter(scan.createUnknownValue(Expressions.BOOLEAN));
  }

  private PartitionSelection addFilter(Expression filter) {
    List<Expression> newFilters = new ArrayList<>(filters);
    Nodes.findOrAdd(newFilters, filter);
    return new PartitionSelection(
        scan, conditions, joins, values, newFilters, grain, branch.map(_ -> scan.emptyNode()));
  }

  PartitionSelection removeFilters() {
    return new PartitionSelection(scan, conditions, joins, values, List.of(), grain, branch);
  }

  PartitionSelection replaceValues(List<Expression> newValues) {
    return new PartitionSelection(scan, conditions, joins, newValues, filters, grain, branch);
  }

  /** Records that an operator adds other rows to those of {@code lastNode}. */
  PartitionSelection mergeWithOtherRows(LogicalNode lastNode) {
    return new PartitionSelection(
        scan, conditions, joins, values, filters, grain, branch.or(() -> Optional.of(lastNode)));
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
        parts.stream().anyMatch(PartitionSelection::isFiltered)
            ? List.of(scan.createUnknownValue(Expressions.BOOLEAN))
            : List.of(),
        Grain.ROW,
        Optional.of(scan.emptyNode()));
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
        filters,
        grain,
        branch);
  }

  private Expression replaceJoinedColumns(Expression value) {
    return value.hasColumnIndex() && value.getColumnIndex() >= scan.getColumnCount()
        ? scan.createUnknownValue(value.getType())
        : Expressions.mapArguments(value, this::replaceJoinedColumns);
  }

  /** Returns the selections at {@code node}, whose input {@code inputIndex} ends this path. */
  List<PartitionSelection> followEdge(LogicalNode node, int inputIndex, TableLineage lineage) {
    PlanNode operator = node.getOperator();
    return switch (node.getKind()) {
      case UNION -> List.of(mergeWithOtherRows(node.getInput(inputIndex)));
      case TOP_RANK, SORT -> List.of(padValues(node, values).addUnknownFilter());
      case PROJECT -> List.of(followProject(operator.getProject()));
      case EXPAND ->
          operator.getExpand().getProjectionsList().stream().map(this::followProject).toList();
      case UNNEST -> {
        PartitionSelection elements = padValues(node, listUnnestedValues(node));
        yield List.of(operator.getUnnest().getIsOuter() ? elements : elements.addUnknownFilter());
      }
      case WINDOW -> {
        List<Expression> outputs = new ArrayList<>(values);
        operator
            .getWindow()
            .getCallsList()
            .forEach(call -> outputs.add(getCallValue(call.getFunction())));
        yield List.of(replaceValues(outputs));
      }
      case AGGREGATE -> List.of(followAggregate(operator.getAggregate()));
      case JOIN -> new JoinSelection(this, lineage, node, inputIndex).listSelections();
      default -> List.of(padValues(node, List.of()).mergeWithOtherRows(node).addUnknownFilter());
    };
  }

  /** The columns of {@code node} that follow {@code leadingValues} are unknown. */
  private PartitionSelection padValues(LogicalNode node, List<Expression> leadingValues) {
    List<Expression> outputs = new ArrayList<>(leadingValues);
    for (TypeDescriptor type : node.getTypes().subList(outputs.size(), node.getColumnCount())) {
      outputs.add(scan.createUnknownValue(type));
    }
    return replaceValues(outputs);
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
    List<Expression> conjuncts =
        Expressions.substituteAll(Nodes.listConjuncts(project), values::get);
    PartitionSelection result = addConditions(conjuncts);
    for (Expression conjunct : conjuncts) {
      if (!weakenCondition(conjunct, scan::isPartitionColumn).equals(conjunct)) {
        result = result.addFilter(conjunct);
      }
    }
    return result.replaceValues(
        project.getProjectionsList().stream().map(this::substituteValues).toList());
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
  static Expression weakenCondition(Expression condition, IntPredicate isAccepted) {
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
    aggregate.getCallsList().forEach(call -> outputs.add(getCallValue(call)));
    Grain keyGrain = scan.isPartitionLevel(keys) ? Grain.PARTITION : grain;
    return new PartitionSelection(
        scan,
        conditions,
        joins,
        outputs,
        filters,
        keys.isEmpty() ? Grain.TABLE : keyGrain,
        keys.isEmpty() ? Optional.of(scan.emptyNode()) : branch);
  }

  /** A call such as MIN(day) may return the scanned row's own argument. */
  private Expression getCallValue(AggregateCall call) {
    List<Expression> arguments = call.getArgumentColumnsList().stream().map(values::get).toList();
    if (Expressions.findColumns(arguments).isEmpty()) {
      return scan.createUnknownValue(call.getResultType());
    }
    if (arguments.stream().allMatch(scan::isForeign)) {
      return scan.createForeignValue(call.getResultType());
    }
    List<Expression> results =
        switch (BuiltInAggregate.getFunction(call)) {
          case PERCENTILE_DISC -> List.of(arguments.getLast());
          case LAG, LEAD ->
              List.of(arguments.getFirst(), arguments.get(arguments.size() == 3 ? 2 : 0));
          default -> List.of(arguments.getFirst());
        };
    return results.getFirst().getType().equals(call.getResultType())
            && call.getClassName().isEmpty()
        ? scan.createChoice(results)
        : scan.createUnknownValue(call.getResultType());
  }
}
