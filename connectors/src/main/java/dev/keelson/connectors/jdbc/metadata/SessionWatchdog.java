package dev.keelson.connectors.jdbc.metadata;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.keelson.columnar.BackgroundThreads;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Aborts a connection whose session the server no longer has. A connection that a lost host or a
 * firewall has silenced is otherwise indistinguishable from one with a long statement.
 */
final class SessionWatchdog implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SessionWatchdog.class);
  private static final String SERVER_START =
      "CAST(extract(epoch FROM pg_postmaster_start_time()) AS text)";

  private final CountDownLatch closed = new CountDownLatch(1);

  /**
   * Checks the session once per {@code interval} until this is closed. Zero disables the checks.
   */
  SessionWatchdog(SqlSession session, Duration interval) throws SQLException {
    if (session.database().isPresent() && interval.isPositive()) {
      List<String> backend =
          session
              .execute("SELECT %s, pg_backend_pid(), pg_is_in_recovery()".formatted(SERVER_START))
              .getFirst();
      BackgroundThreads.startDetachedTask(
          "postgres-watchdog", () -> watchSession(session, backend, interval));
    }
  }

  private void watchSession(SqlSession session, List<String> backend, Duration interval) {
    while (!Uninterruptibles.awaitUninterruptibly(closed, interval)) {
      try (Connection probe = session.database().orElseThrow().openConnection()) {
        // Another primary has replaced the session's server, but a standby may run beside it.
        boolean isLost =
            new SqlSession(probe)
                .queryBoolean(
                    """
            SELECT CASE WHEN %s = ? THEN NOT EXISTS (SELECT FROM pg_locks WHERE pid = CAST(? AS int) AND pid <> pg_backend_pid())
              ELSE NOT (pg_is_in_recovery() OR CAST(? AS boolean)) END
            """
                        .formatted(SERVER_START),
                    backend.toArray());
        if (isLost && closed.getCount() > 0) {
          session.connection().abort(Runnable::run);
        }
      } catch (SQLException e) {
        LOGGER.debug("Cannot check the session of a long statement", e);
      }
    }
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
