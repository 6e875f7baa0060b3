package dev.keelson.execution.stream.state;

import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.columnar.RowHasher;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A list of weighted rows per key. A key's own entry holds a header and the newest rows, and older
 * rows are in immutable chunks, so an append costs the same however long the list is.
 */
public final class RowListState {
  private static final int MIN_CHUNK_BYTES = 4096;
  private static final long KEY_GROUP_MASK = -1L << (Long.SIZE - KeyGroupRange.KEY_GROUP_BITS);

  private final KeyedStateStore store;
  private final List<DataType> types;

  /** Creates a view of {@code store}. The last of {@code types} is the weight. */
  public RowListState(KeyedStateStore store, List<DataType> types) {
    this.store = store;
    this.types = types;
  }

  /**
   * Returns the rows in the lists of {@code keys}, which are distinct, or nothing if there are
   * several keys and together they have more than {@code maxRowCount} rows.
   */
  public Optional<RowBatch> readRows(StateKeys keys, long maxRowCount) {
    BytesColumn heads = store.readValues(keys);
    long rowCount = 0;
    for (int keyIndex = 0; keyIndex < keys.getKeyCount(); keyIndex++) {
      rowCount +=
          heads.isNull(keyIndex) ? 0 : Header.readHeader(openValue(heads, keyIndex)).rowCount();
    }
    if (rowCount > maxRowCount && keys.getKeyCount() > 1) {
      return Optional.empty();
    }
    RowBatchBuilder rows = RowBatchBuilder.forTypes(types, Math.toIntExact(rowCount));
    ChunkKeys chunkKeys = new ChunkKeys(keys);
    for (int keyIndex = 0; keyIndex < keys.getKeyCount(); keyIndex++) {
      if (!heads.isNull(keyIndex)) {
        ByteReader head = openValue(heads, keyIndex);
        long chunkCount = Header.readHeader(head).chunkCount();
        for (long chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
          chunkKeys.addKey(keyIndex, chunkIndex);
        }
        RowCodec.appendRows(head, rows);
      }
    }
    BytesColumn chunks = store.readValues(chunkKeys.buildKeys());
    for (int index = 0; index < chunks.getRowCount(); index++) {
      RowCodec.appendRows(openValue(chunks, index), rows);
    }
    return Optional.of(rows.build());
  }

