package dev.keelson.execution.stream.ordered;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.memory.BatchSizes;
import dev.keelson.execution.stream.change.Changes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * The rows of one key in a B+ tree whose inner pages count and aggregate the rows of each child. A
 * change, a search by value or by position, and the aggregate of a prefix each read one path.
 *
 * <p>A page is split when it is full and removed when it is empty, but never merged. The height is
 * therefore logarithmic in the most rows that the key has had.
 */
final class RowTree {
  private static final long MAX_PAGE_BYTES = 32 << 10;

  /** A test that is false for a prefix of the rows, and true for the others. */
  @FunctionalInterface
  interface RowCondition {
    boolean testRow(RowBatch rows, int rowIndex);
  }

  private final KeyPages pages;
  private final int treeIndex;
  private final TreeLayout layout;
  private final int maxLeafRowCount;
  private long readRowCount;

  RowTree(KeyPages pages, int treeIndex, TreeLayout layout, int maxLeafRowCount) {
    this.pages = pages;
    this.treeIndex = treeIndex;
    this.layout = layout;
    this.maxLeafRowCount = maxLeafRowCount;
  }

  TreeLayout getLayout() {
    return layout;
  }

  /** Returns the count of rows and entries that changes and scans have read so far. */
  long getReadRowCount() {
    return readRowCount;
  }

  long getRowCount() {
    return layout.countRows(readRoot());
  }

  private TreePage readRoot() {
    long rootId = pages.getRootId(treeIndex);
    return rootId == KeyPages.NO_PAGE
        ? new TreePage(true, RowBatches.createEmpty(layout.getTypes()))
        : pages.readPage(rootId, layout);
  }

  private TreePage readChild(TreePage parent, int index) {
    return pages.readPage(layout.getChildPageId(parent.rows(), index), layout);
  }

