package dev.keelson.connectors.kafka.read;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.formats.RecordDecoder;
import dev.keelson.formats.RecordGroup;
import dev.keelson.spi.read.FieldPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decodes the keys, or the values, of a {@link RowAssembler}'s records. */
final class PartDecoder {
  private static final int NO_ROW = -1;

  private final RecordDecoder decoder;
  private final List<Field> columns;
  private final RecordGroup group = new RecordGroup();

  /** By record of the group, the index of its part in {@link #group}, or {@link #NO_ROW}. */
  private final int[] partIndexes = new int[RecordGroup.MAX_RECORD_COUNT];

  /** By part of the group, its row in the decoder, or {@link #NO_ROW} if it is malformed. */
  private final int[] decodedRows = new int[RecordGroup.MAX_RECORD_COUNT];

  /** By row of the assembled batch, its row in the decoder, or {@link #NO_ROW}. */
  private final int[] selectedRows = new int[RowBatch.TARGET_ROW_COUNT];

  private int decodedRowCount;
  private boolean hasAbsentPart;

  PartDecoder(RecordDecoder decoder, List<Field> columns) {
    this.decoder = decoder;
    this.columns = columns;
  }

  void setUnreadFields(Set<FieldPath> fields) {
    decoder.setUnreadFields(fields);
  }

  Optional<String> findWaitCause(byte[] bytes, int start, int length) {
    return length == RawRecord.ABSENT
        ? Optional.empty()
        : decoder.findWaitCause(bytes, start, start + length);
  }

  void addPart(int recordIndex, byte[] bytes, int start, int length) {
    if (recordIndex == 0) {
      group.resetRecords(bytes);
    }
    partIndexes[recordIndex] = length == RawRecord.ABSENT ? NO_ROW : group.getRecordCount();
    if (length != RawRecord.ABSENT) {
      group.addRecord(start, start + length);
    }
  }

  void markTombstoneKey() {
    group.markTombstoneKey();
  }

  boolean isGroupFull() {
    return group.isFull();
  }

  void decodeGroup() {
    if (group.getRecordCount() > 0) {
      decoder.decodeRecords(group);
    }
    for (int index = 0; index < group.getRecordCount(); index++) {
      for (int malformedIndex = group.findMalformedRecord(index); index < malformedIndex; index++) {
        decodedRows[index] = decodedRowCount++;
      }
      if (index < group.getRecordCount()) {
        decodedRows[index] = NO_ROW;
      }
    }
  }

  /** Returns why the part of a record of the decoded group is malformed, or null. */
  @Nullable String findError(int recordIndex) {
    int index = partIndexes[recordIndex];
    return index != NO_ROW && decodedRows[index] == NO_ROW ? group.getError(index) : null;
  }

  void selectRecord(int recordIndex, int rowIndex) {
    int index = partIndexes[recordIndex];
    hasAbsentPart |= index == NO_ROW;
    selectedRows[rowIndex] = index == NO_ROW ? NO_ROW : decodedRows[index];
  }

  /**
   * Adds the columns of the selected records to {@code output}, and starts a new batch. An absent
   * part has NULLs.
   */
  void buildColumns(int rowCount, Map<Field, Column> output) {
    List<RowBatch> parts = new ArrayList<>();
    decoder.flushRows(parts::add);
    if (hasAbsentPart || parts.isEmpty()) {
      parts.add(
          new RowBatch(
              1,
              columns.stream()
                  .map(column -> RowBatches.createNullColumn(column.type().getLayout(), 1))
                  .toArray(Column[]::new)));
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        selectedRows[rowIndex] =
            selectedRows[rowIndex] == NO_ROW ? decodedRowCount : selectedRows[rowIndex];
      }
    }
    RowBatch rows = RowBatches.concatenate(parts);
    if (hasAbsentPart || rows.getRowCount() != rowCount) {
      rows = rows.gather(selectedRows, 0, rowCount);
    }
    for (int index = 0; index < columns.size(); index++) {
      output.put(columns.get(index), rows.getColumn(index));
    }
    decodedRowCount = 0;
    hasAbsentPart = false;
  }
}
