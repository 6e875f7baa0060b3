package dev.keelson.connectors.kafka.read;

import dev.keelson.connectors.kafka.metadata.KafkaTable;
import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.jspecify.annotations.Nullable;

/**
 * Asks a partition's leader at which offset a leader epoch ends. Brokers before Kafka 2.7 do not
 * report a truncated log in their fetch responses.
 */
final class EpochQuery {
  private @Nullable ClientResponse response;

  /** Sends the request, which requires a connection to {@code leader} that is ready. */
  static EpochQuery sendQuery(
      BrokerClient client, Node leader, TopicPartition partition, int epoch) {
    OffsetForLeaderTopicCollection topics = new OffsetForLeaderTopicCollection();
    topics.add(
        new OffsetForLeaderTopic()
            .setTopic(partition.topic())
            .setPartitions(
                List.of(
                    new OffsetForLeaderPartition()
                        .setPartition(partition.partition())
                        .setLeaderEpoch(epoch))));
    EpochQuery query = new EpochQuery();
    client.sendRequest(
        leader,
        OffsetsForLeaderEpochRequest.Builder.forConsumer(topics),
        response -> query.response = response,
        (int) KafkaTable.REQUEST_TIMEOUT.toMillis());
    return query;
  }

  boolean isPending() {
    return response == null;
  }

  /**
   * Returns the end offset, which is -1 for an unknown epoch, or nothing if the query has failed.
   */
  OptionalLong findEndOffset() {
    if (response != null && response.versionMismatch() != null) {
      return OptionalLong.of(-1);
    }
    return response != null && response.responseBody() instanceof OffsetsForLeaderEpochResponse body
        ? body.data().topics().stream()
            .flatMap(topic -> topic.partitions().stream())
            .filter(partition -> partition.errorCode() == Errors.NONE.code())
            .mapToLong(EpochEndOffset::endOffset)
            .findFirst()
        : OptionalLong.empty();
  }
}
