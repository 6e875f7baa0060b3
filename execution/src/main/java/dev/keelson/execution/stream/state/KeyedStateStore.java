package dev.keelson.execution.stream.state;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.protocol.control.StateFile;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * One operator's map from keys to byte strings, for the key groups of one task: a log-structured
 * merge tree whose files are also the incremental checkpoint. The memory table keeps its entries
 * across checkpoints, so no file is read while the whole state fits in memory. Only the task's
 * thread calls the store.
 */
public final class KeyedStateStore implements AutoCloseable {
  private static final long MIN_MEMORY_BYTES = 1 << 20;
  private static final byte[] EMPTY_VALUE = new byte[0];

  /** The slots of this many keys stay in the first-level cache and in the TLB. */
  private static final int PREFETCH_KEY_COUNT = 128;

  /** Tells whether the serialized key at {@code data[start]} will never be read again. */
  @FunctionalInterface
  public interface KeyExpiry {
    KeyExpiry NEVER = (_, _) -> false;

    boolean isExpired(byte[] data, int start);
  }

  /** Tells whether the entry with the given key and value is equivalent to an absent one. */
  @FunctionalInterface
  public interface ValueExpiry {
    ValueExpiry NEVER = (_, _, _, _) -> false;

    boolean isExpired(byte[] data, int keyStart, int valueStart, int end);
  }

  private final RunSet runs;
  private final KeyGroupRange keyGroups;
  private final long maxMemoryBytes;
  private final MemoryReservation reservation;
  private final SortedRun.LookupBuffers lookupBuffers = new SortedRun.LookupBuffers();
  private MemTable memTable = new MemTable();

  /**
   * Opens the store. Large files that are not on the local disk are downloaded in the background.
   *
   * @param checkpointFiles the operator's files in the restored checkpoint, of all tasks
   * @param executor runs each write, upload and merge on a thread of its own
   */
  public KeyedStateStore(
      StateFiles files,
      KeyGroupRange keyGroups,
      List<StateFile> checkpointFiles,
      MemoryReservation reservation,
      Executor executor,
      StoreSizes sizes) {
    this.reservation = reservation;
    this.keyGroups = keyGroups;
    this.maxMemoryBytes = sizes.maxMemoryBytes();
    this.runs = new RunSet(files, keyGroups, executor, sizes.minRunBytes());
    try {
      runs.restoreRuns(checkpointFiles);
      runs.evictRuns();
    } catch (RuntimeException e) {
      runs.close();
      throw e;
    }
  }

  /**
   * Adds the keys that are absent, with empty values, to a store that is only used as a growing
   * set.
   *
   * @param addedKeyIndexes receives the indexes of the added keys, in ascending order
   * @return the count of added keys
   */
  public int addAbsentKeys(StateKeys keys, int[] addedKeyIndexes) {
    prepareAccess(keys);
    memTable.addDirtyRanges(keys);
    int addedCount = 0;
    for (int keyIndex = 0; keyIndex < keys.getKeyCount(); keyIndex++) {
      if (keyIndex % PREFETCH_KEY_COUNT == 0) {
        memTable.prefetchSlots(
            keys, keyIndex, Math.min(keyIndex + PREFETCH_KEY_COUNT, keys.getKeyCount()));
      }
      int slotIndex = memTable.findSlot(keys, keyIndex);
      if (memTable.getAddress(slotIndex) == MemTable.ABSENT) {
        // If a run has the key too, it is written again, which is harmless and saves a second
        // probe.
        memTable.putEntry(slotIndex, keys, keyIndex, EMPTY_VALUE, 0, 0, true);
        addedKeyIndexes[addedCount++] = keyIndex;
      }
    }
    return findInRuns(keys, addedKeyIndexes, addedCount, (_, _) -> {});
  }

  /** Returns the value of each key, or NULL if it is absent. */
  public BytesColumn readValues(StateKeys keys) {
    return tryReadValues(keys, Long.MAX_VALUE).orElseThrow();
  }

