package dev.keelson.systemtests.harness;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.keelson.cli.cluster.NodeDefinition;
import dev.keelson.cli.cluster.NodeNetwork;
import dev.keelson.testservices.LoopbackPorts;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Routes the links between local nodes through {@link TcpProxy}s, so that each can be blocked. */
public final class ProxyNetwork implements NodeNetwork, AutoCloseable {
  /** The source of the link into a worker's data port, which all other workers share. */
  public static final String ANY_WORKER = "*";

  /**
   * Which links pass through proxies. A proxy costs CPU and turns a refused connection into a
   * closed one.
   */
  public enum Scope {
    NO_LINKS,
    MASTER_LINKS,
    /** As {@link #MASTER_LINKS}, and each worker serves its metrics. */
    MASTER_LINKS_WITH_METRICS,
    ALL_LINKS
  }

  /** The connections that {@code sourceId} opens to {@code targetId}. */
  public record Link(String sourceId, String targetId) {}

  // The node id in a serialized HandshakeRequest, between the tags of fields 3 and 4.
  private static final Pattern CLIENT_ID =
      Pattern.compile("\\x1a.(worker-\\d+)\\x20", Pattern.DOTALL);

  private final Scope scope;
  // Guarded by this network's monitor.
  private final Set<Link> blockedWorkerPairs = new HashSet<>();
  private final Map<Link, TcpProxy> proxies = new ConcurrentHashMap<>();
  private final Map<String, Integer> workerPorts = new ConcurrentHashMap<>();
  private final Map<String, Integer> httpPorts = new ConcurrentHashMap<>();

  ProxyNetwork(Scope scope) {
    this.scope = scope;
  }

  @Override
  public int getMasterPort(NodeDefinition source, NodeDefinition master) {
    boolean isProxied =
        scope == Scope.ALL_LINKS || (scope != Scope.NO_LINKS && source.hasMasterRole());
    return isProxied && !source.equals(master)
        ? getProxyPort(new Link(source.id(), master.id()), master.port())
        : master.port();
  }

  @Override
  public List<String> getWorkerArguments(NodeDefinition worker) {
    if (scope == Scope.MASTER_LINKS_WITH_METRICS) {
      return List.of("--http-listen=127.0.0.1:" + getHttpPort(worker));
    }
    if (scope != Scope.ALL_LINKS) {
      return List.of();
    }
    int port = workerPorts.computeIfAbsent(worker.id(), _ -> LoopbackPorts.findFreePort());
    return List.of(
        "--listen=127.0.0.1:" + port,
        "--advertise=127.0.0.1:" + getProxyPort(new Link(ANY_WORKER, worker.id()), port));
  }

  /** Returns the port on which {@code worker} serves its metrics. */
  public int getHttpPort(NodeDefinition worker) {
    return httpPorts.computeIfAbsent(worker.id(), _ -> LoopbackPorts.findFreePort());
  }

  /**
   * Blocks or unblocks the links that match {@code selector}, of which there must be at least one.
   */
  public void setBlocked(Predicate<Link> selector, boolean blocked) {
    List<TcpProxy> selected =
        proxies.entrySet().stream()
            .filter(entry -> selector.test(entry.getKey()))
            .map(Map.Entry::getValue)
            .toList();
    if (selected.isEmpty()) {
      throw new IllegalArgumentException("selector matches no link of the scope " + scope);
    }
    selected.forEach(proxy -> proxy.setBlocked(blocked));
  }

  /** Blocks the connections that one worker opens to another, but not the opposite ones. */
  public synchronized void blockWorkerPair(String sourceId, String targetId) {
    if (scope != Scope.ALL_LINKS) {
      throw new IllegalStateException("scope is %s; expected ALL_LINKS".formatted(scope));
    }
    blockedWorkerPairs.add(new Link(sourceId, targetId));
  }

  public synchronized void unblockWorkerPairs() {
    blockedWorkerPairs.clear();
    notifyAll();
  }

  private synchronized void waitUntilUnblocked(Link pair) throws InterruptedException {
    while (blockedWorkerPairs.contains(pair)) {
      wait();
    }
  }

  private int getProxyPort(Link link, int targetPort) {
    return proxies
        .computeIfAbsent(link, _ -> new TcpProxy(targetPort, () -> new PairFilter(link)))
        .getPort();
  }

  /** Learns a connection's source from its handshake, and stops it while that pair is blocked. */
  private final class PairFilter implements TcpProxy.ChunkFilter {
    private volatile Link pair;

    PairFilter(Link link) {
      pair = link;
    }

    @Override
    public boolean acceptChunk(boolean isFromClient, byte[] buffer, int length)
        throws InterruptedException {
      if (isFromClient && pair.sourceId().equals(ANY_WORKER)) {
        Matcher matcher = CLIENT_ID.matcher(new String(buffer, 0, length, ISO_8859_1));
        if (matcher.find()) {
          pair = new Link(matcher.group(1), pair.targetId());
        }
      }
      waitUntilUnblocked(pair);
      return true;
    }
  }

  @Override
  public void close() throws IOException {
    unblockWorkerPairs();
    for (TcpProxy proxy : proxies.values()) {
      proxy.close();
    }
  }
}
