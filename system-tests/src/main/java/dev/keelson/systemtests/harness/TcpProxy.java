package dev.keelson.systemtests.harness;

import dev.keelson.columnar.BackgroundThreads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Forwards loopback TCP connections to one port. While it is blocked it forwards nothing, not even
 * the end of a connection, as when a network drops packets that TCP later retransmits.
 */
public final class TcpProxy implements AutoCloseable {
  private static final int BUFFER_BYTES = 16 << 10;

  /** Sees the bytes of one connection before they are forwarded. It may block. */
  interface ChunkFilter {
    /** Returns false to drop the chunk and close the connection. */
    boolean acceptChunk(boolean isFromClient, byte[] buffer, int length)
        throws InterruptedException;
  }

  private final Supplier<ChunkFilter> filterFactory;
  private final ServerSocket serverSocket;
  private final int targetPort;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private boolean isBlocked;

  public TcpProxy(int targetPort) {
    this(0, targetPort);
  }

  /** Listens on {@code listenPort}, or on any free port if it is 0. */
  public TcpProxy(int listenPort, int targetPort) {
    this(listenPort, targetPort, () -> (_, _, _) -> true);
  }

  TcpProxy(int targetPort, Supplier<ChunkFilter> filterFactory) {
    this(0, targetPort, filterFactory);
  }

  private TcpProxy(int listenPort, int targetPort, Supplier<ChunkFilter> filterFactory) {
    this.filterFactory = filterFactory;
    this.targetPort = targetPort;
    try {
      serverSocket = new ServerSocket(listenPort, 1024, InetAddress.getLoopbackAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    BackgroundThreads.startDetachedTask("tcp-proxy", this::acceptConnections);
  }

  public int getPort() {
    return serverSocket.getLocalPort();
  }

  public synchronized void setBlocked(boolean blocked) {
    isBlocked = blocked;
    notifyAll();
  }

  private synchronized void waitUntilUnblocked() throws InterruptedException {
    while (isBlocked) {
      wait();
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = serverSocket.accept();
        BackgroundThreads.startDetachedTask("tcp-proxy", () -> serveConnection(client));
      }
    } catch (IOException e) {
      // close() closed serverSocket.
    }
  }

  private void serveConnection(Socket client) {
    Socket target = new Socket();
    sockets.addAll(List.of(client, target));
    try {
      waitUntilUnblocked();
      target.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), targetPort));
      ChunkFilter filter = filterFactory.get();
      BackgroundThreads.startDetachedTask(
          "tcp-proxy", () -> forwardBytes(target, client, filter, false));
      forwardBytes(client, target, filter, true);
    } catch (IOException | InterruptedException e) {
      closeSockets(List.of(client, target));
    }
  }

  private void forwardBytes(
      Socket source, Socket destination, ChunkFilter filter, boolean isFromClient) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try {
      try {
        destination.setTcpNoDelay(true);
        for (int length = source.getInputStream().read(buffer);
            length >= 0 && filter.acceptChunk(isFromClient, buffer, length);
            length = source.getInputStream().read(buffer)) {
          waitUntilUnblocked();
          destination.getOutputStream().write(buffer, 0, length);
        }
      } finally {
        waitUntilUnblocked();
      }
    } catch (IOException | InterruptedException e) {
      // One side closed the connection; the other side is closed below.
    }
    closeSockets(List.of(source, destination));
  }

  private void closeSockets(Collection<Socket> closing) {
    for (Socket socket : closing) {
      sockets.remove(socket);
      try {
        socket.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public void close() throws IOException {
    serverSocket.close();
    closeSockets(List.copyOf(sockets));
    setBlocked(false);
  }
}
