package dev.keelson.connectors.jdbc.metadata;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLWarning;

/**
 * Runs parameterized statements on one connection.
 *
 * <p>After {@link #startPipeline}, statements are collected, and sent together when the caller
 * needs a result that cannot be predicted. Until then {@link #execute} returns the previous
 * transaction's result, which the pipeline compares with the actual one. A difference or an error
 * causes a {@link PipelineAbortedException}. The caller must therefore call {@link #flushPipeline}
 * before any effect outside the transaction. See journal/commit-pipeline.md.
 */
public final class SqlSession {
  private static final Duration UNBOUNDED_STATEMENT_TIMEOUT = Duration.ofHours(1);

  private static final List<String> LOCAL_SETTINGS =
      List.of(
          "TimeZone = 'UTC'",
          "IntervalStyle = iso_8601",
          "extra_float_digits = 3",
          "bytea_output = hex",
          "array_nulls = on",
          "quote_all_identifiers = off",
          "client_min_messages = warning",
          "lock_timeout = '10s'",
          "idle_in_transaction_session_timeout = '10s'",
          "jit = off");

  private final Connection connection;
  private final Optional<PostgresDatabase> database;
  private final ResultPredictions predictions;
  private final Map<List<Object>, SqlStatement> nextPredictionsByQuery = new HashMap<>();
  private @Nullable StatementPipeline pipeline;
  private int savepointCount;

  public SqlSession(Connection connection) {
    this(connection, Optional.empty());
  }

  /** {@code database} lets a {@link SessionWatchdog} open a second connection. */
  public SqlSession(Connection connection, Optional<PostgresDatabase> database) {
    this(connection, database, new ResultPredictions());
  }

  /** Creates a session that records its results in {@code predictions}. */
  public SqlSession(
      Connection connection, Optional<PostgresDatabase> database, ResultPredictions predictions) {
    this.connection = connection;
    this.database = database;
    this.predictions = predictions;
  }

  /** The direct use of the connection must follow {@link #flushPipeline}. */
  public Connection connection() {
    return connection;
  }

  public Optional<PostgresDatabase> database() {
    return database;
  }

  public static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public void startPipeline() {
    pipeline = new StatementPipeline(connection, predictions);
  }

  public boolean isPipelined() {
    return pipeline != null;
  }

  /** Announces statements that may return, or raise a notice for, each of many rows. */
  public void expectLongResponses() {
    if (pipeline != null) {
      pipeline.expectLongResponses();
    }
  }

  public long getPipelineBytes() {
    return pipeline == null ? 0 : pipeline.getByteCount();
  }

  /** Executes the collected statements, verifies their predictions, and runs their actions. */
  public void flushPipeline() throws SQLException {
    if (pipeline != null) {
      var _ = pipeline.flushStatements();
    }
  }

  /** Also executes the statements that the actions add. */
  private void drainPipeline() throws SQLException {
    while (getPipelineBytes() > 0 || hasUnverifiedResults()) {
      flushPipeline();
    }
  }

  /**
   * Returns the text of the result's rows, which have no NULL; nothing if there is no result. A
   * pipeline predicts them, so this suits a result that is the same in most transactions.
   */
  public List<List<String>> execute(String sql, Object... parameters) throws SQLException {
    List<Object> key = ResultPredictions.createKey(sql, parameters);
    Optional<List<List<String>>> predictedRows = predictions.findRows(key);
    if (pipeline != null && predictedRows.isPresent()) {
      pipeline.addQuery(key, new SqlStatement(sql, parameters), predictedRows.get());
      return predictedRows.get();
    }
    List<List<String>> rows = executeNow(sql, parameters).getRows();
    predictions.recordRows(key, rows);
    return rows;
  }

  /** Returns the statement with its actual result, which costs a round trip. */
  public SqlStatement executeNow(String sql, Object... parameters) throws SQLException {
    SqlStatement statement = submit(sql, parameters);
    flushPipeline();
    return statement;
  }

  /** Executes a statement whose result is needed only within {@link #runAfterResults}. */
  public SqlStatement submit(String sql, Object... parameters) throws SQLException {
    SqlStatement statement = new SqlStatement(sql, parameters);
    if (pipeline != null) {
      pipeline.addStatement(statement);
    } else if (!SqlStatement.executeStatements(connection, List.of(statement)).isEmpty()) {
      predictions.recordNotices();
    }
    return statement;
  }

  /** Runs {@code action} once all earlier statements and actions have succeeded. */
  public void runAfterResults(SqlAction action) throws SQLException {
    if (pipeline != null) {
      pipeline.addAction(action);
    } else {
      action.execute();
    }
  }

  /** Makes the query's current result the prediction for the next transaction. */
  public void refreshPrediction(String sql, Object... parameters) throws SQLException {
    nextPredictionsByQuery.put(
        ResultPredictions.createKey(sql, parameters), submit(sql, parameters));
  }

