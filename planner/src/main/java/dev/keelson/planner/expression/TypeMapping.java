package dev.keelson.planner.expression;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.TypeDescriptor;
import java.util.List;
import java.util.Objects;
import org.apache.calcite.avatica.util.TimeUnit;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeName;
import org.jspecify.annotations.Nullable;

/** Converts between Calcite's types and the engine's. */
public final class TypeMapping {
  public static final RelDataTypeFactory TYPE_FACTORY = new SqlTypeFactory();

  private TypeMapping() {}

  public static TypeDescriptor toDescriptor(RelDataType type) {
    return TypeCodec.encodeType(toDataType(type));
  }

  public static List<TypeDescriptor> toDescriptors(RelDataType rowType) {
    return rowType.getFieldList().stream().map(field -> toDescriptor(field.getType())).toList();
  }

  public static List<Field> toFields(RelDataType rowType) {
    return rowType.getFieldList().stream()
        .map(field -> toField(field.getName(), field.getType()))
        .toList();
  }

  /** An untyped NULL becomes VARCHAR, which can be cast to any type. */
  public static DataType toDataType(RelDataType type) {
    SqlTypeName typeName = type.getSqlTypeName();
    if (SqlTypeName.INTERVAL_TYPES.contains(typeName)) {
      return typeName.isYearMonth() ? DataType.INTERVAL_MONTH : DataType.INTERVAL_DAY;
    }
    return switch (typeName) {
      case BOOLEAN, TINYINT, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, DATE, TIME, TIMESTAMP ->
          DataType.of(TypeKind.valueOf(typeName.name()));
      case FLOAT -> DataType.DOUBLE;
      case DECIMAL ->
          DataType.ofDecimal(Math.max(type.getPrecision(), type.getScale()), type.getScale());
      case CHAR, VARCHAR, NULL, SYMBOL, UNKNOWN, ANY -> DataType.VARCHAR;
      case BINARY, VARBINARY -> DataType.VARBINARY;
      case TIMESTAMP_TZ, TIMESTAMP_WITH_LOCAL_TIME_ZONE -> DataType.TIMESTAMP_TZ;
      case ARRAY ->
          new DataType(TypeKind.ARRAY, 0, 0, List.of(toField("element", type.getComponentType())));
      case MAP ->
          new DataType(
              TypeKind.MAP,
              0,
              0,
              List.of(toField("key", type.getKeyType()), toField("value", type.getValueType())));
      case ROW -> new DataType(TypeKind.ROW, 0, 0, toFields(type));
      default ->
          throw new KeelsonException(
              ErrorCode.UNSUPPORTED, "Type %s is not supported".formatted(type));
    };
  }

  private static Field toField(String name, @Nullable RelDataType type) {
    return new Field(name, toDataType(Objects.requireNonNull(type)));
  }

  public static RelDataType toRowType(List<Field> fields) {
    return TYPE_FACTORY.createStructType(
        fields.stream().map(field -> toCalciteType(field.type())).toList(),
        fields.stream().map(Field::name).toList());
  }

  public static RelDataType toCalciteType(DataType type) {
    List<Field> fields = type.fields();
    RelDataType calciteType =
        switch (type.kind()) {
          case DECIMAL ->
              TYPE_FACTORY.createSqlType(SqlTypeName.DECIMAL, type.precision(), type.scale());
          case TIMESTAMP_TZ ->
              TYPE_FACTORY.createSqlType(SqlTypeName.TIMESTAMP_WITH_LOCAL_TIME_ZONE);
          case INTERVAL_DAY -> createIntervalType(TimeUnit.DAY, TimeUnit.SECOND);
          case INTERVAL_MONTH -> createIntervalType(TimeUnit.YEAR, TimeUnit.MONTH);
          case ARRAY -> TYPE_FACTORY.createArrayType(toCalciteType(fields.getFirst().type()), -1);
          case MAP ->
              TYPE_FACTORY.createMapType(
                  toCalciteType(fields.getFirst().type()), toCalciteType(fields.getLast().type()));
          case ROW -> toRowType(fields);
          default -> TYPE_FACTORY.createSqlType(SqlTypeName.valueOf(type.kind().name()));
        };
    return TYPE_FACTORY.enforceTypeWithNullability(calciteType, true);
  }

  /**
   * Returns a time or timestamp {@code type} with microsecond precision, or any other unchanged.
   */
  static RelDataType widenFractionalSeconds(RelDataType type) {
    return SqlTypeSystem.hasFractionalSeconds(type.getSqlTypeName())
        ? TYPE_FACTORY.createTypeWithNullability(
            TYPE_FACTORY.createSqlType(type.getSqlTypeName()), type.isNullable())
        : type;
  }

  private static RelDataType createIntervalType(TimeUnit startUnit, TimeUnit endUnit) {
    return TYPE_FACTORY.createSqlIntervalType(
        new SqlIntervalQualifier(startUnit, endUnit, SqlParserPos.ZERO));
  }
}
