package dev.keelson.connectors.jdbc.publish;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkDefinition;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.jdbc.read.TableFingerprint;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.protocol.plan.ReadSet;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.SinkModes;
import dev.keelson.spi.publish.GroupMember;
import dev.keelson.spi.publish.SinkCommit;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Set;

/** The steps of one table's commit, within a transaction that holds the table's advisory lock. */
final class TableCommit {
  private final SqlSession session;
  private final PostgresSinkDefinition sink;
  private final TargetTable target;
  private final SinkCommit commit;
  private final boolean isNewTable;
  private final RowStatements statements;
  private final CommitRows rows;
  private final Mode mode;
  private final RowSampler sampler;
  private final Optional<DeletionDetector> deletions;
  private final Optional<AppendHistory> history;

  /** Creates a missing table. */
  TableCommit(PostgresSinkDefinition sink, TargetTable target, GroupMember member)
      throws SQLException {
    this.sink = sink;
    this.target = target;
    session = target.session();
    commit = member.commit();
    // Only the first commit of a stream job creates or replaces the table.
    mode = commit.sequenceNumber() <= 1 ? sink.mode() : Mode.APPEND;
    isNewTable = !target.exists();
    if (isNewTable) {
      target.createTable(sink);
    }
    target.lockDefinition();
    statements = new RowStatements(session, sink, target.getQualifiedName());
    rows = new CommitRows(sink, statements, member);
    sampler = new RowSampler(target, statements);
    history =
        commit.isStream() && sink.mode() != Mode.UPSERT && target.showsInsertedRowsUnchanged()
            ? Optional.of(new AppendHistory(target, sampler))
            : Optional.empty();
    deletions =
        commit.isStream() && sink.mode() == Mode.UPSERT
            ? Optional.of(new DeletionDetector(target, statements))
            : Optional.empty();
  }

  CommitRows getRows() {
    return rows;
  }

  void beginPublication(boolean expectsOtherWriters) throws SQLException {
    if (deletions.isPresent()) {
      deletions.get().beginCommit(rows, expectsOtherWriters);
    }
  }

  /** Returns whether the transaction may commit; see {@link DeletionDetector#endCommit}. */
  boolean endPublication() throws SQLException {
    return deletions.isEmpty() || deletions.get().endCommit();
  }

  /**
   * Returns whether the table lacks the commit, and throws unless it then holds the predecessor.
   */
  boolean isPending(boolean isVerification) throws SQLException {
    CommitMarker marker =
        commit.isStream()
            ? new StreamMarker(target).readMarker(sink, commit, sampler, deletions, history)
            : new CommitTable(target)
                .findEntry(CommitTable.Kind.BATCH, commit.ownerId())
                .map(CommitTable.Entry::toMarker)
                .orElse(CommitMarker.NONE);
    return isVerification
        ? marker.checkPending(commit, sink.getTableIdentity())
        : !marker.isApplied(commit, sink.getTableIdentity());
  }

  /** Makes the checks that precede the first change of any table of the transaction. */
  void checkTable(boolean isVerification) throws SQLException {
    if (mode == Mode.CREATE && !isNewTable) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          sink.getTableIdentity() + " already exists; use CREATE OR REPLACE TABLE or INSERT INTO");
    }
    if (isVerification && mode == Mode.OVERWRITE && target.isPartitioned()) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          sink.getTableIdentity()
              + " is partitioned, and INSERT OVERWRITE would also delete the partitions that the query does not write; set 'table-name' to one partition, or use CREATE OR REPLACE TABLE to replace all rows");
    }
    if (sink.hasQueryColumnNames() && commit.sequenceNumber() <= 1) {
      target.checkColumnOrder(sink);
    }
    statements.checkTable(commit.isStream());
    if (isVerification && commit.sequenceNumber() <= 1) {
      statements.checkDefaults();
    }
    if (replacesRows()) {
      new SideEffectChecks(session, sink, target.getQualifiedName()).checkReplacement();
    }
  }

  /** Throws if the table has changed since the job read it. */
  void checkReadSet() throws SQLException {
    for (String uri :
        Set.copyOf(
            Lists.transform(sink.readSet().getScansList(), ReadSet.Scan::getFingerprintUri))) {
      new TableFingerprint(sink.context().objectStore(), uri)
          .checkRows(session, target.getQualifiedName(), sink.getTableIdentity());
    }
  }

  private boolean replacesRows() {
    return SinkModes.replacesRows(mode);
  }

  void deleteReplacedRows() throws SQLException {
    if (replacesRows()) {
      new SideEffectChecks(session, sink, target.getQualifiedName()).deleteAllRows();
      // A job that computes the new rows from the old ones acts like a DELETE or an UPDATE.
      if (sink.readSet().getScansList().stream().allMatch(ReadSet.Scan::getIsAssumed)) {
        new StreamMarker(target).releaseOwners();
      } else {
        new StreamMarker(target).deleteAppendSamples();
      }
    }
    if (history.isPresent()) {
      history.get().beginCommit();
    }
  }

  void writeMarker() throws SQLException {
    if (commit.isStream()) {
      new StreamMarker(target).writeMarker(commit, sampler, rows.getAppliedRows().sample());
      if (history.isPresent()) {
        history.get().writeState(rows.getAppliedRows().rowCount());
      }
    } else {
      new CommitTable(target).writeBatchMarker(commit);
    }
  }
}
