package dev.keelson.planner.stage;

import dev.keelson.execution.join.JoinInequality;
import dev.keelson.execution.join.JoinInequality.Operand;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.planner.logical.RepeatedJoinInputs;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.RangeIndexNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Gives a join with inequalities a further key: the index of a sampled range of its keys and its
 * compared values. Each row is a point or an interval of those values, and two rows can match only
 * if they overlap. An interval is repeated in each of its ranges, and two intervals are joined only
 * in the range in which the later one starts.
 */
final class JoinRanges {
  /** Ranges are assigned to partitions by their hash, so several make a partition's size even. */
  private static final int RANGES_PER_PARTITION = 4;

  /** The values that a row of one input covers. An absent bound is infinite. */
  private record Extent(Optional<Operand> start, Optional<Operand> end) {
    boolean isPoint() {
      return start.equals(end) && start.orElseThrow().exemption().isEmpty();
    }

    Operand getAnyBound() {
      return start.or(this::end).orElseThrow();
    }
  }

  /** By input. Their expressions read the columns of that input alone. */
  private final List<Extent> extents;

  private final int sampledInput;

  private JoinRanges(List<Extent> extents, int largerInput) {
    this.extents = extents;
    this.sampledInput =
        !extents.get(largerInput).isPoint() && extents.get(1 - largerInput).isPoint()
            ? 1 - largerInput
            : largerInput;
  }

  /** Returns nothing unless the join {@code node} has an inequality by which it can be divided. */
  static Optional<JoinRanges> analyzeJoin(LogicalNode node, int largerInput) {
    JoinNode join = node.getOperator().getJoin();
    int probeCount = node.getInput(0).getColumnCount();
    List<JoinInequality> bounds =
        JoinInequality.chooseBounds(
            Joins.listInequalities(node).stream()
                .filter(found -> found.build().value().getType().equals(getType(found)))
                .map(
                    found ->
                        new JoinInequality(
                            exemptFailingRows(found.probe()),
                            exemptFailingRows(found.build()),
                            found.isLowerBound(),
                            found.isStrict()))
                .toList());
    if (bounds.isEmpty()) {
      return Optional.empty();
    }
    boolean isInterval =
        bounds.size() == 2 && getType(bounds.getFirst()).equals(getType(bounds.getLast()));
    // A scalar subquery counts the matches of a probe row, which therefore must not be repeated.
    int pointInput = join.getType() == JoinNode.Type.SINGLE ? 0 : largerInput;
    if (bounds.getFirst().getOperand(pointInput).exemption().isPresent()) {
      pointInput = 1 - pointInput;
    }
    List<Extent> extents = new ArrayList<>();
    for (int inputIndex = 0; inputIndex < 2; inputIndex++) {
      Extent extent =
          findExtent(bounds.subList(0, isInterval ? 2 : 1), inputIndex, inputIndex * probeCount);
      Optional<Operand> point = Optional.of(extent.getAnyBound());
      extents.add(
          !isInterval && inputIndex == pointInput && point.get().exemption().isEmpty()
              ? new Extent(point, point)
              : extent);
    }
    JoinRanges ranges = new JoinRanges(extents, largerInput);
    return Optional.of(ranges)
        .filter(
            _ ->
                ranges.listRepeatedInputs().stream()
                    .allMatch(index -> RepeatedJoinInputs.canRepeatInput(node, index)));
  }

  /**
   * Makes a row for which {@code operand} fails meet all rows of its key, so that the join's
   * condition decides whether that is an error. As for a hash key, an overflow does not count.
   */
  private static Operand exemptFailingRows(Operand operand) {
    if (operand.listExpressions().stream().noneMatch(Predicates::needsGuard)) {
      return operand;
    }
    Expression isFalseOrFails =
        Expressions.createCall(
            BuiltInScalar.IS_DISTINCT_FROM, Expressions.BOOLEAN, operand.value(), operand.value());
    List<Expression> exemptions =
        Nodes.concatenate(operand.exemption().stream().toList(), List.of(isFalseOrFails));
    return new Operand(
        operand.value(),
        Optional.of(Predicates.tolerateFailure(Expressions.combineDisjuncts(exemptions))));
  }

  private static TypeDescriptor getType(JoinInequality inequality) {
    return inequality.probe().value().getType();
  }

  private static Extent findExtent(List<JoinInequality> bounds, int inputIndex, int firstColumn) {
    UnaryOperator<Expression> shift =
        value -> Expressions.remapColumns(value, column -> column - firstColumn);
    Function<Boolean, Optional<Operand>> findBound =
        isStart ->
            bounds.stream()
                .filter(bound -> bound.isSmallerOperand(inputIndex) == isStart)
                .map(bound -> bound.getOperand(inputIndex))
                .map(found -> new Operand(shift.apply(found.value()), found.exemption().map(shift)))
                .findFirst();
    return new Extent(findBound.apply(true), findBound.apply(false));
  }

  int getSampledInput() {
    return sampledInput;
  }

  /** Returns the inputs whose rows can be in several ranges. */
  List<Integer> listRepeatedInputs() {
    return Stream.of(0, 1).filter(index -> !extents.get(index).isPoint()).toList();
  }

