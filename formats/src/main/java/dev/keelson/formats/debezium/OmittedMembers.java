package dev.keelson.formats.debezium;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Finds the unchanged values that a change event omits, even if its other values are malformed. */
public final class OmittedMembers {
  private static final ObjectMapper JSON = new ObjectMapper();

  private OmittedMembers() {}

  /** Returns the members of the new row that have a placeholder; none for invalid JSON. */
  public static List<String> listNames(byte[] event) {
    try {
      JsonNode root = JSON.readTree(event);
      JsonNode envelope = root.path("payload").isObject() ? root.path("payload") : root;
      return envelope.path("after").properties().stream()
          .filter(member -> FieldConverter.hasPlaceholder(member.getValue().toString()))
          .map(Map.Entry::getKey)
          .toList();
    } catch (IOException _) {
      return List.of();
    }
  }
}
