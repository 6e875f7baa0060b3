package dev.keelson.execution.join;

import static dev.keelson.execution.join.InequalityParser.createCall;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.kernel.TimeUnit;
import dev.keelson.execution.expression.function.kernel.Types;
import dev.keelson.execution.join.InequalityParser.Comparison;
import dev.keelson.execution.join.InequalityParser.Inputs;
import dev.keelson.execution.join.JoinInequality.Operand;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Solves a comparison such as {@code ABS(a.x - b.x) < 50} for the value of one input. The bounds
 * are DOUBLE values for operands of all types, so they cannot overflow. A margin covers their
 * rounding, and the join's condition still decides on each pair.
 */
record DifferenceBounds(InequalityParser parser) {
  private static final double VALUE_MARGIN = 1e-14;

  /** Covers the rounding of a REAL difference. */
  private static final double LIMIT_MARGIN = 1e-6;

  private static final Map<String, Double> MICROS_BY_UNIT =
      Map.of(
          "MICROSECOND", 1.0,
          "MILLISECOND", 1e3,
          "SECOND", 1e6,
          "MINUTE", 60e6,
          "HOUR", 3600e6,
          "DAY", 86_400e6,
          "WEEK", 7 * 86_400e6);

  /**
   * {@code (minuend - subtrahend) / unit}.
   *
   * @param unit 0 for numbers. For times, the microseconds of the unit to which the result is
   *     rounded.
   */
  private record Difference(Expression minuend, Expression subtrahend, double unit) {
    Difference swapOperands() {
      return new Difference(subtrahend, minuend, unit);
    }
  }

  Stream<Comparison> deriveBounds(Comparison comparison) {
    if (comparison.smaller().exemption().isPresent()
        || comparison.greater().exemption().isPresent()) {
      return Stream.empty();
    }
    Expression smaller = removeWideningCasts(comparison.smaller().value());
    Expression greater = removeWideningCasts(comparison.greater().value());
    boolean isAbsolute = BuiltInScalar.getFunction(smaller.getCall()) == BuiltInScalar.ABS;
    Stream<Difference> boundedDifferences =
        parseDifference(isAbsolute ? smaller.getCall().getArguments(0) : smaller).stream()
            .flatMap(found -> Stream.of(found, found.swapOperands()).limit(isAbsolute ? 2 : 1));
    return Stream.concat(
        boundedDifferences.flatMap(found -> solveComparison(found, greater, false).stream()),
        parseDifference(greater).stream()
            .flatMap(found -> solveComparison(found.swapOperands(), smaller, true).stream()));
  }

  private static Expression removeWideningCasts(Expression value) {
    if (BuiltInScalar.getFunction(value.getCall()) != BuiltInScalar.CAST) {
      return value;
    }
    Expression source = value.getCall().getArguments(0);
    TypeKind kind = getType(value).kind();
    boolean isWidening =
        kind == TypeKind.DOUBLE
            ? Types.isNumeric(getType(source))
            : Types.isExactNumeric(getType(source))
                && Types.isExactNumeric(getType(value))
                && getType(value).scale() >= getType(source).scale();
    return isWidening ? removeWideningCasts(source) : value;
  }

  private static Optional<Difference> parseDifference(Expression original) {
    Expression value = removeWideningCasts(original);
    List<Expression> arguments = value.getCall().getArgumentsList();
    BuiltInScalar function = BuiltInScalar.getFunction(value.getCall());
    return switch (function) {
      case SUBTRACT -> parseSubtraction(arguments.getFirst(), arguments.getLast(), getType(value));
      case IEEE_MATH ->
          getText(arguments.getFirst()).equals("SUBTRACT")
              ? parseSubtraction(arguments.get(1), arguments.get(2), getType(value))
              : Optional.empty();
      case TIMESTAMPDIFF, ZONED_DIFF ->
          Optional.ofNullable(
                  MICROS_BY_UNIT.get(getText(arguments.getFirst()).toUpperCase(Locale.ROOT)))
              .filter(
                  _ -> isDateOrTimestamp(arguments.get(1)) && isDateOrTimestamp(arguments.get(2)))
              .filter(_ -> arguments.size() == 3 || getText(arguments.getLast()).equals("UTC"))
              .map(unit -> new Difference(arguments.get(2), arguments.get(1), unit));
      default -> Optional.empty();
    };
  }

