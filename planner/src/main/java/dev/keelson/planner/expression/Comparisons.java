package dev.keelson.planner.expression;

import static dev.keelson.planner.logical.Expressions.BOOLEAN;
import static dev.keelson.planner.logical.Expressions.createCall;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInScalar;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.calcite.sql.SqlKind;

/** Compares values of different types without rounding either. */
public final class Comparisons {
  private static final Map<SqlKind, BuiltInScalar> FUNCTIONS =
      Map.of(
          SqlKind.EQUALS, BuiltInScalar.EQUAL,
          SqlKind.NOT_EQUALS, BuiltInScalar.NOT_EQUAL,
          SqlKind.LESS_THAN, BuiltInScalar.LESS,
          SqlKind.LESS_THAN_OR_EQUAL, BuiltInScalar.LESS_OR_EQUAL,
          SqlKind.GREATER_THAN, BuiltInScalar.GREATER,
          SqlKind.GREATER_THAN_OR_EQUAL, BuiltInScalar.GREATER_OR_EQUAL,
          SqlKind.IS_DISTINCT_FROM, BuiltInScalar.IS_DISTINCT_FROM);

  /** The fewest fractional digits that text may have when it is compared with a DECIMAL. */
  private static final int MIN_TEXT_SCALE = 18;

  private Comparisons() {}

  static boolean isComparison(SqlKind kind) {
    return FUNCTIONS.containsKey(kind);
  }

  /** The operands of the result have one type, so those of an equality can be join keys. */
  public static Expression createComparison(SqlKind kind, Expression left, Expression right) {
    List<Expression> leftFields = NestedCalls.listConstructorFields(left);
    List<Expression> rightFields = NestedCalls.listConstructorFields(right);
    if (!leftFields.isEmpty() && leftFields.size() == rightFields.size()) {
      return compareFields(kind, leftFields, rightFields);
    }
    List<Expression> keys = createKeys(left, right);
    return createCall(
        Objects.requireNonNull(FUNCTIONS.get(kind)),
        BOOLEAN,
        SqlKind.ORDER_COMPARISON.contains(kind)
            ? keys.stream().map(Coercions::toOrderKey).toList()
            : keys);
  }

  /** Compares two row constructors. A NULL field makes the result NULL unless others decide it. */
  public static Expression compareFields(
      SqlKind kind, List<Expression> left, List<Expression> right) {
    Expression result = createComparison(kind, left.getLast(), right.getLast());
    for (int index = left.size() - 2; index >= 0; index--) {
      Expression isEqual = createComparison(SqlKind.EQUALS, left.get(index), right.get(index));
      Expression ifEqual = createCall(BuiltInScalar.AND, BOOLEAN, isEqual, result);
      Expression first = createComparison(kind, left.get(index), right.get(index));
      result =
          switch (kind) {
            case EQUALS -> ifEqual;
            case NOT_EQUALS, IS_DISTINCT_FROM ->
                createCall(BuiltInScalar.OR, BOOLEAN, first, result);
            default ->
                createCall(
                    BuiltInScalar.OR,
                    BOOLEAN,
                    createCall(
                        BuiltInScalar.AND,
                        BOOLEAN,
                        first,
                        createCall(BuiltInScalar.NOT, BOOLEAN, isEqual)),
                    ifEqual);
          };
    }
    return result;
  }

  /** Evaluates {@code value} once, unless its comparison key does not determine it. */
  static Expression createNullIf(Expression value, Expression other) {
    TypeDescriptor type = value.getType();
    List<Expression> keys = createKeys(value, other);
    Expression key = keys.getFirst();
    if (key.equals(value)
        || (Coercions.isNumeric(Coercions.getType(value))
            && Expressions.isCall(key, BuiltInScalar.CAST))) {
      return Expressions.createCast(createCall(BuiltInScalar.NULLIF, key.getType(), keys), type);
    }
    return createCall(
        BuiltInScalar.CASE,
        type,
        createCall(BuiltInScalar.EQUAL, BOOLEAN, keys),
        Expressions.createNull(type),
        value);
  }

  /** Returns two expressions of one type that compare as the operands do. */
  private static List<Expression> createKeys(Expression left, Expression right) {
    List<Expression> operands = List.of(parseText(left, right), parseText(right, left));
    DataType type = Coercions.getCommonType(operands);
    if (type.isFloatingPoint()
        && !operands.stream().allMatch(operand -> Coercions.isLossless(operand, type))) {
      return operands.stream()
          .map(operand -> createCall(BuiltInScalar.NUMBER_KEY, Expressions.BIGINT, operand))
          .toList();
    }
    return operands.stream().map(operand -> widenOperand(operand, type)).toList();
  }

  /** The common type of two DECIMALs lacks integer digits if it would need more than 38 in all. */
  private static Expression widenOperand(Expression operand, DataType type) {
    DataType source = Coercions.getType(Coercions.castIntegerToDecimal(operand));
    boolean canOverflow =
        type.kind() == TypeKind.DECIMAL
            && !Expressions.isNull(operand)
            && source.precision() - source.scale() > type.precision() - type.scale();
    return canOverflow
        ? createCall(BuiltInScalar.SATURATING_CAST, TypeCodec.encodeType(type), operand)
        : Coercions.castImplicitly(operand, TypeCodec.encodeType(type));
  }

  /** Converts {@code operand}, if it is text, to the kind of value that {@code other} is. */
  static Expression parseText(Expression operand, Expression other) {
    if (!operand.getType().equals(Expressions.VARCHAR)) {
      return operand;
    }
    DataType type = Coercions.getType(other);
    if (type.kind() == TypeKind.DECIMAL) {
      type =
          DataType.ofDecimal(
              DataType.MAX_DECIMAL_PRECISION, Math.max(type.scale(), getTextScale(operand)));
    }
    return Coercions.castImplicitly(operand, TypeCodec.encodeType(type));
  }

  private static int getTextScale(Expression text) {
    try {
      int scale = new BigDecimal(text.getLiteral().getBytesValue().toStringUtf8().strip()).scale();
      return Math.min(scale, DataType.MAX_DECIMAL_PRECISION);
    } catch (NumberFormatException _) {
      // The text is no literal, or the cast reports it.
      return MIN_TEXT_SCALE;
    }
  }
}
