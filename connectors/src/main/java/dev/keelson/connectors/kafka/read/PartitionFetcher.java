package dev.keelson.connectors.kafka.read;

import com.google.common.math.IntMath;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.kafka.metadata.BrokerClient;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.LeaderMonitor;
import dev.keelson.connectors.kafka.metadata.OffsetSelector;
import dev.keelson.protocol.connector.KafkaBatchIdentity;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the committed record batches of some partitions, with one request in flight per broker.
 * It replaces {@code KafkaConsumer}, whose objects per record cost more than decoding the record;
 * see journal/kafka-source.md. Not thread-safe.
 */
final class PartitionFetcher implements AutoCloseable {
  private static final int IDLE_WAIT_MILLIS = 200;
  private static final int MIN_THROTTLED_FETCH_BYTES = 32 << 10;
  private static final int MAX_THROTTLED_FETCH_BYTES = 1 << 20;
  private static final long LOG_END_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MAX_POLL_NANOS = Duration.ofMillis(100).toNanos();
  private static final long SILENCE_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final short FIRST_VERSION_WITH_LAST_FETCHED_EPOCH = 12;
  static final short LAST_VERSION_WITH_TOPIC_NAMES = 12;

  private final KafkaTable table;
  private final LossHandler lossHandler;
  private final ConsumerConfig configuration;
  private final FetchBuffers buffers = new FetchBuffers();
  private final AtomicBoolean isPollInterrupted = new AtomicBoolean();
  private final BrokerClient client;
  private final ReplicationMonitor replication;
  private final LeaderMonitor leaders;
  private final Map<Integer, PartitionState> partitions = new LinkedHashMap<>();
  private final Map<Node, BrokerState> brokers = new HashMap<>();

  private final Deque<FetchedBatches> fetched = new ArrayDeque<>();
  private Uuid topicId = Uuid.ZERO_UUID;

  /**
   * Returns if a partition may continue without the records from its next offset; throws otherwise.
   */
  @FunctionalInterface
  interface LossHandler {
    void handleLoss(PartitionCursor cursor, ErrorCode code, String reason);
  }

  private static final class PartitionState {
    final PartitionCursor cursor;
    final TopicPartition partition;
    long fetchOffset;
    Optional<Integer> lastFetchedEpoch;
    Optional<KafkaBatchIdentity> lastFetchedBatch;
    boolean isInFlight;

    /**
     * Whether the batch before {@code fetchOffset} is fetched first, because the connection is new.
     * It is compared with {@code lastFetchedBatch}, or else becomes that batch.
     */
    boolean isVerifying;

    /** Whether that batch was replaced. The next response may tell where the log was truncated. */
    boolean isLastBatchReplaced;

    /** Verifies {@code lastFetchedEpoch} on a broker whose fetch responses do not. */
    @Nullable EpochQuery epochQuery;

    PartitionState(PartitionCursor cursor) {
      this.cursor = cursor;
      this.partition = cursor.getPartition();
      this.fetchOffset = cursor.getNextOffset();
      this.lastFetchedEpoch = cursor.getLeaderEpoch();
      this.lastFetchedBatch = cursor.getLastBatch();
      requireVerification();
    }

    void requireVerification() {
      isVerifying = fetchOffset > 0;
    }

    void skipToOffset(long offset) {
      cursor.skipToOffset(offset);
      fetchOffset = offset;
      requireVerification();
      isLastBatchReplaced = false;
      lastFetchedBatch = Optional.empty();
      lastFetchedEpoch = Optional.empty();
    }
  }

  private static final class BrokerState {
    final Node node;
    List<PartitionState> requestedPartitions = List.of();
    @Nullable ClientResponse response;
    long retryNanos = System.nanoTime();
    int requestCount;

    /** A quota discards the whole response that exceeds it, so throttling lowers this. */
    int maxFetchBytes = Integer.MAX_VALUE;

    boolean isIdle;
    long requestTimeMillis;

    /** When the pending request was sent, or last found to be unanswered. */
    long requestNanos;

    boolean canDetectTruncation;

    /** Finds the records that a failed follower keeps above the high watermark. */
    EpochQuery logEndQuery = new EpochQuery();

