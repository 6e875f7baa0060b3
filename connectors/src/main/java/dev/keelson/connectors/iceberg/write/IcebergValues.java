package dev.keelson.connectors.iceberg.write;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntSupplier;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Converts Keelson's types and values into those of Iceberg's library. */
public final class IcebergValues {
  private IcebergValues() {}

  /** {@code ids} numbers the nested fields. Small integers are widened. */
  public static Type convertType(Field field, IntSupplier ids) {
    DataType type = field.type();
    List<Field> children = type.fields();
    return switch (type.kind()) {
      case BOOLEAN -> Types.BooleanType.get();
      case TINYINT, SMALLINT, INTEGER -> Types.IntegerType.get();
      case BIGINT -> Types.LongType.get();
      case REAL -> Types.FloatType.get();
      case DOUBLE -> Types.DoubleType.get();
      case DECIMAL -> Types.DecimalType.of(type.precision(), type.scale());
      case DATE -> Types.DateType.get();
      case TIME -> Types.TimeType.get();
      case TIMESTAMP -> Types.TimestampType.withoutZone();
      case TIMESTAMP_TZ -> Types.TimestampType.withZone();
      case VARCHAR -> Types.StringType.get();
      case VARBINARY -> Types.BinaryType.get();
      case ARRAY ->
          Types.ListType.ofOptional(ids.getAsInt(), convertType(children.getFirst(), ids));
      case MAP ->
          Types.MapType.ofOptional(
              ids.getAsInt(),
              ids.getAsInt(),
              convertType(children.getFirst(), ids),
              convertType(children.getLast(), ids));
      case ROW ->
          Types.StructType.of(
              children.stream()
                  .map(
                      child ->
                          Types.NestedField.optional(
                              ids.getAsInt(), child.name(), convertType(child, ids)))
                  .toList());
      default ->
          throw new KeelsonException(
              ErrorCode.UNSUPPORTED,
              "Column %s has type %s, which Iceberg cannot store".formatted(field.name(), type));
    };
  }

  /** Returns the library's internal representation of a value of the primitive {@code type}. */
  public static @Nullable Object getValue(DataType type, Column column, int rowIndex) {
    if (column.isNull(rowIndex)) {
      return null;
    }
    return switch (type.kind()) {
      case INTEGER, DATE -> (Object) Math.toIntExact(((LongColumn) column).getLong(rowIndex));
      case BIGINT, TIME, TIMESTAMP, TIMESTAMP_TZ -> ((LongColumn) column).getLong(rowIndex);
      case REAL ->
          ((Number) requireNonNull(ColumnValues.getObject(type, column, rowIndex))).floatValue();
      case VARBINARY -> ByteBuffer.wrap(((BytesColumn) column).getBytes(rowIndex));
      default -> ColumnValues.getObject(type, column, rowIndex);
    };
  }
}
