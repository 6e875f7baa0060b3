package dev.keelson.formats.protobuf;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.TypeKind;
import dev.keelson.formats.value.BinaryInput;
import dev.keelson.formats.value.ValueSink;
import java.math.BigDecimal;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Combines the occurrences of one field of a message into one value. */
final class FieldReader {
  /** The library returns their defaults as signed numbers. */
  private static final Set<FieldDescriptor.Type> UNSIGNED_TYPES =
      Set.of(
          FieldDescriptor.Type.UINT32,
          FieldDescriptor.Type.UINT64,
          FieldDescriptor.Type.FIXED32,
          FieldDescriptor.Type.FIXED64);

  private final FieldDescriptor field;
  private final ValueSink sink;
  private final boolean isRepeated;
  private final boolean isMap;
  private final int wireType;
  private final ValueReader values;
  private final boolean isNullIfAbsent;

  /** Only for a scalar field. */
  private final @Nullable Column defaultValue;

  private boolean isPresent;

  FieldReader(
      FieldDescriptor field, ValueSink sink, boolean usesDefault, boolean nestedUsesDefaults) {
    this.field = field;
    this.sink = sink;
    isRepeated = field.isRepeated();
    isMap = field.isMapField();
    wireType = field.getLiteType().getWireType();
    if (isRepeated && sink.getType().kind() != (isMap ? TypeKind.MAP : TypeKind.ARRAY)) {
      throw sink.createTypeError(isMap ? "a map" : "a repeated field");
    }
    values =
        ValueReader.createReader(
            field,
            isRepeated && !isMap ? sink.listChildren().getFirst() : sink,
            nestedUsesDefaults);
    isNullIfAbsent = !usesDefault && (isRepeated || field.hasPresence());
    defaultValue =
        isRepeated || field.getJavaType() == FieldDescriptor.JavaType.MESSAGE || isNullIfAbsent
            ? null
            : ColumnValues.createConstant(sink.getType(), getDefaultObject(), 1);
  }

  private Object getDefaultObject() {
    boolean isText = sink.getType().kind() == TypeKind.VARCHAR;
    boolean isUnsigned = UNSIGNED_TYPES.contains(field.getType());
    return switch (field.getDefaultValue()) {
      case EnumValueDescriptor constant ->
          isText ? constant.getName() : (Object) constant.getNumber();
      case ByteString bytes -> isText ? bytes.toStringUtf8() : bytes.toByteArray();
      case String text -> isText ? text : text.getBytes(UTF_8);
      case Integer value when isUnsigned -> Integer.toUnsignedLong(value);
      case Long value when isUnsigned -> new BigDecimal(Long.toUnsignedString(value));
      case Object value -> value;
    };
  }

  void clearValue() {
    isPresent = false;
  }

  private void startValue() {
    isPresent = true;
    if (isRepeated) {
      sink.clearComponents();
    } else {
      values.startValue();
    }
  }

  void readOccurrence(BinaryInput input, int actualWireType) {
    if (!isPresent) {
      startValue();
    }
    if (actualWireType != wireType) {
      readPackedElements(input, actualWireType);
    } else if (isRepeated) {
      readElement(input);
    } else {
      values.readValue(input);
    }
  }

  private void readPackedElements(BinaryInput input, int actualWireType) {
    if (!isRepeated || actualWireType != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
      throw sink.createError(
          "field %s has the wire type %d; expected %d"
              .formatted(field.getFullName(), actualWireType, wireType));
    }
    int outerLimit = input.narrowLimit(input.readVarint());
    while (input.getRemainingBytes() > 0) {
      readElement(input);
    }
    input.restoreLimit(outerLimit);
  }

  private void readElement(BinaryInput input) {
    values.startValue();
    values.readValue(input);
    values.finishValue();
  }

  void finishValue() {
    if (!isPresent) {
      if (isNullIfAbsent) {
        sink.writeNull();
        return;
      }
      if (defaultValue != null) {
        sink.writeRow(defaultValue);
        return;
      }
      startValue();
    }
    if (isRepeated) {
      sink.writeComponents();
    } else {
      values.finishValue();
    }
  }
}
