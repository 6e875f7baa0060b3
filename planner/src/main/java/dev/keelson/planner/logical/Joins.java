package dev.keelson.planner.logical;

import dev.keelson.execution.join.JoinInequality;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Builds and inspects joins. Their column indexes count probe columns, then build columns. */
public final class Joins {
  private Joins() {}

  /** Returns a join that emits all columns and has no keys; the optimizer finds them. */
  public static LogicalNode createJoin(
      JoinNode.Type type, LogicalNode probe, LogicalNode build, List<Expression> conjuncts) {
    JoinNode.Builder join = JoinNode.newBuilder().setType(type);
    if (!conjuncts.isEmpty()) {
      join.setResidualCondition(Expressions.combineConjuncts(conjuncts));
    }
    int columnCount = probe.getColumnCount() + (isFiltering(type) ? 0 : build.getColumnCount());
    IntStream.range(0, columnCount).forEach(join::addOutputColumns);
    return createJoin(join, probe, build);
  }

  public static LogicalNode createJoin(
      JoinNode.Builder join, LogicalNode probe, LogicalNode build) {
    List<Expression> columns = listInputColumns(probe, build);
    List<TypeDescriptor> types =
        join.getOutputColumnsList().stream().map(index -> columns.get(index).getType()).toList();
    return LogicalNode.create(PlanNode.newBuilder().setJoin(join), types, probe, build);
  }

  /** Returns the join {@code node} on a probe input with appended columns, emitting all columns. */
  public static LogicalNode widenProbe(LogicalNode node, LogicalNode probe) {
    LogicalNode build = node.getInput(1);
    JoinNode.Builder join =
        shiftBuildColumns(
                node.getOperator().getJoin(),
                node.getInput(0).getColumnCount(),
                probe.getColumnCount())
            .clearOutputColumns()
            .addAllOutputColumns(
                Nodes.listRange(0, probe.getColumnCount() + build.getColumnCount()));
    return createJoin(join, probe, build).setName(node.getName());
  }

  /** Returns {@code join} for a probe input to which columns have been appended. */
  public static JoinNode.Builder shiftBuildColumns(
      JoinNode join, int oldProbeCount, int newProbeCount) {
    return remapBuildColumns(join, oldProbeCount, column -> column + newProbeCount - oldProbeCount)
        .clearBuildKeyColumns()
        .addAllBuildKeyColumns(join.getBuildKeyColumnsList());
  }

  /** Returns {@code rows} of one input of the join {@code node}, with NULLs for the other input. */
  public static LogicalNode padWithNulls(LogicalNode node, int inputIndex, LogicalNode rows) {
    List<Expression> columns = new ArrayList<>();
    node.getInput(1 - inputIndex)
        .getTypes()
        .forEach(type -> columns.add(Expressions.createNull(type)));
    columns.addAll(inputIndex * columns.size(), rows.getColumns());
    return rows.addProject(columns);
  }

  /** Returns {@code join} for a build input in which {@code buildMapping} finds each column. */
  public static JoinNode.Builder remapBuildColumns(
      JoinNode join, int probeCount, IntUnaryOperator buildMapping) {
    IntUnaryOperator mapping =
        column ->
            column < probeCount
                ? column
                : probeCount + buildMapping.applyAsInt(column - probeCount);
    JoinNode.Builder result = join.toBuilder().clearBuildKeyColumns().clearOutputColumns();
    join.getBuildKeyColumnsList()
        .forEach(key -> result.addBuildKeyColumns(buildMapping.applyAsInt(key)));
    join.getOutputColumnsList()
        .forEach(column -> result.addOutputColumns(mapping.applyAsInt(column)));
    if (join.hasResidualCondition()) {
      result.setResidualCondition(Expressions.remapColumns(join.getResidualCondition(), mapping));
    }
    return result;
  }

  /** Returns references to the columns of both inputs, as the join's condition sees them. */
  public static List<Expression> listInputColumns(LogicalNode probe, LogicalNode build) {
    List<Expression> columns = probe.getColumns();
    for (TypeDescriptor type : build.getTypes()) {
      columns.add(Expressions.createColumn(columns.size(), type));
    }
    return columns;
  }

  /** Returns the join's keys as equalities, then the conjuncts of its residual condition. */
  public static List<Expression> listConjuncts(LogicalNode node) {
    JoinNode join = node.getOperator().getJoin();
    List<Expression> columns = listInputColumns(node.getInput(0), node.getInput(1));
    List<Expression> conjuncts = new ArrayList<>();
    for (int keyIndex = 0; keyIndex < join.getProbeKeyColumnsCount(); keyIndex++) {
      Expression probeKey = columns.get(join.getProbeKeyColumns(keyIndex));
      Expression buildKey =
          columns.get(node.getInput(0).getColumnCount() + join.getBuildKeyColumns(keyIndex));
      conjuncts.add(
          matchesNulls(join, keyIndex)
              ? createNullSafeEquality(probeKey, buildKey)
              : Expressions.createCall(
                  BuiltInScalar.EQUAL, Expressions.BOOLEAN, probeKey, buildKey));
    }
    if (join.hasResidualCondition()) {
      conjuncts.addAll(Expressions.splitConjuncts(join.getResidualCondition()));
    }
    return conjuncts;
  }

