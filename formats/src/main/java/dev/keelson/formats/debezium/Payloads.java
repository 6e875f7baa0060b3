package dev.keelson.formats.debezium;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;

/** Parses a record's key or value, with or without a schema, regardless of the column types. */
final class Payloads {
  private static final ObjectMapper JSON = new ObjectMapper();

  private Payloads() {}

  /** Returns a missing node if {@code bytes} are invalid JSON. */
  static JsonNode parsePayload(byte[] bytes) {
    try {
      JsonNode root = JSON.readTree(bytes);
      return root.path("payload").isObject() ? root.path("payload") : root;
    } catch (IOException _) {
      return JSON.missingNode();
    }
  }
}
