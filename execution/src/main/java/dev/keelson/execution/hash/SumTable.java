package dev.keelson.execution.hash;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.hash.SumSlots.Entries;
import dev.keelson.execution.hash.SumSlots.Kind;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts the rows of each key and sums some 64-bit <em>terms</em>, with one cache miss per row. A
 * key and its totals take one or two words, so keys and terms must have narrow ranges.
 *
 * <p>It emits rows that have the key columns, the row count and the sum of each term. A key whose
 * count fills its field is emitted more than once, so the table suits only a partial aggregation.
 * See journal/packed-sums.md. Not thread-safe.
 */
public final class SumTable {
  /** With this width, at most one row is emitted early per 255 rows of input. */
  private static final int MIN_COUNT_BITS = 8;

  /** The count is widened once overflows exceed this fraction of the keys. */
  private static final int KEYS_PER_OVERFLOW = 32;

  private static final int LARGE_COUNT_FACTOR = 8;
  private static final int COUNT_BITS_STEP = 3;
  private static final int MAX_DIRECT_KEY_BITS = 28;

  private final KeySchema schema;
  private final KeySchema.Encoder encoder;
  private final int keyColumnCount;
  private final int termCount;
  private final int expectedKeyCount;
  private final BatchConsumer output;
  private final KeyBatch keyBatch = new KeyBatch();
  private final Entries overflows = new Entries();
  private KeyLayout keyLayout;
  private SumLayout sumLayout;

  /** Null while the table has no rows. */
  private @Nullable SumSlots slots;

  private long[] rowTotals = {};
  private long totalRowCount;
  private int minCountBits = MIN_COUNT_BITS;

  /** Creates a table that does not grow until it has about {@code expectedKeyCount} keys. */
  public SumTable(
      List<DataType> keyTypes, int termCount, int expectedKeyCount, BatchConsumer output) {
    this.schema = new KeySchema(keyTypes);
    this.encoder = schema.createEncoder();
    this.keyColumnCount = keyTypes.size();
    this.termCount = termCount;
    this.expectedKeyCount = expectedKeyCount;
    this.output = output;
    this.keyLayout = schema.createInitialLayout();
    ValueRange[] ranges = new ValueRange[termCount];
    Arrays.fill(ranges, ValueRange.ZERO);
    this.sumLayout = new SumLayout(ranges, Long.SIZE);
  }

  public int getKeyCount() {
    return slots == null ? 0 : slots.getUsedSlotCount();
  }

  /**
   * Adds the rows, unless their keys or terms are too wide for the table. It may emit totals.
   *
   * @param terms the values of each term, or null for zeros
   */
  public boolean tryAddRows(RowBatch keys, long[] @Nullable [] terms) {
    int rowCount = keys.getRowCount();
    KeyComponent[] components = encoder.encodeKeys(keys, true);
    rowTotals = ArrayGrowth.ensureLength(rowTotals, rowCount);
    boolean hasManyOverflows = overflows.count > getKeyCount() / KEYS_PER_OVERFLOW;
    if (hasManyOverflows) {
      minCountBits = sumLayout.getCountBits() + COUNT_BITS_STEP;
    }
    SumSlots target = slots;
    if (target == null
        || hasManyOverflows
        || !target.hasCapacity(rowCount)
        || (keyLayout.hasUnsetRange()
            && !keyLayout.widenLayout(components, rowCount).equals(keyLayout))
        || !packRows(components, terms, rowCount)) {
      target =
          tryRebuild(
              keyLayout.widenLayout(components, rowCount),
              sumLayout.widenRanges(terms, rowCount),
              rowCount);
      if (target == null) {
        return false;
      }
      packRows(components, terms, rowCount);
    }
    target.addTotals(keyBatch.getWords()[0], rowTotals, rowCount, overflows);
    totalRowCount += rowCount;
    return true;
  }

  private boolean packRows(KeyComponent[] components, long[] @Nullable [] terms, int rowCount) {
    return keyBatch.packKeys(keyLayout, components, rowCount)
        && sumLayout.packRows(terms, rowCount, rowTotals);
  }

  /**
   * Moves the totals to slots that suit the arguments and {@code newKeyCount} further keys. Returns
   * those slots, or null without a change if none exist.
   */
  private @Nullable SumSlots tryRebuild(KeyLayout newKeys, ValueRange[] ranges, int newKeyCount) {
    int keyBits = Math.max(1, newKeys.getBitCount());
    int keyCount = getKeyCount() + newKeyCount;
    int slotCount = keyCount <= expectedKeyCount ? 2 * expectedKeyCount : 3 * keyCount;
    Kind kind = Kind.SHARED_WORD;
    SumLayout newSums = new SumLayout(ranges, Long.SIZE - keyBits);
    if (keyBits <= MAX_DIRECT_KEY_BITS && 1 << keyBits <= 2L * slotCount) {
      kind = Kind.DIRECT;
      slotCount = 1 << keyBits;
      newSums = new SumLayout(ranges, Long.SIZE);
    } else if (newSums.getCountBits() < minCountBits) {
      kind = Kind.SEPARATE_WORD;
      newSums = new SumLayout(ranges, Long.SIZE);
    }
    if (keyBits > Long.SIZE || newSums.getCountBits() < minCountBits) {
      return null;
    }
    SumSlots newSlots = new SumSlots(kind, slotCount, keyBits, newSums.getMaxRowCount());
    if (slots != null) {
      copyEntries(slots, newKeys, newSums, newSlots);
      slots.releaseArray();
      emitOverflows();
    }
    slots = newSlots;
    keyLayout = newKeys;
    sumLayout = newSums;
    return newSlots;
  }

