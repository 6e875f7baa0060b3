package dev.keelson.connectors.kafka.metadata;

import dev.keelson.connectors.kafka.network.ResponseAllocator;
import dev.keelson.spi.read.ReaderStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Nonblocking connections to the brokers of one topic. Kafka's own network layer provides TLS,
 * SASL, version negotiation, reconnection and metadata. Throws {@link KafkaException}. Not
 * thread-safe.
 */
public final class BrokerClient implements AutoCloseable {
  private static final int MAX_IN_FLIGHT_REQUEST_COUNT = 2;
  private static final long POLL_TIMEOUT_MILLIS = 20;

  private final MonotonicTime time = new MonotonicTime();

  private final ApiVersions apiVersions = new ApiVersions();
  private final KafkaTable table;
  private final Metadata metadata;
  private final NetworkClient client;
  private final MetadataFallback fallback;
  private long metadataRequestCount;
  private boolean hasLoggedIn;

  public BrokerClient(KafkaTable table, AbstractConfig configuration) {
    this(table, configuration, ResponseAllocator.HEAP);
  }

  public BrokerClient(KafkaTable table, AbstractConfig configuration, ResponseAllocator allocator) {
    this(table, List.of(table.getTopic()), configuration, allocator);
  }

  /** Keeps the metadata of {@code topics} and of all brokers. */
  BrokerClient(
      KafkaTable table,
      List<String> topics,
      AbstractConfig configuration,
      ResponseAllocator allocator) {
    this.table = table;
    LogContext logContext = new LogContext("[Topic " + table.getTopic() + "] ");
    metadata =
        new Metadata(
            configuration.getLong(CommonClientConfigs.RETRY_BACKOFF_MS_CONFIG),
            configuration.getLong(CommonClientConfigs.RETRY_BACKOFF_MAX_MS_CONFIG),
            configuration.getLong(CommonClientConfigs.METADATA_MAX_AGE_CONFIG),
            logContext,
            new ClusterResourceListeners()) {
          @Override
          protected MetadataRequest.Builder newMetadataRequestBuilder() {
            return createMetadataRequest(topics);
          }
        };
    List<String> servers = configuration.getList(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG);
    ClientUtils.maybeBootstrapMetadataSynchronously(configuration, servers, metadata);
    client =
        table
            .getClients()
            .createFetchClient(
                configuration,
                metadata,
                MAX_IN_FLIGHT_REQUEST_COUNT,
                allocator,
                apiVersions,
                time,
                logContext);
    fallback =
        new MetadataFallback(
            client, apiVersions, metadata, () -> createMetadataRequest(topics), time);
  }

  private MetadataRequest.Builder createMetadataRequest(List<String> topics) {
    metadataRequestCount++;
    return MetadataRequest.Builder.forTopicNames(topics, false);
  }

  /** Returns how often the client has refreshed its metadata, or begun to. */
  long getMetadataRequestCount() {
    return metadataRequestCount;
  }

  long getMonotonicMillis() {
    return time.milliseconds();
  }

  /** Converts a result of {@link #getMonotonicMillis}, and keeps an unknown time. */
  long toWallClockMillis(long monotonicMillis) {
    return monotonicMillis == ReaderStatus.UNKNOWN_TIME
        ? ReaderStatus.UNKNOWN_TIME
        : time.toWallClockMillis(monotonicMillis);
  }

  public Metadata getMetadata() {
    return metadata;
  }

  /** Returns whether a request can be sent now, and otherwise starts to connect. */
  public boolean prepareConnection(Node broker) {
    if (client.authenticationException(broker) instanceof AuthenticationException refusal) {
      table.tolerateRefusedLogin(refusal);
    }
    return client.ready(broker, time.milliseconds());
  }

  /** The callbacks of its pending requests are called in the next {@link #pollNetwork}. */
  public void closeConnection(Node broker) {
    client.disconnect(broker.idString());
  }

  public boolean hasConnectionFailed(Node broker) {
    return client.connectionFailed(broker);
  }

  /** Requires a connection to {@code broker} that is ready. */
  public short getMaxFetchVersion(Node broker) {
    return apiVersions.get(broker.idString()).latestUsableVersion(ApiKeys.FETCH);
  }

  /** Calls {@code callback} exactly once, in {@link #pollNetwork}, also after a timeout. */
  public void sendRequest(
      Node broker,
      AbstractRequest.Builder<?> request,
      Consumer<ClientResponse> callback,
      int timeoutMillis) {
    long nowMillis = time.milliseconds();
    client.send(
        client.newClientRequest(
            broker.idString(), request, nowMillis, true, timeoutMillis, callback::accept),
        nowMillis);
  }

  /** Sends {@code request} to the broker {@code brokerId}, and blocks until its response. */
  public AbstractResponse awaitResponse(
      int brokerId, AbstractRequest.Builder<?> request, long deadlineNanos) {
    List<ClientResponse> responses = new ArrayList<>();
    boolean hasSent = false;
    while (responses.isEmpty() && deadlineNanos - System.nanoTime() > 0) {
      Node broker = metadata.fetch().nodeById(brokerId);
      if (broker == null) {
        metadata.requestUpdate(false);
      } else if (!hasSent && prepareConnection(broker)) {
        sendRequest(broker, request, responses::add, (int) KafkaTable.REQUEST_TIMEOUT.toMillis());
        hasSent = true;
      }
      pollNetwork(POLL_TIMEOUT_MILLIS);
    }
    if (responses.isEmpty() || !responses.getFirst().hasResponse()) {
      throw new TimeoutException(
          "Broker %d did not answer the request %s".formatted(brokerId, request.apiKey()));
    }
    return responses.getFirst().responseBody();
  }

  /** Makes the current or the next {@link #pollNetwork} return. Any thread may call it. */
  public void interruptPoll() {
    client.wakeup();
  }

  /** Receives at most one response per connection. */
  public void pollNetwork(long timeoutMillis) {
    fallback.sendRequests();
    client.poll(timeoutMillis, time.milliseconds());
    if (!hasLoggedIn && metadata.fetch().clusterResource().clusterId() != null) {
      hasLoggedIn = true;
      table.recordAcceptedLogin();
    }
    try {
      metadata.maybeThrowAnyException();
    } catch (AuthenticationException e) {
      table.tolerateRefusedLogin(e);
    }
  }

  @Override
  public void close() {
    try (metadata) {
      client.close();
    }
  }
}
