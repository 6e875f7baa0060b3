package dev.keelson.planner.dialect;

import static dev.keelson.planner.dialect.TrinoType.getType;

import com.google.common.collect.Lists;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;

/**
 * Derives the sign that the floating-point zeros in a value have in Trino. A sign is a BOOLEAN
 * expression: TRUE if they are negative, and NULL if that is unknown. It has no meaning in a row
 * without a zero.
 */
final class ZeroSigns {
  static final RexNode POSITIVE = Calls.createBoolean(false);
  static final RexNode NEGATIVE = Calls.createBoolean(true);
  static final RexNode UNKNOWN = Calls.createNull(TrinoType.BOOLEAN);

  /** Marks a value that never contains a zero. {@link #toExpression} replaces it. */
  static final RexNode NO_ZERO = Calls.createLong(0);

  private static final Calls CALLS = new Calls(SqlParserPos.ZERO);

  record SignedValue(RexNode value, RexNode sign) {}

  private ZeroSigns() {}

  static boolean hasFloatingPoint(RexNode value) {
    return getType(value).streamParts().anyMatch(part -> part.kind().isFloatingPoint());
  }

  static RexNode toExpression(RexNode sign) {
    return sign.equals(NO_ZERO) ? POSITIVE : sign;
  }

  /** Returns the sign for another operator or closure, which cannot evaluate {@code sign}. */
  static RexNode toConstant(RexNode sign) {
    return sign instanceof RexLiteral ? sign : UNKNOWN;
  }

  /** Returns the constant sign of a value that can come from any of the sources. */
  static RexNode mergeSigns(List<RexNode> sourceSigns) {
    return sourceSigns.stream()
        .map(ZeroSigns::toConstant)
        .filter(sign -> !sign.equals(NO_ZERO))
        .reduce((left, right) -> left.equals(right) ? left : UNKNOWN)
        .orElse(NO_ZERO);
  }

  static RexNode getLiteralSign(double value) {
    return value != 0 ? NO_ZERO : Calls.createBoolean(1 / value < 0);
  }

  /** Trino's sums start at positive zero. */
  static RexNode deriveAggregateSign(SqlOperator function, List<SignedValue> operands) {
    return switch (BuiltInAggregate.getBySqlName(function.getName())) {
      case SUM, AVG, VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP, PERCENT_RANK, CUME_DIST ->
          POSITIVE;
      case MIN, MAX, ANY_VALUE, MIN_BY, MAX_BY, ARRAY_AGG, FIRST_VALUE, LAST_VALUE, NTH_VALUE ->
          toConstant(operands.getFirst().sign());
      case LAG, LEAD, PERCENTILE_DISC -> mergeSigns(Lists.transform(operands, SignedValue::sign));
      default -> UNKNOWN;
    };
  }

  /** {@code operation} is the name of the kernel or of its mathematical operation. */
  static RexNode deriveScalarSign(String operation, RexCall call, List<SignedValue> operands) {
    if (operands.isEmpty()) {
      return POSITIVE;
    }
    SignedValue first = operands.getFirst();
    SignedValue last = operands.getLast();
    return switch (operation) {
      case "ABS", "exp", "ln", "log10", "acos", "decimal" -> POSITIVE;
      case "RAISE_INVALID", "cos", "cosh" -> NO_ZERO;
      case "NEGATE" -> negateSign(first.sign());
      case "SIGN", "CBRT", "ATAN", "TANH", "sqrt", "sin", "tan", "asin", "sinh", "degrees" ->
          first.sign();
      case "CEIL", "FLOOR", "TRUNC", "RADIANS", "ATAN2", "MODULO", "cast" -> getSignBit(first);
      case "round" -> isNegative(first);
      case "ADD" -> getSumSign(first, last.sign());
      case "SUBTRACT" -> getSumSign(first, negateSign(last.sign()));
      case "MULTIPLY", "DIVIDE" ->
          CALLS.createCondition(
              SqlStdOperatorTable.NOT_EQUALS, getSignBit(first), getSignBit(last));
      case "power" -> intersectSigns(getSignBit(first), UNKNOWN);
      case "STRICT_PARSE" -> matchText(first.value(), "^[^0-9]*-");
      case "JSON_TO_VALUE" -> intersectSigns(matchText(first.value(), "[-\\\\]"), UNKNOWN);
      case "RETYPE" ->
          Calls.findNumber(first.value())
              .map(bits -> getLiteralSign(Double.longBitsToDouble(bits.longValue())))
              .orElse(first.sign());
      case "CAST" -> hasFloatingPoint(first.value()) ? first.sign() : POSITIVE;
      case "CASE", "COALESCE" -> deriveBranchSign(operation.equals("CASE"), operands);
      default -> {
        // The functions of arrays, maps and rows only move their components.
        boolean isStructural =
            getType(call).kind().isNested() || getType(first.value()).kind().isNested();
        yield isStructural ? mergeSigns(Lists.transform(operands, SignedValue::sign)) : UNKNOWN;
      }
    };
  }

