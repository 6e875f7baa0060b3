package dev.keelson.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.text.JsonScanner;
import dev.keelson.formats.text.TextValues;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of Kafka Connect's JsonConverter, which have exactly the fields {@code schema}
 * and {@code payload}. One thread calls it.
 */
final class ConnectEnvelope {
  static final String PAYLOAD = "payload";
  static final List<String> FIELD_NAMES = List.of("schema", PAYLOAD);

  private static final int SCHEMA_INDEX = 0;
  private static final int PAYLOAD_INDEX = 1;
  private static final int MAX_SCHEMA_COUNT = 64;
  private static final ObjectMapper JSON = new ObjectMapper();

  private final DataType payloadType;
  private final MemberLocator envelope = new MemberLocator(FIELD_NAMES);
  private final Map<ByteString, LogicalValues.Rewriter> rewritersBySchema = new HashMap<>();
  private final ByteWriter payload = new ByteWriter(0);
  private byte[] schemaText = "null".getBytes(UTF_8);
  private LogicalValues.@Nullable Rewriter rewriter = LogicalValues.COPIER;

  /** The object at {@code rowPath} has the {@code columns}. */
  ConnectEnvelope(List<String> rowPath, List<Field> columns) {
    DataType type = new DataType(TypeKind.ROW, 0, 0, columns);
    for (String name : rowPath.subList(countEnvelopeFields(rowPath), rowPath.size()).reversed()) {
      type = new DataType(TypeKind.ROW, 0, 0, List.of(new Field(name, type)));
    }
    payloadType = type;
    // A schema is most of its record, and rarely changes.
    envelope.setSkipper(
        SCHEMA_INDEX,
        (bytes, start) ->
            MemberLocator.startsWith(bytes, start, schemaText)
                ? start + schemaText.length
                : JsonScanner.skipValue(bytes, start, 0));
    envelope.allowNonFiniteNumbers();
  }

  /** Returns 1 if {@code rowPath} starts at the envelope, and 0 if it starts at the payload. */
  static int countEnvelopeFields(List<String> rowPath) {
    return !rowPath.isEmpty() && rowPath.getFirst().equals(PAYLOAD) ? 1 : 0;
  }

  /**
   * Returns the payload of {@code bytes[start..end)} with its logical values as text, or null if
   * that is no envelope. The result is valid until the next call.
   */
  @Nullable ByteWriter findPayload(byte[] bytes, int start, int end) {
    if (bytes[JsonScanner.skipWhitespace(bytes, start)] != '{'
        || JsonScanner.skipWhitespace(bytes, envelope.scanObject(bytes, start)) != end
        || envelope.getMemberCount() != FIELD_NAMES.size()
        || envelope.getEnd(SCHEMA_INDEX) == 0
        || envelope.getEnd(PAYLOAD_INDEX) == 0) {
      return null;
    }
    int schemaStart = envelope.getStart(SCHEMA_INDEX);
    int schemaEnd = envelope.getEnd(SCHEMA_INDEX);
    if (!Arrays.equals(bytes, schemaStart, schemaEnd, schemaText, 0, schemaText.length)) {
      byte[] text = Arrays.copyOfRange(bytes, schemaStart, schemaEnd);
      if (rewritersBySchema.size() == MAX_SCHEMA_COUNT) {
        rewritersBySchema.clear();
      }
      rewriter = rewritersBySchema.computeIfAbsent(ByteString.copyFrom(text), this::parseSchema);
      schemaText = text;
    }
    if (rewriter == null) {
      return null;
    }
    payload.clearAndShrink();
    rewriter.writeValue(
        bytes, envelope.getStart(PAYLOAD_INDEX), envelope.getEnd(PAYLOAD_INDEX), payload);
    return payload;
  }

  /** Returns null unless {@code text} is a schema, or the null of a record without one. */
  private LogicalValues.@Nullable Rewriter parseSchema(ByteString text) {
    try {
      JsonNode schema = JSON.readTree(text.newInput());
      return schema.isNull() || schema.path("type").isTextual()
          ? LogicalValues.createRewriter(schema, new Field(PAYLOAD, payloadType))
          : null;
    } catch (IOException e) {
      throw TextValues.createRecordError("the schema is invalid: " + e.getMessage());
    }
  }
}
