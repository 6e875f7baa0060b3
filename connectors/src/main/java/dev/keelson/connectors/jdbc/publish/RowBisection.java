package dev.keelson.connectors.jdbc.publish;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkOptions;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.roaringbitmap.longlong.Roaring64Bitmap;

/**
 * Applies the rows of one transaction that its tables accept in some order. A commit has each key
 * once, but not in the order of its changes, so a row can need a unique value that a later row
 * releases, or a parent that a later row adds. Such a row is tried again in further passes, until a
 * pass applies no row after it.
 */
final class RowBisection {
  /** The SQLSTATEs of restrict, foreign key, unique and exclusion violations. */
  private static final Set<String> ORDER_DEPENDENT_STATES =
      Set.of("23001", "23503", "23505", "23P01");

  /** Bounds the attempts of single rows in passes that have applied a postponed row. */
  private static final long MAX_RETRY_COUNT = 1_000_000;

  /** The number of postponed rows at the first check for a permanent violation. It then doubles. */
  private static final long FIRST_CHECK_ROW_COUNT = 16;

  @FunctionalInterface
  interface RejectionAction {
    void handleRejection(Rejection rejection) throws SQLException;
  }

  private final RowSavepoints savepoints;
  private final RejectionAction action;
  private final ExternalReferences externalReferences;

  // Rows are numbered through all tables.
  private Roaring64Bitmap postponedRows = new Roaring64Bitmap();
  private long nextRowIndex;
  private long tableStartIndex;
  private long postponedRowCount;
  private long nextCheckRowCount;
  private boolean postponesRows;

  /** Whether the tables may have changed since the current pass postponed its first row. */
  private boolean hasChangedTables;

  RowBisection(RowSavepoints savepoints, RejectionAction action) {
    this.savepoints = savepoints;
    this.action = action;
    externalReferences = new ExternalReferences(savepoints.session(), savepoints.tables());
  }

  void applyRows() throws SQLException {
    // Appends to one table release nothing, and are in the order of their events.
    postponesRows =
        savepoints.tables().size() > 1
            || savepoints.tables().getFirst().getSink().mode() == Mode.UPSERT;
    nextCheckRowCount = savepoints.allowsRejectedRows() ? Long.MAX_VALUE : FIRST_CHECK_ROW_COUNT;
    runPass(Optional.empty());
    nextCheckRowCount = Long.MAX_VALUE;
    long retryCount = 0;
    while (!postponedRows.isEmpty()) {
      // In unchanged tables, each postponed row would fail again.
      postponesRows &= hasChangedTables;
      runPass(Optional.of(postponedRows));
      if (hasChangedTables
          && (retryCount += postponedRows.getLongCardinality()) > MAX_RETRY_COUNT) {
        handleLimit();
      }
    }
  }

  private void handleLimit() {
    if (!savepoints.tables().stream()
        .allMatch(table -> table.getSink().options().rejectsAtSearchLimit())) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "%d rows for %s violate a constraint, and %d attempts have found no valid order for them. Make the constraint DEFERRABLE, or reject these rows with the table option '%s' = 'reject'"
              .formatted(
                  postponedRows.getLongCardinality(),
                  savepoints.describeTables(),
                  MAX_RETRY_COUNT,
                  PostgresSinkOptions.ON_SEARCH_LIMIT));
    }
    postponesRows = false;
  }

  /** Applies {@code selectedRows}, or else all rows. */
  private void runPass(Optional<Roaring64Bitmap> selectedRows) throws SQLException {
    postponedRows = new Roaring64Bitmap();
    hasChangedTables = false;
    nextRowIndex = 0;
    for (CommitRows table : savepoints.tables()) {
      tableStartIndex = nextRowIndex;
      table.readBatches(
          batch -> {
            long firstIndex = nextRowIndex;
            nextRowIndex += batch.getRowCount();
            int[] rows =
                IntStream.range(0, batch.getRowCount())
                    .filter(
                        row ->
                            selectedRows.isEmpty() || selectedRows.get().contains(firstIndex + row))
                    .toArray();
            if (rows.length > 0) {
              new StagedBatch(table, batch, firstIndex, rows).bisectRange(0, rows.length);
            }
          });
    }
  }

  /** Each postponed row costs several statements, so a commit that must fail stops early. */
  private void postponeRow(Rejection rejection) throws SQLException {
    postponedRows.addLong(rejection.index());
    if (++postponedRowCount < nextCheckRowCount) {
      return;
    }
    nextCheckRowCount *= 2;
    Optional<UniqueViolation> violation = UniqueViolation.parseRejection(savepoints, rejection);
    if (violation.isPresent()
        && violation
            .get()
            .isPermanent(
                index ->
                    tableStartIndex + index > rejection.index()
                        || postponedRows.contains(tableStartIndex + index))) {
      throw rejection.error();
    }
  }

  private boolean isOrderDependent(KeelsonException error) throws SQLException {
    return error.getCause() instanceof SQLException cause
        && ORDER_DEPENDENT_STATES.contains(String.valueOf(cause.getSQLState()))
        && !externalReferences.isViolatedBy(error);
  }

  /** The {@code rows} of one batch that a pass applies. */
  private final class StagedBatch {
    private final CommitRows table;
    private final RowBatch batch;
    private final long firstIndex;
    private final int[] rows;

    StagedBatch(CommitRows table, RowBatch batch, long firstIndex, int[] rows) {
      this.table = table;
      this.batch = batch;
      this.firstIndex = firstIndex;
      this.rows = rows;
    }

    /**
     * PostgreSQL's errors do not identify a row, so a rejected range is halved until it has one.
     */
    void bisectRange(int offset, int count) throws SQLException {
      RowBatch range = batch.gather(rows, offset, count);
      Optional<KeelsonException> error = savepoints.tryAction(() -> table.applyBatch(range));
      if (error.isEmpty()) {
        hasChangedTables |= !postponedRows.isEmpty();
        return;
      }
      if (count > 1) {
        bisectRange(offset, count / 2);
        bisectRange(offset + count / 2, count - count / 2);
        return;
      }
      Rejection rejection =
          new Rejection(firstIndex + rows[offset], table, RowBatches.compact(range), error.get());
      if (postponesRows && isOrderDependent(error.get())) {
        postponeRow(rejection);
      } else {
        action.handleRejection(rejection);
        hasChangedTables |= !postponedRows.isEmpty();
      }
    }
  }
}
