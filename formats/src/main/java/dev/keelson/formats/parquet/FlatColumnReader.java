package dev.keelson.formats.parquet;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.formats.parquet.encoding.HybridDecoder;

/** Reads a column that has at most one value per row. */
final class FlatColumnReader implements ColumnReader {
  private final ChunkReader chunk;
  private final boolean isOptional;
  private int[] levels = new int[0];

  FlatColumnReader(ChunkReader chunk) {
    this.chunk = chunk;
    this.isOptional = chunk.getLeaf().definitionLevel() > 0;
  }

  @Override
  public Column readRows(int rowCount) {
    Column first = readFromPage(rowCount);
    if (first.getRowCount() == rowCount) {
      return first;
    }
    ColumnBuilder builder = ColumnBuilder.create(first.getLayout(), rowCount);
    builder.appendRange(first, 0, first.getRowCount());
    while (builder.getRowCount() < rowCount) {
      Column next = readFromPage(rowCount - builder.getRowCount());
      builder.appendRange(next, 0, next.getRowCount());
    }
    return builder.build();
  }

  private Column readFromPage(int maxRowCount) {
    int rowCount = chunk.startEntries(maxRowCount);
    HybridDecoder definitionLevels = chunk.getPage().definitionLevels();
    if (!isOptional || definitionLevels.trySkipRun(1, rowCount)) {
      return chunk.decodeValues(rowCount);
    }
    if (levels.length < rowCount) {
      levels = new int[rowCount];
    }
    definitionLevels.decodeInts(levels, rowCount);
    boolean[] nulls = new boolean[rowCount];
    int valueCount = 0;
    for (int index = 0; index < rowCount; index++) {
      nulls[index] = (levels[index] & 1) == 0;
      valueCount += levels[index] & 1;
    }
    Column values = chunk.decodeValues(valueCount);
    return valueCount == rowCount ? values : NullExpansion.insertNulls(values, nulls);
  }
}
