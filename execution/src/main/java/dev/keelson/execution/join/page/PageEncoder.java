package dev.keelson.execution.join.page;

import static dev.keelson.execution.join.page.PageFormat.BLOCK_KEY_COUNT;
import static dev.keelson.execution.join.page.PageFormat.BLOCK_SHIFT;
import static dev.keelson.execution.join.page.PageFormat.PAGE_SHIFT;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.execution.Operator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Turns rows that are sorted by their keys into the pages of {@link PageFormat}. If a key repeats,
 * the order of its rows affects the pages, but not the rows that they decode to.
 */
public final class PageEncoder implements Operator {
  private static final int TARGET_BATCH_BYTES = 128 << 10;

  private final PageFormat format;
  private final BatchConsumer output;
  private final int minorColumn;
  private final RowBatchBuilder pages;
  private int pagesByteCount;

  // The open page. It has a row unless no row has arrived.
  private final ByteWriter content = new ByteWriter(0);
  private final long[] lastKey;
  private long firstMinorKey;
  private boolean repeatsKey;

  // The open block of that page.
  private final long[][] blockWords;
  private final int[] blockNullBits;
  private final int[] widths;
  private int blockKeyBits;

  public PageEncoder(PageFormat format, BatchConsumer output) {
    this.format = format;
    this.output = output;
    this.minorColumn = format.keyCount - 1;
    this.pages = RowBatchBuilder.forTypes(PageFormat.listPageTypes(format.keyCount), 0);
    this.lastKey = new long[format.keyCount];
    this.blockWords = new long[format.wordCount][BLOCK_KEY_COUNT];
    this.blockNullBits = new int[format.wordCount];
    this.widths = new int[format.wordCount];
  }

  @Override
  public boolean retainsInput(int inputIndex) {
    return false;
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    long[][] keys = new long[format.keyCount][];
    Arrays.setAll(keys, column -> batch.getLongColumn(column).getValues());
    for (int start = 0; start < batch.getRowCount(); ) {
      openBlock(keys, start);
      int end = findBlockEnd(keys, start, batch.getRowCount());
      addRows(batch, start, end);
      start = end;
    }
  }

  /** Makes the open page and block those of the key in {@code row}. */
  private void openBlock(long[][] keys, int row) {
    long minorKey = keys[minorColumn][row];
    long lastMinorKey = lastKey[minorColumn];
    boolean isSamePage = blockKeyBits != 0 && minorKey >> PAGE_SHIFT == lastMinorKey >> PAGE_SHIFT;
    for (int column = 0; column < minorColumn; column++) {
      isSamePage &= keys[column][row] == lastKey[column];
    }
    if (!isSamePage || minorKey <= lastMinorKey) {
      finishPage();
      Arrays.setAll(lastKey, column -> keys[column][row]);
      firstMinorKey = minorKey;
      repeatsKey = isSamePage;
      return;
    }
    for (long block = lastMinorKey >> BLOCK_SHIFT; block < minorKey >> BLOCK_SHIFT; block++) {
      finishBlock();
    }
  }

  /** Returns the end of the rows from {@code start} that have ascending keys of one block. */
  private int findBlockEnd(long[][] keys, int start, int rowCount) {
    long[] minorKeys = keys[minorColumn];
    long maxKey = minorKeys[start] | (BLOCK_KEY_COUNT - 1);
    int end = start + 1;
    while (end < rowCount && minorKeys[end] > minorKeys[end - 1] && minorKeys[end] <= maxKey) {
      end++;
    }
    for (int column = 0; column < minorColumn; column++) {
      int offset = Arrays.mismatch(keys[column], start, end - 1, keys[column], start + 1, end);
      end = offset < 0 ? end : start + offset + 1;
    }
    return end;
  }

  private void addRows(RowBatch batch, int start, int end) {
    int word = 0;
    for (int index = format.keyCount; index < batch.getColumnCount(); index++) {
      Column column = batch.getColumn(index);
      if (column instanceof Int128Column decimals) {
        addWords(word++, decimals.getHighWords(), column.getNulls(), start, end);
        addWords(word++, decimals.getLowWords(), column.getNulls(), start, end);
      } else {
        addWords(word++, ((LongColumn) column).getValues(), column.getNulls(), start, end);
      }
    }
    long[] minorKeys = batch.getLongColumn(minorColumn).getValues();
    for (int row = start; row < end; row++) {
      blockKeyBits |= 1 << (int) (minorKeys[row] & (BLOCK_KEY_COUNT - 1));
    }
    lastKey[minorColumn] = minorKeys[end - 1];
  }

