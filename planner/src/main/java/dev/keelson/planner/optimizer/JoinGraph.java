package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.planner.optimizer.JoinKeys.Equality;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A tree of inner joins as its inputs and conjuncts. Columns are numbered across all inputs, and a
 * set of inputs is a {@code BitSet} of their indexes.
 */
final class JoinGraph {
  /** The cost of gathering a string, relative to that of a probe. */
  private static final double STRING_COST = 0.25;

  private static final double SHUFFLE_COST = 0.5;
  static final double MAX_BROADCAST_ROWS = 1_000_000;

  private record Pair(BitSet left, BitSet right) {}

  private final JoinCardinality cardinality;
  private final List<LogicalNode> inputs = new ArrayList<>();
  private final List<Integer> inputOfColumn = new ArrayList<>();
  private final List<Expression> conjuncts = new ArrayList<>();
  private final List<Pair> writtenJoins = new ArrayList<>();
  private final List<Expression> outputs;

  /** The factor by which the conjuncts that read exactly these inputs reduce their product. */
  private final Map<BitSet, Double> selectivities = new HashMap<>();

  /** Flattens the tree at {@code root}, and adds its joins to {@code visitedJoins}. */
  JoinGraph(
      LogicalNode root,
      LogicalPlan.Consumers consumers,
      JoinCardinality cardinality,
      Set<LogicalNode> visitedJoins) {
    this.cardinality = cardinality;
    this.outputs = flattenJoin(root, consumers, visitedJoins);
    Map<BitSet, List<Expression>> conjunctsByInputs = new HashMap<>();
    for (Expression conjunct : conjuncts) {
      conjunctsByInputs.computeIfAbsent(findInputs(conjunct), _ -> new ArrayList<>()).add(conjunct);
    }
    conjunctsByInputs.forEach(
        (key, terms) -> selectivities.put(key, estimateSelectivity(key, terms)));
  }

  static boolean isReorderable(LogicalNode node) {
    return node.getOperator().hasJoin()
        && node.getOperator().getJoin().getType() == JoinNode.Type.INNER
        && Nodes.isDeterministic(node.getOperator());
  }

  private List<Expression> flattenJoin(
      LogicalNode join, LogicalPlan.Consumers consumers, Set<LogicalNode> visitedJoins) {
    visitedJoins.add(join);
    int firstInput = inputs.size();
    int firstRightInput = firstInput;
    List<Expression> columns = new ArrayList<>();
    for (LogicalNode input : join.getInputs()) {
      firstRightInput = inputs.size();
      boolean isSelection = Nodes.isColumnSelection(input) && !consumers.isShared(input);
      LogicalNode source = isSelection ? input.getInput(0) : input;
      if (!isReorderable(source) || consumers.isShared(source)) {
        columns.addAll(addInput(input));
        continue;
      }
      List<Expression> sourceColumns = flattenJoin(source, consumers, visitedJoins);
      columns.addAll(
          isSelection
              ? Expressions.substituteAll(
                  input.getOperator().getProject().getProjectionsList(), sourceColumns::get)
              : sourceColumns);
    }
    conjuncts.addAll(Expressions.substituteAll(Joins.listConjuncts(join), columns::get));
    Pair pair = new Pair(new BitSet(), new BitSet());
    pair.left().set(firstInput, firstRightInput);
    pair.right().set(firstRightInput, inputs.size());
    writtenJoins.add(pair);
    return join.getOperator().getJoin().getOutputColumnsList().stream().map(columns::get).toList();
  }

  private List<Expression> addInput(LogicalNode input) {
    int firstColumn = inputOfColumn.size();
    input.getTypes().forEach(_ -> inputOfColumn.add(inputs.size()));
    inputs.add(input);
    return input.getColumns().stream()
        .map(column -> Expressions.remapColumns(column, index -> firstColumn + index))
        .toList();
  }

  List<LogicalNode> getInputs() {
    return inputs;
  }

  List<Expression> getConjuncts() {
    return conjuncts;
  }

  List<Expression> getOutputs() {
    return outputs;
  }

