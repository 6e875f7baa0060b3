package dev.keelson.execution.hash;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import java.util.List;

/**
 * Assigns consecutive indexes to distinct keys, in the order of their first occurrence. A key is
 * any number of columns of any types, and NULL equals NULL.
 *
 * <p>Keys are packed by their observed value ranges ({@link KeyLayout}), and indexed by an array if
 * they are dense and by a hash table otherwise. A key outside the ranges makes the table repack its
 * keys, which leaves the group indexes as they are.
 *
 * <p>One thread uses a table. Once nobody adds keys, any number of threads can look them up, each
 * through its own {@link #createFinder finder}.
 */
public final class GroupTable implements GroupFinder, KeyLookup {
  /** Owners spill a table before it has this size, which keeps its arrays within Java's limit. */
  public static final long MAX_RETAINED_BYTES = 1L << 30;

  private static final int MAX_DIRECT_BIT_COUNT = 28;
  private static final int DIRECT_SLOTS_PER_KEY = 8;

  /** An array of up to this many index bits may be twice as sparse. */
  private static final int MAX_SMALL_DIRECT_BIT_COUNT = 22;

  /** Below this size a hash table quadruples, which saves rehashing and costs little memory. */
  private static final int FAST_GROWTH_KEY_COUNT = 1 << 16;

  /** The capacity up to which the slots take at most half of a 1 MiB cache. */
  private static final int SPARSE_KEY_COUNT = 1 << 15;

  /** Larger batches are added in passes, so that the slots that a pass loads stay in the cache. */
  private static final int MAX_PASS_ROW_COUNT = 2 * RowBatch.TARGET_ROW_COUNT;

  /** This many keys show whether a string column will have about one value per expected group. */
  private static final int DICTIONARY_SAMPLE_KEY_COUNT = 1 << 14;

  private final int expectedGroupCount;
  private final KeyBatch keyBatch = new KeyBatch();
  private final KeySchema schema;
  private final KeySchema.Encoder encoder;
  private KeyLayout layout;
  private PackedKeys packedKeys = new PackedKeys(1);
  private KeyIndex index = new DirectKeyIndex(0, packedKeys);

  public GroupTable(List<DataType> keyTypes) {
    this(keyTypes, 0);
  }

  /** Creates a table that does not grow until it has {@code expectedGroupCount} groups. */
  public GroupTable(List<DataType> keyTypes, int expectedGroupCount) {

    this.expectedGroupCount = expectedGroupCount;
    this.schema = new KeySchema(keyTypes);
    this.encoder = schema.createEncoder();
    this.layout = schema.createInitialLayout();
  }

  /** Creates a table that neither grows nor repacks for the keys that {@code bounds} has seen. */
  public GroupTable(RowBounds bounds) {
    this(
        bounds.getTypes(),
        bounds.getTypes().isEmpty() ? 1 : addSpareCapacity(bounds.getRowCount()));
    changeLayout(bounds.createLayout(), 0);
  }

  /**
   * Lowers the load of a small table, so that most lookups of absent keys end at the first slot.
   */
  private static int addSpareCapacity(int keyCount) {
    return Math.max(keyCount, Math.min(8 * Math.min(keyCount, SPARSE_KEY_COUNT), SPARSE_KEY_COUNT));
  }

  static long computeIndexBytes(KeyLayout keyLayout, int rowCount) {
    int keyCount = addSpareCapacity(rowCount);
    return isDense(keyLayout, keyCount)
        ? (long) Integer.BYTES << keyLayout.getBitCount()
        : (long) Long.BYTES * HashSlots.computeSlotCount(keyCount);
  }

  @Override
  public int getGroupCount() {
    return packedKeys.getKeyCount();
  }

  /** Sets {@code groupIndexes[r]} to the group of row {@code r} of {@code keys}. */
  public void findOrAddGroups(RowBatch keys, int[] groupIndexes) {
    int rowCount = keys.getRowCount();
    if (rowCount <= MAX_PASS_ROW_COUNT) {
      boolean wasSmall = getGroupCount() < DICTIONARY_SAMPLE_KEY_COUNT;
      addKeys(encoder.encodeKeys(keys, true), rowCount, groupIndexes);
      if (wasSmall && getGroupCount() >= DICTIONARY_SAMPLE_KEY_COUNT) {
        schema.reserveDistinctValues(getGroupCount(), expectedGroupCount);
      }
      return;
    }
    // One layout covers all passes. A temporary encoder takes its large buffers with it.
    KeyComponent[] components = schema.createEncoder().encodeKeys(keys, true);
    changeLayout(layout.widenLayout(components, rowCount), RowBatch.TARGET_ROW_COUNT);
    int[] passGroups = new int[RowBatch.TARGET_ROW_COUNT];
    for (int start = 0; start < rowCount; start += passGroups.length) {
      int count = Math.min(passGroups.length, rowCount - start);
      addKeys(KeyComponent.sliceComponents(components, start, count), count, passGroups);
      System.arraycopy(passGroups, 0, groupIndexes, start, count);
    }
  }

