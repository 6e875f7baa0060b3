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
 * across checkpoints, so no file is read while the whole state fits in memory. Beyond that it
 * evicts its oldest entries, except those in use. Only the task's thread calls the store.
 */
public final class KeyedStateStore implements AutoCloseable {
  private static final long MIN_MEMORY_BYTES = 1 << 20;

  /** Exceeds the size of an empty memory table. */
  private static final long MIN_RELEASED_BYTES = 64 << 10;

  /** A typical count, which divides a task's unreserved memory. */
  private static final int STORES_PER_TASK = 4;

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
  private final RunLookup lookup;
  private MemTable memTable = new MemTable();
  private ValueLayouts layouts = ValueLayouts.UNEDITED;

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
    this.lookup = new RunLookup(executor, sizes.maxIndexBytes());
    try {
      runs.restoreRuns(checkpointFiles);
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
    prepareWrite(keys, new EntryForm(true, keys.getWordCount()));
    int addedCount = 0;
    for (int startIndex = 0; startIndex < keys.getKeyCount(); startIndex += PREFETCH_KEY_COUNT) {
      addedCount = addToMemTable(keys, startIndex, addedKeyIndexes, addedCount);
    }
    // If a run has a key too, it is written again, which is harmless and saves a second probe.
    return findInRuns(keys, addedKeyIndexes, addedCount, (_, _) -> {});
  }

  /** Appends to {@code addedKeyIndexes[0..previousCount)}, and returns the new count. */
  private int addToMemTable(
      StateKeys keys, int startIndex, int[] addedKeyIndexes, int previousCount) {
    MemTable table = memTable;
    int endIndex = Math.min(startIndex + PREFETCH_KEY_COUNT, keys.getKeyCount());
    table.prefetchSlots(keys, startIndex, endIndex);
    int addedCount = previousCount;
    for (int keyIndex = startIndex; keyIndex < endIndex; keyIndex++) {
      int slotIndex = table.findSlot(keys, keyIndex);
      if (table.referenceSlot(slotIndex) == MemTable.ABSENT) {
        table.addKey(slotIndex, keys, keyIndex);
        addedKeyIndexes[addedCount++] = keyIndex;
      }
    }
    return addedCount;
  }

  /** Sets the layouts that the values have had. It precedes the first access. */
  public void setLayouts(ValueLayouts layouts) {
    this.layouts = layouts;
  }

  /** Returns the value of each key, or NULL if it is absent. */
  public BytesColumn readValues(StateKeys keys) {
    return tryReadValues(keys, Long.MAX_VALUE).orElseThrow();
  }

