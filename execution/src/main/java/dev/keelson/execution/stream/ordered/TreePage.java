package dev.keelson.execution.stream.ordered;

import dev.keelson.columnar.RowBatch;

/**
 * A node of a {@link RowTree}.
 *
 * @param rows the rows of a leaf, or the entries of {@link TreeLayout}
 */
record TreePage(boolean isLeaf, RowBatch rows) {}
