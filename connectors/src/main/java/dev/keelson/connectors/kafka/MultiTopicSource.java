package dev.keelson.connectors.kafka;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.TopicSet;
import dev.keelson.protocol.connector.KafkaRange;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.VersionedSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Several topics as one bounded table. Each split names its topic. */
final class MultiTopicSource implements TableSource.Bounded, VersionedSource {
  private final TopicSet topics;
  private final List<Field> columns;
  private final Function<KafkaTable, KafkaBoundedSource> sourceFactory;
  private final Supplier<Map<KafkaTable, KafkaBoundedSource>> sourcesByTopic;

  MultiTopicSource(
      TopicSet topics,
      List<Field> columns,
      Function<KafkaTable, KafkaBoundedSource> sourceFactory) {
    this.topics = topics;
    this.columns = columns;
    this.sourceFactory = sourceFactory;
    sourcesByTopic = Suppliers.memoize(() -> Maps.toMap(topics.listTopics(), sourceFactory::apply));
  }

  @Override
  public List<Field> getColumns() {
    return columns;
  }

  @Override
  public String readVersion() {
    return sourcesByTopic.get().values().stream()
        .map(KafkaBoundedSource::readVersion)
        .collect(Collectors.joining(", "));
  }

  @Override
  public List<String> listWarnings() {
    return sourcesByTopic.get().values().stream()
        .flatMap(source -> source.listWarnings().stream())
        .toList();
  }

  @Override
  public List<Split> listSplits(int[] columnIndexes, List<Expression> conditions) {
    List<Split> splits = new ArrayList<>();
    sourcesByTopic
        .get()
        .forEach(
            (table, source) -> {
              if (source.needsCopy()) {
                throw new KeelsonException(
                    ErrorCode.UNSUPPORTED,
                    "A bounded read of %s needs a copy, because it may be compacted or the table has a PRIMARY KEY; declare a table for that topic alone"
                        .formatted(table));
              }
              for (Split split : source.listSplits(columnIndexes, conditions)) {
                KafkaRange range = Messages.parseMessage(KafkaRange.parser(), split.descriptor());
                splits.add(
                    new Split(
                        range.toBuilder().setTopicName(table.getTopic()).build().toByteString(),
                        split.rowCount(),
                        split.byteCount()));
              }
            });
    return splits;
  }

  @Override
  public void readSplit(ByteString split, int[] columnIndexes, BatchConsumer output) {
    sourceFactory
        .apply(topics.getTopic(Messages.parseMessage(KafkaRange.parser(), split).getTopicName()))
        .readSplit(split, columnIndexes, output);
  }
}
