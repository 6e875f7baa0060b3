package dev.keelson.execution.stream.state;

import java.util.Arrays;
import java.util.List;

/**
 * Merges sources of keys without serializing them. Hashes are uniform, so it sorts each slice by
 * distribution, whose cost per key does not depend on the count of sources.
 */
final class WordKeyMerger implements WordKeySource {
  /** With more keys than this in one bin, an insertion sort could take quadratic time. */
  private static final int MAX_BIN_KEY_COUNT = 64;

  private final List<WordKeySource> inputs;
  private final WordKeys slice = new WordKeys();

  /** The prefix relative to the smallest of the slice, then the index, of each key. */
  private long[] references = new long[0];

  private int[] binPositions = new int[0];
  private long startPrefix;

  WordKeyMerger(List<WordKeySource> inputs, KeyGroupRange keyGroups) {
    this.inputs = inputs;
    this.startPrefix = Entry.getPrefix(keyGroups.getFirstHash());
  }

  @Override
  public void readKeys(long endPrefix, WordKeys target) {
    slice.resetKeys(target.columns.length);
    for (WordKeySource input : inputs) {
      input.readKeys(endPrefix, slice);
    }
    if (slice.keyCount > 0) {
      sortSlice(endPrefix - startPrefix);
      int keyCount = removeDuplicates();
      int firstIndex = target.addKeys(keyCount);
      gatherValues(slice.hashes, target.hashes, firstIndex, keyCount);
      for (int column = 0; column < slice.columns.length; column++) {
        gatherValues(slice.columns[column], target.columns[column], firstIndex, keyCount);
      }
    }
    startPrefix = endPrefix;
  }

  private void sortSlice(long prefixCount) {
    int keyCount = slice.keyCount;
    int binCount = 4 * keyCount;
    if (references.length < keyCount) {
      references = new long[2 * keyCount];
      binPositions = new int[2 * binCount];
    }
    if (distributeKeys(binCount, ((long) binCount << Integer.SIZE) / prefixCount)
        > MAX_BIN_KEY_COUNT) {
      Arrays.sort(references, 0, keyCount);
      return;
    }
    long[] sorted = references;
    for (int index = 1; index < keyCount; index++) {
      long reference = sorted[index];
      int position = index;
      for (; position > 0 && sorted[position - 1] > reference; position--) {
        sorted[position] = sorted[position - 1];
      }
      sorted[position] = reference;
    }
  }

  /** Orders {@link #references} by bin, and returns the largest count of keys in one bin. */
  private int distributeKeys(int binCount, long multiplier) {
    long[] hashes = slice.hashes;
    int[] positions = binPositions;
    Arrays.fill(positions, 0, binCount, 0);
    for (int index = 0; index < slice.keyCount; index++) {
      long offset = Entry.getPrefix(hashes[index]) - startPrefix;
      positions[(int) ((offset * multiplier) >>> Integer.SIZE)]++;
    }
    int maxBinKeyCount = 0;
    for (int bin = 0, position = 0; bin < binCount; bin++) {
      int binKeyCount = positions[bin];
      maxBinKeyCount = Math.max(maxBinKeyCount, binKeyCount);
      positions[bin] = position;
      position += binKeyCount;
    }
    for (int index = 0; index < slice.keyCount; index++) {
      long offset = Entry.getPrefix(hashes[index]) - startPrefix;
      // The inverted sign bit makes the signed order that of the offsets.
      references[positions[(int) ((offset * multiplier) >>> Integer.SIZE)]++] =
          ((offset << Integer.SIZE) | index) ^ Long.MIN_VALUE;
    }
    return maxBinKeyCount;
  }

  /** Keeps one reference to each key, and returns their count. */
  private int removeDuplicates() {
    long[] sorted = references;
    int keptCount = 1;
    for (int index = 1; index < slice.keyCount; index++) {
      long reference = sorted[index];
      if (Entry.getPrefix(reference ^ sorted[keptCount - 1]) != 0
          || !isDuplicate(reference, keptCount)) {
        sorted[keptCount++] = reference;
      }
    }
    return keptCount;
  }

  private boolean isDuplicate(long reference, int keptCount) {
    for (int index = keptCount - 1;
        index >= 0 && Entry.getPrefix(reference ^ references[index]) == 0;
        index--) {
      if (slice.areKeysEqual((int) reference, (int) references[index])) {
        return true;
      }
    }
    return false;
  }

  private void gatherValues(long[] source, long[] target, int firstIndex, int keyCount) {
    long[] sorted = references;
    for (int index = 0; index < keyCount; index++) {
      target[firstIndex + index] = source[(int) sorted[index]];
    }
  }
}
