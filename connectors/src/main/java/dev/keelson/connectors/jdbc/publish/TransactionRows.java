package dev.keelson.connectors.jdbc.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.publish.RejectedRows;
import dev.keelson.formats.json.JsonEncoder;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Applies the rows of all tables of one transaction, and finds those that are rejected. Only the
 * state after all rows has to satisfy a deferrable constraint.
 */
final class TransactionRows {
  private final RowSavepoints savepoints;
  private final List<CommitRows> tables;

  private final RejectedRows rejectedRows;
  // Maps the index of each rejection to that of its row in `rejectedRows`.
  private final Map<CommitRows, TreeMap<Long, Integer>> rejectedRowsByTable = new HashMap<>();

  private TransactionRows(SqlSession session, List<CommitRows> tables, RejectedRows rejectedRows) {
    savepoints = new RowSavepoints(session, tables);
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
    if (tables.stream()
        .allMatch(
            table ->
                table.findRejectedRowHandler().isEmpty()
                    && table.getSink().mode() != Mode.UPSERT)) {
      applyAllRows();
      return;
    }
    if (savepoints.tryAction(this::applyAllRows).isPresent() && !tryApplyIndividuallyValidRows()) {
      rejectedRowsByTable.clear();
      savepoints.checkDeferredConstraints();
      try (MemoryReservation memory =
          tables.getFirst().getSink().context().createMemoryReservation()) {
        DeferredRowSearch search = new DeferredRowSearch(savepoints, memory, this::rejectRow);
        new RowBisection(savepoints, search::addRow).applyRows();
        search.applyValidRows();
      }
    }
    savepoints.session().runAfterResults(this::recordRejectedRows);
  }

  private void recordRejectedRows() {
    for (CommitRows table : tables) {
      table
          .findRejectedRowHandler()
          .ifPresent(
              handler ->
                  handler.recordRejectedRows(
                      Lists.transform(
                          List.copyOf(getRejectedRows(table).values()),
                          rejectedRows.getRows()::get)));
    }
  }

  private void applyAllRows() throws SQLException {
    for (CommitRows table : tables) {
      table.applyAllBatches();
    }
    savepoints.checkDeferredConstraints();
  }

  /** Returns false, and has applied nothing, if the deferred constraints need a search. */
  private boolean tryApplyIndividuallyValidRows() throws SQLException {
    AtomicBoolean passesImmediateChecks = new AtomicBoolean();
    Optional<KeelsonException> error =
        savepoints.tryAction(
            () -> {
              new RowBisection(savepoints, this::rejectRow).applyRows();
              passesImmediateChecks.set(true);
              savepoints.checkDeferredConstraints();
            });
    // Only the rejection of another row could make the row of this error valid.
    if (error.isPresent() && !passesImmediateChecks.get() && !savepoints.allowsRejectedRows()) {
      throw error.get();
    }
    return error.isEmpty();
  }

  private void rejectRow(Rejection rejection) {
    if (!rejection.table().allowsRejectedRows()) {
      throw rejection.error();
    }
    ByteWriter json = new ByteWriter(0);
    new JsonEncoder(rejection.table().getSink().columns()).encodeRow(rejection.row(), 0, json);
    rejectedRows.addRow(new String(json.toByteArray(), UTF_8), rejection.error().getMessage());
    getRejectedRows(rejection.table()).put(rejection.index(), rejectedRows.getRows().size() - 1);
  }

  private Map<Long, Integer> getRejectedRows(CommitRows table) {
    return rejectedRowsByTable.computeIfAbsent(table, _ -> new TreeMap<>());
  }
}
