package dev.keelson.execution.expression.function.comparison;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.ValueOrder;
import dev.keelson.execution.expression.function.kernel.ArenaKernel;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Nulls;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.execution.hash.GroupTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tests the first argument for membership in the others, which are constants. */
final class InKernel implements ArenaKernel {
  /** A smaller batch does not repay building a hash table. */
  private static final int MIN_HASHED_ROW_COUNT = 256;

  /** The candidates that are not NULL, in ascending order of their stored values. */
  private final Column candidates;

  private final boolean hasNullCandidate;
  private @Nullable GroupTable candidateTable;
  private int[] candidateIndexes = {};

  InKernel(CallSignature call) {
    DataType type = ComparisonFunctions.getCommonType(call);
    List<Column> values = new ArrayList<>();
    for (int index = 1; index < call.getArgumentCount(); index++) {
      Column constant = call.findConstant(index);
      if (constant != null) {
        values.add(constant);
      }
    }
    values.sort((left, right) -> ValueOrder.compareValues(left, 0, right, 0, 0));
    ColumnBuilder builder = ColumnBuilder.create(type.getLayout(), values.size());
    for (Column value : values) {
      builder.appendRow(value, 0);
    }
    this.candidates = builder.build();
    this.hasNullCandidate = values.size() < call.getArgumentCount() - 1;
  }

  @Override
  public boolean readsArgument(int argumentIndex) {
    return argumentIndex == 0;
  }

  @Override
  public Column computeColumn(Column[] arguments, int rowCount, ArrayArena arena) {
    Column column = arguments[0];
    long[] values = arena.allocateLongs(rowCount);
    if (column instanceof LongColumn longs && candidates.getRowCount() > 0) {
      searchLongs(longs.getValues(), rowCount, values);
    } else if (column instanceof BytesColumn
        && candidates.getRowCount() > 0
        && rowCount >= MIN_HASHED_ROW_COUNT) {
      lookUpStrings(column, rowCount, values);
    } else {
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        values[rowIndex] = containsValue(column, rowIndex) ? 1 : 0;
      }
    }
    boolean[] nulls = column.getNulls();
    if (hasNullCandidate) {
      nulls = new boolean[rowCount];
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        nulls[rowIndex] = column.isNull(rowIndex) || values[rowIndex] == 0;
      }
    }
    return Nulls.createMaskedColumn(rowCount, values, nulls);
  }

  /** A binary search whose trip count does not depend on the value, so it has no misprediction. */
  private void searchLongs(long[] input, int rowCount, long[] values) {
    long[] sorted = ((LongColumn) candidates).getValues();
    int candidateCount = candidates.getRowCount();
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      long value = input[rowIndex];
      int base = 0;
      for (int length = candidateCount; length > 1; length -= length >>> 1) {
        int middle = base + (length >>> 1);
        base = sorted[middle] <= value ? middle : base;
      }
      values[rowIndex] = sorted[base] == value ? 1 : 0;
    }
  }

  private void lookUpStrings(Column column, int rowCount, long[] values) {
    candidateIndexes =
        ArrayGrowth.ensureLength(candidateIndexes, Math.max(rowCount, candidates.getRowCount()));
    if (candidateTable == null) {
      candidateTable = new GroupTable(List.of(DataType.VARBINARY));
      candidateTable.findOrAddGroups(
          new RowBatch(candidates.getRowCount(), candidates), candidateIndexes);
    }
    candidateTable.findGroups(new RowBatch(rowCount, column), candidateIndexes);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      values[rowIndex] = ~candidateIndexes[rowIndex] >>> 31;
    }
  }

  private boolean containsValue(Column column, int rowIndex) {
    int low = 0;
    int high = candidates.getRowCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = ValueOrder.compareValues(candidates, middle, column, rowIndex, 0);
      if (order == 0) {
        return true;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return false;
  }
}
