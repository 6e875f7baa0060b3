package dev.keelson.execution.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.execution.changelog.ChangeRows;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.spi.Changelog;
import dev.keelson.spi.read.RecordLocation;
import java.util.List;
import java.util.OptionalInt;
import java.util.StringJoiner;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the records that a task rejects to the dead-letter table. Without one, they fail the job.
 */
public final class DeadLetterWriter {
  /** The columns of a dead-letter table. */
  public static final List<Field> COLUMNS =
      List.of(
          new Field("source_table", DataType.VARCHAR),
          new Field("source_partition", DataType.VARCHAR),
          new Field("source_offset", DataType.BIGINT),
          new Field("record", DataType.VARBINARY),
          new Field("reason", DataType.VARCHAR));

  private static final List<DataType> TYPES = COLUMNS.stream().map(Field::type).toList();

  private final OptionalInt nodeIndex;
  private final ObjIntConsumer<RowBatch> leaves;
  private final RowBatchBuilder rows = RowBatchBuilder.forTypes(TYPES, 0);
  private long recordCount;

  /** {@code leaves} takes a batch and the index of the node of {@code fragment} that emits it. */
  DeadLetterWriter(Fragment fragment, ObjIntConsumer<RowBatch> leaves) {
    this.leaves = leaves;
    nodeIndex =
        IntStream.range(0, fragment.getNodesCount())
            .filter(index -> fragment.getNodes(index).getStream().hasDeadLetter())
            .findFirst();
  }

  boolean hasTable() {
    return nodeIndex.isPresent();
  }

  /** {@code kind} is an adjective for the error message, such as "late". */
  void addRecord(
      String tableName,
      String kind,
      @Nullable RecordLocation location,
      byte[] record,
      String reason) {
    if (!hasTable()) {
      throw new KeelsonException(
          ErrorCode.MALFORMED_INPUT,
          "Table %s has a %s record%s: %s. Set 'stream.dead-letter-table' to keep such records and continue"
              .formatted(
                  tableName,
                  kind,
                  location == null
                      ? ""
                      : " in partition %s at offset %d"
                          .formatted(location.partition(), location.offset()),
                  reason));
    }
    String partition = location == null ? null : location.partition();
    Long offset = location == null ? null : location.offset();
    // The reason can quote the input, and PostgreSQL rejects text that contains U+0000.
    @Nullable Object[] values = {tableName, partition, offset, record, reason.replace("\0", "\\0")};
    for (int index = 0; index < values.length; index++) {
      ColumnValues.appendObject(rows.getColumnBuilder(index), TYPES.get(index), values[index]);
    }
    rows.finishRow();
    recordCount++;
    if (rows.isFull()) {
      flushRecords();
    }
  }

  /**
   * Rejects a row of {@code changes}, which have {@code types} and end with {@link
   * Changelog#COLUMNS}.
   */
  void addChange(
      String tableName,
      String kind,
      List<DataType> types,
      RowBatch changes,
      int rowIndex,
      String reason) {
    ChangeRows rowChanges = ChangeRows.selectColumns(changes);
    StringJoiner record =
        new StringJoiner(", ", rowChanges.isDeletion(rowIndex) ? "deletion: " : "upsert: ", "");
    for (int index = 0; index < types.size() - Changelog.COLUMNS.size(); index++) {
      Column column = changes.getColumn(index);
      record.add(
          column instanceof BytesColumn values && Changelog.isUnchangedValue(values, rowIndex)
              ? "unchanged"
              : String.valueOf(ColumnValues.getText(types.get(index), column, rowIndex)));
    }
    addRecord(
        tableName, kind, rowChanges.locateRow(rowIndex), record.toString().getBytes(UTF_8), reason);
  }

  void flushRecords() {
    if (!rows.isEmpty()) {
      leaves.accept(rows.build(), nodeIndex.orElseThrow());
    }
  }

  /** Returns the count of records since the previous call. */
  public long takeRecordCount() {
    long count = recordCount;
    recordCount = 0;
    return count;
  }
}
