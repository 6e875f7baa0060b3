package dev.keelson.connectors.jdbc.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.keelson.spi.AcceptedLogins;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.postgresql.Driver;
import org.postgresql.PGProperty;
import org.postgresql.util.PSQLState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this process's idle connections for a short time. A new server process must load its
 * catalog caches, which takes longer than the statements of a small job. Thread-safe.
 */
public final class ConnectionPool {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionPool.class);
  private static final String REFUSED_LOGIN_CLASS = "28";
  private static final int MAX_IDLE_COUNT = 4;
  private static final int VALIDATION_TIMEOUT_MILLIS = 1000;

  /** Shorter than the 5 s for which DROP DATABASE waits for other sessions to end. */
  private static final Executor IDLE_TIMEOUT_EXECUTOR =
      CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS);

  /** Bounds the time for which new jobs ignore a revoked password or a changed DNS record. */
  private static final Duration MAX_REUSE_AGE = Duration.ofSeconds(10);

  /** Most recently released first. Guarded by the class's monitor. */
  private static final Deque<Lease> IDLE_LEASES = new ArrayDeque<>();

  private ConnectionPool() {}

  /** The exclusive use of a connection, until it is released or closed. */
  public static final class Lease implements AutoCloseable {
    private final Login login;
    private final Connection connection;
    private final Optional<String> roleSettings;
    private final long openTimeNanos;
    private boolean isReleased;

    private Lease(
        Login login, Connection connection, Optional<String> roleSettings, long openTimeNanos) {
      this.login = login;
      this.connection = connection;
      this.roleSettings = roleSettings;
      this.openTimeNanos = openTimeNanos;
    }

    public Connection getConnection() {
      return connection;
    }

    /** Returns the connection to the pool. It must have no transaction and no session state. */
    public void releaseConnection() {
      isReleased = true;
      Lease next = new Lease(login, connection, roleSettings, openTimeNanos);
      if (System.nanoTime() - openTimeNanos < MAX_REUSE_AGE.toNanos() && tryAddIdleLease(next)) {
        IDLE_TIMEOUT_EXECUTOR.execute(
            () -> {
              if (tryRemoveIdleLease(next)) {
                next.close();
              }
            });
      } else {
        next.close();
      }
    }

    /**
     * A session does not get the settings that ALTER ROLE or ALTER DATABASE add after its start.
     */
    private boolean isReusable() {
      try {
        int timeoutMillis = connection.getNetworkTimeout();
        connection.setNetworkTimeout(Runnable::run, VALIDATION_TIMEOUT_MILLIS);
        Optional<String> currentSettings = readRoleSettings(connection);
        connection.setNetworkTimeout(Runnable::run, timeoutMillis);
        return currentSettings.isPresent() && currentSettings.equals(roleSettings);
      } catch (SQLException _) {
        return false;
      }
    }

    /** Closes the connection unless it was released, which also rolls back its transaction. */
    @Override
    public void close() {
      try {
        if (!isReleased) {
          connection.close();
        }
      } catch (SQLException e) {
        LOGGER.warn("Cannot close a PostgreSQL connection", e);
      }
    }
  }

  /** A connection is reused only with the same URL and credentials. */
  record Login(String url, Properties properties, boolean isUsernameSecret) {
    Connection openConnection() throws SQLException {
      Map<String, String> settings = new HashMap<>(Maps.fromProperties(properties));
      settings.put("url", url);
      Connection connection;
      try {
        connection = requireNonNull(new Driver().connect(url, properties));
      } catch (SQLException e) {
        SQLException failure = isUsernameSecret ? redactUsername(e) : e;
        throw String.valueOf(e.getSQLState()).startsWith(REFUSED_LOGIN_CLASS)
                && AcceptedLogins.containsLogin(settings)
            ? new SQLException(
                "the server no longer accepts this login: " + failure.getMessage(),
                PSQLState.CONNECTION_UNABLE_TO_CONNECT.getState())
            : failure;
      }
      AcceptedLogins.addLogin(settings);
      connection.setAutoCommit(false);
      return connection;
    }

    /** The server quotes the username when it refuses a login. */
    private SQLException redactUsername(SQLException failure) {
      String username =
          PGProperty.USER.getOrDefault(requireNonNull(Driver.parseURL(url, properties)));
      String message = String.valueOf(failure.getMessage());
      String redactedMessage = message.replace("\"" + username + "\"", "\"***\"");
      // SQLSTATE 55000 quotes only the database, and its classification needs the original
      // exception.
      return redactedMessage.equals(message) || "55000".equals(failure.getSQLState())
          ? failure
          : new SQLException(redactedMessage, failure.getSQLState());
    }
  }

  static Lease acquireConnection(Login login) throws SQLException {
    Optional<Lease> idle = takeIdleLease(login);
    if (idle.isPresent() && idle.get().isReusable()) {
      return idle.get();
    }
    idle.ifPresent(Lease::close);
    Connection connection = login.openConnection();
    return new Lease(login, connection, readRoleSettings(connection), System.nanoTime());
  }

  /** Returns nothing if the role may not read them. Throws only if the connection has ended. */
  private static Optional<String> readRoleSettings(Connection connection) throws SQLException {
    Optional<String> settings = Optional.empty();
    try {
      settings =
          Optional.of(
              new SqlSession(connection).execute("TABLE pg_catalog.pg_db_role_setting").toString());
    } catch (SQLException e) {
      if (connection.isClosed()) {
        throw e;
      }
    }
    connection.rollback();
    return settings;
  }

  private static synchronized Optional<Lease> takeIdleLease(Login login) {
    Optional<Lease> lease =
        IDLE_LEASES.stream().filter(idle -> idle.login.equals(login)).findFirst();
    lease.ifPresent(IDLE_LEASES::remove);
    return lease;
  }

  private static synchronized boolean tryAddIdleLease(Lease lease) {
    return IDLE_LEASES.size() < MAX_IDLE_COUNT && IDLE_LEASES.offerFirst(lease);
  }

  private static synchronized boolean tryRemoveIdleLease(Lease lease) {
    return IDLE_LEASES.remove(lease);
  }
}
