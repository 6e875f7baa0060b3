package dev.keelson.execution.stream.ordered;

import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.stream.ordered.OrderedRows.Results;
import java.util.List;

/** Computes the effect of a change on the result of one key, from the trees of its rows. */
interface TreeEvaluator {
  /** Returns the layout of each tree. All trees have all rows. */
  List<TreeLayout> listLayouts();

  /**
   * Applies {@code changes}, whose rows all have the {@code key}, to {@code trees}. If the new
   * result has an error, it throws that and leaves the trees with their former rows.
   */
  void applyChanges(RowBatch key, RowBatch changes, List<RowTree> trees, Results results);
}