  /** As {@link #readValues}, but returns nothing if the values exceed {@code maxBytes}. */
  public Optional<BytesColumn> tryReadValues(StateKeys keys, long maxBytes) {
    prepareAccess(keys);
    int keyCount = keys.getKeyCount();
    int[] addresses = findAddresses(keys);
    if (!tryCacheEntries(keys, addresses, maxBytes)) {
      return Optional.empty();
    }
    ByteWriter values = new ByteWriter(32 * keyCount);
    int[] offsets = new int[keyCount + 1];
    boolean[] nulls = new boolean[keyCount];
    Arrays.fill(nulls, true);
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      if (addresses[keyIndex] != MemTable.ABSENT) {
        Entry entry = memTable.getEntry(addresses[keyIndex]);
        values.writeBytes(entry.data, entry.valueStart, entry.end - entry.valueStart);
        nulls[keyIndex] = entry.isTombstone;
        if (values.getSize() > maxBytes) {
          return Optional.empty();
        }
      }
      offsets[keyIndex + 1] = values.getSize();
    }
    return Optional.of(
        layouts.convertValues(keys, new BytesColumn(keyCount, values.getArray(), offsets, nulls)));
  }

  /** Returns the address of each key in the memory table. */
  private int[] findAddresses(StateKeys keys) {
    int[] addresses = new int[keys.getKeyCount()];
    for (int keyIndex = 0; keyIndex < addresses.length; keyIndex++) {
      if (keyIndex % PREFETCH_KEY_COUNT == 0) {
        prefetchEntries(keys, keyIndex);
      }
      addresses[keyIndex] = memTable.referenceSlot(memTable.findSlot(keys, keyIndex));
    }
    return addresses;
  }

  private void prefetchEntries(StateKeys keys, int startIndex) {
    int endIndex = Math.min(startIndex + PREFETCH_KEY_COUNT, keys.getKeyCount());
    memTable.prefetchSlots(keys, startIndex, endIndex);
    memTable.prefetchEntries(keys, startIndex, endIndex);
  }

  /** Sets the value of each key. NULL removes the key. */
  public void writeValues(StateKeys keys, BytesColumn values) {
    writeValues(keys, values, new BitSet());
  }

  /**
   * As {@link #writeValues(StateKeys, BytesColumn)}, except for the keys at {@code skippedIndexes}.
   */
  void writeValues(StateKeys keys, BytesColumn newValues, BitSet skippedIndexes) {
    if (keys.getKeyCount() == 0) {
      return;
    }
    BytesColumn values = layouts.addVersion(newValues);
    prepareWrite(keys, EntryForm.GENERAL);
    for (int keyIndex = 0; keyIndex < keys.getKeyCount(); keyIndex++) {
      if (keyIndex % PREFETCH_KEY_COUNT == 0) {
        prefetchEntries(keys, keyIndex);
      }
      if (!skippedIndexes.get(keyIndex)) {
        int length = values.isNull(keyIndex) ? Entry.TOMBSTONE : values.getLength(keyIndex);
        int slotIndex = memTable.findSlot(keys, keyIndex);
        memTable.putEntry(
            slotIndex, keys, keyIndex, values.getData(), values.getStart(keyIndex), length);
      }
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

  long getMemoryBytes() {
    return memTable.getRetainedBytes();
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
    // An idle store would keep its minimum and its last batch, which add up over many jobs.
    long byteCount = getMemoryBytes();
    if (byteCount
            > Math.max(MIN_RELEASED_BYTES, reservation.getUnreservedLimitBytes() / STORES_PER_TASK)
        && !reservation.tryResize(byteCount)) {
      discardMemTable();
      reservation.resize(0);
    }
    return runs.takeSnapshot(new DeadEntries(keyExpiry, layouts.adaptExpiry(valueExpiry)));
  }

  /**
   * Copies the entries of {@code keys} that only the runs have into the memory table and sets their
   * {@code addresses}. Returns false if their values exceed {@code maxBytes}.
   */
  private boolean tryCacheEntries(StateKeys keys, int[] addresses, long maxBytes) {
    if (runs.listEvictedRuns().isEmpty()) {
      return true;
    }
    int[] missingIndexes = new int[addresses.length];
    int missingCount = 0;
    for (int keyIndex = 0; keyIndex < addresses.length; keyIndex++) {
      missingIndexes[missingCount] = keyIndex;
      missingCount += addresses[keyIndex] == MemTable.ABSENT ? 1 : 0;
    }
    long[] valueBytes = {0};
    ObjIntConsumer<Entry> cache =
        (entry, keyIndex) -> {
          valueBytes[0] += entry.end - entry.valueStart;
          if (!entry.isTombstone && valueBytes[0] <= maxBytes) {
            addresses[keyIndex] = memTable.cacheEntry(memTable.findSlot(keys, keyIndex), entry);
          }
        };
    findInRuns(keys, missingIndexes, missingCount, cache);
    return valueBytes[0] <= maxBytes;
  }

  /** See {@link RunLookup#findKeys}. */
  private int findInRuns(
      StateKeys keys, int[] keyIndexes, int keyCount, ObjIntConsumer<Entry> matches) {
    List<SortedRun> evictedRuns = runs.listEvictedRuns();
    return evictedRuns.isEmpty() || keyCount == 0
        ? keyCount
        : lookup.findKeys(evictedRuns, keys, keyIndexes, keyCount, matches);
  }

  private void prepareWrite(StateKeys keys, EntryForm form) {
    prepareAccess(keys);
    memTable.prepareWrite(keys, form);
    runs.recordWrittenKeys(keys);
  }

  private void prepareAccess(StateKeys keys) {
    if (!tryReserveMemory()) {
      evictOldEntries();
      if (!tryReserveMemory()) {
        discardMemTable();
      }
    }
    memTable.reserveSlots(keys.getKeyCount());
  }

  /** Must follow a flush. */
  private void discardMemTable() {
    runs.awaitPages(Long.MAX_VALUE);
    runs.recordEviction(Long.MAX_VALUE);
    memTable = new MemTable();
  }

  private boolean tryReserveMemory() {
    do {
      long byteCount = memTable.getRetainedBytes();
      if (byteCount <= maxMemoryBytes
          && (byteCount <= MIN_MEMORY_BYTES || reservation.tryResize(byteCount))) {
        return true;
      }
    } while (memTable.tryReleaseFreePage());
    return false;
  }

  /**
   * Flushes the newer entries too, so that the next eviction finds them written and need not wait.
   */
  private void evictOldEntries() {
    flushMemTable();
    long endPageNumber = memTable.chooseEvictionEnd(runs.findFirstUnwrittenPage());
    runs.awaitPages(endPageNumber);
    if (memTable.evictPages(endPageNumber)) {
      runs.recordEviction(endPageNumber);
    }
    reservation.resize(0);
  }

  private void flushMemTable() {
    if (memTable.hasDirtyEntries()) {
      long firstPageNumber = memTable.getFirstDirtyPageNumber();
      runs.addRun(memTable.takeDirtyEntries(), firstPageNumber);
    }
  }

  @Override
  public void close() {
    try (reservation) {
      runs.close();
    }
  }
}
