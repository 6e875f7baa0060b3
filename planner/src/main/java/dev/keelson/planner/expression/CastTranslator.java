package dev.keelson.planner.expression;

import static dev.keelson.planner.logical.Expressions.createCall;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInScalar;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Translates CAST and TRY_CAST, with the precision or length of their target type. */
final class CastTranslator {
  private CastTranslator() {}

  static Expression translateCast(RexCall cast, Expression value) {
    TypeDescriptor type = TypeMapping.toDescriptor(cast.getType());
    if (ExactRexBuilder.isImplicitCast(cast)) {
      return Coercions.castImplicitly(value, type);
    }
    // PostgreSQL ignores an offset in the text of a TIMESTAMP and Spark applies it, so it is
    // refused.
    boolean isExact =
        value.getType().equals(Expressions.VARCHAR)
            && Expressions.getTypeKind(type) == TypeKind.TIMESTAMP;
    if (cast.getKind() == SqlKind.SAFE_CAST) {
      return applyPrecision(
          cast,
          createCall(isExact ? BuiltInScalar.TRY_EXACT_CAST : BuiltInScalar.TRY_CAST, type, value));
    }
    return applyPrecision(
        cast,
        isExact ? Coercions.castImplicitly(value, type) : Expressions.createCast(value, type));
  }

  private static Expression applyPrecision(RexCall cast, Expression value) {
    return SqlTypeSystem.hasFractionalSeconds(cast.getType().getSqlTypeName())
        ? roundFractionalSeconds(cast, value)
        : truncateString(cast, value);
  }

  /** A cast to TIME(p) or TIMESTAMP(p) rounds to p fractional digits, as in PostgreSQL. */
  private static Expression roundFractionalSeconds(RexCall cast, Expression value) {
    int precision = cast.getType().getPrecision();
    RelDataType source = cast.getOperands().getFirst().getType();
    if (precision >= SqlTypeSystem.MICROSECOND_PRECISION
        || (SqlTypeUtil.isDatetime(source) && source.getPrecision() <= precision)) {
      return value;
    }
    if (precision != 0 && precision != 3) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "A cast to %s is not supported; expected precision 0, 3 or 6".formatted(cast.getType()));
    }
    Expression halfUnit =
        Expressions.createLiteral(
            precision == 0 ? 500_000 : 500, TypeCodec.encodeType(DataType.INTERVAL_DAY));
    return createCall(
        BuiltInScalar.DATE_TRUNC,
        value.getType(),
        Expressions.createString(precision == 0 ? "SECOND" : "MILLISECOND"),
        createCall(BuiltInScalar.ADD, value.getType(), value, halfUnit));
  }

  /**
   * A cast to VARCHAR(n) keeps n characters, as in PostgreSQL, and one to VARBINARY(n) keeps n
   * bytes.
   */
  private static Expression truncateString(RexCall cast, Expression value) {
    RelDataType target = cast.getType();
    RelDataType source = cast.getOperands().getFirst().getType();
    boolean alwaysFits =
        target.getPrecision() < 0
            || (SqlTypeUtil.isString(source)
                && SqlTypeUtil.isBinary(source) == SqlTypeUtil.isBinary(target)
                && source.getPrecision() >= 0
                && source.getPrecision() <= target.getPrecision());
    if (!SqlTypeUtil.isString(target) || alwaysFits) {
      return value;
    }
    return createCall(
        BuiltInScalar.SUBSTRING,
        value.getType(),
        value,
        Expressions.createLiteral(1, Expressions.INTEGER),
        Expressions.createLiteral(target.getPrecision(), Expressions.INTEGER));
  }
}
