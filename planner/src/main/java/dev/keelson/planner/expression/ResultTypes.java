package dev.keelson.planner.expression;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.spi.function.ResultType;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlCallBinding;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlOperatorBinding;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Applies the rules of {@link ResultType} to a call whose arguments match its signature. */
final class ResultTypes {
  private static final DataType VARCHAR_ARRAY = DataType.ofArray(DataType.VARCHAR);

  private ResultTypes() {}

  static RelDataType inferType(ResultType rule, SqlOperatorBinding binding) {
    List<RelDataType> types = binding.collectOperandTypes();
    return switch (rule) {
      case FIRST_ARGUMENT -> removeLength(types.getFirst());
      case SECOND_ARGUMENT ->
          SqlTypeUtil.isCharacter(types.get(1))
              ? TypeMapping.toCalciteType(DataType.TIMESTAMP)
              : types.get(1);
      case COMMON -> getCommonType(binding, types);
      case CONCATENATED ->
          types.stream().anyMatch(SqlTypeUtil::isArray)
                  && types.stream()
                      .allMatch(type -> SqlTypeUtil.isArray(type) || SqlTypeUtil.isNull(type))
              ? getCommonType(binding, types)
              : TypeMapping.toCalciteType(DataType.VARCHAR);
      case APPENDED ->
          getCommonType(binding, List.of(types.getFirst(), createArrayType(types.getLast())));
      case PREPENDED ->
          getCommonType(binding, List.of(types.getLast(), createArrayType(types.getFirst())));
      case REMAINDER -> inferRemainderType(binding);
      case ROUNDED -> inferRoundedType(binding);
      case SIGN -> inferSignType(types.getFirst());
      case NAMED_ROW -> inferRowType(binding);
      case DATETIME_FIELD -> inferFieldType(binding);
      default ->
          TypeMapping.toCalciteType(
              deriveType(rule, types.stream().map(TypeMapping::toDataType).toList()));
    };
  }

  private static DataType deriveType(ResultType rule, List<DataType> types) {
    return switch (rule) {
      case BIGINT_ARRAY -> DataType.ofArray(DataType.BIGINT);
      case VARCHAR_ARRAY -> VARCHAR_ARRAY;
      case VARCHAR_MAP -> deriveMapType(List.of(VARCHAR_ARRAY, VARCHAR_ARRAY));
      case ELEMENT -> getFields(types, 0).getLast().type();
      case KEY_ARRAY -> DataType.ofArray(getFields(types, 0).getFirst().type());
      case VALUE_ARRAY -> DataType.ofArray(getFields(types, 0).getLast().type());
      case ENTRY_ARRAY -> DataType.ofArray(new DataType(TypeKind.ROW, 0, 0, getFields(types, 0)));
      case ZIPPED_MAP -> deriveMapType(types);
      case FIRST_IN_ZONE -> deriveTimeZoneType(types.getFirst());
      case SECOND_IN_ZONE -> deriveTimeZoneType(types.get(1));
      default -> DataType.of(TypeKind.valueOf(rule.name()));
    };
  }

  /** A part of a string literal is no literal, so it must not have the type CHAR. */
  private static RelDataType removeLength(RelDataType type) {
    return SqlTypeUtil.isCharacter(type) ? TypeMapping.toCalciteType(DataType.VARCHAR) : type;
  }

  private static RelDataType createArrayType(RelDataType elementType) {
    return TypeMapping.TYPE_FACTORY.createArrayType(elementType, -1);
  }

  static RelDataType getCommonType(SqlOperatorBinding binding, List<RelDataType> types) {
    RelDataType commonType = TypeMapping.TYPE_FACTORY.leastRestrictive(types);
    if (commonType == null) {
      throw Signatures.createError(
          binding,
          "The arguments of %s have no common type: %s".formatted(binding.getOperator(), types));
    }
    return commonType;
  }

