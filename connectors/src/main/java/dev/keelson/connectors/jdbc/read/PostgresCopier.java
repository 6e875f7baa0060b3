package dev.keelson.connectors.jdbc.read;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.jdbc.metadata.PostgresDatabase;
import dev.keelson.connectors.jdbc.metadata.SourceTable;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.jdbc.metadata.TableName;
import dev.keelson.spi.read.TableCopier;
import java.io.ByteArrayOutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.copy.CopyOut;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the rows of one PostgreSQL snapshot to CSV files, and holds one file in memory. */
public final class PostgresCopier implements TableCopier {
  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresCopier.class);
  private static final int MIN_FILE_BYTES = 256 << 10;
  private static final int MAX_FILE_BYTES = 4_000_000;

  /** The buffer doubles as it grows, and is copied when it is written. */
  private static final int BUFFER_COPY_COUNT = 3;

  /**
   * LOCK TABLE refuses materialized views and foreign tables, and needs a table-level privilege.
   */
  private static final Set<String> UNLOCKABLE_STATES = Set.of("42809", "42501");

  private static final Set<String> UNKNOWN_SNAPSHOT_STATES = Set.of("22023", "42704");
  private static final String EXTEND_IDLE_TIMEOUT =
      "SET LOCAL idle_in_transaction_session_timeout = '10min'";

  private final PostgresDatabase database;
  private final String tableName;
  private final List<Field> columns;
  private final List<String> trackedTableNames;
  private final CopyDirectory directory;
  private final Optional<MeasuredScales> scales;
  private volatile @Nullable Connection connection;
  private volatile boolean isCancelled;

  /** {@code scales} is present if the types of {@code columns} are inferred. */
  public PostgresCopier(
      PostgresDatabase database,
      String tableName,
      List<Field> columns,
      List<String> trackedTableNames,
      CopyDirectory directory,
      Optional<MeasuredScales> scales) {
    this.database = database;
    this.tableName = tableName;
    this.columns = columns;
    this.trackedTableNames = trackedTableNames;
    this.directory = directory;
    this.scales = scales;
  }

  /** Identifies a database on one running server, because a standby has snapshots of its own. */
  public static String readSnapshotGroup(SqlSession session) throws SQLException {
    return session.queryText("SELECT concat(current_database(), ' ', pg_postmaster_start_time())");
  }

  @Override
  public void openSnapshot() {
    try {
      SqlSession session = openSession();
      session.beginTransaction("READ ONLY");
      String qualifiedName = TableName.resolveName(session, tableName).getQualifiedName();
      session.connection().commit();
      session.beginTransaction("ISOLATION LEVEL REPEATABLE READ, READ ONLY");
      lockTable(session, qualifiedName);
      // The transaction's first query takes its snapshot.
      session.execute("SELECT 1");
    } catch (SQLException e) {
      throw translateFailure(e);
    }
  }

  @Override
  public String exportSnapshot() {
    SqlSession session = new SqlSession(requireNonNull(connection));
    try {
      session.execute(EXTEND_IDLE_TIMEOUT);
      return session.queryText("SELECT pg_export_snapshot()");
    } catch (SQLException e) {
      throw translateFailure(e);
    }
  }

  @Override
  public void importSnapshot(String snapshotName) {
    try {
      SqlSession session = openSession();
      session.beginTransaction("ISOLATION LEVEL REPEATABLE READ, READ ONLY");
      // No lock is taken here: the exporter holds its own while it waits, which could deadlock.
      session.execute(
          "SET TRANSACTION SNAPSHOT '%s'"
              .formatted(
                  session.connection().unwrap(PGConnection.class).escapeLiteral(snapshotName)));
    } catch (SQLException e) {
      if (UNKNOWN_SNAPSHOT_STATES.contains(String.valueOf(e.getSQLState()))) {
        throw new KeelsonException(
            ErrorCode.INPUT_CHANGED,
            "Cannot read %s at the snapshot of the job's other tables: %s; expected a 'url' that leads to one server"
                .formatted(database.describeTable(tableName), e.getMessage()),
            e);
      }
      throw translateFailure(e);
    }
  }

  private SqlSession openSession() throws SQLException {
    SqlSession session = new SqlSession(database.openConnection());
    connection = session.connection();
    checkCancellation();
    return session;
  }

  /**
   * Throws if a table that this transaction has read has other files than its snapshot knows. That
   * covers the tables that {@link #lockTable} has not locked, such as those that a function reads.
   */
  private void checkForRewrites(SqlSession session) throws SQLException {
    List<List<String>> rewrittenTables =
        session.execute(
            """
            SELECT CAST(CAST(relation AS regclass) AS text) FROM pg_locks LEFT JOIN pg_class c ON c.oid = relation
            WHERE pid = pg_backend_pid() AND locktype = 'relation'
              AND CASE WHEN c.oid IS NULL THEN pg_get_indexdef(relation) IS NULL
                  ELSE relkind IN ('r', 'm') AND relfilenode NOT IN (0, pg_relation_filenode(relation)) END
            """);
    if (!rewrittenTables.isEmpty()) {
      throw new KeelsonException(
          ErrorCode.INPUT_CHANGED,
          "Cannot read %s: another client has truncated or rewritten %s during the read"
              .formatted(database.describeTable(tableName), rewrittenTables.getFirst().getFirst()));
    }
  }

  /** A table that TRUNCATE or ALTER TABLE rewrites after the snapshot would appear empty in it. */
  private static void lockTable(SqlSession session, String qualifiedName) throws SQLException {
    session.tryExecute(
        "LOCK TABLE %s IN ACCESS SHARE MODE".formatted(qualifiedName), UNLOCKABLE_STATES);
  }

  @Override
  public void copyRows(MemoryReservation memory) {
    SqlSession session = new SqlSession(requireNonNull(connection), Optional.of(database));
    try {
      // The time of a scan grows with the table, so a role's limit would refuse every large one.
      session.execute("SET LOCAL statement_timeout = 0");
      SourceTable table = SourceTable.readCatalog(session, database, tableName);
      checkValues(session, table);
      String query = table.createTextQuery(columns);

      // The server is idle once it has sent the last row, while a write to storage may be slow.
      session.execute(EXTEND_IDLE_TIMEOUT);
      CopyManager copyManager = session.connection().unwrap(PGConnection.class).getCopyAPI();
      session.runUnbounded(
          _ -> {
            CopyOut rows =
                copyManager.copyOut("COPY (%s) TO STDOUT (FORMAT csv, HEADER)".formatted(query));
            writeFiles(rows, memory);
            return rows;
          });
      for (String name : trackedTableNames) {
        directory.locateFingerprint(name).recordRows(session, name);
      }
      checkForRewrites(session);
      session.connection().commit();
    } catch (SQLException e) {
      throw translateFailure(e);
    }
  }

  private void checkValues(SqlSession session, SourceTable table) throws SQLException {
    try {
      table.checkValues(session, columns);
    } catch (KeelsonException e) {
      if (scales.isPresent() && scales.get().measureScales(session, table, columns)) {
        throw new KeelsonException(
            ErrorCode.INPUT_CHANGED,
            "A numeric column needs another scale than the inferred one: " + e.getMessage(),
            e);
      }
      throw e;
    }
  }

  private void writeFiles(CopyOut rows, MemoryReservation memory) throws SQLException {
    byte[] header = rows.readFromCopy();
    int fileCount = 0;
    byte[] row = rows.readFromCopy();
    while (row != null) {
      checkCancellation();
      // Most tables are small, so the first file reserves little.
      int fileBytes =
          fileCount > 0 && memory.tryResize((long) BUFFER_COPY_COUNT * MAX_FILE_BYTES)
              ? MAX_FILE_BYTES
              : MIN_FILE_BYTES;
      memory.resize((long) BUFFER_COPY_COUNT * Math.max(fileBytes, row.length));
      ByteArrayOutputStream content = new ByteArrayOutputStream();
      content.writeBytes(header);
      do {
        content.writeBytes(row);
        row = rows.readFromCopy();
      } while (row != null && content.size() + row.length <= fileBytes);
      directory.writeFile(fileCount++, content.toByteArray());
    }
    directory.writeFileCount(fileCount);
  }

  @Override
  public void cancel() {
    isCancelled = true;
    Connection current = connection;
    try {
      if (current != null && !current.isClosed()) {
        current.unwrap(PGConnection.class).cancelQuery();
        current.abort(Runnable::run);
      }
    } catch (SQLException e) {
      LOGGER.debug("Cannot cancel the query on {}", database, e);
    }
  }

  @Override
  public void close() {
    Connection current = connection;
    try {
      if (current != null) {
        current.close();
      }
    } catch (SQLException e) {
      LOGGER.warn("Cannot close the connection to {}", database, e);
    }
  }

  private void checkCancellation() {
    if (isCancelled) {
      throw new KeelsonException(
          ErrorCode.CANCELLED,
          "The read of %s is cancelled".formatted(database.describeTable(tableName)));
    }
  }

  private KeelsonException translateFailure(SQLException failure) {
    return PostgresDatabase.translateFailure("read " + database.describeTable(tableName), failure);
  }
}
