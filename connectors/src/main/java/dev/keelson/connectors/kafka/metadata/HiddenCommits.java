package dev.keelson.connectors.kafka.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.storage.ObjectStore;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * The end offsets of the commits that were sent behind another producer's open transaction. The
 * last stable offset precedes their records, so a batch read that ended there would see them in
 * part.
 */
public record HiddenCommits(ObjectStore store, String uri) {
  public static HiddenCommits locateFile(ConnectorContext context, String topic, Uuid topicId) {
    return new HiddenCommits(
        context.objectStore(),
        "%s/kafka-topics-v1/%s-%s/hidden-end-offsets"
            .formatted(context.storageUri(), topic, topicId));
  }

  /** Returns the offsets by partition index. */
  private Map<Integer, Long> readEndOffsets() {
    Map<Integer, Long> offsets = new TreeMap<>();
    store
        .readObject(uri)
        .ifPresent(
            content ->
                Splitter.on('\n')
                    .withKeyValueSeparator(' ')
                    .split(new String(content, UTF_8))
                    .forEach(
                        (index, offset) ->
                            offsets.put(Integer.valueOf(index), Long.valueOf(offset))));
    return offsets;
  }

  public void addEndOffsets(Map<TopicPartition, Long> endOffsets) {
    Map<Integer, Long> offsets = readEndOffsets();
    endOffsets.forEach((partition, offset) -> offsets.put(partition.partition(), offset));
    store.writeObject(
        uri, Joiner.on('\n').withKeyValueSeparator(' ').join(offsets).getBytes(UTF_8));
  }

  /**
   * Raises {@code stableOffsets} to the ends of the hidden commits, as far as the topic has them.
   */
  public Map<TopicPartition, Long> extendOffsets(
      KafkaTable table, Map<TopicPartition, Long> stableOffsets) {
    Map<Integer, Long> endOffsets = readEndOffsets();
    Map<TopicPartition, Long> offsets = new LinkedHashMap<>(stableOffsets);
    offsets.replaceAll(
        (partition, offset) ->
            Math.max(offset, endOffsets.getOrDefault(partition.partition(), 0L)));
    if (!offsets.equals(stableOffsets)) {
      Map<TopicPartition, Long> highWatermarks =
          OffsetSelector.selectHighWatermark().resolveOffsets(table);
      offsets.replaceAll(
          (partition, offset) -> Math.min(offset, highWatermarks.getOrDefault(partition, offset)));
    }
    return offsets;
  }
}