  /** Returns the cost of the joins in the order that the query gives. */
  double estimateWrittenCost() {
    return writtenJoins.stream().mapToDouble(pair -> estimateCost(pair.left(), pair.right())).sum();
  }

  List<Integer> listColumns(int inputIndex) {
    int firstColumn = Math.max(0, inputOfColumn.indexOf(inputIndex));
    return Nodes.listRange(firstColumn, firstColumn + inputs.get(inputIndex).getColumnCount());
  }

  BitSet findInputs(Expression expression) {
    BitSet inputIndexes = new BitSet();
    Expressions.findColumns(expression).stream().map(inputOfColumn::get).forEach(inputIndexes::set);
    return inputIndexes;
  }

  static boolean containsAll(BitSet superset, BitSet subset) {
    return subset.stream().allMatch(superset::get);
  }

  /** Returns whether a conjunct relates the two sets, so that their join is no cross product. */
  boolean isConnected(BitSet left, BitSet right) {
    return selectivities.keySet().stream()
        .anyMatch(
            key ->
                key.intersects(left)
                    && key.intersects(right)
                    && key.stream().allMatch(input -> left.get(input) || right.get(input)));
  }

  double estimateRows(BitSet inputIndexes) {
    double logRows =
        inputIndexes.stream()
            .mapToDouble(input -> Math.log(cardinality.estimateRows(inputs.get(input))))
            .sum();
    for (Map.Entry<BitSet, Double> entry : selectivities.entrySet()) {
      logRows += containsAll(inputIndexes, entry.getKey()) ? Math.log(entry.getValue()) : 0;
    }
    return Math.max(1, Math.exp(logRows));
  }

  /** A join of two large inputs also costs their shuffles. */
  double estimateCost(BitSet left, BitSet right) {
    BitSet inputIndexes = (BitSet) left.clone();
    inputIndexes.or(right);
    boolean isShuffled = Math.min(estimateRows(left), estimateRows(right)) > MAX_BROADCAST_ROWS;
    return estimateResultCost(inputIndexes)
        + (isShuffled ? estimateShuffleCost(left) + estimateShuffleCost(right) : 0);
  }

  private double estimateShuffleCost(BitSet inputIndexes) {
    int stringCount = inputIndexes.stream().map(index -> countStrings(inputs.get(index))).sum();
    return SHUFFLE_COST * estimateRows(inputIndexes) * (1 + stringCount);
  }

  private static int countStrings(LogicalNode input) {
    return Collections.frequency(input.getTypes(), Expressions.VARCHAR);
  }

  /** Returns the rows of a join, weighted by the strings that its smaller inputs add to them. */
  double estimateResultCost(BitSet inputIndexes) {
    long stringCount =
        inputIndexes.stream()
            .mapToObj(inputs::get)
            .sorted(Comparator.comparingDouble(cardinality::estimateRows).reversed())
            .skip(1)
            .mapToLong(JoinGraph::countStrings)
            .sum();
    return estimateRows(inputIndexes) * (1 + STRING_COST * (double) stringCount);
  }

  /** Together, equalities have at most as many distinct values as the smallest input has rows. */
  private double estimateSelectivity(BitSet inputIndexes, List<Expression> terms) {
    double keyCount = 1;
    double selectivity = 1;
    for (Expression term : terms) {
      Optional<Equality> equality = Equality.parseConjunct(term);
      if (equality.isPresent()) {
        keyCount *=
            Math.max(
                estimateDistinctCount(equality.get().left()),
                estimateDistinctCount(equality.get().right()));
      } else {
        selectivity *= RowEstimator.estimateSelectivity(term);
      }
    }
    double maxKeyCount =
        inputIndexes.stream()
            .mapToDouble(input -> cardinality.estimateUnfilteredRows(inputs.get(input)))
            .min()
            .orElse(1);
    return selectivity / Math.min(keyCount, maxKeyCount);
  }

  private double estimateDistinctCount(Expression key) {
    if (!key.hasColumnIndex()) {
      return 1;
    }
    int inputIndex = inputOfColumn.get(key.getColumnIndex());
    return cardinality.estimateDistinctCount(
        inputs.get(inputIndex), key.getColumnIndex() - inputOfColumn.indexOf(inputIndex));
  }
}
