package dev.keelson.connectors.table.write;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.table.metadata.FingerprintMap;
import dev.keelson.connectors.write.ColumnConstraints;
import dev.keelson.execution.expression.ExpressionCompiler;
import dev.keelson.execution.expression.Filter;
import dev.keelson.protocol.plan.RowCheck;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Finds the rows that violate a length or a {@link RowCheck} of a sink's table. Not thread-safe.
 */
public final class RowValidator {
  private final String tableName;
  private final ColumnConstraints lengths;
  private final List<RowCheck> checks;
  private final List<Filter> filters;

  public RowValidator(TableDefinition table) {
    tableName = table.getName();
    lengths = ColumnConstraints.ofLengths(table);
    checks = table.getRowChecksList();
    filters =
        checks.stream()
            .map(
                check ->
                    new ExpressionCompiler(RowValidator.class.getClassLoader())
                        .compileFilter(check.getCondition()))
            .toList();
  }

  public boolean isEmpty() {
    return lengths.isEmpty() && checks.isEmpty();
  }

  /** Returns {@code StagedFile.row_checks_hash}. */
  public long hashChecks() {
    return checks.stream()
        .mapToLong(check -> FingerprintMap.hashText(check.getDescription()).asLong())
        .sum();
  }

  /** Returns why each invalid one of {@code rows} is invalid, by row index. */
  public Map<Integer, String> findViolations(RowBatch rows) {
    Map<Integer, String> violations = new HashMap<>();
    if (lengths.hasViolation(rows)) {
      IntStream.range(0, rows.getRowCount())
          .forEach(
              rowIndex ->
                  lengths
                      .findViolation(rows, rowIndex)
                      .ifPresent(reason -> violations.put(rowIndex, reason)));
    }
    for (int checkIndex = 0; checkIndex < checks.size() && rows.getRowCount() > 0; checkIndex++) {
      addViolations(checkIndex, rows, 0, violations);
    }
    return violations;
  }

  /**
   * A row for which the condition fails, as by an overflow, is invalid too. A bisection finds it.
   */
  private void addViolations(
      int checkIndex, RowBatch rows, int firstRowIndex, Map<Integer, String> violations) {
    int rowCount = rows.getRowCount();
    int[] validRows = new int[rowCount];
    int validCount = 0;
    String cause = "";
    try {
      validCount = filters.get(checkIndex).selectRows(rows, validRows);
    } catch (KeelsonException e) {
      if (e.getErrorCode().getCategory() != ErrorCode.Category.DATA) {
        throw e;
      }
      if (rowCount > 1) {
        int half = rowCount / 2;
        addViolations(checkIndex, rows.slice(0, half), firstRowIndex, violations);
        addViolations(
            checkIndex, rows.slice(half, rowCount - half), firstRowIndex + half, violations);
        return;
      }
      cause = ": " + e.getMessage();
    }
    if (validCount == rowCount) {
      return;
    }
    String reason =
        "The job writes a row to table %s that violates its %s%s"
            .formatted(tableName, checks.get(checkIndex).getDescription(), cause);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      if (Arrays.binarySearch(validRows, 0, validCount, rowIndex) < 0) {
        violations.putIfAbsent(firstRowIndex + rowIndex, reason);
      }
    }
  }
}
