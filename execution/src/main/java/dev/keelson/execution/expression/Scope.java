package dev.keelson.execution.expression;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowRanges;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows that an expression is evaluated for, and the results computed for them so far. A
 * conditional evaluates a branch in a child scope, so an excluded row cannot raise an error. A
 * child gathers only the columns that it reads.
 */
final class Scope {
  private static final int[] NO_ROW_INDEXES = {};

  private final RowBatch batch;
  private final @Nullable Scope parent;
  private final int[] parentRowIndexes;
  private @Nullable RowRanges parentRanges;
  private final int rowCount;
  private final ArrayArena arena;
  private final IdentityHashMap<Evaluator, Column> results = new IdentityHashMap<>();
  private long computedBytes;

  Scope(RowBatch batch) {
    this(batch, ArrayArena.NO_REUSE);
  }

  /** Creates a scope whose results are valid until {@code arena} releases its arrays. */
  Scope(RowBatch batch, ArrayArena arena) {
    this(batch, null, NO_ROW_INDEXES, batch.getRowCount(), arena);
  }

  private Scope(
      RowBatch batch,
      @Nullable Scope parent,
      int[] parentRowIndexes,
      int rowCount,
      ArrayArena arena) {
    this.batch = batch;
    this.parent = parent;
    this.parentRowIndexes = parentRowIndexes;
    this.rowCount = rowCount;
    this.arena = arena;
  }

  /** Returns the size of the byte strings that calls have returned here and in child scopes. */
  long getComputedBytes() {
    return computedBytes;
  }

  void addComputedBytes(long byteCount) {
    computedBytes += byteCount;
    if (parent != null) {
      parent.addComputedBytes(byteCount);
    }
  }

  ArrayArena getArena() {
    return arena;
  }

  int getRowCount() {
    return rowCount;
  }

  /**
   * Returns the scope of the ascending rows {@code rowIndexes[0..count)}, which must not change
   * while it is in use.
   */
  Scope selectRows(int[] rowIndexes, int count) {
    return selectRows(rowIndexes, count, arena);
  }

  /** As {@link #selectRows(int[], int)}. A scope of fewer rows allocates in {@code childArena}. */
  Scope selectRows(int[] rowIndexes, int count, ArrayArena childArena) {
    return count == rowCount ? this : new Scope(batch, this, rowIndexes, count, childArena);
  }

  Column evaluate(Evaluator evaluator) {
    Column result = findResult(evaluator);
    if (result == null) {
      result = evaluator.computeColumn(this);
      if (!(evaluator instanceof Evaluator.Constant)) {
        results.put(evaluator, result);
      }
    }
    return result;
  }

  /** Returns whether {@code evaluator} is cheap and cannot fail for any row of this scope. */
  boolean canSpeculate(Evaluator evaluator) {
    return results.containsKey(evaluator) || evaluator.isSpeculative(this);
  }

  Column readInput(int columnIndex) {
    return parent == null
        ? batch.getColumn(columnIndex)
        : selectOwnRows(parent.readInput(columnIndex));
  }

  private Column selectOwnRows(Column parentColumn) {
    if (parentRanges == null) {
      parentRanges = RowRanges.findRanges(parentRowIndexes, rowCount);
    }
    return parentRanges == null
        ? parentColumn.gather(parentRowIndexes, 0, rowCount, arena)
        : parentRanges.selectRows(parentColumn, arena);
  }

  private @Nullable Column findResult(Evaluator evaluator) {
    Column result = results.get(evaluator);
    if (result != null || parent == null) {
      return result;
    }
    result = parent.findResult(evaluator);
    if (result != null) {
      result = selectOwnRows(result);
      results.put(evaluator, result);
    }
    return result;
  }
}
