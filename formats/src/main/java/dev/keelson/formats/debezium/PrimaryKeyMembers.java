package dev.keelson.formats.debezium;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.spi.TableColumns;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.StringJoiner;

/** Finds the primary key of a change event, even if its other values are malformed. */
public final class PrimaryKeyMembers {
  private PrimaryKeyMembers() {}

  /** Returns the JSON values of {@code columnNames} in {@code recordKey}, if it has all of them. */
  public static Optional<String> findKeyValues(byte[] recordKey, List<String> columnNames) {
    return joinValues(Payloads.parsePayload(recordKey), columnNames);
  }

  /** Returns the JSON values of {@code columnNames} in the changed row, if it has all of them. */
  public static Optional<String> findValues(byte[] event, List<String> columnNames) {
    JsonNode envelope = Payloads.parsePayload(event);
    return joinValues(
        envelope.path(envelope.path("after").isObject() ? "after" : "before"), columnNames);
  }

  private static Optional<String> joinValues(JsonNode row, List<String> columnNames) {
    List<String> memberNames = row.properties().stream().map(Map.Entry::getKey).toList();
    StringJoiner values = new StringJoiner(",");
    for (String columnName : columnNames) {
      OptionalInt index;
      try {
        index = TableColumns.findName(memberNames, columnName);
      } catch (KeelsonException _) {
        // Several members differ only in case.
        return Optional.empty();
      }
      if (index.isEmpty() || !row.hasNonNull(memberNames.get(index.getAsInt()))) {
        return Optional.empty();
      }
      values.add(row.get(memberNames.get(index.getAsInt())).toString());
    }
    return Optional.of(values.toString());
  }
}
