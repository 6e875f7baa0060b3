package dev.keelson.planner.relational;

import dev.keelson.planner.catalog.TableName;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.TableVersion;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.util.ImmutableBitSet;

/**
 * The relational algebra of a query whose names and types are resolved. An expression reads the
 * fields of its operator's input by index; those of a join's right input follow the left ones.
 */
public sealed interface BoundRelation {
  /** Returns the input of a SELECT without FROM. */
  static BoundRelation createOneRow() {
    return new Values(List.of(), List.of(List.of()));
  }

  /** A table or a view of the script. */
  record Scan(TableName name, Optional<TableVersion> version) implements BoundRelation {}

  record Values(List<RelDataType> types, List<List<RexNode>> rows) implements BoundRelation {}

  /** The only operator whose expressions may contain window functions. */
  record Project(BoundRelation input, List<RexNode> outputs) implements BoundRelation {}

  record Filter(BoundRelation input, RexNode condition) implements BoundRelation {}

  /**
   * Emits {@code keys}, then the results of {@code calls}.
   *
   * @param groupingSets indexes into {@code keys}; a repeated set repeats its rows
   */
  record Aggregate(
      BoundRelation input,
      List<RexNode> keys,
      List<ImmutableBitSet> groupingSets,
      List<RexCall> calls)
      implements BoundRelation {}

  /** If {@code isAsOf}, a left row joins only its nearest match by the condition's inequality. */
  record Join(
      JoinNode.Type type,
      BoundRelation left,
      int leftFieldCount,
      BoundRelation right,
      RexNode condition,
      boolean isAsOf)
      implements BoundRelation {}

  /** Evaluates {@code right} for each left row, with {@code arguments} as its parameters. */
  record LateralJoin(
      JoinNode.Type type, BoundRelation left, BoundRelation right, List<RexNode> arguments)
      implements BoundRelation {}

  /**
   * An inner or left join with the version of {@code table} at {@code time}, which reads the left
   * row.
   */
  record TemporalJoin(
      JoinNode.Type type, BoundRelation left, TableName table, RexNode time, RexNode condition)
      implements BoundRelation {}

  record SetOperation(
      SqlKind kind, boolean keepsDuplicates, BoundRelation left, BoundRelation right)
      implements BoundRelation {}

  record Sort(
      BoundRelation input,
      List<RexNode> keys,
      List<SortOrder> orders,
      long offset,
      OptionalLong limit)
      implements BoundRelation {
    public static final long MAX_ROW_COUNT = Long.MAX_VALUE / 2;
  }

  /** The elements of arrays, of maps or of a table function's result, side by side. */
  record Unnest(List<RexNode> collections, boolean expandsRows, boolean hasOrdinality)
      implements BoundRelation {}

  /** TUMBLE, HOP, CUMULATE or SESSION. {@code intervals} are the function's last arguments. */
  record TimeWindows(
      TimeWindowKind kind,
      BoundRelation input,
      int inputFieldCount,
      int timeField,
      RelDataType boundType,
      List<Integer> keyFields,
      List<RexNode> intervals)
      implements BoundRelation {}

  enum TimeWindowKind {
    TUMBLE,
    HOP,
    CUMULATE,
    SESSION
  }

  /** WITH RECURSIVE. {@code step} reads the {@link RecursionRows} with the same {@code id}. */
  record Recursion(long id, BoundRelation anchor, BoundRelation step, boolean isDistinct)
      implements BoundRelation {}

  /** The rows that the previous iteration added. */
  record RecursionRows(long id, List<RelDataType> types) implements BoundRelation {}

  /** An item of WITH that reads no parameter. It is computed once for all its references. */
  final class Shared implements BoundRelation {
    private final String name;
    private final BoundRelation definition;

    public Shared(String name, BoundRelation definition) {
      this.name = name;
      this.definition = definition;
    }

    public String getName() {
      return name;
    }

    public BoundRelation getDefinition() {
      return definition;
    }
  }

  /** Returns whether this relation reads a parameter of the subquery that contains it. */
  default boolean isCorrelated() {
    return !RexNodes.findCalls(listExpressions(), Operation.Parameter.class).isEmpty()
        || hasCorrelatedInput();
  }

  private boolean hasCorrelatedInput() {
    for (BoundRelation input : listInputs()) {
      if (input.isCorrelated()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the inputs that can read the same parameters as this relation. */
  default List<BoundRelation> listInputs() {
    return switch (this) {
      case Scan _, Values _, Unnest _, Recursion _, RecursionRows _, Shared _ -> List.of();
      case Project project -> List.of(project.input());
      case Filter filter -> List.of(filter.input());
      case Aggregate aggregate -> List.of(aggregate.input());
      case Join join -> List.of(join.left(), join.right());
      case LateralJoin join -> List.of(join.left());
      case TemporalJoin join -> List.of(join.left());
      case SetOperation operation -> List.of(operation.left(), operation.right());
      case Sort sort -> List.of(sort.input());
      case TimeWindows windows -> List.of(windows.input());
    };
  }

  /** Returns the expressions of this operator that can read parameters. */
  default List<? extends RexNode> listExpressions() {
    return switch (this) {
      case Scan _, SetOperation _, Sort _, TimeWindows _, Recursion _, RecursionRows _, Shared _ ->
          List.of();
      case Values values -> values.rows().stream().flatMap(List::stream).toList();
      case Project project -> project.outputs();
      case Filter filter -> List.of(filter.condition());
      case Aggregate aggregate ->
          Stream.concat(aggregate.keys().stream(), aggregate.calls().stream()).toList();
      case Join join -> List.of(join.condition());
      case LateralJoin join -> join.arguments();
      case TemporalJoin join -> List.of(join.time(), join.condition());
      case Unnest unnest -> unnest.collections();
    };
  }
}
