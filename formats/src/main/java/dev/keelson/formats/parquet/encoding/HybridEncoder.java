package dev.keelson.formats.parquet.encoding;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.LittleEndian;
import java.util.Arrays;

/**
 * Collects the levels or dictionary indexes of a page and writes them for {@link HybridDecoder}.
 */
public final class HybridEncoder {
  private static final int GROUP_SIZE = 8;

  // The page is `runLength` times `runValue`, followed by `values`. The leading run makes the
  // levels of a page without NULL free.
  private int runValue;
  private int runLength;
  private long[] values = new long[0];
  private int valueCount;

  public void addRun(int value, int count) {
    if (valueCount == 0 && (runLength == 0 || value == runValue)) {
      runValue = value;
      runLength += count;
    } else {
      ensureCapacity(valueCount + count);
      Arrays.fill(values, valueCount, valueCount + count, value);
      valueCount += count;
    }
  }

  public void addValue(int value) {
    if (valueCount == 0) {
      addRun(value, 1);
    } else {
      ensureCapacity(valueCount + 1);
      values[valueCount++] = value;
    }
  }

  public void addValues(int[] source, int count) {
    ensureCapacity(valueCount + count);
    for (int index = 0; index < count; index++) {
      values[valueCount + index] = source[index];
    }
    valueCount += count;
  }

  /** Writes the collected values, none of which exceeds {@code maxValue}, and resets. */
  public void flushValues(int maxValue, ByteWriter output) {
    int bitWidth = BitPacking.getBitWidth(maxValue);
    if (runLength > 0) {
      output.writeVarint((long) runLength << 1);
      for (int shift = 0; shift < bitWidth; shift += Byte.SIZE) {
        output.writeByte(runValue >>> shift);
      }
    }
    if (valueCount > 0) {
      int groupCount = Math.ceilDiv(valueCount, GROUP_SIZE);
      ensureCapacity(groupCount * GROUP_SIZE);
      Arrays.fill(values, valueCount, groupCount * GROUP_SIZE, 0);
      output.writeVarint((long) groupCount << 1 | 1);
      BitPacking.packLongs(values, 0, groupCount * GROUP_SIZE, bitWidth, output);
    }
    runLength = 0;
    valueCount = 0;
  }

  /** Like {@link #flushValues}, preceded by the byte count, as in a version 1 data page. */
  public void flushLevels(int maxLevel, ByteWriter output) {
    int start = output.getSize();
    output.writeInt(0);
    flushValues(maxLevel, output);
    LittleEndian.setInt(output.getArray(), start, output.getSize() - start - Integer.BYTES);
  }

  /** Like {@link #flushValues}, preceded by the bit width. */
  public void flushIndexes(int entryCount, ByteWriter output) {
    int maxIndex = Math.max(1, entryCount - 1);
    output.writeByte(BitPacking.getBitWidth(maxIndex));
    flushValues(maxIndex, output);
  }

  private void ensureCapacity(int capacity) {
    if (values.length < capacity) {
      values = Arrays.copyOf(values, Math.max(capacity, 2 * values.length));
    }
  }
}
