package dev.keelson.formats.csv;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.text.Excerpts;
import dev.keelson.formats.text.BatchParser;
import dev.keelson.formats.text.TextInput;
import dev.keelson.formats.text.TextValues;
import dev.keelson.spi.read.ReaderWarnings;
import dev.keelson.storage.ObjectMetadata;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Tells the user where the header that a {@link PreambleReader} has chosen may cost or add a row.
 */
record HeaderChecks(PreambleReader preambles) {
  /**
   * Returns whether the records after an inferred header are rows for certain: each has a number,
   * date or address in a field that has no word below its name.
   */
  boolean isConfirmedByRows(ObjectMetadata file, CsvPreamble preamble) {
    if (!preambles.mayHaveTitle(preamble)) {
      return true;
    }
    List<List<String>> records =
        preambles.readNextRecords(file, preamble).stream()
            .filter(texts -> HeaderEvidence.countValues(texts) > 0)
            .toList();
    List<String> names = preamble.fieldNames();
    List<Integer> valueIndexes =
        IntStream.range(0, names.size())
            .filter(index -> !getKind(names, index).isValue())
            .filter(
                index ->
                    records.stream().noneMatch(texts -> getKind(texts, index) == TextKind.WORD))
            .boxed()
            .toList();
    return records.stream()
        .allMatch(
            texts -> valueIndexes.stream().anyMatch(index -> getKind(texts, index).isValue()));
  }

  static String describeUnconfirmedHeader(List<String> names) {
    return "The CSV record %s is read as the header, but the records below it do not rule out that it is a title. Set 'csv.skip-lines' to the number of lines before the header, which may be 0"
        .formatted(Excerpts.getExcerpt(names.toString()));
  }

  /** Warns if a later record has as many declared names as a header with further fields. */
  void warnOfAlternativeHeader(ObjectMetadata file, CsvPreamble preamble) {
    List<String> names = preamble.fieldNames();
    long matchCount = preambles.countMatches(names);
    if (matchCount < names.size()
        && preambles.mayHaveTitle(preamble)
        && preambles.readNextRecords(file, preamble).stream()
            .anyMatch(
                texts -> preambles.countMatches(texts) >= matchCount && !texts.equals(names))) {
      ReaderWarnings.reportWarning(describeUnconfirmedHeader(names));
    }
  }

  /** Throws if a record that was skipped as a title is also a valid row. */
  void rejectRowsBeforeHeader(ObjectMetadata file, CsvPreamble preamble) {
    try (TextInput input = preambles.files().openFile(file, 0, 0)) {
      input.skipByteOrderMark();
      CsvTokenizer tokenizer = new CsvTokenizer(preamble.dialect(), input);
      preambles.skipDeclaredLines(tokenizer, input);
      for (;
          tokenizer.peekRecord()
              && input.getPosition() + tokenizer.getRecordLength() < preamble.endPosition();
          tokenizer.consumeRecord()) {
        if (isValidRow(tokenizer, preamble)) {
          throw preambles
              .files()
              .addLocation(
                  file,
                  input.getPosition(),
                  TextValues.createRecordError(
                      "the record %s precedes the header, but is a valid row. If it is a title, set 'csv.skip-lines' to the number of lines before the header; otherwise move the header to the first line"
                          .formatted(Excerpts.getExcerpt(tokenizer.getTexts().toString()))));
        }
      }
    }
  }

  private boolean isValidRow(CsvTokenizer tokenizer, CsvPreamble preamble) {
    if (tokenizer.isBlankRecord()
        || tokenizer.hasOnlyDelimiters()
        || tokenizer.findDelimiterHint().isPresent()
        || tokenizer.getFieldCount() != preamble.fieldNames().size()) {
      return false;
    }
    try {
      for (Field column : preambles.storedColumns()) {
        if (preamble.hasFields(List.of(column))) {
          tokenizer.parseField(
              preamble.findField(column),
              new BatchParser(List.of(column)).getColumn(0),
              0,
              preamble.mayQuoteNulls());
        }
      }
      return true;
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.MALFORMED_INPUT) {
        throw e;
      }
      return false;
    }
  }

  private static TextKind getKind(List<String> texts, int index) {
    return index < texts.size() ? TextKind.classifyText(texts.get(index)) : TextKind.MISSING;
  }
}
