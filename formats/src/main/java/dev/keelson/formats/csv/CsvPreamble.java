package dev.keelson.formats.csv;

import dev.keelson.columnar.Field;
import dev.keelson.columnar.text.Excerpts;
import dev.keelson.formats.text.TextValues;
import dev.keelson.spi.TableColumns;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;

/**
 * What precedes the first record of a file, which is at {@code endPosition}.
 *
 * @param dialect the table's dialect, with what the header shows about the options that are unset
 * @param fieldNames empty for a file without records
 */
record CsvPreamble(
    CsvDialect dialect, List<String> fieldNames, boolean mayQuoteNulls, long endPosition) {
  /** Returns whether {@link #findField} succeeds for all {@code columns}. */
  boolean hasFields(List<Field> columns) {
    return columns.stream()
        .allMatch(
            column ->
                TableColumns.findName(fieldNames, column.name()).stream().anyMatch(this::isUnique));
  }

  boolean lacksField(Field column) {
    return TableColumns.findName(fieldNames, column.name()).isEmpty();
  }

  private boolean isUnique(int fieldIndex) {
    return Collections.frequency(fieldNames, fieldNames.get(fieldIndex)) == 1;
  }

  int findField(Field column) {
    OptionalInt index = TableColumns.findName(fieldNames, column.name());
    if (index.isEmpty()) {
      throw TextValues.createRecordError(
          "the header %s has no column %s; check the 'csv.field-delimiter' '%c', and set 'csv.skip-lines' if text precedes the header"
              .formatted(
                  Excerpts.getExcerpt(fieldNames.toString()),
                  column.name(),
                  (char) dialect.delimiter()));
    }
    if (!isUnique(index.getAsInt())) {
      throw TextValues.createRecordError(
          "the header has column %s more than once".formatted(column.name()));
    }
    return index.getAsInt();
  }
}
