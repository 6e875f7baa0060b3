package dev.keelson.formats.parquet;

import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Type;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;

/**
 * Arrow stores a duration as a plain integer, and names its unit only in its own copy of the
 * schema.
 */
final class ArrowDurations {
  private static final String SCHEMA_KEY = "ARROW:schema";
  private static final int CONTINUATION_MARKER = -1;
  private static final int MAX_DEPTH = 100;

  private final Map<List<String>, String> unitsByPath = new HashMap<>();

  /** Ends the traversal of a corrupt schema, whose references can form cycles. */
  private int remainingFieldCount;

  private ArrowDurations(int maxFieldCount) {
    remainingFieldCount = maxFieldCount;
  }

  /**
   * Returns the unit of each duration, such as {@code seconds}, by the names of its column and its
   * ROW fields in lower case.
   */
  static Map<List<String>, String> parseUnits(FileMetaData metadata) {
    for (KeyValue entry :
        requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of())) {
      if (SCHEMA_KEY.equals(entry.getKey())) {
        try {
          return new ArrowDurations(metadata.getSchemaSize())
              .parseSchema(Base64.getDecoder().decode(requireNonNullElse(entry.getValue(), "")));
        } catch (RuntimeException e) {
          // The Parquet schema alone defines the values, so the file stays readable.
          return Map.of();
        }
      }
    }
    return Map.of();
  }

  private Map<List<String>, String> parseSchema(byte[] bytes) {
    // The message follows its length, and since Arrow 0.15 a marker before that.
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    buffer.position(buffer.getInt(0) == CONTINUATION_MARKER ? 2 * Integer.BYTES : Integer.BYTES);
    Schema schema = (Schema) Message.getRootAsMessage(buffer.slice()).header(new Schema());
    for (int index = 0; index < schema.fieldsLength() && remainingFieldCount > 0; index++) {
      addField(schema.fields(index), appendName(List.of(), schema.fields(index)), 0);
    }
    return Map.copyOf(unitsByPath);
  }

  private void addField(Field field, List<String> path, int depth) {
    remainingFieldCount--;
    if (field.typeType() == Type.Duration) {
      Duration duration = (Duration) field.type(new Duration());
      unitsByPath.put(path, TimeUnit.name(duration.unit()).toLowerCase(Locale.ROOT) + "s");
    }
    for (int index = 0;
        index < field.childrenLength() && remainingFieldCount > 0 && depth < MAX_DEPTH;
        index++) {
      Field child = field.children(index);
      // Writers differ in their names for the element of a list.
      addField(child, field.typeType() == Type.Struct_ ? appendName(path, child) : path, depth + 1);
    }
  }

  private static List<String> appendName(List<String> path, Field field) {
    List<String> result = new ArrayList<>(path);
    result.add(requireNonNullElse(field.name(), "").toLowerCase(Locale.ROOT));
    return result;
  }
}
