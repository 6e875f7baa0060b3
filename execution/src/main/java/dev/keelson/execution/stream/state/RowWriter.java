package dev.keelson.execution.stream.state;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import org.jspecify.annotations.Nullable;

/** Writes rows of one batch, in any order, in the format of {@link RowCodec}. */
final class RowWriter {
  private static final int CACHE_LINE_BYTES = 64;
  private static final int ESTIMATED_WORD_BYTES = 6;

  private final RowBatch batch;

  // By column. An element is null if the column has another layout, or no NULL.
  private final long[] @Nullable [] words;
  private final @Nullable BytesColumn[] strings;
  private final boolean[] @Nullable [] nulls;

  /** The most bytes of a row, apart from the content of its strings. */
  private final int maxWordBytes;

  @SuppressWarnings("unused") // Keeps the compiler from removing the loads of prefetchRows.
  private long prefetchChecksum;

  RowWriter(RowBatch batch) {
    this.batch = batch;
    int columnCount = batch.getColumnCount();
    words = new long[columnCount][];
    strings = new BytesColumn[columnCount];
    nulls = new boolean[columnCount][];
    maxWordBytes = 2 * RowCodec.MAX_WORD_BYTES * columnCount;
    for (int index = 0; index < columnCount; index++) {
      nulls[index] = batch.getColumn(index).getNulls();
      if (batch.getColumn(index) instanceof LongColumn longs) {
        words[index] = longs.getValues();
      } else if (batch.getColumn(index) instanceof BytesColumn bytes) {
        strings[index] = bytes;
      }
    }
  }

  /** Loads the batch into the CPU cache, in loops whose cache misses overlap. */
  void prefetchRows() {
    long checksum = 0;
    int rowCount = batch.getRowCount();
    for (int index = 0; index < words.length; index++) {
      long[] values = words[index];
      BytesColumn column = strings[index];
      if (values != null) {
        for (int row = 0; row < rowCount; row += CACHE_LINE_BYTES / Long.BYTES) {
          checksum += values[row];
        }
      } else if (column != null) {
        checksum += prefetchStrings(column);
      }
    }
    prefetchChecksum = checksum;
  }

  private static long prefetchStrings(BytesColumn column) {
    byte[] data = column.getData();
    long checksum = 0;
    for (int row = 0; row < column.getRowCount() && data.length > 0; row++) {
      checksum += data[Math.max(0, column.getEnd(row) - 1)];
    }
    return checksum;
  }

  /** Returns a capacity that usually suffices for all rows. */
  long estimateBytes() {
    long byteCount = (long) ESTIMATED_WORD_BYTES * words.length * batch.getRowCount();
    for (BytesColumn column : strings) {
      byteCount += column == null ? 0 : column.computeValueBytes();
    }
    return byteCount + maxWordBytes;
  }

  void writeRow(int rowIndex, ByteWriter output) {
    byte[] data = output.reserve(maxWordBytes);
    int offset = output.getSize();
    for (int index = 0; index < words.length; index++) {
      boolean[] nullFlags = nulls[index];
      long[] values = words[index];
      BytesColumn column = strings[index];
      if (nullFlags != null && nullFlags[rowIndex]) {
        data[offset++] = (byte) RowCodec.NULL_TAG;
      } else if (values != null) {
        offset = RowCodec.writeWord(values[rowIndex], data, offset);
      } else if (column != null) {
        int start = column.getStart(rowIndex);
        int length = column.getEnd(rowIndex) - start;
        output.setSize(offset);
        data = output.reserve((long) length + maxWordBytes);
        offset = RowCodec.writeWord(length, data, offset);
        System.arraycopy(column.getData(), start, data, offset, length);
        offset += length;
      } else {
        Int128Column decimals = (Int128Column) batch.getColumn(index);
        offset = RowCodec.writeWord(decimals.getHighWords()[rowIndex], data, offset);
        offset = RowCodec.writeWord(decimals.getLowWords()[rowIndex], data, offset);
      }
    }
    output.setSize(offset);
  }
}
