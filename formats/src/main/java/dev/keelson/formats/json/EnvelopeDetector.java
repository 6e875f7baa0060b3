package dev.keelson.formats.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.Lists;
import com.google.common.io.ByteStreams;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.text.TextValues;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a file whose rows are nested in its records, such as {@code {"data": [...]}}, which would
 * otherwise be read as rows of NULLs. An instance checks one file.
 */
final class EnvelopeDetector {
  private final List<Field> columns;
  private final Map<String, DataType> typesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private @Nullable String fieldWithColumnNames;
  private @Nullable String fieldWithObjects;
  private @Nullable String fieldWithNestedColumn;
  private long recordCount;

  EnvelopeDetector(List<Field> columns) {
    this.columns = columns;
    columns.forEach(column -> typesByName.put(column.name(), column.type()));
  }

  /** Throws if {@code text} is an envelope whatever the table's other files hold. */
  void checkText(InputStream text) {
    if (findColumn(text, Long.MAX_VALUE)) {
      return;
    }
    String field =
        fieldWithColumnNames == null && recordCount == 1 ? fieldWithObjects : fieldWithColumnNames;
    if (field != null) {
      throw createEnvelopeError(field);
    }
  }

  /**
   * Returns whether a record in the first {@code maxBytes} of {@code text} has one of the columns.
   * A record that crosses that limit is malformed.
   */
  boolean findColumn(InputStream text, long maxBytes) {
    try (JsonParser parser =
        JsonDocumentReader.FACTORY.createParser(ByteStreams.limit(text, maxBytes))) {
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        if (token == JsonToken.START_OBJECT) {
          recordCount++;
          if (scanRecord(parser)) {
            return true;
          }
        }
      }
      return false;
    } catch (IOException e) {
      throw TextValues.createRecordError("invalid JSON: " + e.getMessage());
    }
  }

  /**
   * Returns an error if a nested value has a column's name. It applies if no file of the table has
   * a column, because the records could otherwise be events of another type.
   */
  Optional<KeelsonException> findNestedColumnError() {
    return Optional.ofNullable(fieldWithNestedColumn).map(this::createEnvelopeError);
  }

  private KeelsonException createEnvelopeError(String field) {
    return TextValues.createRecordError(
        "no record has a value for one of the columns %s; expected one object per row. If the field '%s' has the rows, declare it with a nested type, such as an ARRAY of ROW, and use UNNEST. If each record is a row, also declare one of its own fields"
            .formatted(Lists.transform(columns, Field::name), field));
  }

  /** Returns whether the record has a value for one of the columns. */
  private boolean scanRecord(JsonParser parser) throws IOException {
    boolean hasColumnObjects = false;
    boolean hasScalars = false;
    String fieldWithAnyName = null;
    int depth = parser.getParsingContext().getNestingDepth();
    for (String name; (name = parser.nextFieldName()) != null; ) {
      JsonToken previous = parser.nextToken();
      hasScalars |= previous.isScalarValue();
      DataType type = typesByName.get(name);
      if (type != null) {
        // By default, pandas writes each column as an object with one member per row.
        hasColumnObjects |=
            previous == JsonToken.START_OBJECT && type.getLayout() != ColumnLayout.BYTES;
        if (previous != JsonToken.START_OBJECT || !hasColumnObjects) {
          return true;
        }
        fieldWithColumnNames = name;
      }
      Set<String> nestedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
      int matchCount = 0;
      boolean hasArray = false;
      while (parser.getParsingContext().getNestingDepth() > depth) {
        JsonToken token = parser.nextToken();
        boolean mayBeName =
            token == JsonToken.FIELD_NAME
                || (token == JsonToken.VALUE_STRING && parser.getParsingContext().inArray());
        if (mayBeName && typesByName.containsKey(parser.getText())) {
          nestedNames.add(parser.getText());
          matchCount++;
          hasArray |=
              parser.getParsingContext().inArray()
                  || parser.getParsingContext().getParent().inArray();
          fieldWithAnyName = name;
          fieldWithNestedColumn = name;
        } else if (previous == JsonToken.START_ARRAY && token == JsonToken.START_OBJECT) {
          fieldWithObjects = name;
        }
        previous = token;
      }
      if (2 * nestedNames.size() > typesByName.size() && (matchCount > 1 || hasArray)) {
        fieldWithColumnNames = name;
      }
    }
    // An event of another type has values of its own, and may nest a common name such as "id".
    if (!hasScalars && fieldWithAnyName != null) {
      fieldWithColumnNames = fieldWithAnyName;
    }
    return false;
  }
}
