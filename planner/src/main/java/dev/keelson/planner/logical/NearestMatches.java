package dev.keelson.planner.logical;

import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.protocol.plan.WindowNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;

/**
 * Restricts a join on {@code build.time <= probe.time} to the build rows that are nearest to each
 * probe row, as an ASOF JOIN is. A window gives each build row the time of its successor, which
 * makes the row an interval, and the join a range join.
 *
 * @param buildKeys the build values that the join requires to equal probe values
 * @param tieOrder among build rows with equal times, the first in this order is the nearest
 * @param rowCount the number of rows to keep per probe row, or of distinct times if {@code
 *     keepsTies}
 */
public record NearestMatches(
    JoinComparison comparison,
    List<Expression> buildKeys,
    List<OrderValue> tieOrder,
    long rowCount,
    boolean keepsTies) {
  /** The column index of {@code key} is not used. */
  public record OrderValue(Expression value, SortKey key) {}

  /** Returns the restricted form of {@code node}, over whose columns all expressions are. */
  public LogicalNode restrictJoin(LogicalNode node) {
    LogicalNode probe = node.getInput(0);
    LogicalNode build = node.getInput(1);
    List<Expression> columns = build.getColumns();
    UnaryOperator<Expression> shift =
        value -> Expressions.remapColumns(value, column -> column - probe.getColumnCount());
    ToIntFunction<Expression> addColumn = value -> Nodes.findOrAdd(columns, shift.apply(value));
    WindowNode.Builder window = WindowNode.newBuilder();
    buildKeys.stream().mapToInt(addColumn).distinct().forEach(window::addPartitionColumns);
    int timeColumn = addColumn.applyAsInt(comparison.buildValue());
    window.addOrderBuilder().setColumnIndex(timeColumn).setIsDescending(!comparison.isLowerBound());
    for (OrderValue tie : tieOrder) {
      window
          .addOrderBuilder()
          .setColumnIndex(addColumn.applyAsInt(tie.value))
          .setIsDescending(!tie.key.getIsDescending())
          .setNullsFirst(!tie.key.getNullsFirst());
    }
    window.addCalls(createSuccessorCall(timeColumn, columns));
    Expression hasTime =
        Expressions.createCall(
            BuiltInScalar.IS_NOT_NULL, Expressions.BOOLEAN, columns.get(timeColumn));
    LogicalNode intervals = Nodes.createWindow(build.addProject(List.of(hasTime), columns), window);
    Expression successor = Joins.listInputColumns(probe, intervals).getLast();
    Expression isNearest =
        Expressions.combineDisjuncts(
            List.of(
                Expressions.createCall(BuiltInScalar.IS_NULL, Expressions.BOOLEAN, successor),
                Expressions.createCall(
                    BuiltInScalar.NOT,
                    Expressions.BOOLEAN,
                    comparison.replaceBuildValue(successor))));
    JoinNode.Builder join = node.getOperator().getJoin().toBuilder();
    // An index prefers the first of two upper bounds.
    List<Expression> conjuncts =
        new ArrayList<>(Expressions.splitConjuncts(join.getResidualCondition()));
    conjuncts.add(conjuncts.indexOf(comparison.conjunct()) + 1, isNearest);
    join.setResidualCondition(Expressions.combineConjuncts(conjuncts));
    return Joins.createJoin(join, probe, intervals).setName(node.getName());
  }

  /** Returns the call for the time that is {@link #rowCount} rows or distinct times later. */
  private WindowCall.Builder createSuccessorCall(int timeColumn, List<Expression> columns) {
    TypeDescriptor type = columns.get(timeColumn).getType();
    List<Expression> arguments =
        new ArrayList<>(List.of(Expressions.createColumn(timeColumn, type)));
    Expression distance = Expressions.createLiteral(rowCount, Expressions.BIGINT);
    if (keepsTies) {
      FrameBound.Builder bound =
          FrameBound.newBuilder().setKind(FrameBound.Kind.FOLLOWING).setOffset(distance);
      return WindowCall.newBuilder()
          .setFunction(Nodes.createAggregateCall(BuiltInAggregate.FIRST_VALUE, type, arguments))
          .setFrameUnit(WindowCall.FrameUnit.GROUPS)
          .setFrameStart(bound)
          .setFrameEnd(bound);
    }
    if (rowCount > 1) {
      arguments.add(
          Expressions.createColumn(Nodes.findOrAdd(columns, distance), Expressions.BIGINT));
    }
    return WindowCall.newBuilder()
        .setFunction(Nodes.createAggregateCall(BuiltInAggregate.LEAD, type, arguments))
        .setFrameUnit(WindowCall.FrameUnit.ROWS)
        .setFrameEnd(FrameBound.newBuilder().setKind(FrameBound.Kind.CURRENT_ROW));
  }
}
