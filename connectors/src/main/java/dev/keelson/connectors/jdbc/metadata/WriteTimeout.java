package dev.keelson.connectors.jdbc.metadata;

import dev.keelson.columnar.BackgroundThreads;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Aborts a connection unless it is closed within the socket timeout. That timeout covers only
 * reads, and a write blocks while the server reads nothing.
 */
public final class WriteTimeout implements AutoCloseable {
  private final CompletableFuture<Boolean> isClosed = new CompletableFuture<>();

  public WriteTimeout(Connection connection) throws SQLException {
    if (connection.getNetworkTimeout() > 0) {
      var _ =
          isClosed
              .completeOnTimeout(false, connection.getNetworkTimeout(), TimeUnit.MILLISECONDS)
              .thenAccept(isInTime -> abortIfLate(connection, isInTime));
    }
  }

  private static void abortIfLate(Connection connection, boolean isInTime) {
    try {
      if (!isInTime) {
        connection.abort(task -> BackgroundThreads.startDetachedTask("postgres-abort", task));
      }
    } catch (SQLException e) {
      throw new IllegalStateException("The driver refused to abort a connection", e);
    }
  }

  @Override
  public void close() {
    isClosed.complete(true);
  }
}