  /** Evaluates only the sign of the selected branch, because another branch may fail. */
  private static RexNode deriveBranchSign(boolean isCase, List<SignedValue> operands) {
    RexNode commonSign = mergeSigns(Lists.transform(operands, SignedValue::sign));
    if (!commonSign.equals(UNKNOWN)) {
      return commonSign;
    }
    List<RexNode> branches = new ArrayList<>();
    for (int index = 0; index < operands.size() - 1; index += isCase ? 2 : 1) {
      RexNode value = operands.get(index).value();
      branches.add(isCase ? value : CALLS.createCondition(SqlStdOperatorTable.IS_NOT_NULL, value));
      branches.add(toExpression(operands.get(isCase ? index + 1 : index).sign()));
    }
    branches.add(toExpression(operands.getLast().sign()));
    return CALLS.createCall(SqlStdOperatorTable.CASE, TrinoType.BOOLEAN, branches);
  }

  /** A sum is a negative zero only if both terms are. */
  private static RexNode getSumSign(SignedValue left, RexNode rightSign) {
    return intersectSigns(isZero(left), intersectSigns(left.sign(), rightSign));
  }

  private static RexNode getSignBit(SignedValue number) {
    return selectSign(isZero(number), number.sign(), isNegative(number));
  }

  private static RexNode selectSign(RexNode isZero, RexNode zeroSign, RexNode isNegative) {
    return toExpression(zeroSign).equals(POSITIVE)
        ? isNegative
        : CALLS.createCondition(SqlStdOperatorTable.CASE, isZero, zeroSign, isNegative);
  }

  private static RexNode negateSign(RexNode sign) {
    if (sign.equals(POSITIVE) || sign.equals(NEGATIVE)) {
      return Calls.createBoolean(sign.equals(POSITIVE));
    }
    return sign instanceof RexLiteral ? sign : CALLS.createCondition(SqlStdOperatorTable.NOT, sign);
  }

  private static RexNode intersectSigns(RexNode left, RexNode right) {
    return toExpression(left).equals(POSITIVE) || toExpression(right).equals(POSITIVE)
        ? POSITIVE
        : CALLS.createCondition(SqlStdOperatorTable.AND, left, right);
  }

  private static RexNode isZero(SignedValue number) {
    return compareWithZero(SqlStdOperatorTable.EQUALS, number.value());
  }

  private static RexNode isNegative(SignedValue number) {
    return compareWithZero(SqlStdOperatorTable.LESS_THAN, number.value());
  }

  private static RexNode compareWithZero(SqlOperator comparison, RexNode number) {
    return CALLS.createCondition(
        comparison, number, Calls.createNumber(BigDecimal.ZERO, getType(number)));
  }

  private static RexNode matchText(RexNode text, String pattern) {
    return CALLS.createCall(
        BuiltInScalar.REGEXP_LIKE, TrinoType.BOOLEAN, text, Calls.createString(pattern));
  }
}
