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
import dev.keelson.spi.function.SqlVersions;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Translates CAST and TRY_CAST, with the precision or length of their target type. */
final class CastTranslator {
  private CastTranslator() {}

  static Expression translateCast(RexCall cast, Expression value, int sqlVersion) {
    TypeDescriptor type = TypeMapping.toDescriptor(cast.getType());
    if (ExactRexBuilder.isImplicitCast(cast)) {
      return Coercions.castImplicitly(value, type);
    }
    // A DECIMAL quotient is computed in the target type, so it is rounded only once.
    if (cast.getKind() == SqlKind.CAST
        && cast.getOperands().getFirst().isA(SqlKind.DIVIDE)
        && Expressions.isCall(value, BuiltInScalar.DIVIDE)
        && Expressions.getTypeKind(value.getType()) == TypeKind.DECIMAL
        && Expressions.getTypeKind(type) == TypeKind.DECIMAL) {
      return value.toBuilder().setType(type).build();
    }
    // PostgreSQL ignores an offset in the text of a TIMESTAMP and Spark applies it. A second
    // cast converts such text, and fails for an offset.
    TypeDescriptor textType = keepTimestampText(value.getType(), type);
    if (cast.getKind() != SqlKind.SAFE_CAST) {
      Expression text = Expressions.createCast(value, textType);
      boolean parsesTimestamp = !textType.equals(type) && !Expressions.isNull(text);
      return applyPrecision(
          cast,
          parsesTimestamp && sqlVersion > SqlVersions.INITIAL
              ? createCall(BuiltInScalar.LOCAL_TIME_CAST, type, text)
              : Coercions.castImplicitly(text, type));
    }
    if (textType.equals(type)) {
      return applyPrecision(cast, createCall(BuiltInScalar.TRY_CAST, type, value));
    }
    Expression text =
        textType.equals(value.getType())
            ? value
            : createCall(BuiltInScalar.TRY_CAST, textType, value);
    return applyPrecision(cast, createCall(BuiltInScalar.TRY_EXACT_CAST, type, text));
  }

  /** Returns {@code target} with VARCHAR for each TIMESTAMP that is text in {@code source}. */
  private static TypeDescriptor keepTimestampText(TypeDescriptor source, TypeDescriptor target) {
    if (source.equals(Expressions.VARCHAR)
        && Expressions.getTypeKind(target) == TypeKind.TIMESTAMP) {
      return source;
    }
    TypeDescriptor.Builder type = target.toBuilder();
    for (int index = 0;
        index < Math.min(source.getFieldsCount(), target.getFieldsCount());
        index++) {
      type.getFieldsBuilder(index)
          .setType(
              keepTimestampText(
                  source.getFields(index).getType(), target.getFields(index).getType()));
    }
    return type.build();
  }

  private static Expression applyPrecision(RexCall cast, Expression value) {
    return SqlTypeSystem.hasFractionalSeconds(cast.getType().getSqlTypeName())
        ? roundFractionalSeconds(cast.getType(), value)
        : truncateString(cast.getType(), value);
  }

  /** A cast to TIME(p) or TIMESTAMP(p) rounds to p fractional digits, as in PostgreSQL. */
  private static Expression roundFractionalSeconds(RelDataType target, Expression value) {
    int precision = target.getPrecision();
    if (precision >= SqlTypeSystem.MICROSECOND_PRECISION) {
      return value;
    }
    if (precision != 0 && precision != 3) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "Rounding to %s is not supported; expected precision 0, 3 or 6".formatted(target));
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
   * bytes. The length of the operand's type is no bound: STRING_AGG has the type of its argument.
   */
  private static Expression truncateString(RelDataType target, Expression value) {
    if (!SqlTypeUtil.isString(target) || target.getPrecision() < 0) {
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
