package dev.keelson.formats.debezium;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.formats.json.MemberLocator;
import dev.keelson.formats.text.TextValues;
import dev.keelson.spi.ChangePosition;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Writes the member digests of a {@link ChangePosition}, by which a later operator detects a value
 * that PostgreSQL has not logged. Most changes have none.
 */
final class MemberDigestWriter {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** The JSON values that Debezium gives an unlogged column, unless that has a DEFAULT. */
  private static final Pattern FALLBACK_VALUE =
      Pattern.compile(
          "null|false|0(\\.0*)?|\\[]|\\{}|\\{\"scale\":0,\"value\":\"AA==\"}"
              + "|\"(|\\{}|AA==|0(\\.0*)?|[0-]{36}|P(0[YMD])*T(0[HMS])*|(1970-01-01)?T?(00:00(:00)?(\\.0*)?)?Z?)\"");

  private record ReadColumn(int nameDigest, int index, FieldConverter converter) {}

  private final int[] keyIndexes;
  private final ByteWriter output;
  private final List<ReadColumn> columns = new ArrayList<>();

  /** The JSON of each DEFAULT in the current schema. */
  private final Map<String, String> defaultsByName = new HashMap<>();

  MemberDigestWriter(int[] keyIndexes, ByteWriter output) {
    this.keyIndexes = keyIndexes;
    this.output = output;
  }

  void addColumn(String name, int columnIndex, FieldConverter converter) {
    columns.add(new ReadColumn(name.hashCode(), columnIndex, converter));
  }

  /** {@code fields} describe the members of a row, and are empty without a schema. */
  void setSchema(List<JsonNode> fields) {
    defaultsByName.clear();
    fields.forEach(
        field ->
            defaultsByName.put(field.path("field").asText(), field.path("default").toString()));
  }

  /** Writes the columns that {@code row} lacks, and its NULL arrays that have no placeholder. */
  void writeMissingDigests(
      byte[] bytes, MemberLocator row, boolean isLogged, boolean omitsLargeValues) {
    for (ReadColumn column : columns) {
      boolean isAbsent = row.getEnd(column.index) == 0;
      if (isAbsent || (column.converter.lacksPlaceholder() && !row.hasValue(bytes, column.index))) {
        ChangePosition.writeDigest(
            column.nameDigest,
            (isAbsent ? isLogged : omitsLargeValues)
                ? ChangePosition.UNVERIFIED_MISSING_VALUE
                : ChangePosition.MISSING_VALUE,
            output);
      }
    }
  }

  /** Returns whether {@code row} has a placeholder in a column that the job reads. */
  boolean omitsValue(byte[] bytes, MemberLocator row) {
    for (ReadColumn column : columns) {
      if (column.converter.isOmitted(bytes, row, column.index)) {
        return true;
      }
    }
    return false;
  }

  /** If the row {@code bytes[start..end)} has the key of an unlogged row, writes its values. */
  void writeRowDigests(byte[] bytes, MemberLocator row, int start, int end) {
    if (hasFallbackKey(bytes, row)) {
      Map<String, String> valuesByName = parseMembers(bytes, start, end);
      valuesByName.values().removeIf(FieldConverter::hasPlaceholder);
      valuesByName.forEach(this::writeValueDigest);
    }
  }

  /** If the deleted row may have an unlogged key, writes the values that were certainly logged. */
  void writeDeletionDigests(byte[] bytes, MemberLocator row, int start, int end) {
    if (hasFallbackKey(bytes, row)) {
      parseMembers(bytes, start, end)
          .forEach(
              (name, value) -> {
                if (!FALLBACK_VALUE.matcher(value).matches()
                    && !isCompositeValue(value)
                    && !value.equals(defaultsByName.get(name))
                    && !FieldConverter.hasPlaceholder(value)) {
                  writeValueDigest(name, value);
                }
              });
    }
  }

  /**
   * Geometries and structured times are objects, whose unlogged values differ by type and are not
   * all zeros. A decimal with a variable scale is the only object that is compared.
   */
  private static boolean isCompositeValue(String value) {
    return value.startsWith("{") && !value.startsWith("{\"scale\":");
  }

  private void writeValueDigest(String name, String value) {
    // The sign bit distinguishes it from the digests of missing values.
    ChangePosition.writeDigest(name.hashCode(), value.hashCode() | Integer.MIN_VALUE, output);
  }

  private boolean hasFallbackKey(byte[] bytes, MemberLocator row) {
    for (int index : keyIndexes) {
      int start = row.getStart(index);
      if (!row.hasValue(bytes, index)
          || (bytes[start] >= '1' && bytes[start] <= '9')
          || !FALLBACK_VALUE
              .matcher(new String(bytes, start, row.getEnd(index) - start, StandardCharsets.UTF_8))
              .matches()) {
        return false;
      }
    }
    return keyIndexes.length > 0;
  }

  private static Map<String, String> parseMembers(byte[] bytes, int start, int end) {
    try {
      Map<String, String> valuesByName = new HashMap<>();
      JSON.readTree(bytes, start, end - start)
          .properties()
          .forEach(member -> valuesByName.put(member.getKey(), member.getValue().toString()));
      return valuesByName;
    } catch (IOException e) {
      throw TextValues.createRecordError("the row is invalid JSON: " + e.getMessage());
    }
  }
}
