package dev.keelson.connectors.kafka.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.spi.ConnectorContext;
import java.util.Optional;
import java.util.UUID;

/**
 * The count of partitions among which the last publisher of a topic has hashed keys. It lets tasks
 * batch records by partition without a connection to the brokers. A missing or outdated count costs
 * only time, because the publisher then partitions the records again.
 */
public record PartitionCountHint(ConnectorContext context, KafkaTable table) {
  Optional<Integer> readCount() {
    return context
        .objectStore()
        .readObject(getUri())
        .map(content -> Ints.tryParse(new String(content, UTF_8)))
        .filter(count -> count > 0);
  }

  public void writeCount(int partitionCount) {
    if (!readCount().equals(Optional.of(partitionCount))) {
      context.objectStore().writeObject(getUri(), Integer.toString(partitionCount).getBytes(UTF_8));
    }
  }

  private String getUri() {
    return "%s/kafka-partition-hints-v1/%s"
        .formatted(context.storageUri(), UUID.nameUUIDFromBytes(table.toString().getBytes(UTF_8)));
  }
}
