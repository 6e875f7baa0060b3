package dev.keelson.execution.expression.function;

import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.Literals;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import java.util.ArrayList;
import java.util.List;

/**
 * Translates an expression of 64-bit values to a {@link LoopProgram}. Every branch is computed for
 * every row, and each value carries its own error flag, which a conditional discards with the
 * value.
 */
final class LoopTranslator {
  private static final int ZERO = LoopProgram.ZERO;

  /** The registers of one subexpression. A NULL value is zero. */
  record Value(int bits, int isNull, int error) {}

  /** The expression contains something that only a kernel computes. */
  static final class UntranslatableException extends Exception {
    private static final long serialVersionUID = 1;

    UntranslatableException() {
      super(null, null, false, false);
    }
  }

  private final LoopProgram program;
  private final List<Integer> columnIndexes;
  private final long nullableInputs;

  /** Bit {@code i} of {@code nullableInputs} is set if {@code columnIndexes[i]} has NULL flags. */
  LoopTranslator(LoopProgram program, List<Integer> columnIndexes, long nullableInputs) {
    this.program = program;
    this.columnIndexes = columnIndexes;
    this.nullableInputs = nullableInputs;
  }

  Value translateExpression(Expression expression) throws UntranslatableException {
    DataType type = TypeCodec.decodeType(expression.getType());
    require(type.getLayout() == ColumnLayout.LONG && type.kind() != TypeKind.REAL);
    if (expression.hasColumnIndex()) {
      int input = columnIndexes.indexOf(expression.getColumnIndex());
      return new Value(
          program.loadValue(input),
          (nullableInputs >>> input & 1) == 0 ? ZERO : program.loadNullFlag(input),
          ZERO);
    }
    if (!expression.hasCall()) {
      LongColumn constant = (LongColumn) Literals.createColumn(expression.getLiteral(), type, 1);
      return new Value(
          program.loadConstant(constant.getLong(0)),
          program.loadConstant(constant.isNull(0) ? 1 : 0),
          ZERO);
    }
    Call call = expression.getCall();
    require(call.getClassName().isEmpty() && call.getArgumentsCount() > 0);
    if (call.getFunctionName().equals("timestampdiff")) {
      return translateDifference(call, type);
    }
    List<Value> operands = new ArrayList<>();
    for (Expression argument : call.getArgumentsList()) {
      operands.add(translateExpression(argument));
    }
    return translateCall(call, type, operands);
  }

  private Value translateCall(Call call, DataType type, List<Value> operands)
      throws UntranslatableException {
    String name = call.getFunctionName();
    Value first = operands.getFirst();
    Value last = operands.getLast();
    DataType firstType = getType(call, 0);
    return switch (name) {
      case "and", "or" ->
          operands.stream()
              .reduce((left, right) -> translateLogical(name.equals("and"), left, right))
              .orElseThrow();
      case "not" -> createStrict(program.not(first.bits()), ZERO, first, first);
      case "is_null" -> new Value(first.isNull(), ZERO, first.error());
      case "is_not_null" -> new Value(program.not(first.isNull()), ZERO, first.error());
      case "case" -> translateCase(operands);
      case "coalesce" ->
          operands.stream()
              .reduce((left, right) -> selectValue(left.isNull(), left.error(), right, left))
              .orElseThrow();
      case "least", "greatest" ->
          operands.stream()
              .reduce((left, right) -> translateExtremum(name.equals("least"), type, left, right))
              .orElseThrow();
      case "equal", "not_equal", "less", "less_or_equal", "greater", "greater_or_equal" ->
          createStrict(
              compareValues(name, firstType, first.bits(), last.bits()), ZERO, first, last);
      case "add", "subtract", "multiply", "divide", "modulo" ->
          translateArithmetic(call, type, first, last);
      case "cast" -> translateCast(firstType, type, first);
      case "floor" -> {
        require(
            operands.size() == 1
                && firstType.equals(DataType.DOUBLE)
                && type.equals(DataType.DOUBLE));
        yield new Value(program.call("floor", first.bits()), first.isNull(), first.error());
      }
      default -> throw new UntranslatableException();
    };
  }

  /** Returns a result that is NULL, and has no error of its own, if an operand is NULL. */
  private Value createStrict(int bits, int error, Value left, Value right) {
    int isNull = program.or(left.isNull(), right.isNull());
    return new Value(
        program.select(isNull, ZERO, bits),
        isNull,
        program.or(program.or(left.error(), right.error()), program.select(isNull, ZERO, error)));
  }

  private Value selectValue(int condition, int conditionError, Value ifTrue, Value ifFalse) {
    return new Value(
        program.select(condition, ifTrue.bits(), ifFalse.bits()),
        program.select(condition, ifTrue.isNull(), ifFalse.isNull()),
        program.or(conditionError, program.select(condition, ifTrue.error(), ifFalse.error())));
  }

  private Value translateCase(List<Value> operands) {
    Value result = operands.getLast();
    for (int index = operands.size() - 3; index >= 0; index -= 2) {
      Value condition = operands.get(index);
      result = selectValue(condition.bits(), condition.error(), operands.get(index + 1), result);
    }
    return result;
  }

  private Value translateLogical(boolean isAnd, Value left, Value right) {
    int leftDecides = isAnd ? program.not(program.or(left.bits(), left.isNull())) : left.bits();
    int rightDecides = isAnd ? program.not(program.or(right.bits(), right.isNull())) : right.bits();
    return new Value(
        isAnd
            ? program.select(left.bits(), right.bits(), ZERO)
            : program.or(left.bits(), right.bits()),
        program.select(
            program.or(leftDecides, rightDecides), ZERO, program.or(left.isNull(), right.isNull())),
        program.or(left.error(), program.select(leftDecides, ZERO, right.error())));
  }

