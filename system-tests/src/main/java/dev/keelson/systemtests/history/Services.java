package dev.keelson.systemtests.history;

import dev.keelson.storage.ObjectStore;
import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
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

  Admin createAdmin() {
    return Admin.create(Map.of("bootstrap.servers", bootstrapServers));
  }

  @Override
  public String toString() {
    return "Services[dataUri=" + dataUri + "]";
  }
}
