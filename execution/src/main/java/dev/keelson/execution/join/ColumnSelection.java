package dev.keelson.execution.join;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ColumnIndexes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A list of payload columns of either side of a join. */
final class ColumnSelection {
  private enum Origin {
    PROBE,
    FIXED_WIDTH_BUILD,
    BYTES_BUILD
  }

  /** A column of the probe batch, of the gathered fixed-width columns or of the byte strings. */
  private record Source(Origin origin, int index) {}

  private final List<Source> sources = new ArrayList<>();
  private final int[] fixedWidthColumns;

  /**
   * Creates a selection.
   *
   * @param columns a reduced probe column, or the complement of a reduced build column
   * @param fixedWidthBuildColumns the ascending build columns that a {@link JoinPayload} packs
   * @param bytesBuildColumns the other payload columns, ascending
   */
  ColumnSelection(List<Integer> columns, int[] fixedWidthBuildColumns, int[] bytesBuildColumns) {
    List<Integer> gatheredColumns = new ArrayList<>();
    for (int column : columns) {
      int bytesIndex = Arrays.binarySearch(bytesBuildColumns, ~column);
      if (column >= 0) {
        sources.add(new Source(Origin.PROBE, column));
      } else if (bytesIndex >= 0) {
        sources.add(new Source(Origin.BYTES_BUILD, bytesIndex));
      } else {
        sources.add(new Source(Origin.FIXED_WIDTH_BUILD, gatheredColumns.size()));
        gatheredColumns.add(Arrays.binarySearch(fixedWidthBuildColumns, ~column));
      }
    }
    fixedWidthColumns = ColumnIndexes.toArray(gatheredColumns);
  }

  boolean isProbeColumn(int column) {
    return sources.get(column).origin() == Origin.PROBE;
  }

  /** Returns the index in the reduced probe batch of a {@code column} that comes from it. */
  int getProbeColumn(int column) {
    return sources.get(column).index();
  }

  /**
   * Returns {@code count} pairs of rows.
   *
   * @param probeRows null selects the whole probe batch, uncopied
   * @param hasPadding whether {@code buildRows} may include the padding row
   */
  RowBatch gatherPairs(
      RowBatch probe,
      int @Nullable [] probeRows,
      JoinPayload build,
      int[] buildRows,
      int count,
      boolean hasPadding,
      ArrayArena arena) {
    Column[] gathered =
        build.gatherFixedWidthColumns(fixedWidthColumns, buildRows, count, hasPadding, arena);
    Column[] columns = new Column[sources.size()];
    for (int position = 0; position < columns.length; position++) {
      int index = sources.get(position).index();
      columns[position] =
          switch (sources.get(position).origin()) {
            case PROBE ->
                probeRows == null
                    ? probe.getColumn(index)
                    : probe.getColumn(index).gather(probeRows, 0, count, arena);
            case FIXED_WIDTH_BUILD -> gathered[index];
            case BYTES_BUILD -> build.gatherBytesColumn(index, buildRows, count, hasPadding);
          };
    }
    return new RowBatch(count, columns);
  }
}
