package dev.keelson.connectors.kafka.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.keelson.formats.debezium.OmittedMembers;
import dev.keelson.formats.debezium.PrimaryKeyMembers;
import dev.keelson.protocol.connector.KafkaRejectedChange;
import dev.keelson.spi.TableColumns;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The keys of a Debezium topic whose last change has become a dead letter. Their rows may lack a
 * new value, so a later change must not take an omitted value from them.
 */
final class RejectedChanges {
  /** Bounds a partition's position, which each checkpoint stores. The oldest key is dropped. */
  private static final int MAX_KEY_COUNT = 256;

  /**
   * Rows can share a record key, as with Debezium's {@code message.key.columns}. An empty {@code
   * primaryKeyHash} stands for all rows of the record key.
   */
  private record RowKey(long keyHash, OptionalLong primaryKeyHash) {}

  private final List<String> columnNames;

  /** The columns of the primary key, under their names in a record. */
  private final List<String> primaryKeyNames;

  /** By partition and key: the columns that all rejected changes have left unchanged. */
  private final Map<Integer, SequencedMap<RowKey, Set<String>>> unchangedColumns = new HashMap<>();

  /** The record keys in {@link #unchangedColumns}. Other records need not be parsed. */
  private final Multiset<Long> keyHashes = HashMultiset.create();

  RejectedChanges(List<String> columnNames, List<String> primaryKeyNames) {
    this.columnNames = columnNames;
    this.primaryKeyNames = primaryKeyNames;
  }

  void addRejection(RawRecord record) {
    if (record.hasKey()) {
      addKey(record.partition, parseRowKey(record), listOmittedColumns(record));
    }
  }

  /** Returns why a valid change must be rejected too, or else records that it replaces the row. */
  Optional<String> checkChange(RawRecord record) {
    if (keyHashes.isEmpty() || !record.hasKey() || !keyHashes.contains(hashKey(record))) {
      return Optional.empty();
    }
    Map<RowKey, Set<String>> keys = getKeys(record.partition);
    RowKey rowKey = parseRowKey(record);
    List<RowKey> matchingKeys =
        Stream.of(rowKey, new RowKey(rowKey.keyHash(), OptionalLong.empty()))
            .filter(keys::containsKey)
            .toList();
    Set<String> unknown = new TreeSet<>();
    for (RowKey key : matchingKeys) {
      unknown.addAll(Sets.difference(listOmittedColumns(record), requireNonNull(keys.get(key))));
    }
    if (unknown.isEmpty()) {
      matchingKeys.forEach(key -> removeKey(record.partition, key));
      return Optional.empty();
    }
    return Optional.of(
        "the change omits the unchanged values of %s, which a rejected change of its key may have set. Update those columns, or set REPLICA IDENTITY FULL on the table"
            .formatted(unknown));
  }

  void restoreChanges(int partition, List<KafkaRejectedChange> changes) {
    for (KafkaRejectedChange change : changes) {
      OptionalLong primaryKeyHash =
          change.hasPrimaryKeyHash()
              ? OptionalLong.of(change.getPrimaryKeyHash())
              : OptionalLong.empty();
      addKey(
          partition,
          new RowKey(change.getKeyHash(), primaryKeyHash),
          new TreeSet<>(change.getUnchangedColumnsList()));
    }
  }

  List<KafkaRejectedChange> listChanges(int partition) {
    return unchangedColumns.getOrDefault(partition, new LinkedHashMap<>()).entrySet().stream()
        .map(
            entry -> {
              KafkaRejectedChange.Builder change =
                  KafkaRejectedChange.newBuilder()
                      .setKeyHash(entry.getKey().keyHash())
                      .addAllUnchangedColumns(entry.getValue());
              entry.getKey().primaryKeyHash().ifPresent(change::setPrimaryKeyHash);
              return change.build();
            })
        .toList();
  }

  private void addKey(int partition, RowKey key, Set<String> unchanged) {
    SequencedMap<RowKey, Set<String>> keys = getKeys(partition);
    if (!keys.containsKey(key)) {
      keyHashes.add(key.keyHash());
    }
    keys.merge(
        key, unchanged, (earlier, later) -> new TreeSet<>(Sets.intersection(earlier, later)));
    if (keys.size() > MAX_KEY_COUNT) {
      removeKey(partition, keys.sequencedKeySet().getFirst());
    }
  }

  private void removeKey(int partition, RowKey key) {
    if (getKeys(partition).remove(key) != null) {
      keyHashes.remove(key.keyHash());
    }
  }

  private SequencedMap<RowKey, Set<String>> getKeys(int partition) {
    return unchangedColumns.computeIfAbsent(partition, _ -> new LinkedHashMap<>());
  }

  private RowKey parseRowKey(RawRecord record) {
    Optional<String> primaryKey =
        PrimaryKeyMembers.hasValues(record.copyKey().toByteArray(), primaryKeyNames)
            ? Optional.empty()
            : PrimaryKeyMembers.findValues(record.copyValue(), primaryKeyNames);
    return new RowKey(
        hashKey(record),
        primaryKey.stream()
            .mapToLong(values -> Hashing.murmur3_128().hashString(values, UTF_8).asLong())
            .findFirst());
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
