package dev.keelson.columnar;

/** The NULL rows of one column of a block, one bit each. It is reused for every column. */
final class NullBitmap {
  // The bits after the last row are set, so the clear bits are exactly the rows with a value.
  private long[] words = {};
  private int wordCount;
  private int rowCount;
  private int valueCount;

  /** Returns the number of rows that are not NULL. */
  int getValueCount() {
    return valueCount;
  }

  /** Takes the bits from {@code nulls[offset..offset + count)}. */
  void loadFlags(boolean[] nulls, int offset, int count) {
    resizeBitmap(count);
    for (int index = 0; index < wordCount; index++) {
      words[index] = BitPacking.packFlags(nulls, offset + index * Long.SIZE, getBitCount(index));
    }
    countValues();
  }

  void storeFlags(boolean[] nulls, int offset) {
    for (int index = 0; index < wordCount; index++) {
      BitPacking.unpackFlags(words[index], nulls, offset + index * Long.SIZE, getBitCount(index));
    }
  }

  void writeBits(ByteWriter output) {
    int end = output.getSize() + Math.ceilDiv(rowCount, Byte.SIZE);
    for (int index = 0; index < wordCount; index++) {
      output.writeLong(words[index]);
    }
    output.setSize(end);
  }

  void readBits(ByteReader input, int count) {
    int start = input.skipBytes(Math.ceilDiv(count, Byte.SIZE));
    resizeBitmap(count);
    for (int index = 0; index < wordCount; index++) {
      words[index] =
          LittleEndian.getPaddedLong(
              input.getArray(), start + index * Long.BYTES, input.getPosition());
    }
    countValues();
  }

  /** Copies the values of the rows that are not NULL to the start of {@code target}. */
  void compactValues(long[] rows, int offset, long[] target) {
    int count = 0;
    for (int index = 0; index < wordCount; index++) {
      int firstRow = offset + index * Long.SIZE;
      for (long bits = ~words[index]; bits != 0; bits &= bits - 1) {
        target[count++] = rows[firstRow + Long.numberOfTrailingZeros(bits)];
      }
    }
  }

  /** Reverses {@link #compactValues}. It leaves the NULL rows unchanged. */
  void expandValues(long[] values, long[] rows, int offset) {
    int count = 0;
    for (int index = 0; index < wordCount; index++) {
      int firstRow = offset + index * Long.SIZE;
      for (long bits = ~words[index]; bits != 0; bits &= bits - 1) {
        rows[firstRow + Long.numberOfTrailingZeros(bits)] = values[count++];
      }
    }
  }

  /** Stores the indexes of the rows that are not NULL, plus {@code offset}, in {@code target}. */
  void listValueRows(int offset, int[] target) {
    int count = 0;
    for (int index = 0; index < wordCount; index++) {
      for (long bits = ~words[index]; bits != 0; bits &= bits - 1) {
        target[count++] = offset + index * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
  }

  private int getBitCount(int wordIndex) {
    return Math.min(Long.SIZE, rowCount - wordIndex * Long.SIZE);
  }

  private void resizeBitmap(int count) {
    rowCount = count;
    wordCount = Math.ceilDiv(count, Long.SIZE);
    if (words.length < wordCount) {
      words = new long[2 * wordCount];
    }
  }

  private void countValues() {
    if (rowCount % Long.SIZE != 0) {
      words[wordCount - 1] |= -1L << rowCount;
    }
    valueCount = 0;
    for (int index = 0; index < wordCount; index++) {
      valueCount += Long.bitCount(~words[index]);
    }
  }
}
