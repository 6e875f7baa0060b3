package dev.keelson.connectors.kafka.read;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.RecordLayout;
import dev.keelson.connectors.kafka.metadata.RecordMetadata;
import dev.keelson.formats.RecordGroup;
import dev.keelson.formats.debezium.DebeziumFormat;
import dev.keelson.spi.Changelog;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.RecordLocation;
import dev.keelson.spi.read.ScanConsumer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Builds rows from the keys, the values and the metadata of records, in any formats. */
final class RowAssembler implements RowDecoder {
  private final KafkaTable table;
  private final RecordLayout layout;
  private final RecordLayout.Mode mode;
  private final boolean ignoresTombstones;
  private final List<Field> columns;
  private final MalformedRecordHandler handler;
  private final PartitionNames partitionNames;
  private final @Nullable RejectedChanges rejectedChanges;
  private final @Nullable PartDecoder keys;
  private final PartDecoder values;
  private final @Nullable BytesColumnBuilder headers;
  private BatchConsumer output = _ -> {};

  /** The records that are not yet decoded. They share one array. */
  private final RawRecord[] group = new RawRecord[RecordGroup.MAX_RECORD_COUNT];

  private int groupCount;

  /** By record of the group, and by row: the result of {@link OffsetRuns#addOffset}. */
  private final long[] groupPrecedingCounts = new long[RecordGroup.MAX_RECORD_COUNT];

  private final long[] precedingCounts = new long[RowBatch.TARGET_ROW_COUNT];
  private final OffsetRuns offsetRuns = new OffsetRuns();

  // By row of the current batch.
  private final long[] partitions = new long[RowBatch.TARGET_ROW_COUNT];
  private final String[] names = new String[RowBatch.TARGET_ROW_COUNT];
  private final long[] offsets = new long[RowBatch.TARGET_ROW_COUNT];
  private final long[] timestampsMillis = new long[RowBatch.TARGET_ROW_COUNT];
  private final long[] kinds = new long[RowBatch.TARGET_ROW_COUNT];
  private int rowCount;

  // The decoded records of the current batch, including the malformed ones.
  private int batchRecordCount;
  private long batchByteCount;

  RowAssembler(
      KafkaTable table, RecordLayout layout, List<Field> columns, MalformedRecordHandler handler) {
    this.table = table;
    this.layout = layout;
    this.columns = columns;
    this.handler = handler;
    mode = layout.getMode();
    ignoresTombstones =
        layout.findChangeEventFormat().map(DebeziumFormat::ignoresTombstones).orElse(false);
    partitionNames = new PartitionNames(table);
    List<Field> keyColumns = columns.stream().filter(layout::isReadFromKey).toList();
    List<Field> valueColumns =
        columns.stream()
            .filter(column -> !keyColumns.contains(column) && layout.findMetadata(column).isEmpty())
            .filter(
                column -> mode != RecordLayout.Mode.UPSERTS || !Changelog.COLUMNS.contains(column))
            .toList();
    rejectedChanges =
        mode == RecordLayout.Mode.CHANGE_EVENTS
            ? new RejectedChanges(
                valueColumns.stream().map(Field::name).toList(),
                columns.stream()
                    .filter(layout::isChangeKey)
                    .map(
                        column -> keyColumns.contains(column) ? layout.getKeyField(column) : column)
                    .map(Field::name)
                    .sorted()
                    .toList())
            : null;
    keys =
        keyColumns.isEmpty()
            ? null
            : new PartDecoder(layout.createKeyDecoder(keyColumns), keyColumns);
    values = new PartDecoder(layout.createValueDecoder(valueColumns), valueColumns);
    headers =
        columns.stream()
                .anyMatch(
                    column ->
                        layout.findMetadata(column).equals(Optional.of(RecordMetadata.HEADERS)))
            ? new BytesColumnBuilder(0)
            : null;
    Arrays.setAll(group, _ -> new RawRecord());
  }

  @Override
  public void setOutput(BatchConsumer newOutput) {
    output = newOutput;
    values.setUnreadFields(ScanConsumer.getUnreadFields(output));
  }

  @Override
  public boolean readsTombstones() {
    return mode != RecordLayout.Mode.ROWS;
  }

  @Override
  public Optional<RejectedChanges> getRejectedChanges() {
    return Optional.ofNullable(rejectedChanges);
  }

  private boolean yieldsRow(RawRecord record) {
    return record.hasValue()
        || (record.hasKey() && !ignoresTombstones)
        || mode == RecordLayout.Mode.UPSERTS;
  }

