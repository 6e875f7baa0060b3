package dev.keelson.systemtests.history;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a PostgreSQL table and its fencing token. */
final class PostgresReader extends SinkReader {
  private static final String UNDEFINED_TABLE = "42P01";

  /** The classes "connection exception" and "operator intervention". */
  private static final Pattern OUTAGE_STATES = Pattern.compile("(08|57)...");

  private @Nullable Connection connection;

  PostgresReader(History history, SinkTable table, Services services, String clusterId) {
    super(history, table, services, clusterId);
  }

  static boolean isOutage(SQLException failure) {
    return OUTAGE_STATES.matcher(String.valueOf(failure.getSQLState())).matches();
  }

  @Override
  void readTable() throws SQLException {
    long startMicros = history.getTimeMicros();
    try {
      if (connection == null) {
        connection = services.openConnection();
      }
      recordRows(startMicros, queryRows(connection, table.location()));
      readToken(connection);
    } catch (SQLException e) {
      if (UNDEFINED_TABLE.equals(e.getSQLState())) {
        recordRows(startMicros, List.of());
      } else if (isOutage(e)) {
        close();
      } else {
        throw e;
      }
    }
  }

  private void readToken(Connection openConnection) throws SQLException {
    try (PreparedStatement statement =
        openConnection.prepareStatement(
            "SELECT max(counter), max(digest) FROM keelson_commits_v1 WHERE kind = 'epoch ' || (SELECT relname FROM pg_class WHERE oid = CAST(? AS regclass)) AND owner_id = ?")) {
      statement.setString(1, table.location());
      statement.setString(2, clusterId);
      try (ResultSet result = statement.executeQuery()) {
        result.next();
        recordToken(result.getLong(1), result.getLong(2));
      }
    }
  }

  @Override
  public void close() throws SQLException {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }
}