    long nextLogEndQueryNanos = System.nanoTime();

    /** Whether {@code logEndQuery} was sent after the last fetch request. */
    boolean hasQueriedLogEnds;

    /**
     * Whether the request only updates the end offsets, because the queue has no room for records.
     */
    boolean isProbing;

    BrokerState(Node node) {
      this.node = node;
    }
  }

  PartitionFetcher(KafkaTable table, Duration metadataMaxAge, LossHandler lossHandler) {
    this.lossHandler = lossHandler;
    this.table = table;
    configuration = table.createFetchConfiguration(metadataMaxAge);
    client = table.runRequest(() -> new BrokerClient(table, configuration, buffers));
    replication = new ReplicationMonitor(table.getTopic(), client);
    leaders = new LeaderMonitor(table.getTopic(), client);
  }

  boolean isWritable(TopicPartition partition) {
    return replication.isWritable(partition);
  }

  void addPartition(PartitionCursor cursor) {
    partitions.put(cursor.getPartition().partition(), new PartitionState(cursor));
  }

  void removePartition(int partitionIndex) {
    partitions.remove(partitionIndex);
  }

  /** Returns the partition count in the latest metadata, or 0 before there is any. */
  int getTopicPartitionCount() {
    return leaders.getPartitionCount();
  }

  long getDiscoveryTimeMillis() {
    return leaders.getDiscoveryTimeMillis();
  }

  Duration getDiscoveryDuration() {
    return leaders.getDiscoveryDuration();
  }

  /** Returns whether the topic does not exist, and all fetched batches have been removed. */
  boolean isTopicAbsent() {
    return fetched.isEmpty() && leaders.isTopicAbsent();
  }

  void requestMetadata() {
    client.getMetadata().requestUpdate(true);
  }

  /** Ends the wait of the current or the next {@link #pollBatches}. Any thread may call it. */
  void interruptPoll() {
    isPollInterrupted.set(true);
    client.interruptPoll();
  }

