package dev.keelson.connectors.kafka.metadata;

import dev.keelson.spi.read.ReaderStatus;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client from trusting a deposed leader. A broker that has lost its controller keeps
 * answering with its old metadata and offsets, and a client may never ask another one.
 *
 * <p>The new leader is one of the in-sync replicas that the old one knows of, and the old one
 * cannot remove them from that set. So this class requests the metadata of each replica, and adopts
 * any that is newer. Not thread-safe.
 */
public final class LeaderMonitor {
  private static final long REQUEST_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_RESPONSE_AGE_NANOS = Duration.ofSeconds(5).toNanos();

  /** How long {@link #awaitLeaders} waits for the replicas beyond a majority. */
  private static final long MINORITY_TIMEOUT_NANOS = Duration.ofMillis(200).toNanos();

  private static final long POLL_TIMEOUT_MILLIS = 20;

  private final String topic;
  private final BrokerClient client;
  private final Map<Integer, Long> requestNanosByBrokerId = new HashMap<>();
  private final Map<Integer, Long> responseNanosByBrokerId = new HashMap<>();
  private final Set<Integer> awaitedBrokerIds = new HashSet<>();
  private Optional<Node> newerBroker = Optional.empty();

  public LeaderMonitor(String topic, BrokerClient client) {
    this.topic = topic;
    this.client = client;
  }

  /** Sends the requests that are due to the replicas of {@code partition}, except its leader. */
  public void sendRequests(TopicPartition partition) {
    long nowNanos = System.nanoTime();
    for (Node broker : listFollowers(partition)) {
      if (!broker.isEmpty()
          && !awaitedBrokerIds.contains(broker.id())
          && !isRecent(requestNanosByBrokerId.get(broker.id()), REQUEST_INTERVAL_NANOS)
          && client.prepareConnection(broker)) {
        requestNanosByBrokerId.put(broker.id(), nowNanos);
        awaitedBrokerIds.add(broker.id());
        client.sendRequest(
            broker,
            MetadataRequest.Builder.forTopicNames(List.of(topic), false),
            response -> handleResponse(broker, response),
            (int) KafkaTable.REQUEST_TIMEOUT.toMillis());
      }
    }
  }

  /**
   * Returns whether a majority of the in-sync replicas, with the leader, knows of no later leader.
   */
  public boolean isConfirmed(TopicPartition partition) {
    return 2 * countSilentFollowers(partition) <= listFollowers(partition).size();
  }

  /** Waits until all leaders are confirmed. Returns a broker whose metadata was newer, if any. */
  public Optional<Node> awaitLeaders() throws InterruptedException {
    long startNanos = System.nanoTime();
    while (isRecent(startNanos, KafkaTable.REQUEST_TIMEOUT.toNanos())) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      List<TopicPartition> partitions =
          client.getMetadata().fetch().partitionsForTopic(topic).stream()
              .map(partition -> new TopicPartition(topic, partition.partition()))
              .toList();
      boolean awaitsAll = isRecent(startNanos, MINORITY_TIMEOUT_NANOS);
      if (client.getDiscoveryTimeMillis() != ReaderStatus.UNKNOWN_TIME
          && partitions.stream()
              .allMatch(
                  partition ->
                      awaitsAll ? countSilentFollowers(partition) == 0 : isConfirmed(partition))) {
        return newerBroker;
      }
      partitions.forEach(this::sendRequests);
      client.pollNetwork(POLL_TIMEOUT_MILLIS);
    }
    throw new TimeoutException(
        "Too few in-sync replicas have confirmed their leaders within %d s"
            .formatted(KafkaTable.REQUEST_TIMEOUT.toSeconds()));
  }

  private long countSilentFollowers(TopicPartition partition) {
    return listFollowers(partition).stream()
        .filter(
            broker -> !isRecent(responseNanosByBrokerId.get(broker.id()), MAX_RESPONSE_AGE_NANOS))
        .count();
  }

  private List<Node> listFollowers(TopicPartition partition) {
    PartitionInfo state = client.getMetadata().fetch().partition(partition);
    return state == null || state.leader() == null
        ? List.of()
        : Arrays.stream(state.inSyncReplicas())
            .filter(broker -> broker.id() != state.leader().id())
            .toList();
  }

  private static boolean isRecent(@Nullable Long timeNanos, long maxAgeNanos) {
    return timeNanos != null && System.nanoTime() - timeNanos < maxAgeNanos;
  }

  private void handleResponse(Node broker, ClientResponse response) {
    awaitedBrokerIds.remove(broker.id());
    if (response.responseBody() instanceof MetadataResponse body) {
      responseNanosByBrokerId.put(broker.id(), System.nanoTime());
      // The epochs of a recreated topic start again.
      Uuid topicId = client.getMetadata().topicIds().getOrDefault(topic, Uuid.ZERO_UUID);
      if (body.topicMetadata().stream()
          .filter(entry -> entry.topicId().equals(topicId))
          .flatMap(entry -> entry.partitionMetadata().stream())
          .anyMatch(this::isNewer)) {
        client
            .getMetadata()
            .updateWithCurrentRequestVersion(body, false, response.receivedTimeMs());
        newerBroker = Optional.of(broker);
      }
    }
  }

  private boolean isNewer(MetadataResponse.PartitionMetadata partition) {
    return partition.leaderEpoch.orElse(-1)
        > client.getMetadata().lastSeenLeaderEpoch(partition.topicPartition).orElse(-1);
  }
}
