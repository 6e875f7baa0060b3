package dev.keelson.connectors.jdbc.publish;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.jdbc.checksum.TableState;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkDefinition;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.jdbc.publish.CommitTable.Entry;
import dev.keelson.connectors.jdbc.publish.CommitTable.Kind;
import dev.keelson.connectors.jdbc.read.TableFingerprint;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.connectors.publish.FencingChecks;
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
  private final CommitTable commits;
  private final TableIntegrity integrity;
  // Whether this batch job rewrites rows that it has read, and on which a stream job could
  // continue.
  private boolean isAcceptedRewrite;
  private Optional<Entry> uncheckedEntry = Optional.empty();

  /** Creates a missing table. */
  TableCommit(
      PostgresSinkDefinition sink, TargetTable target, GroupMember member, long maxScannedRowCount)
      throws SQLException {
    this.sink = sink;
    this.target = target;
    session = target.session();
    commit = member.commit();
    // Only the first commit of a stream job creates or replaces the table.
    mode = commit.sequenceNumber() <= 1 ? sink.mode() : Mode.APPEND;
    isNewTable = !target.exists();
    if (isNewTable) {
      new TableCreator(session, sink, target.getQualifiedName()).createTable();
    }
    target.lockDefinition();
    statements = new RowStatements(session, sink, target.getQualifiedName());
    commits = new CommitTable(target);
    Optional<TableState> state = TableIntegrity.findState(commits);
    boolean hasChecksum =
        commit.isStream() ? !sink.options().allowsOutsideChanges() : state.isPresent();
    Optional<RowHash> rowHash =
        commit.isStream() || hasChecksum
            ? RowHash.createHash(target, statements.listWrittenColumns())
                .map(hash -> state.map(hash::adoptTypes).orElse(hash))
            : Optional.empty();
    rows = new CommitRows(sink, statements, member, rowHash.filter(_ -> hasChecksum));
    integrity = new TableIntegrity(target, rowHash, commit.isStream() ? maxScannedRowCount : -1);
  }

  CommitRows getRows() {
    return rows;
  }

  /**
   * Returns whether the table lacks the commit, and throws unless it then holds the predecessor.
   */
  boolean isPending(boolean isVerification) throws SQLException {
    CommitMarker marker =
        commit.isStream()
            ? readStreamMarker()
            : commits
                .findEntry(Kind.BATCH, commit.ownerId())
                .map(Entry::toMarker)
                .orElse(CommitMarker.NONE);
    return isVerification
        ? marker.checkPending(commit, sink.getTableIdentity())
        : !marker.isApplied(commit, sink.getTableIdentity());
  }

  private CommitMarker readStreamMarker() throws SQLException {
    StreamMarker.LastCommit last = new StreamMarker(target).readMarker(sink, commit, integrity);
    uncheckedEntry = last.uncheckedEntry();
    return last.marker();
  }

  /**
   * Follows {@link #isPending}, and throws if the rows do not match a stream job's marker. Only for
   * a pending commit can it wait for another client's lock.
   */
  void checkMarkedRows(boolean isPending) throws SQLException {
    if (uncheckedEntry.isPresent()) {
      if (isPending) {
        target.lockAnyRow(!sink.keyIndexes().isEmpty());
      }
      new StreamMarker(target).checkRows(sink, uncheckedEntry.get(), integrity);
    }
  }

  /** Makes the checks that precede the first change of any table of the transaction. */
  void checkTable(boolean isVerification) throws SQLException {
    if (isVerification && commit.loadId().isPresent()) {
      FencingChecks.checkLoadKey(
          commits.findEntry(Kind.LOAD, commit.loadId().get()).isPresent(), sink.getTableIdentity());
    }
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
    if (isVerification && !commit.isStream()) {
      statements.checkOmittedColumns();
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
    if (!replacesRows()) {
      return;
    }
    // A job that computes the new rows from the old ones acts like a DELETE or an UPDATE.
    if (sink.readSet().getScansList().stream().allMatch(ReadSet.Scan::getIsAssumed)) {
      new SideEffectChecks(session, sink, target.getQualifiedName()).deleteAllRows();
      new StreamMarker(target).releaseOwners();
    } else {
      Optional<Entry> marker = commits.findEntry(Kind.STREAM, "");
      isAcceptedRewrite = marker.isEmpty() || integrity.findConflict(marker.get()).isEmpty();
      new SideEffectChecks(session, sink, target.getQualifiedName()).deleteAllRows();
    }
  }

  void writeMarker() throws SQLException {
    // The subtransaction gives the marker a later transaction id than any of the commit's rows.
    session.setSavepoint();
    if (commit.isStream()) {
      new StreamMarker(target).writeMarker(commit);
    } else {
      commits.writeBatchMarker(commit);
    }
  }

  /** Follows {@link #writeMarker}. A verification omits it, because it may scan the table. */
  void writeChecksum() throws SQLException {
    if (commit.isStream()) {
      if (!sink.options().allowsOutsideChanges()) {
        writeState(Kind.STREAM);
      }
      return;
    }
    // With other columns, a batch job's change counts as that of another client.
    Optional<TableState> state = TableIntegrity.findState(commits).filter(integrity::isComparable);
    if (!replacesRows() && state.isPresent()) {
      integrity.addChange(state.get(), rows.getChange());
    } else if (isAcceptedRewrite && target.hasRows()) {
      new StreamMarker(target).acceptOverlappingRows();
      if (commits.findEntry(Kind.STREAM, "").isPresent()) {
        TableIntegrity.acceptRows(commits);
      }
      if (state.isPresent()) {
        writeState(Kind.BATCH);
      }
    }
  }

  private void writeState(Kind markerKind) throws SQLException {
    integrity.writeState(rows::getChange, markerKind, commit.ownerId());
  }
}
