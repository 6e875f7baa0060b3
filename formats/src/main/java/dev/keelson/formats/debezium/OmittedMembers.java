package dev.keelson.formats.debezium;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.Map;

/** Finds the unchanged values that a change event omits, even if its other values are malformed. */
public final class OmittedMembers {
  private OmittedMembers() {}

  /** Returns the members of the new row that have a placeholder; none for invalid JSON. */
  public static List<String> listNames(byte[] event) {
    // The search is much faster than the parser.
    if (FieldConverter.PLACEHOLDER_TEXTS.stream()
        .noneMatch(new String(event, ISO_8859_1)::contains)) {
      return List.of();
    }
    return Payloads.parsePayload(event).path("after").properties().stream()
        .filter(member -> FieldConverter.hasPlaceholder(member.getValue().toString()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
