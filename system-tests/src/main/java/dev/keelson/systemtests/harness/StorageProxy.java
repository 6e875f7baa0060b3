package dev.keelson.systemtests.harness;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import dev.keelson.storage.hedging.HedgingHttpClient;
import dev.keelson.testservices.MinioServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Stands between the nodes and an S3 server, and stops chosen requests, so that a test can inject a
 * fault at an exact step of a commit.
 */
public final class StorageProxy implements AutoCloseable {
  private static final int MAX_REQUEST_LINE_LENGTH = 1024;

  /** Where a request stops. */
  public enum Phase {
    /** The server has not seen the request. */
    BEFORE_WRITE,
    /** The server has performed the request, and the node has not seen the response. */
    AFTER_WRITE
  }

  /** Stops the first request that matches, until the test decides its fate. */
  public static final class Breakpoint {
    private final Pattern requestLine;
    private final Phase phase;
    private final AtomicBoolean isClaimed = new AtomicBoolean();
    private final CompletableFuture<Void> arrival = new CompletableFuture<>();
    private final CompletableFuture<Boolean> isForwarded = new CompletableFuture<>();
    private final CompletableFuture<String> statusLine = new CompletableFuture<>();

    private Breakpoint(Pattern requestLine, Phase phase) {
      this.requestLine = requestLine;
      this.phase = phase;
    }

    public void waitUntilReached() throws InterruptedException {
      Conditions.waitUntil("a request matches " + requestLine, arrival::isDone);
    }

    /** Lets the request continue, and returns the status line of the server's response. */
    public String forwardRequest() throws InterruptedException {
      isForwarded.complete(true);
      Conditions.waitUntil("the server answers " + requestLine, statusLine::isDone);
      return statusLine.join();
    }

    public void dropConnection() {
      isForwarded.complete(false);
    }

    private boolean awaitDecision(Phase currentPhase) {
      if (currentPhase != phase) {
        return true;
      }
      arrival.complete(null);
      return isForwarded.join();
    }
  }

  private final MinioServer server;
  private final TcpProxy proxy;
  private final List<Breakpoint> breakpoints = new CopyOnWriteArrayList<>();

  public StorageProxy(MinioServer server) {
    this.server = server;
    proxy = new TcpProxy(server.getEndpoint().getPort(), ConnectionFilter::new);
  }

  /** Returns the variables with which a node reaches the server through this proxy. */
  public Map<String, String> getClientEnvironment() {
    Map<String, String> environment = new HashMap<>(server.getClientEnvironment());
    environment.put("AWS_ENDPOINT_URL", "http://127.0.0.1:" + proxy.getPort());
    return environment;
  }

  /** Stops the next PUT of an object whose key starts with {@code keyPrefix}. */
  public Breakpoint addBreakpoint(String keyPrefix, Phase phase) {
    return addBreakpoint("PUT", Pattern.quote(keyPrefix), phase);
  }

  /**
   * Stops the next request with the HTTP {@code method} for a key whose start matches {@code
   * keyRegex}.
   */
  public Breakpoint addBreakpoint(String method, String keyRegex, Phase phase) {
    Breakpoint breakpoint =
        new Breakpoint(
            Pattern.compile("%s /%s/%s".formatted(method, MinioServer.BUCKET, keyRegex)), phase);
    breakpoints.add(breakpoint);
    return breakpoint;
  }

  /** Drops the requests that breakpoints have stopped, and stops no further ones. */
  public void removeBreakpoints() {
    List<Breakpoint> removed = List.copyOf(breakpoints);
    breakpoints.clear();
    removed.forEach(Breakpoint::dropConnection);
  }

  private final class ConnectionFilter implements TcpProxy.ChunkFilter {
    private volatile @Nullable Breakpoint claimedBreakpoint;

    @Override
    public boolean acceptChunk(boolean isFromClient, byte[] buffer, int length) {
      String text = new String(buffer, 0, Math.min(length, MAX_REQUEST_LINE_LENGTH), ISO_8859_1);
      return isFromClient ? acceptRequest(text, buffer, length) : acceptResponse(text);
    }

    private boolean acceptRequest(String text, byte[] buffer, int length) {
      for (Breakpoint breakpoint : breakpoints) {
        // A hedge would let the node continue past the stopped request.
        if (breakpoint.requestLine.matcher(text).lookingAt()
            && new String(buffer, 0, length, ISO_8859_1).contains(HedgingHttpClient.HEDGE_HEADER)) {
          return false;
        }
        if (breakpoint.requestLine.matcher(text).lookingAt()
            && !breakpoint.isClaimed.getAndSet(true)) {
          if (text.startsWith("DELETE ") && breakpoint.phase == Phase.BEFORE_WRITE) {
            if (breakpoint.awaitDecision(Phase.BEFORE_WRITE)) {
              sendOnNewConnection(breakpoint, buffer, length);
            }
            return false;
          }
          claimedBreakpoint = breakpoint;
          return breakpoint.awaitDecision(Phase.BEFORE_WRITE);
        }
      }
      return true;
    }

    /**
     * Delivers a request without a body. While it was held, the server may have closed the idle
     * connection, or the node may have, which would end the connection before the response.
     */
    private void sendOnNewConnection(Breakpoint breakpoint, byte[] request, int length) {
      try (Socket socket =
          new Socket(InetAddress.getLoopbackAddress(), server.getEndpoint().getPort())) {
        socket.getOutputStream().write(request, 0, length);
        breakpoint.statusLine.complete(
            requireNonNull(
                new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1))
                    .readLine()));
      } catch (IOException e) {
        breakpoint.statusLine.completeExceptionally(e);
      }
    }

    private boolean acceptResponse(String text) {
      Breakpoint breakpoint = claimedBreakpoint;
      String statusLine =
          text.lines()
              .filter(line -> line.startsWith("HTTP/1.1 ") && !line.startsWith("HTTP/1.1 100"))
              .findFirst()
              .orElse("");
      if (breakpoint == null || statusLine.isEmpty()) {
        return true;
      }
      claimedBreakpoint = null;
      breakpoint.statusLine.complete(statusLine);
      return breakpoint.awaitDecision(Phase.AFTER_WRITE);
    }
  }

  @Override
  public void close() throws IOException {
    removeBreakpoints();
    proxy.close();
  }
}
