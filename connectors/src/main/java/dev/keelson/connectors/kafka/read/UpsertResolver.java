package dev.keelson.connectors.kafka.read;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.RecordLayout;
import dev.keelson.formats.RowKeys;
import dev.keelson.formats.json.JsonDecoder;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableColumns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Finds the latest record of each primary key that no tombstone deletes.
 *
 * <p>A row's primary key is in the record's value, but a tombstone has only a record key, which may
 * have any encoding. A first sort by record key therefore turns each record that precedes a
 * tombstone into a deletion of its primary key. The deletion keeps the record's position, so it
 * spares a row that has since moved to another record key. A second sort by primary key finds the
 * last changes.
 */
final class UpsertResolver {
  private final KafkaTable table;
  private final List<Field> keyColumns;
  private final boolean hasTombstones;
  private final KeyChangeSorter changesByRecordKey;
  private final KeyChangeSorter changesByPrimaryKey;
  private final JsonDecoder decoder;
  private final RowKeys primaryKeys;

  /** The records of the rows in {@code decoder}, under their record keys. */
  private final List<KeyChange> decodedChanges = new ArrayList<>();

  private long decodedBytes;

  UpsertResolver(
      KafkaTable table,
      TableDefinition definition,
      boolean hasTombstones,
      Supplier<KeyChangeSorter> sorterFactory) {
    this.table = table;
    this.hasTombstones = hasTombstones;
    keyColumns =
        Arrays.stream(TableColumns.findIndexes(definition, definition.getPrimaryKeyList()))
            .mapToObj(TableColumns.getDeclaredColumns(definition)::get)
            .toList();
    changesByRecordKey = sorterFactory.get();
    changesByPrimaryKey = sorterFactory.get();
    decoder = RecordLayout.createJsonValueDecoder(definition, keyColumns);
    primaryKeys = new RowKeys(IntStream.range(0, keyColumns.size()).toArray());
  }

  void addRecord(RawRecord record, long position) {
    KeyChange change =
        new KeyChange(
            encodeRecordKey(record),
            position,
            record.partition,
            record.offset,
            !record.hasValue(),
            ByteString.EMPTY);
    if (record.hasValue()) {
      decodePrimaryKey(change, record.bytes, record.valueStart, record.valueLength);
    } else if (record.hasKey()) {
      changesByRecordKey.addChange(change);
      // A key with exactly the key columns names a row, whichever record key that was written with.
      if (RecordKeys.countMembers(record) == keyColumns.size()) {
        decodePrimaryKey(change, record.bytes, record.keyStart, record.keyLength);
      }
    }
  }

  /** Returns an empty result if no tombstone can match the record. An empty key can match. */
  private ByteString encodeRecordKey(RawRecord record) {
    if (!hasTombstones || !record.hasKey()) {
      return ByteString.EMPTY;
    }
    ByteString key = RecordKeys.normalizeKey(record);
    byte[] terminatedKey = new byte[key.size() + 1];
    key.copyTo(terminatedKey, 0);
    return ByteString.copyFrom(terminatedKey);
  }

  private void decodePrimaryKey(KeyChange change, byte[] bytes, int start, int length) {
    try {
      if (change.isDeletion()) {
        decoder.decodeTombstoneKey(bytes, start, start + length);
      } else {
        decoder.decodeRecord(bytes, start, start + length);
      }
    } catch (KeelsonException e) {
      if (change.isDeletion()) {
        return;
      }
      throw createRecordError(change, String.valueOf(e.getMessage()));
    }
    decodedChanges.add(change);
    decodedBytes += change.key().size();
    if (decodedBytes >= RowBatch.TARGET_BYTE_COUNT) {
      decoder.getBatch().flushRows(this::addDecodedKeys);
    } else {
      decoder.getBatch().flushIfFull(this::addDecodedKeys);
    }
  }

  private void addDecodedKeys(RowBatch keys) {
    Preconditions.checkState(keys.getRowCount() == decodedChanges.size());
    for (int rowIndex = 0; rowIndex < keys.getRowCount(); rowIndex++) {
      KeyChange change = decodedChanges.get(rowIndex);
      Optional<Field> nullColumn = findNullColumn(keys, rowIndex);
      if (nullColumn.isEmpty()) {
        ByteString primaryKey = primaryKeys.encodeKey(keys, rowIndex);
        if (change.isDeletion() || change.key().isEmpty()) {
          changesByPrimaryKey.addChange(change.withKeys(primaryKey, ByteString.EMPTY));
        } else {
          changesByRecordKey.addChange(change.withKeys(change.key(), primaryKey));
        }
      } else if (!change.isDeletion()) {
        throw createRecordError(
            change,
            "the PRIMARY KEY column %s is NULL or missing in the record's value"
                .formatted(nullColumn.get().name()));
      }
    }
    decodedChanges.clear();
    decodedBytes = 0;
  }

  private Optional<Field> findNullColumn(RowBatch keys, int rowIndex) {
    for (int columnIndex = 0; columnIndex < keyColumns.size(); columnIndex++) {
      if (keys.getColumn(columnIndex).isNull(rowIndex)) {
        return Optional.of(keyColumns.get(columnIndex));
      }
    }
    return Optional.empty();
  }

  /** Must follow the last record. */
  void emitLivePositions(LongConsumer output) {
    decoder.getBatch().flushRows(this::addDecodedKeys);
    changesByRecordKey.drainChanges(this::translateTombstones);
    changesByPrimaryKey.drainChanges(changes -> emitLastUpserts(changes, output));
  }

  private void translateTombstones(Iterator<KeyChange> sortedChanges) {
    PeekingIterator<KeyChange> changes = Iterators.peekingIterator(sortedChanges);
    while (changes.hasNext()) {
      KeyChange latest = changes.peek();
      KeyChange nextTombstone = null;
      KeyChange inOtherPartition = null;
      boolean hasUpsert = false;
      while (changes.hasNext() && changes.peek().key().equals(latest.key())) {
        KeyChange change = changes.next();
        if (change.isDeletion()) {
          nextTombstone = change;
        } else {
          changesByPrimaryKey.addChange(
              new KeyChange(
                  change.primaryKey(),
                  change.position(),
                  change.partition(),
                  change.offset(),
                  nextTombstone != null,
                  ByteString.EMPTY));
        }
        if (change.partition() != latest.partition()) {
          inOtherPartition = change;
        }
        hasUpsert |= !change.isDeletion();
      }
      if (hasUpsert && nextTombstone != null && inOtherPartition != null) {
        throw createOrderError("record key", latest, inOtherPartition);
      }
    }
  }

  private void emitLastUpserts(Iterator<KeyChange> changes, LongConsumer output) {
    KeyChange latest = null;
    while (changes.hasNext()) {
      KeyChange change = changes.next();
      if (latest == null || !latest.key().equals(change.key())) {
        latest = change;
        if (!change.isDeletion()) {
          output.accept(change.position());
        }
      } else if (change.partition() != latest.partition()) {
        throw createOrderError("primary key", latest, change);
      }
    }
  }

  private KeelsonException createOrderError(String keyKind, KeyChange change, KeyChange other) {
    return createRecordError(
        change,
        "offset %d of partition %s has the same %s, and records of different partitions have no order; expected all upserts and tombstones of a key in one partition"
            .formatted(other.offset(), table.getPartitionName(other.partition()), keyKind));
  }

  private KeelsonException createRecordError(KeyChange change, String reason) {
    return StrictDecoder.createRecordError(
        table, table.getPartitionName(change.partition()), change.offset(), reason);
  }
}
