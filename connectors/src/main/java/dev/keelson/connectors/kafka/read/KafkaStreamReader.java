package dev.keelson.connectors.kafka.read;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.protocol.connector.KafkaRange;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.RecordLocation;
import dev.keelson.spi.read.StreamReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** Reads its share of a topic's partitions, including those that are added later. */
public final class KafkaStreamReader implements StreamReader {
  private final KafkaTable table;
  private final TopicReader reader;
  private final IntPredicate isAssigned;
  private int knownPartitionCount;

  public KafkaStreamReader(
      KafkaTable table,
      TopicReader reader,
      IntPredicate isAssigned,
      Map<String, ByteString> positions) {
    this.table = table;
    this.reader = reader;
    this.isAssigned = isAssigned;
    positions.forEach(this::restorePosition);
  }

  public static Map<String, ByteString> encodePositions(
      Uuid topicId, Map<TopicPartition, Long> offsets, Map<TopicPartition, Long> endOffsets) {
    Map<String, ByteString> positions = new HashMap<>();
    offsets.forEach(
        (partition, offset) -> {
          KafkaRange.Builder position =
              PartitionCursor.createPosition(topicId, partition.partition(), offset).toBuilder();
          long endOffset = endOffsets.getOrDefault(partition, 0L);
          if (endOffset > offset) {
            position.setInitialEndOffset(endOffset);
          }
          positions.put(partition.toString(), position.build().toByteString());
        });
    return positions;
  }

  @Override
  public int pollRecords(Duration timeout, BatchConsumer output) {
    addNewPartitions();
    return reader.pollRecords(timeout, output);
  }

  @Override
  public Optional<Runnable> getPollInterrupter() {
    return Optional.of(reader::interruptPoll);
  }

  String getTopic() {
    return table.getTopic();
  }

  /** See {@link TopicReader#skipDeletedTopic}. */
  boolean skipDeletedTopic() {
    return reader.skipDeletedTopic();
  }

  private void addNewPartitions() {
    for (int count = reader.getTopicPartitionCount();
        knownPartitionCount < count;
        knownPartitionCount++) {
      if (isAssigned.test(knownPartitionCount)
          && !reader.getCursors().containsKey(knownPartitionCount)) {
        // Offset 0, not the earliest one: records that retention has deleted are lost input.
        reader.addPartition(PartitionCursor.createPosition(Uuid.ZERO_UUID, knownPartitionCount, 0));
      }
    }
  }

  @Override
  public String getPartitionName(int rowIndex) {
    return reader.getOrigins().getPartitionName(rowIndex);
  }

  @Override
  public long getArrivalTimeMillis(int rowIndex) {
    return reader.getOrigins().getArrivalTimeMillis(rowIndex);
  }

  @Override
  public Optional<RecordLocation> locateRow(int rowIndex) {
    return reader.getOrigins().locateRow(rowIndex);
  }

  @Override
  public Map<String, ByteString> getPositions() {
    Map<String, ByteString> positions = new HashMap<>();
    reader.removeObsoletePartitions().forEach(name -> positions.put(name, ByteString.EMPTY));
    for (PartitionCursor cursor : reader.getCursors().values()) {
      positions.put(cursor.getName(), reader.getPosition(cursor).toByteString());
    }
    return positions;
  }

  @Override
  public ReaderStatus pollStatus() {
    reader.pollResponses();
    addNewPartitions();
    return reader.getStatus();
  }

  @Override
  public boolean hasReadInitialRecords() {
    addNewPartitions();
    return reader.hasReadInitialRecords();
  }

  @Override
  public long getReadThroughTimeMillis() {
    addNewPartitions();
    return reader.getCursors().values().stream()
        .mapToLong(PartitionCursor::getReadThroughTimeMillis)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  @Override
  public void requestPartitionDiscovery() {
    reader.requestMetadata();
  }

  @Override
  public void close() {
    reader.close();
  }

  private void restorePosition(String name, ByteString bytes) {
    KafkaRange position = Messages.parseMessage(KafkaRange.parser(), bytes);
    TopicPartition partition = new TopicPartition(table.getTopic(), position.getPartition());
    if (!name.equals(partition.toString())) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "The checkpoint has a position in %s, which is not a partition of %s"
              .formatted(name, table));
    }

    if (isAssigned.test(partition.partition())) {
      reader.addPartition(position);
    }
  }
}
