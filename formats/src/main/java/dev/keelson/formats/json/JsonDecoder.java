package dev.keelson.formats.json;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.text.JsonScanner;
import dev.keelson.formats.RecordDecoder;
import dev.keelson.formats.RecordGroup;
import dev.keelson.formats.text.BatchParser;
import dev.keelson.formats.text.TextValues;
import dev.keelson.spi.read.FieldPath;
import java.util.List;
import java.util.Set;

/**
 * Decodes JSON objects into columns, in three passes over a group of records. The first checks the
 * syntax of each record and locates the values of the requested fields. The second converts those
 * values one field at a time, and the third appends those of the well-formed records to the
 * columns. See journal/json-decoder.md.
 *
 * <p>A missing field is NULL, and the last of repeated fields counts. A field in another letter
 * case counts only in an object without the exact name. Not thread-safe.
 */
public final class JsonDecoder implements RecordDecoder {
  private final List<Field> columns;
  private final BatchParser batch;
  private final ObjectScanner scanner;
  private final GroupScanner groupScanner;
  private final byte[] followingBytes = new byte[RecordGroup.MAX_RECORD_COUNT];
  private final RecordGroup singleRecord = new RecordGroup();
  private Set<FieldPath> unreadFields = Set.of();
  private boolean hasRecords;

  public JsonDecoder(List<Field> columns) {
    this.columns = columns;
    batch = new BatchParser(columns);
    scanner = ObjectScanner.createForRecords(columns);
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
    singleRecord.resetRecords(bytes);
    singleRecord.addRecord(start, end);
    decodeRecords(singleRecord);
    if (singleRecord.findMalformedRecord(0) == 0) {
      throw TextValues.createRecordError(singleRecord.getError(0));
    }
  }

  @Override
  public void decodeRecords(RecordGroup records) {
    hasRecords = true;
    records.ensurePadding();
    try {
      scanRecords(records);
      scanner.convertValues(records);
      for (int index = 0; index < records.getRecordCount(); ) {
        int malformedIndex = records.findMalformedRecord(index);
        if (malformedIndex > index) {
          addRows(records, index, malformedIndex);
        }
        index = malformedIndex + 1;
      }
    } finally {
      scanner.clearSlots();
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

  /** Returns whether records were decoded, and none of them had one of the columns. */
  boolean hasOnlyUnmatchedRecords() {
    return hasRecords && !scanner.hasMatchedField();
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
