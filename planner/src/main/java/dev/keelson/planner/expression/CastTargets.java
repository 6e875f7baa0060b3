package dev.keelson.planner.expression;

import dev.keelson.columnar.DataType;
import java.util.List;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlCollectionTypeNameSpec;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlMapTypeNameSpec;
import org.apache.calcite.sql.SqlRowTypeNameSpec;
import org.apache.calcite.sql.SqlTypeNameSpec;
import org.apache.calcite.sql.type.SqlTypeName;

/** Refuses the target types of a cast that Calcite would silently replace by others. */
public final class CastTargets {
  private CastTargets() {}

  public static SqlDataTypeSpec requireSupported(SqlDataTypeSpec type) {
    checkTypeName(type.getTypeNameSpec(), false);
    // BINARY without a length is the unbounded type of Spark and of a column definition.
    return type.getTypeNameSpec() instanceof SqlBasicTypeNameSpec scalar
            && getTypeName(scalar) == SqlTypeName.BINARY
            && scalar.getPrecision() < 0
        ? new SqlDataTypeSpec(
            new SqlBasicTypeNameSpec(SqlTypeName.VARBINARY, type.getParserPosition()),
            type.getParserPosition())
        : type;
  }

  private static SqlTypeName getTypeName(SqlBasicTypeNameSpec scalar) {
    return SqlTypeName.valueOf(scalar.getTypeName().getSimple());
  }

  private static void checkTypeName(SqlTypeNameSpec name, boolean isNested) {
    switch (name) {
      case SqlCollectionTypeNameSpec array -> checkTypeName(array.getElementTypeName(), true);
      case SqlRowTypeNameSpec row ->
          row.getFieldTypes().forEach(type -> checkTypeName(type.getTypeNameSpec(), true));
      case SqlMapTypeNameSpec map ->
          List.of(map.getKeyType(), map.getValType())
              .forEach(type -> checkTypeName(type.getTypeNameSpec(), true));
      case SqlBasicTypeNameSpec scalar
          when getTypeName(scalar) == SqlTypeName.DECIMAL
              && (scalar.getPrecision() < Math.max(1, scalar.getScale())
                  || scalar.getPrecision() > DataType.MAX_DECIMAL_PRECISION) ->
          throw Signatures.createError(
              name.getParserPos(),
              "A cast needs DECIMAL(precision, scale), with 0 <= scale <= precision <= "
                  + DataType.MAX_DECIMAL_PRECISION);
      case SqlBasicTypeNameSpec scalar
          when isNested
              && scalar.getPrecision() >= 0
              && SqlTypeName.STRING_TYPES.contains(getTypeName(scalar)) ->
          throw Signatures.createError(
              name.getParserPos(), "A length is not supported inside an ARRAY, MAP or ROW");
      case SqlBasicTypeNameSpec scalar
          when isNested
              && SqlTypeSystem.hasFractionalSeconds(getTypeName(scalar))
              && scalar.getPrecision() >= 0
              && scalar.getPrecision() < SqlTypeSystem.MICROSECOND_PRECISION ->
          throw Signatures.createError(
              name.getParserPos(),
              "A precision below 6 is not supported inside an ARRAY, MAP or ROW");
      case SqlBasicTypeNameSpec scalar when getTypeName(scalar) == SqlTypeName.ANY ->
          throw Signatures.createError(name.getParserPos(), "Type ANY is not supported");
      default -> {}
    }
  }
}
