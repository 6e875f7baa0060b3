package dev.keelson.connectors.iceberg.metadata;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.table.format.ColumnId;
import dev.keelson.connectors.table.format.TableColumn;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;

/** Converts the types and values of the Iceberg table {@code tableName}. */
record IcebergTypes(String tableName) {
  TableColumn convertColumn(Types.NestedField column) {
    return new TableColumn(
        convertId(column),
        convertField(column),
        column.isOptional(),
        Integer.MAX_VALUE,
        hasNestedNotNull(column.type()));
  }

  Field convertField(Types.NestedField field) {
    Type type = field.type();
    List<Types.NestedField> children = listChildren(type);
    checkNames(children);
    if (field.initialDefault() != null && type.isNestedType()) {
      throw IcebergErrors.createFeatureError(
          tableName, "default value of the nested type of " + field.name());
    }
    for (Types.NestedField child : children) {
      if (child.initialDefault() != null) {
        throw IcebergErrors.createFeatureError(
            tableName, "default value of nested field %s.%s".formatted(field.name(), child.name()));
      }
    }
    List<Field> fields = children.stream().map(this::convertField).toList();
    return new Field(
        field.name(),
        switch (type.typeId()) {
          case BOOLEAN -> DataType.BOOLEAN;
          case INTEGER -> DataType.INTEGER;
          case LONG -> DataType.BIGINT;
          case FLOAT -> DataType.REAL;
          case DOUBLE -> DataType.DOUBLE;
          case DATE -> DataType.DATE;
          case TIME -> DataType.TIME;
          case TIMESTAMP ->
              ((Types.TimestampType) type).shouldAdjustToUTC()
                  ? DataType.TIMESTAMP_TZ
                  : DataType.TIMESTAMP;
          case STRING, UUID -> DataType.VARCHAR;
          case FIXED, BINARY -> DataType.VARBINARY;
          case DECIMAL ->
              DataType.ofDecimal(
                  ((Types.DecimalType) type).precision(), ((Types.DecimalType) type).scale());
          case STRUCT -> new DataType(TypeKind.ROW, 0, 0, fields);
          case LIST -> new DataType(TypeKind.ARRAY, 0, 0, fields);
          case MAP -> new DataType(TypeKind.MAP, 0, 0, fields);
          default ->
              throw IcebergErrors.createFeatureError(
                  tableName, "type %s of %s".formatted(type, field.name()));
        });
  }

  /** Readers match the names of a job without regard to letter case. */
  void checkNames(List<Types.NestedField> fields) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Types.NestedField field : fields) {
      if (!names.add(field.name())) {
        throw IcebergErrors.createFeatureError(
            tableName, "names that differ only in letter case, such as " + field.name());
      }
    }
  }

  /** Returns the SQL text of {@code value}, which is in the library's internal representation. */
  static @Nullable String formatValue(Type storedType, DataType type, @Nullable Object value) {
    Object object =
        switch (value) {
          case CharSequence text -> text.toString();
          case UUID uuid -> uuid.toString();
          case ByteBuffer bytes -> ByteBuffers.toByteArray(bytes);
          case null, default -> value;
        };
    if (storedType.typeId() == Type.TypeID.UUID && object instanceof byte[] bytes) {
      object = UUIDUtil.convert(bytes).toString();
    }
    return ColumnValues.getText(type, ColumnValues.createConstant(type, object, 1), 0);
  }

  /** Returns {@code value} of {@code column} as an SQL expression. */
  String formatLiteral(Types.NestedField column, Object value) {
    DataType type = convertField(column).type();
    if (!column.type().isPrimitiveType() || type.kind() == TypeKind.VARBINARY) {
      throw IcebergErrors.createWriteError(
          tableName, "the nested or binary default value of " + column.name());
    }
    return "CAST('%s' AS %s)"
        .formatted(
            requireNonNull(formatValue(column.type(), type, value)).replace("'", "''"),
            type.kind() == TypeKind.TIMESTAMP_TZ ? "TIMESTAMP WITH LOCAL TIME ZONE" : type);
  }

  static List<Types.NestedField> listChildren(Type type) {
    return type.isNestedType() ? type.asNestedType().fields() : List.of();
  }

  private static ColumnId convertId(Types.NestedField field) {
    return new ColumnId(
        Integer.toString(field.fieldId()),
        listChildren(field.type()).stream().map(IcebergTypes::convertId).toList());
  }

  private static boolean hasNestedNotNull(Type type) {
    // The key of a map is always required.
    return listChildren(type).stream()
        .anyMatch(
            child ->
                (child.isRequired()
                        && !(type.isMapType() && type.asMapType().keyId() == child.fieldId()))
                    || hasNestedNotNull(child.type()));
  }
}
