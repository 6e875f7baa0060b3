package dev.keelson.connectors.jdbc.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.jdbc.metadata.PostgresDatabase;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkDefinition;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.connectors.publish.FencingChecks;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies each commit in one transaction that holds an advisory lock on the table's name while it
 * checks the epoch and the commit marker and writes the rows.
 */
public final class PostgresCommitter implements SinkCommitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresCommitter.class);

  /** The first half of the advisory lock keys: "keel" in ASCII. */
  private static final int LOCK_CLASS = 0x6B65656C;

  private final PostgresSinkDefinition sink;
  private final FencingToken token;
  private final String sessionNamePrefix;
  private @Nullable Connection connection;

  @FunctionalInterface
  private interface TransactionBody {
    /** Returns whether to commit. */
    boolean execute(SqlSession session, TargetTable target) throws SQLException;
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
            advanceEpoch(new CommitTable(session, target));
          }
          return true;
        });
  }

  /** Applies the commit and rolls it back, which also checks the table's constraints. */
  @Override
  public void verifyCommit(SinkCommit commit) {
    runTransaction(
        (session, target) -> {
          applyCommit(session, target, commit, true);

          return false;
        });
  }

  @Override
  public void publishCommit(SinkCommit commit) {
    runTransaction(
        (session, target) -> {
          applyCommit(session, target, commit, false);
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
              advanceEpoch(commits);
              commits.deleteBatchMarker(jobId);
            }
            return true;
          });
    } catch (KeelsonException e) {
      // The database may be gone for good, and the leader sweeps a job several times.
      LOGGER.warn("Cannot delete the commit marker of job {}: {}", jobId, e.getMessage());
    }
  }

  /** Closing the connection also rolls back its transaction. */
  @Override
  public void close() {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException e) {
      LOGGER.warn("Cannot close the connection to {}", sink.database(), e);
    }
    connection = null;
  }

  private void applyCommit(
      SqlSession session, TargetTable target, SinkCommit commit, boolean isVerification)
      throws SQLException {
    boolean existed = target.exists();
    if (!existed) {
      target.createTable();
    }
    CommitTable commits = new CommitTable(session, target);
    advanceEpoch(commits);
    CommitMarker marker = readMarker(commits, target, commit);
    if (isVerification
        ? !marker.checkPending(commit, sink.getTableIdentity())
        : marker.isApplied(commit, sink.getTableIdentity())) {
      return;
    }
    // Only the first commit of a stream job creates or replaces the table.
    Mode mode = commit.sequenceNumber() <= 1 ? sink.mode() : Mode.APPEND;
    if (mode == Mode.CREATE && existed) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          sink.getTableIdentity() + " already exists; use CREATE OR REPLACE TABLE or INSERT INTO");
    }
    if (mode == Mode.REPLACE || mode == Mode.OVERWRITE) {
      target.deleteAllRows();
      commits.releaseStreamOwner();
    }
    target.applyRows(commit.pendingWrites());
    if (!commit.isStream()) {
      // Otherwise COMMIT would check deferred constraints, which a verification never reaches.
      session.executeUnbounded("SET CONSTRAINTS ALL IMMEDIATE");
    }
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

  private void advanceEpoch(CommitTable commits) throws SQLException {
    long tableEpoch = commits.readEpoch(token);
    FencingChecks.checkEpoch(token, tableEpoch, sink.getTableIdentity());
    if (tableEpoch < token.epoch()) {
      commits.writeEpoch(token);
    }
  }

  private void runTransaction(TransactionBody body) {
    try {
      if (connection == null) {
        connection = sink.database().openConnection();
      }
      SqlSession session = new SqlSession(connection);
      configureTransaction(session);
      TargetTable target = new TargetTable(session, sink);
      lockTable(session, target.getQualifiedName().hashCode());
      if (body.execute(session, target)) {
        session.connection().commit();
      } else {
        session.connection().rollback();
      }
    } catch (SQLException e) {
      close();
      throw PostgresDatabase.translateFailure("write " + sink.getTableIdentity(), e);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  private void configureTransaction(SqlSession session) throws SQLException {
    // Each statement must see what the previous holder of the lock has committed.
    session.execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
    // The driver sets the JVM's time zone, which would shift a TIMESTAMP in a timestamptz column.
    session.execute(
        """
        SELECT set_config('idle_in_transaction_session_timeout', '10s', true), set_config('lock_timeout', '10s', true),
               set_config('TimeZone', 'UTC', true),
          set_config('application_name', ?, true),
          set_config('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'on'), true)
        """,
        sessionNamePrefix + token.epoch());
  }

  /**
   * Ends the sessions of earlier leaders before waiting for the lock. The idle timeout alone would
   * delay a failover, and does not cover a leader that is paused in the middle of a statement.
   */
  private void lockTable(SqlSession session, int lockKey) throws SQLException {
    if (session.queryBoolean("SELECT pg_try_advisory_xact_lock(?, ?)", LOCK_CLASS, lockKey)) {
      return;
    }
    session.execute(
        """
        SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
        WHERE usename = current_user AND datname = current_database()
          AND CAST(substring(application_name FROM ?) AS bigint) < ?
        """,
        "^" + sessionNamePrefix + "([0-9]+)$",
        token.epoch());
    session.execute("SELECT pg_advisory_xact_lock(?, ?)", LOCK_CLASS, lockKey);
  }
}
