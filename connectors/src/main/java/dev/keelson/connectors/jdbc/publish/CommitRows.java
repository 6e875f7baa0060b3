package dev.keelson.connectors.jdbc.publish;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.ResultFile;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkDefinition;
import dev.keelson.connectors.write.RowStagingWriter;
import dev.keelson.spi.publish.GroupMember;
import dev.keelson.spi.publish.RejectedRowHandler;
import java.io.ByteArrayInputStream;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The staged rows of one commit, of which one staged file is in memory at a time. */
final class CommitRows {
  /** A value becomes a Java string, and then an element of the driver's encoded array. */
  private static final int TEXT_EXPANSION_FACTOR = 4;

  private static final int VALUE_OVERHEAD_BYTES = 64;

  private final PostgresSinkDefinition sink;
  private final RowStatements statements;
  private final Iterable<ByteString> pendingWrites;
  private final Optional<RejectedRowHandler> rejectedRowHandler;
  private AppliedRows appliedRows = new AppliedRows(0, Optional.empty());

  /** {@code sample} is empty if no row has been applied. */
  record AppliedRows(long rowCount, Optional<RowBatch> sample) {}

  @FunctionalInterface
  interface BatchAction {
    void applyBatch(RowBatch batch) throws SQLException;
  }

  CommitRows(PostgresSinkDefinition sink, RowStatements statements, GroupMember member) {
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
    statements.applyBatch(batch);
    int rowCount = Math.min(batch.getRowCount(), RowSample.MAX_KEY_COUNT);
    Optional<RowBatch> sample = appliedRows.sample;
    if (rowCount > sample.map(RowBatch::getRowCount).orElse(0)) {
      sample = Optional.of(batch.gather(IntStream.range(0, rowCount).toArray(), 0, rowCount));
    }
    appliedRows = new AppliedRows(appliedRows.rowCount + batch.getRowCount(), sample);
  }

  AppliedRows getAppliedRows() {
    return appliedRows;
  }

  /** Follows a rollback to the savepoint at which {@code appliedRows} was current. */
  void resetAppliedRows(AppliedRows appliedRows) {
    this.appliedRows = appliedRows;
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
