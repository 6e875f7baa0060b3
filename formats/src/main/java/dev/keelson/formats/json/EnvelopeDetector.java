package dev.keelson.formats.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.Lists;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.Field;
import dev.keelson.formats.text.TextValues;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a file whose rows may be nested in its records, such as {@code {"data": [...]}}, which
 * would otherwise be read as rows of NULLs. That applies if no record has a column, and the nested
 * values would give the query other values or another row count. An instance checks one file.
 */
final class EnvelopeDetector {
  private static final Pattern POSSIBLE_NUMBER = Pattern.compile("(?is)(\\P{L}.*|nan|inf.*)?");

  private final List<Field> columns;
  private final List<Field> readColumns;
  private final Map<String, Field> columnsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private @Nullable String fieldWithRows;
  private @Nullable String fieldWithObjects;

  EnvelopeDetector(List<Field> columns, List<Field> readColumns) {
    this.columns = columns;
    this.readColumns = readColumns;
    columns.forEach(column -> columnsByName.put(column.name(), column));
  }

  void checkText(InputStream text) {
    long recordCount = 0;
    try (JsonParser parser = JsonDocumentReader.FACTORY.createParser(text)) {
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        if (token == JsonToken.START_OBJECT) {
          recordCount++;
          if (scanRecord(parser)) {
            return;
          }
        }
      }
    } catch (IOException e) {
      throw TextValues.createRecordError("invalid JSON: " + e.getMessage());
    }
    String field = fieldWithRows == null && recordCount == 1 ? fieldWithObjects : fieldWithRows;
    if (field != null) {
      throw TextValues.createRecordError(
          "no record has a value for one of the columns %s; expected one object per row. If the field '%s' has the rows, declare it with a nested type, such as an ARRAY of ROW, and use UNNEST. If each record is a row, also declare one of its own fields"
              .formatted(Lists.transform(columns, Field::name), field));
    }
  }

  /** Returns whether the record has a value for one of the columns. */
  private boolean scanRecord(JsonParser parser) throws IOException {
    boolean hasColumnObjects = false;
    boolean hasScalars = false;
    long arrayCount = 0;
    String fieldWithMember = null;
    String fieldWithNameList = null;
    int depth = parser.getParsingContext().getNestingDepth();
    for (String name; (name = parser.nextFieldName()) != null; ) {
      JsonToken previous = parser.nextToken();
      hasScalars |= previous.isScalarValue();
      arrayCount += previous == JsonToken.START_ARRAY ? 1 : 0;
      Field column = columnsByName.get(name);
      if (column != null) {
        // By default, pandas writes each column as an object with one member per row.
        if (previous != JsonToken.START_OBJECT
            || (column.type().getLayout() == ColumnLayout.BYTES && !hasColumnObjects)) {
          return true;
        }
        hasColumnObjects = true;
        fieldWithRows = name;
      }
      Set<Field> nestedColumns = new HashSet<>();
      boolean hasPossibleValue = false;
      boolean changesResult = false;
      Field member = null;
      while (parser.getParsingContext().getNestingDepth() > depth) {
        JsonToken token = parser.nextToken();
        hasPossibleValue |= member != null && mayBeValue(member, parser);
        member = token == JsonToken.FIELD_NAME ? columnsByName.get(parser.getText()) : null;
        if (member != null) {
          fieldWithMember = name;
          changesResult |=
              !nestedColumns.add(member)
                  || parser.getParsingContext().getParent().inArray()
                  || readColumns.contains(member);
        } else if (token == JsonToken.VALUE_STRING
            && parser.getParsingContext().inArray()
            && columnsByName.containsKey(parser.getText())) {
          fieldWithNameList = name;
        } else if (previous == JsonToken.START_ARRAY && token == JsonToken.START_OBJECT) {
          fieldWithObjects = name;
        }
        arrayCount += token == JsonToken.START_ARRAY ? 1 : 0;
        previous = token;
      }
      if (hasPossibleValue && changesResult) {
        fieldWithRows = name;
      }
    }
    // An event of another type has values of its own. A list of names describes arrays of values.
    if (fieldWithMember != null && !hasScalars) {
      fieldWithRows = fieldWithMember;
    } else if (fieldWithNameList != null && (arrayCount > 1 || !hasScalars)) {
      fieldWithRows = fieldWithNameList;
    }
    return false;
  }

  /** Returns false if the current token is a word, and {@code column} has numbers. */
  private static boolean mayBeValue(Field column, JsonParser parser) throws IOException {
    return !TextValues.isNumber(column.type())
        || parser.currentToken() != JsonToken.VALUE_STRING
        || POSSIBLE_NUMBER.matcher(parser.getText()).matches();
  }
}
