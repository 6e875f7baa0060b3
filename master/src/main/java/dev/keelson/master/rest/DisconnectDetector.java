package dev.keelson.master.rest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Tells whether the client of a request has closed its connection. The JDK's HTTP server does not
 * expose its sockets, so this reads the kernel's table of TCP connections. On a system without that
 * table, a client never counts as disconnected. Not thread-safe.
 */
final class DisconnectDetector {
  private static final List<Path> SOCKET_TABLES =
      List.of(Path.of("/proc/net/tcp6"), Path.of("/proc/net/tcp"));
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  // A read of the table can skip a row while other sockets open and close.
  private static final int MIN_MISS_COUNT = 3;
  private static final String ESTABLISHED_STATE = "01";
  private static final String LISTENING_STATE = "0A";

  private final int serverPort;
  private final int clientPort;
  private long lastCheckNanos = System.nanoTime();
  private int missCount;

  DisconnectDetector(int serverPort, int clientPort) {
    this.serverPort = serverPort;
    this.clientPort = clientPort;
  }

  /** May be called at any rate. */
  boolean isDisconnected() {
    if (System.nanoTime() - lastCheckNanos >= CHECK_INTERVAL_NANOS) {
      String sockets = readSocketTables();
      // The server's own socket proves that the tables describe this process.
      boolean isMissing =
          hasSocket(sockets, 0, LISTENING_STATE)
              && !hasSocket(sockets, clientPort, ESTABLISHED_STATE);
      missCount = isMissing ? missCount + 1 : 0;
      lastCheckNanos = System.nanoTime();
    }
    return missCount >= MIN_MISS_COUNT;
  }

  private boolean hasSocket(String sockets, int remotePort, String state) {
    return Pattern.compile(":%04X \\p{XDigit}+:%04X %s ".formatted(serverPort, remotePort, state))
        .matcher(sockets)
        .find();
  }

  private static String readSocketTables() {
    StringBuilder sockets = new StringBuilder();
    try {
      for (Path table : SOCKET_TABLES) {
        if (Files.exists(table)) {
          sockets.append(Files.readString(table));
        }
      }
    } catch (IOException e) {
      return "";
    }
    return sockets.toString();
  }
}
