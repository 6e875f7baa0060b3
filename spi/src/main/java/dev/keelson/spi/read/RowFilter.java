package dev.keelson.spi.read;

import dev.keelson.columnar.RowBatch;
import java.util.List;

/**
 * A condition that each row satisfies unless it has no effect on the result. It cannot fail, so a
 * reader may apply it to any rows, in any order, or not at all.
 *
 * @param columnIndexes the columns that {@code selector} receives, in its order
 */
public record RowFilter(List<Integer> columnIndexes, Selector selector) {
  /** Evaluates the condition. */
  @FunctionalInterface
  public interface Selector {
    /**
     * Writes the ascending indexes of the rows that pass and returns their count.
     *
     * @param selectedRowIndexes has at least one element per row of {@code batch}
     */
    int selectRows(RowBatch batch, int[] selectedRowIndexes);
  }

  public RowFilter withColumnIndexes(List<Integer> newColumnIndexes) {
    return new RowFilter(newColumnIndexes, selector);
  }
}
