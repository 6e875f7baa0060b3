package dev.keelson.connectors.kafka.network;

import dev.keelson.columnar.MemoryBudget;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.MetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.KafkaAdminClient;
import org.apache.kafka.clients.admin.internals.AdminMetadataManager;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.internals.ProducerInterceptors;
import org.apache.kafka.clients.producer.internals.ProducerMetadata;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Creates Kafka's clients with a {@link ResponseLimit} on every connection. They have no setting
 * for that, and accept a network client only in package-private factories. Throws {@link
 * KafkaException}.
 *
 * @param refusalListener gets the description of each refused response, on any thread
 */
public record KafkaClients(Consumer<String> refusalListener) {
  /** Unlike records, other responses take several times their length once they are parsed. */
  private static final long MAX_METADATA_BYTES =
      MemoryBudget.getProcessBudget().getMaxUnreservedAllocationBytes() / 16;

  /** The admin client applies its own timeout to each request. */
  private static final int ADMIN_REQUEST_TIMEOUT_MILLIS = 3_600_000;

  /** Exactly one of {@code metadata} and {@code metadataUpdater} is present. */
  private record Role(
      @Nullable Metadata metadata,
      @Nullable MetadataUpdater metadataUpdater,
      int maxInFlightRequestCount,
      int requestTimeoutMillis,
      long maxResponseBytes,
      ResponseAllocator allocator) {}

  public Admin createAdmin(Map<String, Object> properties) {
    AdminClientConfig configuration = new AdminClientConfig(properties);
    LogContext logContext = new LogContext("[Admin] ");
    AdminMetadataManager metadata =
        new AdminMetadataManager(
            logContext,
            configuration.getLong(AdminClientConfig.RETRY_BACKOFF_MS_CONFIG),
            configuration.getLong(AdminClientConfig.METADATA_MAX_AGE_CONFIG),
            false);
    metadata.update(
        Cluster.bootstrap(
            ClientUtils.parseAndValidateAddresses(
                listServers(configuration),
                configuration.getString(AdminClientConfig.CLIENT_DNS_LOOKUP_CONFIG))),
        Time.SYSTEM.milliseconds());
    NetworkClient network =
        createNetworkClient(
            configuration,
            new Role(
                null,
                metadata.updater(),
                1,
                ADMIN_REQUEST_TIMEOUT_MILLIS,
                MAX_METADATA_BYTES,
                ResponseAllocator.HEAP),
            new ApiVersions(),
            new Metrics(),
            Time.SYSTEM,
            logContext);
    return callFactory(
        network,
        () -> {
          Method factory =
              KafkaAdminClient.class.getDeclaredMethod(
                  "createInternal",
                  AdminClientConfig.class,
                  AdminMetadataManager.class,
                  KafkaClient.class,
                  Time.class);
          factory.setAccessible(true);
          return (Admin) factory.invoke(null, configuration, metadata, network, Time.SYSTEM);
        });
  }

