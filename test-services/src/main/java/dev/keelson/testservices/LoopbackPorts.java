package dev.keelson.testservices;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/** Finds free TCP ports on the loopback interface for servers that cannot bind port 0. */
public final class LoopbackPorts {
  // Below the ephemeral range, so that no outgoing connection takes a port before its server binds
  // it.
  private static final int MIN_PORT = 10_000;
  private static final int MAX_PORT = 32_000;

  private LoopbackPorts() {}

  public static int findFreePort() {
    while (true) {
      int port = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT);
      try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return port;
      } catch (BindException e) {
        // The port is in use; try another.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
