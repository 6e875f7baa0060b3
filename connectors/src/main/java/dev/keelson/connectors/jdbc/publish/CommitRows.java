package dev.keelson.connectors.jdbc.publish;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.ResultFile;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.jdbc.checksum.RowChecksum;
import dev.keelson.connectors.jdbc.metadata.PostgresDatabase;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkDefinition;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.jdbc.metadata.TableName;
import dev.keelson.connectors.write.StagedContentReader;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.publish.GroupMember;
import dev.keelson.spi.publish.RejectedRowHandler;
import java.io.ByteArrayInputStream;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The staged rows of one commit, of which a few staged files are in memory at a time. */
final class CommitRows {
  /** A value becomes a Java string, and then an element of the driver's encoded array. */
  private static final int TEXT_EXPANSION_FACTOR = 4;

  private static final int VALUE_OVERHEAD_BYTES = 64;

  /** For fewer rows, the queries that precede a {@link BulkLoad} take longer than it saves. */
  private static final int MIN_BULK_ROW_COUNT = 2048;

  /**
   * Most upserts of fewer rows replace some rows, which would make a COPY fail. A pipeline sends
   * that many rows with INSERT, because a COPY needs round trips of its own.
   */
  private static final int MIN_LARGE_ROW_COUNT = 10_000;

  private final PostgresSinkDefinition sink;
  private final SqlSession session;
  private final RowStatements statements;
  private final Iterable<ByteString> pendingWrites;
  private final Optional<RejectedRowHandler> rejectedRowHandler;
  private final Optional<RowHash> rowHash;
  private boolean isLarge;
  private Optional<BulkLoad> load = Optional.empty();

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
    session = statements.getSession();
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
    statements.applyBatch(
        batch, rowHash, rows -> load.flatMap(hasher -> hasher.tryComputeChecksum(rows)));
  }

  /** Returns whether {@link #applyAllBatches} has written many rows. */
  boolean isLarge() {
    return isLarge;
  }

  /** After {@code ROW_REJECTED}, the caller must roll all batches back. */
  void applyAllBatches() throws SQLException {
    LoadAttempt attempt = new LoadAttempt();
    try {
      readBatches(attempt);
      attempt.finishSegment();
    } catch (SQLException e) {
      if (attempt.savepoint == null || !PostgresDatabase.isRowError(e)) {
        throw e;
      }
      // INSERT either replaces the row whose key has failed the COPY, or reports the rejected one.
      session.rollBackToSavepoint(attempt.savepoint);
      session.releaseSavepoint(attempt.savepoint);
      statements.setChange(attempt.savedChange);
      AtomicLong rowCount = new AtomicLong();
      readBatches(
          batch -> {
            if (rowCount.addAndGet(batch.getRowCount()) > attempt.savedRowCount) {
              applyBatch(batch);
            }
          });
    }
  }

  /**
   * Switches to a {@link BulkLoad} once a commit proves large. The load has segments of doubling
   * size, each under a savepoint, so a failure discards at most half of the rows.
   */
  private final class LoadAttempt implements BatchAction {
    private boolean usesCopy;
    private long rowCount;
    private long nextSegmentRowCount =
        session.isPipelined() ? MIN_LARGE_ROW_COUNT : MIN_BULK_ROW_COUNT;

    // The state at the start of the current segment.
    @Nullable String savepoint;
    RowChecksum savedChange = RowChecksum.ZERO;
    long savedRowCount;

    @Override
    public void applyBatch(RowBatch batch) throws SQLException {
      if (rowCount + batch.getRowCount() >= nextSegmentRowCount) {
        startSegment(batch);
      }
      rowCount += batch.getRowCount();
      isLarge = rowCount >= MIN_LARGE_ROW_COUNT;
      Optional<RowChecksum> loadedRows =
          usesCopy ? load.orElseThrow().tryAddRows(batch) : Optional.empty();
      if (loadedRows.isPresent()) {
        statements.setChange(getChange().addRows(loadedRows.get()));
      } else {
        CommitRows.this.applyBatch(batch);
      }
    }

    private void startSegment(RowBatch batch) throws SQLException {
      finishSegment();
      savepoint = session.setSavepoint();
      savedRowCount = rowCount;
      session.runAfterResults(() -> savedChange = getChange());
      if (load.isEmpty()) {
        load = BulkLoad.prepareLoad(statements, rowHash, batch);
      }
      long endRowCount = rowCount + batch.getRowCount();
      usesCopy =
          load.isPresent()
              && (sink.mode() != Mode.UPSERT || endRowCount >= MIN_LARGE_ROW_COUNT)
              && !load.get().startsWithStoredKeys(batch);
      nextSegmentRowCount = load.isEmpty() ? Long.MAX_VALUE : 2 * endRowCount;
    }

    void finishSegment() throws SQLException {
      if (load.isPresent()) {
        load.get().copy().finishStatement();
      }
      if (savepoint != null) {
        session.releaseSavepoint(savepoint);
        savepoint = null;
      }
    }
  }

  RowChecksum getChange() {
    return statements.getChange();
  }

  /** Follows a rollback to the savepoint at which {@code change} was current. */
  void resetChange(RowChecksum change) {
    statements.setChange(change);
  }

  boolean allowsRejectedRows() {
    return rejectedRowHandler.filter(RejectedRowHandler::allowsRejectedRows).isPresent();
  }

  /**
   * Returns whether the table has a user's trigger or rule, which may write any row of any table.
   */
  boolean mayWriteOtherRows() throws SQLException {
    return session.queryBoolean(
        TableName.WITH_RELATED_TABLES
            + """
                SELECT EXISTS (SELECT FROM pg_trigger WHERE tgrelid IN (TABLE related) AND NOT tgisinternal)
                  OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class IN (TABLE related) AND ev_type <> '1')
                """,
        sink.tableName());
  }

  RowStatements getStatements() {
    return statements;
  }

  List<TargetColumn> listWrittenColumns() {
    return statements.listWrittenColumns();
  }

  void readBatches(BatchAction action) throws SQLException {
    try (MemoryReservation memory = sink.context().createMemoryReservation();
        StagedContentReader contents = new StagedContentReader(sink.context(), pendingWrites)) {
      while (contents.hasNext()) {
        byte[] content = contents.next();
        ResultFile.Reader reader = new ResultFile.Reader(new ByteArrayInputStream(content));
        for (RowBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
          memory.resize(
              content.length
                  + TEXT_EXPANSION_FACTOR * (batch.getRetainedBytes() + session.getPipelineBytes())
                  + (long) VALUE_OVERHEAD_BYTES * batch.getRowCount() * batch.getColumnCount());
          action.applyBatch(batch);
        }
      }
    }
  }
}
