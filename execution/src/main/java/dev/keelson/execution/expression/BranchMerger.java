package dev.keelson.execution.expression;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import org.jspecify.annotations.Nullable;

/** Combines the results of a conditional's branches, which cover disjoint rows, into one column. */
final class BranchMerger {
  private final int rowCount;

  /** For the LONG layout: the results, in which a row of no branch is zero. */
  private final long[] values;

  private boolean @Nullable [] nulls;

  /** For the other layouts: the results in branch order, and each row's index among them. */
  private final @Nullable ColumnBuilder builder;

  private final int[] builderIndexes;

  BranchMerger(DataType type, int rowCount) {
    boolean isLong = type.getLayout() == ColumnLayout.LONG;
    this.rowCount = rowCount;
    this.values = new long[isLong ? rowCount : 0];
    this.builder = isLong ? null : ColumnBuilder.create(type.getLayout(), 0);
    this.builderIndexes = new int[isLong ? 0 : rowCount];
  }

  /** Sets the result of the rows of no branch. It precedes the branches, and is not for LONG. */
  void addDefault(Evaluator.Constant result) {
    requireNonNull(builder).appendRow(result.getValue(), 0);
  }

  /** Evaluates {@code result} for the rows {@code rowIndexes[0..count)} of {@code scope}. */
  void addBranch(Scope scope, Evaluator result, int[] rowIndexes, int count) {
    if (count == 0) {
      return;
    }
    if (builder != null && result instanceof Evaluator.Constant constant) {
      int builderIndex = builder.getRowCount();
      builder.appendRow(constant.getValue(), 0);
      for (int index = 0; index < count; index++) {
        builderIndexes[rowIndexes[index]] = builderIndex;
      }
    } else if (builder != null) {
      int builderOffset = builder.getRowCount();
      builder.appendRange(scope.selectRows(rowIndexes, count).evaluate(result), 0, count);
      for (int index = 0; index < count; index++) {
        builderIndexes[rowIndexes[index]] = builderOffset + index;
      }
    } else {
      scatterLongs(Selection.evaluateRows(scope, result, rowIndexes, count), rowIndexes, count);
    }
  }

  Column buildColumn() {
    return builder == null
        ? new LongColumn(rowCount, values, nulls)
        : builder.build().gather(builderIndexes, 0, rowCount);
  }

  private void scatterLongs(Selection.Values branch, int[] rowIndexes, int count) {
    boolean isDense = branch.isDense();
    long[] branchValues = ((LongColumn) branch.column()).getValues();
    for (int index = 0; index < count; index++) {
      int rowIndex = rowIndexes[index];
      values[rowIndex] = branchValues[isDense ? rowIndex : index];
    }
    boolean[] branchNulls = branch.column().getNulls();
    if (branchNulls != null) {
      if (nulls == null) {
        nulls = new boolean[rowCount];
      }
      for (int index = 0; index < count; index++) {
        int rowIndex = rowIndexes[index];
        nulls[rowIndex] = branchNulls[isDense ? rowIndex : index];
      }
    }
  }
}