  private void addWords(int word, long[] values, boolean @Nullable [] nulls, int start, int end) {
    int offset = Integer.bitCount(blockKeyBits) - start;
    long[] codes = blockWords[word];
    long base = format.getBase(word);
    for (int row = start; row < end; row++) {
      codes[offset + row] = values[row] - base;
    }
    for (int row = start; nulls != null && row < end; row++) {
      if (nulls[row]) {
        codes[offset + row] = 0;
        blockNullBits[word] |= 1 << (offset + row);
      }
    }
  }

  private void finishBlock() {
    int rowCount = Integer.bitCount(blockKeyBits);
    content.writeInt(blockKeyBits);
    if (rowCount == 0) {
      return;
    }
    for (int word = 0; word < widths.length; word++) {
      long usedBits = 0;
      for (int row = 0; row < rowCount; row++) {
        usedBits |= blockWords[word][row];
      }
      int width = Long.SIZE - Long.numberOfLeadingZeros(usedBits);
      widths[word] = width > PageFormat.MAX_PACKED_WIDTH ? Long.SIZE : width;
      content.writeByte(widths[word] | (blockNullBits[word] == 0 ? 0 : PageFormat.HAS_NULLS));
    }
    writeRows(rowCount);
    blockKeyBits = 0;
    Arrays.fill(blockNullBits, 0);
  }

  private void writeRows(int rowCount) {
    byte[] bytes = content.reserve((Long.BYTES + 1L) * rowCount * widths.length + Long.BYTES);
    int offset = content.getSize();
    // The bits that do not yet fill a byte.
    long pendingBits = 0;
    int pendingCount = 0;
    for (int row = 0; row < rowCount; row++) {
      for (int word = 0; word < widths.length; word++) {
        long code = blockWords[word][row];
        int width = widths[word];
        if (width == Long.SIZE) {
          bytes[offset++] = (byte) (pendingBits | code << pendingCount);
          pendingBits = (code & 0xFF) >>> (Byte.SIZE - pendingCount);
          code >>>= Byte.SIZE;
          width -= Byte.SIZE;
        }
        long nullBit = (blockNullBits[word] >>> row) & 1;
        pendingBits |= (code | nullBit << width) << pendingCount;
        pendingCount += width + (blockNullBits[word] == 0 ? 0 : 1);
        LittleEndian.setLong(bytes, offset, pendingBits);
        offset += pendingCount >>> 3;
        pendingBits = pendingCount == Long.SIZE ? 0 : pendingBits >>> (pendingCount & ~7);
        pendingCount &= 7;
      }
    }
    content.setSize(offset + (pendingCount > 0 ? 1 : 0));
  }

  private void finishPage() {
    if (blockKeyBits == 0) {
      return;
    }
    finishBlock();
    for (int column = 0; column < minorColumn; column++) {
      appendLong(column, lastKey[column]);
    }
    appendLong(minorColumn, firstMinorKey);
    appendLong(minorColumn + 1, lastKey[minorColumn]);
    appendLong(minorColumn + 2, repeatsKey ? 1 : 0);
    ((BytesColumnBuilder) pages.getColumnBuilder(minorColumn + 3))
        .appendBytes(content.getArray(), 0, content.getSize());
    pages.finishRow();
    pagesByteCount += content.getSize();
    content.setSize(0);
    if (pages.isFull() || pagesByteCount >= TARGET_BATCH_BYTES) {
      emitPages();
    }
  }

  private void appendLong(int column, long value) {
    ((LongColumnBuilder) pages.getColumnBuilder(column)).appendLong(value);
  }

  private void emitPages() {
    if (!pages.isEmpty()) {
      output.addBatch(pages.build());
      pagesByteCount = 0;
    }
  }

  @Override
  public void finishInput(int inputIndex) {
    finishPage();
    emitPages();
  }
}
