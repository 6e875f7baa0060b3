package dev.keelson.connectors.kafka.read;

import dev.keelson.protocol.connector.KafkaBatchIdentity;
import dev.keelson.protocol.connector.KafkaRange;
import dev.keelson.spi.read.ReaderStatus;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.RecordBatch;

/** How far one partition has been emitted, and what its leader has said about its end. */
final class PartitionCursor {
  /** The partition's end was at most {@code offset} at {@code timeMillis}. */
  private record EndOffset(long offset, long timeMillis) {}

  private final TopicPartition partition;
  private final String name;

  /** The topic in which {@code nextOffset} counts; the zero UUID if that is not known. */
  private Uuid topicId;

  private long nextOffset;

  /**
   * The leader epoch of the batch before {@code nextOffset}, by which a broker detects truncation.
   */
  private Optional<Integer> leaderEpoch;

  private Optional<KafkaBatchIdentity> lastBatch;

  /** See {@code KafkaRange.initial_end_offset}. If the position lacks it, every gap is a loss. */
  private long initialEndOffset;

  /** See {@code KafkaRange.first_read_time_millis}. It is 0 if e39a200f began the read. */
  private final long firstReadTimeMillis;

  private long stableOffset = -1;
  private long highWatermark = -1;
  private EndOffset latestEnd = new EndOffset(-1, ReaderStatus.UNKNOWN_TIME);

  /** An earlier end. A busy partition reaches it, although it may never reach the latest one. */
  private EndOffset targetEnd = latestEnd;

  private long completeTimeMillis = ReaderStatus.UNKNOWN_TIME;
  private long recordTimestampMillis = -1;
  private long responseTimeNanos = System.nanoTime();
  private boolean hasOffsetGap;

  PartitionCursor(String topic, KafkaRange position) {
    partition = new TopicPartition(topic, position.getPartition());
    name = partition.toString();
    topicId = Uuid.fromString(position.getTopicId());
    nextOffset = position.getStartOffset();
    initialEndOffset = position.getInitialEndOffset();
    lastBatch = position.hasLastBatch() ? Optional.of(position.getLastBatch()) : Optional.empty();
    firstReadTimeMillis =
        position.hasLastBatch() ? position.getFirstReadTimeMillis() : System.currentTimeMillis();
    leaderEpoch =
        position.hasLeaderEpoch() ? Optional.of(position.getLeaderEpoch()) : Optional.empty();
  }

  static KafkaRange createPosition(Uuid topicId, int partitionIndex, long offset) {
    return KafkaRange.newBuilder()
        .setPartition(partitionIndex)
        .setStartOffset(offset)
        .setInitialEndOffset(0)
        .setTopicId(topicId.toString())
        .build();
  }

  KafkaRange getPosition() {
    KafkaRange.Builder position =
        createPosition(topicId, partition.partition(), nextOffset).toBuilder();
    leaderEpoch.ifPresent(position::setLeaderEpoch);
    lastBatch.ifPresent(position::setLastBatch);
    if (initialEndOffset > nextOffset) {
      position.setInitialEndOffset(initialEndOffset);
      if (lastBatch.isPresent()) {
        position.setFirstReadTimeMillis(firstReadTimeMillis);
      }
    }
    return position.build();
  }

  boolean belongsToTopic(Uuid currentId) {
    return topicId.equals(Uuid.ZERO_UUID) || topicId.equals(currentId);
  }

  void setTopicId(Uuid topicId) {
    this.topicId = topicId;
  }

  TopicPartition getPartition() {
    return partition;
  }

  String getName() {
    return name;
  }

  long getInitialEndOffset() {
    return initialEndOffset;
  }

  /** Returns the time since the job began to read the records that precede its first start. */
  Duration getFirstReadDuration() {
    return Duration.ofMillis(System.currentTimeMillis() - firstReadTimeMillis);
  }

  long getNextOffset() {
    return nextOffset;
  }

  Optional<KafkaBatchIdentity> getLastBatch() {
    return lastBatch;
  }

  Optional<Integer> getLeaderEpoch() {
    return leaderEpoch;
  }

  /**
   * Returns the offset before which all transactions have ended, or -1 before the first response.
   */
  long getStableOffset() {
    return stableOffset;
  }

  /** Returns whether log compaction had removed any of the offsets that were passed. */
  boolean hasOffsetGap() {
    return hasOffsetGap;
  }

  /** Excludes the time for which a quota forbids requests, and so can be negative. */
  Duration getTimeSinceResponse() {
    return Duration.ofNanos(System.nanoTime() - responseTimeNanos);
  }

  void recordThrottling(long endNanos) {
    responseTimeNanos = endNanos;
  }

  boolean isThrottled() {
    return getTimeSinceResponse().isNegative();
  }

  /** Returns the unread offsets at the last response, including those of open transactions. */
  OptionalLong getBacklog() {
    return latestEnd.offset() < 0
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(0, latestEnd.offset() - nextOffset));
  }

  boolean mayHaveCommittedRecords() {
    return stableOffset < 0 || nextOffset < stableOffset;
  }

  boolean isBlockedByTransaction() {
    return nextOffset >= stableOffset && nextOffset < highWatermark;
  }

  /**
   * See {@link ReaderStatus#completeTimeMillis}. During a backlog it relies on record timestamps.
   */
  long getCompleteTimeMillis() {
    return nextOffset < stableOffset && recordTimestampMillis > 0
        ? Math.max(completeTimeMillis, Math.min(recordTimestampMillis, targetEnd.timeMillis()))
        : completeTimeMillis;
  }

  /** Returns the latest time at which the partition had only records that have been emitted. */
  long getReadThroughTimeMillis() {
    return completeTimeMillis;
  }

  /**
   * Records a response that the broker created no earlier than {@code timeMillis}. {@code
   * logEndOffset} includes the records that are not replicated yet, or is -1.
   */
  void recordResponse(
      FetchResponseData.PartitionData response, long logEndOffset, long timeMillis) {
    responseTimeNanos = System.nanoTime();
    highWatermark = response.highWatermark();
    stableOffset = response.lastStableOffset();
    latestEnd = new EndOffset(Math.max(response.highWatermark(), logEndOffset), timeMillis);
    advanceCompleteTime();
  }

  /** Moves past the batches that have been read from {@code batches}. */
  void recordRead(FetchedBatches batches) {
    nextOffset = batches.getNextOffset();
    batches.getLastReadBatch().ifPresent(this::setLastBatch);
    recordTimestampMillis = batches.getMinTimestampMillis();
    hasOffsetGap |= batches.hasOffsetGap();
    advanceCompleteTime();
  }

  /**
   * Returns whether the cursor has reached an offset that it has seen to be the partition's end.
   */
  boolean hasReachedEnd() {
    return completeTimeMillis != ReaderStatus.UNKNOWN_TIME;
  }

  void setLastBatch(RecordBatch batch) {
    leaderEpoch = Optional.of(batch.partitionLeaderEpoch()).filter(epoch -> epoch >= 0);
    lastBatch = BatchIdentities.identifyBatch(batch);
  }

  void skipToOffset(long offset) {
    if (offset < nextOffset) {
      initialEndOffset = 0;
    }
    nextOffset = offset;
    leaderEpoch = Optional.empty();
    lastBatch = Optional.empty();
    targetEnd = new EndOffset(offset, completeTimeMillis);
  }

  private void advanceCompleteTime() {
    if (nextOffset >= targetEnd.offset()) {
      completeTimeMillis = (nextOffset >= latestEnd.offset() ? latestEnd : targetEnd).timeMillis();
      targetEnd = latestEnd;
    }
  }
}
