package dev.keelson.systemtests.harness;

import com.google.common.collect.Multimaps;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * A blocking, idempotent producer of whole LZ4 batches, for plaintext brokers. {@code
 * KafkaProducer} spends more on each record than the job that reads it, so one machine could not
 * load a cluster. Not thread-safe.
 */
final class BatchProducer implements AutoCloseable {
  private static final Duration DELIVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final int REQUEST_TIMEOUT_MILLIS = 30_000;
  private static final short PRODUCE_VERSION = 8;
  private static final short INIT_PRODUCER_ID_VERSION = 1;
  private static final short ACKS_FROM_ALL_REPLICAS = -1;
  private static final int INITIAL_BATCH_BYTES = 512 << 10;

  private static final class PartitionState {
    final ByteBuffer buffer = ByteBuffer.allocate(INITIAL_BATCH_BYTES);
    int sequenceNumber;
  }

  private final Admin admin;
  private final String topic;
  private final Map<Integer, PartitionState> partitions = new HashMap<>();
  private final Map<Node, Socket> sockets = new HashMap<>();

  /** Empty after a failed request. */
  private List<TopicPartitionInfo> metadata = List.of();

  private long producerId = -1;

  BatchProducer(Admin admin, String topic) {
    this.admin = admin;
    this.topic = topic;
  }

  /**
   * Appends {@code batches[i]} to partition {@code firstPartition + i}, and returns when all
   * replicas in sync have them.
   */
  void appendBatches(int firstPartition, List<List<byte[]>> batches)
      throws InterruptedException, TimeoutException {
    Map<Integer, List<byte[]>> pendingBatches = new HashMap<>();
    for (int index = 0; index < batches.size(); index++) {
      pendingBatches.put(firstPartition + index, batches.get(index));
    }
    long deadlineNanos = System.nanoTime() + DELIVERY_TIMEOUT.toNanos();
    while (!pendingBatches.isEmpty()) {
      try {
        sendBatches(pendingBatches);
      } catch (IOException | ExecutionException | RetriableException e) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new TimeoutException(
              "Topic %s has not accepted a batch for %s: %s".formatted(topic, DELIVERY_TIMEOUT, e));
        }
        close();
        metadata = List.of();
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  /**
   * Removes the batches that are confirmed. A broker recognizes a repeated one by its sequence
   * number.
   */
  private void sendBatches(Map<Integer, List<byte[]>> batches)
      throws IOException, ExecutionException, InterruptedException {
    if (metadata.isEmpty()) {
      metadata =
          Objects.requireNonNull(
                  admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic))
              .partitions();
    }
    for (Map.Entry<Node, Collection<Integer>> leader :
        Multimaps.index(batches.keySet(), this::getLeader).asMap().entrySet()) {
      if (producerId < 0) {
        producerId = requestProducerId(leader.getKey());
      }
      var topicData = new ProduceRequestData.TopicProduceData().setName(topic);
      for (int partition : leader.getValue()) {
        topicData
            .partitionData()
            .add(
                new ProduceRequestData.PartitionProduceData()
                    .setIndex(partition)
                    .setRecords(
                        encodeBatch(
                            getState(partition), Objects.requireNonNull(batches.get(partition)))));
      }
      var data =
          new ProduceRequestData()
              .setAcks(ACKS_FROM_ALL_REPLICAS)
              .setTimeoutMs(REQUEST_TIMEOUT_MILLIS);
      data.topicData().add(topicData);
      sendRequest(leader.getKey(), new ProduceRequest(data, PRODUCE_VERSION));
      for (int partition : leader.getValue()) {
        PartitionState state = getState(partition);
        state.sequenceNumber =
            (state.sequenceNumber + Objects.requireNonNull(batches.remove(partition)).size())
                & Integer.MAX_VALUE;
      }
    }
  }

  private Node getLeader(int partition) {
    Node leader = metadata.get(partition).leader();
    if (leader == null || leader.isEmpty()) {
      throw Errors.LEADER_NOT_AVAILABLE.exception();
    }
    return leader;
  }

  private PartitionState getState(int partition) {
    return partitions.computeIfAbsent(partition, _ -> new PartitionState());
  }

  private long requestProducerId(Node broker) throws IOException {
    var request =
        new InitProducerIdRequest.Builder(
            new InitProducerIdRequestData()
                .setTransactionalId(null)
                .setTransactionTimeoutMs(REQUEST_TIMEOUT_MILLIS));
    return ((InitProducerIdResponse) sendRequest(broker, request.build(INIT_PRODUCER_ID_VERSION)))
        .data()
        .producerId();
  }

  private MemoryRecords encodeBatch(PartitionState state, List<byte[]> values) {
    long timeMillis = System.currentTimeMillis();
    try (MemoryRecordsBuilder records =
        MemoryRecords.builder(
            state.buffer.clear(),
            Compression.lz4().build(),
            0,
            producerId,
            (short) 0,
            state.sequenceNumber,
            false)) {
      values.forEach(value -> records.append(timeMillis, null, value));
      return records.build();
    }
  }

  /** Throws the first error of the response. */
  private AbstractResponse sendRequest(Node broker, AbstractRequest request) throws IOException {
    Socket socket = sockets.computeIfAbsent(broker, _ -> new Socket());
    if (!socket.isConnected()) {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(REQUEST_TIMEOUT_MILLIS);
      socket.connect(new InetSocketAddress(broker.host(), broker.port()), REQUEST_TIMEOUT_MILLIS);
    }
    RequestHeader header = new RequestHeader(request.apiKey(), request.version(), topic, 0);
    ByteBuffer bytes = request.serializeWithHeader(header);
    socket
        .getOutputStream()
        .write(ByteBuffer.allocate(Integer.BYTES).putInt(bytes.remaining()).array());
    socket.getOutputStream().write(bytes.array(), 0, bytes.remaining());
    DataInputStream input = new DataInputStream(socket.getInputStream());
    AbstractResponse response =
        AbstractResponse.parseResponse(ByteBuffer.wrap(input.readNBytes(input.readInt())), header);
    response.errorCounts().keySet().forEach(Errors::maybeThrow);
    return response;
  }

  /** Closes the connections. A later append opens new ones. */
  @Override
  public void close() {
    try {
      for (Socket socket : sockets.values()) {
        socket.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    sockets.clear();
  }
}
