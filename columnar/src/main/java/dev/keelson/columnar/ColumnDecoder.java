package dev.keelson.columnar;

import static dev.keelson.columnar.ByteReader.createCorruptionError;

import java.util.Arrays;

/** Decodes the columns of a block that are stored beside its packed rows. Not thread-safe. */
final class ColumnDecoder {
  private static final int[] NO_ROWS = {};

  private final IntegerCodec integerCodec = new IntegerCodec();
  private final NullBitmap nulls = new NullBitmap();
  private final RunLengthCodec runLengthCodec = new RunLengthCodec();
  private final long[] range = new long[2];
  private long[] integers = {};
  private int[] offsets = {0};

  /**
   * Reads a sparse column of {@code rowCount} rows. Appends its values to {@code target}, and
   * returns the indexes of their rows.
   */
  int[] readSparseValues(ByteReader input, int header, int rowCount, ColumnBuilder target) {
    int valueCount = input.readCount(rowCount);
    if (valueCount == 0) {
      return NO_ROWS;
    }
    readIntegers(input, false, valueCount);
    int[] rowIndexes = new int[valueCount];
    for (int index = 0; index < valueCount; index++) {
      if (integers[index] >= rowCount
          || integers[index] <= (index == 0 ? -1 : integers[index - 1])) {
        throw createCorruptionError(
            "the row indexes of a sparse column do not ascend from 0 to " + rowCount);
      }
      rowIndexes[index] = (int) integers[index];
    }
    target.reserveRows(valueCount);
    readValues(input, header, valueCount, target);
    return rowIndexes;
  }

  /** Appends {@code count} values to {@code target}, which must have the capacity for them. */
  void readValues(ByteReader input, int header, int count, ColumnBuilder target) {
    int offset = target.rowCount;
    boolean hasNulls = (header & BatchCodec.HAS_NULLS) != 0;
    if (hasNulls) {
      nulls.readBits(input, count);
      nulls.storeFlags(target.getWritableNulls(), offset);
    }
    if (target instanceof LongColumnBuilder longs) {
      if (header == BatchCodec.RUN_LENGTH_ENCODING) {
        runLengthCodec.readRuns(input, longs.values, offset, count);
      } else {
        readWords(input, hasNulls, longs.values, offset, count);
      }
      target.rowCount += count;
    } else if (target instanceof Int128ColumnBuilder decimals) {
      readWords(input, hasNulls, decimals.highWords, offset, count);
      readWords(input, hasNulls, decimals.lowWords, offset, count);
      target.rowCount += count;
    } else if ((header & BatchCodec.ENCODING_MASK) == BatchCodec.DICTIONARY_ENCODING) {
      readDictionaryColumn(input, count, (BytesColumnBuilder) target);
    } else {
      readOffsets(input, hasNulls, count);
      ((BytesColumnBuilder) target).appendConsecutiveEntries(input.getArray(), offsets, 0, count);
    }
  }

  /** Returns a copy of the dictionary of an inline column. */
  BytesColumn readEntries(ByteReader input) {
    int entryCount = input.readCount(BytesDictionary.MAX_ENTRY_COUNT);
    readOffsets(input, false, entryCount);
    int[] entryOffsets = new int[entryCount + 1];
    for (int entry = 1; entry <= entryCount; entry++) {
      entryOffsets[entry] = offsets[entry] - offsets[0];
    }
    byte[] data = Arrays.copyOfRange(input.getArray(), offsets[0], offsets[entryCount]);
    return new BytesColumn(entryCount, data, entryOffsets, null);
  }

  /** Throws unless each of {@code entries[start..start + count)} is below {@code entryCount}. */
  void checkEntries(long[] entries, int start, int count, int entryCount) {
    BitPacking.findRange(entries, start, count, range);
    if (range[0] < 0 || range[1] >= entryCount) {
      throw createCorruptionError(
          "dictionary indexes are %d to %d; expected less than %d"
              .formatted(range[0], range[1], entryCount));
    }
  }

  private void readWords(ByteReader input, boolean hasNulls, long[] words, int offset, int count) {
    if (hasNulls) {
      Arrays.fill(words, offset, offset + count, 0);
      integerCodec.readNullable(input, nulls, words, offset);
    } else {
      IntegerCodec.readLongs(input, words, offset, count);
    }
  }

  private void readDictionaryColumn(ByteReader input, int count, BytesColumnBuilder target) {
    int entryCount = input.readCount(count);
    readOffsets(input, false, entryCount);
    readIntegers(input, false, count);
    checkEntries(integers, 0, count, entryCount);
    target.appendDecodedEntries(input.getArray(), offsets, entryCount, integers, 0, count);
  }

  /** Skips {@code count} strings and stores their positions in the input in {@code offsets}. */
  private void readOffsets(ByteReader input, boolean hasNulls, int count) {
    readIntegers(input, hasNulls, count);
    if (offsets.length <= count) {
      offsets = new int[integers.length + 1];
    }
    int start = input.getPosition();
    long byteCount = 0;
    long lengthBits = 0;
    for (int index = 0; index < count; index++) {
      offsets[index] = start + (int) byteCount;
      byteCount += integers[index];
      lengthBits |= integers[index];
    }
    if (lengthBits < 0 || lengthBits > Integer.MAX_VALUE) {
      throw createCorruptionError("a string length is out of range");
    }
    input.skipBytes(byteCount);
    offsets[count] = input.getPosition();
  }

  private void readIntegers(ByteReader input, boolean hasNulls, int count) {
    if (integers.length < count) {
      integers = new long[count + count / 4];
    }
    readWords(input, hasNulls, integers, 0, count);
  }
}
