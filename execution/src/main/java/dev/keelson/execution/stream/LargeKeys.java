package dev.keelson.execution.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.stream.StoredInput.KeySet;
import dev.keelson.execution.stream.StoredInput.Selection;
import dev.keelson.execution.stream.body.RowSource;
import dev.keelson.execution.stream.change.ChangeEvaluator;
import dev.keelson.execution.stream.change.Changes;
import dev.keelson.execution.stream.ordered.OrderedRows;
import dev.keelson.execution.stream.ordered.OrderedRows.KeyTrees;
import dev.keelson.execution.stream.ordered.PageStore;
import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.execution.stream.state.KeyedRows;
import dev.keelson.execution.stream.state.RowsByKey;
import dev.keelson.protocol.plan.PlanNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the changes of the keys of an {@link IncrementalOperator} that have too many rows to
 * evaluate them all. Such a key moves from its list to {@link OrderedRows} at a change, which also
 * migrates the lists of earlier releases.
 *
 * <p>Invariant: a key has rows in its list or in its trees, never in both.
 */
final class LargeKeys {
  /** With fewer leaves, the evaluation of all rows of many keys at once is faster. */
  private static final int MIN_LEAF_COUNT = 4;

  /** Decides whether a data error in the result of one key may wait for the barrier. */
  @FunctionalInterface
  interface ErrorHandler {
    /** Throws {@code error}, or takes over {@code changes}, which end with their weights. */
    void deferChanges(RowBatch changes, KeelsonException error);
  }

  /**
   * The changes of the other keys.
   *
   * @param readRowCount the cost of the applied changes
   */
  record Remainder(List<RowBatch> insertions, List<RowBatch> deletions, long readRowCount) {}

  private final StoredInput lists;
  private final OperatorState state;
  private final OperatorContext context;
  private final List<DataType> resultTypes;
  private final OrderedRows ordered;
  private final long maxListRowCount;

  /** Is opened for the first tree, so that other operators need no second lookup per key. */
  private @Nullable PageStore store;

  /** {@code body} is as in {@link OrderedRows}. */
  LargeKeys(
      PlanNode body,
      StoredInput lists,
      List<DataType> resultTypes,
      OperatorState state,
      OperatorContext context) {
    this.lists = lists;
    this.state = state;
    this.context = context;
    this.resultTypes = resultTypes;
    int leafRowCount = state.getStoreSizes().getLeafRowCount();
    ordered = new OrderedRows(body, lists.getTypes(), leafRowCount, context);
    maxListRowCount = (long) MIN_LEAF_COUNT * leafRowCount;
    if (state.hasRestoredStore(StoreNames.ORDERED_ROWS)) {
      var _ = openStore();
    }
  }

  private PageStore openStore() {
    if (store == null) {
      store =
          new PageStore(
              state.openStore(
                  StoreNames.ORDERED_ROWS,
                  ImmutableList.<DataType>builder()
                      .addAll(lists.getKeyTypes())
                      .add(DataType.BIGINT)
                      .build()));
    }
    return store;
  }

  /**
   * Applies the changes of the large ones among {@code keys}, or returns nothing and has no effect
   * if there is none. Otherwise {@code selection} is outdated afterwards.
   *
   * @param keys has one part for each of the {@code insertionCount} batches of insertions, and then
   *     the deletions
   */
  Optional<Remainder> applyChanges(
      KeySet keys,
      int insertionCount,
      Selection selection,
      ChangeEvaluator.Output output,
      ErrorHandler errors) {
    if (store == null && !ordered.canEvaluate()) {
      return Optional.empty();
    }
    Map<Integer, KeyTrees> treesByKey =
        store == null ? new HashMap<>() : ordered.findTrees(openStore(), keys.columns());
    if (moveOutdatedTrees(keys, treesByKey)) {
      openStore().flushPages();
      return Optional.of(selectRemainder(keys, insertionCount, new BitSet(), 0));
    }
    BitSet largeKeys =
        ordered.canEvaluate() ? findLongLists(keys, insertionCount, selection) : new BitSet();
    treesByKey.keySet().forEach(largeKeys::set);
    if (largeKeys.isEmpty()) {
      return Optional.empty();
    }
    RowsByKey rowsByKey = new RowsByKey(keys.parts(), keys.columns().getRowCount());
    long readRowCount = 0;
    try (SpillScope scope = new SpillScope(context)) {
      ChangeBuffer difference = new ChangeBuffer(resultTypes, scope);
      for (int keyIndex : largeKeys.stream().toArray()) {
        KeyTrees trees = treesByKey.remove(keyIndex);
        readRowCount +=
            applyKeyChanges(
                trees == null ? moveToTrees(keys.columns().slice(keyIndex, 1)) : trees,
                gatherChanges(keys, insertionCount, rowsByKey, keyIndex),
                difference,
                errors);
      }
      openStore().flushPages();
      // Deletions go first, so that no consumer sees two rows of a unique key.
      for (long weight : new long[] {Changes.DELETION, Changes.INSERTION}) {
        difference.emitRows(weight, rows -> output.emitRows(rows, weight));
      }
    }
    return Optional.of(selectRemainder(keys, insertionCount, largeKeys, readRowCount));
  }

