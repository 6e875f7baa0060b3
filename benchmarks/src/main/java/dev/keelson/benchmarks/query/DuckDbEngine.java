package dev.keelson.benchmarks.query;

import dev.keelson.testservices.TpchData;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;

/** DuckDB in this process, with a thread per available core and cached Parquet footers. */
final class DuckDbEngine implements QueryEngine {
  private final Connection connection;

  DuckDbEngine(Path dataDirectory) throws SQLException {
    Properties settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty("threads", String.valueOf(Runtime.getRuntime().availableProcessors()));
    connection = DriverManager.getConnection("jdbc:duckdb:", settings);
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET parquet_metadata_cache = true");
      statement.execute("SET default_null_order = 'nulls_last_on_asc_first_on_desc'");
      statement.execute("SET integer_division = true");
      for (String table : QueryEngine.listTableNames(dataDirectory)) {
        Path files = dataDirectory.resolve(table).resolve("*.parquet");
        statement.execute("CREATE VIEW %s AS FROM %s".formatted(table, TpchData.quotePath(files)));
      }
    }
  }

  @Override
  public String getName() {
    return "DuckDB";
  }

  @Override
  public List<String> queryValues(String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          values.add(String.valueOf(result.getString(column)));
        }
      }
    }
    return values;
  }

  int countColumns(String sql) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      return statement.getMetaData().getColumnCount();
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
