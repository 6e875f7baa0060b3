package dev.keelson.systemtests.history;

import dev.keelson.storage.ObjectStore;
import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import dev.keelson.systemtests.nemesis.Retries;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;

/**
 * The external systems that a history check uses.
 *
 * @param dataUri a directory that the nodes and this process reach
 * @param password the nodes read it from {@link KafkaBillingEndpoints#PASSWORD_VARIABLE}
 */
record Services(
    ObjectStore store,
    String dataUri,
    String bootstrapServers,
    String jdbcUrl,
    String username,
    String password) {
  Connection openConnection() throws SQLException {
    return DriverManager.getConnection(jdbcUrl, username, password);
  }

  /** Repeats {@code sql} during an outage of the server, and returns its open connection. */
  Connection executeSql(String sql) throws InterruptedException {
    return Retries.retryUntilPresent(
        "the statement " + sql,
        () -> {
          try {
            return Optional.of(executeOnNewConnection(sql));
          } catch (SQLException e) {
            if (PostgresReader.isOutage(e)) {
              return Optional.empty();
            }
            throw new IllegalStateException("The statement %s failed".formatted(sql), e);
          }
        });
  }

  private Connection executeOnNewConnection(String sql) throws SQLException {
    Connection connection = openConnection();
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  Admin createAdmin() {
    return Admin.create(Map.of("bootstrap.servers", bootstrapServers));
  }

  @Override
  public String toString() {
    return "Services[dataUri=" + dataUri + "]";
  }
}
