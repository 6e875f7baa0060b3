package dev.keelson.connectors.jdbc.metadata;

import static com.google.common.base.Preconditions.checkState;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One SQL command with its parameters, and its result once the server has executed it. */
public final class SqlStatement {
  private static final int VALUE_OVERHEAD_BYTES = 12;
  private static final int MAX_UTF8_BYTES_PER_CHAR = 3;

  private final String sql;
  private Object[] parameters;
  private @Nullable List<List<String>> rows;
  private long updateCount;

  SqlStatement(String sql, Object... parameters) {
    this.sql = sql;
    this.parameters = parameters;
  }

  /**
   * Executes {@code statements} in order, in one round trip, up to the first that fails.
   *
   * @return the server's notices
   */
  static List<SQLWarning> executeStatements(Connection connection, List<SqlStatement> statements)
      throws SQLException {
    String script =
        statements.stream().map(statement -> statement.sql).collect(Collectors.joining(";\n"));
    try (PreparedStatement prepared = connection.prepareStatement(script)) {
      int parameterIndex = 0;
      for (SqlStatement statement : statements) {
        for (Object parameter : statement.parameters) {
          prepared.setObject(++parameterIndex, parameter);
        }
      }
      boolean hasRows = prepared.execute();
      for (SqlStatement statement : statements) {
        statement.updateCount = prepared.getLargeUpdateCount();
        statement.rows = hasRows ? readRows(prepared.getResultSet()) : List.of();
        statement.parameters = new Object[0];
        hasRows = prepared.getMoreResults();
      }
      checkState(
          statements.size() == 1 || (!hasRows && prepared.getLargeUpdateCount() < 0),
          "A pipelined statement has several commands");
      List<SQLWarning> notices = new ArrayList<>();
      for (SQLWarning notice = prepared.getWarnings();
          notice != null;
          notice = notice.getNextWarning()) {
        notices.add(notice);
      }
      return notices;
    }
  }

  private static List<List<String>> readRows(ResultSet result) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    int columnCount = result.getMetaData().getColumnCount();
    while (result.next()) {
      List<String> row = new ArrayList<>(columnCount);
      for (int index = 1; index <= columnCount; index++) {
        row.add(result.getString(index));
      }
      rows.add(row);
    }
    return rows;
  }

  /** Returns the text of the result's rows, which have no NULL; nothing if there is no result. */
  public List<List<String>> getRows() {
    List<List<String>> result = rows;
    if (result == null) {
      throw new IllegalStateException("The statement is still in the pipeline: " + sql);
    }
    return result;
  }

  /** Returns the number in the first column of the first row. */
  public long getLong() {
    return Long.parseLong(getRows().getFirst().getFirst());
  }

  /** Returns the number of rows that a command without a result has changed. */
  public long getUpdateCount() {
    var _ = getRows();
    return updateCount;
  }

  /** Returns an upper estimate of the size of the statement in the protocol. */
  long estimateBytes() {
    return sql.length() + estimateBytes(parameters);
  }

  private static long estimateBytes(@Nullable Object value) {
    long byteCount = VALUE_OVERHEAD_BYTES;
    if (value instanceof Object[] elements) {
      for (Object element : elements) {
        byteCount += estimateBytes(element);
      }
    } else if (value instanceof String text) {
      byteCount += (long) MAX_UTF8_BYTES_PER_CHAR * text.length();
    }
    return byteCount;
  }
}
