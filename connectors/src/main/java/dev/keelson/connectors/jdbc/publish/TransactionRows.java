package dev.keelson.connectors.jdbc.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.jdbc.metadata.PostgresDatabase;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.publish.RejectedRows;
import dev.keelson.formats.json.JsonEncoder;
import dev.keelson.spi.publish.RejectedRow;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Applies the rows of all tables of one transaction, and finds those that are rejected. Only the
 * state after all rows has to satisfy a deferrable constraint.
 */
final class TransactionRows {
  /** Bounds the search for rows that satisfy a deferred constraint only together. */
  private static final int MAX_CANDIDATE_COUNT = 64;

  private final SqlSession session;
  private final List<CommitRows> tables;
  // Accounts for the memory of the rows in the map.
  private final RejectedRows rejectedRows;
  private final Map<CommitRows, TreeMap<Long, RejectedRow>> rejectedRowsByTable = new HashMap<>();
  private long rejectionCount;
  private final List<Rejection> candidates = new ArrayList<>();

  /** {@code index} increases in the order of the commit's rows. */
  private record Rejection(long index, CommitRows table, RowBatch row, KeelsonException error) {}

  @FunctionalInterface
  private interface SqlAction {
    void execute() throws SQLException;
  }

  @FunctionalInterface
  private interface RejectionAction {
    void handleRejection(Rejection rejection) throws SQLException;
  }

  private TransactionRows(SqlSession session, List<CommitRows> tables, RejectedRows rejectedRows) {
    this.session = session;
    this.tables = tables;
    this.rejectedRows = rejectedRows;
  }

  /** The transaction has deferred all constraints. */
  static void applyRows(SqlSession session, List<CommitRows> tables) throws SQLException {
    if (!tables.isEmpty()) {
      try (RejectedRows rejectedRows =
          new RejectedRows(tables.getFirst().getSink().context().createMemoryReservation())) {
        new TransactionRows(session, tables, rejectedRows).applyAcceptedRows();
      }
    }
  }

  private void applyAcceptedRows() throws SQLException {
    if (tables.stream().allMatch(table -> table.findRejectedRowHandler().isEmpty())) {
      applyAllRows();
      return;
    }
    if (tryInSavepoint(this::applyAllRows).isPresent()
        && tryInSavepoint(this::applyIndividuallyValidRows).isPresent()) {
      rejectedRowsByTable.clear();
      checkDeferredConstraints();
      bisectTables(this::addCandidate);
      resolveCandidates();
    }
    for (CommitRows table : tables) {
      table
          .findRejectedRowHandler()
          .ifPresent(
              handler -> handler.recordRejectedRows(List.copyOf(getRejectedRows(table).values())));
    }
  }

  private void applyAllRows() throws SQLException {
    for (CommitRows table : tables) {
      table.readBatches(table::applyBatch);
    }
    checkDeferredConstraints();
  }

  private void applyIndividuallyValidRows() throws SQLException {
    bisectTables(this::rejectRow);
    checkDeferredConstraints();
  }

  private void bisectTables(RejectionAction action) throws SQLException {
    for (CommitRows table : tables) {
      table.readBatches(batch -> bisectBatch(table, batch, action));
    }
  }

  /** PostgreSQL's errors do not identify a row, so a rejected batch is halved until it has one. */
  private void bisectBatch(CommitRows table, RowBatch batch, RejectionAction action)
      throws SQLException {
    Optional<KeelsonException> error = tryInSavepoint(() -> table.applyBatch(batch));
    if (error.isEmpty()) {
      return;
    }
    int rowCount = batch.getRowCount();
    if (rowCount > 1) {
      bisectBatch(table, batch.slice(0, rowCount / 2), action);
      bisectBatch(table, batch.slice(rowCount / 2, rowCount - rowCount / 2), action);
    } else {
      action.handleRejection(
          new Rejection(rejectionCount++, table, batch.gather(new int[] {0}, 0, 1), error.get()));
    }
  }

