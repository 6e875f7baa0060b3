package dev.keelson.formats.json;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.text.JsonScanner;
import dev.keelson.formats.DeclaredFields;
import dev.keelson.formats.RecordDecoder;
import dev.keelson.formats.RecordGroup;
import dev.keelson.formats.text.BatchParser;
import dev.keelson.formats.text.TextValues;
import dev.keelson.spi.read.FieldPath;
import dev.keelson.spi.read.ReaderWarnings;
import java.util.List;
import java.util.Set;

/**
 * Decodes JSON objects into columns, in three passes over a group of records. The first checks the
 * syntax of each record and locates the values of the requested fields. The second converts those
 * values one field at a time, and the third appends those of the well-formed records to the
 * columns. See journal/json-decoder.md.
 *
 * <p>A missing field is NULL, and the last of repeated fields counts. A field in another letter
 * case counts only in an object without the exact name. A record is malformed if it has a missing
 * field under a similar name or in an envelope; see {@link DeclaredFields}. Not thread-safe.
 */
public final class JsonDecoder implements RecordDecoder {
  /** After so many records, a column that none of them has had gives a warning. */
  private static final int WARNING_RECORD_COUNT = 1000;

  private final List<Field> columns;
  private final boolean readsLines;
  private final RowExtractor extractor;
  private final RecordShapes shapes;
  private final BatchParser batch;
  private final ObjectScanner scanner;
  private final GroupScanner groupScanner;
  private final byte[] followingBytes = new byte[RecordGroup.MAX_RECORD_COUNT];
  private final RecordGroup singleRecord = new RecordGroup();
  private Set<FieldPath> unreadFields = Set.of();
  private long recordCount;
  private boolean hasReportedColumns;

  /** Decodes a table that has only {@code columns}, and the default options. */
  public JsonDecoder(List<Field> columns) {
    this(JsonFormat.createDefaultFormat(new DeclaredFields(columns)), columns);
  }

  JsonDecoder(JsonFormat format, List<Field> columns) {
    readsLines = format.getContainer() == JsonFormat.Container.FILE;
    extractor = new RowExtractor(format, columns);
    shapes = new RecordShapes(format, columns);
    this.columns = columns;
    batch = new BatchParser(columns);
    scanner = ObjectScanner.createForRecords(columns, format.getDeclaredColumns());
    groupScanner = new GroupScanner(scanner);
  }

  /** Returns the batch that holds the decoded rows, which the caller flushes. */
  public BatchParser getBatch() {
    return batch;
  }

  /**
   * Adds the record {@code bytes[start..end)} as a row. It overwrites {@code bytes[end]}
   * temporarily.
   *
   * @throws KeelsonException with {@code MALFORMED_INPUT}, after which decoding may continue
   */
  public void decodeRecord(byte[] bytes, int start, int end) {
    decodeSingleRecord(bytes, start, end, false);
  }

  /** Like {@link #decodeRecord}, for a record key, to which the row path does not apply. */
  public void decodeTombstoneKey(byte[] bytes, int start, int end) {
    decodeSingleRecord(bytes, start, end, true);
  }

  private void decodeSingleRecord(byte[] bytes, int start, int end, boolean isTombstoneKey) {
    singleRecord.resetRecords(bytes);
    singleRecord.addRecord(start, end);
    if (isTombstoneKey) {
      singleRecord.markTombstoneKey();
    }
    decodeRecords(singleRecord);
    if (singleRecord.findMalformedRecord(0) == 0) {
      throw TextValues.createRecordError(singleRecord.getError(0));
    }
  }

  @Override
  public void decodeRecords(RecordGroup records) {
    var _ = decodeRecords(records, false);
  }

  @Override
  public boolean tryDecodeLines(RecordGroup records) {
    return decodeRecords(records, readsLines);
  }

  @Override
  public int findRecordEnd(byte[] bytes, int start, int end) {
    return AdjacentObjects.findNextStart(bytes, start, end);
  }

  private boolean decodeRecords(RecordGroup records, boolean maySplitLines) {
    records.ensurePadding();
    RecordGroup rows = extractor.extractRows(records);
    try {
      scanRecords(rows);
      if (maySplitLines && hasAdjacentObjects(records, rows)) {
        return false;
      }
      convertRows(rows);
    } finally {
      scanner.clearSlots();
    }
    recordCount += records.getRecordCount();
    if (rows != records) {
      records.copyErrors(rows);
    }
    if (recordCount >= WARNING_RECORD_COUNT) {
      reportUnmatchedColumns();
    }
    return true;
  }

