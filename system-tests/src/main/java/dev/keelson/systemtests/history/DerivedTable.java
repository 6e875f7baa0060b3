package dev.keelson.systemtests.history;

import dev.keelson.systemtests.history.Event.SchemaRead;
import dev.keelson.systemtests.history.Event.SchemaWrite;
import dev.keelson.systemtests.nemesis.Retries;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/**
 * Records the reads and changes of a table of one row, which a job derives from others, for the
 * {@link StatementChecker}. One thread records changes, and any thread may read.
 */
final class DerivedTable {
  private final History history;
  private final TrinoClient trino;
  private final String tableName;
  private String expectedRows = "";

  DerivedTable(History history, TrinoClient trino, String tableName) {
    this.history = history;
    this.trino = trino;
    this.tableName = tableName;
  }

  String readRows(Random random) throws InterruptedException {
    long startMicros = history.getTimeMicros();
    String rows = trino.runStatement("SELECT * FROM " + tableName, random);
    history.addEvent(new SchemaRead(startMicros, history.getTimeMicros(), tableName, 0, rows));
    return rows;
  }

  /** Records that the table has changed to {@code row} between {@code startMicros} and now. */
  void recordChange(long startMicros, String kind, List<Long> row) {
    expectedRows = formatRows(row);
    history.addEvent(
        new SchemaWrite(
            startMicros, history.getTimeMicros(), tableName, kind, List.of(expectedRows)));
  }

  /** Waits for any change, so that the checker reports one to another row than {@code row}. */
  void waitForChange(long startMicros, String kind, List<Long> row, Random random)
      throws InterruptedException {
    if (!formatRows(row).equals(expectedRows)) {
      Retries.retryUntilPresent(
          "the row %s in %s".formatted(row, tableName),
          () -> Optional.of(readRows(random)).filter(rows -> !rows.equals(expectedRows)));
      recordChange(startMicros, kind, row);
    }
  }

  /** An empty {@code row} stands for an empty table. */
  private static String formatRows(List<Long> row) {
    return row.isEmpty() ? "[]" : List.of(row).toString().replace(" ", "");
  }
}
