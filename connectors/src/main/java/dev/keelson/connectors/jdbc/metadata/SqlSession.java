package dev.keelson.connectors.jdbc.metadata;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs parameterized statements on one connection. */
public record SqlSession(Connection connection) {
  private static final Duration UNBOUNDED_STATEMENT_TIMEOUT = Duration.ofHours(1);

  public static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Returns the text of the result's rows, which have no NULL; nothing if there is no result. */
  public List<List<String>> execute(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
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
   * Runs a statement whose time grows with the table, so that the socket timeout cannot bound it.
   */
  public void executeUnbounded(String sql) throws SQLException {
    int timeoutMillis = connection.getNetworkTimeout();
    connection.setNetworkTimeout(Runnable::run, (int) UNBOUNDED_STATEMENT_TIMEOUT.toMillis());
    execute(sql);
    // After a failure, the caller closes the connection.
    connection.setNetworkTimeout(Runnable::run, timeoutMillis);
  }

  public boolean queryBoolean(String sql, Object... parameters) throws SQLException {
    return execute(sql, parameters).getFirst().getFirst().startsWith("t");
  }

  /** Reads the catalog table, because name lookups are cached until the next table lock. */
  public boolean tableExists(String qualifiedName) throws SQLException {
    return queryBoolean(
        """
      SELECT EXISTS (SELECT FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace, parse_ident(?) parts
                     WHERE nspname = CAST(parts[1] AS name) AND relname = CAST(parts[2] AS name))
      """,
        qualifiedName);
  }
}
