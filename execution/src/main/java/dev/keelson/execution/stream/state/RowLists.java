package dev.keelson.execution.stream.state;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.stream.state.RowListState.Header;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The lists of some keys of a {@link RowListState}. It keeps their heads, so it is valid only until
 * another instance writes one of the keys.
 */
public final class RowLists {
  private static final int MIN_CHUNK_BYTES = 4 << 10;
  private static final int MAX_CHUNK_BYTES = 32 << 10;
  private static final int CHUNKS_PER_READ = 32;
  private static final int MIN_DECODED_ROW_BYTES = 128;
  private static final long KEY_GROUP_MASK = -1L << (Long.SIZE - KeyGroupRange.KEY_GROUP_BITS);

  private final KeyedStateStore store;
  private final List<DataType> types;
  private final StateKeys keys;
  private BytesColumn heads;

  /** The sums over all lists. */
  private Header totals;

  RowLists(KeyedStateStore store, List<DataType> types, StateKeys keys, BytesColumn heads) {
    this.store = store;
    this.types = types;
    this.keys = keys;
    this.heads = heads;
    this.totals = sumHeaders(heads);
  }

  private static Header sumHeaders(BytesColumn heads) {
    long chunkCount = 0;
    long rowCount = 0;
    long retractionCount = 0;
    for (int keyIndex = 0; keyIndex < heads.getRowCount(); keyIndex++) {
      if (!heads.isNull(keyIndex)) {
        Header header = Header.readHeader(openValue(heads, keyIndex));
        chunkCount += header.chunkCount();
        rowCount += header.rowCount();
        retractionCount += header.retractionCount();
      }
    }
    return new Header(chunkCount, rowCount, retractionCount);
  }

  public long getRowCount() {
    return totals.rowCount();
  }

  public boolean hasRetractions() {
    return totals.retractionCount() > 0;
  }

  /** Returns whether the rows may need over {@code maxBytes} of memory. */
  public boolean isLarge(long maxBytes) {
    return totals.rowCount() > maxBytes / MIN_DECODED_ROW_BYTES
        || totals.chunkCount() > maxBytes / MAX_CHUNK_BYTES;
  }

  /** Returns the indexes of the keys in whose lists at least half of the rows cancel each other. */
  public int[] listRedundantKeys() {
    return listKeys(header -> 4 * header.retractionCount() >= header.rowCount());
  }

  /** Returns the indexes of the keys whose lists are longer than {@code rowCount}. */
  public int[] listKeysWithMoreRows(long rowCount) {
    return listKeys(header -> header.rowCount() > rowCount);
  }

  private int[] listKeys(Predicate<Header> isSelected) {
    return IntStream.range(0, keys.getKeyCount())
        .filter(
            index ->
                !heads.isNull(index) && isSelected.test(Header.readHeader(openValue(heads, index))))
        .toArray();
  }

  /** Emits the rows of all lists, and reads only a few chunks at a time. */
  public void emitRows(BatchConsumer output) {
    if (totals.rowCount() == 0) {
      return;
    }
    RowBatchBuilder rows =
        RowBatchBuilder.forTypes(
            types, (int) Math.min(totals.rowCount(), RowBatch.TARGET_ROW_COUNT));
    ChunkKeys chunkKeys = new ChunkKeys(keys);
    for (int keyIndex = 0; keyIndex < keys.getKeyCount(); keyIndex++) {
      if (heads.isNull(keyIndex)) {
        continue;
      }
      ByteReader head = openValue(heads, keyIndex);
      long chunkCount = Header.readHeader(head).chunkCount();
      decodeRows(head, rows, output);
      for (long chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
        chunkKeys.addKey(keyIndex, chunkIndex);
        if (chunkKeys.getKeyCount() == CHUNKS_PER_READ) {
          decodeChunks(chunkKeys, rows, output);
          chunkKeys = new ChunkKeys(keys);
        }
      }
    }
    decodeChunks(chunkKeys, rows, output);
    if (!rows.isEmpty()) {
      output.addBatch(rows.build());
    }
  }

  private void decodeChunks(ChunkKeys chunkKeys, RowBatchBuilder rows, BatchConsumer output) {
    BytesColumn chunks = store.readValues(chunkKeys.buildKeys());
    for (int index = 0; index < chunks.getRowCount(); index++) {
      decodeRows(openValue(chunks, index), rows, output);
    }
  }