  /** An entry whose count exceeds the maximum of {@code newSums} goes to the overflows instead. */
  private void copyEntries(SumSlots source, KeyLayout newKeys, SumLayout newSums, SumSlots target) {
    Entries entries = new Entries();
    long[] totals = new long[RowBatch.TARGET_ROW_COUNT];
    ArrayArena arena = ArrayArena.createReusing();
    for (int slot = 0; slot < source.getSlotCount(); ) {
      slot = source.readEntries(slot, totals.length, entries);
      if (newSums.getMaxRowCount() < sumLayout.getMaxRowCount()) {
        moveLargeCounts(entries, newSums.getMaxRowCount());
      }
      sumLayout.convertWords(entries.totals, entries.count, newSums, totals);
      keyBatch.packKeys(newKeys, unpackKeys(entries.keys, entries.count, arena), entries.count);
      target.addTotals(keyBatch.getWords()[0], totals, entries.count, overflows);
      arena.releaseArrays();
    }
  }

  private void moveLargeCounts(Entries entries, long maxRowCount) {
    int keptCount = 0;
    for (int index = 0; index < entries.count; index++) {
      if ((entries.totals[index] & sumLayout.getMaxRowCount()) > maxRowCount) {
        overflows.addEntry(entries.keys[index], entries.totals[index]);
      } else {
        entries.keys[keptCount] = entries.keys[index];
        entries.totals[keptCount++] = entries.totals[index];
      }
    }
    entries.count = keptCount;
  }

  private KeyComponent[] unpackKeys(long[] keys, int count, ArrayArena arena) {
    KeyComponent[] components = new KeyComponent[schema.getComponentCount()];
    for (int column = 0; column < keyColumnCount; column++) {
      schema.unpackColumn(keyLayout, new long[][] {keys}, count, column, components, arena);
    }
    return components;
  }

  /** Emits all totals. The table must not be used again. */
  public void emitTotals() {
    SumSlots source = slots;
    if (source == null) {
      return;
    }
    slots = null;
    // Keys with many rows come last, so that an exchange packs the others' totals in fewer bits.
    long meanRowCount = totalRowCount / Math.max(1, source.getUsedSlotCount());
    long maxSmallCount = Long.highestOneBit(meanRowCount + 1) * LARGE_COUNT_FACTOR - 1;
    Entries entries = new Entries();
    for (int slot = 0; slot < source.getSlotCount(); ) {
      slot = source.readEntries(slot, RowBatch.TARGET_ROW_COUNT, entries);
      moveLargeCounts(entries, maxSmallCount);
      emitEntries(entries.keys, entries.totals, entries.count);
    }
    source.releaseArray();
    emitOverflows();
  }

  private void emitOverflows() {
    for (int start = 0; start < overflows.count; start += RowBatch.TARGET_ROW_COUNT) {
      int end = Math.min(overflows.count, start + RowBatch.TARGET_ROW_COUNT);
      emitEntries(
          Arrays.copyOfRange(overflows.keys, start, end),
          Arrays.copyOfRange(overflows.totals, start, end),
          end - start);
    }
    overflows.count = 0;
  }

  private void emitEntries(long[] keys, long[] totals, int count) {
    if (count == 0) {
      return;
    }
    ArrayArena arena = ArrayArena.forConsumer(output);
    Column[] columns = new Column[1 + termCount];
    for (int index = 0; index < columns.length; index++) {
      long[] values = arena.allocateLongs(count);
      if (index == 0) {
        sumLayout.unpackRowCounts(totals, count, values);
      } else {
        sumLayout.unpackSums(index - 1, totals, count, values);
      }
      columns[index] = new LongColumn(count, values, null);
    }
    RowBatch keyColumns = schema.createKeyColumns(unpackKeys(keys, count, arena), count);
    output.addBatch(RowBatches.appendColumns(keyColumns, columns));
    arena.releaseArrays();
  }

  public long getRetainedBytes() {
    return schema.getRetainedBytes()
        + encoder.getRetainedBytes()
        + 2L * Long.BYTES * overflows.keys.length
        + (slots == null ? 0 : slots.getRetainedBytes());
  }
}