  private void addKeys(KeyComponent[] components, int rowCount, int[] groupIndexes) {
    if (layout.hasUnsetRange() || !keyBatch.packKeys(layout, components, rowCount)) {
      changeLayout(layout.widenLayout(components, rowCount), rowCount);
      keyBatch.packKeys(layout, components, rowCount);
    }
    int[] keyGroups = keyBatch.compressRuns(groupIndexes);
    ensureCapacity(getGroupCount() + keyBatch.getKeyCount());
    index.findOrAddKeys(keyBatch, packedKeys, keyGroups);
    keyBatch.expandRuns(groupIndexes);
  }

  @Override
  public void findGroups(RowBatch keys, int[] groupIndexes) {
    findGroups(encoder, keyBatch, keys, groupIndexes);
  }

  private void findGroups(
      KeySchema.Encoder keyEncoder, KeyBatch batch, RowBatch keys, int[] groupIndexes) {
    int rowCount = keys.getRowCount();
    KeyComponent[] components = keyEncoder.encodeKeys(keys, false);
    boolean isPacked = batch.packKeys(layout, components, rowCount);
    index.findKeys(batch, packedKeys, batch.compressRuns(groupIndexes));
    batch.expandRuns(groupIndexes);
    if (!isPacked) {
      layout.rejectUnpackableRows(components, rowCount, groupIndexes);
    }
  }

  @Override
  public GroupFinder createFinder() {
    KeySchema.Encoder keyEncoder = schema.createEncoder();
    KeyBatch batch = new KeyBatch();
    return (keys, groupIndexes) -> findGroups(keyEncoder, batch, keys, groupIndexes);
  }

  /** Returns a copy of the keys of the groups {@code [offset, offset + count)}. */
  public RowBatch getKeys(int offset, int count) {
    return gatherKeys(createSequence(offset, count), count);
  }

  /** Returns a copy of the keys of {@code groupIndexes[0..count)}. */
  public RowBatch gatherKeys(int[] groupIndexes, int count) {
    return gatherKeys(groupIndexes, count, ArrayArena.NO_REUSE);
  }

  public RowBatch gatherKeys(int[] groupIndexes, int count, ArrayArena arena) {
    return schema.createKeyColumns(
        schema.unpackKeys(layout, packedKeys, groupIndexes, count, arena), count);
  }

  /** Returns the integers {@code [start, start + count)}. */
  public static int[] createSequence(int start, int count) {
    int[] sequence = new int[count];
    for (int index = 0; index < count; index++) {
      sequence[index] = start + index;
    }
    return sequence;
  }

  /**
   * Removes all groups, and keeps the value ranges and most of the memory for the next ones. It
   * invalidates the finders.
   */
  public void clear() {
    index.clear(packedKeys);
    packedKeys.clear();
    encoder.clearLargeDictionaries();
  }

  @Override
  public long getRetainedBytes() {
    return schema.getRetainedBytes()
        + encoder.getRetainedBytes()
        + packedKeys.getRetainedBytes()
        + index.getRetainedBytes();
  }

  private void ensureCapacity(int keyCount) {
    packedKeys.ensureCapacity(Math.max(keyCount, expectedGroupCount));
    if (!index.hasCapacity(keyCount) && index instanceof HashKeyIndex hashIndex) {
      int capacity = keyCount < FAST_GROWTH_KEY_COUNT ? 2 * keyCount : keyCount;
      if (isDense(layout, capacity)) {
        index = new DirectKeyIndex(layout.getBitCount(), packedKeys);
      } else {
        hashIndex.growIndex(capacity);
      }
    }
  }

  private static boolean isDense(KeyLayout keyLayout, int keyCount) {
    int bitCount = keyLayout.getBitCount();
    long slotsPerKey =
        bitCount <= MAX_SMALL_DIRECT_BIT_COUNT ? 2 * DIRECT_SLOTS_PER_KEY : DIRECT_SLOTS_PER_KEY;
    return bitCount <= MAX_DIRECT_BIT_COUNT
        && 1L << bitCount <= slotsPerKey * Math.max(keyCount, 64);
  }

  /** Repacks and reindexes the keys, with capacity for {@code newKeyCount} more. */
  private void changeLayout(KeyLayout newLayout, int newKeyCount) {
    if (newLayout.equals(layout)) {
      return;
    }
    int groupCount = getGroupCount();
    int capacity = Math.max(groupCount + newKeyCount, expectedGroupCount);
    PackedKeys newKeys = new PackedKeys(newLayout.getWordCount());
    newKeys.ensureCapacity(capacity);
    KeyIndex newIndex =
        isDense(newLayout, capacity)
            ? new DirectKeyIndex(newLayout.getBitCount(), newKeys)
            : new HashKeyIndex(newLayout, capacity);
    ArrayArena arena = ArrayArena.createReusing();
    for (int start = 0; start < groupCount; start += RowBatch.TARGET_ROW_COUNT) {
      int count = Math.min(groupCount - start, RowBatch.TARGET_ROW_COUNT);
      int[] groupIndexes = createSequence(start, count);
      keyBatch.packKeys(
          newLayout, schema.unpackKeys(layout, packedKeys, groupIndexes, count, arena), count);
      arena.releaseArrays();
      newIndex.findOrAddKeys(keyBatch, newKeys, groupIndexes);
    }
    layout = newLayout;
    packedKeys = newKeys;
    index = newIndex;
  }
}
