package dev.keelson.connectors.kafka.read;

import dev.keelson.connectors.kafka.metadata.BrokerClient;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.jspecify.annotations.Nullable;

/**
 * Asks a leader at which offsets leader epochs end. Brokers before Kafka 2.7 do not report a
 * truncated log in their fetch responses. The current epoch ends at the end of the leader's log,
 * which no fetch response shows.
 */
final class EpochQuery {
  private @Nullable ClientResponse response;

  /**
   * Sends the request, which requires a connection to {@code leader} that is ready.
   *
   * @param epochs by partition index
   */
  static EpochQuery sendQuery(
      BrokerClient client, Node leader, String topic, Map<Integer, Integer> epochs) {
    EpochQuery query = new EpochQuery();
    client.sendRequest(
        leader,
        createRequest(topic, epochs),
        response -> query.response = response,
        (int) KafkaTable.REQUEST_TIMEOUT.toMillis());
    return query;
  }

  /** Blocks, and returns nothing if the query has failed. */
  static Optional<Long> awaitEndOffset(
      BrokerClient client, Node leader, TopicPartition partition, int epoch) {
    AbstractResponse response =
        client.awaitResponse(
            leader.id(),
            createRequest(partition.topic(), Map.of(partition.partition(), epoch)),
            System.nanoTime() + KafkaTable.REQUEST_TIMEOUT.toNanos());
    return Optional.ofNullable(parseEndOffsets(response).get(partition.partition()));
  }

  private static OffsetsForLeaderEpochRequest.Builder createRequest(
      String topic, Map<Integer, Integer> epochs) {
    OffsetForLeaderTopic entry = new OffsetForLeaderTopic().setTopic(topic);
    epochs.forEach(
        (index, epoch) ->
            entry
                .partitions()
                .add(new OffsetForLeaderPartition().setPartition(index).setLeaderEpoch(epoch)));
    OffsetForLeaderTopicCollection topics = new OffsetForLeaderTopicCollection();
    topics.add(entry);
    return OffsetsForLeaderEpochRequest.Builder.forConsumer(topics);
  }

  boolean isPending() {
    return response == null;
  }

  /**
   * Returns the only partition's end offset, which is -1 for an unknown epoch, or nothing if the
   * query has failed.
   */
  OptionalLong findEndOffset() {
    if (response != null && response.versionMismatch() != null) {
      return OptionalLong.of(-1);
    }
    return getEndOffsets().values().stream().mapToLong(Long::longValue).findFirst();
  }

  /** Returns the end offsets by partition index, except for the partitions that have failed. */
  Map<Integer, Long> getEndOffsets() {
    return response == null ? Map.of() : parseEndOffsets(response.responseBody());
  }

  private static Map<Integer, Long> parseEndOffsets(AbstractResponse response) {
    return response instanceof OffsetsForLeaderEpochResponse body
        ? body.data().topics().stream()
            .flatMap(topic -> topic.partitions().stream())
            .filter(partition -> partition.errorCode() == Errors.NONE.code())
            .collect(Collectors.toMap(EpochEndOffset::partition, EpochEndOffset::endOffset))
        : Map.of();
  }
}
