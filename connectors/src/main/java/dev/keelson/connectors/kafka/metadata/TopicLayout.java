package dev.keelson.connectors.kafka.metadata;

import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * What one metadata response says about a topic.
 *
 * @param topicId {@link Uuid#ZERO_UUID} if the brokers are too old to have topic ids
 */
public record TopicLayout(
    Uuid topicId, List<TopicPartition> partitions, List<TopicPartition> leaderlessPartitions) {}
