package dev.keelson.formats.csv;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.text.TextFiles;
import dev.keelson.formats.text.TextInput;
import dev.keelson.spi.TableColumns;
import dev.keelson.storage.ObjectMetadata;
import java.util.List;
import java.util.Optional;

/**
 * Finds the header of a file. The names of {@code storedColumns}, which is empty for a table
 * without a column list, show its delimiter and tell it from a title.
 */
record PreambleReader(TextFiles files, CsvDialect dialect, List<Field> storedColumns) {
  private static final int MAX_TITLE_RECORD_COUNT = 32;

  /** Throws unless the file has {@code columns}, or no records. */
  CsvPreamble readPreamble(ObjectMetadata file, List<Field> columns) {
    if (!dialect.hasHeader()) {
      return readRecords(file, dialect, false, columns);
    }
    CsvPreamble best = null;
    for (CsvDialect candidate : dialect.listCandidates()) {
      CsvPreamble preamble = findHeader(file, candidate).orElse(null);
      if (preamble != null && (best == null || countMatches(preamble) > countMatches(best))) {
        best = preamble;
        if (countMatches(best) >= (storedColumns.isEmpty() ? 2 : storedColumns.size())) {
          break;
        }
      }
    }
    if (best != null && best.hasFields(columns)) {
      return best;
    }
    // This reports the missing column or the syntax error with its line, unless the file is empty.
    return best != null
        ? readRecords(file, best.dialect(), true, columns)
        : readRecords(file, dialect, false, columns);
  }

  private Optional<CsvPreamble> findHeader(ObjectMetadata file, CsvDialect candidate) {
    try {
      return Optional.of(readRecords(file, candidate, true, List.of()))
          .filter(preamble -> countMatches(preamble) > 0);
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.MALFORMED_INPUT) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private CsvPreamble readRecords(
      ObjectMetadata file, CsvDialect candidate, boolean skipsTitles, List<Field> columns) {
    try (TextInput input = files.openFile(file, 0, 0)) {
      try {
        input.skipByteOrderMark();
        CsvTokenizer tokenizer = new CsvTokenizer(candidate, input);
        for (long count = 0; count < dialect.skippedLineCount() && input.hasBytes(); count++) {
          tokenizer.skipLine();
        }
        List<String> names =
            dialect.hasHeader() ? peekHeader(tokenizer, skipsTitles) : getDeclaredNames(tokenizer);
        if (!dialect.hasHeader() || names.isEmpty()) {
          return new CsvPreamble(
              candidate, names, dialect.allowsQuotedNulls().orElse(false), input.getPosition());
        }
        boolean mayQuoteNulls =
            dialect.allowsQuotedNulls().orElse(tokenizer.allFieldsStartWith(0, dialect.quote()));
        boolean skipsInitialSpace =
            dialect.skipsInitialSpace().orElse(tokenizer.allFieldsStartWith(1, (byte) ' '));
        CsvPreamble preamble =
            new CsvPreamble(
                candidate.withSyntax(
                    candidate.delimiter(), candidate.quote(), Optional.of(skipsInitialSpace)),
                names,
                mayQuoteNulls,
                input.getPosition() + tokenizer.getRecordLength());
        // A query that reads no column, such as COUNT(*), must not take a title for the header.
        (countMatches(preamble) == 0 ? storedColumns : columns).forEach(preamble::findField);

        return preamble;
      } catch (KeelsonException e) {
        throw files.addLocation(file, input.getPosition(), e);
      }
    }
  }

  private List<String> peekHeader(CsvTokenizer tokenizer, boolean skipsTitles) {
    for (int titleCount = 0; tokenizer.peekRecord(); tokenizer.consumeRecord()) {
      if (!tokenizer.isBlankRecord()) {
        List<String> names = tokenizer.getTexts().stream().map(String::strip).toList();
        if (!skipsTitles || !isTitle(names) || titleCount++ == MAX_TITLE_RECORD_COUNT) {
          return names;
        }
      }
    }
    return List.of();
  }

  /**
   * Only declared names confirm a later header. A misspelled one has too many values for a title.
   */
  private boolean isTitle(List<String> texts) {
    long valueCount = texts.stream().filter(text -> !text.isEmpty()).count();
    return !storedColumns.isEmpty()
        && valueCount <= Math.max(1, storedColumns.size() / 2)
        && countMatches(texts) == 0;
  }

  private long countMatches(CsvPreamble preamble) {
    return countMatches(preamble.fieldNames());
  }

  private long countMatches(List<String> names) {
    return storedColumns.isEmpty()
        ? names.size()
        : storedColumns.stream()
            .filter(column -> TableColumns.findName(names, column.name()).isPresent())
            .count();
  }

  private List<String> getDeclaredNames(CsvTokenizer tokenizer) {
    List<String> names = storedColumns.stream().map(Field::name).toList();
    if (dialect.header().isEmpty()
        && tokenizer.peekRecord()
        && tokenizer.getTexts().stream()
            .allMatch(text -> TableColumns.findName(names, text.strip()).isPresent())) {
      throw CsvDialect.createAmbiguityError("the record consists of column names", "csv.header");
    }
    return names;
  }
}
