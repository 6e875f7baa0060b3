package dev.keelson.planner.expression;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.logical.CallVersions;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInScalar;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The rules of implicit conversion. A converted value equals the original, or the job fails. */
public final class Coercions {
  private static final List<TypeKind> INTEGER_KINDS =
      List.of(TypeKind.TINYINT, TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);
  private static final List<Integer> INTEGER_PRECISIONS = List.of(3, 5, 10, 19);

  /** In the order in which one converts to the next implicitly. */
  private static final List<TypeKind> DATETIME_KINDS =
      List.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMP_TZ);

  /** Every decimal with this many digits is the shortest text of the nearest DOUBLE. */
  private static final int DOUBLE_DIGIT_COUNT = 15;

  private static final int REAL_DIGIT_COUNT = 6;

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

  static boolean hasDate(DataType type) {
    return DATETIME_KINDS.contains(type.kind());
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
        : Expressions.createCall(
            BuiltInScalar.ORDER_KEY, TypeCodec.encodeType(DataType.VARBINARY), key);
  }

  /** Like {@link #toOrderKey}, and {@link #fromReversibleKey} restores the value. */
  public static Expression toReversibleKey(Expression value) {
    Expression key = toOrderKey(value);
    return key.equals(value)
        ? value
        : Expressions.createCall(BuiltInScalar.ATTACH_VALUE, key.getType(), key, value);
  }

  public static Expression fromReversibleKey(Expression key, TypeDescriptor valueType) {
    return valueType.getFieldsCount() == 0
        ? key
        : Expressions.createCall(BuiltInScalar.DETACH_VALUE, valueType, key);
  }

  /** Returns {@code value} as {@code type}. It fails for a value that the type cannot represent. */
  public static Expression castImplicitly(Expression value, TypeDescriptor type) {
    boolean mayRoundText =
        !Expressions.isNull(value) && CallVersions.isInitiallyUnchecked(value.getType(), type);
    return isLossless(value, TypeCodec.decodeType(type)) && !mayRoundText
        ? Expressions.createCast(value, type)
        : Expressions.createCall(BuiltInScalar.EXACT_CAST, type, value);
  }

  static List<Expression> castAll(List<Expression> operands, TypeDescriptor type) {
    return operands.stream().map(operand -> castImplicitly(operand, type)).toList();
  }

  /** Returns whether CAST keeps {@code value} whenever it does not fail. */
  static boolean isLossless(Expression value, DataType target) {
    return Expressions.isNull(value) || isLossless(getType(castIntegerToDecimal(value)), target);
  }

  private static boolean isLossless(DataType source, DataType target) {
    if (source.equals(target)) {
      return true;
    }
    if (source.kind() == TypeKind.VARCHAR) {
      return target.kind() != TypeKind.DECIMAL
          && target.kind() != TypeKind.DATE
          && target.kind() != TypeKind.TIMESTAMP;
    }
    if (source.isFloatingPoint()) {
      return !isNumeric(target) || target.kind() == TypeKind.DOUBLE;
    }
    return switch (target.kind()) {
      case DOUBLE -> toDecimalType(source).precision() <= DOUBLE_DIGIT_COUNT;
      case REAL -> toDecimalType(source).precision() <= REAL_DIGIT_COUNT;
      case TINYINT, SMALLINT, INTEGER, BIGINT, DECIMAL -> source.scale() <= target.scale();
      case BOOLEAN, DATE, TIME -> false;
      default ->
          IntStream.range(0, Math.min(source.fields().size(), target.fields().size()))
              .allMatch(
                  index ->
                      isLossless(
                          source.fields().get(index).type(), target.fields().get(index).type()));
    };
  }

  static List<Expression> castToCommonType(List<Expression> operands) {
    return castAll(operands, TypeCodec.encodeType(getCommonType(operands)));
  }

  /** Throws {@code INVALID_SQL} if the operands have no common type. */
  static DataType getCommonType(List<Expression> operands) {
    boolean hasDecimal =
        operands.stream().anyMatch(operand -> getType(operand).kind() == TypeKind.DECIMAL);
    return operands.stream()
        .filter(operand -> !Expressions.isNull(operand))
        .map(operand -> getType(hasDecimal ? castIntegerToDecimal(operand) : operand))
        .reduce(Coercions::getCommonType)
        .orElse(DataType.INTEGER);
  }

  private static DataType getCommonType(DataType left, DataType right) {
    return findCommonType(left, right)
        .orElseThrow(
            () ->
                new KeelsonException(
                    ErrorCode.INVALID_SQL,
                    "Types %s and %s cannot be compared".formatted(left, right)));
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

  /** Returns the type to which values of both types convert implicitly. */
  static Optional<DataType> findCommonType(DataType left, DataType right) {
    if (left.equals(right)) {
      return Optional.of(left);
    }
    for (List<TypeKind> kinds : List.of(INTEGER_KINDS, DATETIME_KINDS)) {
      if (kinds.contains(left.kind()) && kinds.contains(right.kind())) {
        return Optional.of(kinds.indexOf(left.kind()) > kinds.indexOf(right.kind()) ? left : right);
      }
    }
    if (isNumeric(left) && isNumeric(right)) {
      return Optional.of(
          left.isFloatingPoint() || right.isFloatingPoint()
              ? DataType.DOUBLE
              : findCommonDecimalType(toDecimalType(left), toDecimalType(right), 0));
    }
    if (left.kind() != right.kind() || left.fields().size() != right.fields().size()) {
      return Optional.empty();
    }
    List<Field> fields = new ArrayList<>();
    for (Field field : left.fields()) {
      Optional<DataType> type =
          findComponentType(field.type(), right.fields().get(fields.size()).type());
      if (type.isEmpty()) {
        return type;
      }
      fields.add(new Field(field.name(), type.get()));
    }
    return Optional.of(new DataType(left.kind(), 0, 0, fields));
  }

  /** A component that is text or an untyped NULL takes the type of the other. */
  private static Optional<DataType> findComponentType(DataType left, DataType right) {
    return findCommonType(
        left.kind() == TypeKind.VARCHAR ? right : left,
        right.kind() == TypeKind.VARCHAR ? left : right);
  }

  /**
   * Returns the DECIMAL that holds both types, with {@code carryDigitCount} digits to spare. Beyond
   * 38 digits it gives up integer digits, so a value overflows and is never rounded.
   */
  static DataType findCommonDecimalType(DataType left, DataType right, int carryDigitCount) {
    int scale = Math.max(left.scale(), right.scale());
    int integerDigitCount =
        Math.max(left.precision() - left.scale(), right.precision() - right.scale());
    return DataType.ofDecimal(
        Math.min(DataType.MAX_DECIMAL_PRECISION, integerDigitCount + carryDigitCount + scale),
        scale);
  }
}