  /** A line with several objects is malformed as one record, so other lines cost no check. */
  private boolean hasAdjacentObjects(RecordGroup lines, RecordGroup rows) {
    for (int index = 0;
        (index = rows.findMalformedRecord(index)) < rows.getRecordCount();
        index++) {
      int end = lines.getEnd(index);
      if (findRecordEnd(lines.getBytes(), lines.getStart(index), end) < end) {
        return true;
      }
    }
    return false;
  }

  /** Warns, once, of the columns that may be misspelled because no record has had them. */
  void reportUnmatchedColumns() {
    if (hasReportedColumns) {
      return;
    }
    hasReportedColumns = true;
    for (String name : scanner.listUnmatchedFields()) {
      ReaderWarnings.reportWarning(
          "Column %s is NULL in the first records that a task has read, because none has a field of that name. They have undeclared fields, so check the column's name"
              .formatted(name));
    }
  }

  private void convertRows(RecordGroup records) {
    refuseEnvelopes(records);
    scanner.convertValues(records);
    for (int index = 0; index < records.getRecordCount(); ) {
      int malformedIndex = records.findMalformedRecord(index);
      if (malformedIndex > index) {
        addRows(records, index, malformedIndex);
      }
      index = malformedIndex + 1;
    }
  }

  @Override
  public void flushRows(BatchConsumer output) {
    batch.flushRows(output);
  }

  @Override
  public void setUnreadFields(Set<FieldPath> fields) {
    if (fields.equals(unreadFields)) {
      return;
    }
    unreadFields = fields;
    for (int index = 0; index < columns.size(); index++) {
      if (scanner.getField(index) instanceof RowNode row) {
        row.setUnreadFields(FieldPath.ofColumn(columns.get(index).name()), fields);
      }
    }
  }

  /** Returns whether records were decoded, and none had an envelope or one of the columns. */
  boolean hasOnlyUnmatchedRecords() {
    return recordCount > 0 && !extractor.hasRemovedEnvelope() && !scanner.hasMatchedField();
  }

  private void scanRecords(RecordGroup records) {
    byte[] bytes = records.getBytes();
    for (int index = 0; index < records.getRecordCount(); index++) {
      followingBytes[index] = bytes[records.getEnd(index)];
      // No token contains a zero byte, so every scan stops there.
      bytes[records.getEnd(index)] = 0;
      groupScanner.addObject(index, records.getStart(index));
    }
    groupScanner.scanObjects(records);
    for (int index = 0; index < records.getRecordCount(); index++) {
      if (groupScanner.getEnd(index) != records.getEnd(index)) {
        checkTrailingText(records, index);
      }
      bytes[records.getEnd(index)] = followingBytes[index];
    }
  }

  /** The slot of a record is its index. */
  private void refuseEnvelopes(RecordGroup records) {
    for (int index = 0; (index = scanner.findPossibleEnvelope(index)) >= 0; index++) {
      int start = records.getStart(index);
      if (records.findMalformedRecord(index) != index
          && shapes.findError(records.getBytes(), start, records.getEnd(index)).orElse(null)
              instanceof String reason) {
        records.addError(index, start, reason);
      }
    }
  }

  private void checkTrailingText(RecordGroup records, int recordIndex) {
    int offset = JsonScanner.skipWhitespace(records.getBytes(), groupScanner.getEnd(recordIndex));
    if (offset != records.getEnd(recordIndex)) {
      KeelsonException error =
          JsonScanner.createSyntaxError(records.getBytes(), offset, "nothing after the object");
      records.addError(recordIndex, offset, String.valueOf(error.getMessage()));
    }
  }

  private void addRows(RecordGroup records, int startIndex, int endIndex) {
    int count = endIndex - startIndex;
    for (int index = 0; index < batch.getColumnCount(); index++) {
      scanner
          .getField(index)
          .setRows(
              records.getBytes(), startIndex, count, batch.getColumn(index), batch.getRowIndex());
    }
    batch.finishRows(count, records.getEnd(endIndex - 1) - records.getStart(startIndex));
  }
}