  private static void decodeRows(ByteReader input, RowBatchBuilder rows, BatchConsumer output) {
    RowCodec.appendRows(input, rows);
    if (rows.isFull()) {
      output.addBatch(rows.build());
    }
  }

  /**
   * Adds row {@code r} of {@code rows} to the list of key {@code keyIndexes[r]}.
   *
   * @param replacesLists whether all lists are emptied first
   */
  public void writeRows(RowBatch rows, int[] keyIndexes, boolean replacesLists) {
    BytesColumn encodedRows = RowCodec.encodeRows(rows);
    long[] weights = rows.getLongColumn(types.size() - 1).getValues();
    int[] firstRows = new int[keys.getKeyCount()];
    Arrays.fill(firstRows, -1);
    int[] nextRows = new int[rows.getRowCount()];
    for (int rowIndex = 0; rowIndex < nextRows.length; rowIndex++) {
      nextRows[rowIndex] = firstRows[keyIndexes[rowIndex]];
      firstRows[keyIndexes[rowIndex]] = rowIndex;
    }
    HeadWriter writer = new HeadWriter();
    for (int keyIndex = 0; keyIndex < firstRows.length; keyIndex++) {
      writer.startList(keyIndex, replacesLists);
      for (int rowIndex = firstRows[keyIndex]; rowIndex >= 0; rowIndex = nextRows[rowIndex]) {
        writer.appendRow(encodedRows, rowIndex, weights[rowIndex]);
      }
      writer.finishList();
    }
    heads = writer.storeEntries();
    totals = sumHeaders(heads);
  }

  private static ByteReader openValue(BytesColumn values, int index) {
    return new ByteReader(values.getData(), values.getStart(index), values.getEnd(index));
  }

  /** Builds the new entries of the lists, one list at a time. */
  private final class HeadWriter {
    private final BytesColumnBuilder newHeads = new BytesColumnBuilder(keys.getKeyCount());
    private final BitSet unchangedIndexes = new BitSet();
    private final ChunkKeys chunkKeys = new ChunkKeys(keys);
    private final BytesColumnBuilder chunks = new BytesColumnBuilder(0);
    private final ByteWriter tail = new ByteWriter(256);
    private final ByteWriter head = new ByteWriter(256);
    private int keyIndex;
    private long chunkCount;
    private long rowCount;
    private long retractionCount;

    void startList(int listIndex, boolean replacesList) {
      keyIndex = listIndex;
      tail.setSize(0);
      chunkCount = 0;
      rowCount = 0;
      retractionCount = 0;
      if (heads.isNull(keyIndex)) {
        return;
      }
      ByteReader oldHead = openValue(heads, keyIndex);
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
      if (tail.getSize() >= MAX_CHUNK_BYTES) {
        finishChunk();
      }
    }

    private void finishChunk() {
      chunkKeys.addKey(keyIndex, chunkCount++);
      chunks.appendBytes(tail.getArray(), 0, tail.getSize());
      tail.setSize(0);
    }

    void finishList() {
      if (rowCount == 0) {
        newHeads.appendNull();
        unchangedIndexes.set(keyIndex, heads.isNull(keyIndex));
        return;
      }
      if (tail.getSize() >= MIN_CHUNK_BYTES) {
        finishChunk();
      }
      head.setSize(0);
      head.writeVarint(chunkCount);
      head.writeVarint(rowCount);
      head.writeVarint(retractionCount);
      head.writeBytes(tail.getArray(), 0, tail.getSize());
      newHeads.appendBytes(head.getArray(), 0, head.getSize());
      if (!heads.isNull(keyIndex)
          && Arrays.equals(
              head.getArray(),
              0,
              head.getSize(),
              heads.getData(),
              heads.getStart(keyIndex),
              heads.getEnd(keyIndex))) {
        unchangedIndexes.set(keyIndex);
      }
    }

    /** Returns the new heads. */
    BytesColumn storeEntries() {
      BytesColumn values = newHeads.build();
      store.writeValues(chunkKeys.buildKeys(), chunks.build());
      store.writeValues(keys, values, unchangedIndexes);
      return values;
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

    int getKeyCount() {
      return hashes.getRowCount();
    }

    StateKeys buildKeys() {
      return new StateKeys(keys.build(), hashes.build().getValues(), List.of());
    }
  }
}
