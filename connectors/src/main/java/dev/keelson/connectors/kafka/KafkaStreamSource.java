package dev.keelson.connectors.kafka;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.OffsetSelector;
import dev.keelson.connectors.kafka.metadata.RecordLayout;
import dev.keelson.connectors.kafka.metadata.StreamScanOptions;
import dev.keelson.connectors.kafka.metadata.TopicSet;
import dev.keelson.connectors.kafka.read.KafkaStreamReader;
import dev.keelson.connectors.kafka.read.MultiTopicReader;
import dev.keelson.connectors.kafka.read.TopicReader;
import dev.keelson.protocol.connector.KafkaRange;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.RowOrigins;
import dev.keelson.spi.read.StreamReader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Topics as an unbounded table. A partition is named {@code topic-index}. */
record KafkaStreamSource(
    TopicSet topics, RecordLayout layout, StreamScanOptions options, Optional<String> groupId)
    implements TableSource.Unbounded {
  @Override
  public List<Field> getColumns() {
    return layout.getColumns();
  }

  @Override
  public int getMaxParallelism() {
    return Math.max(
        1,
        topics.listTopics().stream()
            .mapToInt(table -> table.readLayout().partitions().size())
            .sum());
  }

  @Override
  public Map<String, ByteString> resolveStartPositions() {
    layout.validateColumns();
    return resolveStartPositions(topics.listTopics());
  }

  Map<String, ByteString> resolveStartPositions(List<KafkaTable> tables) {
    return encodePositions(tables, options.start()::resolveOffsets);
  }

  /** A partition without one of {@code firstPositions} is new, and is read from its beginning. */
  Map<String, ByteString> repeatStartPositions(Map<String, ByteString> firstPositions) {
    return encodePositions(topics.listTopics(), table -> repeatOffsets(table, firstPositions));
  }

  private static Map<TopicPartition, Long> repeatOffsets(
      KafkaTable table, Map<String, ByteString> firstPositions) {
    String topicId = table.readLayout().topicId().toString();
    Map<TopicPartition, Long> offsets = OffsetSelector.selectEarliest().resolveOffsets(table);
    offsets.replaceAll(
        (partition, earliestOffset) -> {
          KafkaRange first =
              Messages.parseMessage(
                  KafkaRange.parser(),
                  firstPositions.getOrDefault(partition.toString(), ByteString.EMPTY));
          return Math.max(
              earliestOffset, first.getTopicId().equals(topicId) ? first.getStartOffset() : 0);
        });
    return offsets;
  }

  private static Map<String, ByteString> encodePositions(
      List<KafkaTable> tables, Function<KafkaTable, Map<TopicPartition, Long>> startOffsets) {
    Map<String, ByteString> positions = new HashMap<>();
    for (KafkaTable table : tables) {
      positions.putAll(
          KafkaStreamReader.encodePositions(
              table.readLayout().topicId(),
              startOffsets.apply(table),
              OffsetSelector.selectHighWatermark().resolveOffsets(table)));
    }
    return positions;
  }

  @Override
  public void reportVisiblePositions(Map<String, ByteString> positions) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    positions.forEach(
        (name, bytes) -> {
          KafkaRange position = Messages.parseMessage(KafkaRange.parser(), bytes);
          if (topics.includesTopic(TopicSet.getTopicName(name))) {
            offsets.put(
                new TopicPartition(TopicSet.getTopicName(name), position.getPartition()),
                new OffsetAndMetadata(position.getStartOffset()));
          }
        });
    if (groupId.isPresent() && !offsets.isEmpty()) {
      var _ =
          topics.callAdmin(
              admin ->
                  admin
                      .alterConsumerGroupOffsets(groupId.get(), offsets)
                      .all()
                      .thenApply(_ -> true));
    }
  }

  @Override
  public StreamReader openReader(
      int[] columnIndexes,
      int readerIndex,
      int readerCount,
      Map<String, ByteString> positions,
      MalformedRecordHandler handler) {
    List<Field> columns = Arrays.stream(columnIndexes).mapToObj(getColumns()::get).toList();
    if (topics.findOnlyTopic().orElse(null) instanceof KafkaTable table) {
      // An edit may have removed other topics. The reader refuses positions in only other ones.
      Map<String, ByteString> ownPositions =
          Maps.filterKeys(positions, name -> topics.includesTopic(TopicSet.getTopicName(name)));
      return openTopic(
          table,
          columns,
          index -> index % readerCount == readerIndex,
          ownPositions.isEmpty() ? positions : ownPositions,
          handler);
    }
    // The hash spreads the first partitions of all topics over the readers.
    return new MultiTopicReader(
        topics,
        options.discoveryInterval(),
        positions,
        (name, topicPositions) ->
            openTopic(
                topics.getTopic(name),
                columns,
                index -> Math.floorMod((long) name.hashCode() + index, readerCount) == readerIndex,
                topicPositions,
                handler));
  }

  @Override
  public long replayRecords(
      int[] columnIndexes,
      int readerIndex,
      int readerCount,
      Map<String, ByteString> startPositions,
      Map<String, ByteString> endPositions,
      MalformedRecordHandler handler,
      Function<RowOrigins, BatchConsumer> outputFactory) {
    List<Field> columns = Arrays.stream(columnIndexes).mapToObj(getColumns()::get).toList();
    List<String> names = endPositions.keySet().stream().sorted().toList();
    Map<String, Map<String, ByteString>> endsByTopic = new TreeMap<>();
    for (int index = readerIndex; index < names.size(); index += readerCount) {
      String name = names.get(index);
      if (!endPositions.getOrDefault(name, ByteString.EMPTY).equals(startPositions.get(name))) {
        endsByTopic
            .computeIfAbsent(TopicSet.getTopicName(name), _ -> new HashMap<>())
            .put(name, endPositions.get(name));
      }
    }
    long recordCount = 0;
    for (Map.Entry<String, Map<String, ByteString>> ends : endsByTopic.entrySet()) {
      try (TopicReader reader =
          new TopicReader(topics.getTopic(ends.getKey()), layout, columns, handler, options)) {
        recordCount += reader.readRanges(startPositions, ends.getValue(), outputFactory);
      }
    }
    return recordCount;
  }

  private KafkaStreamReader openTopic(
      KafkaTable table,
      List<Field> columns,
      IntPredicate isAssigned,
      Map<String, ByteString> positions,
      MalformedRecordHandler handler) {
    TopicReader reader = new TopicReader(table, layout, columns, handler, options);
    try {
      return new KafkaStreamReader(table, reader, isAssigned, positions);
    } catch (RuntimeException e) {
      reader.close();
      throw e;
    }
  }
}
