package dev.keelson.formats.protobuf;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.WireFormat;
import dev.keelson.columnar.Field;
import dev.keelson.formats.text.TextValues;
import dev.keelson.formats.value.BinaryInput;
import dev.keelson.formats.value.ValueSink;
import dev.keelson.spi.TableColumns;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads some fields of a message into their sinks. As in Protobuf's own parsers, the last of a
 * repeated scalar counts, the occurrences of a nested message are merged, and a member of a oneof
 * clears the others.
 */
final class MessageReader {
  private static final int MAX_DENSE_FIELD_NUMBER = 1 << 10;
  private static final int MAX_GROUP_DEPTH = 100;

  private final Descriptor type;
  private final FieldReader[] fields;
  private final @Nullable FieldReader[] fieldsByNumber;
  private final Map<Integer, FieldReader> fieldsByLargeNumber = new HashMap<>();

  /** By the number of a member of a oneof, the other members that are read. */
  private final ListMultimap<Integer, FieldReader> clearedFieldsByNumber =
      ArrayListMultimap.create();

  private boolean checksUnreadFields;

  /**
   * Throws {@code MALFORMED_INPUT} unless each of {@code columns} can hold the field with its name.
   *
   * @param usesDefaults whether an absent field of this message has its default value instead of
   *     NULL
   * @param nestedUsesDefaults the same for the messages inside it
   */
  MessageReader(
      Descriptor type,
      List<Field> columns,
      List<ValueSink> sinks,
      boolean usesDefaults,
      boolean nestedUsesDefaults) {
    this.type = type;
    fields = new FieldReader[columns.size()];
    fieldsByNumber =
        new FieldReader
            [1
                + Math.min(
                    MAX_DENSE_FIELD_NUMBER,
                    type.getFields().stream()
                        .mapToInt(FieldDescriptor::getNumber)
                        .max()
                        .orElse(0))];
    List<String> names = Lists.transform(type.getFields(), FieldDescriptor::getName);
    for (int index = 0; index < fields.length; index++) {
      String name = columns.get(index).name();
      ValueSink sink = sinks.get(index);
      FieldDescriptor field =
          type.getFields()
              .get(
                  TableColumns.findName(names, name)
                      .orElseThrow(
                          () ->
                              sink.createError(
                                  "message %s has no field %s"
                                      .formatted(type.getFullName(), name))));
      FieldReader reader = new FieldReader(field, sink, usesDefaults, nestedUsesDefaults);
      fields[index] = reader;
      if (field.getNumber() < fieldsByNumber.length) {
        fieldsByNumber[field.getNumber()] = reader;
      } else {
        fieldsByLargeNumber.put(field.getNumber(), reader);
      }
      if (field.getRealContainingOneof() instanceof OneofDescriptor oneof) {
        oneof.getFields().stream()
            .filter(member -> !member.equals(field))
            .forEach(member -> clearedFieldsByNumber.put(member.getNumber(), reader));
      }
    }
  }

  /** Sets whether a declared field without a column must also have its wire type. */
  void setChecksUnreadFields(boolean checksUnreadFields) {
    this.checksUnreadFields = checksUnreadFields;
  }

  void startMessage() {
    for (FieldReader field : fields) {
      field.clearValue();
    }
  }

  /** Reads up to the limit of {@code input}. */
  void readFields(BinaryInput input) {
    while (input.getRemainingBytes() > 0) {
      int tag = readTag(input);
      int number = WireFormat.getTagFieldNumber(tag);
      if (!clearedFieldsByNumber.isEmpty()) {
        clearedFieldsByNumber.get(number).forEach(FieldReader::clearValue);
      }
      FieldReader field =
          number < fieldsByNumber.length ? fieldsByNumber[number] : fieldsByLargeNumber.get(number);
      if (field != null) {
        field.readOccurrence(input, WireFormat.getTagWireType(tag));
      } else {
        if (checksUnreadFields
            && type.findFieldByNumber(number) instanceof FieldDescriptor unread) {
          checkWireType(unread, WireFormat.getTagWireType(tag));
        }
        skipField(input, tag, 0);
      }
    }
  }

  private static void checkWireType(FieldDescriptor field, int wireType) {
    int expectedWireType = field.getLiteType().getWireType();
    if (wireType != expectedWireType
        && !(field.isPackable() && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED)) {
      throw TextValues.createRecordError(
          "field %s has the wire type %d; expected %d, so the record is of another message. If it is a version of the declared one, set the format's option 'url' to its schema registry"
              .formatted(field.getFullName(), wireType, expectedWireType));
    }
  }

  private static void skipField(BinaryInput input, int tag, int groupDepth) {
    int wireType = WireFormat.getTagWireType(tag);
    switch (wireType) {
      case WireFormat.WIRETYPE_VARINT -> input.readVarint();
      case WireFormat.WIRETYPE_FIXED64 -> input.skipBytes(Long.BYTES);
      case WireFormat.WIRETYPE_LENGTH_DELIMITED -> input.skipBytes(input.readVarint());
      case WireFormat.WIRETYPE_FIXED32 -> input.skipBytes(Integer.BYTES);
      case WireFormat.WIRETYPE_START_GROUP -> skipGroup(input, tag, groupDepth + 1);
      default ->
          throw TextValues.createRecordError(
              "a Protobuf field has the wire type %d; expected 0, 1, 2, 3 or 5"
                  .formatted(wireType));
    }
  }

  private static void skipGroup(BinaryInput input, int startTag, int depth) {
    if (depth > MAX_GROUP_DEPTH) {
      throw TextValues.createRecordError(
          "Protobuf groups are nested more than %d deep".formatted(MAX_GROUP_DEPTH));
    }
    int endTag = startTag - WireFormat.WIRETYPE_START_GROUP + WireFormat.WIRETYPE_END_GROUP;
    for (int tag = readTag(input); tag != endTag; tag = readTag(input)) {
      skipField(input, tag, depth);
    }
  }

  private static int readTag(BinaryInput input) {
    long tag = input.readVarint();
    if (tag >>> 3 == 0 || tag >>> Integer.SIZE != 0) {
      throw TextValues.createRecordError("a Protobuf field has the invalid tag " + tag);
    }
    return (int) tag;
  }

  /** Ensures that each sink has a value. */
  void finishMessage() {
    for (FieldReader field : fields) {
      field.finishValue();
    }
  }
}
