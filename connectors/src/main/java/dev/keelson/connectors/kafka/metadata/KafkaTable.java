package dev.keelson.connectors.kafka.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.kafka.metadata.LeaderMonitor.DiscoveredTopic;
import dev.keelson.connectors.kafka.network.KafkaClients;
import dev.keelson.connectors.kafka.network.MonitoredProducer;
import dev.keelson.spi.AcceptedLogins;
import dev.keelson.spi.TableOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.security.oauthbearer.ClientJwtValidator;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.apache.kafka.common.utils.Utils;

/** A topic and the client properties to reach it, which may hold secrets. */
public final class KafkaTable {
  public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  public static final int DEFAULT_MAX_FETCH_BYTES = 2 << 20;

  private static final int DEFAULT_MAX_REQUEST_BYTES = 1 << 20;
  private static final long DEFAULT_BUFFER_BYTES = 32 << 20;
  private static final String PROPERTY_PREFIX = "properties.";

  /** The guarantees depend on these, or they would let a table read the node's files. */
  private static final Pattern RESERVED_PROPERTIES =
      Pattern.compile(
          "isolation\\.level|enable\\.auto\\.commit|transactional\\.id|enable\\.idempotence|acks|config\\.providers.*|.*serializer");

  private final TableOptions options;
  private final String topic;
  private final Map<String, String> properties;

  private final Supplier<BatchSettings> batchSettings = Suppliers.memoize(this::parseBatchSettings);
  private volatile String refusedResponseNote = "";

  /** The last result of {@link #findBroker}. A topic with this id never has fewer partitions. */
  private volatile Optional<DiscoveredTopic> discoveredTopic = Optional.empty();

  /** An admin client has asked a broker that lacks some of the discovered partitions. */
  private static final class StaleLayoutException extends KafkaException {
    StaleLayoutException(int partitionCount, int expectedCount) {
      super(
          "A broker with stale metadata reports %d partitions; expected at least %d"
              .formatted(partitionCount, expectedCount));
    }
  }

  KafkaTable(TableOptions options, String topic) {
    this.options = options;
    this.topic = topic;
    options.getString(PROPERTY_PREFIX + ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG);
    properties = options.getPrefixedOptions(PROPERTY_PREFIX);
    for (String key : properties.keySet()) {
      boolean isKnown =
          ConsumerConfig.configNames().contains(key) || ProducerConfig.configNames().contains(key);
      if (!isKnown || RESERVED_PROPERTIES.matcher(key).matches()) {
        throw new KeelsonException(
            ErrorCode.INVALID_OPTION,
            "Option '%s%s' is %s"
                .formatted(
                    PROPERTY_PREFIX,
                    key,
                    isKnown ? "set by Keelson" : "not a Kafka client property"));
      }
    }
  }

  public String getTopic() {
    return topic;
  }

  public String getPartitionName(int partitionIndex) {
    return new TopicPartition(topic, partitionIndex).toString();
  }

  private Optional<String> findProperty(String key) {
    return Optional.ofNullable(properties.get(key));
  }

  KafkaClients getClients() {
    return new KafkaClients(
        description -> refusedResponseNote = " (last refused response: %s)".formatted(description));
  }

  /** Returns a suffix for a timeout's message, which is empty unless a response was refused. */
  public String getRefusedResponseNote() {
    return refusedResponseNote;
  }

  void recordAcceptedLogin() {
    AcceptedLogins.addLogin(getLoginSettings());
  }

  /** Throws {@code refusal} unless the brokers have accepted the same login before. */
  void tolerateRefusedLogin(AuthenticationException refusal) {
    if (!AcceptedLogins.containsLogin(getLoginSettings())) {
      throw refusal;
    }
    refusedResponseNote =
        " (a broker has refused the login: %s)"
            .formatted(redactVariables(String.valueOf(refusal.getMessage())));
  }

  private Map<String, String> getLoginSettings() {
    return Maps.filterKeys(properties, key -> key.matches("(bootstrap|security|sasl|ssl)\\..*"));
  }

  public Admin createAdmin() {
    Map<String, Object> configuration = createAdminConfiguration();
    configuration.put(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, findBroker());
    return runRequest(() -> getClients().createAdmin(configuration));
  }

  /** Returns a client for requests that do not concern the topic. */
  Admin createClusterAdmin() {
    Map<String, Object> configuration = createAdminConfiguration();
    configuration.put(
        AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, runRequest(this::probeBootstrapServers));
    return runRequest(() -> getClients().createAdmin(configuration));
  }

