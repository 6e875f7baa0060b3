package dev.keelson.worker.shuffle;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import java.util.stream.LongStream;

/**
 * The rows of merged groups whose maps a reader already had from another source. A row is
 * identified by its position in the {@link SliceData}.
 */
final class DuplicateRows {
  private final RangeSet<Long> ranges = TreeRangeSet.create();

  void addRows(long startRow, long endRow) {
    ranges.add(Range.closedOpen(startRow, endRow));
  }

  /**
   * Adds those of the rows {@code [startRow, endRow)} of {@code source}, moved to {@code
   * targetRow}.
   */
  void copyRows(DuplicateRows source, long startRow, long endRow, long targetRow) {
    long shift = targetRow - startRow;
    for (Range<Long> range :
        source.ranges.subRangeSet(Range.closedOpen(startRow, endRow)).asRanges()) {
      addRows(range.lowerEndpoint() + shift, range.upperEndpoint() + shift);
    }
  }

  /** Returns a consumer of all rows, in order, that passes the others to {@code output}. */
  BatchConsumer createFilter(BatchConsumer output) {
    return new BatchConsumer() {
      private long endRow;

      @Override
      public void addBatch(RowBatch batch) {
        long startRow = endRow;
        endRow += batch.getRowCount();
        Range<Long> batchRows = Range.closedOpen(startRow, endRow);
        if (!ranges.intersects(batchRows)) {
          output.addBatch(batch);
          return;
        }
        int[] rows =
            ranges.complement().subRangeSet(batchRows).asRanges().stream()
                .flatMapToLong(
                    range -> LongStream.range(range.lowerEndpoint(), range.upperEndpoint()))
                .mapToInt(row -> (int) (row - startRow))
                .toArray();
        output.addBatch(batch.gather(rows, 0, rows.length));
      }

      @Override
      public boolean retainsBatches() {
        return output.retainsBatches();
      }
    };
  }
}
