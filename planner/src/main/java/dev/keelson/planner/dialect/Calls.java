package dev.keelson.planner.dialect;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.expression.DialectOperator;
import dev.keelson.planner.expression.ExactRexBuilder;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.relational.RexNodes;
import dev.keelson.spi.function.BuiltInScalar;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSpecialOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Builds typed expressions, whose errors are reported at {@code position}. */
record Calls(SqlParserPos position) {
  private static final RexBuilder BUILDER = new ExactRexBuilder();

  /** A lambda's parameter until {@link #createClosure} replaces it. Its operand identifies it. */
  private static final SqlOperator VARIABLE =
      new SqlSpecialOperator("$VARIABLE", SqlKind.OTHER_FUNCTION);

  private static final AtomicLong lastVariableId = new AtomicLong();

  RexNode createCall(SqlOperator operator, TrinoType type, List<RexNode> operands) {
    return BUILDER.makeCall(position, type.toCalciteType(), operator, operands);
  }

  RexNode createCall(BuiltInScalar function, TrinoType type, RexNode... operands) {
    return createCall(DialectOperator.createOperator(function), type, List.of(operands));
  }

  RexNode createCondition(SqlOperator operator, RexNode... operands) {
    return createCall(operator, TrinoType.BOOLEAN, List.of(operands));
  }

  RexNode retypeValue(RexNode value, TrinoType type) {
    return TrinoType.getType(value).equals(type)
        ? value
        : createCall(DialectOperator.RETYPE, type, List.of(value));
  }

  /** Returns {@code result}, or NULL where {@code source} is NULL. */
  RexNode propagateNull(RexNode source, RexNode result) {
    TrinoType type = TrinoType.getType(result);
    return createCall(
        SqlStdOperatorTable.CASE,
        type,
        List.of(
            createCondition(SqlStdOperatorTable.IS_NOT_NULL, source), result, createNull(type)));
  }

  static boolean isRowConstructor(RexNode value) {
    return isCall(value, BuiltInScalar.ROW);
  }

  static boolean isCall(RexNode value, BuiltInScalar function) {
    return value instanceof RexCall call
        && call.getOperator().equals(DialectOperator.createOperator(function));
  }

  static RexNode selectField(RexNode row, int fieldIndex) {
    return isRowConstructor(row)
        ? ((RexCall) row).getOperands().get(fieldIndex)
        : BUILDER.makeFieldAccess(row, fieldIndex);
  }

  static RexNode createNull(TrinoType type) {
    return BUILDER.makeNullLiteral(type.toCalciteType());
  }

  static RexNode createBoolean(boolean value) {
    return BUILDER.makeLiteral(value);
  }

  static RexNode createString(String value) {
    return BUILDER.makeLiteral(value);
  }

  static RexNode createBytes(byte[] value) {
    return BUILDER.makeBinaryLiteral(new org.apache.calcite.avatica.util.ByteString(value));
  }

  static RexNode createLong(long value) {
    return createNumber(BigDecimal.valueOf(value), TrinoType.BIGINT);
  }

  static RexNode createNumber(BigDecimal value, TrinoType type) {
    return type.kind().isFloatingPoint()
        ? BUILDER.makeApproxLiteral(value, type.toCalciteType())
        : BUILDER.makeExactLiteral(value, type.toCalciteType());
  }

  static Optional<String> findString(RexNode value) {
    return value instanceof RexLiteral literal && SqlTypeUtil.isCharacter(value.getType())
        ? Optional.ofNullable(literal.getValueAs(String.class))
        : Optional.empty();
  }

  static Optional<Number> findNumber(RexNode value) {
    return value instanceof RexLiteral literal && literal.getValue() instanceof Number number
        ? Optional.of(number)
        : Optional.empty();
  }

  /** Returns {@code value}, which the caller evaluates more than once. */
  static RexNode requireDeterministic(RexNode value) {
    if (!RexNodes.isDeterministic(value)) {
      throw createRandomValueError();
    }
    return value;
  }

  static KeelsonException createRandomValueError() {
    return new KeelsonException(
        ErrorCode.UNSUPPORTED,
        "A random value is not supported here; compute it in a subquery of FROM");
  }

  RexNode createVariable(TrinoType type) {
    return createCall(VARIABLE, type, List.of(createLong(lastVariableId.incrementAndGet())));
  }

  RexNode transformArray(RexNode array, UnaryOperator<RexNode> mapping) {
    RexNode element = createVariable(TrinoType.getType(array).components().getFirst());
    RexNode body = mapping.apply(element);
    return createClosure(
        BuiltInScalar.ARRAY_TRANSFORM,
        TrinoType.createArray(TrinoType.getType(body)),
        List.of(array),
        List.of(element),
        body);
  }

  /**
   * Calls {@code function} with {@code body}, the {@code operands}, and whatever the body reads
   * besides its {@code parameters}.
   */
  RexNode createClosure(
      BuiltInScalar function,
      TrinoType type,
      List<RexNode> operands,
      List<RexNode> parameters,
      RexNode body) {
    List<RexNode> columns = new ArrayList<>(parameters);
    RexNode closedBody =
        RexNodes.replaceNodes(
            body,
            node -> {
              if (parameters.contains(node)
                  || node instanceof RexInputRef
                  || RexNodes.findOperation(node) != null
                  || RexUtil.isCallTo(node, VARIABLE)) {
                return Optional.of(
                    createCall(
                        DialectOperator.CLOSURE_COLUMN,
                        TrinoType.getType(node),
                        List.of(createLong(Nodes.findOrAdd(columns, node)))));
              }
              return Optional.of(node).filter(_ -> RexUtil.isCallTo(node, DialectOperator.CLOSURE));
            });
    List<RexNode> arguments =
        new ArrayList<>(
            List.of(createCall(DialectOperator.CLOSURE, TrinoType.VARBINARY, List.of(closedBody))));
    arguments.addAll(operands);
    arguments.addAll(columns.subList(parameters.size(), columns.size()));
    return createCall(DialectOperator.createOperator(function), type, arguments);
  }
}
