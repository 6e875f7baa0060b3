package dev.keelson.connectors.kafka.metadata;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;

/**
 * Asks further brokers while a client's metadata is overdue. Kafka's client asks one broker, and
 * prefers a connection that is being established to a new one. A paused broker accepts connections,
 * so it keeps being chosen, and each attempt lasts for the request timeout. Not thread-safe.
 */
final class MetadataFallback {
  private static final long FIRST_REQUEST_DELAY_MILLIS = 1000;

  /** After each such interval, one more broker is asked. */
  private static final long REQUEST_INTERVAL_MILLIS = 250;

  /** Kafka's client numbers the bootstrap servers downward from -1. */
  private static final int FIRST_CONNECTION_ID = -1_000_000;

  private static final long NOT_DUE = Long.MAX_VALUE;

  private final NetworkClient client;
  private final ApiVersions apiVersions;
  private final Metadata metadata;
  private final Supplier<MetadataRequest.Builder> requests;
  private final Time time;

  /** Each has a connection of its own, so that no pending fetch delays the response. */
  private final Map<String, Node> nodesByAddress = new HashMap<>();

  private final Map<Node, Long> nextRequestMillisByNode = new HashMap<>();
  private List<Node> bootstrapServers = List.of();
  private int updateVersion;
  private long dueMillis = NOT_DUE;

  MetadataFallback(
      NetworkClient client,
      ApiVersions apiVersions,
      Metadata metadata,
      Supplier<MetadataRequest.Builder> requests,
      Time time) {
    this.client = client;
    this.apiVersions = apiVersions;
    this.metadata = metadata;
    this.requests = requests;
    this.time = time;
  }

  /** Precedes each poll of the client. */
  void sendRequests() {
    long nowMillis = time.milliseconds();
    Cluster cluster = metadata.fetch();
    if (cluster.isBootstrapConfigured()) {
      bootstrapServers = cluster.nodes();
    }
    if (updateVersion != metadata.updateVersion()) {
      updateVersion = metadata.updateVersion();
      dueMillis = NOT_DUE;
    }
    if (metadata.timeToNextUpdate(nowMillis) == 0) {
      dueMillis = Math.min(dueMillis, nowMillis);
    }
    if (dueMillis <= nowMillis - FIRST_REQUEST_DELAY_MILLIS) {
      listNodes(cluster).stream()
          .limit(1 + (nowMillis - dueMillis - FIRST_REQUEST_DELAY_MILLIS) / REQUEST_INTERVAL_MILLIS)
          .forEach(node -> sendRequest(node, nowMillis));
    }
  }

  /** The cached metadata lacks a broker that has just rejoined, but the bootstrap list may not. */
  private Set<Node> listNodes(Cluster cluster) {
    List<Node> brokers = new ArrayList<>(bootstrapServers);
    brokers.addAll(cluster.nodes());
    Set<Node> nodes = new LinkedHashSet<>();
    for (Node broker : brokers) {
      Node candidate =
          new Node(FIRST_CONNECTION_ID - nodesByAddress.size(), broker.host(), broker.port());
      nodes.add(
          nodesByAddress.computeIfAbsent(
              Utils.formatAddress(broker.host(), broker.port()), _ -> candidate));
    }
    return nodes;
  }

  private void sendRequest(Node node, long nowMillis) {
    if (nowMillis >= nextRequestMillisByNode.getOrDefault(node, Long.MIN_VALUE)
        && prepareConnection(node, nowMillis)) {
      nextRequestMillisByNode.put(node, nowMillis + REQUEST_INTERVAL_MILLIS);
      int requestedVersion = updateVersion;
      client.send(
          client.newClientRequest(
              node.idString(),
              requests.get(),
              nowMillis,
              true,
              (int) KafkaTable.REQUEST_TIMEOUT.toMillis(),
              response -> handleResponse(response, requestedVersion)),
          nowMillis);
    }
  }

  /** While its own update is due, the client connects but reports no connection as ready. */
  private boolean prepareConnection(Node node, long nowMillis) {
    var _ = client.ready(node, nowMillis);
    return apiVersions.get(node.idString()) != null
        && !client.connectionFailed(node)
        && !client.hasInFlightRequests(node.idString())
        && client.throttleDelayMs(node, nowMillis) == 0;
  }

  /** A broker that has just started may have no metadata, and an address may have been reused. */
  private void handleResponse(ClientResponse response, int requestedVersion) {
    String clusterId = metadata.fetch().clusterResource().clusterId();
    if (metadata.updateVersion() == requestedVersion
        && response.responseBody() instanceof MetadataResponse body
        && !body.brokers().isEmpty()
        && (clusterId == null || clusterId.equals(body.clusterId()))) {
      metadata.updateWithCurrentRequestVersion(body, false, time.milliseconds());
    }
  }
}