  /** Returns the name of the new savepoint. */
  public String setSavepoint() throws SQLException {
    String name = "keelson_" + ++savepointCount;
    submit("SAVEPOINT " + name);
    return name;
  }

  public void releaseSavepoint(String name) throws SQLException {
    submit("RELEASE SAVEPOINT " + name);
  }

  /** Also ends the pipeline, so that each further error is thrown by its own statement. */
  public void rollBackToSavepoint(String name) throws SQLException {
    drainPipeline();
    pipeline = null;
    submit("ROLLBACK TO SAVEPOINT " + name);
  }

  /** Commits the transaction, in one round trip with the statements that no action awaits. */
  public void commitTransaction() throws SQLException {
    while (hasUnverifiedResults()) {
      flushPipeline();
    }
    List<SQLWarning> notices;
    if (pipeline != null) {
      pipeline.addStatement(new SqlStatement("COMMIT"));
      notices = pipeline.flushStatements();
    } else {
      notices = SqlStatement.executeStatements(connection, List.of(new SqlStatement("COMMIT")));
    }
    // PostgreSQL reports a cancelled wait for the synchronous standby as a success with a warning.
    for (SQLWarning notice : notices) {
      if (notice instanceof PSQLWarning warning
          && "SyncRepWaitForLSN".equals(warning.getServerErrorMessage().getRoutine())) {
        throw warning;
      }
    }
    nextPredictionsByQuery.forEach((key, query) -> predictions.recordRows(key, query.getRows()));
  }

  /** If true, a failure of the caller may stem from a wrong prediction. */
  public boolean hasUnverifiedResults() {
    return pipeline != null && pipeline.hasUnverifiedResults();
  }

  /**
   * Returns nothing, and leaves the transaction usable, if {@code sql} fails with one of {@code
   * expectedStates}.
   */
  public Optional<List<List<String>>> tryExecute(String sql, Set<String> expectedStates)
      throws SQLException {
    String savepoint = setSavepoint();
    Optional<List<List<String>>> rows = Optional.empty();
    try {
      rows = Optional.of(executeNow(sql).getRows());
    } catch (SQLException e) {
      if (!expectedStates.contains(String.valueOf(e.getSQLState()))) {
        throw e;
      }
      rollBackToSavepoint(savepoint);
    }
    releaseSavepoint(savepoint);
    return rows;
  }

  /**
   * Starts a transaction with {@code characteristics}, without taking its snapshot. It overrides
   * the settings of the server, the role and the driver that affect the text of values. The
   * settings are local, because a connection pooler gives the session to other clients afterwards.
   * JIT compilation is off because it takes far longer than the catalog queries that it would
   * serve.
   */
  public void beginTransaction(String characteristics) throws SQLException {
    List<String> commands =
        Stream.concat(
                Stream.of("SET TRANSACTION " + characteristics),
                LOCAL_SETTINGS.stream().map(setting -> "SET LOCAL " + setting))
            .toList();
    for (String sql : pipeline == null ? List.of(String.join("; ", commands)) : commands) {
      submit(sql);
    }
    // A dump that was restored through a pooler leaves its session without a search path.
    if (Set.of("", "\"\"").contains(queryText("SHOW search_path"))) {
      submit("SET LOCAL search_path TO DEFAULT");
    }
  }

  /**
   * Runs a statement whose time grows with the table, so that the socket timeout cannot bound it.
   */
  public List<List<String>> executeUnbounded(String sql, Object... parameters) throws SQLException {
    return runUnbounded(session -> session.execute(sql, parameters));
  }

  /**
   * Runs a statement that is only rarely long. A pipeline bounds it by the socket timeout, and the
   * publisher that repeats the commit after that failure starts without a pipeline.
   */
  public List<List<String>> executePipelinedOrUnbounded(String sql, Object... parameters)
      throws SQLException {
    return pipeline != null
        ? execute(sql, parameters)
        : runUnbounded(_ -> execute(sql, parameters));
  }

  /** Runs {@code query} for as long as the server has this session, within a transaction. */
  public <T> T runUnbounded(PostgresDatabase.Query<T> query) throws SQLException {
    drainPipeline();
    SqlSession directSession = new SqlSession(connection, database);
    int timeoutMillis = connection.getNetworkTimeout();
    try (SessionWatchdog _ = new SessionWatchdog(directSession, Duration.ofMillis(timeoutMillis))) {
      connection.setNetworkTimeout(Runnable::run, (int) UNBOUNDED_STATEMENT_TIMEOUT.toMillis());
      return query.execute(directSession);
    } finally {
      if (!connection.isClosed()) {
        connection.setNetworkTimeout(Runnable::run, timeoutMillis);
      }
    }
  }

  /** The scan may have to pass any number of deleted rows. */
  public boolean hasRows(String fromClause, Object... parameters) throws SQLException {
    return !executePipelinedOrUnbounded("SELECT FROM %s LIMIT 1".formatted(fromClause), parameters)
        .isEmpty();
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