  private String probeBootstrapServers() throws ExecutionException, InterruptedException {
    return new BrokerProbe(new AdminClientConfig(createAdminConfiguration())).findBroker();
  }

  private Map<String, Object> createAdminConfiguration() {
    Map<String, Object> configuration = new HashMap<>();
    configuration.put(
        AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, (int) REQUEST_TIMEOUT.toMillis());
    configuration.put(
        AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, (int) REQUEST_TIMEOUT.toMillis());
    return addProperties(configuration, AdminClientConfig.configNames());
  }

  /** Returns a broker that knows the topic's current leaders. Its metadata omits fenced brokers. */
  private String findBroker() {
    return runRequest(
        () -> {
          String address = probeBootstrapServers();
          Map<String, Object> configuration =
              createFetchConfiguration(Duration.ofMillis(500)).originals();
          configuration.put(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG, address);
          try (BrokerClient client = new BrokerClient(this, new ConsumerConfig(configuration))) {
            LeaderMonitor leaders = new LeaderMonitor(topic, client);
            Optional<Node> newerBroker = leaders.awaitLeaders();
            discoveredTopic = leaders.getDiscoveredTopic();
            return newerBroker
                .map(broker -> Utils.formatAddress(broker.host(), broker.port()))
                .orElse(address);
          }
        });
  }

  /**
   * Applies {@code requests} to an admin client that exists only for this call. Repeats them with
   * another client if {@link #readLayout} has reached a stale broker.
   */
  public <T> T callAdmin(Function<Admin, T> requests) {
    long deadlineNanos = System.nanoTime() + REQUEST_TIMEOUT.toNanos();
    while (true) {
      Admin admin = createAdmin();
      try {
        return requests.apply(admin);
      } catch (KeelsonException e) {
        if (!(e.getCause() instanceof StaleLayoutException)
            || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
      } finally {
        admin.close(Duration.ZERO);
      }
    }
  }

  public ConsumerConfig createFetchConfiguration(Duration metadataMaxAge) {
    Map<String, Object> configuration = new HashMap<>();
    configuration.put(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, DEFAULT_MAX_FETCH_BYTES);
    configuration.put(ConsumerConfig.FETCH_MIN_BYTES_CONFIG, 256 * 1024);
    configuration.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 10);
    configuration.put(ConsumerConfig.RECEIVE_BUFFER_CONFIG, -1);
    configuration.put(ConsumerConfig.METADATA_MAX_AGE_CONFIG, metadataMaxAge.toMillis());
    // ConsumerConfig requires deserializers, although nothing uses them.
    configuration.put(ConsumerConfig.KEY_DESERIALIZER_CLASS_CONFIG, ByteBufferDeserializer.class);
    configuration.put(ConsumerConfig.VALUE_DESERIALIZER_CLASS_CONFIG, ByteBufferDeserializer.class);
    return runRequest(
        () -> new ConsumerConfig(addProperties(configuration, ConsumerConfig.configNames())));
  }