  /**
   * Returns the queue of fetched batches, from whose head the caller removes what it has read. The
   * next call invalidates the removed batches.
   */
  Deque<FetchedBatches> pollBatches(Duration timeout) {
    buffers.releaseResponses(fetched);
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      do {
        if (Thread.currentThread().isInterrupted()) {
          throw new KeelsonException(ErrorCode.CANCELLED, "Interrupted while reading " + table);
        }
        sendRequests();
        long waitNanos =
            fetched.isEmpty() && !isPollInterrupted.get()
                ? Math.clamp(deadlineNanos - System.nanoTime(), 0, MAX_POLL_NANOS)
                : 0;
        client.pollNetwork(Math.ceilDiv(waitNanos, TimeUnit.MILLISECONDS.toNanos(1)));
        brokers.values().forEach(this::handleResponse);
      } while (fetched.isEmpty()
          && deadlineNanos - System.nanoTime() > 0
          && !isPollInterrupted.getAndSet(false));
      // The brokers prepare the next responses while the caller decodes these.
      if (sendRequests()) {
        client.pollNetwork(0);
        brokers.values().forEach(this::handleResponse);
      }
    } catch (KafkaException e) {
      throw table.translateFailure(e);
    }
    return fetched;
  }

  @Override
  public void close() {
    client.close();
    fetched.clear();
    buffers.close();
  }

  /**
   * Returns whether it sent a request. Fetched bytes beyond one response's worth reduce the
   * requests to occasional probes.
   */
  private boolean sendRequests() {
    boolean isFull =
        fetched.stream().mapToLong(FetchedBatches::getByteCount).sum()
            >= configuration.getInt(ConsumerConfig.FETCH_MAX_BYTES_CONFIG);
    leaders.pollDiscovery();
    brokers.values().forEach(this::checkSilentBroker);
    if (!checkTopicId()) {
      return false;
    }
    Map<Node, List<PartitionState>> partitionsByLeader = new HashMap<>();
    for (PartitionState state : partitions.values()) {
      if (!state.isInFlight) {
        leaders.sendRequests(state.partition);
        client
            .getMetadata()
            .currentLeader(state.partition)
            .leader
            .ifPresentOrElse(
                leader ->
                    partitionsByLeader.computeIfAbsent(leader, _ -> new ArrayList<>()).add(state),
                () -> client.getMetadata().requestUpdate(false));
      }
    }
    boolean hasSent = false;
    for (Map.Entry<Node, List<PartitionState>> entry : partitionsByLeader.entrySet()) {
      BrokerState broker = brokers.computeIfAbsent(entry.getKey(), BrokerState::new);
      if (broker.requestedPartitions.isEmpty()
          && System.nanoTime() - broker.retryNanos >= 0
          && (!isFull
              || Math.abs(System.currentTimeMillis() - broker.requestTimeMillis)
                  >= IDLE_WAIT_MILLIS)
          && prepareConnection(entry.getKey(), entry.getValue())) {
        broker.isProbing = isFull;
        if (!sendReplicationQuery(broker, entry.getValue())) {
          sendRequest(entry.getKey(), broker, entry.getValue());
        }
        hasSent = true;
      }
    }
    return hasSent;
  }

  /** Keeps the partitions of a paused broker from waiting for the timeout of their request. */
  private void checkSilentBroker(BrokerState broker) {
    if (broker.requestedPartitions.isEmpty()
        || broker.response != null
        || System.nanoTime() - broker.requestNanos < SILENCE_TIMEOUT_NANOS) {
      return;
    }
    broker.requestNanos = System.nanoTime();
    client.getMetadata().requestUpdate(false);
    if (broker.requestedPartitions.stream()
        .flatMap(state -> client.getMetadata().currentLeader(state.partition).leader.stream())
        .anyMatch(leader -> leader.id() != broker.node.id())) {
      client.closeConnection(broker.node);
    }
  }

  /** Returns whether a query was due. The broker answers it before the fetch that follows. */
  private boolean sendReplicationQuery(BrokerState broker, List<PartitionState> states) {
    if (broker.hasQueriedLogEnds || System.nanoTime() - broker.nextLogEndQueryNanos < 0) {
      return false;
    }
    Map<Integer, Integer> epochs = new HashMap<>();
    for (PartitionState state : states) {
      if (replication.isReplicated(state.partition)) {
        client
            .getMetadata()
            .currentLeader(state.partition)
            .epoch
            .ifPresent(epoch -> epochs.put(state.partition.partition(), epoch));
      }
    }
    if (!epochs.isEmpty() && !replication.requestConfiguration(broker.node)) {
      broker.logEndQuery = EpochQuery.sendQuery(client, broker.node, table.getTopic(), epochs);
      broker.nextLogEndQueryNanos = System.nanoTime() + LOG_END_INTERVAL_NANOS;
      broker.hasQueriedLogEnds = true;
    }
    return !epochs.isEmpty();
  }

  private boolean prepareConnection(Node leader, List<PartitionState> states) {
    boolean isReady = client.prepareConnection(leader);
    if (!isReady) {
      states.forEach(PartitionState::requireVerification);
    }
    return isReady;
  }

  private void sendRequest(Node leader, BrokerState broker, List<PartitionState> states) {
    // A broker fills the response in request order, so a fixed order could starve a partition.
    Collections.rotate(states, broker.requestCount++);
    Map<TopicPartition, FetchRequest.PartitionData> offsets = new LinkedHashMap<>();
    broker.canDetectTruncation =
        client.getMaxFetchVersion(leader) >= FIRST_VERSION_WITH_LAST_FETCHED_EPOCH;
    int maxPartitionBytes = configuration.getInt(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG);
    for (PartitionState state : states) {
      Metadata.LeaderAndEpoch current = client.getMetadata().currentLeader(state.partition);
      offsets.put(
          state.partition,
          new FetchRequest.PartitionData(
              topicId,
              state.isVerifying ? state.fetchOffset - 1 : state.fetchOffset,
              FetchRequest.INVALID_LOG_START_OFFSET,
              maxPartitionBytes,
              current.epoch,
              broker.canDetectTruncation ? state.lastFetchedEpoch : Optional.empty()));
      state.isInFlight = true;
    }
    // A busy partition is fetched in larger pieces; an idle one as soon as it has a record.
    int waitMillis =
        broker.isIdle
            ? IDLE_WAIT_MILLIS
            : configuration.getInt(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG);
    int minBytes = broker.isIdle ? 1 : configuration.getInt(ConsumerConfig.FETCH_MIN_BYTES_CONFIG);
    short maxVersion =
        topicId.equals(Uuid.ZERO_UUID)
            ? LAST_VERSION_WITH_TOPIC_NAMES
            : ApiKeys.FETCH.latestVersion();
    FetchRequest.Builder request =
        FetchRequest.Builder.forConsumer(
                maxVersion, broker.isProbing ? 0 : waitMillis, minBytes, offsets)
            .isolationLevel(IsolationLevel.READ_COMMITTED)
            .setMaxBytes(
                broker.isProbing
                    ? 1
                    : Math.min(
                        broker.maxFetchBytes,
                        configuration.getInt(ConsumerConfig.FETCH_MAX_BYTES_CONFIG)));
    broker.requestedPartitions = states;
    broker.hasQueriedLogEnds = false;
    broker.requestTimeMillis = System.currentTimeMillis();
    broker.requestNanos = System.nanoTime();
    client.sendRequest(
        leader,
        request,
        response -> broker.response = response,
        configuration.getInt(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG));
  }

  /** Returns false while an unexpected id may be that of a stale broker. */
  private boolean checkTopicId() {
    Uuid currentId = client.getMetadata().topicIds().getOrDefault(table.getTopic(), topicId);
    if (!currentId.equals(Uuid.ZERO_UUID)
        && !leaders.hasDiscoveredId(currentId)
        && partitions.values().stream()
            .anyMatch(state -> !state.cursor.belongsToTopic(currentId))) {
      client.getMetadata().requestUpdate(false);
      return false;
    }
    if (!topicId.equals(Uuid.ZERO_UUID) && !topicId.equals(currentId)) {
      throw new KeelsonException(ErrorCode.INPUT_CHANGED, describeRecreation());
    }
    topicId = currentId;
    if (topicId.equals(Uuid.ZERO_UUID)) {
      return true;
    }
    // A restored position is checked before its first request.
    for (PartitionState state : partitions.values()) {
      if (!state.cursor.belongsToTopic(topicId)) {
        lossHandler.handleLoss(state.cursor, ErrorCode.INPUT_CHANGED, describeRecreation());
        state.skipToOffset(0);
      }
      state.cursor.setTopicId(topicId);
    }
    return true;
  }

  private String describeRecreation() {
    return table + " was deleted and created again since the job first read it";
  }

  private void handleResponse(BrokerState broker) {
    ClientResponse response = broker.response;
    if (response == null) {
      return;
    }
    broker.response = null;
    if (response.wasDisconnected()) {
      broker.requestedPartitions.forEach(PartitionState::requireVerification);
    }
    broker.requestedPartitions.forEach(state -> state.isInFlight = false);
    List<PartitionState> requestedPartitions = broker.requestedPartitions;
    broker.requestedPartitions = List.of();
    if (response.versionMismatch() != null) {
      throw response.versionMismatch();
    }
    int previousCount = fetched.size();
    boolean needsRetry = true;
    if (response.responseBody() instanceof FetchResponse body && isSuccess(body.error())) {
      needsRetry = false;
      Map<Integer, Long> logEndOffsets = broker.logEndQuery.getEndOffsets();
      for (FetchResponseData.FetchableTopicResponse topic : body.data().responses()) {
        for (FetchResponseData.PartitionData data : topic.partitions()) {
          PartitionState state = partitions.get(data.partitionIndex());
          needsRetry |=
              state != null
                  && !handlePartition(
                      broker, state, data, logEndOffsets.getOrDefault(data.partitionIndex(), -1L));
        }
      }
    }
    broker.isIdle = fetched.size() == previousCount;
    if (!broker.isIdle) {
      buffers.retainResponse(response.destination(), fetched.getLast());
    }
    if (needsRetry) {
      client.getMetadata().requestUpdate(false);
      broker.retryNanos =
          System.nanoTime()
              + (broker.isIdle
                  ? TimeUnit.MILLISECONDS.toNanos(
                      configuration.getLong(ConsumerConfig.RETRY_BACKOFF_MS_CONFIG))
                  : 0);
    }
    if (response.hasResponse()) {
      followQuota(broker, requestedPartitions, response.responseBody().throttleTimeMs());
    }
  }

  private static void followQuota(
      BrokerState broker, List<PartitionState> states, int throttleMillis) {
    if (throttleMillis > 0) {
      broker.maxFetchBytes =
          Math.clamp(
              broker.maxFetchBytes / 2, MIN_THROTTLED_FETCH_BYTES, MAX_THROTTLED_FETCH_BYTES);
      // Before its throttle time has ended, the connection would look like a new one.
      broker.retryNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(throttleMillis + 1L);
      states.forEach(state -> state.cursor.recordThrottling(broker.retryNanos));
    } else if (!broker.isIdle) {
      broker.maxFetchBytes = IntMath.saturatedAdd(broker.maxFetchBytes, broker.maxFetchBytes / 16);
    }
  }

  /** Returns false after an error that a retry with newer metadata can resolve. */
  private boolean handlePartition(
      BrokerState broker,
      PartitionState state,
      FetchResponseData.PartitionData data,
      long logEndOffset) {
    Errors error = Errors.forCode(data.errorCode());
    // The records of a deposed leader are valid, but its end of the log is not.
    if ((error == Errors.NONE || error == Errors.OFFSET_OUT_OF_RANGE)
        && FetchResponse.recordsSize(data) == 0
        && !leaders.isConfirmed(state.partition)) {
      return false;
    }
    if (FetchResponse.isDivergingEpoch(data)
        && data.divergingEpoch().endOffset() >= state.fetchOffset) {
      // A new replica does not know an epoch whose records compaction has removed. The last batch
      // tells that from a log in which other records have taken their offsets.
      state.lastFetchedEpoch = Optional.empty();
      state.requireVerification();
      return true;
    }
    if (error == Errors.OFFSET_OUT_OF_RANGE || FetchResponse.isDivergingEpoch(data)) {
      if (state.isVerifying) {
        // The next request shows whether the fetch offset itself is valid.
        state.isVerifying = false;
        return true;
      }
      skipLostRecords(
          state,
          FetchResponse.isDivergingEpoch(data)
              ? OptionalLong.of(data.divergingEpoch().endOffset())
              : OptionalLong.empty());
      return false;
    }
    if (!isSuccess(error)) {
      return false;
    }
    state.cursor.recordResponse(data, logEndOffset, broker.requestTimeMillis);
    if (broker.isProbing) {
      return true;
    }
    FetchedBatches batches = new FetchedBatches(state.partition, state.fetchOffset, data);
    if (state.isVerifying) {
      batches.getFirstUnreadBatch().ifPresent(batch -> verifyLastBatch(state, batch));
      if (state.lastFetchedBatch.isEmpty() && data.highWatermark() < state.fetchOffset) {
        // A batch that arrives later is not the one that preceded the position.
        state.isVerifying = false;
      }
      return true;
    }
    RecordBatch last = batches.getLastBatch();
    if (last != null
        && !broker.canDetectTruncation
        && !verifyEpoch(broker, state, last.partitionLeaderEpoch())) {
      return false;
    }
    if (state.isLastBatchReplaced) {
      reportReplacedBatch(state);
    }
    if (last != null) {
      state.epochQuery = null;
      state.fetchOffset = last.nextOffset();
      state.lastFetchedBatch = BatchIdentities.identifyBatch(last);
      state.lastFetchedEpoch = Optional.of(last.partitionLeaderEpoch()).filter(epoch -> epoch >= 0);
      fetched.add(batches);
    }
    return true;
  }

  private void verifyLastBatch(PartitionState state, RecordBatch batch) {
    state.isVerifying = false;
    KafkaBatchIdentity identity = BatchIdentities.identifyBatch(batch).orElse(null);
    if (identity == null) {
      return;
    }
    if (state.lastFetchedBatch.isPresent()) {
      state.isLastBatchReplaced =
          BatchIdentities.isReplaced(state.lastFetchedBatch.get(), identity);
    } else if (batch.baseOffset() < state.fetchOffset
        && state.cursor.getNextOffset() == state.fetchOffset) {
      state.cursor.setLastBatch(batch);
      state.lastFetchedBatch = state.cursor.getLastBatch();
      state.lastFetchedEpoch = state.cursor.getLeaderEpoch();
    }
  }

  private void reportReplacedBatch(PartitionState state) {
    lossHandler.handleLoss(
        state.cursor,
        ErrorCode.OFFSET_OUT_OF_RANGE,
        "%s: partition %d was truncated, and other records have taken some offsets before %d"
            .formatted(table, state.partition.partition(), state.fetchOffset));
    state.isLastBatchReplaced = false;
    state.lastFetchedBatch = Optional.empty();
    state.requireVerification();
  }

  /** Returns whether records of {@code nextEpoch} are known to follow the fetched ones. */
  private boolean verifyEpoch(BrokerState broker, PartitionState state, int nextEpoch) {
    int lastEpoch = state.lastFetchedEpoch.orElse(nextEpoch);
    if (lastEpoch == nextEpoch) {
      return true;
    }
    EpochQuery query = state.epochQuery;
    OptionalLong endOffset = query == null ? OptionalLong.empty() : query.findEndOffset();
    if (endOffset.isEmpty()) {
      if ((query == null || !query.isPending()) && client.prepareConnection(broker.node)) {
        state.epochQuery =
            EpochQuery.sendQuery(
                client,
                broker.node,
                table.getTopic(),
                Map.of(state.partition.partition(), lastEpoch));
      }
      return false;
    }
    if (endOffset.getAsLong() >= 0 && endOffset.getAsLong() < state.fetchOffset) {
      skipLostRecords(state, endOffset);
      return false;
    }
    return true;
  }

  /** Throws the errors that {@code KafkaConsumer} throws, whatever their exceptions' types. */
  private static boolean isSuccess(Errors error) {
    boolean isRetried =
        error == Errors.UNKNOWN_SERVER_ERROR
            || (error != Errors.CORRUPT_MESSAGE && error.exception() instanceof RetriableException);
    if (error != Errors.NONE && !isRetried) {
      throw error.exception();
    }
    return error == Errors.NONE;
  }

  private boolean isLeaderReplaced(TopicPartition partition) {
    int epoch = client.getMetadata().currentLeader(partition).epoch.orElse(Integer.MAX_VALUE);
    return table
            .callAdmin(admin -> OffsetSelector.readLeaderEpochs(table, admin, List.of(partition)))
            .getOrDefault(partition.partition(), epoch)
        > epoch;
  }

  private void skipLostRecords(PartitionState state, OptionalLong truncationOffset) {
    if (state.cursor.getNextOffset() != state.fetchOffset) {
      // The fetched records precede the loss, so they are emitted first.
      return;
    }
    long startOffset =
        OffsetSelector.selectEarliest().resolveOffsets(table).getOrDefault(state.partition, 0L);
    long endOffset =
        OffsetSelector.selectLatest().resolveOffsets(table).getOrDefault(state.partition, 0L);
    if (isLeaderReplaced(state.partition)) {
      return;
    }

    long nextOffset =
        Math.max(startOffset, Math.min(state.fetchOffset, truncationOffset.orElse(endOffset)));
    // A broker may also reject a valid offset whose leader epoch it has forgotten, after retention
    // has deleted all earlier records.
    if (state.fetchOffset != startOffset) {
      lossHandler.handleLoss(
          state.cursor,
          ErrorCode.OFFSET_OUT_OF_RANGE,
          "%s: partition %d cannot continue at offset %d; it has offsets %d to %d. %s"
              .formatted(
                  table,
                  state.partition.partition(),
                  state.fetchOffset,
                  startOffset,
                  endOffset,
                  state.fetchOffset < startOffset
                      ? "The unread offsets %d to %d were deleted"
                          .formatted(state.fetchOffset, startOffset - 1)
                      : "The log was truncated to offset " + nextOffset));
    }
    state.skipToOffset(nextOffset);
  }
}
