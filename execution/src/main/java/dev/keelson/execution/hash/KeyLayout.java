package dev.keelson.execution.hash;

import dev.keelson.columnar.ArrayArena;
import java.util.Arrays;

/**
 * Packs the components of a key into as few 64-bit words as their value ranges allow. Immutable.
 * The ignored value of a NULL row packs to zero.
 */
final class KeyLayout {
  private final ValueRange[] ranges;
  private final int[] wordIndexes;
  private final int[] shifts;
  private final int[] usedBitCounts;
  private final int wordCount;
  private final int bitCount;

  KeyLayout(ValueRange[] ranges) {
    this.ranges = ranges;
    this.wordIndexes = new int[ranges.length];
    this.shifts = new int[ranges.length];
    this.usedBitCounts = new int[ranges.length + 1];
    int lastWordIndex = 0;
    for (int index = 0; index < ranges.length; index++) {
      int wordIndex = 0;
      while (usedBitCounts[wordIndex] + ranges[index].bitCount() > Long.SIZE) {
        wordIndex++;
      }
      wordIndexes[index] = wordIndex;
      shifts[index] = usedBitCounts[wordIndex];
      usedBitCounts[wordIndex] += ranges[index].bitCount();
      lastWordIndex = Math.max(lastWordIndex, wordIndex);
    }
    this.wordCount = lastWordIndex + 1;
    this.bitCount = Long.SIZE * lastWordIndex + usedBitCounts[lastWordIndex];
  }

  int getWordCount() {
    return wordCount;
  }

  /** Returns the width of a packed key. It exceeds 64 exactly when the key has several words. */
  int getBitCount() {
    return bitCount;
  }

  /** Returns how many low bytes of word {@code wordIndex} can differ from zero. */
  int getUsedByteCount(int wordIndex) {
    return Math.ceilDiv(usedBitCounts[wordIndex], Byte.SIZE);
  }

  boolean hasUnsetRange() {
    for (ValueRange range : ranges) {
      if (range.isUnset()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code componentIndex} is zero in every key that this layout can pack. */
  boolean isAlwaysZero(int componentIndex) {
    return ranges[componentIndex].bitCount() == 0 && ranges[componentIndex].base() == 0;
  }

  /** Returns a layout that can also pack {@code components}, or this one if it already can. */
  KeyLayout widenLayout(KeyComponent[] components, int rowCount) {
    ValueRange[] widened = ranges.clone();
    for (int index = 0; index < ranges.length; index++) {
      KeyComponent.Bounds bounds = components[index].computeBounds(rowCount);
      widened[index] = ranges[index].widenRange(bounds.min(), bounds.max());
    }
    return Arrays.equals(widened, ranges) ? this : new KeyLayout(widened);
  }

  /**
   * Packs row {@code r} into {@code words[0..wordCount)[r]}.
   *
   * @return false if a value is outside its range; that row then packs to an arbitrary valid key
   */
  boolean packKeys(KeyComponent[] components, int rowCount, long[][] words) {
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      Arrays.fill(words[wordIndex], 0, rowCount, 0);
    }
    long excessBits = 0;
    for (int index = 0; index < ranges.length; index++) {
      long[] values = components[index].values();
      boolean[] nulls = components[index].nulls();
      if (values == null) {
        continue;
      }
      long base = ranges[index].base();
      long mask = ranges[index].getMask();
      long[] target = words[wordIndexes[index]];
      long usedBits =
          nulls == null
              ? packValues(values, rowCount, base, mask, shifts[index], target)
              : packNullableValues(
                  values,
                  findNullFlags(components, index),
                  rowCount,
                  base,
                  mask,
                  shifts[index],
                  target);
      excessBits |= usedBits & ~mask;
    }
    return excessBits == 0;
  }

  /** Returns the column's flag component, since a loop over booleans would not be vectorized. */
  private static long[] findNullFlags(KeyComponent[] components, int valueIndex) {
    return components[components[valueIndex - 1].nulls() == null ? valueIndex - 1 : valueIndex - 2]
        .getValues();
  }

  private static long packValues(
      long[] values, int rowCount, long base, long mask, int shift, long[] target) {
    long usedBits = 0;
    for (int row = 0; row < rowCount; row++) {
      long code = values[row] - base;
      usedBits |= code;
      target[row] |= (code & mask) << shift;
    }
    return usedBits;
  }

  private static long packNullableValues(
      long[] values,
      long[] nullFlags,
      int rowCount,
      long base,
      long mask,
      int shift,
      long[] target) {
    long usedBits = 0;
    for (int row = 0; row < rowCount; row++) {
      long code = (values[row] - base) & (nullFlags[row] - 1);
      usedBits |= code;
      target[row] |= (code & mask) << shift;
    }
    return usedBits;
  }

  /** Sets {@code groupIndexes} to -1 for the rows that have a value outside its range. */
  void rejectUnpackableRows(KeyComponent[] components, int rowCount, int[] groupIndexes) {
    for (int index = 0; index < ranges.length; index++) {
      long[] values = components[index].values();
      boolean[] nulls = components[index].nulls();
      if (values == null) {
        continue;
      }
      long base = ranges[index].base();
      long excessMask = ~ranges[index].getMask();
      for (int row = 0; row < rowCount; row++) {
        long excessBits = nulls != null && nulls[row] ? 0 : (values[row] - base) & excessMask;
        groupIndexes[row] |= (int) ((excessBits | -excessBits) >> 63);
      }
    }
  }

  /** Returns one component of the keys whose words are {@code words[..][0..count)}. */
  long[] unpackComponent(int componentIndex, long[][] words, int count, ArrayArena arena) {
    long[] source = words[wordIndexes[componentIndex]];
    long base = ranges[componentIndex].base();
    long mask = ranges[componentIndex].getMask();
    int shift = shifts[componentIndex];
    long[] values = arena.allocateLongs(count);
    unpackValues(source, count, base, mask, shift, values);
    return values;
  }

  private static void unpackValues(
      long[] source, int count, long base, long mask, int shift, long[] values) {
    for (int row = 0; row < count; row++) {
      values[row] = base + ((source[row] >>> shift) & mask);
    }
  }
}