  public static ProducerConfig parseProducerProperties(Map<String, Object> properties) {
    Map<String, Object> allProperties = new HashMap<>(properties);
    allProperties.put(ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
    allProperties.put(ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
    return new ProducerConfig(allProperties);
  }

  @SuppressWarnings("unchecked")
  public MonitoredProducer createProducer(Map<String, Object> properties) {
    ProducerConfig configuration = parseProducerProperties(properties);
    LogContext logContext = new LogContext("[Producer] ");
    ProducerMetadata metadata =
        new ProducerMetadata(
            configuration.getLong(ProducerConfig.RETRY_BACKOFF_MS_CONFIG),
            configuration.getLong(ProducerConfig.RETRY_BACKOFF_MAX_MS_CONFIG),
            configuration.getLong(ProducerConfig.METADATA_MAX_AGE_CONFIG),
            configuration.getLong(ProducerConfig.METADATA_MAX_IDLE_CONFIG),
            logContext,
            new ClusterResourceListeners());
    ClientUtils.maybeBootstrapMetadataSynchronously(
        configuration, listServers(configuration), metadata);
    ApiVersions apiVersions = new ApiVersions();
    Role role =
        new Role(
            metadata,
            null,
            configuration.getInt(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION),
            configuration.getInt(ProducerConfig.REQUEST_TIMEOUT_MS_CONFIG),
            MAX_METADATA_BYTES,
            ResponseAllocator.HEAP);
    Metrics metrics = new Metrics();
    NetworkClient network =
        createNetworkClient(configuration, role, apiVersions, metrics, Time.SYSTEM, logContext);
    KafkaProducer<byte[], byte[]> producer =
        callFactory(
            network,
            () -> {
              Constructor<?> factory =
                  KafkaProducer.class.getDeclaredConstructor(
                      ProducerConfig.class,
                      Serializer.class,
                      Serializer.class,
                      ProducerMetadata.class,
                      KafkaClient.class,
                      ProducerInterceptors.class,
                      ApiVersions.class,
                      Time.class);
              factory.setAccessible(true);
              return (KafkaProducer<byte[], byte[]>)
                  factory.newInstance(
                      configuration, null, null, metadata, network, null, apiVersions, Time.SYSTEM);
            });
    return new MonitoredProducer(
        producer, metrics, configuration, new ProducerTransaction(producer, network));
  }

  /** Creates a client whose responses may hold records. */
  public NetworkClient createFetchClient(
      AbstractConfig configuration,
      Metadata metadata,
      int maxInFlightRequestCount,
      ResponseAllocator allocator,
      ApiVersions apiVersions,
      Time time,
      LogContext logContext) {
    Role role =
        new Role(
            metadata,
            null,
            maxInFlightRequestCount,
            configuration.getInt(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG),
            Long.MAX_VALUE,
            allocator);
    return createNetworkClient(configuration, role, apiVersions, new Metrics(), time, logContext);
  }

  /** Nothing closes {@code metrics}, which hold no resource without a reporter. */
  private NetworkClient createNetworkClient(
      AbstractConfig configuration,
      Role role,
      ApiVersions apiVersions,
      Metrics metrics,
      Time time,
      LogContext logContext) {

    Selector selector =
        new Selector(
            NetworkReceive.UNLIMITED,
            configuration.getLong(CommonClientConfigs.CONNECTIONS_MAX_IDLE_MS_CONFIG),
            metrics,
            time,
            "keelson",
            Map.of(),
            false,
            new LimitedChannelBuilder(
                configuration,
                time,
                logContext,
                (id, key) ->
                    new ResponseLimit(
                        key,
                        role.maxResponseBytes(),
                        refusalListener,
                        byteCount -> role.allocator().allocateBuffer(id, byteCount))),
            logContext);
    return new NetworkClient(
        role.metadataUpdater(),
        role.metadata(),
        selector,
        configuration.getString(CommonClientConfigs.CLIENT_ID_CONFIG),
        role.maxInFlightRequestCount(),
        configuration.getLong(CommonClientConfigs.RECONNECT_BACKOFF_MS_CONFIG),
        configuration.getLong(CommonClientConfigs.RECONNECT_BACKOFF_MAX_MS_CONFIG),
        configuration.getInt(CommonClientConfigs.SEND_BUFFER_CONFIG),
        configuration.getInt(CommonClientConfigs.RECEIVE_BUFFER_CONFIG),
        role.requestTimeoutMillis(),
        configuration.getLong(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG),
        configuration.getLong(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG),
        time,
        true,
        apiVersions,
        null,
        logContext,
        new DefaultHostResolver(),
        null,
        configuration.getLong(CommonClientConfigs.METADATA_RECOVERY_REBOOTSTRAP_TRIGGER_MS_CONFIG),
        MetadataRecoveryStrategy.forName(
            configuration.getString(CommonClientConfigs.METADATA_RECOVERY_STRATEGY_CONFIG)),
        ClientUtils.bootstrapConfiguration(configuration, listServers(configuration)),
        configuration.getBoolean("metadata.cluster.check.enable"));
  }

  private static List<String> listServers(AbstractConfig configuration) {
    return configuration.getList(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG);
  }

  /** The created client closes {@code network}. */
  private static <T> T callFactory(NetworkClient network, Callable<T> factory) {
    try {
      return factory.call();
    } catch (Exception e) {
      network.close();
      throw new KafkaException(e);
    }
  }
}
