package dev.keelson.connectors.kafka.metadata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.keelson.columnar.BackgroundThreads;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.memory.SimpleMemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ChannelBuilders;
import org.apache.kafka.common.network.ChannelState;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Finds a bootstrap server that answers in Kafka's protocol. The admin client and the producer
 * allocate whatever length the first four bytes of a response state. For another service's response
 * or a TLS alert that is hundreds of megabytes, so they connect only to a server that was probed.
 */
final class BrokerProbe {
  private static final int MAX_RESPONSE_BYTES = 64 * 1024;
  private static final long POLL_TIMEOUT_MILLIS = 100;
  private static final String CONNECTION_ID = "0";

  private final AdminClientConfig configuration;

  /** Records a length that no answer to the probe has, instead of allocating it. */
  private static final class ResponseMemory extends SimpleMemoryPool {
    boolean hasInvalidLength;

    ResponseMemory() {
      super(MAX_RESPONSE_BYTES, MAX_RESPONSE_BYTES, false, null);
    }

    @Override
    public ByteBuffer tryAllocate(int byteCount) {
      hasInvalidLength |= byteCount > MAX_RESPONSE_BYTES;
      return super.tryAllocate(hasInvalidLength ? 1 : byteCount);
    }
  }

  BrokerProbe(AdminClientConfig configuration) {
    this.configuration = configuration;
  }

  /** Returns the host and port of the first bootstrap server that answers. */
  String findBroker() throws ExecutionException, InterruptedException {
    List<Callable<String>> probes = new ArrayList<>();
    for (InetSocketAddress server :
        ClientUtils.parseAndValidateAddresses(
            configuration.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG),
            configuration.getString(AdminClientConfig.CLIENT_DNS_LOOKUP_CONFIG))) {
      for (InetAddress address : resolveHost(server)) {
        probes.add(
            () -> {
              String name = Utils.formatAddress(server.getHostString(), server.getPort());
              while (!requestVersions(new InetSocketAddress(address, server.getPort()), name)) {
                Thread.sleep(POLL_TIMEOUT_MILLIS);
              }
              return name;
            });
      }
    }
    int timeoutMillis = configuration.getInt(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG);
    try (ExecutorService executor =
        BackgroundThreads.createExecutor("kafka-probe", probes.size())) {
      return executor.invokeAny(probes, timeoutMillis, MILLISECONDS);
    } catch (java.util.concurrent.TimeoutException _) {
      throw new TimeoutException("No broker answered within %d ms".formatted(timeoutMillis));
    }
  }

  private static InetAddress[] resolveHost(InetSocketAddress server) {
    try {
      return InetAddress.getAllByName(server.getHostString());
    } catch (UnknownHostException e) {
      throw new KafkaException(e);
    }
  }

  /** Returns false if the connection fails or ends without a response. */
  private boolean requestVersions(InetSocketAddress address, String name)
      throws InterruptedException {
    ResponseMemory memory = new ResponseMemory();
    try (Metrics metrics = new Metrics();
        Selector selector = createSelector(metrics, memory)) {
      int bufferBytes = Selectable.USE_DEFAULT_BUFFER_SIZE;
      selector.connect(CONNECTION_ID, address, bufferBytes, bufferBytes);
      boolean hasSent = false;
      while (!Thread.interrupted()) {
        selector.poll(POLL_TIMEOUT_MILLIS);
        if (memory.hasInvalidLength) {
          throw new ConfigException(
              "%s does not answer in Kafka's protocol; check 'properties.bootstrap.servers' and 'properties.security.protocol'"
                  .formatted(name));
        }
        if (!selector.completedReceives().isEmpty()) {
          return true;
        }
        ChannelState endState = selector.disconnected().get(CONNECTION_ID);
        if (endState != null) {
          if (endState.exception() != null) {
            throw endState.exception();
          }
          return false;
        }
        if (!hasSent
            && selector.isChannelReady(CONNECTION_ID)
            && selector.channel(CONNECTION_ID).isConnected()) {
          ApiVersionsRequest request = new ApiVersionsRequest.Builder().build((short) 0);
          RequestHeader header =
              new RequestHeader(request.apiKey(), request.version(), "keelson", 0);
          selector.send(new NetworkSend(CONNECTION_ID, request.toSend(header)));
          hasSent = true;
        }
      }
      throw new InterruptedException();
    } catch (IOException _) {
      return false;
    }
  }

  /** A broker answers an ApiVersions request before the SASL handshake. */
  private Selector createSelector(Metrics metrics, ResponseMemory memory) {
    SecurityProtocol protocol =
        switch (SecurityProtocol.forName(
            configuration.getString(AdminClientConfig.SECURITY_PROTOCOL_CONFIG))) {
          case PLAINTEXT, SASL_PLAINTEXT -> SecurityProtocol.PLAINTEXT;
          case SSL, SASL_SSL -> SecurityProtocol.SSL;
        };
    LogContext logContext = new LogContext();
    return new Selector(
        NetworkReceive.UNLIMITED,
        Selector.NO_IDLE_TIMEOUT_MS,
        metrics,
        Time.SYSTEM,
        "keelson",
        Map.of(),
        false,
        false,
        ChannelBuilders.clientChannelBuilder(
            protocol, JaasContext.Type.CLIENT, configuration, null, null, Time.SYSTEM, logContext),
        memory,
        logContext);
  }
}
