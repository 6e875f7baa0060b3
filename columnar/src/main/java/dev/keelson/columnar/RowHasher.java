package dev.keelson.columnar;

import java.util.Arrays;

/**
 * A 64-bit hash of key columns. NULL hashes like zero or the empty string.
 *
 * <p>Invariant: the function never changes, because it assigns rows to shuffle partitions and to
 * the key groups in savepoints. Partitions use the high bits, so hash tables use the low bits.
 */
public final class RowHasher {
  private static final long SEED = 0x9E3779B97F4A7C15L;
  private static final long FIRST_FOLD_SEED = 0xD6E8FEB86659FD93L;
  private static final long SECOND_FOLD_SEED = 0xE7037ED1A0B428DBL;

  private RowHasher() {}

  /** Returns the hash of the columns {@code keyColumnIndexes} of each row. */
  public static long[] hashRows(RowBatch batch, int[] keyColumnIndexes) {
    long[] hashes = new long[batch.getRowCount()];
    hashRows(batch, keyColumnIndexes, hashes);
    return hashes;
  }

  /** Stores the hash of the columns {@code keyColumnIndexes} of row r in {@code hashes[r]}. */
  public static void hashRows(RowBatch batch, int[] keyColumnIndexes, long[] hashes) {
    hashRows(batch, keyColumnIndexes, false, hashes);
  }

  /**
   * Like {@link #hashRows(RowBatch, int[], long[])}, and faster for long strings. The hashes must
   * not leave the operator, because they are not those of exchanges and stored state.
   */
  public static void hashRowsLocally(RowBatch batch, int[] keyColumnIndexes, long[] hashes) {
    hashRows(batch, keyColumnIndexes, true, hashes);
  }

  private static void hashRows(
      RowBatch batch, int[] keyColumnIndexes, boolean foldsBytes, long[] hashes) {
    if (keyColumnIndexes.length == 1
        && batch.getColumn(keyColumnIndexes[0]) instanceof LongColumn key) {
      hashLongs(key.getValues(), batch.getRowCount(), hashes);
      return;
    }
    Arrays.fill(hashes, 0, batch.getRowCount(), SEED);
    for (int columnIndex : keyColumnIndexes) {
      if (batch.getColumn(columnIndex) instanceof BytesColumn strings) {
        combineBytes(strings, foldsBytes, hashes);
      } else {
        combineColumn(batch.getColumn(columnIndex), hashes);
      }
    }
  }

  /** Returns the hash of a row whose only key is the 64-bit {@code value}. */
  public static long hashLong(long value) {
    return combine(SEED, value);
  }

  /** Returns the value that stands for {@code data[start..end)} in {@link #combine}. */
  public static long hashBytes(byte[] data, int start, int end) {
    long hash = SEED * (end - start + 1);
    if (end - start <= ShortBytes.MAX_LENGTH) {
      // The result is that of the loop below, without its unpredictable branches on the length.
      long first = combine(hash, ShortBytes.getFirstWord(data, start, end));
      long second = combine(first, ShortBytes.getSecondWord(data, start, end));
      return first ^ ((first ^ second) & ((start + Long.BYTES - end) >> 31));
    }
    int position = start;
    for (; end - position > Long.BYTES; position += Long.BYTES) {
      hash = combine(hash, LittleEndian.getLong(data, position));
    }
    return combine(hash, LittleEndian.getPaddedLong(data, position, end));
  }

  /**
   * Returns a hash of {@code source[start..end)} that mixes 16 bytes per multiplication. It is
   * unrelated to {@link #hashBytes} and may change, so it must not leave an operator.
   */
  public static long foldBytes(byte[] source, int start, int end) {
    long hash = FIRST_FOLD_SEED * (end - start + 1);
    if (end - start <= ShortBytes.MAX_LENGTH) {
      return mixWords(
              ShortBytes.getFirstWord(source, start, end),
              ShortBytes.getSecondWord(source, start, end),
              hash)
          * FIRST_FOLD_SEED;
    }
    int position = start;
    for (; end - position > 2 * Long.BYTES; position += 2 * Long.BYTES) {
      long first = LittleEndian.getLong(source, position);
      hash = mixWords(first, LittleEndian.getLong(source, position + Long.BYTES), hash);
    }
    long first = LittleEndian.getLong(source, Math.min(position, end - Long.BYTES));
    return mixWords(first, LittleEndian.getLong(source, end - Long.BYTES), hash) * FIRST_FOLD_SEED;
  }

  private static long mixWords(long first, long second, long hash) {
    long left = first ^ SECOND_FOLD_SEED;
    long right = second ^ hash;
    return (left * right) ^ Math.multiplyHigh(left, right) ^ right;
  }

  /** Adds one key value to {@code hash}, using the SplitMix64 finalizer. */
  public static long combine(long hash, long value) {
    long mixed = hash + value;
    mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }

  /** Returns a partition in {@code [0, partitionCount)}; it increases with the unsigned hash. */
  public static int getPartition(long hash, int partitionCount) {
    return (int) (((hash >>> Integer.SIZE) * partitionCount) >>> Integer.SIZE);
  }

  /** Adds the value of row r of {@code column} to {@code hashes[r]}. */
  public static void combineColumn(Column column, long[] hashes) {
    int rowCount = column.getRowCount();
    switch (column) {
      case LongColumn longs -> combineLongs(longs.getValues(), rowCount, hashes);
      case Int128Column decimals -> {
        combineLongs(decimals.getHighWords(), rowCount, hashes);
        combineLongs(decimals.getLowWords(), rowCount, hashes);
      }
      case BytesColumn strings -> combineBytes(strings, false, hashes);
    }
  }

  private static void hashLongs(long[] values, int rowCount, long[] hashes) {
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = combine(SEED, values[row]);
    }
  }

  private static void combineLongs(long[] values, int rowCount, long[] hashes) {
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = combine(hashes[row], values[row]);
    }
  }

  private static long hashValue(byte[] data, int start, int end, boolean foldsBytes) {
    return foldsBytes ? foldBytes(data, start, end) : hashBytes(data, start, end);
  }

  private static void combineBytes(BytesColumn column, boolean foldsBytes, long[] hashes) {
    int rowCount = column.getRowCount();
    byte[] data = column.getData();
    int[] entryIndexes = column.getEntryIndexes();
    if (entryIndexes == null || column.getEntryCount() > rowCount) {
      column.prefetchValues();
      for (int row = 0; row < rowCount; row++) {
        hashes[row] =
            combine(
                hashes[row], hashValue(data, column.getStart(row), column.getEnd(row), foldsBytes));
      }
      return;
    }
    int[] offsets = column.getOffsets();
    long[] entryHashes = new long[column.getEntryCount()];
    for (int entry = 0; entry < entryHashes.length; entry++) {
      entryHashes[entry] = hashValue(data, offsets[entry], offsets[entry + 1], foldsBytes);
    }
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = combine(hashes[row], entryHashes[entryIndexes[row]]);
    }
  }
}
