package dev.keelson.connectors.jdbc.publish;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.jdbc.checksum.PacedScan;
import dev.keelson.connectors.jdbc.metadata.ConnectionPool;
import dev.keelson.connectors.jdbc.metadata.PipelineAbortedException;
import dev.keelson.connectors.jdbc.metadata.PostgresDatabase;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkDefinition;
import dev.keelson.connectors.jdbc.metadata.ResultPredictions;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.jdbc.metadata.TableName;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.protocol.control.SinkMarker;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.GroupMember;
import dev.keelson.spi.publish.RejectedRowHandler;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the commits of a transaction group in one transaction, which holds an advisory lock on
 * each table's name while it checks the fencing token and the commit marker and writes the rows.
 */
public final class PostgresCommitter implements SinkCommitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresCommitter.class);

  /** A scan of this many rows takes about a second, by which it delays a resume or a failover. */
  private static final long MAX_INITIALLY_SCANNED_ROW_COUNT = 1_000_000;

  /** One change of a table can invalidate a prediction in each of a commit's two flushes. */
  private static final int MAX_PIPELINED_ATTEMPT_COUNT = 3;

  private final PostgresSinkDefinition sink;
  private final FencingToken token;
  private final PacedScan checksumScan;
  private boolean hasPublished;

  /** The committers that have been in one transaction share an instance. */
  private ResultPredictions predictions = new ResultPredictions();

  private ConnectionPool.@Nullable Lease lease;

  @FunctionalInterface
  private interface TransactionBody {
    /** Returns whether to commit. */
    boolean execute(SqlSession session, List<TargetTable> targets) throws SQLException;
  }

  public PostgresCommitter(PostgresSinkDefinition sink, FencingToken token) {
    this.sink = sink;
    this.token = token;
    checksumScan = new PacedScan(this::findOutsideChange);
  }

  @Override
  public void fenceTable() {
    runTransaction(
        List.of(sink),
        (session, targets) -> {
          new TableLocks(session, token).lockTables(targets, true);
          advanceToken(sink, targets.getFirst());
          return true;
        });
  }

  /**
   * Leaves the rows in place, because without the new ones their deletion may violate a constraint.
   */
  @Override
  public void verifySubmission(SinkCommit commit) {
    runTransaction(
        List.of(sink),
        (session, targets) -> {
          try {
            targets.getFirst().checkDurability(sink, commit);
            session.execute("SET LOCAL lock_timeout = '3s'");
            new TableLocks(session, token).lockTables(targets, false);
            for (TableCommit table :
                listPendingTables(createGroup(commit, Optional.empty()), targets, true)) {

              table.checkTable(true);
              table.writeMarker();
            }
          } catch (SQLException e) {
            // Another transaction uses the table for long. The job's first commit makes the same
            // checks.
            if (!"55P03".equals(e.getSQLState())) {
              throw e;
            }
          }
          return false;
        });
  }

  @Override
  public void addColumns(List<String> columnNames) {
    runTransaction(
        List.of(sink),
        (session, targets) -> {
          // While ALTER TABLE waits for a reader, it blocks all later statements on the table.
          session.execute("SET LOCAL lock_timeout = '1s'");
          new TableLocks(session, token).lockTables(targets, false);
          advanceToken(sink, targets.getFirst());
          new TableCreator(session, sink, targets.getFirst().getQualifiedName())
              .addColumns(columnNames);
          return true;
        });
  }

  @Override
  public void verifyCommit(SinkCommit commit) {
    verifyGroup(createGroup(commit, Optional.empty()));
  }

  /** Applies the commits and rolls them back, which also checks the tables' constraints. */
  @Override
  public void verifyGroup(List<GroupMember> members) {
    runTransaction(
        Lists.transform(members, PostgresCommitter::getSink),
        (session, targets) -> {
          new TableLocks(session, token).lockTables(targets, true);
          applyCommits(session, listPendingTables(members, targets, true), true);
          return false;
        });
  }

  @Override
  public void publishCommit(SinkCommit commit) {
    publishGroup(createGroup(commit, Optional.empty()));
  }

  @Override
  public void publishAcceptedRows(SinkCommit commit, RejectedRowHandler handler) {
    publishGroup(createGroup(commit, Optional.of(handler)));
  }

  /**
   * Pipelines a stream's commit in three round trips: the locks and checks, the rows and markers,
   * and the checksums with COMMIT. After a wrong prediction, as for an altered table, the
   * transaction is repeated. Errors and rejected rows are left to a transaction without a pipeline.
   */
  @Override
  public void publishGroup(List<GroupMember> members) {
    List<PostgresSinkDefinition> sinks = Lists.transform(members, PostgresCommitter::getSink);
    List<PostgresCommitter> committers = Lists.transform(members, PostgresCommitter::getCommitter);
    TransactionBody body = (session, targets) -> publishCommits(session, members, targets);
    // The first commit creates or replaces the table, so its results predict nothing.
    if (members.stream().anyMatch(member -> member.commit().sequenceNumber() <= 1)) {
      runTransaction(sinks, body);
    } else {
      boolean isPipelined = committers.stream().allMatch(committer -> committer.hasPublished);
      runTransaction(sinks, body, predictions, isPipelined ? MAX_PIPELINED_ATTEMPT_COUNT : 0);
    }
    for (PostgresCommitter committer : committers) {
      committer.hasPublished = true;
      committer.predictions = predictions;
    }
  }

  private boolean publishCommits(
      SqlSession session, List<GroupMember> members, List<TargetTable> targets)
      throws SQLException {
    new TableLocks(session, token).lockTables(targets, true);
    List<TableCommit> tables = listPendingTables(members, targets, false);
    if (tables.size() < members.size()) {
      // The marker is visible on a restarted primary even if no synchronous standby has it. COMMIT
      // waits for the standby, and so for all earlier commits, only if this transaction writes.
      new CommitTable(targets.getFirst()).writeToken(token);
    }
    applyCommits(session, tables, false);
    for (TableCommit table : tables) {
      table.writeChecksum();
    }
    session.flushPipeline();
    for (int index = 0; index < members.size(); index++) {
      if (members.get(index).commit().isStream()) {
        new CommitTable(targets.get(index)).refreshPredictions(token);
      }
    }
    members.forEach(member -> member.commit().writeTracker().beginWrite());
    return true;
  }

  /**
   * Returns up to how many rows the next commit verifies by a scan. A restore usually precedes the
   * first commit of a committer. In a larger table, the background scan finds it.
   */
  private long getMaxScannedRowCount() {
    if (checksumScan.hasWarning()) {
      return Long.MAX_VALUE;
    }
    return hasPublished ? -1 : MAX_INITIALLY_SCANNED_ROW_COUNT;
  }

  private static PostgresCommitter getCommitter(GroupMember member) {
    return (PostgresCommitter) member.committer();
  }

  @Override
  public List<String> pollWarnings() {
    return sink.options().allowsOutsideChanges()
        ? List.of()
        : checksumScan.pollWarning().stream().toList();
  }

  /** Scans the table on another connection, and describes how it differs from its checksum. */
  public Optional<String> findOutsideChange() {
    return sink.database()
        .runQuery(
            "verify " + sink.getTableIdentity(),
            session ->
                TableIntegrity.findOutsideChange(
                    new SqlSession(session.connection(), Optional.of(sink.database())), sink));
  }

  /**
   * The rows are in the job's directory, which the leader deletes. This fences the job's
   * publishers, and deletes expired markers.
   */
  @Override
  public void deleteStagedData(String jobId, Iterable<ByteString> decidedWrites) {
    try {
      if (!hasCompleteMarkerTable()) {
        return;
      }
      runTransaction(
          List.of(sink),
          (session, targets) -> {
            new TableLocks(session, token).lockTables(targets, false);
            advanceToken(sink, targets.getFirst());
            new CommitTable(targets.getFirst()).deleteExpiredEntries();
            return true;
          });
    } catch (KeelsonException e) {
      // The database may be gone for good, and the leader sweeps a job several times.
      LOGGER.warn("Cannot delete expired commit markers after job {}: {}", jobId, e.getMessage());
    }
  }

  @Override
  public void abortPendingWrites(boolean isCommitInDoubt) {
    if (isCommitInDoubt && hasCompleteMarkerTable()) {
      fenceTable();
    }
  }

  @Override
  public boolean probeCommit(SinkCommit commit) {
    if (!hasCompleteMarkerTable()) {
      throw new KeelsonException(
          ErrorCode.SERVICE_UNAVAILABLE,
          "The commit markers of %s are missing, or are being restored"
              .formatted(sink.getTableIdentity()));
    }
    AtomicBoolean isApplied = new AtomicBoolean();
    runTransaction(
        List.of(sink),
        (session, targets) -> {
          new TableLocks(session, token).lockTables(targets, true);
          advanceToken(sink, targets.getFirst());
          CommitTable commits = new CommitTable(targets.getFirst());
          // With this write, COMMIT waits until the synchronous standby has the marker too.
          commits.writeToken(token);
          isApplied.set(
              commits
                  .findEntry(
                      commit.isStream() ? CommitTable.Kind.STREAM : CommitTable.Kind.BATCH,
                      commit.ownerId())
                  .filter(marker -> marker.counter() >= commit.sequenceNumber())
                  .isPresent());
          return true;
        });
    return isApplied.get();
  }

  @Override
  public SinkMarker readStreamMarker(SinkCommit commit) {
    if (!hasCompleteMarkerTable()) {
      return CommitMarker.NONE.toSinkMarker();
    }
    return sink.database()
        .runQuery(
            "read the commit marker of " + sink.getTableIdentity(),
            session ->
                new CommitTable(
                        new TargetTable(session, TableName.resolveName(session, sink.tableName())))
                    .findEntry(CommitTable.Kind.STREAM, commit.ownerId())
                    .filter(entry -> entry.ownerId().equals(commit.ownerId()))
                    .map(CommitTable.Entry::toMarker)
                    .orElse(CommitMarker.NONE)
                    .toSinkMarker());
  }

  /** A table or a row that a sweep creates would make a running restore skip all markers. */
  private boolean hasCompleteMarkerTable() {
    return sink.database()
        .runQuery(
            "read the commit markers of " + sink.getTableIdentity(),
            session ->
                new CommitTable(
                        new TargetTable(session, TableName.resolveName(session, sink.tableName())))
                    .hasPrimaryKey());
  }

  @Override
  public void close() {
    if (lease != null) {
      lease.releaseConnection();
      lease = null;
    }
  }

  private List<GroupMember> createGroup(SinkCommit commit, Optional<RejectedRowHandler> handler) {
    return List.of(new GroupMember(this, commit, handler));
  }

  private static PostgresSinkDefinition getSink(GroupMember member) {
    return getCommitter(member).sink;
  }

  /** Throws if the table has seen a higher token, and otherwise makes it reject lower ones. */
  private void advanceToken(PostgresSinkDefinition definition, TargetTable target)
      throws SQLException {
    CommitTable commits = new CommitTable(target);
    commits.migrateEntries();
    if (commits.checkToken(token, definition.getTableIdentity())) {
      commits.writeToken(token);
    }
  }

  private List<TableCommit> listPendingTables(
      List<GroupMember> members, List<TargetTable> targets, boolean isVerification)
      throws SQLException {
    List<TableCommit> allTables = new ArrayList<>();
    List<TableCommit> tables = new ArrayList<>();
    for (int index = 0; index < members.size(); index++) {
      PostgresSinkDefinition definition = getSink(members.get(index));
      advanceToken(definition, targets.get(index));
      TableCommit table =
          new TableCommit(
              definition,
              targets.get(index),
              members.get(index),
              getCommitter(members.get(index)).getMaxScannedRowCount());
      allTables.add(table);
      if (table.isPending(isVerification)) {
        tables.add(table);
      }
    }
    // No row is written under a lock or a token that is only predicted.
    targets.getFirst().session().flushPipeline();
    if (!isVerification && tables.size() == members.size()) {
      // The transaction of any earlier COMMIT has ended, because this one holds the locks.
      members.forEach(member -> member.commit().writeTracker().reportAbsent());
    }
    for (TableCommit table : allTables) {
      table.checkMarkedRows(tables.contains(table));
    }
    return tables;
  }

  private static void applyCommits(
      SqlSession session, List<TableCommit> tables, boolean isVerification) throws SQLException {
    for (TableCommit table : tables) {
      table.checkReadSet();
      table.checkTable(isVerification);
    }
    // Only the state after the whole transaction has to satisfy a deferrable constraint.
    session.submit("SET CONSTRAINTS ALL DEFERRED");
    // A script writes a referenced table first, so its rows are deleted last.
    for (TableCommit table : tables.reversed()) {
      table.deleteReplacedRows();
    }
    TransactionRows.applyRows(session, tables.stream().map(TableCommit::getRows).toList());
    for (TableCommit table : tables) {
      table.writeMarker();
    }
  }

  private void runTransaction(List<PostgresSinkDefinition> sinks, TransactionBody body) {
    runTransaction(sinks, body, new ResultPredictions(), 0);
  }

  private void runTransaction(
      List<PostgresSinkDefinition> sinks,
      TransactionBody body,
      ResultPredictions results,
      int maxPipelinedAttemptCount) {
    boolean hasEnded = false;
    try {
      if (lease == null) {
        lease = sink.database().acquireConnection();
      }
      Connection connection = lease.getConnection();
      int remainingCount = maxPipelinedAttemptCount;
      while (!hasEnded) {
        SqlSession session = new SqlSession(connection, Optional.of(sink.database()), results);
        if (remainingCount > 0) {
          session.startPipeline();
        }
        try {
          executeTransaction(session, sinks, body);
          hasEnded = true;
        } catch (RuntimeException e) {
          if (!(e instanceof PipelineAbortedException) && !session.hasUnverifiedResults()) {
            throw e;
          }
          LOGGER.debug("Repeating a commit to {}: {}", sink.getTableIdentity(), e.toString());
          connection.rollback();
          remainingCount =
              e instanceof PipelineAbortedException abort && abort.isWrongPrediction()
                  ? remainingCount - 1
                  : 0;
        }
      }
    } catch (SQLException e) {
      throw PostgresDatabase.translateFailure(
          "write "
              + String.join(
                  " and ", Lists.transform(sinks, PostgresSinkDefinition::getTableIdentity)),
          e);
    } finally {
      if (!hasEnded && lease != null) {
        lease.close();
        lease = null;
      }
    }
  }

  private void executeTransaction(
      SqlSession session, List<PostgresSinkDefinition> sinks, TransactionBody body)
      throws SQLException {
    configureTransaction(session);
    if (body.execute(session, resolveTargets(session, sinks))) {
      session.commitTransaction();
    } else {
      session.connection().rollback();
    }
  }

  /** Also creates the tables of their markers, in transactions of their own. */
  private List<TargetTable> resolveTargets(SqlSession session, List<PostgresSinkDefinition> sinks)
      throws SQLException {
    List<TargetTable> targets = new ArrayList<>();
    for (PostgresSinkDefinition member : sinks) {
      TargetTable target =
          new TargetTable(session, TableName.resolveName(session, member.tableName()));
      if (new CommitTable(target).createIfAbsent()) {
        session.commitTransaction();
        configureTransaction(session);
      }
      targets.add(target);
    }
    return targets;
  }

  private void configureTransaction(SqlSession session) throws SQLException {
    // Each statement must see what the previous holder of the lock has committed.
    session.beginTransaction("ISOLATION LEVEL READ COMMITTED");
    // After a change of a column's type, the cached plans of PL/pgSQL triggers fail.
    session.submit("DISCARD PLANS");
    // A decided commit that exceeds a time limit of the role would be retried forever.
    session.submit(
        """
        SELECT set_config('application_name', ?, true), set_config('statement_timeout', '0', true),
          CASE WHEN current_setting('transaction_timeout', true) <> '0' THEN set_config('transaction_timeout', '0', true) END,
          CASE WHEN current_setting('synchronous_commit') IN ('off', 'local') THEN set_config('synchronous_commit', 'on', true) END
        """,
        new TableLocks(session, token).getSessionName());
  }
}
