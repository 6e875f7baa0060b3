package dev.keelson.planner.logical;

import dev.keelson.columnar.TypeKind;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the calls that fail for some argument values although their function is not always partial.
 */
final class PartialCalls {
  private PartialCalls() {}

  /**
   * Ignores an overflow in arithmetic, and failures within the arguments. An unlisted function is
   * assumed to accept any first argument, and to validate the others, such as a pattern, a position
   * or a zone.
   */
  static boolean canFail(Expression call) {
    List<Expression> arguments = Expressions.getArguments(call);
    return switch (BuiltInScalar.getFunction(call.getCall())) {
      case CAST -> canCastFail(arguments.getFirst().getType(), call.getType());
      case NONE,
          TRY_EXACT_CAST,
          EXP,
          EXPM1,
          SIN,
          COS,
          TAN,
          COT,
          SINH,
          COSH,
          RAND_INTEGER,
          FORMAT_STRING,
          DECODE,
          ENCODE,
          TIMEZONE,
          CONVERT_TIMEZONE,
          TIMESTAMP_SECONDS,
          TIMESTAMP_MILLIS,
          TIMESTAMP_MICROS,
          MAP ->
          true;
      case ADD,
          SUBTRACT,
          MULTIPLY,
          BITAND,
          BITOR,
          BITXOR,
          LEAST,
          GREATEST,
          NULLIF,
          OVERLAPS,
          CONCATENATE,
          CONCAT,
          CONCAT_WS,
          HASH64,
          ARRAY,
          ROW ->
          false;
      default -> !arguments.stream().skip(1).allMatch(Expression::hasLiteral);
    };
  }

  private static boolean canCastFail(TypeDescriptor source, TypeDescriptor target) {
    if (source.equals(target)) {
      return false;
    }
    TypeKind sourceKind = Expressions.getTypeKind(source);
    long spareDigitCount =
        (long) Predicates.countIntegerDigits(target) - Predicates.countIntegerDigits(source);
    return sourceKind == TypeKind.VARCHAR
        || switch (Expressions.getTypeKind(target)) {
          case VARCHAR -> sourceKind == TypeKind.VARBINARY;
          case REAL -> sourceKind == TypeKind.DOUBLE;
          // An integer type holds only some of the numbers with its digit count.
          case TINYINT, SMALLINT, INTEGER, BIGINT -> spareDigitCount < 1;
          // Rounding may add a digit.
          case DECIMAL -> spareDigitCount < (target.getScale() < source.getScale() ? 1 : 0);
          default ->
              IntStream.range(0, Math.min(source.getFieldsCount(), target.getFieldsCount()))
                  .anyMatch(
                      index ->
                          canCastFail(
                              source.getFields(index).getType(),
                              target.getFields(index).getType()));
        };
  }
}
