package dev.keelson.execution.stream.state;

import dev.keelson.columnar.RowHasher;
import java.util.Arrays;

/**
 * Entries without values whose keys are equally many {@link RowCodec} words and have the hash of
 * those words, stored column by column. This is the state of {@code DISTINCT} over numbers and
 * times.
 */
final class WordKeys {
  /** The length of a longer key might not fit in one byte. */
  static final int MAX_WORD_COUNT = 254 / RowCodec.MAX_WORD_BYTES;

  long[][] columns = new long[0][];
  long[] hashes = new long[0];
  int keyCount;

  private byte[] entryData = new byte[0];

  /** Removes all keys, and sets the count of words of the next ones. */
  void resetKeys(int wordCount) {
    keyCount = 0;
    if (columns.length != wordCount) {
      columns = new long[wordCount][0];
      hashes = new long[0];
      entryData = new byte[Entry.SHORT_HEADER_BYTES + wordCount * RowCodec.MAX_WORD_BYTES];
    }
  }

  /** Appends {@code addedCount} keys with undefined contents, and returns the first one's index. */
  int addKeys(int addedCount) {
    int firstIndex = keyCount;
    keyCount += addedCount;
    if (keyCount > hashes.length) {
      hashes = Arrays.copyOf(hashes, keyCount + keyCount / 2);
      Arrays.setAll(columns, column -> Arrays.copyOf(columns[column], hashes.length));
    }
    return firstIndex;
  }

  void appendKeys(WordKeys source, int startIndex, int endIndex) {
    int firstIndex = addKeys(endIndex - startIndex);
    System.arraycopy(source.hashes, startIndex, hashes, firstIndex, endIndex - startIndex);
    for (int column = 0; column < columns.length; column++) {
      System.arraycopy(
          source.columns[column], startIndex, columns[column], firstIndex, endIndex - startIndex);
    }
  }

  /** Computes hashes column by column, so that the multiplications of different keys overlap. */
  void computeHashes(int startIndex, int endIndex) {
    long[] results = hashes;
    long[] firstValues = columns[0];
    for (int index = startIndex; index < endIndex; index++) {
      results[index] = RowHasher.hashLong(firstValues[index]);
    }
    for (int column = 1; column < columns.length; column++) {
      long[] values = columns[column];
      for (int index = startIndex; index < endIndex; index++) {
        results[index] = RowHasher.combine(results[index], values[index]);
      }
    }
  }

  boolean areKeysEqual(int firstIndex, int secondIndex) {
    for (long[] values : columns) {
      if (values[firstIndex] != values[secondIndex]) {
        return false;
      }
    }
    return true;
  }

  /** Moves {@code target} to the entry of a key with a hash. It is valid until the next call. */
  void encodeEntry(int keyIndex, Entry target) {
    int end = Entry.SHORT_HEADER_BYTES;
    for (long[] values : columns) {
      end = RowCodec.writeWord(values[keyIndex], entryData, end);
    }
    Entry.writeHeader(entryData, 0, hashes[keyIndex], end - Entry.SHORT_HEADER_BYTES, 0);
    target.moveTo(entryData, 0);
  }
}
