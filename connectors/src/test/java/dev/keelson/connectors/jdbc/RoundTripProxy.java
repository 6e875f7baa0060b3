package dev.keelson.connectors.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;

/** A loopback proxy that counts the messages after which a PostgreSQL client awaits a response. */
final class RoundTripProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final AtomicInteger roundTripCount = new AtomicInteger();
  private final AtomicInteger remainingResponseCount = new AtomicInteger(Integer.MAX_VALUE);
  private final URI target;

  private interface SocketTask {
    void run() throws IOException;
  }

  RoundTripProxy(String jdbcUrl) throws IOException {
    target = URI.create(jdbcUrl.substring("jdbc:".length()));
    startThread(this::acceptConnections, listener);
  }

  String getJdbcUrl() {
    return "jdbc:postgresql://127.0.0.1:%d%s?sslmode=disable&gssEncMode=disable"
        .formatted(listener.getLocalPort(), target.getPath());
  }

  /** Returns the number of round trips since the previous call. */
  int takeRoundTripCount() {
    return roundTripCount.getAndSet(0);
  }

  /** Closes the client's connection in the given round trip, whose request reaches the server. */
  void dropResponse(int roundTripNumber) {
    remainingResponseCount.set(roundTripNumber);
  }

  private void acceptConnections() throws IOException {
    while (true) {
      Socket client = listener.accept();
      Socket server = new Socket(InetAddress.getLoopbackAddress(), target.getPort());
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      startThread(() -> forwardRequests(client, server), server::shutdownOutput);
      startThread(
          () -> server.getInputStream().transferTo(client.getOutputStream()), client::close);
    }
  }

  private void forwardRequests(Socket client, Socket server) throws IOException {
    DataInputStream input = new DataInputStream(new BufferedInputStream(client.getInputStream()));
    DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(server.getOutputStream()));
    // Only the startup message has no type.
    for (int type = 0; type >= 0; type = input.read()) {
      int length = input.readInt();
      byte[] body = input.readNBytes(length - Integer.BYTES);
      // These are Sync, CopyDone and a simple query. The driver does not wait after its BEGIN.
      if (type == 'S'
          || type == 'c'
          || (type == 'Q' && !new String(body, UTF_8).equals("BEGIN\0"))) {
        roundTripCount.incrementAndGet();
        if (remainingResponseCount.decrementAndGet() == 0) {
          client.close();
        }
      }
      if (type != 0) {
        output.write(type);
      }
      output.writeInt(length);
      output.write(body);
      output.flush();
    }
  }

  private static void startThread(SocketTask task, AutoCloseable resource) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try (resource) {
                task.run();
              } catch (Exception _) {
                // Either side has closed its connection.
              }
            });
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
