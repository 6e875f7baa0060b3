package dev.keelson.connectors.jdbc.publish;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.ResultFile;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.jdbc.checksum.RowChecksum;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkDefinition;
import dev.keelson.connectors.write.RowStagingWriter;
import dev.keelson.spi.publish.GroupMember;
import dev.keelson.spi.publish.RejectedRowHandler;
import java.io.ByteArrayInputStream;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** The staged rows of one commit, of which one staged file is in memory at a time. */
final class CommitRows {
  /** A value becomes a Java string, and then an element of the driver's encoded array. */
  private static final int TEXT_EXPANSION_FACTOR = 4;

  private static final int VALUE_OVERHEAD_BYTES = 64;

  private final PostgresSinkDefinition sink;
  private final RowStatements statements;
  private final Iterable<ByteString> pendingWrites;
  private final Optional<RejectedRowHandler> rejectedRowHandler;
  private final Optional<RowHash> rowHash;
  private RowChecksum change = RowChecksum.ZERO;

  @FunctionalInterface
  interface BatchAction {
    void applyBatch(RowBatch batch) throws SQLException;
  }

  /** With {@code rowHash}, the rows' effect on the checksum is recorded. */
  CommitRows(
      PostgresSinkDefinition sink,
      RowStatements statements,
      GroupMember member,
      Optional<RowHash> rowHash) {
    this.rowHash = rowHash;
    this.sink = sink;
    this.statements = statements;
    pendingWrites = member.commit().pendingWrites();
    rejectedRowHandler = member.rejectedRowHandler();
  }

  PostgresSinkDefinition getSink() {
    return sink;
  }

  Optional<RejectedRowHandler> findRejectedRowHandler() {
    return rejectedRowHandler;
  }

  /** After {@code ROW_REJECTED}, the caller must roll the batch back. */
  void applyBatch(RowBatch batch) throws SQLException {
    change = change.addRows(statements.applyBatch(batch, rowHash));
  }

  /** Returns the rows that have been written, minus those that have been replaced or deleted. */
  RowChecksum getChange() {
    return change;
  }

  /** Follows a rollback to the savepoint at which {@code change} was current. */
  void resetChange(RowChecksum change) {
    this.change = change;
  }

  List<TargetColumn> listWrittenColumns() {
    return statements.listWrittenColumns();
  }

  void readBatches(BatchAction action) throws SQLException {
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
