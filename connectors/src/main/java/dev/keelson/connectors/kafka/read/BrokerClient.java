package dev.keelson.connectors.kafka.read;

import dev.keelson.spi.read.ReaderStatus;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Nonblocking connections to the brokers of one topic. Kafka's own network layer provides TLS,
 * SASL, version negotiation, reconnection and metadata. Throws {@link KafkaException}. Not
 * thread-safe.
 */
final class BrokerClient implements AutoCloseable {
  private static final int MAX_IN_FLIGHT_REQUEST_COUNT = 2;

  private final Metrics metrics = new Metrics();
  private final ApiVersions apiVersions = new ApiVersions();
  private final Metadata metadata;
  private final NetworkClient client;
  private long metadataRequestTimeMillis = ReaderStatus.UNKNOWN_TIME;
  private long discoveryTimeMillis = ReaderStatus.UNKNOWN_TIME;

  BrokerClient(String topic, ConsumerConfig configuration) {
    LogContext logContext = new LogContext("[Topic " + topic + "] ");
    metadata =
        new Metadata(
            configuration.getLong(ConsumerConfig.RETRY_BACKOFF_MS_CONFIG),
            configuration.getLong(ConsumerConfig.RETRY_BACKOFF_MAX_MS_CONFIG),
            configuration.getLong(ConsumerConfig.METADATA_MAX_AGE_CONFIG),
            logContext,
            new ClusterResourceListeners()) {
          @Override
          protected MetadataRequest.Builder newMetadataRequestBuilder() {
            metadataRequestTimeMillis = System.currentTimeMillis();
            return MetadataRequest.Builder.forTopicNames(List.of(topic), false);
          }

          // The client has at most one metadata request in flight.
          @Override
          public synchronized void update(
              int requestVersion,
              MetadataResponse response,
              boolean isPartialUpdate,
              long nowMillis) {
            super.update(requestVersion, response, isPartialUpdate, nowMillis);
            discoveryTimeMillis = metadataRequestTimeMillis;
          }
        };
    List<String> servers = configuration.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG);
    ClientUtils.maybeBootstrapMetadataSynchronously(configuration, servers, metadata);
    client =
        ClientUtils.createNetworkClient(
            configuration,
            servers,
            metrics,
            "keelson",
            logContext,
            apiVersions,
            Time.SYSTEM,
            MAX_IN_FLIGHT_REQUEST_COUNT,
            metadata,
            null,
            null);
  }

  /** Returns when the current metadata was requested. */
  long getDiscoveryTimeMillis() {
    return discoveryTimeMillis;
  }

  Metadata getMetadata() {
    return metadata;
  }

  /** Returns whether a request can be sent now, and otherwise starts to connect. */
  boolean prepareConnection(Node broker) {
    NetworkClientUtils.maybeThrowAuthFailure(client, broker);
    return client.ready(broker, Time.SYSTEM.milliseconds());
  }

  /** Requires a connection to {@code broker} that is ready. */
  short getMaxFetchVersion(Node broker) {
    return apiVersions.get(broker.idString()).latestUsableVersion(ApiKeys.FETCH);
  }

  /** Calls {@code callback} exactly once, in {@link #pollNetwork}, also after a timeout. */
  void sendRequest(
      Node broker,
      AbstractRequest.Builder<?> request,
      Consumer<ClientResponse> callback,
      int timeoutMillis) {
    long nowMillis = Time.SYSTEM.milliseconds();
    client.send(
        client.newClientRequest(
            broker.idString(), request, nowMillis, true, timeoutMillis, callback::accept),
        nowMillis);
  }

  void pollNetwork(long timeoutMillis) {
    client.poll(timeoutMillis, Time.SYSTEM.milliseconds());
    metadata.maybeThrowAnyException();
  }

  @Override
  public void close() {
    try (metrics;
        metadata) {
      client.close();
    }
  }
}
