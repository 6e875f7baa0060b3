package dev.keelson.planner.expression.reference;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.testservices.EngineException;
import dev.keelson.testservices.PostgresServer;
import dev.keelson.testservices.SparkSql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;

/** Evaluates queries on PostgreSQL, DuckDB and Spark. Thread-safe. */
final class ReferenceEngines implements AutoCloseable {
  sealed interface Outcome {}

  record Value(JsonNode json) implements Outcome {
    @Override
    public String toString() {
      return json.toString();
    }
  }

  /** An error. It is a refusal if the engine lacks the syntax, the function or the signature. */
  record Failure(String message, boolean isRefusal) implements Outcome {
    @Override
    public String toString() {
      return (isRefusal ? "REFUSAL " : "ERROR ") + message.lines().findFirst().orElse("");
    }
  }

  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
  private static final Pattern REFUSAL =
      Pattern.compile(
          "SQLSTATE: (42|0A)|(Binder|Catalog|Parser) Error|Unimplemented type for cast");
  private static final Pattern STRING_OR_NON_FINITE_NUMBER =
      Pattern.compile("\"(?:\\\\.|[^\"\\\\]++)*+\"|(NaN|-?Infinity)");
  private static final String SPARK_TIME_FORMAT = "yyyy-MM-dd HH:mm:ss.SSSSSS";

  private static final Map<String, Boolean> SPARK_SETTINGS =
      Map.of("spark.sql.timeType.enabled", true, "spark.sql.jsonGenerator.ignoreNullFields", false);

  private final PostgresServer postgresServer;
  private final Connection postgres;
  private final Connection duckDb;

  ReferenceEngines() throws IOException, SQLException {
    postgresServer = PostgresServer.start();
    postgres = postgresServer.openConnection();
    Properties settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty("threads", "1");
    duckDb = DriverManager.getConnection("jdbc:duckdb:", settings);
    executeStatement(
        postgres, "SET TIME ZONE 'UTC'; SET intervalstyle = 'iso_8601'; SET jit = off");
    executeStatement(duckDb, "SET TimeZone = 'UTC'");
    SPARK_SETTINGS.forEach(
        (key, value) -> SparkSql.runStatement("SET %s = %s".formatted(key, value)));
  }

  private static void executeStatement(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns the column {@code r} of the only row of {@code query}, as JSON. */
  Outcome evaluateQuery(Dialect dialect, String query) {
    try {
      String json =
          switch (dialect) {
            case POSTGRES ->
                queryText(postgres, "SELECT JSON_BUILD_ARRAY(r) FROM (%s) q".formatted(query));
            case DUCKDB ->
                STRING_OR_NON_FINITE_NUMBER
                    .matcher(queryText(duckDb, "SELECT JSON_ARRAY(r) FROM (%s) q".formatted(query)))
                    .replaceAll(token -> token.group(1) == null ? "$0" : "\"$1\"");
            case SPARK ->
                SparkSql.runStatement(
                        "SELECT TO_JSON(ARRAY(r), MAP('timestampFormat', '%1$s', 'timestampNTZFormat', '%1$s')) FROM (%2$s) q"
                            .formatted(SPARK_TIME_FORMAT, query))
                    .getFirst()
                    .getFirst();
            case KEELSON -> throw new IllegalArgumentException("Keelson is no reference engine");
          };
      return new Value(MAPPER.readTree(json).get(0));
    } catch (SQLException e) {
      return new Failure(
          e.getMessage(), REFUSAL.matcher(e.getMessage() + " SQLSTATE: " + e.getSQLState()).find());
    } catch (EngineException e) {
      return new Failure(e.getMessage(), REFUSAL.matcher(e.getMessage()).find());
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(query, e);
    }
  }

  private static String queryText(Connection connection, String query) throws SQLException {
    synchronized (connection) {
      try (Statement statement = connection.createStatement();
          ResultSet result = statement.executeQuery(query)) {
        result.next();
        return result.getString(1);
      }
    }
  }

  @Override
  public void close() throws IOException, SQLException {
    try (postgresServer;
        postgres) {
      duckDb.close();
      SPARK_SETTINGS.keySet().forEach(key -> SparkSql.runStatement("RESET " + key));
    }
  }
}
