package dev.keelson.connectors.kafka.read;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.keelson.formats.debezium.OmittedMembers;
import dev.keelson.protocol.connector.KafkaRejectedChange;
import dev.keelson.spi.TableColumns;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;

/**
 * The keys of a Debezium topic whose last change has become a dead letter. Their rows may lack a
 * new value, so a later change must not take an omitted value from them.
 */
final class RejectedChanges {
  /** Bounds a partition's position, which each checkpoint stores. The oldest key is dropped. */
  private static final int MAX_KEY_COUNT = 256;

  private final List<String> columnNames;

  /** By partition and key hash: the columns that all rejected changes have left unchanged. */
  private final Map<Integer, SequencedMap<Long, Set<String>>> unchangedColumns = new HashMap<>();

  RejectedChanges(List<String> columnNames) {
    this.columnNames = columnNames;
  }

  void addRejection(RawRecord record) {
    if (record.hasKey()) {
      SequencedMap<Long, Set<String>> keys = getKeys(record.partition);
      keys.merge(
          hashKey(record),
          listOmittedColumns(record),
          (earlier, later) -> new TreeSet<>(Sets.intersection(earlier, later)));
      if (keys.size() > MAX_KEY_COUNT) {
        keys.pollFirstEntry();
      }
    }
  }

  /** Returns why a valid change must be rejected too, or else records that it replaces the row. */
  Optional<String> checkChange(RawRecord record) {
    Map<Long, Set<String>> keys = unchangedColumns.get(record.partition);
    Set<String> unchanged =
        keys == null || keys.isEmpty() || !record.hasKey() ? null : keys.get(hashKey(record));
    if (keys == null || unchanged == null) {
      return Optional.empty();
    }
    Set<String> unknown = Sets.difference(listOmittedColumns(record), unchanged);
    if (unknown.isEmpty()) {
      keys.remove(hashKey(record));
      return Optional.empty();
    }
    return Optional.of(
        "the change omits the unchanged values of %s, which a rejected change of its key may have set. Update those columns, or set REPLICA IDENTITY FULL on the table"
            .formatted(unknown));
  }

  void restoreChanges(int partition, List<KafkaRejectedChange> changes) {
    for (KafkaRejectedChange change : changes) {
      getKeys(partition).put(change.getKeyHash(), new TreeSet<>(change.getUnchangedColumnsList()));
    }
  }

  List<KafkaRejectedChange> listChanges(int partition) {
    return unchangedColumns.getOrDefault(partition, new LinkedHashMap<>()).entrySet().stream()
        .map(
            entry ->
                KafkaRejectedChange.newBuilder()
                    .setKeyHash(entry.getKey())
                    .addAllUnchangedColumns(entry.getValue())
                    .build())
        .toList();
  }

  private SequencedMap<Long, Set<String>> getKeys(int partition) {
    return unchangedColumns.computeIfAbsent(partition, _ -> new LinkedHashMap<>());
  }

  private Set<String> listOmittedColumns(RawRecord record) {
    Set<String> names = new TreeSet<>(OmittedMembers.listNames(record.copyValue()));
    names.removeIf(name -> TableColumns.findName(columnNames, name).isEmpty());
    return names;
  }

  private static long hashKey(RawRecord record) {
    return Hashing.murmur3_128()
        .hashBytes(record.bytes, record.keyStart, record.keyLength)
        .asLong();
  }
}
