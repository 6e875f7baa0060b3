package dev.keelson.systemtests.harness;

import dev.keelson.cli.cluster.NodeDefinition;
import dev.keelson.cli.cluster.NodeNetwork;
import dev.keelson.testservices.LoopbackPorts;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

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
    ALL_LINKS
  }

  /** The connections that {@code sourceId} opens to {@code targetId}. */
  public record Link(String sourceId, String targetId) {}

  private final Scope scope;
  private final Map<Link, TcpProxy> proxies = new ConcurrentHashMap<>();
  private final Map<String, Integer> workerPorts = new ConcurrentHashMap<>();

  ProxyNetwork(Scope scope) {
    this.scope = scope;
  }

  @Override
  public int getMasterPort(NodeDefinition source, NodeDefinition master) {
    boolean isProxied =
        scope == Scope.ALL_LINKS || (scope == Scope.MASTER_LINKS && source.hasMasterRole());
    return isProxied && !source.equals(master)
        ? getProxyPort(new Link(source.id(), master.id()), master.port())
        : master.port();
  }

  @Override
  public List<String> getWorkerArguments(NodeDefinition worker) {
    if (scope != Scope.ALL_LINKS) {
      return List.of();
    }
    int port = workerPorts.computeIfAbsent(worker.id(), _ -> LoopbackPorts.findFreePort());
    return List.of(
        "--listen=127.0.0.1:" + port,
        "--advertise=127.0.0.1:" + getProxyPort(new Link(ANY_WORKER, worker.id()), port));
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

  private int getProxyPort(Link link, int targetPort) {
    return proxies.computeIfAbsent(link, _ -> new TcpProxy(targetPort)).getPort();
  }

  @Override
  public void close() throws IOException {
    for (TcpProxy proxy : proxies.values()) {
      proxy.close();
    }
  }
}
