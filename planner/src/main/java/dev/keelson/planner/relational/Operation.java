package dev.keelson.planner.relational;

import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.WindowCall;
import java.util.List;
import java.util.Optional;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlKind;

/**
 * The operator of an expression that no scalar kernel computes, because its value depends on other
 * rows. {@link RexNodes#createCall} embeds it in Calcite's expression tree.
 */
public sealed interface Operation {
  /**
   * A value that the innermost enclosing subquery or lateral join gets from its outer row. A value
   * from further out passes through a parameter at each level.
   */
  record Parameter(int index) implements Operation {}

  /**
   * The call's operands are the values that ANY compares, then the arguments of the parameters.
   *
   * @param kind SCALAR_QUERY, EXISTS, or the comparison of ANY
   * @param tag distinguishes equal scalar subqueries that contain a {@link RandomCall}
   */
  record Subquery(SqlKind kind, BoundRelation relation, int comparedCount, Optional<RandomCall> tag)
      implements Operation {
    Subquery removeTag() {
      return new Subquery(kind, relation, comparedCount, Optional.empty());
    }
  }

  /** The call's operands are the arguments, the FILTER condition if any, and the sort keys. */
  record Aggregation(
      SqlAggFunction function, boolean isDistinct, boolean hasFilter, List<SortOrder> orders)
      implements Operation {}

  /** The call's operands are the partition keys, the sort keys and the arguments. */
  record WindowFunction(
      SqlAggFunction function,
      boolean isDistinct,
      boolean ignoresNulls,
      int partitionKeyCount,
      List<SortOrder> orders,
      Frame frame)
      implements Operation {}

  /**
   * Has the value of its operand, and distinguishes it from other expressions with the same text.
   */
  sealed interface Tag extends Operation {}

  /**
   * Marks one call of a function such as RAND, or one scalar subquery that contains such a call.
   */
  record RandomCall(int index) implements Tag {}

  /** Marks an output of the select list, and each reference to it by its alias or ordinal. */
  record Output(int index) implements Tag {}

  /** Marks a key of grouping sets that Calcite finds equal to a key with other written operands. */
  record KeySpelling(List<RexNode> writtenOperands) implements Tag {}

  record Frame(WindowCall.FrameUnit unit, Bound start, Bound end, WindowCall.Exclusion exclusion) {}

  record Bound(FrameBound.Kind kind, Optional<RexNode> offset) {}
}
