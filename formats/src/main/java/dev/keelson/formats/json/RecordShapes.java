package dev.keelson.formats.json;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.text.JsonScanner;
import dev.keelson.formats.DeclaredFields;
import dev.keelson.formats.StoredField;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Refuses a record that lacks a column because its row is in an envelope. The decision depends only
 * on the record's shape, which is its names and their nesting, and is cached by a hash of that.
 */
final class RecordShapes {
  private static final int MAX_SHAPE_COUNT = 1024;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final JsonFormat format;
  private final List<Field> columns;
  private final Map<Long, Optional<String>> errorsByHash = new HashMap<>();

  RecordShapes(JsonFormat format, List<Field> columns) {
    this.format = format;
    this.columns = columns;
  }

  /** Returns whether the value at {@code start} is a string that starts like a JSON object. */
  static boolean isObjectString(byte[] bytes, int start) {
    return bytes[start] == '"' && bytes[start + 1] == '{';
  }

  /** Returns why the valid record {@code bytes[start..end)} is malformed, if it is. */
  Optional<String> findError(byte[] bytes, int start, int end) {
    if (errorsByHash.size() == MAX_SHAPE_COUNT) {
      errorsByHash.clear();
    }
    return errorsByHash.computeIfAbsent(
        hashShape(bytes, start, end),
        _ -> {
          List<StoredField> fields = new ArrayList<>();
          addFields(bytes, JsonScanner.skipWhitespace(bytes, start), fields);
          return format.getDeclaredColumns().findEnvelope(columns, fields).map(this::describeError);
        });
  }

  private String describeError(DeclaredFields.Envelope envelope) {
    String path =
        String.join(
            ".", Stream.concat(format.getRowPath().stream(), envelope.path().stream()).toList());
    return envelope.describeError(
        "%sSet '%s' = '%s' if that is the row, or declare it as an ARRAY of ROW and use UNNEST if it has several"
            .formatted(
                envelope.isChangeEvent()
                    ? "Read the changes of a Debezium topic with 'format' = 'debezium-json'. "
                    : "",
                format.getRowPathKey(),
                path));
  }

  /** Hashes the braces, the names, and the strings that may hold an object. */
  private static long hashShape(byte[] bytes, int start, int end) {
    long hash = 0;
    for (int offset = start; offset < end; ) {
      byte symbol = bytes[offset];
      if (symbol != '"') {
        hash = symbol == '{' || symbol == '}' ? mixWord(hash, symbol) : hash;
        offset++;
        continue;
      }
      int stringEnd = JsonScanner.skipString(bytes, offset);
      if (isObjectString(bytes, offset)
          || bytes[JsonScanner.skipWhitespace(bytes, stringEnd)] == ':') {
        for (; offset < stringEnd; offset += Long.BYTES) {
          int surplusBits = Byte.SIZE * Math.max(0, offset + Long.BYTES - stringEnd);
          hash = mixWord(hash, LittleEndian.getLong(bytes, offset) << surplusBits);
        }
      }
      offset = stringEnd;
    }
    return hash;
  }

  private static long mixWord(long hash, long word) {
    long product = (hash ^ word) * HASH_MULTIPLIER;
    return (product ^ (product >>> Integer.SIZE)) * HASH_MULTIPLIER + 1;
  }

  /** Adds the fields of a valid object, or of the objects in an array, and returns its end. */
  private static int addFields(byte[] bytes, int start, List<StoredField> fields) {
    if (bytes[start] != '{' && bytes[start] != '[') {
      return JsonScanner.skipValue(bytes, start, 0, true);
    }
    int offset = JsonScanner.skipWhitespace(bytes, start + 1);
    while (bytes[offset] != '}' && bytes[offset] != ']') {
      offset =
          bytes[start] == '[' ? addFields(bytes, offset, fields) : addField(bytes, offset, fields);
      offset = JsonScanner.skipWhitespace(bytes, offset);
      offset = bytes[offset] == ',' ? JsonScanner.skipWhitespace(bytes, offset + 1) : offset;
    }
    return offset + 1;
  }

  private static int addField(byte[] bytes, int start, List<StoredField> fields) {
    int nameEnd = JsonScanner.skipString(bytes, start);
    StoredField field =
        new StoredField(MemberLocator.decodeString(bytes, start, nameEnd), new ArrayList<>());
    fields.add(field);
    int valueStart = JsonScanner.skipSymbol(bytes, nameEnd, ':', "a colon");
    int valueEnd = addFields(bytes, valueStart, field.fields());
    if (isObjectString(bytes, valueStart) && DeclaredFields.isEnvelopeName(field.name())) {
      ByteWriter text = new ByteWriter(0);
      JsonScanner.unescapeString(bytes, valueStart, valueEnd, text);
      byte[] object = text.reserve(JsonScanner.PADDING_BYTES);
      object[text.getSize()] = 0;
      try {
        var _ = JsonScanner.skipValue(object, 0, 0, true);
        addFields(object, 0, field.fields());
      } catch (KeelsonException _) {
        // The string is other text, and has no fields.
      }
    }
    return valueEnd;
  }
}