  /**
   * Returns {@code node} with the further key, and with an exchange below each input. It is the
   * analyzed join, apart from its type, its outputs, and columns that are appended to its inputs.
   */
  LogicalNode addRangeKey(LogicalNode node, double sampledRowCount, int partitionCount) {
    JoinNode original = node.getOperator().getJoin();
    int rangeCount = RANGES_PER_PARTITION * partitionCount;
    LogicalNode sample = createSample(node, sampledRowCount, rangeCount);
    boolean repeatsBoth = listRepeatedInputs().size() == 2;
    List<LogicalNode> inputs = new ArrayList<>();
    for (int inputIndex = 0; inputIndex < 2; inputIndex++) {
      int columnCount = node.getInput(inputIndex).getColumnCount();
      LogicalNode indexed = addRangeIndex(node, inputIndex, sample, rangeCount);
      List<Integer> columns = new ArrayList<>(Nodes.listRange(0, columnCount));
      columns.add(indexed.getColumnCount() - 1);
      if (repeatsBoth) {
        columns.add(indexed.getColumnCount() - 2);
      }
      inputs.add(
          Exchanges.addExchange(
              indexed.selectColumns(columns), List.of(columnCount), partitionCount));
    }
    LogicalNode probe = inputs.getFirst();
    LogicalNode build = inputs.getLast();
    JoinNode.Builder join =
        Joins.shiftBuildColumns(original, node.getInput(0).getColumnCount(), probe.getColumnCount())
            .addProbeKeyColumns(node.getInput(0).getColumnCount())
            .addBuildKeyColumns(node.getInput(1).getColumnCount())
            .clearReferencedKeyFraction()
            .setHasRangeKey(true);
    if (join.getNullsMatchCount() > 0) {
      join.addNullsMatch(false);
    }
    if (repeatsBoth) {
      List<Expression> columns = Joins.listInputColumns(probe, build);
      Expression isFirstRange =
          Expressions.combineDisjuncts(
              Stream.of(columns.get(probe.getColumnCount() - 1), columns.getLast())
                  .map(flag -> Expressions.compareWithInteger(BuiltInScalar.EQUAL, flag, 1))
                  .toList());
      join.setResidualCondition(
          Expressions.combineConjuncts(List.of(isFirstRange, join.getResidualCondition())));
    }
    return Joins.createJoin(join, probe, build).setName(node.getName());
  }

  /** The sample has no NULL value, so it has one order whether NULL is first or last. */
  private LogicalNode createSample(LogicalNode node, double rowCount, int rangeCount) {
    LogicalNode input = node.getInput(sampledInput);
    Expression value = createValue(extents.get(sampledInput).getAnyBound());
    LogicalNode rows =
        input.addProject(
            List.of(Expressions.createCall(BuiltInScalar.IS_NOT_NULL, Expressions.BOOLEAN, value)),
            Nodes.concatenate(input.getColumns(), List.of(value)));
    return RangePartitioning.createSample(
        rows, listKeys(node, sampledInput, input.getColumnCount(), false), rowCount, rangeCount);
  }

  private LogicalNode addRangeIndex(
      LogicalNode node, int inputIndex, LogicalNode sample, int rangeCount) {
    LogicalNode input = node.getInput(inputIndex);
    Extent extent = extents.get(inputIndex);
    Expression infinity = Expressions.createNull(sample.getTypes().getLast());
    List<Expression> columns = input.getColumns();
    RangeIndexNode.Builder ranges =
        RangeIndexNode.newBuilder()
            .setRangeCount(rangeCount)
            .addAllKeys(listKeys(node, inputIndex, columns.size(), isNullInfinite(extent.start)));
    columns.add(extent.start.map(JoinRanges::createValue).orElse(infinity));
    if (!extent.isPoint()) {
      ranges.addAllEndKeys(listKeys(node, inputIndex, columns.size(), !isNullInfinite(extent.end)));
      columns.add(extent.end.map(JoinRanges::createValue).orElse(infinity));
    }
    return RangePartitioning.addRangeIndex(input.addProject(columns), sample, ranges);
  }

  /** Otherwise a NULL matches no row, and is ordered so that its row gets one range. */
  private static boolean isNullInfinite(Optional<Operand> bound) {
    return bound.isEmpty() || bound.get().exemption().isPresent();
  }

  /** Returns the value of {@code bound}, or NULL for an exempt row. */
  private static Expression createValue(Operand bound) {
    TypeDescriptor type = bound.value().getType();
    return bound
        .exemption()
        .map(
            exemption ->
                Expressions.createCall(
                    BuiltInScalar.CASE,
                    type,
                    exemption,
                    Expressions.createNull(type),
                    bound.value()))
        .orElse(bound.value());
  }

  private static List<SortKey> listKeys(
      LogicalNode node, int inputIndex, int valueColumn, boolean areNullValuesFirst) {
    return Nodes.concatenate(
        Joins.getKeyColumns(node.getOperator().getJoin(), inputIndex).stream()
            .map(Nodes::createSortKey)
            .toList(),
        List.of(
            Nodes.createSortKey(valueColumn).toBuilder()
                .setNullsFirst(areNullValuesFirst)
                .build()));
  }
}
