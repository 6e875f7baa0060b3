package dev.keelson.formats.csv;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.text.Excerpts;
import dev.keelson.formats.text.TextFiles;
import dev.keelson.formats.text.TextInput;
import dev.keelson.formats.text.TextValues;
import dev.keelson.spi.TableColumns;
import dev.keelson.storage.ObjectMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Finds the header of a file. The names of {@code storedColumns}, which is empty for a table
 * without a column list, show its delimiter and tell it from a title.
 *
 * @param isHeaderLineDeclared whether the table sets {@code csv.skip-lines}, also to 0
 */
record PreambleReader(
    TextFiles files, CsvDialect dialect, List<Field> storedColumns, boolean isHeaderLineDeclared) {
  private static final int MAX_TITLE_RECORD_COUNT = 32;

  /** Throws unless the file has {@code columns}, or no records. */
  CsvPreamble readPreamble(ObjectMetadata file, List<Field> columns) {
    if (!dialect.hasHeader()) {
      return readRecords(file, dialect, _ -> false, columns);
    }
    List<CsvPreamble> candidates = new ArrayList<>();
    for (CsvDialect candidate : dialect.listCandidates()) {
      findHeader(file, candidate).ifPresent(candidates::add);
      if (!candidates.isEmpty() && countMatches(candidates.getLast()) == storedColumns.size()) {
        break;
      }
    }
    CsvPreamble best =
        (storedColumns.isEmpty() ? selectConsistentHeaders(file, candidates) : candidates)
            .stream().max(Comparator.comparingLong(this::countMatches)).orElse(null);
    List<String> betterHeader = best == null ? null : findBetterHeader(file, best).orElse(null);
    if (best != null && betterHeader != null) {
      return readRecords(
          file, best.dialect(), texts -> isTitleBefore(betterHeader, texts), columns);
    }
    if (best != null && best.hasFields(columns)) {
      return best;
    }
    // This reports the missing column or the syntax error with its line, unless the file is empty.
    return best != null
        ? readRecords(file, best.dialect(), this::isTitle, columns)
        : readRecords(file, dialect, _ -> false, columns);
  }

  /**
   * Throws if the headers of the other sampled files show that {@code file} starts with a title or
   * a row. Its values would otherwise become columns, and its rows would be NULL in the real ones.
   */
  void verifyInferredHeader(ObjectMetadata file, Map<List<Field>, ObjectMetadata> filesByHeader) {
    CsvPreamble preamble = readPreamble(file, List.of());
    List<List<String>> records = readNextRecords(file, preamble);
    filesByHeader.forEach(
        (header, otherFile) -> {
          long matchCount = countMatches(header, preamble.fieldNames());
          if (matchCount == 0
              || records.stream().anyMatch(texts -> countMatches(header, texts) > matchCount)) {
            throw new KeelsonException(
                ErrorCode.MALFORMED_INPUT,
                "CSV file %s starts with %s and %s with %s, so one of them has a title or no header, or belongs to another table; correct that file, or declare the columns"
                    .formatted(
                        file.uri(),
                        Excerpts.getExcerpt(preamble.fieldNames().toString()),
                        otherFile.uri(),
                        Excerpts.getExcerpt(header.stream().map(Field::name).toList().toString())));
          }
        });
  }

  /**
   * If a header has several delimiters, only the field counts of the records can tell them apart.
   */
  private List<CsvPreamble> selectConsistentHeaders(
      ObjectMetadata file, List<CsvPreamble> candidates) {
    List<CsvPreamble> splitHeaders =
        candidates.stream().filter(preamble -> preamble.fieldNames().size() > 1).toList();
    if (splitHeaders.size() < 2) {
      return candidates;
    }
    List<CsvPreamble> consistent =
        splitHeaders.stream()
            .filter(
                preamble ->
                    readNextRecords(file, preamble).stream()
                        .allMatch(texts -> texts.size() == preamble.fieldNames().size()))
            .toList();
    if (consistent.size() > 1) {
      throw files.addLocation(
          file,
          0,
          TextValues.createRecordError(
              "both '%c' and '%c' separate the header and the first records; set 'csv.field-delimiter'"
                  .formatted(
                      (char) consistent.getFirst().dialect().delimiter(),
                      (char) consistent.getLast().dialect().delimiter())));
    }
    return consistent.isEmpty() ? candidates : consistent;
  }

  /**
   * Returns the first records after a header, with empty texts for NULLs. An empty list stands for
   * a malformed one.
   */
  List<List<String>> readNextRecords(ObjectMetadata file, CsvPreamble preamble) {
    List<List<String>> records = new ArrayList<>();
    String nullLiteral = dialect.nullLiteral().toStringUtf8();
    try (TextInput input = files.openFile(file, preamble.endPosition(), 0)) {
      CsvTokenizer tokenizer = new CsvTokenizer(preamble.dialect(), input);
      for (;
          records.size() < MAX_TITLE_RECORD_COUNT && tokenizer.peekRecord();
          tokenizer.consumeRecord()) {
        if (!tokenizer.isBlankRecord()) {
          records.add(
              tokenizer.getTexts().stream()
                  .map(text -> text.equals(nullLiteral) ? "" : text.strip())
                  .toList());
        }
      }
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.MALFORMED_INPUT) {
        throw e;
      }
      records.add(List.of());
    }
    return records;
  }

  /**
   * Returns a later record that fits the declared names better than {@code preamble}, which is then
   * a title with a cell that equals a column name.
   */
  private Optional<List<String>> findBetterHeader(ObjectMetadata file, CsvPreamble preamble) {
    List<String> names = preamble.fieldNames();
    // A title has a value beside each label, so most of its cells are not column names.
    boolean isCertainHeader =
        countMatches(names) == storedColumns.size()
            && 2 * storedColumns.size() > Math.max(2, names.size());
    if (storedColumns.isEmpty() || isCertainHeader) {
      return Optional.empty();
    }
    List<List<String>> records = readNextRecords(file, preamble);
    Optional<List<String>> betterHeader =
        records.stream()
            .max(Comparator.<List<String>>comparingLong(this::countMatches))
            .filter(texts -> countMatches(texts) > countMatches(names));
    if (betterHeader.isEmpty() && mayHaveTitle(preamble)) {
      rejectTitleOfOneField(file, preamble);
      for (int index = 0; index < records.size(); index++) {
        HeaderEvidence evidence = HeaderEvidence.examineRecord(names, records, index);
        if (countMatches(evidence.texts()) == countMatches(names)
            && evidence.mayBeDeclaredHeader(records.subList(0, index))) {
          throw createHeaderAmbiguityError(file, evidence);
        }
      }
    }
    return betterHeader;
  }

  /**
   * Returns the indexes of the fields that have neither a name nor a value in the first records.
   */
  List<Integer> listPaddingFields(ObjectMetadata file, CsvPreamble preamble) {
    List<String> names = preamble.fieldNames();
    List<List<String>> records = names.contains("") ? readNextRecords(file, preamble) : List.of();
    return IntStream.range(0, names.size())
        .filter(
            index ->
                names.get(index).isEmpty()
                    && records.stream()
                        .allMatch(texts -> index >= texts.size() || texts.get(index).isEmpty()))
        .boxed()
        .toList();
  }

  /** Returns the indexes of the unnamed fields that are not among the table's columns. */
  int[] listOmittedFields(CsvPreamble preamble) {
    return IntStream.range(0, preamble.fieldNames().size())
        .filter(
            index ->
                preamble.fieldNames().get(index).isEmpty()
                    && countMatches(storedColumns, List.of(preamble.columnNames().get(index))) == 0)
        .toArray();
  }

  /** Returns nothing if the inferred header is the last record, or if its line is certain. */
  Optional<HeaderEvidence> examineInferredHeader(ObjectMetadata file, CsvPreamble preamble) {
    if (!mayHaveTitle(preamble)) {
      return Optional.empty();
    }
    rejectTitleOfOneField(file, preamble);
    return HeaderEvidence.findDecisiveRecord(
        preamble.fieldNames(), readNextRecords(file, preamble));
  }

  /** Such a title shows no delimiter, so the table below it would pass for one column. */
  private void rejectTitleOfOneField(ObjectMetadata file, CsvPreamble preamble) {
    List<String> names = preamble.fieldNames();
    if (names.size() != 1) {
      return;
    }
    for (CsvDialect candidate : dialect.listCandidates()) {
      List<List<String>> records =
          readNextRecords(
              file, new CsvPreamble(candidate, names, false, false, preamble.endPosition()));
      for (int index = 0; index < records.size(); index++) {
        HeaderEvidence evidence = HeaderEvidence.examineRecord(names, records, index);
        int fieldCount = evidence.texts().size();
        boolean mayBeHeader =
            storedColumns.isEmpty()
                ? index < evidence.rows().size()
                : countMatches(evidence.texts()) > 0;
        if (fieldCount > 1
            && mayBeHeader
            && evidence.rows().stream().allMatch(row -> row.size() == fieldCount)) {
          throw createHeaderAmbiguityError(file, evidence);
        }
      }
    }
  }

  boolean mayHaveTitle(CsvPreamble preamble) {
    return !isHeaderLineDeclared && !preamble.dialect().isKeelsonOutput();
  }

  KeelsonException createHeaderAmbiguityError(ObjectMetadata file, HeaderEvidence evidence) {
    return files.addLocation(
        file,
        0,
        TextValues.createRecordError(
            "both %s and the later record %s may be the header; set 'csv.skip-lines' to the number of lines before the header, which may be 0"
                .formatted(
                    Excerpts.getExcerpt(evidence.names().toString()),
                    Excerpts.getExcerpt(evidence.texts().toString()))));
  }

  private Optional<CsvPreamble> findHeader(ObjectMetadata file, CsvDialect candidate) {
    try {
      return Optional.of(readRecords(file, candidate, this::isTitle, List.of()))
          .filter(preamble -> countMatches(preamble) > 0);
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.MALFORMED_INPUT) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private CsvPreamble readRecords(
      ObjectMetadata file,
      CsvDialect syntax,
      Predicate<List<String>> isTitle,
      List<Field> columns) {
    CsvDialect candidate = syntax.detectWriter(file.uri());
    try (TextInput input = files.openFile(file, 0, 0)) {
      try {
        input.skipByteOrderMark();
        CsvTokenizer tokenizer = new CsvTokenizer(candidate, input);
        skipDeclaredLines(tokenizer, input);
        long startPosition = input.getPosition();
        List<String> names =
            dialect.hasHeader()
                ? peekHeader(tokenizer, candidate, isTitle)
                : getDeclaredNames(tokenizer);
        if (!dialect.hasHeader() || names.isEmpty()) {
          return new CsvPreamble(
              candidate,
              names,
              dialect.allowsQuotedNulls().orElse(false),
              false,
              input.getPosition());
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
                input.getPosition() > startPosition,
                input.getPosition() + tokenizer.getRecordLength());
        // A query that reads no column, such as COUNT(*), must not take a title for the header.
        (countMatches(preamble) == 0 ? storedColumns : columns).forEach(preamble::findField);

        return preamble;
      } catch (KeelsonException e) {
        throw files.addLocation(file, input.getPosition(), e);
      }
    }
  }

  void skipDeclaredLines(CsvTokenizer tokenizer, TextInput input) {
    for (long count = 0; count < dialect.skippedLineCount() && input.hasBytes(); count++) {
      tokenizer.skipLine();
    }
  }

  private List<String> peekHeader(
      CsvTokenizer tokenizer, CsvDialect candidate, Predicate<List<String>> isTitle) {
    for (int titleCount = 0; tokenizer.peekRecord(); tokenizer.consumeRecord()) {
      OptionalInt hint = tokenizer.findDelimiterHint();
      if (hint.isPresent() && hint.getAsInt() != candidate.delimiter()) {
        throw TextValues.createRecordError(
            "the file names the delimiter '%c'; set 'csv.field-delimiter' to it"
                .formatted((char) hint.getAsInt()));
      }
      if (hint.isEmpty() && !tokenizer.isBlankRecord()) {
        List<String> names = tokenizer.getTexts().stream().map(String::strip).toList();
        if (!isTitle.test(names) || titleCount++ == MAX_TITLE_RECORD_COUNT) {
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
    return !storedColumns.isEmpty()
        && HeaderEvidence.countValues(texts) <= Math.max(1, storedColumns.size() / 2)
        && countMatches(texts) == 0;
  }

  private static boolean isTitleBefore(List<String> header, List<String> texts) {
    if (!texts.equals(header)
        && HeaderEvidence.countValues(texts) > Math.max(1, header.size() / 2)) {
      throw TextValues.createRecordError(
          "the later record %s has more of the declared columns; set 'csv.skip-lines' if it is the header"
              .formatted(Excerpts.getExcerpt(header.toString())));
    }
    return !texts.equals(header);
  }

  private long countMatches(CsvPreamble preamble) {
    return countMatches(preamble.fieldNames());
  }

  long countMatches(List<String> names) {
    return storedColumns.isEmpty() ? names.size() : countMatches(storedColumns, names);
  }

  private static long countMatches(List<Field> columns, List<String> names) {
    return columns.stream()
        .filter(column -> names.stream().anyMatch(column.name()::equalsIgnoreCase))
        .count();
  }

  private List<String> getDeclaredNames(CsvTokenizer tokenizer) {
    List<String> names = storedColumns.stream().map(Field::name).toList();
    if (dialect.header().isEmpty() && tokenizer.peekRecord()) {
      // pandas writes no name for its index column.
      List<String> texts =
          tokenizer.getTexts().stream().map(String::strip).dropWhile(String::isEmpty).toList();
      if (!texts.isEmpty()
          && texts.stream().allMatch(text -> TableColumns.findName(names, text).isPresent())) {
        throw CsvDialect.createAmbiguityError("the record consists of column names", "csv.header");
      }
    }
    return names;
  }
}