  private Map<String, Object> createProducerProperties() {
    Map<String, Object> configuration = new HashMap<>();
    configuration.put(ProducerConfig.BATCH_SIZE_CONFIG, Math.min(512 * 1024, getMaxRequestBytes()));
    configuration.put(ProducerConfig.COMPRESSION_TYPE_CONFIG, "lz4");
    configuration.put(ProducerConfig.SEND_BUFFER_CONFIG, -1);
    configuration.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, 3 * REQUEST_TIMEOUT.toMillis());
    configuration.put(
        ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, (int) Duration.ofMinutes(15).toMillis());
    addProperties(configuration, ProducerConfig.configNames());
    // The producer fails every send if a batch exceeds its buffer.
    findProperty(ProducerConfig.BATCH_SIZE_CONFIG)
        .map(Ints::tryParse)
        .ifPresent(
            bytes ->
                configuration.put(
                    ProducerConfig.BATCH_SIZE_CONFIG, Math.min(bytes, getBufferBytes())));
    return configuration;
  }

  public BatchSettings getBatchSettings() {
    return batchSettings.get();
  }

  private BatchSettings parseBatchSettings() {
    return runRequest(
        () ->
            BatchSettings.parseSettings(
                KafkaClients.parseProducerProperties(createProducerProperties()),
                getMaxRequestBytes()));
  }

  public MonitoredProducer createProducer(String transactionalId) {
    Map<String, Object> configuration = createProducerProperties();
    configuration.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, transactionalId);
    configuration.put(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG, findBroker());
    return runRequest(() -> getClients().createProducer(configuration));
  }

  public TopicLayout readLayout(Admin admin) {
    TopicDescription description =
        runRequest(
            () ->
                requireNonNull(
                    admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic)));
    int expectedCount =
        discoveredTopic
            .filter(found -> found.id().equals(description.topicId()))
            .map(DiscoveredTopic::partitionCount)
            .orElse(0);
    if (description.partitions().size() < expectedCount) {
      throw translateFailure(
          new StaleLayoutException(description.partitions().size(), expectedCount));
    }
    List<TopicPartition> partitions = new ArrayList<>();
    List<TopicPartition> leaderlessPartitions = new ArrayList<>();
    for (TopicPartitionInfo partition : description.partitions()) {
      partitions.add(new TopicPartition(topic, partition.partition()));
      if (partition.leader() == null || partition.leader().isEmpty()) {
        leaderlessPartitions.add(partitions.getLast());
      }
    }
    return new TopicLayout(description.topicId(), partitions, leaderlessPartitions);
  }

  public TopicLayout readLayout() {
    return callAdmin(this::readLayout);
  }

  /** Returns a name of the topic that does not depend on the addresses of its brokers. */
  public String readCanonicalIdentity() {
    String clusterId =
        callAdmin(admin -> runRequest(() -> admin.describeCluster().clusterId().get()));
    return "Kafka topic %s of cluster %s".formatted(topic, clusterId);
  }

  /** Returns the limit that the sink applies to a record, with its headers. */
  public int getMaxRequestBytes() {
    return Math.min(
        getBufferBytes(),
        findProperty(ProducerConfig.MAX_REQUEST_SIZE_CONFIG)
            .map(Ints::tryParse)
            .orElse(DEFAULT_MAX_REQUEST_BYTES));
  }

  private int getBufferBytes() {
    return Ints.saturatedCast(
        findProperty(ProducerConfig.BUFFER_MEMORY_CONFIG)
            .map(Longs::tryParse)
            .orElse(DEFAULT_BUFFER_BYTES));
  }

  /** Returns whether log compaction is enabled, or may be because the configuration is hidden. */
  public boolean mayBeCompacted() {
    return callAdmin(this::readConfiguration).map(KafkaTable::isCompacted).orElse(true);
  }

  /** Returns how long compaction keeps a tombstone, or zero if the configuration is hidden. */
  public Duration readTombstoneRetention() {
    return callAdmin(this::readConfiguration)
        .map(configuration -> configuration.get(TopicConfig.DELETE_RETENTION_MS_CONFIG))
        .map(entry -> Duration.ofMillis(Long.parseLong(entry.value())))
        .orElse(Duration.ZERO);
  }

  private static boolean isCompacted(Config configuration) {
    ConfigEntry policy = configuration.get(TopicConfig.CLEANUP_POLICY_CONFIG);
    return policy != null && policy.value().contains(TopicConfig.CLEANUP_POLICY_COMPACT);
  }

  /**
   * Returns nothing without the DescribeConfigs permission, which reading and writing do not need.
   */
  private Optional<Config> readConfiguration(Admin admin) {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    try {
      return Optional.of(
          runRequest(
              () ->
                  requireNonNull(
                      admin.describeConfigs(List.of(resource)).all().get().get(resource))));
    } catch (KeelsonException e) {
      if (e.getErrorCode() == ErrorCode.ACCESS_DENIED) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Throws if the topic's configuration could refuse a record after its commit is decided. */
  public void verifyTopicConfiguration(Admin admin, boolean hasKeys) {
    Config configuration = readConfiguration(admin).orElse(null);
    if (configuration == null) {
      return;
    }
    if (!hasKeys && isCompacted(configuration)) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          this + " is compacted and refuses records without a key; declare a PRIMARY KEY");
    }
    ConfigEntry limit = configuration.get(TopicConfig.MAX_MESSAGE_BYTES_CONFIG);
    if (limit != null && Integer.parseInt(limit.value()) < getMaxRequestBytes()) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "%s has max.message.bytes %s; set 'properties.max.request.size' to at most that"
              .formatted(this, limit.value()));
    }
  }

  /**
   * Runs calls of a Kafka client and translates their failure into an error that names the topic.
   */
  public <T> T runRequest(Callable<T> request) {
    try {
      return request.call();
    } catch (KeelsonException e) {
      throw e;
    } catch (Exception e) {
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      throw translateFailure(e);
    }
  }

  public KeelsonException translateFailure(Exception failure) {
    Throwable cause = Throwables.getRootCause(failure);
    ErrorCode code =
        Throwables.getCausalChain(failure).stream()
            .map(this::classifyFailure)
            .flatMap(Optional::stream)
            .findFirst()
            .orElse(ErrorCode.SERVICE_UNAVAILABLE);
    String message = String.valueOf(cause.getMessage());
    if (message.toLowerCase(Locale.ROOT).contains("jaas")) {
      // The parser quotes the token at which it fails, which can be a part of the password.
      return new KeelsonException(
          ErrorCode.INVALID_OPTION, this + ": 'properties.sasl.jaas.config' is missing or invalid");
    }
    // The client quotes an invalid property's value, and the causes are stored with a job's error.
    String stackTrace = Throwables.getStackTraceAsString(failure);
    return new KeelsonException(
        code,
        "%s: %s%s"
            .formatted(
                this,
                redactVariables(message),
                code == ErrorCode.SERVICE_UNAVAILABLE ? refusedResponseNote : ""),
        redactVariables(stackTrace).equals(stackTrace) ? failure : null);
  }

  private String redactVariables(String message) {
    String redactedMessage = message;
    for (String key : properties.keySet()) {
      // The client hides passwords itself. Redacting one that equals a word of the message would
      // disclose it.
      if (!key.matches("bootstrap\\.servers|sasl\\.jaas\\.config|.*\\.password")) {
        redactedMessage = options.redactVariables(PROPERTY_PREFIX + key, redactedMessage);
      }
    }
    return redactedMessage;
  }

  @Override
  public String toString() {
    return "Kafka topic %s at %s"
        .formatted(topic, properties.get(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG));
  }

  private Optional<ErrorCode> classifyFailure(Throwable failure) {
    return Optional.ofNullable(
        switch (failure) {
          case InterruptedException _, InterruptException _ -> ErrorCode.CANCELLED;
          case AuthenticationException _ when AcceptedLogins.containsLogin(getLoginSettings()) ->
              ErrorCode.SERVICE_UNAVAILABLE;
          case AuthenticationException _, AuthorizationException _ -> ErrorCode.ACCESS_DENIED;
          // Its cause is the last retriable error, such as a topic that a restarted broker lacked.
          case TimeoutException _ -> ErrorCode.SERVICE_UNAVAILABLE;
          case UnknownTopicOrPartitionException _, InvalidTopicException _ ->
              ErrorCode.PATH_NOT_FOUND;
          case RecordTooLargeException _, RecordBatchTooLargeException _ ->
              ErrorCode.LIMIT_EXCEEDED;
          case InvalidRecordException _ -> ErrorCode.SINK_CONFLICT;
          // A consumer group with members accepts offsets only from them.
          case UnknownMemberIdException _ -> ErrorCode.INVALID_OPTION;
          case UnsupportedVersionException _ -> ErrorCode.UNSUPPORTED;
          // The producer reports these two errors of a transaction only as text.
          case KafkaException e
              when String.valueOf(e.getMessage()).endsWith("authorization failed.") ->
              ErrorCode.ACCESS_DENIED;
          case KafkaException e
              when String.valueOf(e.getMessage()).contains("transaction.max.timeout.ms") ->
              ErrorCode.INVALID_OPTION;
          case ConfigException e when !String.valueOf(e.getMessage()).contains("resolvable") ->
              ErrorCode.INVALID_OPTION;
          default -> null;
        });
  }

  private Map<String, Object> addProperties(
      Map<String, Object> configuration, Set<String> knownKeys) {
    configuration.put(ConsumerConfig.ENABLE_METRICS_PUSH_CONFIG, false);
    configuration.put(ConsumerConfig.METRIC_REPORTER_CLASSES_CONFIG, "");
    // The default validator needs jose4j, which only brokers have.
    configuration.put(SaslConfigs.SASL_OAUTHBEARER_JWT_VALIDATOR_CLASS, ClientJwtValidator.class);
    configuration.putAll(Maps.filterKeys(properties, knownKeys::contains));
    return configuration;
  }
}
