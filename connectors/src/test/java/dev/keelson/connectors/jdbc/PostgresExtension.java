package dev.keelson.connectors.jdbc;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.Field;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Runs one server for a test class, and resets its schemas and role settings for each test. */
final class PostgresExtension implements BeforeAllCallback, BeforeEachCallback, AfterAllCallback {
  private @Nullable PostgresServer server;

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    server = PostgresServer.start();
  }

  @Override
  public void beforeEach(ExtensionContext context) throws SQLException {
    for (String schema :
        queryColumn(
            "SELECT quote_ident(nspname) FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema)'")) {
      execute("DROP SCHEMA %s CASCADE".formatted(schema));
    }
    execute("CREATE SCHEMA public; ALTER ROLE CURRENT_USER RESET ALL");
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    getServer().close();
  }

  PostgresServer getServer() {
    return requireNonNull(server);
  }

  TableDefinition defineTable(String tableName, List<Field> columns) {
    return TestTables.defineTable(columns, "connector", "jdbc", "url", getServer().getJdbcUrl())
        .toBuilder()
        .putOptions("table-name", tableName)
        .putOptions("username", PostgresServer.USERNAME)
        .putOptions("password", "${env:PASSWORD}")
        .build();
  }

  List<List<String>> execute(String sql) throws SQLException {
    try (Connection connection = getServer().openConnection()) {
      return new SqlSession(connection).execute(sql);
    }
  }

  /** Returns the first column of the result. */
  List<String> queryColumn(String sql) throws SQLException {
    return execute(sql).stream().map(List::getFirst).toList();
  }
}
