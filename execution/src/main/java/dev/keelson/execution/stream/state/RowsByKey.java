package dev.keelson.execution.stream.state;

import java.util.List;

/**
 * The rows of several parts, ordered by key and then by part and row. A reference packs the index
 * of a part and that of a row in it.
 */
public final class RowsByKey {
  private final int[] starts;
  private final long[] references;

  public RowsByKey(List<KeyedRows> parts, int keyCount) {
    // While the rows are placed, starts[key + 1] is the next position of the key.
    starts = new int[keyCount + 2];
    for (KeyedRows part : parts) {
      countRows(part.keyIndexes(), part.getRowCount());
    }
    for (int index = 2; index < starts.length; index++) {
      starts[index] += starts[index - 1];
    }
    references = new long[starts[keyCount + 1]];
    for (int index = 0; index < parts.size(); index++) {
      placeRows(index, parts.get(index).keyIndexes(), parts.get(index).getRowCount());
    }
  }

  private void countRows(int[] keyIndexes, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      starts[keyIndexes[row] + 2]++;
    }
  }

  private void placeRows(int partIndex, int[] keyIndexes, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      references[starts[keyIndexes[row] + 1]++] = createReference(partIndex, row);
    }
  }

  public static long createReference(int partIndex, int rowIndex) {
    return (long) partIndex << Integer.SIZE | rowIndex;
  }

  public static int getPartIndex(long reference) {
    return (int) (reference >>> Integer.SIZE);
  }

  public static int getRowIndex(long reference) {
    return (int) reference;
  }

  /** Returns the position of the first row of a key. */
  public int getStart(int keyIndex) {
    return starts[keyIndex];
  }

  public int getEnd(int keyIndex) {
    return starts[keyIndex + 1];
  }

  public long getReference(int position) {
    return references[position];
  }
}
