package dev.keelson.connectors.jdbc.metadata;

import dev.keelson.columnar.KeelsonException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * The statements of one transaction that have yet to be sent, and the actions that await their
 * results. The server executes the same statements in the same order as without a pipeline.
 */
final class StatementPipeline {
  /** Bounds the memory of the parameters, and the time for which the server sends nothing. */
  private static final long MAX_BYTES = 2 << 20;

  /**
   * The driver reads no response while it sends a pipeline, and the server reads no statement while
   * it sends a response. If a response can be long, the pipeline must fit in the socket buffers.
   */
  private static final long MAX_BUFFERED_BYTES = 32 << 10;

  private record PredictedQuery(List<Object> key, SqlStatement query, List<List<String>> rows) {}

  private final Connection connection;
  private final ResultPredictions predictions;
  private final Queue<SqlAction> actions = new ArrayDeque<>();
  private final List<PredictedQuery> predictedQueries = new ArrayList<>();
  private List<SqlStatement> statements = new ArrayList<>();
  private long byteCount;
  private boolean expectsLongResponses;

  StatementPipeline(Connection connection, ResultPredictions predictions) {
    this.connection = connection;
    this.predictions = predictions;
    expectsLongResponses = predictions.expectsNotices();
  }

  void expectLongResponses() {
    expectsLongResponses = true;
  }

  long getByteCount() {
    return byteCount;
  }

  boolean hasUnverifiedResults() {
    return !actions.isEmpty() || !predictedQueries.isEmpty();
  }

  void addStatement(SqlStatement statement) throws SQLException {
    long statementBytes = statement.estimateBytes();
    // The actions of a flush may add further statements.
    while (!statements.isEmpty()
        && byteCount + statementBytes > (expectsLongResponses ? MAX_BUFFERED_BYTES : MAX_BYTES)) {
      flushStatements();
    }
    statements.add(statement);
    byteCount += statementBytes;
  }

  void addQuery(List<Object> key, SqlStatement query, List<List<String>> predictedRows)
      throws SQLException {
    addStatement(query);
    predictedQueries.add(new PredictedQuery(key, query, predictedRows));
  }

  void addAction(SqlAction action) {
    actions.add(action);
  }

  /**
   * Executes the statements, verifies the predictions, and runs the actions. What those add stays
   * in the pipeline.
   *
   * @return the server's notices
   * @throws SQLException only for an outage or a lock, which a repetition would not avoid
   */
  List<SQLWarning> flushStatements() throws SQLException {
    List<SqlStatement> sentStatements = statements;
    List<SqlAction> dueActions = List.copyOf(actions);
    statements = new ArrayList<>();
    actions.clear();
    byteCount = 0;
    try {
      List<SQLWarning> notices = List.of();
      if (!sentStatements.isEmpty()) {
        try (WriteTimeout _ = new WriteTimeout(connection)) {
          notices = SqlStatement.executeStatements(connection, sentStatements);
        }
      }
      if (!notices.isEmpty()) {
        predictions.recordNotices();
      }
      verifyPredictions();
      for (SqlAction action : dueActions) {
        action.execute();
      }
      return notices;
    } catch (SQLException e) {
      if (PostgresDatabase.isTransient(e)) {
        throw e;
      }
      throw new PipelineAbortedException(e);
    } catch (KeelsonException e) {
      throw new PipelineAbortedException(e);
    }
  }

  /** Corrects all wrong predictions before it throws, so that the next attempt can succeed. */
  private void verifyPredictions() {
    List<PredictedQuery> wrongQueries =
        predictedQueries.stream()
            .filter(predicted -> !predicted.query.getRows().equals(predicted.rows))
            .toList();
    predictedQueries.clear();
    wrongQueries.forEach(wrong -> predictions.recordRows(wrong.key, wrong.query.getRows()));
    if (!wrongQueries.isEmpty()) {
      throw new PipelineAbortedException("The result has changed: " + wrongQueries.getFirst().key);
    }
  }
}
