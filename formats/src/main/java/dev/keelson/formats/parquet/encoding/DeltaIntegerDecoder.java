package dev.keelson.formats.parquet.encoding;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;

/** Decodes DELTA_BINARY_PACKED. */
final class DeltaIntegerDecoder implements ValueDecoder {
  private static final int MAX_BLOCK_SIZE = 1 << 24;

  private final PageInput input;
  private final boolean isInt32;
  private final int miniblockCount;
  private final int miniblockSize;
  private long remainingCount;
  private boolean isFirstValuePending = true;
  private long lastValue;
  private long minDelta;
  private int bitWidthsOffset;
  private int nextMiniblockIndex;
  private int miniblockRemainingCount;
  private int bitWidth;
  private long bitOffset;

  DeltaIntegerDecoder(PageInput input, boolean isInt32) {
    this.input = input;
    this.isInt32 = isInt32;
    long blockSize = input.readVarint();
    long declaredMiniblockCount = input.readVarint();
    if (blockSize < 1
        || blockSize > MAX_BLOCK_SIZE
        || declaredMiniblockCount < 1
        || declaredMiniblockCount > blockSize
        || blockSize % (declaredMiniblockCount * Byte.SIZE) != 0) {
      throw PageInput.createFormatError(
          "a delta block has %d values in %d miniblocks"
              .formatted(blockSize, declaredMiniblockCount));
    }
    miniblockCount = (int) declaredMiniblockCount;
    miniblockSize = (int) blockSize / miniblockCount;
    nextMiniblockIndex = miniblockCount;
    remainingCount = input.readVarint();
    lastValue = input.readZigZagVarint();
  }

  /** Consumes all of the encoded values from {@code input} and returns a decoder for them. */
  static DeltaIntegerDecoder consumeLengths(PageInput input) {
    PageInput copy =
        new PageInput(input.getArray(), input.consumeBytes(0), input.getRemainingBytes());
    DeltaIntegerDecoder skipper = new DeltaIntegerDecoder(input, true);
    for (skipper.remainingCount--; skipper.remainingCount > 0; ) {
      skipper.startMiniblock();
      skipper.remainingCount -= skipper.miniblockRemainingCount;
    }
    return new DeltaIntegerDecoder(copy, true);
  }

  @Override
  public Column decodeValues(Selection selection, ArrayArena arena) {
    return selection.gatherRows(decodeAllValues(selection.totalCount(), arena), arena);
  }

  @Override
  public LongColumn decodeValues(int count) {
    return decodeAllValues(count, ArrayArena.NO_REUSE);
  }

  private LongColumn decodeAllValues(int count, ArrayArena arena) {
    if (count > remainingCount) {
      throw PageInput.createFormatError(
          "%d delta-encoded values remain; expected %d".formatted(remainingCount, count));
    }
    long[] values = arena.allocateLongs(count);
    int offset = 0;
    if (isFirstValuePending && count > 0) {
      values[offset++] = lastValue;
      isFirstValuePending = false;
      remainingCount--;
    }
    while (offset < count) {
      if (miniblockRemainingCount == 0) {
        startMiniblock();
      }
      int length = Math.min(count - offset, miniblockRemainingCount);
      lastValue =
          BitPacking.unpackDeltas(
              input.getArray(), bitOffset, bitWidth, minDelta, lastValue, values, offset, length);
      bitOffset += (long) length * bitWidth;
      miniblockRemainingCount -= length;
      remainingCount -= length;
      offset += length;
    }
    if (isInt32) {
      for (int index = 0; index < count; index++) {
        values[index] = (int) values[index];
      }
    }
    return new LongColumn(count, values, null);
  }

  private void startMiniblock() {
    if (nextMiniblockIndex == miniblockCount) {
      minDelta = input.readZigZagVarint();
      bitWidthsOffset = input.consumeBytes(miniblockCount);
      nextMiniblockIndex = 0;
    }
    bitWidth = input.getArray()[bitWidthsOffset + nextMiniblockIndex++] & 0xFF;
    if (bitWidth > Long.SIZE) {
      throw PageInput.createFormatError("bit width is %d; expected at most 64".formatted(bitWidth));
    }
    // Adjacent miniblocks of one width are unpacked as one.
    int valueCount = miniblockSize;
    while (nextMiniblockIndex < miniblockCount
        && valueCount < remainingCount
        && input.getArray()[bitWidthsOffset + nextMiniblockIndex] == bitWidth) {
      nextMiniblockIndex++;
      valueCount += miniblockSize;
    }
    // Some writers omit the padding of the last miniblock.
    long minByteCount = Math.ceilDiv(Math.min(valueCount, remainingCount) * bitWidth, Byte.SIZE);
    long paddedByteCount = (long) valueCount / Byte.SIZE * bitWidth;
    long byteCount = Math.max(minByteCount, Math.min(paddedByteCount, input.getRemainingBytes()));
    bitOffset = (long) Byte.SIZE * input.consumeBytes(byteCount);
    miniblockRemainingCount = valueCount;
  }
}
