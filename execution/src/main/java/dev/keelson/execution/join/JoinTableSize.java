package dev.keelson.execution.join;

import dev.keelson.columnar.DataType;
import dev.keelson.execution.hash.DenseKeySet;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.hash.PackedRows;
import dev.keelson.execution.hash.RowBounds;
import dev.keelson.protocol.plan.ExchangeStatistics;
import dev.keelson.protocol.plan.JoinNode;
import java.util.List;

/**
 * The peak memory of building a join table. A join reserves it, and the planner predicts it with
 * the same formula. It excludes the input batches, which can wait on disk, and the contents of byte
 * strings.
 *
 * @param byteCount infinite in effect if the table exceeds the limits of Java's arrays
 * @param hasDenseKeys whether a bitmap indexes the keys, instead of a hash table
 */
public record JoinTableSize(long byteCount, boolean hasDenseKeys) {
  /** The further peak memory of a table whose rows are sorted for a {@link JoinInequality}. */
  public static final int INTERVAL_INDEX_BYTES_PER_ROW = 72;

  private static final JoinTableSize TOO_LARGE = new JoinTableSize(Long.MAX_VALUE / 2, false);
  private static final int MAX_ROW_COUNT = 1 << 28;

  /** Estimates the table of {@code join} for the measured build input {@code statistics}. */
  public static JoinTableSize estimateSize(
      JoinNode join,
      List<DataType> probeTypes,
      List<DataType> buildTypes,
      ExchangeStatistics statistics) {
    if (statistics.getRowCount() > MAX_ROW_COUNT) {
      return TOO_LARGE;
    }
    JoinSchema schema = new JoinSchema(join, probeTypes, buildTypes);
    RowBounds bounds =
        RowBounds.decodeBounds(buildTypes, statistics.getValueBounds(), statistics.getRowCount())
            .selectColumns(schema.build.inputColumns);
    return computeSize(
        schema,
        bounds.selectColumns(schema.build.keyColumns),
        bounds.selectColumns(schema.fixedWidthBuildColumns));
  }

  static JoinTableSize computeSize(
      JoinSchema schema, RowBounds keyBounds, RowBounds fixedWidthBounds) {
    long payloadBytes = PackedRows.computeRetainedBytes(fixedWidthBounds);
    if (keyBounds.getRowCount() > MAX_ROW_COUNT || payloadBytes > GroupTable.MAX_RETAINED_BYTES) {
      return TOO_LARGE;
    }
    boolean isDense = DenseKeySet.isSuitable(keyBounds);
    long keyBytes =
        isDense ? DenseKeySet.computeRetainedBytes(keyBounds) : keyBounds.computeGroupTableBytes();
    long bitmapBytes =
        (long) Long.BYTES
            * KeyBitmap.chooseLayout(schema, keyBounds)
                .map(KeyBitmap.Layout::getWordCount)
                .orElse(0);
    // In case keys repeat: the start of each group, the group of each row in a hash table, and the
    // order of the byte strings.
    int indexArrayCount =
        schema.needsEveryBuildRow()
            ? 1 + (isDense ? 0 : 1) + (schema.bytesBuildColumns.length > 0 ? 1 : 0)
            : 0;
    long indexBytes = (long) Integer.BYTES * indexArrayCount * keyBounds.getRowCount();
    return new JoinTableSize(keyBytes + bitmapBytes + payloadBytes + indexBytes, isDense);
  }
}
