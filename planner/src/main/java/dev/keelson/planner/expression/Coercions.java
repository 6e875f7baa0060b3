package dev.keelson.planner.expression;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TypeDescriptor;
import java.math.BigDecimal;
import java.util.List;

/** Casts operands to the types that the kernels expect. */
public final class Coercions {
  private static final List<TypeKind> INTEGER_KINDS =
      List.of(TypeKind.TINYINT, TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);
  private static final List<Integer> INTEGER_PRECISIONS = List.of(3, 5, 10, 19);

  /** In the order in which one converts to the next implicitly. */
  private static final List<TypeKind> DATETIME_KINDS =
      List.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMP_TZ);

  private Coercions() {}

  public static DataType getType(Expression expression) {
    return TypeCodec.decodeType(expression.getType());
  }

  public static boolean isInteger(DataType type) {
    return INTEGER_KINDS.contains(type.kind());
  }

  public static boolean isNumeric(DataType type) {
    return isInteger(type) || type.isFloatingPoint() || type.kind() == TypeKind.DECIMAL;
  }

  /** Returns whether INSERT casts {@code source} to {@code target} implicitly. */
  public static boolean isAssignable(DataType source, DataType target) {
    return source.kind() == target.kind()
        || (isNumeric(source) && isNumeric(target))
        || (DATETIME_KINDS.contains(source.kind()) && DATETIME_KINDS.contains(target.kind()))
        || source.kind() == TypeKind.VARCHAR;
  }

  /** Returns an expression whose stored values sort in the SQL order of {@code key}. */
  public static Expression toOrderKey(Expression key) {
    return key.getType().getFieldsCount() == 0
        ? key
        : Expressions.createCall("order_key", TypeCodec.encodeType(DataType.VARBINARY), key);
  }

  /** Like {@link #toOrderKey}, and {@link #fromReversibleKey} restores the value. */
  public static Expression toReversibleKey(Expression value) {
    Expression key = toOrderKey(value);
    return key.equals(value)
        ? value
        : Expressions.createCall("attach_value", key.getType(), key, value);
  }

  public static Expression fromReversibleKey(Expression key, TypeDescriptor valueType) {
    return valueType.getFieldsCount() == 0
        ? key
        : Expressions.createCall("detach_value", valueType, key);
  }

  public static List<Expression> castAll(List<Expression> operands, TypeDescriptor type) {
    return operands.stream().map(operand -> Expressions.createCast(operand, type)).toList();
  }

  /** Casts the operands of a comparison to the narrowest type that holds all of them. */
  public static List<Expression> castToCommonType(List<Expression> operands) {
    boolean hasDecimal =
        operands.stream().anyMatch(operand -> getType(operand).kind() == TypeKind.DECIMAL);
    DataType commonType =
        operands.stream()
            .filter(operand -> !Expressions.isNull(operand))
            .map(operand -> getType(hasDecimal ? castIntegerToDecimal(operand) : operand))
            .reduce(Coercions::findCommonType)
            .orElse(DataType.INTEGER);
    return castAll(operands, TypeCodec.encodeType(commonType));
  }

  /** Casts an integer to a DECIMAL that holds it: a literal to one with no more digits than it. */
  static Expression castIntegerToDecimal(Expression operand) {
    DataType type = getType(operand);
    if (!isInteger(type)) {
      return operand;
    }
    DataType decimalType =
        operand.hasLiteral()
            ? DataType.ofDecimal(
                BigDecimal.valueOf(operand.getLiteral().getLongValue()).precision(), 0)
            : toDecimalType(type);
    return Expressions.createCast(operand, TypeCodec.encodeType(decimalType));
  }

  private static DataType toDecimalType(DataType type) {
    return isInteger(type)
        ? DataType.ofDecimal(INTEGER_PRECISIONS.get(INTEGER_KINDS.indexOf(type.kind())), 0)
        : type;
  }

  private static DataType findCommonType(DataType left, DataType right) {
    if (left.equals(right)) {
      return left;
    }
    for (List<TypeKind> kinds : List.of(INTEGER_KINDS, DATETIME_KINDS)) {
      if (kinds.contains(left.kind()) && kinds.contains(right.kind())) {
        return kinds.indexOf(left.kind()) > kinds.indexOf(right.kind()) ? left : right;
      }
    }
    if (isNumeric(left) && isNumeric(right)) {
      return left.isFloatingPoint() || right.isFloatingPoint()
          ? DataType.DOUBLE
          : findCommonDecimalType(toDecimalType(left), toDecimalType(right), 0);
    }
    if (left.kind() == right.kind() || right.kind() == TypeKind.VARCHAR) {
      return left;
    }
    if (left.kind() == TypeKind.VARCHAR) {
      return right;
    }
    throw new KeelsonException(
        ErrorCode.INVALID_SQL, "Types %s and %s cannot be compared".formatted(left, right));
  }

  /** Returns the DECIMAL that holds both types, with {@code carryDigitCount} digits to spare. */
  static DataType findCommonDecimalType(DataType left, DataType right, int carryDigitCount) {
    int scale = Math.max(left.scale(), right.scale());
    int integerDigitCount =
        Math.max(left.precision() - left.scale(), right.precision() - right.scale());
    return DataType.ofDecimal(
        Math.min(DataType.MAX_DECIMAL_PRECISION, integerDigitCount + carryDigitCount + scale),
        scale);
  }
}
