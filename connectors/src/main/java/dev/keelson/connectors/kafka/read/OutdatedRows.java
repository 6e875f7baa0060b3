package dev.keelson.connectors.kafka.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import com.google.protobuf.ByteString;
import dev.keelson.protocol.connector.KafkaRange;
import dev.keelson.protocol.connector.KafkaRejectedChange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one partition that may lack a value of a rejected change. Each checkpoint stores
 * them, so their size is bounded. An eviction can only add rows to this set, never remove one.
 */
final class OutdatedRows {
  private static final int MAX_KEY_COUNT = 256;

  // These give a filter of 8 KiB.
  private static final int FILTER_KEY_COUNT = 8000;
  private static final double FILTER_FALSE_POSITIVE_RATE = 0.02;

  /**
   * Rows can share a record key, as with Debezium's {@code message.key.columns}. An empty {@code
   * primaryKeyHash} stands for all rows of the record key.
   */
  record RowKey(long keyHash, OptionalLong primaryKeyHash) {
    RowKey getRecordKey() {
      return new RowKey(keyHash, OptionalLong.empty());
    }

    static RowKey decodeKey(KafkaRejectedChange change) {
      return new RowKey(
          change.getKeyHash(),
          change.hasPrimaryKeyHash()
              ? OptionalLong.of(change.getPrimaryKeyHash())
              : OptionalLong.empty());
    }

    KafkaRejectedChange.Builder encodeKey() {
      KafkaRejectedChange.Builder change = KafkaRejectedChange.newBuilder().setKeyHash(keyHash);
      primaryKeyHash.ifPresent(change::setPrimaryKeyHash);
      return change;
    }
  }

  /** By key, oldest first: the columns that all rejected changes have left unchanged. */
  private final SequencedMap<RowKey, Set<String>> unchangedColumns = new LinkedHashMap<>();

  /** The record keys in {@link #unchangedColumns}. */
  private final Multiset<Long> keyHashes = HashMultiset.create();

  /** The record keys that were evicted from {@link #unchangedColumns}. Null before the first. */
  private @Nullable BloomFilter<Long> evictedKeyHashes;

  /**
   * Rows that are up to date, although {@link #evictedKeyHashes} or an entry for all rows has their
   * record key. The least recently changed is first.
   */
  private final SequencedSet<RowKey> completeRows = new LinkedHashSet<>();

  OutdatedRows(KafkaRange position) {
    if (!position.getEvictedKeyFilter().isEmpty()) {
      try {
        evictedKeyHashes =
            BloomFilter.readFrom(position.getEvictedKeyFilter().newInput(), Funnels.longFunnel());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    for (KafkaRejectedChange change : position.getRejectedChangesList()) {
      addRejection(RowKey.decodeKey(change), new TreeSet<>(change.getUnchangedColumnsList()));
    }
    position.getCompleteRowsList().forEach(row -> completeRows.add(RowKey.decodeKey(row)));
  }

  void writeRows(KafkaRange.Builder position) {
    unchangedColumns.forEach(
        (key, names) -> position.addRejectedChanges(key.encodeKey().addAllUnchangedColumns(names)));
    completeRows.forEach(key -> position.addCompleteRows(key.encodeKey()));
    if (evictedKeyHashes != null) {
      ByteString.Output output = ByteString.newOutput();
      try {
        evictedKeyHashes.writeTo(output);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      position.setEvictedKeyFilter(output.toByteString());
    }
  }

  boolean isEmpty() {
    return unchangedColumns.isEmpty() && evictedKeyHashes == null;
  }

  /** Returns false if no row of the record key is outdated. */
  boolean mayHaveRecordKey(long keyHash) {
    return keyHashes.contains(keyHash) || mayHaveEvictedKey(keyHash);
  }

  private boolean mayHaveEvictedKey(long keyHash) {
    return evictedKeyHashes != null && evictedKeyHashes.mightContain(keyHash);
  }

  /** Returns those of {@code columnNames} that a rejected change of the row may have set. */
  Set<String> listOutdatedColumns(RowKey key, Set<String> columnNames) {
    if (completeRows.contains(key)) {
      return Set.of();
    }
    if (mayHaveEvictedKey(key.keyHash())) {
      return columnNames;
    }
    return Sets.difference(
        columnNames,
        Sets.intersection(
            unchangedColumns.getOrDefault(key, columnNames),
            unchangedColumns.getOrDefault(key.getRecordKey(), columnNames)));
  }

  void addRejection(RowKey key, Set<String> unchanged) {
    completeRows.removeIf(row -> row.keyHash() == key.keyHash() && mayBeSameRow(row, key));
    if (!unchangedColumns.containsKey(key)) {
      keyHashes.add(key.keyHash());
    }
    unchangedColumns.merge(
        key, unchanged, (earlier, later) -> new TreeSet<>(Sets.intersection(earlier, later)));
    if (unchangedColumns.size() > MAX_KEY_COUNT) {
      evictOldestKey();
    }
  }

  private static boolean mayBeSameRow(RowKey first, RowKey second) {
    return first.primaryKeyHash().isEmpty()
        || second.primaryKeyHash().isEmpty()
        || first.equals(second);
  }

  private void evictOldestKey() {
    long keyHash = requireNonNull(unchangedColumns.pollFirstEntry()).getKey().keyHash();
    keyHashes.remove(keyHash);
    if (evictedKeyHashes == null) {
      evictedKeyHashes =
          BloomFilter.create(Funnels.longFunnel(), FILTER_KEY_COUNT, FILTER_FALSE_POSITIVE_RATE);
    }
    evictedKeyHashes.put(keyHash);
  }

  /** Records a change that has a value for each outdated column of its row, or deletes the row. */
  void addCompleteChange(RowKey key) {
    if (unchangedColumns.remove(key) != null) {
      keyHashes.remove(key.keyHash());
    }
    if (mayHaveEvictedKey(key.keyHash()) || unchangedColumns.containsKey(key.getRecordKey())) {
      completeRows.addLast(key);
      if (completeRows.size() > MAX_KEY_COUNT) {
        completeRows.removeFirst();
      }
    }
  }
}
