package dev.keelson.connectors.jdbc.metadata;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Runs parameterized statements on one connection.
 *
 * @param database lets a {@link SessionWatchdog} open a second connection
 */
public record SqlSession(Connection connection, Optional<PostgresDatabase> database) {
  private static final Duration UNBOUNDED_STATEMENT_TIMEOUT = Duration.ofHours(1);

  public SqlSession(Connection connection) {
    this(connection, Optional.empty());
  }

  public static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Returns the text of the result's rows, which have no NULL; nothing if there is no result. */
  public List<List<String>> execute(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bindParameters(statement, parameters);
      List<List<String>> rows = new ArrayList<>();
      if (statement.execute()) {
        try (ResultSet result = statement.getResultSet()) {
          while (result.next()) {
            List<String> row = new ArrayList<>();
            for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
              row.add(result.getString(index));
            }
            rows.add(row);
          }
        }
      }
      return rows;
    }
  }

  /**
   * Returns nothing, and leaves the transaction usable, if {@code sql} fails with one of {@code
   * expectedStates}.
   */
  public Optional<List<List<String>>> tryExecute(String sql, Set<String> expectedStates)
      throws SQLException {
    Savepoint savepoint = connection.setSavepoint();
    Optional<List<List<String>>> rows = Optional.empty();
    try {
      rows = Optional.of(execute(sql));
    } catch (SQLException e) {
      if (!expectedStates.contains(String.valueOf(e.getSQLState()))) {
        throw e;
      }
      connection.rollback(savepoint);
    }
    connection.releaseSavepoint(savepoint);
    return rows;
  }

  /** Returns the number of rows that the statement changed. */
  public long executeUpdate(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bindParameters(statement, parameters);
      return statement.executeLargeUpdate();
    }
  }

  private static void bindParameters(PreparedStatement statement, Object[] parameters)
      throws SQLException {
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
  }

  /**
   * Starts a transaction with {@code characteristics}, without taking its snapshot. It overrides
   * the settings of the server, the role and the driver that affect the text of values. The
   * settings are local, because a connection pooler gives the session to other clients afterwards.
   * JIT compilation is off because it takes far longer than the catalog queries that it would
   * serve.
   */
  public void beginTransaction(String characteristics) throws SQLException {
    execute(
        """
        SET TRANSACTION %s; SET LOCAL TimeZone = 'UTC'; SET LOCAL IntervalStyle = iso_8601;
        SET LOCAL extra_float_digits = 3; SET LOCAL bytea_output = hex; SET LOCAL array_nulls = on;
        SET LOCAL quote_all_identifiers = off; SET LOCAL client_min_messages = warning;
        SET LOCAL lock_timeout = '10s'; SET LOCAL idle_in_transaction_session_timeout = '10s'; SET LOCAL jit = off
        """
            .formatted(characteristics));
    // A dump that was restored through a pooler leaves its session without a search path.
    if (Set.of("", "\"\"").contains(queryText("SHOW search_path"))) {
      execute("SET LOCAL search_path TO DEFAULT");
    }
  }

  /**
   * Runs a statement whose time grows with the table, so that the socket timeout cannot bound it.
   */
  public List<List<String>> executeUnbounded(String sql, Object... parameters) throws SQLException {
    return runUnbounded(_ -> execute(sql, parameters));
  }

  /** Runs {@code query} for as long as the server has this session, within a transaction. */
  public <T> T runUnbounded(PostgresDatabase.Query<T> query) throws SQLException {
    int timeoutMillis = connection.getNetworkTimeout();
    try (SessionWatchdog _ = new SessionWatchdog(this, Duration.ofMillis(timeoutMillis))) {
      connection.setNetworkTimeout(Runnable::run, (int) UNBOUNDED_STATEMENT_TIMEOUT.toMillis());
      return query.execute(this);
    } finally {
      if (!connection.isClosed()) {
        connection.setNetworkTimeout(Runnable::run, timeoutMillis);
      }
    }
  }

  /** The scan may have to pass any number of deleted rows. */
  public boolean hasRows(String qualifiedName) throws SQLException {
    return !executeUnbounded("SELECT FROM %s LIMIT 1".formatted(qualifiedName)).isEmpty();
  }

  public String queryText(String sql, Object... parameters) throws SQLException {
    return execute(sql, parameters).getFirst().getFirst();
  }

  public boolean queryBoolean(String sql, Object... parameters) throws SQLException {
    return queryText(sql, parameters).startsWith("t");
  }

  public boolean supportsNullsNotDistinct() throws SQLException {
    return connection.getMetaData().getDatabaseMajorVersion() >= 15;
  }

  /** Reads the catalog table, because name lookups are cached until the next table lock. */
  public boolean tableExists(String qualifiedName) throws SQLException {
    return queryBoolean(
        """
      SELECT EXISTS (SELECT FROM pg_class WHERE relname = CAST((parse_ident(?))[2] AS name)
                     AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = CAST((parse_ident(?))[1] AS name)))
      """,
        qualifiedName,
        qualifiedName);
  }

  public List<String> listColumnNames(String qualifiedName) throws SQLException {
    return Lists.transform(
        execute(
            "SELECT attname FROM pg_attribute WHERE attrelid = CAST(? AS regclass) AND attnum > 0 AND NOT attisdropped ORDER BY attnum",
            qualifiedName),
        List::getFirst);
  }
}
