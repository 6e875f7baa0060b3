package dev.keelson.formats.avro;

import dev.keelson.formats.text.TextValues;
import dev.keelson.formats.value.BinaryInput;
import org.apache.avro.Schema;

/** Traverses Avro's binary encoding without converting values. */
final class AvroSkipper {
  /** Only a recursive schema reaches this depth. */
  private static final int MAX_DEPTH = 200;

  private AvroSkipper() {}

  static AvroReader createSkipper(Schema schema) {
    return switch (schema.getType()) {
      case NULL -> _ -> {};
      case BOOLEAN, INT, LONG, ENUM -> BinaryInput::readVarint;
      case STRING, BYTES -> input -> input.skipBytes(input.readZigzag());
      case UNION -> {
        AvroReader[] branches =
            schema.getTypes().stream().map(AvroSkipper::createSkipper).toArray(AvroReader[]::new);
        yield input -> branches[checkIndex(input.readZigzag(), branches.length)].readValue(input);
      }
      default -> input -> skipValue(schema, input, 0);
    };
  }

  private static void skipValue(Schema schema, BinaryInput input, int depth) {
    if (depth > MAX_DEPTH) {
      throw TextValues.createRecordError(
          "the record is nested more than %d levels deep".formatted(MAX_DEPTH));
    }
    switch (schema.getType()) {
      case NULL -> {}
      case BOOLEAN, INT, LONG, ENUM -> input.readVarint();
      case FLOAT -> input.skipBytes(Float.BYTES);
      case DOUBLE -> input.skipBytes(Double.BYTES);
      case STRING, BYTES -> input.skipBytes(input.readZigzag());
      case FIXED -> input.skipBytes(schema.getFixedSize());
      case UNION ->
          skipValue(
              schema.getTypes().get(checkIndex(input.readZigzag(), schema.getTypes().size())),
              input,
              depth);
      case RECORD ->
          schema.getFields().forEach(field -> skipValue(field.schema(), input, depth + 1));
      case ARRAY -> readItems(input, _ -> skipValue(schema.getElementType(), input, depth + 1));
      case MAP ->
          readItems(
              input,
              _ -> {
                input.skipBytes(input.readZigzag());
                skipValue(schema.getValueType(), input, depth + 1);
              });
    }
  }

  /**
   * Reads the blocks of an array or a map. A record of a few bytes cannot claim billions of empty
   * items.
   */
  static void readItems(BinaryInput input, AvroReader item) {
    long remainingCount = input.getRemainingBytes() + 1024L;
    for (long count; (count = input.readZigzag()) != 0; ) {
      if (count < 0) {
        // The block's byte count follows.
        count = -count;
        input.readVarint();
      }
      if (count < 0 || count > remainingCount) {
        throw TextValues.createRecordError(
            "a block has %d items, which exceeds the record's size".formatted(count));
      }
      for (remainingCount -= count; count > 0; count--) {
        item.readValue(input);
      }
    }
  }

  /** Returns the index of a union's branch or an enum's symbol, or a boolean. */
  static int checkIndex(long index, int count) {
    if (index < 0 || index >= count) {
      throw TextValues.createRecordError(
          "a union, an enum or a boolean has the index %d; expected 0 to %d"
              .formatted(index, count - 1));
    }
    return (int) index;
  }
}
