package dev.keelson.columnar;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Byte strings. Entry {@code e} is {@code data[offsets[e]..offsets[e + 1])}. Without {@code
 * entryIndexes}, row {@code r} is entry {@code r}; with them it is entry {@code entryIndexes[r]}.
 *
 * <p>The indirection serves both as dictionary encoding and as a gather that copies no bytes.
 * Entries may be repeated or unreferenced. Columns with the same {@code offsets} array have the
 * same entries, so a result per entry can be cached by that array's identity.
 */
public final class BytesColumn extends Column {
  /** A bound this small never divides a batch, so a gather need not compute a tighter one. */
  private static final int MAX_INHERITED_LENGTH = 128;

  private static final int MIN_UNCACHED_BYTES = 1 << 20;

  private final byte[] data;
  private final int[] offsets;
  private final int entryCount;
  private final int @Nullable [] entryIndexes;

  /** Computed on first use. Threads that race store the same value. */
  private int maxLength = -1;

  /** Keeps the compiler from removing the loads of {@link #prefetchValues}; 0 before them. */
  private int prefetchChecksum;

  /** Creates a column with one entry per row. */
  public BytesColumn(int rowCount, byte[] data, int[] offsets, boolean @Nullable [] nulls) {
    this(rowCount, data, offsets, rowCount, null, nulls);
  }

  public BytesColumn(
      int rowCount,
      byte[] data,
      int[] offsets,
      int entryCount,
      int @Nullable [] entryIndexes,
      boolean @Nullable [] nulls) {
    super(rowCount, nulls);
    this.data = data;
    this.offsets = offsets;
    this.entryCount = entryCount;
    this.entryIndexes = entryIndexes;
  }

  public byte[] getData() {
    return data;
  }

  public int[] getOffsets() {
    return offsets;
  }

  public int getEntryCount() {
    return entryCount;
  }

  public int @Nullable [] getEntryIndexes() {
    return entryIndexes;
  }

  public int getEntryIndex(int rowIndex) {
    return entryIndexes == null ? rowIndex : entryIndexes[rowIndex];
  }

  public int getStart(int rowIndex) {
    return offsets[getEntryIndex(rowIndex)];
  }

  public int getEnd(int rowIndex) {
    return offsets[getEntryIndex(rowIndex) + 1];
  }

  public int getLength(int rowIndex) {
    return getEnd(rowIndex) - getStart(rowIndex);
  }

  /** Returns an upper bound on the length of a row's value. */
  public int getMaxLength() {
    int length = maxLength;
    if (length < 0) {
      length = 0;
      if (entryIndexes == null || entryCount - 1 <= getRowCount()) {
        for (int entry = 0; entry < entryCount; entry++) {
          length = Math.max(length, offsets[entry + 1] - offsets[entry]);
        }
      } else {
        for (int row = 0; row < getRowCount(); row++) {
          length = Math.max(length, offsets[entryIndexes[row] + 1] - offsets[entryIndexes[row]]);
        }
      }
      maxLength = length;
    }
    return length;
  }

  /** Returns the total length of the rows' values. */
  public long computeValueBytes() {
    if (entryIndexes == null) {
      return (long) offsets[getRowCount()] - offsets[0];
    }
    long byteCount = 0;
    for (int row = 0; row < getRowCount(); row++) {
      byteCount += offsets[entryIndexes[row] + 1] - offsets[entryIndexes[row]];
    }
    return byteCount;
  }

  /**
   * Loads values that are scattered over many entries into the CPU cache. These short loops overlap
   * their cache misses, whereas a loop that compares or copies the values waits for each.
   */
  public void prefetchValues() {
    int[] entries = entryIndexes;
    int rowCount = getRowCount();
    if (entries == null
        || prefetchChecksum != 0
        || rowCount > 2 * RowBatch.TARGET_ROW_COUNT
        || offsets[entryCount] - offsets[0] < MIN_UNCACHED_BYTES) {
      return;
    }
    int checksum = 0;
    for (int row = 0; row < rowCount; row++) {
      checksum += offsets[entries[row]];
    }
    for (int row = 0; row < rowCount; row++) {
      checksum += data[Math.min(offsets[entries[row]], data.length - 1)];
    }
    for (int row = 0; row < rowCount; row++) {
      checksum += data[Math.max(offsets[entries[row] + 1] - 1, 0)];
    }
    prefetchChecksum = checksum | 1;
  }

  public byte[] getBytes(int rowIndex) {
    return Arrays.copyOfRange(data, getStart(rowIndex), getEnd(rowIndex));
  }

  public String getString(int rowIndex) {
    return new String(data, getStart(rowIndex), getLength(rowIndex), UTF_8);
  }

  @Override
  public ColumnLayout getLayout() {
    return ColumnLayout.BYTES;
  }

  @Override
  public BytesColumn gather(int[] rowIndexes, int offset, int count) {
    int[] result = new int[count];
    for (int index = 0; index < count; index++) {
      result[index] = getEntryIndex(rowIndexes[offset + index]);
    }
    BytesColumn column =
        new BytesColumn(
            count, data, offsets, entryCount, result, gatherNulls(rowIndexes, offset, count));
    if (maxLength <= MAX_INHERITED_LENGTH) {
      column.maxLength = maxLength;
    }
    return column;
  }

  @Override
  public BytesColumn slice(int offset, int count) {
    if (entryIndexes == null) {
      int[] slicedOffsets = Arrays.copyOfRange(offsets, offset, offset + count + 1);
      return new BytesColumn(count, data, slicedOffsets, sliceNulls(offset, count));
    }
    int[] slicedIndexes = Arrays.copyOfRange(entryIndexes, offset, offset + count);
    return new BytesColumn(
        count, data, offsets, entryCount, slicedIndexes, sliceNulls(offset, count));
  }

  @Override
  public long getRetainedBytes() {
    long indexCount = offsets.length + (entryIndexes == null ? 0L : entryIndexes.length);
    return data.length + Integer.BYTES * indexCount + getNullBytes();
  }
}
