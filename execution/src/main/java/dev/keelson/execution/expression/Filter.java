package dev.keelson.execution.expression;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.expression.function.kernel.ExpressionMemory;
import java.util.List;

/** A compiled condition. Not thread-safe. */
public final class Filter {
  private final List<Evaluator> conjuncts;
  private final ExpressionMemory memory;
  private final ArrayArena arena = ArrayArena.createReusing();

  Filter(List<Evaluator> conjuncts, ExpressionMemory memory) {
    this.memory = memory;
    this.conjuncts = conjuncts;
  }

  /**
   * Writes the ascending indexes of the rows whose condition is true and returns their count.
   *
   * @param selectedRowIndexes has at least one element per row of {@code batch}
   */
  public int selectRows(RowBatch batch, int[] selectedRowIndexes) {
    int selectedCount = selectRows(new Scope(batch, arena), selectedRowIndexes);
    arena.releaseArrays();
    memory.releaseResults();
    return selectedCount;
  }

  int selectRows(Scope scope, int[] selectedRowIndexes) {
    Selection selection = new Selection(scope, selectedRowIndexes);
    int appliedCount = selection.applyDenseConjuncts(conjuncts);
    for (Evaluator conjunct : conjuncts.subList(appliedCount, conjuncts.size())) {
      if (selection.getCount() == 0) {
        break;
      }
      selection.retainTrueRows(selection.evaluateCondition(conjunct));
    }
    return selection.getCount();
  }
}