  /** Keeps a row that only a deferrable constraint rejects for {@link #resolveCandidates}. */
  private void addCandidate(Rejection rejection) throws SQLException {
    Savepoint savepoint = session.connection().setSavepoint();
    session.execute("SET CONSTRAINTS ALL DEFERRED");
    boolean isValid = tryInSavepoint(() -> rejection.table.applyBatch(rejection.row)).isEmpty();
    session.connection().rollback(savepoint);
    session.connection().releaseSavepoint(savepoint);
    if (!isValid) {
      rejectRow(rejection);
      return;
    }
    // Two rows that exchange a unique value, or reference each other, are valid as a pair.
    for (int index = candidates.size() - 1; index >= 0; index--) {
      if (tryApplyTogether(List.of(candidates.get(index), rejection))) {
        candidates.remove(index);
        return;
      }
    }
    candidates.add(rejection);
    if (candidates.size() > MAX_CANDIDATE_COUNT) {
      applyOrReject(candidates.removeFirst());
    }
  }

  /**
   * Applies all remaining candidates together, or all but one, or else each that is valid alone.
   */
  private void resolveCandidates() throws SQLException {
    if (tryApplyTogether(candidates)) {
      return;
    }
    for (int index = 0; index < candidates.size(); index++) {
      List<Rejection> others = new ArrayList<>(candidates);
      Rejection omitted = others.remove(index);
      if (tryApplyTogether(others)) {
        rejectRow(omitted);
        return;
      }
    }
    for (Rejection candidate : candidates) {
      applyOrReject(candidate);
    }
  }

  private void applyOrReject(Rejection candidate) throws SQLException {
    if (!tryApplyTogether(List.of(candidate))) {
      rejectRow(candidate);
    }
  }

  private boolean tryApplyTogether(List<Rejection> rejections) throws SQLException {
    return tryInSavepoint(
            () -> {
              session.execute("SET CONSTRAINTS ALL DEFERRED");
              for (Rejection rejection : rejections) {
                rejection.table.applyBatch(rejection.row);
              }
              checkDeferredConstraints();
            })
        .isEmpty();
  }

  private void rejectRow(Rejection rejection) {
    if (rejection.table.findRejectedRowHandler().isEmpty()) {
      throw rejection.error;
    }
    ByteWriter json = new ByteWriter(0);
    new JsonEncoder(rejection.table.getSink().columns()).encodeRow(rejection.row, 0, json);
    rejectedRows.addRow(new String(json.toByteArray(), UTF_8), rejection.error.getMessage());
    getRejectedRows(rejection.table).put(rejection.index, rejectedRows.getRows().getLast());
  }

  private Map<Long, RejectedRow> getRejectedRows(CommitRows table) {
    return rejectedRowsByTable.computeIfAbsent(table, _ -> new TreeMap<>());
  }

  /** Checks deferred constraints now and after each later statement, instead of at COMMIT. */
  private void checkDeferredConstraints() throws SQLException {
    try {
      session.executeUnbounded("SET CONSTRAINTS ALL IMMEDIATE");
    } catch (SQLException e) {
      if (PostgresDatabase.isRowError(e)) {
        throw RowStatements.createRejection(
            tables.stream()
                .map(table -> table.getSink().getTableIdentity())
                .collect(Collectors.joining(" or ")),
            String.valueOf(e.getMessage()));
      }
      throw e;
    }
  }

  /** Runs {@code action}. If a table rejects a row, rolls it back and returns the error. */
  private Optional<KeelsonException> tryInSavepoint(SqlAction action) throws SQLException {
    Savepoint savepoint = session.connection().setSavepoint();
    Optional<KeelsonException> error = Optional.empty();
    try {
      action.execute();
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.ROW_REJECTED) {
        throw e;
      }
      session.connection().rollback(savepoint);
      error = Optional.of(e);
    }
    session.connection().releaseSavepoint(savepoint);
    return error;
  }
}
