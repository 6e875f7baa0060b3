package dev.keelson.formats;

import static java.util.Objects.requireNonNull;

import dev.keelson.formats.io.BufferPool;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Records that are ascending, disjoint ranges of one array, with the error of each. Reusable. */
public final class RecordGroup {
  /** A group of typical records stays in the first-level cache. */
  public static final int MAX_RECORD_COUNT = 96;

  /** Bounds the memory that a decoder needs for the nested values of a group. */
  private static final int MAX_BYTE_COUNT = 256 << 10;

  private final int[] starts = new int[MAX_RECORD_COUNT];
  private final int[] ends = new int[MAX_RECORD_COUNT];
  private final @Nullable String[] errors = new String[MAX_RECORD_COUNT];
  private final int[] errorOffsets = new int[MAX_RECORD_COUNT];
  private final BitSet tombstoneKeys = new BitSet();
  private byte[] bytes = BufferPool.EMPTY_BUFFER;
  private int recordCount;
  private boolean hasErrors;
  private boolean hasAdjacentRecords;

  /** Removes all records. The next ones are in {@code newBytes}. */
  public void resetRecords(byte[] newBytes) {
    if (hasErrors) {
      Arrays.fill(errors, null);
    }
    bytes = newBytes;
    recordCount = 0;
    hasErrors = false;
    hasAdjacentRecords = false;
    tombstoneKeys.clear();
  }

  /** Tells that the last record is no value, but the key of a record without one. */
  public void markTombstoneKey() {
    tombstoneKeys.set(recordCount - 1);
  }

  public boolean isTombstoneKey(int recordIndex) {
    return tombstoneKeys.get(recordIndex);
  }

  public void addRecord(int start, int end) {
    hasAdjacentRecords |= recordCount > 0 && ends[recordCount - 1] == start;
    starts[recordCount] = start;
    ends[recordCount++] = end;
  }

  public boolean isFull() {
    return recordCount == MAX_RECORD_COUNT || getByteCount() >= MAX_BYTE_COUNT;
  }

  public int getRecordCount() {
    return recordCount;
  }

  /** Returns the distance from the start of the first record to the end of the last. */
  public int getByteCount() {
    return recordCount == 0 ? 0 : ends[recordCount - 1] - starts[0];
  }

  /** Returns the array. A decoder may change it, but restores it before it returns. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getStart(int recordIndex) {
    return starts[recordIndex];
  }

  public int getEnd(int recordIndex) {
    return ends[recordIndex];
  }

  /**
   * Moves the records to a new array, unless a byte that is in no record follows each, and {@link
   * BufferPool#PADDING_BYTES} follow the last.
   */
  public void ensurePadding() {
    if (recordCount == 0
        || (!hasAdjacentRecords
            && bytes.length - ends[recordCount - 1] >= BufferPool.PADDING_BYTES)) {
      return;
    }
    byte[] copy = new byte[getByteCount() + recordCount + BufferPool.PADDING_BYTES];
    for (int index = 0, offset = 0; index < recordCount; offset = ends[index++] + 1) {
      int length = ends[index] - starts[index];
      System.arraycopy(bytes, starts[index], copy, offset, length);
      starts[index] = offset;
      ends[index] = offset + length;
    }
    bytes = copy;
    hasAdjacentRecords = false;
  }

  /** Returns the index of the record that contains the byte at {@code offset}. */
  public int findRecord(int offset) {
    int index = 0;
    while (ends[index] <= offset) {
      index++;
    }
    return index;
  }

  /** Marks a record as malformed. Of several errors, the one at the lowest offset is kept. */
  public void addError(int recordIndex, int offset, String reason) {
    if (errors[recordIndex] == null || offset < errorOffsets[recordIndex]) {
      errors[recordIndex] = reason;
      errorOffsets[recordIndex] = offset;
      hasErrors = true;
    }
  }

  /** Marks the records as malformed that are so in {@code other}, which has as many. */
  public void copyErrors(RecordGroup other) {
    for (int index = other.findMalformedRecord(0);
        index < recordCount;
        index = other.findMalformedRecord(index + 1)) {
      addError(index, 0, other.getError(index));
    }
  }

  /** Returns the index of the first malformed record from {@code startIndex} on, or the count. */
  public int findMalformedRecord(int startIndex) {
    int index = hasErrors ? startIndex : recordCount;
    while (index < recordCount && errors[index] == null) {
      index++;
    }
    return index;
  }

  /** Returns why the record at {@code recordIndex} is malformed. */
  public String getError(int recordIndex) {
    return requireNonNull(errors[recordIndex]);
  }
}
