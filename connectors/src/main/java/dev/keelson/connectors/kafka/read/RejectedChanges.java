package dev.keelson.connectors.kafka.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.keelson.connectors.kafka.read.OutdatedRows.RowKey;
import dev.keelson.formats.debezium.OmittedMembers;
import dev.keelson.formats.debezium.PrimaryKeyMembers;
import dev.keelson.protocol.connector.KafkaRange;
import dev.keelson.spi.TableColumns;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntSupplier;

/**
 * The keys of a Debezium topic whose last change has become a dead letter. Their rows may lack a
 * new value, so a later change must not take an omitted value from them.
 */
final class RejectedChanges {
  /** The partitions share this limit equally, so it adds at most 512 KiB to a checkpoint. */
  private static final int MAX_EVICTED_HASH_COUNT_PER_TOPIC = 1 << 16;

  private final List<String> columnNames;

  /** The columns of the primary key, under their names in a record. */
  private final List<String> primaryKeyNames;

  private final Map<Integer, OutdatedRows> rowsByPartition = new HashMap<>();
  private IntSupplier topicPartitionCount = () -> 1;

  RejectedChanges(List<String> columnNames, List<String> primaryKeyNames) {
    this.columnNames = columnNames;
    this.primaryKeyNames = primaryKeyNames;
  }

  void setTopicPartitionCount(IntSupplier supplier) {
    topicPartitionCount = supplier;
  }

  void addRejection(RawRecord record) {
    OutdatedRows rows = getRows(record.partition);
    int partitionCount = Math.max(topicPartitionCount.getAsInt(), rowsByPartition.size());
    rows.addRejection(
        parseRowKey(record),
        listOmittedColumns(record),
        MAX_EVICTED_HASH_COUNT_PER_TOPIC / partitionCount);
  }

  /** Returns why a valid change must be rejected too, or else records that it replaces the row. */
  Optional<String> checkChange(RawRecord record) {
    OutdatedRows rows = getRows(record.partition);
    if (rows.isEmpty()) {
      return Optional.empty();
    }
    RowKey rowKey = parseRowKey(record);
    if (!rows.mayHaveRow(rowKey)) {
      return Optional.empty();
    }
    Set<String> outdatedColumns = rows.listOutdatedColumns(rowKey, listOmittedColumns(record));
    if (outdatedColumns.isEmpty()) {
      rows.addCompleteChange(rowKey);
      return Optional.empty();
    }
    return Optional.of(
        "the change omits the unchanged values of %s, which a rejected change of its key may have set. Update those columns, or set REPLICA IDENTITY FULL on the table"
            .formatted(outdatedColumns));
  }

  void restoreChanges(KafkaRange position) {
    rowsByPartition.put(position.getPartition(), new OutdatedRows(position));
  }

  /** Returns {@code position} with the rejected changes of its partition. */
  KafkaRange addChanges(KafkaRange position) {
    KafkaRange.Builder result = position.toBuilder();
    getRows(position.getPartition()).writeRows(result);
    return result.build();
  }

  private OutdatedRows getRows(int partition) {
    return rowsByPartition.computeIfAbsent(
        partition, _ -> new OutdatedRows(KafkaRange.getDefaultInstance()));
  }

  private RowKey parseRowKey(RawRecord record) {
    OptionalLong hash =
        hashPrimaryKey(
            PrimaryKeyMembers.findKeyValues(record.copyKey().toByteArray(), primaryKeyNames));
    return hash.isPresent()
        ? new RowKey(hash.getAsLong(), OptionalLong.empty())
        : new RowKey(
            hashKey(record),
            hashPrimaryKey(PrimaryKeyMembers.findValues(record.copyValue(), primaryKeyNames)));
  }

  /** The seed differs from that of {@link #hashKey}, because a record key can be the same text. */
  private static OptionalLong hashPrimaryKey(Optional<String> values) {
    return values.stream()
        .mapToLong(text -> Hashing.murmur3_128(1).hashString(text, UTF_8).asLong())
        .findFirst();
  }

  private Set<String> listOmittedColumns(RawRecord record) {
    Set<String> names = new TreeSet<>(OmittedMembers.listNames(record.copyValue()));
    names.removeIf(name -> TableColumns.findName(columnNames, name).isEmpty());
    return names;
  }

  /** The records without a key share the empty one. */
  private static long hashKey(RawRecord record) {
    return Hashing.murmur3_128()
        .hashBytes(record.bytes, record.keyStart, Math.max(0, record.keyLength))
        .asLong();
  }
}
