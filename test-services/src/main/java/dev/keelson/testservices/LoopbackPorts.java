package dev.keelson.testservices;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;

/** Finds free TCP ports on the loopback interface for servers that cannot bind port 0. */
public final class LoopbackPorts {
  // Below the ephemeral range, so that no outgoing connection takes a port before its server binds
  // it.
  private static final int MIN_PORT = 10_000;
  private static final int MAX_PORT = 32_000;

  // A port is unbound until its server starts and while it restarts. Binding the UDP port of the
  // same number reserves it against concurrent test JVMs and local clusters until this JVM exits.
  private static final List<DatagramSocket> reservations = new CopyOnWriteArrayList<>();

  private LoopbackPorts() {}

  public static int findFreePort() {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    while (true) {
      int port = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT);
      try {
        reservations.add(new DatagramSocket(port, loopback));
        new ServerSocket(port, 1, loopback).close();
        return port;
      } catch (BindException e) {
        // The port is reserved or in use; try another.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