  private BitSet findLongLists(KeySet keys, int insertionCount, Selection selection) {
    long[] rowCounts = selection.countNetRows();
    for (KeyedRows part : keys.parts().subList(0, insertionCount)) {
      for (int keyIndex : part.keyIndexes()) {
        rowCounts[keyIndex]++;
      }
    }
    BitSet longLists = new BitSet();
    IntStream.range(0, rowCounts.length)
        .filter(index -> rowCounts[index] > maxListRowCount)
        .forEach(longLists::set);
    return longLists;
  }

  private KeyTrees moveToTrees(RowBatch key) {
    try (SpillScope scope = new SpillScope(context)) {
      Selection list = lists.selectLists(key, scope);
      KeyTrees trees = ordered.createTrees(openStore(), key, list.readRows());
      list.replaceRows(RowSource.EMPTY);
      return trees;
    }
  }

  /**
   * An edit of the job can keep the rows but change the body, or let them expire. Returns whether
   * any key has moved.
   */
  private boolean moveOutdatedTrees(KeySet keys, Map<Integer, KeyTrees> treesByKey) {
    List<Integer> outdatedKeys =
        List.copyOf(Maps.filterValues(treesByKey, trees -> !trees.hasCurrentLayout()).keySet());
    for (int keyIndex : outdatedKeys) {
      try (SpillScope scope = new SpillScope(context)) {
        lists
            .selectLists(keys.columns().slice(keyIndex, 1), scope)
            .replaceRows(requireNonNull(treesByKey.get(keyIndex))::drainRows);
      }
    }
    return !outdatedKeys.isEmpty();
  }

  private RowBatch gatherChanges(
      KeySet keys, int insertionCount, RowsByKey rowsByKey, int keyIndex) {
    int start = rowsByKey.getStart(keyIndex);
    long[] weights = new long[rowsByKey.getEnd(keyIndex) - start];
    RowBatchBuilder rows = RowBatchBuilder.forTypes(lists.getTypes(), weights.length);
    for (int index = 0; index < weights.length; index++) {
      long reference = rowsByKey.getReference(start + index);
      rows.appendRow(
          keys.parts().get(RowsByKey.getPartIndex(reference)).rows(),
          RowsByKey.getRowIndex(reference));
      weights[index] =
          RowsByKey.getPartIndex(reference) < insertionCount ? Changes.INSERTION : Changes.DELETION;
    }
    return Changes.addWeights(rows.build(), weights);
  }

  private long applyKeyChanges(
      KeyTrees trees, RowBatch changes, ChangeBuffer difference, ErrorHandler errors) {
    try (SpillScope scope = new SpillScope(context)) {
      KeyResults results = new KeyResults(scope);
      long readRowCount = trees.applyChanges(changes, results);
      results.rows.emitRows(difference::addChanges);
      return readRowCount;
    } catch (KeelsonException e) {
      errors.deferChanges(changes, e);
      return 0;
    }
  }

  private static Remainder selectRemainder(
      KeySet keys, int insertionCount, BitSet appliedKeys, long readRowCount) {
    Remainder remainder = new Remainder(new ArrayList<>(), new ArrayList<>(), readRowCount);
    for (int index = 0; index < keys.parts().size(); index++) {
      RowBatch rows = keys.parts().get(index).selectKeys(key -> !appliedKeys.get(key)).rows();
      if (rows.getRowCount() > 0) {
        (index < insertionCount ? remainder.insertions() : remainder.deletions()).add(rows);
      }
    }
    return remainder;
  }

  /** Holds the results of a key, with their weights, until its evaluation has succeeded. */
  private final class KeyResults implements OrderedRows.Results {
    private final SpillScope scope;
    private RowBuffer rows;

    KeyResults(SpillScope scope) {
      this.scope = scope;
      rows = new RowBuffer(Changes.addWeightType(resultTypes), scope);
    }

    @Override
    public void addOldRows(RowBatch oldRows) {
      rows.addBatch(Changes.addWeights(oldRows, Changes.DELETION));
    }

    @Override
    public void addNewRows(RowBatch newRows) {
      rows.addBatch(Changes.addWeights(newRows, Changes.INSERTION));
    }

    @Override
    public void clearRows() {
      rows = new RowBuffer(Changes.addWeightType(resultTypes), scope);
    }
  }
}