  public static List<JoinInequality> listInequalities(LogicalNode node) {
    int probeCount = node.getInput(0).getColumnCount();
    return JoinInequality.findInequalities(
        node.getOperator().getJoin().getResidualCondition(), column -> column < probeCount);
  }

  public static Expression createNullSafeEquality(Expression left, Expression right) {
    return Expressions.createCall(
        BuiltInScalar.NOT,
        Expressions.BOOLEAN,
        Expressions.createCall(BuiltInScalar.IS_DISTINCT_FROM, Expressions.BOOLEAN, left, right));
  }

  public static List<Expression> createNullSafeEqualities(
      List<Expression> left, List<Expression> right) {
    return IntStream.range(0, left.size())
        .mapToObj(index -> createNullSafeEquality(left.get(index), right.get(index)))
        .toList();
  }

  /** Appends to each row the columns of its group, which follow the keys in {@code groups}. */
  public static LogicalNode joinGroups(
      JoinNode.Type type, LogicalNode rows, List<Integer> keys, LogicalNode groups) {
    int rowColumnCount = rows.getColumnCount();
    JoinNode.Builder join =
        JoinNode.newBuilder()
            .setType(type)
            .addAllProbeKeyColumns(keys)
            .addAllBuildKeyColumns(Nodes.listRange(0, keys.size()))
            .addAllNullsMatch(Collections.nCopies(keys.size(), true))
            .addAllOutputColumns(Nodes.listRange(0, rowColumnCount))
            .addAllOutputColumns(
                Nodes.listRange(
                    rowColumnCount + keys.size(), rowColumnCount + groups.getColumnCount()));
    return createJoin(join, rows, groups).setName(rows.getName());
  }

  /** Returns the semi or anti join on all columns, in which NULL matches NULL. */
  public static LogicalNode filterByRows(JoinNode.Type type, LogicalNode probe, LogicalNode build) {
    List<Expression> columns = listInputColumns(probe, build);
    return createJoin(
        type,
        probe,
        build,
        createNullSafeEqualities(
            probe.getColumns(), columns.subList(probe.getColumnCount(), columns.size())));
  }

  public static boolean matchesNulls(JoinNode join, int keyIndex) {
    return join.getNullsMatchCount() > 0 && join.getNullsMatch(keyIndex);
  }

  public static List<Integer> getKeyColumns(JoinNode join, int inputIndex) {
    return inputIndex == 0 ? join.getProbeKeyColumnsList() : join.getBuildKeyColumnsList();
  }

  /** Returns whether the join emits a subset of the probe rows. */
  public static boolean isFiltering(JoinNode.Type type) {
    return type == JoinNode.Type.SEMI || type == JoinNode.Type.ANTI;
  }

  /** Returns whether the join emits the rows of an input that have no match. */
  public static boolean emitsUnmatchedRows(JoinNode.Type type, int inputIndex) {
    return switch (type) {
      case FULL -> true;
      case LEFT, SINGLE, ANTI -> inputIndex == 0;
      case RIGHT -> inputIndex == 1;
      case INNER, SEMI, UNRECOGNIZED -> false;
    };
  }

  public static boolean canSwapInputs(JoinNode.Type type) {
    return !isFiltering(type) && type != JoinNode.Type.SINGLE;
  }

  /** Exchanges the probe and build inputs of {@code node}, and keeps its output. */
  public static void swapInputs(LogicalNode node) {
    JoinNode join = node.getOperator().getJoin();
    int probeCount = node.getInput(0).getColumnCount();
    int buildCount = node.getInput(1).getColumnCount();
    IntUnaryOperator mapping =
        index -> index < probeCount ? index + buildCount : index - probeCount;
    JoinNode.Builder swapped =
        JoinNode.newBuilder()
            .setType(
                switch (join.getType()) {
                  case LEFT -> JoinNode.Type.RIGHT;
                  case RIGHT -> JoinNode.Type.LEFT;
                  default -> join.getType();
                })
            .addAllProbeKeyColumns(join.getBuildKeyColumnsList())
            .addAllBuildKeyColumns(join.getProbeKeyColumnsList())
            .addAllNullsMatch(join.getNullsMatchList())
            .setHasRangeKey(join.getHasRangeKey())
            .setReferencedKeyFraction(join.getReferencedKeyFraction());
    join.getOutputColumnsList()
        .forEach(index -> swapped.addOutputColumns(mapping.applyAsInt(index)));
    if (join.hasResidualCondition()) {
      swapped.setResidualCondition(Expressions.remapColumns(join.getResidualCondition(), mapping));
    }
    node.replaceWith(createJoin(swapped, node.getInput(1), node.getInput(0)));
  }
}
