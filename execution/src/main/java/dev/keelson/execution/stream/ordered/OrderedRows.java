package dev.keelson.execution.stream.ordered;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.sort.ExternalSorter;
import dev.keelson.execution.stream.body.RowSource;
import dev.keelson.execution.stream.change.Changes;
import dev.keelson.protocol.plan.PlanNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The trees of the keys of one operator, and the evaluation of their changes. See
 * journal/ordered-state.md.
 */
public final class OrderedRows {
  /** The fixed cost of a change of one key, as a number of rows read. */
  private static final long ROWS_PER_EVALUATION = 512;

  /**
   * Receives the results of a key before and after a change. Their difference is the change of the
   * output.
   */
  public interface Results {
    void addOldRows(RowBatch rows);

    void addNewRows(RowBatch rows);

    /** Discards the rows so far. */
    void clearRows();
  }

  private final List<DataType> types;
  private final OperatorContext context;
  private final int maxLeafRowCount;
  private final @Nullable TreeEvaluator evaluator;
  private final long fingerprint;

  /**
   * {@code body} is the one operator of the node's body, or the default instance if no key may get
   * a tree.
   */
  public OrderedRows(
      PlanNode body, List<DataType> types, int maxLeafRowCount, OperatorContext context) {
    this.types = types;
    this.context = context;
    this.maxLeafRowCount = maxLeafRowCount;
    if (body.hasAggregate() && TreeAggregate.canEvaluate(body.getAggregate())) {
      evaluator = new TreeAggregate(body.getAggregate(), types);
    } else {
      evaluator =
          body.hasWindow() && TreeWindow.canEvaluate(body.getWindow())
              ? new TreeWindow(body.getWindow(), types, context)
              : null;
    }
    fingerprint =
        evaluator == null
            ? 0
            : Hashing.farmHashFingerprint64()
                .hashUnencodedChars(
                    evaluator.listLayouts().stream()
                        .map(TreeLayout::formatIdentity)
                        .toList()
                        .toString())
                .asLong();
  }

  public boolean canEvaluate() {
    return evaluator != null;
  }

  /** Returns the trees of those of {@code keys} that have some, by key index. */
  public Map<Integer, KeyTrees> findTrees(PageStore store, RowBatch keys) {
    BytesColumn headers = KeyPages.readHeaders(store, keys);
    Map<Integer, KeyTrees> treesByKey = new HashMap<>();
    for (int index = 0; index < keys.getRowCount(); index++) {
      if (!headers.isNull(index)) {
        RowBatch key = keys.slice(index, 1);
        byte[] header = headers.getBytes(index);
        treesByKey.put(index, new KeyTrees(key, new KeyPages(store, key, header)));
      }
    }
    return treesByKey;
  }

  /** Stores {@code rows} in new trees for {@code key}, which has none. */
  public KeyTrees createTrees(PageStore store, RowBatch key, RowSource rows) {
    KeyTrees result =
        new KeyTrees(
            key,
            new KeyPages(store, key, fingerprint, requireNonNull(evaluator).listLayouts().size()));
    for (RowTree tree : result.openTrees()) {
      try (ExternalSorter sorter =
          new ExternalSorter(
              "The rows of a large key", types, tree.getLayout().getOrder(), context)) {
        rows.emitRows(sorter);
        sorter.drainRows(
            Long.MAX_VALUE,
            sorted -> tree.applyChanges(Changes.addWeights(sorted, Changes.INSERTION)));
      }
    }
    result.pages.writeHeader();
    return result;
  }

  /** The trees of one key. Only one instance per key may be in use. */
  public final class KeyTrees {
    private final RowBatch key;
    private final KeyPages pages;

    private KeyTrees(RowBatch key, KeyPages pages) {
      this.key = key;
      this.pages = pages;
    }

    /** Returns false for the trees of another body, which allow only {@link #drainRows}. */
    public boolean hasCurrentLayout() {
      return evaluator != null && pages.getFingerprint() == fingerprint;
    }

    /** Passes the key's rows to {@code output}, and deletes the trees. */
    public void drainRows(BatchConsumer output) {
      pages.drainRows(types, output);
    }

    /**
     * Applies net {@code changes}. After a data error, the trees have their former rows.
     *
     * @return the cost, as a number of rows read
     */
    public long applyChanges(RowBatch changes, Results results) {
      List<RowTree> trees = openTrees();
      try {
        requireNonNull(evaluator).applyChanges(key, changes, trees, results);
      } finally {
        pages.writeHeader();
      }
      return ROWS_PER_EVALUATION + trees.stream().mapToLong(RowTree::getReadRowCount).sum();
    }

    private List<RowTree> openTrees() {
      List<TreeLayout> layouts = requireNonNull(evaluator).listLayouts();
      return IntStream.range(0, layouts.size())
          .mapToObj(index -> new RowTree(pages, index, layouts.get(index), maxLeafRowCount))
          .toList();
    }
  }
}
