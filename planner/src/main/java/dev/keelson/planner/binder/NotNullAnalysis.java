package dev.keelson.planner.binder;

import dev.keelson.columnar.Cancellation;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.relational.BoundRelation;
import dev.keelson.planner.relational.Operation;
import dev.keelson.planner.relational.RexNodes;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.util.ImmutableBitSet;

/** Proves that an expression is never NULL, so that COUNT of it is COUNT(*). */
final class NotNullAnalysis {
  private static final Set<SqlKind> COUNTING_KINDS =
      Set.of(SqlKind.COUNT, SqlKind.ROW_NUMBER, SqlKind.RANK, SqlKind.DENSE_RANK);
  private static final Set<SqlKind> VALUE_AGGREGATE_KINDS =
      Set.of(SqlKind.SUM, SqlKind.AVG, SqlKind.MIN, SqlKind.MAX);

  /** These give NULL only for a NULL argument. */
  private static final Set<BuiltInScalar> TOTAL_FUNCTIONS =
      Set.of(
          BuiltInScalar.ABS,
          BuiltInScalar.ROUND,
          BuiltInScalar.CONCATENATE,
          BuiltInScalar.UPPER,
          BuiltInScalar.LOWER,
          BuiltInScalar.LENGTH,
          BuiltInScalar.SUBSTRING,
          BuiltInScalar.REPLACE);

  private NotNullAnalysis() {}

  /** {@code value} reads the fields of {@code input}. False means that there is no proof. */
  static boolean isNotNull(RexNode value, BoundRelation input) {
    return switch (value) {
      case RexLiteral literal -> !literal.isNull();
      case RexInputRef field -> isFieldNotNull(input, field.getIndex());
      case RexCall call -> isCallNotNull(call, input);
      default -> false;
    };
  }

  private static boolean isCallNotNull(RexCall call, BoundRelation input) {
    List<RexNode> operands = call.getOperands();
    if (RexNodes.findOperation(call) instanceof Operation.Tag) {
      return isNotNull(operands.getFirst(), input);
    }
    return switch (call.getKind()) {
      case IS_NULL, IS_NOT_NULL -> true;
      case COALESCE, NVL -> operands.stream().anyMatch(operand -> isNotNull(operand, input));
      // A comparison of rows is NULL if a field is.
      case EQUALS, NOT_EQUALS, LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL ->
          operands.stream()
              .allMatch(
                  operand -> SqlTypeUtil.isAtomic(operand.getType()) && isNotNull(operand, input));
      case CAST, PLUS, MINUS, TIMES, DIVIDE, MOD, MINUS_PREFIX, AND, OR, NOT, FLOOR, CEIL, TRIM ->
          operands.stream().allMatch(operand -> isNotNull(operand, input));
      // The operands are pairs of a condition and a result, then the result of ELSE.
      case CASE ->
          isNotNull(operands.getLast(), input)
              && IntStream.range(0, operands.size() / 2)
                  .allMatch(branch -> isNotNull(operands.get(2 * branch + 1), input));
      default ->
          RexNodes.findOperation(call) instanceof Operation.WindowFunction window
              ? COUNTING_KINDS.contains(window.function().getKind())
              : TOTAL_FUNCTIONS.contains(BuiltInScalar.getBySqlName(call.getOperator().getName()))
                  && operands.stream().allMatch(operand -> isNotNull(operand, input));
    };
  }

  private static boolean isFieldNotNull(BoundRelation relation, int index) {
    Cancellation.checkInterrupt();
    return switch (relation) {
      case BoundRelation.Project project ->
          isNotNull(project.outputs().get(index), project.input());
      case BoundRelation.Filter filter -> isFieldNotNull(filter.input(), index);
      case BoundRelation.Sort sort -> isFieldNotNull(sort.input(), index);
      case BoundRelation.Join join ->
          index < join.leftFieldCount()
              ? !Joins.emitsUnmatchedRows(join.type(), 1) && isFieldNotNull(join.left(), index)
              : !Joins.emitsUnmatchedRows(join.type(), 0)
                  && isFieldNotNull(join.right(), index - join.leftFieldCount());
      case BoundRelation.SetOperation operation ->
          isFieldNotNull(operation.left(), index) && isFieldNotNull(operation.right(), index);
      case BoundRelation.TimeWindows windows -> index >= windows.inputFieldCount();
      case BoundRelation.Aggregate aggregate -> isGroupFieldNotNull(aggregate, index);
      default -> false;
    };
  }

  private static boolean isGroupFieldNotNull(BoundRelation.Aggregate aggregate, int index) {
    if (index < aggregate.keys().size()) {
      return aggregate.groupingSets().stream().allMatch(set -> set.get(index))
          && isNotNull(aggregate.keys().get(index), aggregate.input());
    }
    RexCall call = aggregate.calls().get(index - aggregate.keys().size());
    Operation.Aggregation aggregation = RexNodes.getOperation(call, Operation.Aggregation.class);
    SqlKind kind = aggregation.function().getKind();
    boolean hasRows =
        !aggregation.hasFilter()
            && aggregate.groupingSets().stream().noneMatch(ImmutableBitSet::isEmpty);
    return kind == SqlKind.COUNT
        || (hasRows
            && VALUE_AGGREGATE_KINDS.contains(kind)
            && isNotNull(call.getOperands().getFirst(), aggregate.input()));
  }
}