  @Override
  public Optional<String> findWaitCause(RawRecord record) {
    Optional<String> cause =
        values.findWaitCause(record.bytes, record.valueStart, record.valueLength);
    return cause.isPresent() || keys == null || !yieldsRow(record)
        ? cause
        : keys.findWaitCause(record.bytes, record.keyStart, record.keyLength);
  }

  @Override
  public void acceptRecord(RawRecord record) {
    if (!yieldsRow(record)) {
      return;
    }
    if (keys != null) {
      keys.addPart(groupCount, record.bytes, record.keyStart, record.keyLength);
    }
    if (record.hasValue() || mode == RecordLayout.Mode.UPSERTS) {
      values.addPart(groupCount, record.bytes, record.valueStart, record.valueLength);
    } else {
      values.addPart(groupCount, record.bytes, record.keyStart, record.keyLength);
      values.markTombstoneKey();
    }
    if (mode == RecordLayout.Mode.CHANGE_EVENTS) {
      groupPrecedingCounts[groupCount] = offsetRuns.addOffset(record.partition, record.offset);
    }
    group[groupCount++].setFields(record);
    if (groupCount == group.length
        || batchRecordCount + groupCount == RowBatch.TARGET_ROW_COUNT
        || values.isGroupFull()) {
      finishRecords();
    }
  }

  @Override
  public void finishRecords() {
    if (groupCount == 0) {
      return;
    }
    if (keys != null) {
      keys.decodeGroup();
    }
    values.decodeGroup();
    String name = partitionNames.getName(group[0].partition);
    for (int recordIndex = 0; recordIndex < groupCount; recordIndex++) {
      RawRecord record = group[recordIndex];
      if (keys != null && keys.findError(recordIndex) instanceof String reason) {
        rejectRecord(record, name, "in the key, " + reason);
      } else if (values.findError(recordIndex) instanceof String reason) {
        rejectRecord(record, name, reason);
      } else if (rejectedChanges != null
          && rejectedChanges.checkChange(record).orElse(null) instanceof String reason) {
        rejectRecord(record, name, reason);
      } else {
        addRow(record, recordIndex, name);
      }
    }
    batchByteCount += group[groupCount - 1].end - group[0].keyStart;
    batchRecordCount += groupCount;
    groupCount = 0;
    if (batchRecordCount == RowBatch.TARGET_ROW_COUNT
        || batchByteCount >= RowBatch.TARGET_BYTE_COUNT) {
      flushRows();
    }
  }

  private void rejectRecord(RawRecord record, String partitionName, String reason) {
    // As a dead letter, the tombstone would leave its row in the result.
    if (!record.hasValue()
        && layout.findChangeEventFormat().orElse(null) instanceof DebeziumFormat format) {
      throw StrictDecoder.createRecordError(
          table,
          partitionName,
          record.offset,
          "the key of this tombstone cannot be decoded (%s), and compaction may have removed its deletion. %s"
              .formatted(reason, format.describeTombstoneRemedy()));
    }
    handler.handleRecord(partitionName, record.offset, record.copyValue(), reason);
    if (rejectedChanges != null) {
      rejectedChanges.addRejection(record);
    }
  }

  private void addRow(RawRecord record, int recordIndex, String partitionName) {
    if (keys != null) {
      keys.selectRecord(recordIndex, rowCount);
    }
    if (headers != null) {
      ColumnValues.appendObject(headers, RecordMetadata.HEADERS_TYPE, record.parseHeaders());
    }
    values.selectRecord(recordIndex, rowCount);
    partitions[rowCount] = record.partition;
    names[rowCount] = partitionName;
    offsets[rowCount] = record.offset;
    timestampsMillis[rowCount] = record.timestampMillis;
    precedingCounts[rowCount] = groupPrecedingCounts[recordIndex];
    kinds[rowCount++] = record.hasValue() ? Changelog.UPSERT : Changelog.DELETION;
  }

