package dev.keelson.execution.expression;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;

/** One node of a compiled expression. Call {@link Scope#evaluate}, which reuses earlier results. */
abstract class Evaluator {
  /** Returns one value per row of {@code scope}. */
  abstract Column computeColumn(Scope scope);

  /** Evaluates a condition for a caller to which NULL and false are the same, and may swap them. */
  LongColumn evaluateCondition(Scope scope) {
    return (LongColumn) scope.evaluate(this);
  }

  /**
   * Returns whether computing the node for rows that do not need it is safe and costs about as much
   * as gathering those that do.
   */
  boolean isSpeculative(Scope scope) {
    return false;
  }

  /** Reads an input column. */
  static final class ColumnReference extends Evaluator {
    private final int columnIndex;

    ColumnReference(int columnIndex) {
      this.columnIndex = columnIndex;
    }

    @Override
    Column computeColumn(Scope scope) {
      return scope.readInput(columnIndex);
    }

    @Override
    boolean isSpeculative(Scope scope) {
      return true;
    }
  }

  /** A literal or a folded call. */
  static final class Constant extends Evaluator {
    private final Column value;
    private Column repeatedValue;

    /** Creates the constant that is the only row of {@code value}. */
    Constant(Column value) {
      this.value = value;
      this.repeatedValue = value;
    }

    Column getValue() {
      return value;
    }

    /** Batches share one set of arrays, which is filled only when a larger batch arrives. */
    @Override
    Column computeColumn(Scope scope) {
      int rowCount = scope.getRowCount();
      if (repeatedValue.getRowCount() < rowCount) {
        repeatedValue = value.gather(new int[rowCount], 0, rowCount);
      }
      return switch (repeatedValue) {
        case LongColumn longs -> new LongColumn(rowCount, longs.getValues(), longs.getNulls());
        case Int128Column wide ->
            new Int128Column(rowCount, wide.getHighWords(), wide.getLowWords(), wide.getNulls());
        case BytesColumn bytes ->
            new BytesColumn(
                rowCount,
                bytes.getData(),
                bytes.getOffsets(),
                bytes.getEntryCount(),
                bytes.getEntryIndexes(),
                bytes.getNulls());
      };
    }

    @Override
    boolean isSpeculative(Scope scope) {
      return true;
    }
  }
}
