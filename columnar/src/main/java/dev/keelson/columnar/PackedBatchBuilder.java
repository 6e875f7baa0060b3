package dev.keelson.columnar;

import static dev.keelson.columnar.ByteReader.createCorruptionError;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Merges blocks into batches whose rows stay packed. Its layout is the union of those of the blocks
 * so far, and it copies the words of a block that has that layout. Not thread-safe.
 */
final class PackedBatchBuilder {
  private final ColumnDecoder decoder;
  private final ArrayArena arena;
  private RowLayout layout;

  // The layout of the previous block, and whether its rows are valid in `layout` as they are.
  private @Nullable RowLayout blockLayout;
  private boolean copiesWords;

  // For each column and then each prediction: the values beside the rows, and their rows if they
  // are sparse.
  private final ColumnBuilder[] values;
  private final int[][] valueRows;

  private RowWords rows = new RowWords(0);
  private RowWords blockRows = new RowWords(0);
  private long[] scratch = {};
  private int rowCount;

  /** The batches are valid until {@code arena} releases its arrays. */
  PackedBatchBuilder(RowLayout layout, ColumnDecoder decoder, ArrayArena arena) {
    this.layout = layout;
    this.decoder = decoder;
    this.arena = arena;
    this.values = new ColumnBuilder[layout.getColumnCount() + layout.getPredictions().size()];
    this.valueRows = new int[values.length][0];
    Arrays.setAll(values, index -> ColumnBuilder.create(layout.getColumnLayout(index), 0));
  }

  int getRowCount() {
    return rowCount;
  }

  long computeStringBytes() {
    long byteCount = 0;
    for (ColumnBuilder builder : values) {
      byteCount += builder instanceof BytesColumnBuilder strings ? strings.getValueByteCount() : 0;
    }
    return byteCount;
  }

  /** Prepares for blocks of {@code nextLayout}, or returns false if no layout also suits them. */
  @SuppressWarnings("ReferenceEquality") // An unchanged layout is the same object.
  boolean trySelectLayout(RowLayout nextLayout) {
    if (nextLayout == blockLayout) {
      return true;
    }
    RowLayout union = nextLayout.isRecodable() ? layout.findUnion(nextLayout) : null;
    if (union == null) {
      return false;
    }
    RowLayout previousLayout = layout;
    layout = union;
    if (union != previousLayout && rowCount > 0) {
      RowWords previousRows = rows;
      rows = new RowWords(previousRows.getRowCapacity(), arena);
      recodeRows(previousLayout, previousRows, 0, rowCount);
    }
    blockLayout = nextLayout;
    copiesWords = true;
    for (int index = 0; index < layout.getColumnCount(); index++) {
      PackedColumn.Inline target = layout.findInlineColumn(index);
      PackedColumn.Inline source = nextLayout.findInlineColumn(index);
      copiesWords &=
          target == null || source == null || ColumnRecoder.hasEqualCodes(target, source);
    }
    return true;
  }

  /**
   * Reads the {@code count} rows of a block of the selected layout {@code source}, whose column
   * headers start at {@code headersStart}. {@code capacity} is the maximum row count of the batch.
   */
  void readBlock(ByteReader input, RowLayout source, int headersStart, int count, int capacity) {
    if (rowCount == 0) {
      rows = new RowWords(capacity, arena);
      blockRows = new RowWords(capacity, arena);
      scratch = new long[0];
    }
    (copiesWords ? rows : blockRows).readRows(input, rowCount, count, source.getBitCount());
    if (!copiesWords) {
      recodeRows(source, blockRows, rowCount, rowCount + count);
    }
    for (int index = 0; index < values.length; index++) {
      int header = input.getArray()[headersStart + index] & 0xFF;
      if (index >= layout.getColumnCount() || layout.isSparse(index)) {
        addValueRows(index, decoder.readSparseValues(input, header, count, values[index]));
      } else if (layout.findInlineColumn(index) == null) {
        values[index].reserveCapacity(capacity, arena);
        decoder.readValues(input, header, count, values[index]);
      }
    }
    rowCount += count;
  }

  private void recodeRows(RowLayout sourceLayout, RowWords sourceRows, int start, int end) {
    if (scratch.length == 0) {
      scratch = arena.allocateLongs(rows.getRowCapacity());
    }
    BitCopier copier = new BitCopier(sourceRows, rows, start, end);
    int sourceOffset = 0;
    int targetOffset = 0;
    for (int index = 0; index < layout.getColumnCount(); index++) {
      PackedColumn.Inline source = sourceLayout.findInlineColumn(index);
      PackedColumn.Inline target = layout.findInlineColumn(index);
      if (source != null && target != null) {
        if (!ColumnRecoder.recodeColumn(
            copier, source, sourceOffset, target, targetOffset, scratch)) {
          throw createCorruptionError("column %d has a code without a value".formatted(index));
        }
        sourceOffset += source.getBitCount();
        targetOffset += target.getBitCount();
      }
    }
    copier.flushTarget();
  }

  /** Records the rows of the last values of a sparse column. */
  private void addValueRows(int columnIndex, int[] blockRowIndexes) {
    int end = values[columnIndex].getRowCount();
    if (valueRows[columnIndex].length < end) {
      valueRows[columnIndex] = Arrays.copyOf(valueRows[columnIndex], 2 * end);
    }
    int start = end - blockRowIndexes.length;
    for (int index = 0; index < blockRowIndexes.length; index++) {
      valueRows[columnIndex][start + index] = rowCount + blockRowIndexes[index];
    }
  }

  /** Returns the rows so far, and makes this builder empty. */
  RowBatch buildBatch() {
    PackedColumn[] columns = new PackedColumn[values.length];
    for (int index = 0; index < columns.length; index++) {
      int predictionIndex = index - layout.getColumnCount();
      PackedColumn.Inline inline = predictionIndex >= 0 ? null : layout.findInlineColumn(index);
      if (inline != null) {
        columns[index] = inline;
      } else if (predictionIndex >= 0) {
        columns[index] =
            new PackedColumn.Outliers(
                layout.getPredictions().get(predictionIndex), buildSparseColumn(index));
      } else if (layout.isSparse(index)) {
        columns[index] = buildSparseColumn(index);
      } else {
        columns[index] = new PackedColumn.Dense(values[index].build());
      }
    }
    RowBatch batch = new PackedBatch(rowCount, rows, columns).createView(arena);
    rowCount = 0;
    return batch;
  }

  private PackedColumn.Sparse buildSparseColumn(int columnIndex) {
    Column column = values[columnIndex].build();
    return new PackedColumn.Sparse(
        column, Arrays.copyOf(valueRows[columnIndex], column.getRowCount()));
  }
}