  /**
   * Adds row {@code r} of {@code rows} to the list of key {@code keyIndexes[r]}.
   *
   * @param replacesLists whether the lists of all {@code keys} are emptied first
   * @return the indexes of the keys in whose lists at least half of the rows cancel each other
   */
  public int[] writeRows(StateKeys keys, RowBatch rows, int[] keyIndexes, boolean replacesLists) {
    int keyCount = keys.getKeyCount();
    BytesColumn encodedRows = RowCodec.encodeRows(rows);
    long[] weights = rows.getLongColumn(types.size() - 1).getValues();
    int[] firstRows = new int[keyCount];
    Arrays.fill(firstRows, -1);
    int[] nextRows = new int[rows.getRowCount()];
    for (int rowIndex = 0; rowIndex < nextRows.length; rowIndex++) {
      nextRows[rowIndex] = firstRows[keyIndexes[rowIndex]];
      firstRows[keyIndexes[rowIndex]] = rowIndex;
    }
    BytesColumn oldHeads = store.readValues(keys);
    HeadWriter heads = new HeadWriter(keys);
    int[] redundantKeys = new int[keyCount];
    int redundantCount = 0;
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      heads.startList(keyIndex, oldHeads, replacesLists);
      for (int rowIndex = firstRows[keyIndex]; rowIndex >= 0; rowIndex = nextRows[rowIndex]) {
        heads.appendRow(encodedRows, rowIndex, weights[rowIndex]);
      }
      if (heads.retractionCount > 0 && 4 * heads.retractionCount >= heads.rowCount) {
        redundantKeys[redundantCount++] = keyIndex;
      }
      heads.finishList(keyIndex);
    }
    heads.storeEntries();
    return Arrays.copyOf(redundantKeys, redundantCount);
  }

  private static ByteReader openValue(BytesColumn values, int index) {
    return new ByteReader(values.getData(), values.getStart(index), values.getEnd(index));
  }

  private record Header(long chunkCount, long rowCount, long retractionCount) {
    static Header readHeader(ByteReader head) {
      return new Header(head.readVarint(), head.readVarint(), head.readVarint());
    }
  }

  /** Builds the new entries of a batch of lists, one list at a time. */
  private final class HeadWriter {
    private final StateKeys keys;
    private final BytesColumnBuilder heads;
    private final ChunkKeys chunkKeys;
    private final BytesColumnBuilder chunks = new BytesColumnBuilder(0);
    private final ByteWriter tail = new ByteWriter(256);
    private final ByteWriter head = new ByteWriter(256);
    private long chunkCount;
    private long rowCount;
    private long retractionCount;

    HeadWriter(StateKeys keys) {
      this.keys = keys;
      this.heads = new BytesColumnBuilder(keys.getKeyCount());
      this.chunkKeys = new ChunkKeys(keys);
    }

    void startList(int keyIndex, BytesColumn oldHeads, boolean replacesList) {
      tail.setSize(0);
      chunkCount = 0;
      rowCount = 0;
      retractionCount = 0;
      if (oldHeads.isNull(keyIndex)) {
        return;
      }
      ByteReader oldHead = openValue(oldHeads, keyIndex);
      Header header = Header.readHeader(oldHead);
      if (replacesList) {
        for (long chunkIndex = 0; chunkIndex < header.chunkCount(); chunkIndex++) {
          chunkKeys.addKey(keyIndex, chunkIndex);
          chunks.appendNull();
        }
        return;
      }
      chunkCount = header.chunkCount();
      rowCount = header.rowCount();
      retractionCount = header.retractionCount();
      tail.writeBytes(oldHead.getArray(), oldHead.getPosition(), oldHead.getRemainingBytes());
    }

    void appendRow(BytesColumn encodedRows, int rowIndex, long weight) {
      tail.writeBytes(
          encodedRows.getData(), encodedRows.getStart(rowIndex), encodedRows.getLength(rowIndex));
      rowCount++;
      retractionCount += weight < 0 ? 1 : 0;
    }

    void finishList(int keyIndex) {
      if (rowCount == 0) {
        heads.appendNull();
        return;
      }
      if (tail.getSize() >= MIN_CHUNK_BYTES) {
        chunkKeys.addKey(keyIndex, chunkCount++);
        chunks.appendBytes(tail.getArray(), 0, tail.getSize());
        tail.setSize(0);
      }
      head.setSize(0);
      head.writeVarint(chunkCount);
      head.writeVarint(rowCount);
      head.writeVarint(retractionCount);
      head.writeBytes(tail.getArray(), 0, tail.getSize());
      heads.appendBytes(head.getArray(), 0, head.getSize());
    }

    void storeEntries() {
      store.writeValues(chunkKeys.buildKeys(), chunks.build());
      store.writeValues(keys, heads.build());
    }
  }

  /** A chunk's key is its list's key followed by its index, and is in the same key group. */
  private static final class ChunkKeys {
    private final StateKeys listKeys;
    private final BytesColumnBuilder keys = new BytesColumnBuilder(0);
    private final LongColumnBuilder hashes = new LongColumnBuilder(0);
    private final ByteWriter key = new ByteWriter(64);

    ChunkKeys(StateKeys listKeys) {
      this.listKeys = listKeys;
    }

    void addKey(int keyIndex, long chunkIndex) {
      int start = listKeys.getStart(keyIndex);
      key.setSize(0);
      key.writeBytes(listKeys.getData(), start, listKeys.getEnd(keyIndex) - start);
      key.writeVarint(chunkIndex);
      keys.appendBytes(key.getArray(), 0, key.getSize());
      long hash = listKeys.getHash(keyIndex);
      hashes.appendLong(
          (hash & KEY_GROUP_MASK) | (RowHasher.combine(hash, chunkIndex) & ~KEY_GROUP_MASK));
    }

    StateKeys buildKeys() {
      return new StateKeys(keys.build(), hashes.build().getValues(), List.of());
    }
  }
}
