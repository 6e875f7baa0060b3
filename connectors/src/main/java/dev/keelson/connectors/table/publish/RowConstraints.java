package dev.keelson.connectors.table.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.publish.RejectedRows;
import dev.keelson.connectors.table.format.TableSchema;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.read.TableFileReader;
import dev.keelson.connectors.table.write.RowValidator;
import dev.keelson.formats.json.JsonEncoder;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.publish.RejectedRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ObjIntConsumer;

/**
 * Finds the rows of one commit that the table cannot hold: NULL in a NOT NULL column, a value above
 * its declared length, a violated CHECK constraint or generated column, or an empty partition
 * value, if the format would read it as NULL. Writers stage such rows, so that they never block a
 * stream's input.
 */
final class RowConstraints implements AutoCloseable {

  private final TableTarget target;
  private final List<Field> columns;
  private final List<String> notNullColumns;
  private final boolean rejectsEmptyPartitionValues;
  private final RowValidator validator;

  /** Whether the table got a length after the job's planning, which its writers did not check. */
  private final boolean hasUncheckedLengths;

  private final boolean omitsRejectedRows;
  private final RejectedRows rejectedRows;

  /** Without {@code omitsRejectedRows}, the first rejected row causes {@code ROW_REJECTED}. */
  RowConstraints(TableTarget target, TableSchema schema, boolean omitsRejectedRows) {
    this.target = target;
    TableDefinition declaredTable = target.definition().getTable();
    notNullColumns = new ArrayList<>(declaredTable.getNotNullColumnsList());
    notNullColumns.addAll(schema.listNotNullColumns());
    TableDefinition table = schema.adoptLengths(declaredTable);
    validator = new RowValidator(table);
    hasUncheckedLengths = !table.equals(declaredTable);
    this.omitsRejectedRows = omitsRejectedRows;
    columns = target.layout().columns();
    rejectsEmptyPartitionValues =
        !target.format().allowsEmptyPartitionValues()
            && target.layout().getPartitionColumns().stream()
                .anyMatch(column -> column.type().kind() == TypeKind.VARCHAR);
    rejectedRows = new RejectedRows(target.context().createMemoryReservation());
  }

  private boolean canRejectRows() {
    return !notNullColumns.isEmpty() || !validator.isEmpty() || rejectsEmptyPartitionValues;
  }

  RowBatch selectAcceptedRows(RowBatch rows) {
    return filterRows(rows, (_, _) -> {});
  }

  /** Rejects those of {@code rows} that violate a constraint, and returns the others. */
  RowBatch rejectRows(RowBatch rows) {
    return filterRows(rows, (reason, rowIndex) -> rejectRow(rows, rowIndex, reason));
  }

  private RowBatch filterRows(RowBatch rows, ObjIntConsumer<String> violationHandler) {
    if (!canRejectRows()) {
      return rows;
    }
    Map<Integer, String> violations = validator.findViolations(rows);
    int[] accepted = new int[rows.getRowCount()];
    int acceptedCount = 0;
    for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
      String reason = findViolation(rows, rowIndex).orElse(violations.get(rowIndex));
      if (reason == null) {
        accepted[acceptedCount++] = rowIndex;
      } else {
        violationHandler.accept(reason, rowIndex);
      }
    }
    return acceptedCount == rows.getRowCount() ? rows : rows.gather(accepted, 0, acceptedCount);
  }

  boolean acceptsFile(StagedFile file) {
    if (file.getHasRemainingRows()) {
      return true;
    }
    return !hasUncheckedLengths
        && !file.getMayViolateConstraints()
        // A resumed job also publishes files that were staged before the table got a constraint.
        && file.getRowChecksHash() == validator.hashChecks()
        && Collections.disjoint(file.getColumnsWithNullsList(), notNullColumns)
        && file.getPartitionValuesList().stream()
            .noneMatch(
                value ->
                    value.hasText()
                        ? rejectsEmptyPartitionValues && value.getText().isEmpty()
                        : notNullColumns.contains(value.getColumn()));
  }

  /** Emits the accepted rows of {@code file}. */
  void filterFile(FileSplit file, BatchConsumer output) {
    new TableFileReader(target.format(), columns)
        .readFiles(
            List.of(file),
            target.context().createMemoryReservation(),
            rows -> output.addBatch(rejectRows(rows)));
  }

  List<RejectedRow> getRejectedRows() {
    return rejectedRows.getRows();
  }

  @Override
  public void close() {
    rejectedRows.close();
  }

  private Optional<String> findViolation(RowBatch rows, int rowIndex) {
    for (int index = 0; index < columns.size(); index++) {
      if (rows.getColumn(index).isNull(rowIndex)
          && notNullColumns.contains(columns.get(index).name())) {
        return Optional.of(
            "Column %s of %s is NOT NULL, but the job writes NULL to it"
                .formatted(columns.get(index).name(), target.getDisplayName()));
      }
    }
    for (int index : target.layout().partitionIndexes()) {
      if (rejectsEmptyPartitionValues
          && rows.getColumn(index) instanceof BytesColumn strings
          && !strings.isNull(rowIndex)
          && strings.getLength(rowIndex) == 0) {
        return Optional.of(
            "Partition column %s of %s has an empty string, which %s would read as NULL"
                .formatted(
                    columns.get(index).name(),
                    target.getDisplayName(),
                    target.format().getTerms().formatName()));
      }
    }
    return Optional.empty();
  }

  private void rejectRow(RowBatch rows, int rowIndex, String reason) {
    ByteWriter json = new ByteWriter(256);
    new JsonEncoder(columns).encodeRow(rows, rowIndex, json);
    addRejection(new String(json.toByteArray(), UTF_8), reason);
  }

  void addRejection(String content, String reason) {
    if (!omitsRejectedRows) {
      throw new KeelsonException(ErrorCode.ROW_REJECTED, reason);
    }
    rejectedRows.addRow(content, reason);
  }
}
