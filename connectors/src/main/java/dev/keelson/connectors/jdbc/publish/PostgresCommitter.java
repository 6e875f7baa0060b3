package dev.keelson.connectors.jdbc.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.jdbc.metadata.ConnectionPool;
import dev.keelson.connectors.jdbc.metadata.PostgresDatabase;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkDefinition;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.jdbc.read.TableFingerprint;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.connectors.publish.FencingChecks;
import dev.keelson.connectors.publish.RejectedRows;
import dev.keelson.protocol.plan.ReadSet;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.RejectedRowHandler;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLWarning;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies each commit in one transaction that holds an advisory lock on the table's name while it
 * checks the fencing token and the commit marker and writes the rows.
 */
public final class PostgresCommitter implements SinkCommitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresCommitter.class);

  /** The first half of the advisory lock keys: "keel" in ASCII. */
  private static final int LOCK_CLASS = 0x6B65656C;

  private final PostgresSinkDefinition sink;
  private final FencingToken token;
  private final String sessionNamePrefix;
  private ConnectionPool.@Nullable Lease lease;

  @FunctionalInterface
  private interface TransactionBody {
    /** Returns whether to commit. */
    boolean execute(SqlSession session, TargetTable target) throws SQLException;
  }

  @FunctionalInterface
  private interface RowAction {
    void applyRows(CommitRows rows) throws SQLException;
  }

  public PostgresCommitter(PostgresSinkDefinition sink, FencingToken token) {
    this.sink = sink;
    this.token = token;
    // PostgreSQL truncates an application name to 63 bytes.
    sessionNamePrefix =
        "keelson %s ".formatted(UUID.nameUUIDFromBytes(token.clusterId().getBytes(UTF_8)));
  }

  @Override
  public void fenceTable() {
    runTransaction(
        (session, target) -> {
          if (target.exists()) {
            new CommitTable(session, target).advanceToken(token, sink.getTableIdentity());
          }
          return true;
        });
  }

  /** Applies the commit and rolls it back, which also checks the table's constraints. */
  @Override
  public void verifyCommit(SinkCommit commit) {
    runTransaction(
        (session, target) -> {
          applyCommit(session, target, commit, true, CommitRows::applyAllRows);
          return false;
        });
  }

  @Override
  public void publishCommit(SinkCommit commit) {
    publishRows(commit, CommitRows::applyAllRows);
  }

  @Override
  public void publishAcceptedRows(SinkCommit commit, RejectedRowHandler handler) {
    publishRows(
        commit,
        rows -> {
          try (RejectedRows rejectedRows =
              new RejectedRows(sink.context().createMemoryReservation())) {
            rows.applyAcceptedRows(rejectedRows);
            handler.recordRejectedRows(rejectedRows.getRows());
          }
        });
  }

  private void publishRows(SinkCommit commit, RowAction action) {
    runTransaction(
        (session, target) -> {
          applyCommit(session, target, commit, false, action);
          return true;
        });
  }

  /**
   * The rows are in the job's directory, which the leader deletes. This deletes the marker of a
   * batch job: no leader publishes an ended job, except an earlier one, which the epoch rejects.
   */
  @Override
  public void deleteStagedData(String jobId, Iterable<ByteString> decidedWrites) {
    try {
      runTransaction(
          (session, target) -> {
            if (target.exists() && session.tableExists(CommitTable.getQualifiedName(target))) {
              CommitTable commits = new CommitTable(session, target);
              commits.advanceToken(token, sink.getTableIdentity());
              commits.deleteBatchMarker(jobId);
            }
            return true;
          });
    } catch (KeelsonException e) {
      // The database may be gone for good, and the leader sweeps a job several times.
      LOGGER.warn("Cannot delete the commit marker of job {}: {}", jobId, e.getMessage());
    }
  }

  @Override
  public void close() {
    if (lease != null) {
      lease.releaseConnection();
      lease = null;
    }
  }

  private void applyCommit(
      SqlSession session,
      TargetTable target,
      SinkCommit commit,
      boolean isVerification,
      RowAction action)
      throws SQLException {
    boolean existed = target.exists();
    if (!existed) {
      target.createTable();
    }
    CommitTable commits = new CommitTable(session, target);
    commits.advanceToken(token, sink.getTableIdentity());
    CommitMarker marker = readMarker(commits, target, commit);
    if (isVerification
        ? !marker.checkPending(commit, sink.getTableIdentity())
        : marker.isApplied(commit, sink.getTableIdentity())) {
      // The marker is visible on a restarted primary even if no synchronous standby has it. COMMIT
      // waits for the standby, and so for all earlier commits, only if this transaction writes.
      commits.writeToken(token);
      return;
    }
    // Only the first commit of a stream job creates or replaces the table.
    Mode mode = commit.sequenceNumber() <= 1 ? sink.mode() : Mode.APPEND;
    if (mode == Mode.CREATE && existed) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          sink.getTableIdentity() + " already exists; use CREATE OR REPLACE TABLE or INSERT INTO");
    }
    for (String uri :
        Set.copyOf(
            Lists.transform(sink.readSet().getScansList(), ReadSet.Scan::getFingerprintUri))) {
      new TableFingerprint(sink.context().objectStore(), uri)
          .checkRows(session, target.getQualifiedName(), sink.getTableIdentity());
    }
    RowStatements statements = new RowStatements(session, sink, target.getQualifiedName());
    statements.checkTable(commit.isStream());
    // Only the state after the whole commit has to satisfy a deferrable constraint.
    session.execute("SET CONSTRAINTS ALL DEFERRED");
    if (mode == Mode.REPLACE || mode == Mode.OVERWRITE) {
      new SideEffectChecks(session, sink, target.getQualifiedName()).deleteAllRows();
      commits.releaseStreamOwner();
    }
    action.applyRows(new CommitRows(session, sink, statements, commit.pendingWrites()));
    commits.writeMarker(commit);
  }

  /** Treats a table that somebody has emptied as no longer holding a stream job's results. */
  private CommitMarker readMarker(CommitTable commits, TargetTable target, SinkCommit commit)
      throws SQLException {
    CommitTable.Entry entry = commits.findEntry(commit).orElse(null);
    if (entry == null) {
      return CommitMarker.NONE;
    }
    // A consumer may delete appended rows, but totals that lack their earlier keys are wrong.
    boolean dependsOnRows = sink.mode() == Mode.UPSERT || !entry.ownerId().equals(commit.ownerId());
    if (commit.isStream() && dependsOnRows && entry.hadRows() && !target.hasRows()) {
      commits.releaseStreamOwner();
      return CommitMarker.NONE;
    }
    FencingChecks.checkStreamOwner(commit, List.of(entry.ownerId()), sink.getTableIdentity());
    return entry.marker();
  }

  private void runTransaction(TransactionBody body) {
    boolean hasEnded = false;
    try {
      if (lease == null) {
        lease = sink.database().acquireConnection();
      }
      SqlSession session = new SqlSession(lease.getConnection());
      configureTransaction(session);
      TargetTable target = new TargetTable(session, sink);
      lockTable(session, target.getQualifiedName().hashCode());
      if (body.execute(session, target)) {
        commitTransaction(session.connection());
      } else {
        session.connection().rollback();
      }
      hasEnded = true;
    } catch (SQLException e) {
      throw PostgresDatabase.translateFailure("write " + sink.getTableIdentity(), e);
    } finally {
      if (!hasEnded && lease != null) {
        lease.close();
        lease = null;
      }
    }
  }

  /**
   * PostgreSQL reports a cancelled wait for the synchronous standby as a success with a warning.
   */
  private static void commitTransaction(Connection connection) throws SQLException {
    connection.clearWarnings();
    connection.commit();
    for (SQLWarning warning = connection.getWarnings();
        warning != null;
        warning = warning.getNextWarning()) {
      if (warning instanceof PSQLWarning serverWarning
          && "SyncRepWaitForLSN".equals(serverWarning.getServerErrorMessage().getRoutine())) {
        throw warning;
      }
    }
  }

  private void configureTransaction(SqlSession session) throws SQLException {
    // Each statement must see what the previous holder of the lock has committed.
    session.beginTransaction("ISOLATION LEVEL READ COMMITTED");
    // A decided commit that exceeds a time limit of the role would be retried forever.
    session.execute(
        """
        SELECT set_config('application_name', ?, true), set_config('statement_timeout', '0', true),
          CASE WHEN current_setting('transaction_timeout', true) <> '0' THEN set_config('transaction_timeout', '0', true) END,
          CASE WHEN current_setting('synchronous_commit') IN ('off', 'local') THEN set_config('synchronous_commit', 'on', true) END
        """,
        sessionNamePrefix + token.epoch() + "." + token.attempt());
  }

  /**
   * Ends the sessions with lower tokens that hold or await the lock, and then waits for it. The
   * idle timeout alone would delay a failover, and does not cover a publisher that is paused in the
   * middle of a statement.
   */
  private void lockTable(SqlSession session, int lockKey) throws SQLException {
    if (session.queryBoolean("SELECT pg_try_advisory_xact_lock(?, ?)", LOCK_CLASS, lockKey)) {
      return;
    }
    session.execute(
        """
        SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity JOIN pg_locks USING (pid)
        WHERE usename = current_user AND datname = current_database()
          AND locktype = 'advisory' AND classid = CAST(? AS oid) AND objid = CAST(? AS oid)
          AND CAST(string_to_array(substring(application_name FROM ?), '.') AS bigint[]) < ARRAY[?, ?]
        """,
        LOCK_CLASS,
        lockKey,
        "^" + sessionNamePrefix + "([0-9.]+)$",
        token.epoch(),
        token.attempt());
    session.execute("SELECT pg_advisory_xact_lock(?, ?)", LOCK_CLASS, lockKey);
  }
}