  private static Optional<Difference> parseSubtraction(
      Expression minuend, Expression subtrahend, DataType type) {
    if (isDateOrTimestamp(minuend) && isDateOrTimestamp(subtrahend)) {
      return type.kind() == TypeKind.INTERVAL_MONTH
          ? Optional.empty()
          : Optional.of(
              new Difference(
                  minuend, subtrahend, Types.isInteger(type) ? TimeUnit.MICROS_PER_DAY : 1));
    }
    boolean keepsDigits =
        type.scale() >= Math.max(getType(minuend).scale(), getType(subtrahend).scale());
    return Types.isNumeric(type) && keepsDigits
        ? Optional.of(new Difference(minuend, subtrahend, 0))
        : Optional.empty();
  }

  /**
   * Solves {@code difference <= limit}, or {@code limit <= -difference} if {@code isNegated}, for
   * the probe value, or for the build value if the limit reads the probe input.
   */
  private Optional<Comparison> solveComparison(
      Difference difference, Expression limit, boolean isNegated) {
    if (parser.findInputs(difference.minuend).addInputs(parser.findInputs(difference.subtrahend))
            != Inputs.BOTH
        || (!Types.isNumeric(getType(limit)) && !limit.getLiteral().hasLongValue())) {
      return Optional.empty();
    }
    Expression offset =
        Types.isNumeric(getType(limit))
            ? convertToDouble(limit)
            : createDouble((double) limit.getLiteral().getLongValue());
    if (isNegated) {
      offset = createArithmetic("MULTIPLY", offset, createDouble(-1));
    }
    if (difference.unit > 0) {
      offset =
          createArithmetic(
              "MULTIPLY",
              createArithmetic("ADD", offset, createDouble(1)),
              createDouble(difference.unit));
    }
    Inputs solvedInput = parser.findInputs(limit) == Inputs.PROBE ? Inputs.BUILD : Inputs.PROBE;
    boolean solvesMinuend = parser.findInputs(difference.minuend) == solvedInput;
    Expression solved = solvesMinuend ? difference.minuend : difference.subtrahend;
    Expression other = convertToDouble(solvesMinuend ? difference.subtrahend : difference.minuend);
    Expression margin =
        createArithmetic(
            "ADD", createMargin(other, VALUE_MARGIN), createMargin(offset, LIMIT_MARGIN));
    Expression bound =
        createArithmetic(
            solvesMinuend ? "ADD" : "SUBTRACT", other, createArithmetic("ADD", offset, margin));
    // NaN is the greatest value. It is no upper bound, and a difference of NaN exceeds any limit.
    if (solvesMinuend) {
      Optional<Expression> exemption =
          Optional.of(createCall(BuiltInScalar.ISNAN, DataType.BOOLEAN, convertToDouble(solved)))
              .filter(_ -> isNegated && getType(solved).isFloatingPoint());
      return Optional.of(
          new Comparison(
              new Operand(convertToDouble(solved), exemption), new Operand(bound), false));
    }
    Expression lowerBound =
        createCall(
            BuiltInScalar.REPLACE_NAN,
            DataType.DOUBLE,
            bound,
            createDouble(Double.NEGATIVE_INFINITY));
    return Optional.of(
        new Comparison(new Operand(lowerBound), new Operand(convertToDouble(solved)), false));
  }

  private static Expression createMargin(Expression value, double fraction) {
    return createArithmetic(
        "MULTIPLY", createCall(BuiltInScalar.ABS, DataType.DOUBLE, value), createDouble(fraction));
  }

  /** Returns a number, or the microseconds of a date or timestamp since the epoch. */
  private static Expression convertToDouble(Expression value) {
    Expression number =
        isDateOrTimestamp(value)
            ? createCall(BuiltInScalar.UNIX_MICROS, DataType.BIGINT, value)
            : value;
    return getType(number).equals(DataType.DOUBLE)
        ? number
        : createCall(BuiltInScalar.CAST, DataType.DOUBLE, number);
  }

  private static Expression createArithmetic(String operator, Expression left, Expression right) {
    Expression name = InequalityParser.createString(ByteString.copyFromUtf8(operator));
    return createCall(BuiltInScalar.IEEE_MATH, DataType.DOUBLE, name, left, right);
  }

  private static Expression createDouble(double value) {
    return Expression.newBuilder()
        .setType(TypeCodec.encodeType(DataType.DOUBLE))
        .setLiteral(Literal.newBuilder().setLongValue(LongColumn.encodeDouble(value)))
        .build();
  }

  private static boolean isDateOrTimestamp(Expression value) {
    return getType(value).kind() == TypeKind.DATE || Types.isTimestamp(getType(value));
  }

  private static String getText(Expression literal) {
    return literal.getLiteral().getBytesValue().toStringUtf8();
  }

  private static DataType getType(Expression value) {
    return TypeCodec.decodeType(value.getType());
  }
}
