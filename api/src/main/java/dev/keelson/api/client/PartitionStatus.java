package dev.keelson.api.client;

import org.jspecify.annotations.Nullable;

/**
 * One Kafka partition of a stream job, at the last decided checkpoint.
 *
 * @param partition the topic, a hyphen and the partition's index
 * @param offset that of the next record
 * @param watermarkMillis the partition's watermark, or null if the job uses none or it has none yet
 */
public record PartitionStatus(
    String table, String partition, long offset, @Nullable Long watermarkMillis) {}
