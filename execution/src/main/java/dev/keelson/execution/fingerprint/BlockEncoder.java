package dev.keelson.execution.fingerprint;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.execution.hash.ArrayGrowth;
import java.util.List;
import java.util.stream.Stream;

/** Encodes one sorted run of fingerprints as the blocks of a {@link FingerprintFormat}. */
final class BlockEncoder {
  /** A block, and its partition for the exchange. */
  private static final List<DataType> OUTPUT_TYPES =
      Stream.concat(FingerprintFormat.BLOCK_TYPES.stream(), Stream.of(DataType.BIGINT)).toList();

  /** A block ends at the first call of {@link #addValues} after it has this size. */
  private static final int MAX_BLOCK_BYTES = 256 << 10;

  /** One write adds at most this many bits to the 7 that may be pending. */
  private static final int MAX_WRITTEN_BIT_COUNT = 56;

  private final int partitionBitCount;
  private final int lowBitCount;
  private final int taskIndex;
  private final BatchConsumer output;
  private final RowBatchBuilder blocks = RowBatchBuilder.forTypes(OUTPUT_TYPES, 16);

  // The current block. The bits of its last, incomplete byte are also in `pendingBits`.
  private byte[] data = {};
  private long partition = -1;
  private long startValue;
  private int valueCount;
  private long bitCount;
  private long pendingBits;
  private long previousHighBits;

  BlockEncoder(FingerprintFormat format, int runValueCount, int taskIndex, BatchConsumer output) {
    int gapBitCount = Long.SIZE - 1 - Long.numberOfLeadingZeros(format.getLimit() / runValueCount);
    this.partitionBitCount = format.getPartitionBitCount();
    this.lowBitCount = Math.clamp(gapBitCount, format.getUnsortedBitCount(), partitionBitCount);
    this.taskIndex = taskIndex;
    this.output = output;
  }

  /** Adds {@code values[0..count)}, which follow the earlier values in the format's order. */
  void addValues(long[] values, int count) {
    for (int start = 0, end; start < count; start = end) {
      long valuePartition = values[start] >>> partitionBitCount;
      if (valuePartition != partition || bitCount > (long) Byte.SIZE * MAX_BLOCK_BYTES) {
        finishBlock();
        partition = valuePartition;
        previousHighBits =
            Math.max(previousHighBits, valuePartition << (partitionBitCount - lowBitCount));
        startValue = previousHighBits << lowBitCount;
      }
      end = findPartitionEnd(values, start, count);
      long maxBitCount =
          bitCount
              + (values[end - 1] >>> lowBitCount)
              - previousHighBits
              + (long) (end - start) * (lowBitCount + 1);
      data = ArrayGrowth.ensureLength(data, maxBitCount / Byte.SIZE + 2 * Long.BYTES);
      encodeValues(values, start, end);
    }
  }

  private int findPartitionEnd(long[] values, int start, int count) {
    int low = start + 1;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (values[middle] >>> partitionBitCount == partition) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void encodeValues(long[] values, int start, int end) {
    byte[] bytes = data;
    int offset = (int) (bitCount >>> 3);
    int pendingCount = (int) bitCount & 7;
    long pending = pendingBits;
    long highBits = previousHighBits;
    long lowMask = (1L << lowBitCount) - 1;
    int maxGap = MAX_WRITTEN_BIT_COUNT - 1 - lowBitCount;
    int count = valueCount + end - start;
    for (int index = start; index < end; index++) {
      long value = values[index];
      // Two copies prove that a fingerprint is repeated, so a hot key needs no more.
      if (index >= start + 2 && value == values[index - 1] && value == values[index - 2]) {
        count--;
        continue;
      }
      long gap = (value >>> lowBitCount) - highBits;
      highBits += gap;
      for (; gap > maxGap; gap -= Byte.SIZE) {
        bytes[offset++] = (byte) pending;
        pending = 0;
      }
      pending |= ((value & lowMask) << 1 | 1) << (pendingCount + (int) gap);
      pendingCount += (int) gap + 1 + lowBitCount;
      LittleEndian.setLong(bytes, offset, pending);
      offset += pendingCount >>> 3;
      pending >>>= pendingCount & ~7;
      pendingCount &= 7;
    }
    bitCount = (long) Byte.SIZE * offset + pendingCount;
    pendingBits = pending;
    previousHighBits = highBits;
    valueCount = count;
  }

  private void finishBlock() {
    if (valueCount == 0) {
      return;
    }
    appendLong(FingerprintFormat.TASK_INDEX_COLUMN, taskIndex);
    appendLong(FingerprintFormat.START_COLUMN, startValue);
    appendLong(FingerprintFormat.VALUE_COUNT_COLUMN, valueCount);
    appendLong(FingerprintFormat.LOW_BIT_COUNT_COLUMN, lowBitCount);
    ((BytesColumnBuilder) blocks.getColumnBuilder(FingerprintFormat.DATA_COLUMN))
        .appendBytes(data, 0, (int) Math.ceilDiv(bitCount, Byte.SIZE));
    appendLong(OUTPUT_TYPES.size() - 1, partition);
    blocks.finishRow();
    valueCount = 0;
    bitCount = 0;
    pendingBits = 0;
    if (blocks.isFull() || blocks.getRetainedBytes() > RowBatch.TARGET_BYTE_COUNT) {
      output.addBatch(blocks.build());
    }
  }

  private void appendLong(int columnIndex, long value) {
    ((LongColumnBuilder) blocks.getColumnBuilder(columnIndex)).appendLong(value);
  }

  /** Emits the remaining blocks. */
  void finishRun() {
    finishBlock();
    if (!blocks.isEmpty()) {
      output.addBatch(blocks.build());
    }
  }
}
