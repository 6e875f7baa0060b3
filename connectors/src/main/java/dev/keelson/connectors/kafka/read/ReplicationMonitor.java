package dev.keelson.connectors.kafka.read;

import dev.keelson.connectors.kafka.metadata.BrokerClient;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;

/** Finds the partitions that answer fetches, but have too few in-sync replicas to accept writes. */
final class ReplicationMonitor {
  private static final long REQUEST_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  private final String topic;
  private final BrokerClient client;

  /** While the topic's configuration is unknown, a partition may need all of its replicas. */
  private int minInSyncReplicaCount = Integer.MAX_VALUE;

  private long nextRequestNanos = System.nanoTime();

  ReplicationMonitor(String topic, BrokerClient client) {
    this.topic = topic;
    this.client = client;
  }

  boolean isWritable(TopicPartition partition) {
    PartitionInfo state = client.getMetadata().fetch().partition(partition);
    return state == null
        || state.inSyncReplicas().length
            >= Math.min(minInSyncReplicaCount, state.replicas().length);
  }

  boolean isReplicated(TopicPartition partition) {
    PartitionInfo state = client.getMetadata().fetch().partition(partition);
    return state != null && state.replicas().length > 1;
  }

  /** Asks {@code broker}, which must be ready, for the configuration. Returns false if not due. */
  boolean requestConfiguration(Node broker) {
    if (System.nanoTime() - nextRequestNanos < 0) {
      return false;
    }
    nextRequestNanos = System.nanoTime() + REQUEST_INTERVAL_NANOS;
    DescribeConfigsResource resource =
        new DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(topic)
            .setConfigurationKeys(List.of(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG));
    client.sendRequest(
        broker,
        new DescribeConfigsRequest.Builder(
            new DescribeConfigsRequestData().setResources(List.of(resource))),
        this::handleResponse,
        (int) KafkaTable.REQUEST_TIMEOUT.toMillis());
    return true;
  }

  private void handleResponse(ClientResponse response) {
    if (response.responseBody() instanceof DescribeConfigsResponse body) {
      body.data().results().stream()
          .flatMap(result -> result.configs().stream())
          .filter(
              entry ->
                  entry.name().equals(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG)
                      && entry.value() != null)
          .forEach(entry -> minInSyncReplicaCount = Integer.parseInt(entry.value()));
    }
  }
}