  /** A DECIMAL remainder has no more integer digits than either operand. */
  private static RelDataType inferRemainderType(SqlOperatorBinding binding) {
    List<RelDataType> types = binding.collectOperandTypes();
    RelDataType type = getCommonType(binding, types);
    if (!SqlTypeUtil.isDecimal(type) || types.stream().anyMatch(SqlTypeUtil::isNull)) {
      return SqlTypeUtil.isApproximateNumeric(type)
          ? TypeMapping.toCalciteType(DataType.DOUBLE)
          : type;
    }
    int integerDigitCount =
        types.stream()
            .mapToInt(operand -> operand.getPrecision() - operand.getScale())
            .min()
            .orElseThrow();
    return TypeMapping.toCalciteType(
        DataType.ofDecimal(integerDigitCount + type.getScale(), type.getScale()));
  }

  /** A DECIMAL(p, p) cannot hold 1. */
  private static RelDataType inferSignType(RelDataType type) {
    return SqlTypeUtil.isDecimal(type) && type.getPrecision() <= type.getScale()
        ? TypeMapping.toCalciteType(DataType.ofDecimal(1, 0))
        : type;
  }

  private static RelDataType inferRoundedType(SqlOperatorBinding binding) {
    RelDataType type = binding.getOperandType(0);
    if (!SqlTypeUtil.isDecimal(type)) {
      return type;
    }
    int scale = binding.getOperandCount() == 1 ? 0 : type.getScale();
    if (binding.getOperandCount() == 2
        && binding.isOperandLiteral(1, false)
        && SqlTypeUtil.isIntType(binding.getOperandType(1))) {
      scale =
          Math.clamp(
              Objects.requireNonNullElse(binding.getOperandLiteralValue(1, Long.class), 0L),
              0,
              scale);
    }
    int precision =
        Math.min(type.getPrecision() - type.getScale() + 1 + scale, DataType.MAX_DECIMAL_PRECISION);
    return TypeMapping.toCalciteType(DataType.ofDecimal(precision, scale));
  }

  /** The stored value of a field with a fraction is a number of microseconds. */
  private static RelDataType inferFieldType(SqlOperatorBinding binding) {
    return TypeMapping.toCalciteType(
        switch (getName(binding, 0).toUpperCase(Locale.ROOT)) {
          case "EPOCH" -> DataType.ofDecimal(18, 6);
          case "SECOND", "SECONDS" -> DataType.ofDecimal(8, 6);
          case "MILLISECOND", "MILLISECONDS" -> DataType.ofDecimal(8, 3);
          default -> DataType.BIGINT;
        });
  }

  /** The operands are pairs of a name and a value. */
  private static RelDataType inferRowType(SqlOperatorBinding binding) {
    if (binding.getOperandCount() % 2 != 0) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL, "NAMED_STRUCT expects pairs of a name and a value");
    }
    List<Field> fields = new ArrayList<>();
    for (int index = 0; index < binding.getOperandCount(); index += 2) {
      fields.add(
          new Field(
              getName(binding, index), TypeMapping.toDataType(binding.getOperandType(index + 1))));
    }
    return TypeMapping.toRowType(fields);
  }

  /** Returns an operand that must be a string literal or a time unit. */
  private static String getName(SqlOperatorBinding binding, int index) {
    if (binding instanceof SqlCallBinding call
        && call.operand(index) instanceof SqlIntervalQualifier unit) {
      return Convertlets.getUnitName(unit);
    }
    if (!binding.isOperandLiteral(index, false)) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "Argument %d of %s must be a string literal".formatted(index + 1, binding.getOperator()));
    }
    return String.valueOf(binding.getOperandLiteralValue(index, String.class));
  }

  private static DataType deriveTimeZoneType(DataType type) {
    return type.kind() == TypeKind.TIMESTAMP_TZ ? DataType.TIMESTAMP : DataType.TIMESTAMP_TZ;
  }

  private static DataType deriveMapType(List<DataType> types) {
    Field key = new Field("key", getFields(types, 0).getFirst().type());
    Field value = new Field("value", getFields(types, 1).getFirst().type());
    return new DataType(TypeKind.MAP, 0, 0, List.of(key, value));
  }

  private static List<Field> getFields(List<DataType> types, int argumentIndex) {
    DataType type = types.get(argumentIndex);
    if (type.fields().isEmpty()) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "Argument %d is %s; expected an ARRAY or a MAP".formatted(argumentIndex + 1, type));
    }
    return type.fields();
  }
}
