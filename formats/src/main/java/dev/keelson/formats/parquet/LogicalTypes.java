package dev.keelson.formats.parquet;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.ListType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MapType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.MilliSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;

/** Relates Parquet's logical types to the converted types that older writers and readers use. */
final class LogicalTypes {
  private LogicalTypes() {}

  /** Returns the logical type of {@code element}; without an annotation, one with no field set. */
  static LogicalType resolveLogicalType(SchemaElement element) {
    if (element.isSetLogicalType()) {
      return requireNonNull(element.getLogicalType());
    }
    return switch (element.getConverted_type()) {
      case null -> new LogicalType();
      case UTF8, ENUM, JSON -> LogicalType.STRING(new StringType());
      case LIST -> LogicalType.LIST(new ListType());
      case MAP, MAP_KEY_VALUE -> LogicalType.MAP(new MapType());
      case DECIMAL ->
          LogicalType.DECIMAL(new DecimalType(element.getScale(), element.getPrecision()));
      case DATE -> LogicalType.DATE(new DateType());
      case TIME_MILLIS -> LogicalType.TIME(new TimeType(true, createMillisUnit()));
      case TIME_MICROS -> LogicalType.TIME(new TimeType(true, createMicrosUnit()));
      case TIMESTAMP_MILLIS -> LogicalType.TIMESTAMP(new TimestampType(true, createMillisUnit()));
      case TIMESTAMP_MICROS -> LogicalType.TIMESTAMP(new TimestampType(true, createMicrosUnit()));
      case INT_8 -> createInteger(Byte.SIZE, true);
      case INT_16 -> createInteger(Short.SIZE, true);
      case UINT_8 -> createInteger(Byte.SIZE, false);
      case UINT_16 -> createInteger(Short.SIZE, false);
      case UINT_32 -> createInteger(Integer.SIZE, false);
      case UINT_64 -> createInteger(Long.SIZE, false);
      case INT_32, INT_64, BSON, INTERVAL -> new LogicalType();
    };
  }

  /** Returns the depth-first schema of a file with {@code columns}. */
  static List<SchemaElement> createSchema(List<Field> columns) {
    List<SchemaElement> elements = new ArrayList<>();
    elements.add(new SchemaElement("schema").setNum_children(columns.size()));
    columns.forEach(
        column ->
            addElements(column.name(), column.type(), FieldRepetitionType.OPTIONAL, elements));
    return elements;
  }

  private static void addElements(
      String name, DataType type, FieldRepetitionType repetition, List<SchemaElement> elements) {
    SchemaElement element = new SchemaElement(name).setRepetition_type(repetition);
    elements.add(element);
    List<Field> fields = type.fields();
    switch (type.kind()) {
      case ROW -> {
        element.setNum_children(fields.size());
        fields.forEach(
            field ->
                addElements(field.name(), field.type(), FieldRepetitionType.OPTIONAL, elements));
      }
      case ARRAY -> {
        element.setNum_children(1).setConverted_type(ConvertedType.LIST);
        elements.add(createRepeatedGroup("list", 1));
        addElements("element", fields.getFirst().type(), FieldRepetitionType.OPTIONAL, elements);
      }
      case MAP -> {
        element.setNum_children(1).setConverted_type(ConvertedType.MAP);
        elements.add(createRepeatedGroup("key_value", 2));
        addElements("key", fields.getFirst().type(), FieldRepetitionType.REQUIRED, elements);
        addElements("value", fields.getLast().type(), FieldRepetitionType.OPTIONAL, elements);
      }
      default -> annotateLeaf(element, type);
    }
    if (element.isSetConverted_type()) {
      element.setLogicalType(resolveLogicalType(element));
    }
  }

  private static SchemaElement createRepeatedGroup(String name, int childCount) {
    return new SchemaElement(name)
        .setRepetition_type(FieldRepetitionType.REPEATED)
        .setNum_children(childCount);
  }

  private static void annotateLeaf(SchemaElement element, DataType type) {
    switch (type.kind()) {
      case BOOLEAN -> element.setType(Type.BOOLEAN);
      case TINYINT -> element.setType(Type.INT32).setConverted_type(ConvertedType.INT_8);
      case SMALLINT -> element.setType(Type.INT32).setConverted_type(ConvertedType.INT_16);
      case INTEGER, INTERVAL_MONTH -> element.setType(Type.INT32);
      case BIGINT, INTERVAL_DAY -> element.setType(Type.INT64);
      case REAL -> element.setType(Type.FLOAT);
      case DOUBLE -> element.setType(Type.DOUBLE);
      case VARCHAR -> element.setType(Type.BYTE_ARRAY).setConverted_type(ConvertedType.UTF8);
      case VARBINARY -> element.setType(Type.BYTE_ARRAY);
      case DATE -> element.setType(Type.INT32).setConverted_type(ConvertedType.DATE);
      case TIME ->
          element
              .setType(Type.INT64)
              .setLogicalType(LogicalType.TIME(new TimeType(false, createMicrosUnit())));
      case TIMESTAMP ->
          element
              .setType(Type.INT64)
              .setLogicalType(LogicalType.TIMESTAMP(new TimestampType(false, createMicrosUnit())));
      case TIMESTAMP_TZ ->
          element.setType(Type.INT64).setConverted_type(ConvertedType.TIMESTAMP_MICROS);
      case DECIMAL -> {
        element
            .setConverted_type(ConvertedType.DECIMAL)
            .setPrecision(type.precision())
            .setScale(type.scale());
        if (type.getLayout() == ColumnLayout.INT128) {
          element.setType(Type.FIXED_LEN_BYTE_ARRAY).setType_length(2 * Long.BYTES);
        } else {
          element.setType(type.precision() <= 9 ? Type.INT32 : Type.INT64);
        }
      }
      default ->
          throw new KeelsonException(
              ErrorCode.UNSUPPORTED,
              "Column %s has type %s, which Parquet cannot store"
                  .formatted(element.getName(), type));
    }
  }

  private static LogicalType createInteger(int bitWidth, boolean isSigned) {
    return LogicalType.INTEGER(new IntType((byte) bitWidth, isSigned));
  }

  private static TimeUnit createMillisUnit() {
    return TimeUnit.MILLIS(new MilliSeconds());
  }

  private static TimeUnit createMicrosUnit() {
    return TimeUnit.MICROS(new MicroSeconds());
  }
}
