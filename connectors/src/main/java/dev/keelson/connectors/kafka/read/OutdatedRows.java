package dev.keelson.connectors.kafka.read;

import static java.util.Objects.requireNonNull;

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
   * Rows can share a record key and change it, as with Debezium's {@code message.key.columns}. An
   * empty {@code primaryKeyHash} stands for all rows of the record key. If the record key contains
   * the primary key, {@code keyHash} is the hash of the latter.
   */
  record RowKey(long keyHash, OptionalLong primaryKeyHash) {
    long getRowHash() {
      return primaryKeyHash.orElse(keyHash);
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

  /** By row hash, oldest first: the columns that all rejected changes have left unchanged. */
  private final SequencedMap<Long, Set<String>> unchangedColumns = new LinkedHashMap<>();

  /** The row hashes that were evicted from {@link #unchangedColumns}, oldest first. */
  private final SequencedSet<Long> evictedKeyHashes = new LinkedHashSet<>();

  /** The row hashes that were evicted from {@link #evictedKeyHashes}. Null before the first. */
  private @Nullable BloomFilter<Long> evictedKeyFilter;

  /**
   * Rows that are up to date, although {@link #evictedKeyFilter} or a hash for all rows of their
   * record key matches them. The least recently changed is first.
   */
  private final SequencedSet<RowKey> completeRows = new LinkedHashSet<>();

  OutdatedRows(KafkaRange position) {
    if (!position.getEvictedKeyFilter().isEmpty()) {
      try {
        evictedKeyFilter =
            BloomFilter.readFrom(position.getEvictedKeyFilter().newInput(), Funnels.longFunnel());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    for (KafkaRejectedChange change : position.getRejectedChangesList()) {
      unchangedColumns.put(
          RowKey.decodeKey(change).getRowHash(), new TreeSet<>(change.getUnchangedColumnsList()));
    }
    evictedKeyHashes.addAll(position.getEvictedKeyHashesList());
    position.getCompleteRowsList().forEach(row -> completeRows.add(RowKey.decodeKey(row)));
  }

  void writeRows(KafkaRange.Builder position) {
    unchangedColumns.forEach(
        (hash, names) ->
            position.addRejectedChangesBuilder().setKeyHash(hash).addAllUnchangedColumns(names));
    position.addAllEvictedKeyHashes(evictedKeyHashes);
    completeRows.forEach(key -> position.addCompleteRows(key.encodeKey()));
    if (evictedKeyFilter != null) {
      ByteString.Output output = ByteString.newOutput();
      try {
        evictedKeyFilter.writeTo(output);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      position.setEvictedKeyFilter(output.toByteString());
    }
  }

  boolean isEmpty() {
    return unchangedColumns.isEmpty() && evictedKeyHashes.isEmpty() && evictedKeyFilter == null;
  }

  /** Returns false if no rejected change applies to the row. */
  boolean mayHaveRow(RowKey key) {
    return unchangedColumns.containsKey(key.getRowHash())
        || unchangedColumns.containsKey(key.keyHash())
        || mayHaveEvictedKey(key);
  }

  private boolean mayHaveEvictedKey(RowKey key) {
    return mayHaveEvictedHash(key.getRowHash()) || mayHaveEvictedHash(key.keyHash());
  }

  private boolean mayHaveEvictedHash(long hash) {
    return evictedKeyHashes.contains(hash)
        || (evictedKeyFilter != null && evictedKeyFilter.mightContain(hash));
  }

  /** Returns those of {@code columnNames} that a rejected change of the row may have set. */
  Set<String> listOutdatedColumns(RowKey key, Set<String> columnNames) {
    if (completeRows.contains(key)) {
      return Set.of();
    }
    if (mayHaveEvictedKey(key)) {
      return columnNames;
    }
    return Sets.difference(
        columnNames,
        Sets.intersection(
            unchangedColumns.getOrDefault(key.getRowHash(), columnNames),
            unchangedColumns.getOrDefault(key.keyHash(), columnNames)));
  }

  /** The evicted hashes beyond {@code maxEvictedHashCount} move to the Bloom filter. */
  void addRejection(RowKey key, Set<String> unchanged, int maxEvictedHashCount) {
    completeRows.removeIf(row -> mayBeSameRow(row, key));
    unchangedColumns.merge(
        key.getRowHash(),
        unchanged,
        (earlier, later) -> new TreeSet<>(Sets.intersection(earlier, later)));
    if (unchangedColumns.size() > MAX_KEY_COUNT) {
      evictedKeyHashes.add(requireNonNull(unchangedColumns.pollFirstEntry()).getKey());
    }
    while (evictedKeyHashes.size() > maxEvictedHashCount) {
      addHashToFilter(evictedKeyHashes.removeFirst());
    }
  }

  private static boolean mayBeSameRow(RowKey first, RowKey second) {
    return first.getRowHash() == second.getRowHash()
        || first.getRowHash() == second.keyHash()
        || first.keyHash() == second.getRowHash();
  }

  private void addHashToFilter(long rowHash) {
    if (evictedKeyFilter == null) {
      evictedKeyFilter =
          BloomFilter.create(Funnels.longFunnel(), FILTER_KEY_COUNT, FILTER_FALSE_POSITIVE_RATE);
    }
    evictedKeyFilter.put(rowHash);
  }

  /** Records a change that has a value for each outdated column of its row, or deletes the row. */
  void addCompleteChange(RowKey key) {
    unchangedColumns.remove(key.getRowHash());
    evictedKeyHashes.remove(key.getRowHash());
    if (mayHaveRow(key)) {
      completeRows.addLast(key);
      if (completeRows.size() > MAX_KEY_COUNT) {
        completeRows.removeFirst();
      }
    }
  }
}
