package dev.keelson.connectors.kafka.read;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;

/** Compares record keys. Producers differ in the spacing, escapes and member order of JSON keys. */
final class RecordKeys {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
              DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY,
              DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
          .build();

  private RecordKeys() {}

  /** Returns equal bytes for two keys that have equal bytes or are equal JSON objects. */
  static ByteString normalizeKey(RawRecord record) {
    Optional<JsonNode> object = parseObject(record);
    try {
      return object.isEmpty()
          ? record.copyKey()
          : ByteString.copyFrom(JSON.writeValueAsBytes(object.get()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns 0 unless the key is a JSON object. Kafka Connect's envelope does not count. */
  static int countMembers(RawRecord record) {
    return parseObject(record)
        .map(
            key ->
                key.size() == 2 && key.has("schema") && key.path("payload").isObject()
                    ? key.get("payload")
                    : key)
        .map(JsonNode::size)
        .orElse(0);
  }

  private static Optional<JsonNode> parseObject(RawRecord record) {
    if (record.keyLength <= 0 || record.bytes[record.keyStart] != '{') {
      return Optional.empty();
    }
    try {
      return Optional.of(JSON.readTree(record.bytes, record.keyStart, record.keyLength));
    } catch (IOException | NumberFormatException _) {
      return Optional.empty();
    }
  }
}
