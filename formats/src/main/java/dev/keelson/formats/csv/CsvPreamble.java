package dev.keelson.formats.csv;

import dev.keelson.columnar.Field;
import dev.keelson.columnar.text.Excerpts;
import dev.keelson.formats.text.TextValues;
import dev.keelson.spi.TableColumns;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;

/**
 * What precedes the first record of a file, which is at {@code endPosition}.
 *
 * @param dialect the table's dialect, with what the header shows about the options that are unset
 * @param fieldNames empty for a file without records
 * @param columnNames {@code fieldNames} with a name such as {@code _c0} for each empty one
 * @param hasSkippedRecords whether more than the lines of {@code csv.skip-lines} precede the header
 */
record CsvPreamble(
    CsvDialect dialect,
    List<String> fieldNames,
    List<String> columnNames,
    boolean mayQuoteNulls,
    boolean hasSkippedRecords,
    long endPosition) {
  CsvPreamble(
      CsvDialect dialect,
      List<String> fieldNames,
      boolean mayQuoteNulls,
      boolean hasSkippedRecords,
      long endPosition) {
    this(
        dialect,
        fieldNames,
        nameColumns(fieldNames),
        mayQuoteNulls,
        hasSkippedRecords,
        endPosition);
  }

  private static List<String> nameColumns(List<String> fieldNames) {
    List<String> names = new ArrayList<>(fieldNames);
    for (int index = 0; index < names.size(); index++) {
      if (names.get(index).isEmpty()) {
        String name = "_c" + index;
        while (fieldNames.contains(name)) {
          name = "_" + name;
        }
        names.set(index, name);
      }
    }
    return names;
  }

  /** Returns whether {@link #findField} succeeds for all {@code columns}. */
  boolean hasFields(List<Field> columns) {
    return columns.stream()
        .allMatch(
            column ->
                TableColumns.findName(columnNames, column.name()).stream()
                    .anyMatch(this::isUnique));
  }

  boolean lacksField(Field column) {
    return TableColumns.findName(columnNames, column.name()).isEmpty();
  }

  private boolean isUnique(int fieldIndex) {
    return Collections.frequency(columnNames, columnNames.get(fieldIndex)) == 1;
  }

  int findField(Field column) {
    OptionalInt index = TableColumns.findName(columnNames, column.name());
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
