package dev.keelson.execution.expression.function.kernel;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.Release;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What is known about a call before any row is.
 *
 * @param constants per argument, its value as a column of one row, or null if it varies
 */
public record CallSignature(
    BuiltInScalar function,
    DataType resultType,
    List<DataType> argumentTypes,
    List<@Nullable Column> constants,
    Release release) {

  /** Returns the signature of a call without constant arguments. */
  public static CallSignature create(
      BuiltInScalar function, DataType resultType, DataType... argumentTypes) {
    return new CallSignature(
        function, resultType, List.of(argumentTypes), List.of(), Release.CURRENT);
  }

  /**
   * Returns whether the call must give its results from before {@code changingRelease}, because
   * stored state depends on them.
   */
  public boolean isBefore(Release changingRelease) {
    return release.isBefore(changingRelease);
  }

  /** Checks the arguments and binds a function whose result has the LONG layout. */
  public Kernel bindLongs(String pattern, RowKernels.LongFunction function) {
    checkArguments(pattern);
    Kernel kernel = RowKernels.computeLongs(function);
    return Types.isExactNumeric(resultType) ? narrowResult(kernel) : kernel;
  }

  /** Casts the BIGINT result of {@code kernel} to the call's numeric result type. */
  public Kernel narrowResult(Kernel kernel) {
    return RowKernels.chainKernels(
        kernel,
        resultType.equals(DataType.BIGINT)
            ? Kernel.IDENTITY
            : NumericCasts.bindCast(DataType.BIGINT, resultType));
  }

  /** Checks the arguments and binds a function whose result has the BYTES layout. */
  public Kernel bindBytes(String pattern, RowKernels.RowWriter<BytesColumnBuilder> writer) {
    checkArguments(pattern);
    return RowKernels.writeBytes(writer);
  }

  public String getFunctionName() {
    return function.name().toLowerCase(Locale.ROOT);
  }

  public int getArgumentCount() {
    return argumentTypes.size();
  }

  public DataType getType(int argumentIndex) {
    if (argumentIndex >= argumentTypes.size()) {
      throw createUnsupportedError();
    }
    return argumentTypes.get(argumentIndex);
  }

  public TypeKind getKind(int argumentIndex) {
    return getType(argumentIndex).kind();
  }

  /** Returns the argument if it is constant and not NULL. */
  public @Nullable Column findConstant(int argumentIndex) {
    Column constant = argumentIndex < constants.size() ? constants.get(argumentIndex) : null;
    return constant == null || constant.isNull(0) ? null : constant;
  }

  /** Returns an optional argument that must be a constant string. */
  public String getConstantString(int argumentIndex, String defaultValue) {
    return argumentIndex < getArgumentCount() ? getConstantString(argumentIndex) : defaultValue;
  }

  /** Returns an argument that must be a constant string. */
  public String getConstantString(int argumentIndex) {
    if (findConstant(argumentIndex) instanceof BytesColumn constant) {
      return constant.getString(0);
    }
    throw new KeelsonException(
        ErrorCode.UNSUPPORTED,
        "Argument %d of %s must be a constant string".formatted(argumentIndex + 1, this));
  }

  /**
   * Checks the arguments against {@code pattern}, which has one letter per parameter: {@code s} for
   * VARCHAR or VARBINARY, {@code b} for BOOLEAN, {@code i} for an integer, {@code n} for a number,
   * {@code t} for a date or time, {@code A}, {@code M} and {@code R} for ARRAY, MAP and ROW, {@code
   * a} for any type. Parameters after {@code [} are optional.
   */
  public void checkArguments(String pattern) {
    String letters = pattern.replace("[", "");
    int requiredCount = pattern.contains("[") ? pattern.indexOf('[') : pattern.length();
    if (getArgumentCount() < requiredCount || getArgumentCount() > letters.length()) {
      throw createUnsupportedError();
    }
    for (int index = 0; index < getArgumentCount(); index++) {
      DataType type = getType(index);
      boolean isAccepted =
          switch (letters.charAt(index)) {
            case 's' -> Types.isString(type);
            case 'i' -> Types.isInteger(type);
            case 'b' -> type.kind() == TypeKind.BOOLEAN;
            case 'n' -> Types.isNumeric(type);
            case 't' -> Types.isDateTime(type);
            case 'A' -> type.kind() == TypeKind.ARRAY;
            case 'M' -> type.kind() == TypeKind.MAP;
            case 'R' -> type.kind() == TypeKind.ROW;
            default -> true;
          };
      if (!isAccepted) {
        throw createUnsupportedError();
      }
    }
  }

  public KeelsonException createUnsupportedError() {
    return new KeelsonException(
        ErrorCode.UNSUPPORTED, "%s returning %s is not supported".formatted(this, resultType));
  }

  @Override
  public String toString() {
    return argumentTypes.stream()
        .map(DataType::toString)
        .collect(Collectors.joining(", ", getFunctionName() + "(", ")"));
  }
}
