package dev.keelson.systemtests.outcomes;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;

import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * A batch job that has published the directory {@code export}, and whose insertion into the
 * PostgreSQL table {@code invoices} waits for {@link #releaseInsertion}.
 */
public final class BlockedCommit implements AutoCloseable {
  private final PostgresServer postgres = PostgresServer.start();
  private final Connection connection = postgres.openConnection();

  public BlockedCommit() throws IOException, SQLException {}

  /** Returns the job's id once it is blocked. */
  public String submitJob(KeelsonClient client, Path exportDirectory) throws InterruptedException {
    // The first insertion is that of the verification.
    executeSql(
        """
        CREATE TABLE depots (id bigint PRIMARY KEY);
        INSERT INTO depots VALUES (1);
        CREATE TABLE invoices (id bigint REFERENCES depots);
        CREATE SEQUENCE insertions;
        CREATE FUNCTION await_lock() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF nextval('insertions') > 1 THEN PERFORM pg_advisory_xact_lock(1); END IF; RETURN NEW; END $$;
        CREATE TRIGGER await_lock BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION await_lock();
        SELECT pg_advisory_lock(1)
        """);
    String script =
        """
        CREATE TABLE invoices (id BIGINT) WITH (
          'connector' = 'jdbc', 'url' = '%s', 'table-name' = 'invoices', 'username' = '%s', 'password' = '%s');
        CREATE TABLE export (id BIGINT) WITH ('connector' = 'filesystem', 'path' = '%s', 'format' = 'json');
        INSERT INTO invoices VALUES (1);
        INSERT INTO export VALUES (1);
        """
            .formatted(
                postgres.getJdbcUrl(),
                PostgresServer.USERNAME,
                PostgresServer.PASSWORD,
                exportDirectory);
    String jobId = client.submitJob(SubmitJobRequest.forScript(script));
    waitForSession("advisory");
    return jobId;
  }

  void releaseInsertion() {
    executeSql("SELECT pg_advisory_unlock(1)");
  }

  void waitForSession(String waitEvent) throws InterruptedException {
    waitUntil(
        "a session waits for " + waitEvent,
        () -> hasRows("SELECT FROM pg_stat_activity WHERE wait_event = '%s'".formatted(waitEvent)));
  }

  void executeSql(String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new IllegalStateException(sql, e);
    }
  }

  boolean hasRows(String query) {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      return result.next();
    } catch (SQLException e) {
      throw new IllegalStateException(query, e);
    }
  }

  @Override
  public void close() throws IOException, SQLException {
    try (postgres) {
      connection.close();
    }
  }
}