  private Value translateExtremum(boolean isLeast, DataType type, Value left, Value right) {
    int isLeftBetter = compareValues(isLeast ? "less" : "greater", type, left.bits(), right.bits());
    int choosesLeft = program.select(left.isNull(), ZERO, program.or(right.isNull(), isLeftBetter));
    return selectValue(choosesLeft, program.or(left.error(), right.error()), left, right);
  }

  private int compareValues(String name, DataType type, int leftBits, int rightBits) {
    int left = type.isFloatingPoint() ? program.call("orderDouble", leftBits) : leftBits;
    int right = type.isFloatingPoint() ? program.call("orderDouble", rightBits) : rightBits;
    return switch (name) {
      case "equal" -> program.call("equal", left, right);
      case "not_equal" -> program.not(program.call("equal", left, right));
      case "less" -> program.call("less", left, right);
      case "greater" -> program.call("less", right, left);
      case "less_or_equal" -> program.not(program.call("less", right, left));
      default -> program.not(program.call("less", left, right));
    };
  }

  private Value translateArithmetic(Call call, DataType type, Value left, Value right)
      throws UntranslatableException {
    String name = call.getFunctionName();
    DataType leftType = getType(call, 0);
    DataType rightType = getType(call, 1);
    if (type.isFloatingPoint()) {
      require(leftType.equals(type) && rightType.equals(type) && !name.equals("modulo"));
      int bits = program.call(name + "Doubles", left.bits(), right.bits());
      return createStrict(bits, program.call("checkFinite", bits), left, right);
    }
    require(
        Types.isExactNumeric(type)
            && Types.isExactNumeric(leftType)
            && Types.isExactNumeric(rightType));
    if (name.equals("divide") || name.equals("modulo")) {
      require(
          Types.isInteger(type)
              && leftType.equals(type)
              && Types.isInteger(rightType)
              && call.getArguments(1).getLiteral().getLongValue() > 0);
      return createStrict(program.call(name, left.bits(), right.bits()), ZERO, left, right);
    }
    if (name.equals("multiply")) {
      require(type.scale() == leftType.scale() + rightType.scale());
      return checkRange(applyExact(name, left, right), type);
    }
    return checkRange(
        applyExact(name, rescaleValue(left, leftType, type), rescaleValue(right, rightType, type)),
        type);
  }

  private Value applyExact(String name, Value left, Value right) {
    String checkName = "check" + Character.toUpperCase(name.charAt(0)) + name.substring(1);
    return createStrict(
        program.call(name, left.bits(), right.bits()),
        program.call(checkName, left.bits(), right.bits()),
        left,
        right);
  }

  private Value rescaleValue(Value value, DataType source, DataType target)
      throws UntranslatableException {
    require(source.scale() <= target.scale());
    int factor = program.loadConstant(Decimals.getPowerOfTen(target.scale() - source.scale()));
    return source.scale() == target.scale()
        ? value
        : applyExact("multiply", value, new Value(factor, ZERO, ZERO));
  }

  private Value checkRange(Value value, DataType type) {
    if (type.kind() == TypeKind.BIGINT) {
      return value;
    }
    int error =
        program.call(
            "checkRange",
            value.bits(),
            program.loadConstant(Types.getMinValue(type)),
            program.loadConstant(Types.getMaxValue(type)));
    return new Value(value.bits(), value.isNull(), program.or(value.error(), error));
  }

  private Value translateCast(DataType source, DataType target, Value value)
      throws UntranslatableException {
    if (Types.isExactNumeric(source) && Types.isExactNumeric(target)) {
      return checkRange(rescaleValue(value, source, target), target);
    }
    if (Types.isInteger(source) && target.isFloatingPoint()) {
      return new Value(
          program.call("convertToDouble", value.bits()), value.isNull(), value.error());
    }
    if (source.isFloatingPoint() && Types.isInteger(target)) {
      int largestBits = program.loadConstant(NumericCasts.getLargestSafeBits(target));
      return new Value(
          program.call("convertToInteger", value.bits()),
          value.isNull(),
          program.or(value.error(), program.call("checkMagnitude", value.bits(), largestBits)));
    }
    require(Types.isTimestamp(source) && target.kind() == TypeKind.DATE);
    return new Value(
        program.call("floorDivide", value.bits(), program.loadConstant(TimeUnit.MICROS_PER_DAY)),
        value.isNull(),
        value.error());
  }

  private Value translateDifference(Call call, DataType type) throws UntranslatableException {
    require(call.getArguments(0).hasLiteral() && Types.isInteger(type));
    TimeUnit unit =
        TimeUnit.parseUnit(call.getArguments(0).getLiteral().getBytesValue().toStringUtf8());
    require(
        !unit.isMonthBased()
            && Types.isTimestamp(getType(call, 1))
            && Types.isTimestamp(getType(call, 2)));
    Value micros =
        applyExact(
            "subtract",
            translateExpression(call.getArguments(2)),
            translateExpression(call.getArguments(1)));
    return checkRange(
        new Value(
            program.call("divide", micros.bits(), program.loadConstant(unit.getMicroCount())),
            micros.isNull(),
            micros.error()),
        type);
  }

  private static DataType getType(Call call, int argumentIndex) {
    return TypeCodec.decodeType(call.getArguments(argumentIndex).getType());
  }

  private static void require(boolean isTranslatable) throws UntranslatableException {
    if (!isTranslatable) {
      throw new UntranslatableException();
    }
  }
}
