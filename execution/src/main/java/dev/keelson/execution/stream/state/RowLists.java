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
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.execution.stream.state.RowListState.Header;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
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

  /** Returns by key the count of its rows, without those that cancel each other. */
  public long[] countNetRows() {
    long[] counts = new long[keys.getKeyCount()];
    for (int keyIndex = 0; keyIndex < counts.length; keyIndex++) {
      if (!heads.isNull(keyIndex)) {
        Header header = Header.readHeader(openValue(heads, keyIndex));
        counts[keyIndex] = header.rowCount() - 2 * header.retractionCount();
      }
    }
    return counts;
  }

  /** Returns the rows of the keys whose indexes satisfy {@code isSelected}, in one batch. */
  public KeyedRows readRows(IntPredicate isSelected) {
    int[] keyIndexes = new int[Math.toIntExact(totals.rowCount())];
    RowBatchBuilder rows = RowBatchBuilder.forTypes(types, keyIndexes.length);
    ChunkKeys chunkKeys = new ChunkKeys(keys);
    int[] chunkKeyIndexes = new int[Math.toIntExact(totals.chunkCount())];
    for (int keyIndex = 0; keyIndex < keys.getKeyCount(); keyIndex++) {
      if (!heads.isNull(keyIndex) && isSelected.test(keyIndex)) {
        ByteReader head = openValue(heads, keyIndex);
        long chunkCount = Header.readHeader(head).chunkCount();
        for (long chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
          chunkKeyIndexes[chunkKeys.getKeyCount()] = keyIndex;
          chunkKeys.addKey(keyIndex, chunkIndex);
        }
        decodeKeyedRows(head, keyIndex, rows, keyIndexes);
      }
    }
    BytesColumn chunks = store.readValues(chunkKeys.buildKeys());
    for (int index = 0; index < chunks.getRowCount(); index++) {
      decodeKeyedRows(openValue(chunks, index), chunkKeyIndexes[index], rows, keyIndexes);
    }
    int rowCount = rows.getRowCount();
    return new KeyedRows(rows.build(), Arrays.copyOf(keyIndexes, rowCount));
  }

  private static void decodeKeyedRows(
      ByteReader input, int keyIndex, RowBatchBuilder rows, int[] keyIndexes) {
    int startIndex = rows.getRowCount();
    RowCodec.appendRows(input, rows);
    Arrays.fill(keyIndexes, startIndex, rows.getRowCount(), keyIndex);
  }

  /** Emits the rows of {@link #readRows}, and reads only a few chunks at a time. */
  public void emitRows(IntPredicate isSelected, BatchConsumer output) {
    if (totals.rowCount() == 0) {
      return;
    }
    RowBatchBuilder rows =
        RowBatchBuilder.forTypes(
            types, (int) Math.min(totals.rowCount(), RowBatch.TARGET_ROW_COUNT));
    ChunkKeys chunkKeys = new ChunkKeys(keys);
    for (int keyIndex = 0; keyIndex < keys.getKeyCount(); keyIndex++) {
      if (heads.isNull(keyIndex) || !isSelected.test(keyIndex)) {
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

  /** Empties the lists of {@code replacedKeys}, and then adds each row to the list of its key. */
  public void writeRows(List<KeyedRows> parts, BitSet replacedKeys) {
    HeadWriter writer = new HeadWriter(parts);
    for (int keyIndex = 0; keyIndex < keys.getKeyCount(); keyIndex++) {
      writer.writeList(keyIndex, replacedKeys.get(keyIndex));
    }
    heads = writer.storeEntries();
    totals = sumHeaders(heads);
  }

  private static ByteReader openValue(BytesColumn values, int index) {
    return new ByteReader(values.getData(), values.getStart(index), values.getEnd(index));
  }

  /** Builds the new entries of the lists, one list at a time. */
  private final class HeadWriter {
    private final RowsByKey rows;
    private final RowWriter[] rowWriters;
    private final long[][] weights;

    /** The heads and the chunks, as the entries of a {@link BytesColumn}. Entry 0 is empty. */
    private final ByteWriter entries = new ByteWriter(0);

    private int[] entryOffsets = new int[keys.getKeyCount() + 2];
    private int entryCount = 1;

    // The entry of each head and chunk, or 0 to remove it.
    private final int[] headEntries = new int[keys.getKeyCount()];
    private int[] chunkEntries = {};

    private final BitSet unchangedIndexes = new BitSet();
    private final ChunkKeys chunkKeys = new ChunkKeys(keys);

    private final ByteWriter tail = new ByteWriter(256);

    private int keyIndex;
    private long chunkCount;
    private long rowCount;
    private long retractionCount;

    HeadWriter(List<KeyedRows> parts) {
      rows = new RowsByKey(parts, keys.getKeyCount());
      rowWriters = parts.stream().map(part -> new RowWriter(part.rows())).toArray(RowWriter[]::new);
      Arrays.stream(rowWriters).forEach(RowWriter::prefetchRows);
      weights =
          parts.stream()
              .map(part -> part.rows().getLongColumn(types.size() - 1).getValues())
              .toArray(long[][]::new);
      entries.reserve(
          heads.computeValueBytes()
              + Arrays.stream(rowWriters).mapToLong(RowWriter::estimateBytes).sum());
    }

    void writeList(int listIndex, boolean replacesList) {
      keyIndex = listIndex;
      if (!replacesList && rows.getStart(keyIndex) == rows.getEnd(keyIndex)) {
        keepList();
        return;
      }
      startList(replacesList);
      for (int position = rows.getStart(keyIndex); position < rows.getEnd(keyIndex); position++) {
        long reference = rows.getReference(position);
        appendRow(RowsByKey.getPartIndex(reference), RowsByKey.getRowIndex(reference));
      }
      finishList();
    }

    private void keepList() {
      unchangedIndexes.set(keyIndex);
      if (!heads.isNull(keyIndex)) {
        entries.writeBytes(heads.getData(), heads.getStart(keyIndex), heads.getLength(keyIndex));
        headEntries[keyIndex] = finishEntry();
      }
    }

    private int finishEntry() {
      entryOffsets = ArrayGrowth.ensureLength(entryOffsets, entryCount + 2L);
      entryOffsets[entryCount + 1] = entries.getSize();
      return entryCount++;
    }

    private void addChunk(long chunkIndex, int entryIndex) {
      chunkEntries = ArrayGrowth.ensureLength(chunkEntries, chunkKeys.getKeyCount() + 1L);
      chunkEntries[chunkKeys.getKeyCount()] = entryIndex;
      chunkKeys.addKey(keyIndex, chunkIndex);
    }

    private void startList(boolean replacesList) {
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
          addChunk(chunkIndex, 0);
        }
        return;
      }
      chunkCount = header.chunkCount();
      rowCount = header.rowCount();
      retractionCount = header.retractionCount();
      tail.writeBytes(oldHead.getArray(), oldHead.getPosition(), oldHead.getRemainingBytes());
    }

    private void appendRow(int partIndex, int rowIndex) {
      rowWriters[partIndex].writeRow(rowIndex, tail);
      rowCount++;
      retractionCount += weights[partIndex][rowIndex] < 0 ? 1 : 0;
      if (tail.getSize() >= MAX_CHUNK_BYTES) {
        finishChunk();
      }
    }

    private void finishChunk() {
      entries.writeBytes(tail.getArray(), 0, tail.getSize());
      addChunk(chunkCount++, finishEntry());
      tail.setSize(0);
    }

    private void finishList() {
      if (rowCount == 0) {

        unchangedIndexes.set(keyIndex, heads.isNull(keyIndex));
        return;
      }
      if (tail.getSize() >= MIN_CHUNK_BYTES) {
        finishChunk();
      }
      int headStart = entries.getSize();
      entries.writeVarint(chunkCount);
      entries.writeVarint(rowCount);
      entries.writeVarint(retractionCount);
      entries.writeBytes(tail.getArray(), 0, tail.getSize());
      headEntries[keyIndex] = finishEntry();
      if (!heads.isNull(keyIndex)
          && Arrays.equals(
              entries.getArray(),
              headStart,
              entries.getSize(),
              heads.getData(),
              heads.getStart(keyIndex),
              heads.getEnd(keyIndex))) {
        unchangedIndexes.set(keyIndex);
      }
    }

    /** Returns the new heads. */
    BytesColumn storeEntries() {
      BytesColumn values = selectEntries(headEntries, headEntries.length);
      BytesColumn chunks = selectEntries(chunkEntries, chunkKeys.getKeyCount());
      store.writeValues(chunkKeys.buildKeys(), chunks);
      store.writeValues(keys, values, unchangedIndexes);
      return values;
    }

    private BytesColumn selectEntries(int[] entryIndexes, int count) {
      boolean[] nulls = new boolean[count];
      for (int index = 0; index < count; index++) {
        nulls[index] = entryIndexes[index] == 0;
      }
      return new BytesColumn(
          count, entries.getArray(), entryOffsets, entryCount, entryIndexes, nulls);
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
      hashes.appendLong(StateKeys.replaceKeyGroup(RowHasher.combine(hash, chunkIndex), hash));
    }

    int getKeyCount() {
      return hashes.getRowCount();
    }

    StateKeys buildKeys() {
      return listKeys.createChunkKeys(keys.build(), hashes.build().getValues());
    }
  }
}
