package dev.keelson.connectors.kafka.read;

import dev.keelson.connectors.kafka.metadata.KafkaTable;
import java.util.HashMap;
import java.util.Map;

/**
 * Gives one instance of each partition's name, so that the names of consecutive rows compare
 * quickly.
 */
final class PartitionNames {
  private final KafkaTable table;
  private final Map<Integer, String> namesByIndex = new HashMap<>();

  PartitionNames(KafkaTable table) {
    this.table = table;
  }

  String getName(int partitionIndex) {
    return namesByIndex.computeIfAbsent(partitionIndex, table::getPartitionName);
  }
}
