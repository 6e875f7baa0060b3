package dev.keelson.connectors.jdbc.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.ResultFile;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkDefinition;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.publish.RejectedRows;
import dev.keelson.connectors.write.RowStagingWriter;
import dev.keelson.formats.json.JsonEncoder;
import java.io.ByteArrayInputStream;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.Optional;

/** Applies the staged rows of one commit, and holds one staged file in memory at a time. */
record CommitRows(
    SqlSession session,
    PostgresSinkDefinition sink,
    RowStatements statements,
    Iterable<ByteString> pendingWrites) {
  /** A value becomes a Java string, and then an element of the driver's encoded array. */
  private static final int TEXT_EXPANSION_FACTOR = 4;

  private static final int VALUE_OVERHEAD_BYTES = 64;

  @FunctionalInterface
  private interface BatchAction {
    void applyBatch(RowBatch batch) throws SQLException;
  }

  @FunctionalInterface
  private interface SqlAction {
    void execute() throws SQLException;
  }

  void applyAllRows() throws SQLException {
    readBatches(statements::applyBatch);
    statements.checkDeferredConstraints();
  }

  /** Applies the rows that the table accepts, and adds the others to {@code rejectedRows}. */
  void applyAcceptedRows(RejectedRows rejectedRows) throws SQLException {
    if (tryInSavepoint(this::applyAllRows).isPresent()) {
      statements.checkDeferredConstraints();
      readBatches(batch -> bisectBatch(batch, rejectedRows));
    }
  }

  /** PostgreSQL's errors do not identify a row, so a rejected batch is halved until it has one. */
  private void bisectBatch(RowBatch batch, RejectedRows rejectedRows) throws SQLException {
    Optional<String> reason = tryInSavepoint(() -> statements.applyBatch(batch));
    if (reason.isEmpty()) {
      return;
    }
    int rowCount = batch.getRowCount();
    if (rowCount > 1) {
      bisectBatch(batch.slice(0, rowCount / 2), rejectedRows);
      bisectBatch(batch.slice(rowCount / 2, rowCount - rowCount / 2), rejectedRows);
    } else {
      ByteWriter json = new ByteWriter(0);
      new JsonEncoder(sink.columns()).encodeRow(batch, 0, json);
      rejectedRows.addRow(new String(json.toByteArray(), UTF_8), reason.get());
    }
  }

  /** Runs {@code action}. If the table rejects a row, rolls it back and returns the reason. */
  private Optional<String> tryInSavepoint(SqlAction action) throws SQLException {
    Savepoint savepoint = session.connection().setSavepoint();
    Optional<String> reason = Optional.empty();
    try {
      action.execute();
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.ROW_REJECTED) {
        throw e;
      }
      session.connection().rollback(savepoint);
      reason = Optional.of(String.valueOf(e.getMessage()));
    }
    session.connection().releaseSavepoint(savepoint);
    return reason;
  }

  private void readBatches(BatchAction action) throws SQLException {
    try (MemoryReservation memory = sink.context().createMemoryReservation()) {
      for (ByteString write : pendingWrites) {
        byte[] content = RowStagingWriter.readContent(sink.context().objectStore(), write);
        ResultFile.Reader reader = new ResultFile.Reader(new ByteArrayInputStream(content));
        for (RowBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
          memory.resize(
              content.length
                  + TEXT_EXPANSION_FACTOR * batch.getRetainedBytes()
                  + (long) VALUE_OVERHEAD_BYTES * batch.getRowCount() * batch.getColumnCount());
          action.applyBatch(batch);
        }
      }
    }
  }
}