  @Override
  public void flushRows() {
    if (batchRecordCount == 0) {
      return;
    }
    Map<Field, Column> decoded = new HashMap<>();
    if (keys != null) {
      keys.buildColumns(rowCount, decoded);
    }
    values.buildColumns(rowCount, decoded);
    if (mode == RecordLayout.Mode.CHANGE_EVENTS) {
      decoded.computeIfPresent(
          Changelog.COLUMNS.get(Changelog.TIME), (_, times) -> addPrecedingCounts(times));
    }
    BytesColumn headerMaps = headers == null ? null : headers.build();
    RowBatch rows =
        new RowBatch(
            rowCount,
            columns.stream()
                .map(
                    column ->
                        decoded.computeIfAbsent(column, _ -> buildMetadata(column, headerMaps)))
                .toArray(Column[]::new));
    for (int index = 0; index < columns.size(); index++) {
      if (rows.getColumn(index).getNulls() != null && layout.isChangeKey(columns.get(index))) {
        rows = rejectNullKeys(rows, index);
      }
    }
    rowCount = 0;
    batchRecordCount = 0;
    batchByteCount = 0;
    if (rows.getRowCount() > 0) {
      output.addBatch(rows);
    }
  }

  /** Sets the value of each tombstone in the column {@link Changelog#TIME}. */
  private Column addPrecedingCounts(Column times) {
    if (times.getNulls() == null) {
      return times;
    }
    LongColumnBuilder result = new LongColumnBuilder(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      if (kinds[rowIndex] == Changelog.DELETION
          && precedingCounts[rowIndex] != OffsetRuns.UNKNOWN_COUNT) {
        result.appendLong(precedingCounts[rowIndex]);
      } else {
        result.appendRow(times, rowIndex);
      }
    }
    return result.build();
  }

  private RowBatch rejectNullKeys(RowBatch rows, int columnIndex) {
    int[] keptRows = new int[rows.getRowCount()];
    int count = 0;
    for (int rowIndex = 0; rowIndex < keptRows.length; rowIndex++) {
      if (rows.getColumn(columnIndex).isNull(rowIndex)) {
        handler.handleRecord(
            names[rowIndex],
            offsets[rowIndex],
            new byte[0],
            "the PRIMARY KEY column %s is NULL or missing"
                .formatted(columns.get(columnIndex).name()));
      } else {
        names[count] = names[rowIndex];
        offsets[count] = offsets[rowIndex];
        timestampsMillis[count] = timestampsMillis[rowIndex];
        keptRows[count++] = rowIndex;
      }
    }
    return rows.gather(keptRows, 0, count);
  }

  private Column buildMetadata(Field column, @Nullable BytesColumn headerMaps) {
    return switch (layout.findMetadata(column).orElse(null)) {
      case TOPIC -> ColumnValues.createConstant(DataType.VARCHAR, table.getTopic(), rowCount);
      case PARTITION -> copyColumn(partitions);
      case OFFSET -> copyColumn(offsets);
      case TIMESTAMP -> buildTimestamps();
      case HEADERS -> requireNonNull(headerMaps);
      case PARTITION_NAME -> buildPartitionNames();
      // An upsert has a kind, but no position.
      case null ->
          Changelog.COLUMNS.indexOf(column) == Changelog.KIND
              ? copyColumn(kinds)
              : RowBatches.createNullColumn(ColumnLayout.BYTES, rowCount);
    };
  }

  private LongColumn copyColumn(long[] rowValues) {
    return new LongColumn(rowCount, Arrays.copyOf(rowValues, rowCount), null);
  }

  private LongColumn buildTimestamps() {
    LongColumnBuilder micros = new LongColumnBuilder(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      if (timestampsMillis[rowIndex] < 0) {
        micros.appendNull();
      } else {
        micros.appendLong(TimeUnit.MILLISECONDS.toMicros(timestampsMillis[rowIndex]));
      }
    }
    return micros.build();
  }

  private BytesColumn buildPartitionNames() {
    BytesColumnBuilder runs = new BytesColumnBuilder(0);
    int[] runIndexes = new int[rowCount];
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      if (rowIndex == 0 || partitions[rowIndex] != partitions[rowIndex - 1]) {
        runs.appendString(names[rowIndex]);
      }
      runIndexes[rowIndex] = runs.getRowCount() - 1;
    }
    return runs.build().gather(runIndexes, 0, rowCount);
  }

  @Override
  public String getPartitionName(int rowIndex) {
    return names[rowIndex];
  }

  @Override
  public long getArrivalTimeMillis(int rowIndex) {
    return timestampsMillis[rowIndex] > 0 ? timestampsMillis[rowIndex] : ReaderStatus.UNKNOWN_TIME;
  }

  @Override
  public Optional<RecordLocation> locateRow(int rowIndex) {
    return Optional.of(new RecordLocation(names[rowIndex], offsets[rowIndex]));
  }
}
