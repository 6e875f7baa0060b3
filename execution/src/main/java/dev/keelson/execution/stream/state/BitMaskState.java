package dev.keelson.execution.stream.state;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.LittleEndian;
import java.util.Arrays;
import java.util.BitSet;

/** A growing set of bits per key, in a value of {@code maskBytes}, which is at most 8. */
public record BitMaskState(KeyedStateStore store, int maskBytes) {
  /**
   * Adds {@code masks[i]} to the bits of key {@code i}, in order, and replaces it by those of its
   * bits that were not yet set. A key may be repeated.
   */
  public void addBits(StateKeys keys, long[] masks) {
    int keyCount = keys.getKeyCount();
    BytesColumn oldValues = store.readValues(keys);
    int[] firstIndexes = findFirstOccurrences(keys);
    long[] totals = new long[keyCount];
    BitSet unchangedIndexes = new BitSet(keyCount);
    unchangedIndexes.set(0, keyCount);
    for (int index = 0; index < keyCount; index++) {
      totals[index] =
          LittleEndian.getPaddedLong(
              oldValues.getData(), oldValues.getStart(index), oldValues.getEnd(index));
      masks[index] &= ~totals[firstIndexes[index]];
      if (masks[index] != 0) {
        totals[firstIndexes[index]] |= masks[index];
        unchangedIndexes.clear(firstIndexes[index]);
      }
    }
    store.writeValues(keys, encodeMasks(totals), unchangedIndexes);
  }

  private BytesColumn encodeMasks(long[] masks) {
    byte[] data = new byte[masks.length * maskBytes + Long.BYTES];
    int[] offsets = new int[masks.length + 1];
    for (int index = 0; index < masks.length; index++) {
      LittleEndian.setLong(data, index * maskBytes, masks[index]);
      offsets[index + 1] = (index + 1) * maskBytes;
    }
    return new BytesColumn(masks.length, data, offsets, null);
  }

  /** Returns for each key the index of the first equal key. It reuses the hashes of the keys. */
  private static int[] findFirstOccurrences(StateKeys keys) {
    int[] firstIndexes = new int[keys.getKeyCount()];
    // Linear probing. A slot holds a key index plus 1.
    int[] slots = new int[8 * Integer.highestOneBit(firstIndexes.length)];
    int slotMask = slots.length - 1;
    for (int index = 0; index < firstIndexes.length; index++) {
      int slot = (int) keys.getHash(index) & slotMask;
      while (slots[slot] != 0 && !areKeysEqual(keys, slots[slot] - 1, index)) {
        slot = (slot + 1) & slotMask;
      }
      if (slots[slot] == 0) {
        slots[slot] = index + 1;
      }
      firstIndexes[index] = slots[slot] - 1;
    }
    return firstIndexes;
  }

  private static boolean areKeysEqual(StateKeys keys, int left, int right) {
    byte[] data = keys.getData();
    return keys.getHash(left) == keys.getHash(right)
        && Arrays.equals(
            data,
            keys.getStart(left),
            keys.getEnd(left),
            data,
            keys.getStart(right),
            keys.getEnd(right));
  }
}
