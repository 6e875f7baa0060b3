package dev.keelson.planner.scan;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/**
 * The files of one scan whose rows may reach a node on one path. It applies the path's conditions
 * on partition and metadata columns to {@link FileValues}, and omits those on data columns.
 *
 * <p>Invariant: if {@code rows} is empty, no row of the scan reaches the node on this path.
 *
 * @param values by output column of the node, its value over {@code rows}, if that is known
 * @param fileColumns the columns of {@code rows} that depend on the file
 * @param selectors the relations with whose values the files are compared
 */
record RuntimeSelection(
    FileValues files,
    LogicalNode rows,
    Map<Integer, Expression> values,
    BitSet fileColumns,
    List<LogicalNode> selectors,
    Phase phase) {
  enum Phase {
    /** The path has only projections, whose conditions {@link FileSelection} evaluates. */
    PROJECTED,
    /** The path has another operator, and no condition since. */
    UNCHECKED,
    /** The path has a condition that the planner has not evaluated. */
    CHECKED
  }

  static RuntimeSelection selectAll(FileValues files) {
    BitSet columns = files.getConstantColumns();
    Map<Integer, Expression> values = new HashMap<>();
    columns.stream().forEach(column -> values.put(column, files.getNode().getColumn(column)));
    return new RuntimeSelection(
        files, files.getNode(), values, columns, List.of(), Phase.PROJECTED);
  }

  /** Returns a selection that requires nothing of its table while the job runs. */
  RuntimeSelection removeConditions() {
    return selectAll(files).removeValues();
  }

  RuntimeSelection removeValues() {
    return mapColumns(0, column -> column);
  }

  /** Returns the selection at the consumer {@code node}, of which this is at {@code inputIndex}. */
  RuntimeSelection applyNode(LogicalNode node, int inputIndex) {
    return switch (node.getKind()) {
      case PROJECT -> applyProject(node.getOperator().getProject());
      case JOIN -> applyJoin(node, inputIndex);
      default -> {
        List<Integer> columns = ScanPaths.listPassedColumns(node);
        yield mapColumns(columns.size(), columns::get);
      }
    };
  }

  private RuntimeSelection applyProject(ProjectNode project) {
    List<Expression> conjuncts =
        Nodes.listConjuncts(project).stream()
            .flatMap(conjunct -> translateValue(conjunct, values).stream())
            .filter(this::dependsOnFile)
            .map(
                conjunct ->
                    Predicates.isInfallible(conjunct)
                        ? conjunct
                        : Predicates.tolerateFailure(conjunct))
            .toList();
    files.recordUse(conjuncts);
    Map<Integer, Expression> outputs = new HashMap<>();
    for (int column : Nodes.listRange(0, project.getProjectionsCount())) {
      translateValue(project.getProjections(column), values)
          .ifPresent(value -> outputs.put(column, value));
    }
    return new RuntimeSelection(
        files,
        rows.addFilter(conjuncts),
        outputs,
        fileColumns,
        selectors,
        phase == Phase.UNCHECKED && !conjuncts.isEmpty() ? Phase.CHECKED : phase);
  }

  private RuntimeSelection applyJoin(LogicalNode node, int inputIndex) {
    JoinNode join = node.getOperator().getJoin();
    if (Joins.emitsUnmatchedRows(join.getType(), 1 - inputIndex)) {
      // The join does not require a row of this input.
      return removeConditions();
    }
    int probeCount = node.getInput(0).getColumnCount();
    int offset = inputIndex == 0 ? 0 : probeCount;
    LogicalNode other = node.getInput(1 - inputIndex);
    int otherOffset = probeCount - offset;
    Map<Integer, Expression> ownValues = new HashMap<>();
    values.forEach((column, value) -> ownValues.put(offset + column, value));
    Map<Integer, Expression> joinedValues = new HashMap<>(ownValues);
    List<Expression> columns = Joins.listInputColumns(rows, other);
    for (int column = 0; column < other.getColumnCount(); column++) {
      joinedValues.put(otherOffset + column, columns.get(rows.getColumnCount() + column));
    }
    List<Expression> conjuncts = new ArrayList<>();
    List<Expression> omittedConjuncts = new ArrayList<>();
    for (Expression conjunct : Joins.listConjuncts(node)) {
      translateValue(conjunct, joinedValues)
          .ifPresentOrElse(conjuncts::add, () -> omittedConjuncts.add(conjunct));
    }
    RuntimeSelection result = withRows(rows, ownValues, phase);
    if (!RuntimeSelections.isSingleRow(other)
        && !(omittedConjuncts.isEmpty() && isListOfFiles(node, inputIndex))) {
      return result.mapColumns(join.getOutputColumnsCount(), join::getOutputColumns);
    }
    if (!Joins.emitsUnmatchedRows(join.getType(), inputIndex)) {
      conjuncts.removeIf(conjunct -> !dependsOnFile(conjunct));
      if (!conjuncts.isEmpty()) {
        result = result.selectMatches(other, conjuncts);
      }
    } else if (omittedConjuncts.isEmpty()
        && !values.isEmpty()
        && join.getType() != JoinNode.Type.ANTI) {
      result = withRows(rows, joinedValues, phase).appendMatches(other, conjuncts);
    }
    return result.mapColumns(join.getOutputColumnsCount(), join::getOutputColumns);
  }

  /**
   * Returns whether {@code join} is an IN subquery on files that no condition has selected yet. Any
   * other join may rightly have no match, and the check of a range would be a nested loop.
   */
  private boolean isListOfFiles(LogicalNode join, int inputIndex) {
    return rows.equals(files.getNode())
        && join.getOperator().getJoin().getType() == JoinNode.Type.SEMI
        && inputIndex == 0
        && Joins.listConjuncts(join).stream()
            .allMatch(conjunct -> Expressions.isCall(conjunct, BuiltInScalar.EQUAL));
  }

  /** {@code conjuncts} read the columns of {@code rows}, and then those of {@code other}. */
  private RuntimeSelection selectMatches(LogicalNode other, List<Expression> conjuncts) {
    int count = rows.getColumnCount();
    List<Integer> keyColumns =
        Expressions.findColumns(conjuncts).stream()
            .filter(column -> column >= count)
            .mapToObj(column -> column - count)
            .toList();
    Optional<LogicalNode> keys =
        findKeys(other, keyColumns.stream().map(other::getColumn).toList());
    if (keyColumns.isEmpty() || keys.isEmpty()) {
      return this;
    }
    IntUnaryOperator mapping =
        column -> column < count ? column : count + keyColumns.indexOf(column - count);
    LogicalNode matches =
        createJoin(
            JoinNode.Type.SEMI,
            keys.get(),
            conjuncts.stream().map(term -> Expressions.remapColumns(term, mapping)).toList());
    return new RuntimeSelection(
        files, matches, values, fileColumns, addSelector(keys.get()), Phase.CHECKED);
  }

  /** A later condition may compare the files with the appended columns of {@code other}. */
  private RuntimeSelection appendMatches(LogicalNode other, List<Expression> conjuncts) {
    LogicalNode matches = createJoin(JoinNode.Type.LEFT, other, conjuncts);
    BitSet columns = (BitSet) fileColumns.clone();
    if (conjuncts.stream().anyMatch(this::dependsOnFile)) {
      columns.set(rows.getColumnCount(), matches.getColumnCount());
    }
    return new RuntimeSelection(files, matches, values, columns, addSelector(other), phase);
  }

  private LogicalNode createJoin(
      JoinNode.Type type, LogicalNode other, List<Expression> conjuncts) {
    files.recordUse(conjuncts);
    // A condition on data columns may keep invalid values from the job's own join.
    return Joins.createJoin(
        type,
        rows,
        other,
        conjuncts.stream()
            .map(
                conjunct ->
                    Expressions.isCall(conjunct, BuiltInScalar.EQUAL)
                        ? Expressions.mapArguments(conjunct, Predicates::replaceFailureByNull)
                        : Predicates.replaceFailureByNull(conjunct))
            .toList());
  }

  /**
   * Returns a superset of the distinct {@code keys} of {@code node}. It reads no inner join, which
   * could not be reordered if it had a second consumer, and may be a cross product until it is.
   */
  private static Optional<LogicalNode> findKeys(LogicalNode node, List<Expression> keys) {
    if (!keys.stream().allMatch(RuntimeSelection::isRepeatable)) {
      return Optional.empty();
    }
    if (!readsInnerJoin(node)) {
      return Optional.of(
          Nodes.createDistinct(
              node.addProject(keys.stream().map(Predicates::replaceFailureByNull).toList())));
    }
    if (node.getOperator().hasProject()) {
      ProjectNode project = node.getOperator().getProject();
      return findKeys(node.getInput(0), Expressions.substituteAll(keys, project::getProjections));
    }
    JoinNode join = node.getOperator().getJoin();
    int probeCount = node.getInput(0).getColumnCount();
    BitSet inputIndexes = new BitSet();
    Expressions.findColumns(keys).stream()
        .forEach(column -> inputIndexes.set(join.getOutputColumns(column) < probeCount ? 0 : 1));
    int inputIndex = inputIndexes.nextSetBit(0);
    if (inputIndexes.cardinality() != 1
        || Joins.emitsUnmatchedRows(join.getType(), 1 - inputIndex)) {
      return Optional.empty();
    }
    IntUnaryOperator mapping = column -> join.getOutputColumns(column) - inputIndex * probeCount;
    return findKeys(
        node.getInput(inputIndex),
        keys.stream().map(key -> Expressions.remapColumns(key, mapping)).toList());
  }

  private static boolean readsInnerJoin(LogicalNode node) {
    return switch (node.getKind()) {
      case PROJECT -> readsInnerJoin(node.getInput(0));
      case JOIN ->
          node.getOperator().getJoin().getType() == JoinNode.Type.INNER
              || readsInnerJoin(node.getInput(0));
      default -> false;
    };
  }

  private boolean dependsOnFile(Expression value) {
    return Expressions.findColumns(value).intersects(fileColumns);
  }

  private static Optional<Expression> translateValue(
      Expression value, Map<Integer, Expression> inputs) {
    return Optional.of(value)
        .filter(_ -> Expressions.findColumns(value).stream().allMatch(inputs::containsKey))
        .map(
            _ ->
                Expressions.substituteColumns(
                    value, column -> Objects.requireNonNull(inputs.get(column))))
        .filter(RuntimeSelection::isRepeatable);
  }

  private static boolean isRepeatable(Expression value) {
    return value.getSerializedSize() <= FileSelection.MAX_VALUE_BYTES
        && Expressions.isDeterministic(value);
  }

  private List<LogicalNode> addSelector(LogicalNode selector) {
    return Nodes.concatenate(selectors, List.of(selector));
  }

  /** Returns the selection above an operator other than a projection. */
  private RuntimeSelection mapColumns(int columnCount, IntUnaryOperator inputColumns) {
    Map<Integer, Expression> outputs = new HashMap<>();
    for (int column = 0; column < columnCount; column++) {
      if (values.get(inputColumns.applyAsInt(column)) instanceof Expression value) {
        outputs.put(column, value);
      }
    }
    return withRows(rows, outputs, phase == Phase.PROJECTED ? Phase.UNCHECKED : phase);
  }

  private RuntimeSelection withRows(
      LogicalNode newRows, Map<Integer, Expression> newValues, Phase newPhase) {
    return new RuntimeSelection(files, newRows, newValues, fileColumns, selectors, newPhase);
  }
}
