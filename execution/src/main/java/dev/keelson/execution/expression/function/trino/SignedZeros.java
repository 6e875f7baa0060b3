package dev.keelson.execution.expression.function.trino;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The kernels that need the sign of a zero. No column stores it, so a BOOLEAN argument says whether
 * a zero is negative. That argument is NULL if the sign is unknown.
 */
final class SignedZeros {
  private SignedZeros() {}

  /** The arguments are the operation's name, two numbers, and the signs of their zeros. */
  static Kernel bindMath(CallSignature call) {
    String name = call.getConstantString(0);
    DoubleBinaryOperator operation =
        switch (name) {
          case "DIVIDE" -> (left, right) -> left / right;
          case "power" -> StrictMath::pow;
          case "ATAN2" -> StrictMath::atan2;
          default -> throw call.createUnsupportedError();
        };
    boolean isReal = call.resultType().kind() == TypeKind.REAL;
    return (arguments, rowCount) ->
        RowKernels.computeLongs(
                (_, row) -> {
                  double result = applyOperation(name, operation, arguments, row);
                  return LongColumn.encodeDouble(isReal ? (float) result : result);
                })
            .computeColumn(Arrays.copyOf(arguments, 3), rowCount);
  }

  /** Fails unless all choices of the unknown signs give equal results. */
  private static double applyOperation(
      String name, DoubleBinaryOperator operation, Column[] arguments, int row) {
    double left = RowKernels.getDouble(arguments[1], row);
    double right = RowKernels.getDouble(arguments[2], row);
    if (left != 0 && right != 0) {
      return operation.applyAsDouble(left, right);
    }
    double result = 0;
    for (int choice = 0; choice < 4; choice++) {
      double candidate =
          operation.applyAsDouble(
              applySign(left, arguments[3], row, choice % 2 == 1),
              applySign(right, arguments[4], row, choice >= 2));
      if (choice > 0 && LongColumn.encodeDouble(candidate) != LongColumn.encodeDouble(result)) {
        throw createUnknownSignError("The result of %s(%s, %s)".formatted(name, left, right));
      }
      result = candidate;
    }
    return result;
  }

  private static double applySign(
      double value, Column signs, int row, boolean isNegativeIfUnknown) {
    boolean isNegative =
        signs.isNull(row) ? isNegativeIfUnknown : RowKernels.getLong(signs, row) != 0;
    return value == 0 && isNegative ? -0.0 : value;
  }

  /**
   * The arguments are a value and the sign of its zeros. The result can be -0.0, so only a kernel
   * that formats text may read it. A nested value must not contain a negative zero.
   */
  static Kernel bindTextOperand(CallSignature call) {
    DataType type = call.resultType();
    if (type.isFloatingPoint()) {
      return (arguments, rowCount) ->
          RowKernels.computeLongs(
                  (_, row) -> {
                    double value = RowKernels.getDouble(arguments[0], row);
                    if (value == 0 && arguments[1].isNull(row)) {
                      throw createUnknownSignError("The text of a " + type);
                    }
                    return Double.doubleToRawLongBits(applySign(value, arguments[1], row, false));
                  })
              .computeColumn(Arrays.copyOf(arguments, 1), rowCount);
    }
    return (arguments, rowCount) -> {
      for (int row = 0; row < rowCount; row++) {
        if (arguments[1].isNull(row) || RowKernels.getLong(arguments[1], row) != 0) {
          RowKernels.reserveCopy(arguments[0], row);
          if (containsZero(ColumnValues.getObject(type, arguments[0], row))) {
            throw createUnknownSignError("The text of a value of type " + type);
          }
        }
      }
      return arguments[0];
    };
  }

  private static boolean containsZero(@Nullable Object value) {
    return switch (value) {
      case Double number -> number == 0;
      case Float number -> number == 0;
      case Collection<?> components -> components.stream().anyMatch(SignedZeros::containsZero);
      case Map<?, ?> map -> containsZero(map.keySet()) || containsZero(map.values());
      case null, default -> false;
    };
  }

  /** TRY does not catch this error's code. */
  private static KeelsonException createUnknownSignError(String subject) {
    return new KeelsonException(
        ErrorCode.UNSUPPORTED,
        subject
            + " depends on the sign of a zero, which is not stored; write x + 0 to make the zero positive, or nullif(x, 0)");
  }
}
