package dev.keelson.planner.expression;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.TypeKind;
import java.util.List;
import java.util.stream.Stream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCallBinding;
import org.apache.calcite.sql.type.SqlTypeFamily;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql.validate.implicit.TypeCoercionImpl;
import org.jspecify.annotations.Nullable;

/**
 * Limits Calcite's type coercion to the operands of arithmetic and of the standard's functions.
 * {@link Comparisons} and {@link Coercions} convert all other values, after validation.
 */
public final class ImplicitCasts extends TypeCoercionImpl {
  public ImplicitCasts(RelDataTypeFactory typeFactory, SqlValidator validator) {
    super(typeFactory, validator);
  }

  @Override
  protected boolean coerceOperandType(
      @Nullable SqlValidatorScope scope, SqlCall call, int index, RelDataType targetType) {
    return super.coerceOperandType(
        scope, call, index, TypeMapping.widenFractionalSeconds(targetType));
  }

  @Override
  public boolean binaryComparisonCoercion(SqlCallBinding binding) {
    // The validator finds a DATE and a timestamp incomparable unless the DATE is cast.
    List<RelDataType> types = binding.collectOperandTypes();
    RelDataType commonType = hasMixedDateTimes(types) ? factory.leastRestrictive(types) : null;
    return commonType != null
        && coerceOperandsType(binding.getScope(), binding.getCall(), commonType);
  }

  @Override
  public boolean inOperationCoercion(SqlCallBinding binding) {
    return hasMixedDateTimes(binding.collectOperandTypes()) && super.inOperationCoercion(binding);
  }

  private static boolean hasMixedDateTimes(List<RelDataType> types) {
    List<TypeKind> kinds =
        types.stream()
            .map(TypeMapping::toDataType)
            .flatMap(ImplicitCasts::streamScalarKinds)
            .toList();
    return kinds.contains(TypeKind.DATE)
        && (kinds.contains(TypeKind.TIMESTAMP) || kinds.contains(TypeKind.TIMESTAMP_TZ));
  }

  private static Stream<TypeKind> streamScalarKinds(DataType type) {
    return type.fields().isEmpty()
        ? Stream.of(type.kind())
        : type.fields().stream().flatMap(field -> streamScalarKinds(field.type()));
  }

  @Override
  public @Nullable RelDataType commonTypeForBinaryComparison(
      @Nullable RelDataType left, @Nullable RelDataType right) {
    return left == null || right == null ? null : factory.leastRestrictive(List.of(left, right));
  }

  @Override
  public @Nullable RelDataType getWiderTypeFor(List<RelDataType> types, boolean promotesToText) {
    // Calcite asks for a wider type in order to add casts, or if there is no common type.
    return null;
  }

  /** Text is no argument for a numeric parameter, whose scale would be arbitrary. */
  @Override
  public @Nullable RelDataType implicitCast(RelDataType source, SqlTypeFamily family) {
    RelDataType target = super.implicitCast(source, family);
    return target != null && SqlTypeUtil.isCharacter(source) && SqlTypeUtil.isDecimal(target)
        ? null
        : target;
  }
}
