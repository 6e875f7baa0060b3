package dev.keelson.execution.join.page;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.execution.Operator;
import java.util.Arrays;
import java.util.Collections;
import java.util.stream.IntStream;

/** Turns the pages of {@link PageFormat} into rows, where a join cannot probe them in place. */
public final class PageDecoder implements Operator {
  private final PageFormat format;
  private final BatchConsumer output;
  private final RowBatchBuilder keys;
  private final long[] locations = new long[RowBatch.TARGET_ROW_COUNT];

  public PageDecoder(PageFormat format, BatchConsumer output) {
    this.format = format;
    this.output = output;
    this.keys =
        new RowBatchBuilder(
            Collections.nCopies(format.keyCount, ColumnLayout.LONG), RowBatch.TARGET_ROW_COUNT);
  }

  public PageFormat getFormat() {
    return format;
  }

  @Override
  public boolean retainsInput(int inputIndex) {
    return false;
  }

  @Override
  public void addBatch(int inputIndex, RowBatch pages) {
    long byteCount = format.countPayloadBytes(pages) + PageFormat.PADDING_BYTES;
    byte[] bytes = new byte[Math.toIntExact(byteCount)];
    int offset = 0;
    for (int page = 0; page < pages.getRowCount(); page++) {
      offset =
          format.copyBlocks(pages, page, bytes, offset, createBlockDecoder(pages, page, bytes));
    }
    emitRows(bytes);
  }

  private PageFormat.BlockConsumer createBlockDecoder(RowBatch pages, int page, byte[] bytes) {
    int minorColumn = format.keyCount - 1;
    return (firstKey, keyBits, headerOffset) -> {
      long location = (long) headerOffset << Integer.SIZE;
      for (int bits = keyBits; bits != 0; bits &= bits - 1) {
        for (int column = 0; column < minorColumn; column++) {
          keys.getColumnBuilder(column).appendRow(pages.getColumn(column), page);
        }
        ((LongColumnBuilder) keys.getColumnBuilder(minorColumn))
            .appendLong(firstKey + Integer.numberOfTrailingZeros(bits));
        locations[keys.getRowCount()] = location++;
        keys.finishRow();
        if (keys.getRowCount() == locations.length) {
          emitRows(bytes);
        }
      }
    };
  }

  private void emitRows(byte[] bytes) {
    int rowCount = keys.getRowCount();
    if (rowCount > 0) {
      Column[] columns =
          Arrays.copyOf(keys.build().getColumns().toArray(Column[]::new), format.getColumnCount());
      int[] columnIndexes = IntStream.range(0, columns.length).toArray();
      format.gatherPayload(bytes, locations, rowCount, columnIndexes, columns, ArrayArena.NO_REUSE);
      output.addBatch(new RowBatch(rowCount, columns));
    }
  }
}