  /** Returns the position of the first row that satisfies {@code condition}, or the row count. */
  long findPosition(RowCondition condition) {
    long position = 0;
    for (TreePage page = readRoot(); ; ) {
      int low = 0;
      for (int high = page.rows().getRowCount(); low < high; ) {
        int middle = (low + high) >>> 1;
        if (condition.testRow(page.rows(), middle)) {
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      if (page.isLeaf()) {
        return position + low;
      }
      for (int index = 0; index < low; index++) {
        position += layout.getChildRowCount(page.rows(), index);
      }
      if (low == page.rows().getRowCount()) {
        return position;
      }
      page = readChild(page, low);
    }
  }

  /**
   * Passes each page on the path to {@code position} to {@code visitor}, with the index of its row
   * or entry.
   */
  private void visitPath(long position, ObjIntConsumer<TreePage> visitor) {
    long offset = position;
    TreePage page = readRoot();
    while (!page.isLeaf()) {
      int index = 0;
      while (index < page.rows().getRowCount()
          && offset >= layout.getChildRowCount(page.rows(), index)) {
        offset -= layout.getChildRowCount(page.rows(), index++);
      }
      visitor.accept(page, index);
      if (index == page.rows().getRowCount()) {
        return;
      }
      page = readChild(page, index);
    }
    visitor.accept(page, (int) offset);
  }

  /** Returns the aggregates of the rows before {@code endPosition}. */
  TreeLayout.Summary summarizeRows(long endPosition) {
    TreeLayout.Summary summary = layout.new Summary();
    visitPath(endPosition, summary::addRows);
    return summary;
  }

  /**
   * Returns the rows from {@code start} up to {@code end} or the end of a leaf, which is at least
   * one.
   */
  RowBatch readRows(long start, long end) {
    List<RowBatch> result = new ArrayList<>(1);
    visitPath(
        start,
        (page, index) -> {
          if (page.isLeaf()) {
            result.add(
                page.rows()
                    .slice(index, (int) Math.min(end - start, page.rows().getRowCount() - index)));
          }
        });
    readRowCount += result.getFirst().getRowCount();
    return result.getFirst();
  }

  void emitRows(long start, long end, BatchConsumer output) {
    for (long position = start; position < end; ) {
      RowBatch rows = readRows(position, end);
      output.addBatch(rows);
      position += rows.getRowCount();
    }
  }

  /** Applies {@code changes}, which are in the tree's order and give equal rows equal weights. */
  void applyChanges(RowBatch changes) {
    TreePage root = readRoot();
    long rootId = pages.getRootId(treeIndex);
    root = new Update(changes).updatePage(root, true);
    while (countPieces(root) > 1) {
      RowBatchBuilder entries = RowBatchBuilder.forTypes(layout.getEntryTypes(), 0);
      writePieces(rootId, root, entries);
      root = new TreePage(false, entries.build());
      rootId = KeyPages.NO_PAGE;
    }
    boolean hasOneChild = !root.isLeaf() && root.rows().getRowCount() == 1;
    if (hasOneChild || root.rows().getRowCount() == 0) {
      if (rootId != KeyPages.NO_PAGE) {
        pages.deletePage(rootId);
      }
      rootId = hasOneChild ? layout.getChildPageId(root.rows(), 0) : KeyPages.NO_PAGE;
    } else {
      rootId = rootId == KeyPages.NO_PAGE ? pages.allocateId() : rootId;
      pages.writePage(rootId, treeIndex, root);
    }
    pages.setRootId(treeIndex, rootId);
  }

  /** Undoes {@link #applyChanges}. */
  void revertChanges(RowBatch changes) {
    long[] weights =
        Arrays.stream(Changes.getWeights(changes), 0, changes.getRowCount())
            .map(weight -> -weight)
            .toArray();
    applyChanges(Changes.addWeights(Changes.removeWeights(changes), weights));
  }

  /**
   * Each piece of an inner page has two entries, so every level has fewer pages than the one below.
   */
  private int countPieces(TreePage page) {
    int count = page.rows().getRowCount();
    int maxCount = page.isLeaf() ? maxLeafRowCount : Math.max(3, maxLeafRowCount / 2);
    long pieceCount =
        Math.max(
            Math.ceilDiv(count, maxCount),
            Math.ceilDiv(BatchSizes.computeCopyBytes(page.rows()), MAX_PAGE_BYTES));
    return count == 0
        ? 0
        : Math.clamp(pieceCount, 1, page.isLeaf() ? count : Math.max(1, count / 2));
  }

  /**
   * Stores {@code page} in as many pages as it needs, of which the first has {@code pageId} unless
   * that is none.
   */
  private void writePieces(long pageId, TreePage page, RowBatchBuilder entries) {
    int pieceCount = countPieces(page);
    if (pieceCount == 0) {
      pages.deletePage(pageId);
    }
    long count = page.rows().getRowCount();
    for (int index = 0; index < pieceCount; index++) {
      int start = (int) (count * index / pieceCount);
      TreePage piece =
          pieceCount == 1
              ? page
              : new TreePage(
                  page.isLeaf(),
                  page.rows().slice(start, (int) (count * (index + 1) / pieceCount) - start));
      long pieceId = index == 0 && pageId != KeyPages.NO_PAGE ? pageId : pages.allocateId();
      pages.writePage(pieceId, treeIndex, piece);
      layout.appendEntry(pieceId, piece, entries);
    }
  }

  /** Merges sorted changes into the pages, from left to right. */
  private final class Update {
    private final RowBatch rows;
    private final long[] weights;
    private int nextIndex;

    Update(RowBatch changes) {
      rows = Changes.removeWeights(changes);
      weights = Changes.getWeights(changes);
    }

    /**
     * Returns the new content of {@code page}, of any size. The last page of a level takes all
     * remaining changes.
     */
    TreePage updatePage(TreePage page, boolean isLast) {
      readRowCount += page.rows().getRowCount();
      return new TreePage(
          page.isLeaf(),
          page.isLeaf() ? updateLeaf(page.rows(), isLast) : updateEntries(page, isLast));
    }

    private boolean hasChangeUpTo(RowBatch stored, int index) {
      return nextIndex < rows.getRowCount()
          && layout.getOrder().compareRows(rows, nextIndex, stored, index) <= 0;
    }

    private RowBatch updateEntries(TreePage page, boolean isLast) {
      RowBatch entries = page.rows();
      RowBatchBuilder result =
          RowBatchBuilder.forTypes(layout.getEntryTypes(), entries.getRowCount() + 1);
      int copiedCount = 0;
      for (int index = 0;
          index < entries.getRowCount() && nextIndex < rows.getRowCount();
          index++) {
        boolean isLastChild = isLast && index == entries.getRowCount() - 1;
        if (isLastChild || hasChangeUpTo(entries, index)) {
          result.appendRange(entries, copiedCount, index - copiedCount);
          writePieces(
              layout.getChildPageId(entries, index),
              updatePage(readChild(page, index), isLastChild),
              result);
          copiedCount = index + 1;
        }
      }
      result.appendRange(entries, copiedCount, entries.getRowCount() - copiedCount);
      return result.build();
    }

    /**
     * Copies of the leaf's last row can continue in the next leaf, which gets the deletions that
     * remain.
     */
    private RowBatch updateLeaf(RowBatch stored, boolean isLast) {
      int storedCount = stored.getRowCount();
      RowBatchBuilder result = RowBatchBuilder.forTypes(layout.getTypes(), storedCount + 1);
      int copiedCount = 0;
      while (copiedCount < storedCount && hasChangeUpTo(stored, storedCount - 1)) {
        int index = layout.getOrder().findBound(stored, copiedCount, rows, nextIndex, false);
        result.appendRange(stored, copiedCount, index - copiedCount);
        copiedCount = index;
        if (weights[nextIndex] > 0) {
          result.appendRow(rows, nextIndex);
        } else if (layout.getOrder().compareRows(rows, nextIndex, stored, index) == 0) {
          copiedCount++;
        }
        nextIndex++;
      }
      result.appendRange(stored, copiedCount, storedCount - copiedCount);
      for (; isLast && nextIndex < rows.getRowCount(); nextIndex++) {
        if (weights[nextIndex] > 0) {
          result.appendRow(rows, nextIndex);
        }
      }
      return result.build();
    }
  }
}
