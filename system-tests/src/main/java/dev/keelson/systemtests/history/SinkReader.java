package dev.keelson.systemtests.history;

import dev.keelson.systemtests.history.Event.TableRead;
import dev.keelson.systemtests.history.Event.TokenRead;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Reads one table without Keelson's code, and records each state and token that it sees. */
abstract class SinkReader implements AutoCloseable {
  final History history;
  final SinkTable table;
  final Services services;
  final String clusterId;
  private volatile List<List<Long>> lastRows = List.of();
  private volatile long lastEpoch;
  private long lastAttempt;

  SinkReader(History history, SinkTable table, Services services, String clusterId) {
    this.history = history;
    this.table = table;
    this.services = services;
    this.clusterId = clusterId;
  }

  /** Records at least the current state. An outage of the table's server records nothing. */
  abstract void readTable() throws IOException, SQLException, InterruptedException;

  @Override
  public abstract void close() throws SQLException;

  final List<List<Long>> getLastRows() {
    return lastRows;
  }

  final long getLastEpoch() {
    return lastEpoch;
  }

  final void recordRows(long startMicros, List<double[]> rows) {
    long endMicros = history.getTimeMicros();
    List<List<Long>> summary = table.summarizeRows(rows);
    // Consecutive equal states share one list.
    List<List<Long>> shared = summary.equals(lastRows) ? lastRows : summary;
    history.addEvent(
        new TableRead(startMicros, endMicros, table.name(), table.getContent(), "", shared));
    lastRows = shared;
  }

  final void recordToken(long epoch, long attempt) {
    if (epoch != lastEpoch || attempt != lastAttempt) {
      history.addEvent(new TokenRead(history.getTimeMicros(), table.name(), epoch, attempt));
      lastEpoch = epoch;
      lastAttempt = attempt;
    }
  }

  final List<double[]> queryRows(Connection connection, String source) throws SQLException {
    List<String> columns = table.getColumnNames();
    List<double[]> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT %s FROM %s".formatted(String.join(", ", columns), source))) {
      while (result.next()) {
        double[] row = new double[columns.size()];
        for (int index = 0; index < row.length; index++) {
          row[index] = result.getDouble(index + 1);
        }
        rows.add(row);
      }
    }
    return rows;
  }
}
