package dev.keelson.connectors.kafka.publish;

import dev.keelson.connectors.kafka.metadata.BrokerClient;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.network.ProducerTransaction;
import dev.keelson.connectors.kafka.write.EncodedBatch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;
import org.jspecify.annotations.Nullable;

/**
 * Sends finished record batches within the transactions of a producer that sends no records itself.
 * They carry that producer's id and epoch, so the brokers fence them together with it. Throws
 * {@link KafkaException}, after which it is unusable. Not thread-safe.
 *
 * <p>Invariant: a partition has at most one batch in flight, and a retry repeats its sequence
 * number. The broker therefore appends each batch once and in order.
 */
final class BatchSender implements AutoCloseable {
  private static final short ACKS_FROM_ALL_REPLICAS = -1;

  /** Applies while a partition waits for something other than a response. */
  private static final long POLL_TIMEOUT_MILLIS = 2;

  private static final long RESPONSE_POLL_TIMEOUT_MILLIS = 50;
  private static final int MAX_QUEUED_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 32, 1 << 20, 32 << 20);

  /** Learns the offsets {@code [startOffset, endOffset)} of each acknowledged batch. */
  interface AppendListener {
    void handleAppend(int partitionIndex, long startOffset, long endOffset);
  }

  private record QueuedBatch(ByteBuffer bytes, int recordCount, AppendListener listener) {}

  private static final class Partition {
    final TopicPartition id;
    final Deque<QueuedBatch> batches = new ArrayDeque<>();
    int nextSequenceNumber;

    // These fields describe the attempts to send the first batch.
    long deadlineNanos;

    long retryTimeNanos;
    @Nullable Exception lastError;

    Partition(TopicPartition id) {
      this.id = id;
    }
  }

  /** The partitions whose first batches are in one request, by index. */
  private static final class Request {
    final Map<Integer, Partition> partitions = new HashMap<>();
    long byteCount;
  }

  private final KafkaTable table;
  private final Uuid topicId;
  private final ProducerConfig configuration;
  private final ProducerTransaction transaction;
  private final BrokerClient client;
  private final int maxRequestBytes;
  private final long maxQueuedBytes;
  private final Map<Integer, Partition> partitions = new HashMap<>();

  /** The partitions that have batches, but none in flight; the longest waiting first. */
  private final Set<Partition> waitingPartitions = new LinkedHashSet<>();

  private ProducerIdAndEpoch producer = ProducerIdAndEpoch.NONE;
  private long queuedBytes;
  private int inFlightRequestCount;
  private @Nullable RuntimeException failure;

  /** Whether a partition waits for its retry time, or to be added to the transaction. */
  private boolean hasDelayedPartition;

  /** {@code configuration} is that of the producer of {@code transaction}. */
  BatchSender(
      KafkaTable table,
      Uuid topicId,
      ProducerConfig configuration,
      ProducerTransaction transaction) {
    this.table = table;
    this.topicId = topicId;
    this.configuration = configuration;
    this.transaction = transaction;
    this.maxRequestBytes = table.getMaxRequestBytes();
    this.maxQueuedBytes =
        Math.min(MAX_QUEUED_BYTES, configuration.getLong(ProducerConfig.BUFFER_MEMORY_CONFIG));
    this.client = new BrokerClient(table, configuration);
  }

  /** Queues {@code batch}, and waits only while too many bytes are unacknowledged. */
  void sendBatch(int partitionIndex, EncodedBatch batch, AppendListener listener) {
    if (!transaction.getProducerIdAndEpoch().equals(producer)) {
      // An epoch changes only between transactions, and starts the sequence numbers again.
      producer = transaction.getProducerIdAndEpoch();
      partitions.clear();
    }
    Partition partition =
        partitions.computeIfAbsent(
            partitionIndex, index -> new Partition(new TopicPartition(table.getTopic(), index)));
    ByteBuffer bytes = addHeader(batch, partition.nextSequenceNumber);
    partition.nextSequenceNumber =
        DefaultRecordBatch.incrementSequence(partition.nextSequenceNumber, batch.recordCount());
    partition.batches.addLast(new QueuedBatch(bytes, batch.recordCount(), listener));
    queuedBytes += bytes.capacity();
    if (partition.batches.size() == 1) {
      scheduleFirstBatch(partition);
    }
    sendRequests();
    pollBrokers(0);
    awaitQueuedBytes(maxQueuedBytes);
  }

  /** Waits until all replicas in sync have every batch. */
  void flushBatches() {
    awaitQueuedBytes(0);
  }

  /** Waits for the responses to all sent requests, so that an abort follows their batches. */
  void awaitResponses() {
    while (inFlightRequestCount > 0 && !Thread.currentThread().isInterrupted()) {
      try {
        client.pollNetwork(POLL_TIMEOUT_MILLIS);
      } catch (ApiException _) {
        // An error in the metadata must not prevent the abort. Each request ends by its timeout.
      }
    }
  }

  private void awaitQueuedBytes(long maxBytes) {
    while (queuedBytes > maxBytes) {
      sendRequests();
      boolean awaitsOnlyResponses = inFlightRequestCount > 0 && !hasDelayedPartition;
      pollBrokers(awaitsOnlyResponses ? RESPONSE_POLL_TIMEOUT_MILLIS : POLL_TIMEOUT_MILLIS);
    }
  }

  private ByteBuffer addHeader(EncodedBatch batch, int sequenceNumber) {
    ByteBuffer bytes =
        ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD + batch.records().remaining());
    bytes.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD).put(batch.records().duplicate());
    long nowMillis = System.currentTimeMillis();
    DefaultRecordBatch.writeHeader(
        bytes.rewind(),
        0,
        batch.recordCount() - 1,
        bytes.capacity(),
        RecordBatch.MAGIC_VALUE_V2,
        batch.compression(),
        TimestampType.CREATE_TIME,
        nowMillis,
        nowMillis,
        producer.producerId,
        producer.epoch,
        sequenceNumber,
        /* isTransactional= */ true,
        /* isControlBatch= */ false,
        /* isDeleteHorizonSet= */ false,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        batch.recordCount());
    return bytes.rewind();
  }

  private void scheduleFirstBatch(Partition partition) {
    partition.retryTimeNanos = System.nanoTime();
    partition.deadlineNanos =
        partition.retryTimeNanos + TimeUnit.MILLISECONDS.toNanos(getDeliveryTimeoutMillis());
    partition.lastError = null;
    waitingPartitions.add(partition);
  }

  private int getDeliveryTimeoutMillis() {
    return configuration.getInt(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG);
  }

  private void sendRequests() {
    if (Thread.interrupted()) {
      throw new InterruptException("Interrupted while sending records");
    }
    Uuid currentId = client.getMetadata().topicIds().getOrDefault(table.getTopic(), topicId);
    if (!currentId.equals(topicId)) {
      throw new KafkaException("the topic was deleted and created again during a commit");
    }
    Map<Node, Request> requests = new HashMap<>();
    hasDelayedPartition = false;
    waitingPartitions.removeIf(partition -> tryAddToRequest(partition, requests));
    requests.forEach(this::sendRequest);
  }

  private void pollBrokers(long timeoutMillis) {
    client.pollNetwork(timeoutMillis);
    if (failure != null) {
      throw failure;
    }
  }

  private boolean tryAddToRequest(Partition partition, Map<Node, Request> requests) {
    long nowNanos = System.nanoTime();
    if (nowNanos - partition.deadlineNanos > 0) {
      throw new TimeoutException(
          "Partition %d has not accepted a record batch within 'properties.delivery.timeout.ms' (%d)"
              .formatted(partition.id.partition(), getDeliveryTimeoutMillis()),
          partition.lastError);
    }
    if (nowNanos - partition.retryTimeNanos < 0 || !transaction.addPartition(partition.id)) {
      hasDelayedPartition = true;
      return false;
    }
    Node leader = client.getMetadata().currentLeader(partition.id).leader.orElse(null);
    if (leader == null || client.hasConnectionFailed(leader)) {
      client.getMetadata().requestUpdate(false);
    }
    if (leader == null || !client.prepareConnection(leader)) {
      return false;
    }
    Request request = requests.computeIfAbsent(leader, _ -> new Request());
    int byteCount = partition.batches.getFirst().bytes().capacity();
    if (request.byteCount > 0 && request.byteCount + byteCount > maxRequestBytes) {
      return false;
    }
    request.byteCount += byteCount;
    request.partitions.put(partition.id.partition(), partition);
    return true;
  }

  private void sendRequest(Node broker, Request request) {
    TopicProduceData topic = new TopicProduceData().setName(table.getTopic()).setTopicId(topicId);
    request.partitions.forEach(
        (index, partition) ->
            topic
                .partitionData()
                .add(
                    new PartitionProduceData()
                        .setIndex(index)
                        .setRecords(
                            MemoryRecords.readableRecords(
                                partition.batches.getFirst().bytes().duplicate()))));
    int timeoutMillis = configuration.getInt(ProducerConfig.REQUEST_TIMEOUT_MS_CONFIG);
    ProduceRequestData data =
        new ProduceRequestData()
            .setAcks(ACKS_FROM_ALL_REPLICAS)
            .setTimeoutMs(timeoutMillis)
            .setTransactionalId(configuration.getString(ProducerConfig.TRANSACTIONAL_ID_CONFIG));
    data.topicData().add(topic);
    client.sendRequest(
        broker,
        ProduceRequest.builder(data, !transaction.usesVersion2()),
        response -> handleResponse(request, response),
        timeoutMillis);
    inFlightRequestCount++;
  }

  /** The network client only logs what its callbacks throw, so this sets {@link #failure}. */
  private void handleResponse(Request request, ClientResponse response) {
    inFlightRequestCount--;
    Map<Integer, PartitionProduceResponse> results = new HashMap<>();
    if (response.responseBody() instanceof ProduceResponse body) {
      body.data().responses().stream()
          .flatMap(topic -> topic.partitionResponses().stream())
          .forEach(result -> results.put(result.index(), result));
    } else if (response.versionMismatch() != null) {
      failure = response.versionMismatch();
    }
    request.partitions.forEach((index, partition) -> handleResult(partition, results.get(index)));
  }

  private void handleResult(Partition partition, @Nullable PartitionProduceResponse result) {
    if (result != null && result.errorCode() == Errors.NONE.code()) {
      QueuedBatch batch = partition.batches.removeFirst();
      queuedBytes -= batch.bytes().capacity();
      long endOffset = result.baseOffset() + batch.recordCount();
      batch.listener().handleAppend(result.index(), result.baseOffset(), endOffset);
      if (!partition.batches.isEmpty()) {
        scheduleFirstBatch(partition);
      }
      return;
    }
    RuntimeException error =
        result == null
            ? Errors.NETWORK_EXCEPTION.exception()
            : Errors.forCode(result.errorCode()).exception(result.errorMessage());
    if (error instanceof RetriableException) {
      long backoffMillis = configuration.getLong(ProducerConfig.RETRY_BACKOFF_MS_CONFIG);
      partition.retryTimeNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(backoffMillis);
      partition.lastError = error;
      waitingPartitions.add(partition);
      client.getMetadata().requestUpdate(false);
    } else {
      failure = error;
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
