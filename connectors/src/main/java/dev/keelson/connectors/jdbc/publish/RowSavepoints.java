package dev.keelson.connectors.jdbc.publish;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.jdbc.checksum.RowChecksum;
import dev.keelson.connectors.jdbc.metadata.PostgresDatabase;
import dev.keelson.connectors.jdbc.metadata.SqlAction;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Savepoints that also cover what {@code tables} have recorded about their applied rows. */
record RowSavepoints(SqlSession session, List<CommitRows> tables) {
  /** Runs {@code action}. If a table rejects a row, rolls it back and returns the error. */
  Optional<KeelsonException> tryAction(SqlAction action) throws SQLException {
    return runAction(action, false);
  }

  /** As {@link #tryAction}, but also rolls back an action that succeeds. */
  Optional<KeelsonException> probeAction(SqlAction action) throws SQLException {
    return runAction(action, true);
  }

  private Optional<KeelsonException> runAction(SqlAction action, boolean isProbe)
      throws SQLException {
    List<RowChecksum> changes = tables.stream().map(CommitRows::getChange).toList();
    String savepoint = session.setSavepoint();
    Optional<KeelsonException> error = Optional.empty();
    try {
      action.execute();
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.ROW_REJECTED) {
        throw e;
      }
      error = Optional.of(e);
    }
    if (isProbe || error.isPresent()) {
      session.rollBackToSavepoint(savepoint);
      for (int index = 0; index < tables.size(); index++) {
        tables.get(index).resetChange(changes.get(index));
      }
    }
    session.releaseSavepoint(savepoint);
    return error;
  }

  void deferConstraints() throws SQLException {
    session.submit("SET CONSTRAINTS ALL DEFERRED");
  }

  /** Checks deferred constraints now and after each later statement, instead of at COMMIT. */
  void checkDeferredConstraints() throws SQLException {
    String sql = "SET CONSTRAINTS ALL IMMEDIATE";
    try {
      if (tables.stream().anyMatch(CommitRows::isLarge)) {
        session.executeUnbounded(sql);
      } else {
        session.executePipelinedOrUnbounded(sql);
      }
    } catch (SQLException e) {
      if (PostgresDatabase.isRowError(e)) {
        throw RowStatements.createRejection(describeTables(), e);
      }
      throw e;
    }
  }

  boolean allowsRejectedRows() {
    return tables.stream().anyMatch(CommitRows::allowsRejectedRows);
  }

  String describeTables() {
    return tables.stream()
        .map(table -> table.getSink().getTableIdentity())
        .collect(Collectors.joining(" or "));
  }
}