  /** As {@link #readValues}, but returns nothing if the values exceed {@code maxBytes}. */
  Optional<BytesColumn> tryReadValues(StateKeys keys, long maxBytes) {
    prepareAccess(keys);
    memTable.prefetchSlots(keys, 0, keys.getKeyCount());
    memTable.prefetchEntries(keys);
    if (!tryCacheEntries(keys, maxBytes)) {
      return Optional.empty();
    }
    int keyCount = keys.getKeyCount();
    ByteWriter values = new ByteWriter(32 * keyCount);
    int[] offsets = new int[keyCount + 1];
    boolean[] nulls = new boolean[keyCount];
    Arrays.fill(nulls, true);
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      int address = memTable.getAddress(memTable.findSlot(keys, keyIndex));
      if (address != MemTable.ABSENT) {
        Entry entry = memTable.getEntry(address);
        values.writeBytes(entry.data, entry.valueStart, entry.end - entry.valueStart);
        nulls[keyIndex] = entry.isTombstone;
        if (values.getSize() > maxBytes) {
          return Optional.empty();
        }
      }
      offsets[keyIndex + 1] = values.getSize();
    }
    return Optional.of(new BytesColumn(keyCount, values.getArray(), offsets, nulls));
  }

  /** Sets the value of each key. NULL removes the key. */
  public void writeValues(StateKeys keys, BytesColumn values) {
    writeValues(keys, values, new BitSet());
  }

  /**
   * As {@link #writeValues(StateKeys, BytesColumn)}, except for the keys at {@code skippedIndexes}.
   */
  void writeValues(StateKeys keys, BytesColumn values, BitSet skippedIndexes) {
    prepareAccess(keys);
    memTable.prefetchSlots(keys, 0, keys.getKeyCount());
    memTable.addDirtyRanges(keys);
    for (int keyIndex = skippedIndexes.nextClearBit(0);
        keyIndex < keys.getKeyCount();
        keyIndex = skippedIndexes.nextClearBit(keyIndex + 1)) {
      int length = values.isNull(keyIndex) ? Entry.TOMBSTONE : values.getLength(keyIndex);
      int slotIndex = memTable.findSlot(keys, keyIndex);
      memTable.putEntry(
          slotIndex, keys, keyIndex, values.getData(), values.getStart(keyIndex), length, true);
    }
  }

  /** Passes all keys to {@code output} in batches. The consumer may change the store. */
  public void scanKeys(Consumer<BytesColumn> output) {
    flushMemTable();
    emitKeys(RunSet.mergeRuns(runs.awaitRuns(), entry -> entry.isTombstone), output);
  }

  /**
   * As {@link #scanKeys}, for the keys of a restored store whose tombstones an earlier release may
   * have dropped; see {@link UncoveredKeyCursor}.
   */
  public void scanUncoveredKeys(
      List<DataType> keyTypes, int timeColumn, Consumer<BytesColumn> output) {
    emitKeys(new UncoveredKeyCursor(runs.awaitRuns(), keyTypes, timeColumn), output);
  }

  public KeyGroupRange getKeyGroups() {
    return keyGroups;
  }

  public long getRunBytes() {
    return runs.awaitRuns().stream().mapToLong(SortedRun::getByteCount).sum();
  }

  /** Returns the entries of {@code range} in the runs, which may lack the latest writes. */
  EntryCursor openKeyGroups(KeyGroupRange range) {
    return new MergingCursor(
        runs.awaitRuns().stream()
            .filter(run -> !run.getKeyGroups().intersectRange(range).isEmpty())
            .map(run -> run.openCursor(run.getKeyGroups().intersectRange(range)))
            .toList(),
        entry -> entry.isTombstone);
  }

  private static void emitKeys(EntryCursor cursor, Consumer<BytesColumn> output) {
    boolean hasEntry = cursor.advance();
    while (hasEntry) {
      ByteWriter keys = new ByteWriter(32 * RowBatch.TARGET_ROW_COUNT);
      int[] offsets = new int[RowBatch.TARGET_ROW_COUNT + 1];
      int keyCount = 0;
      while (hasEntry
          && keyCount < RowBatch.TARGET_ROW_COUNT
          && keys.getSize() < RowBatch.TARGET_BYTE_COUNT) {
        Entry entry = cursor.getEntry();
        keys.writeBytes(entry.data, entry.keyStart, entry.valueStart - entry.keyStart);
        offsets[++keyCount] = keys.getSize();
        hasEntry = cursor.advance();
      }
      output.accept(new BytesColumn(keyCount, keys.getArray(), offsets, null));
    }
  }

  /**
   * Captures the current contents without copying them. The previous snapshot must be decided.
   *
   * @return the files that hold the contents, oldest first, once they are durable
   */
  public CompletableFuture<List<StateFile>> takeSnapshot(
      KeyExpiry keyExpiry, ValueExpiry valueExpiry) {
    flushMemTable();
    return runs.takeSnapshot(
        entry ->
            entry.isTombstone
                || keyExpiry.isExpired(entry.data, entry.keyStart)
                || valueExpiry.isExpired(entry.data, entry.keyStart, entry.valueStart, entry.end),
        !keyExpiry.equals(KeyExpiry.NEVER) || !valueExpiry.equals(ValueExpiry.NEVER));
  }

  /**
   * Copies the entries of {@code keys} that only the runs have into the memory table, and returns
   * false if their values exceed {@code maxBytes}.
   */
  private boolean tryCacheEntries(StateKeys keys, long maxBytes) {
    if (runs.listEvictedRuns().isEmpty()) {
      return true;
    }
    int[] missingIndexes = new int[keys.getKeyCount()];
    int missingCount = 0;
    for (int keyIndex = 0; keyIndex < keys.getKeyCount(); keyIndex++) {
      if (memTable.getAddress(memTable.findSlot(keys, keyIndex)) == MemTable.ABSENT) {
        missingIndexes[missingCount++] = keyIndex;
      }
    }
    long[] valueBytes = {0};
    ObjIntConsumer<Entry> cache =
        (entry, keyIndex) -> {
          int length = entry.end - entry.valueStart;
          valueBytes[0] += length;
          if (!entry.isTombstone && valueBytes[0] <= maxBytes) {
            int slotIndex = memTable.findSlot(keys, keyIndex);
            memTable.putEntry(
                slotIndex, keys, keyIndex, entry.data, entry.valueStart, length, false);
          }
        };
    findInRuns(keys, missingIndexes, missingCount, cache);
    return valueBytes[0] <= maxBytes;
  }

  /**
   * Passes the newest entry of each of the keys {@code keyIndexes[0..keyCount)} to {@code matches},
   * and moves the indexes of the keys that no run has to the front, in order.
   *
   * @return the count of those keys
   */
  private int findInRuns(
      StateKeys keys, int[] keyIndexes, int keyCount, ObjIntConsumer<Entry> matches) {
    List<SortedRun> evictedRuns = runs.listEvictedRuns();
    if (evictedRuns.isEmpty() || keyCount == 0) {
      return keyCount;
    }
    int[] candidateIndexes = new int[keyCount];
    BitSet foundIndexes = new BitSet();
    int missingCount = keyCount;
    for (SortedRun run : evictedRuns) {
      System.arraycopy(keyIndexes, 0, candidateIndexes, 0, missingCount);
      run.findKeys(
          keys,
          candidateIndexes,
          missingCount,
          lookupBuffers,
          (entry, keyIndex) -> {
            foundIndexes.set(keyIndex);
            matches.accept(entry, keyIndex);
          });
      if (!foundIndexes.isEmpty()) {
        int candidateCount = missingCount;
        missingCount = 0;
        for (int position = 0; position < candidateCount; position++) {
          keyIndexes[missingCount] = keyIndexes[position];
          missingCount += foundIndexes.get(keyIndexes[position]) ? 0 : 1;
        }
        foundIndexes.clear();
      }
    }
    return missingCount;
  }

  private void prepareAccess(StateKeys keys) {
    long byteCount = memTable.getRetainedBytes();
    if (byteCount > maxMemoryBytes
        || (byteCount > MIN_MEMORY_BYTES
            && (memTable.isNearAddressLimit() || !reservation.tryResize(byteCount)))) {
      flushMemTable();
      runs.evictRuns();
      memTable = new MemTable();
      reservation.resize(0);
    }
    memTable.reserveSlots(keys.getKeyCount());
  }

  private void flushMemTable() {
    if (memTable.hasDirtyEntries()) {
      runs.addRun(memTable.takeDirtyEntries());
    }
  }

  @Override
  public void close() {
    try (reservation) {
      runs.close();
    }
  }
}
