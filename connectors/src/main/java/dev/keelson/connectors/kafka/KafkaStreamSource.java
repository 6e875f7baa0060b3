package dev.keelson.connectors.kafka;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.OffsetSelector;
import dev.keelson.connectors.kafka.metadata.StreamScanOptions;
import dev.keelson.connectors.kafka.read.KafkaStreamReader;
import dev.keelson.connectors.kafka.read.TopicReader;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.StreamReader;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** A topic as an unbounded table. A partition is named {@code topic-index}. */
record KafkaStreamSource(KafkaTable table, List<Field> columns, StreamScanOptions options)
    implements TableSource.Unbounded {
  @Override
  public List<Field> getColumns() {
    return columns;
  }

  @Override
  public int getMaxParallelism() {
    return table.readLayout().partitions().size();
  }

  @Override
  public Map<String, ByteString> resolveStartPositions() {
    return KafkaStreamReader.encodePositions(
        table.readLayout().topicId(),
        options.start().resolveOffsets(table),
        OffsetSelector.selectHighWatermark().resolveOffsets(table));
  }

  @Override
  public StreamReader openReader(
      int[] columnIndexes,
      int readerIndex,
      int readerCount,
      Map<String, ByteString> positions,
      MalformedRecordHandler handler) {
    TopicReader reader =
        new TopicReader(
            table, Arrays.stream(columnIndexes).mapToObj(columns::get).toList(), handler, options);
    try {
      return new KafkaStreamReader(
          table, reader, index -> index % readerCount == readerIndex, positions);
    } catch (RuntimeException e) {
      reader.close();
      throw e;
    }
  }
}
