package dev.keelson.execution.stream;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.hash.GroupTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Sums the weights of equal rows, so that an insertion and a deletion cancel each other. */
final class ChangeBuffer {
  private final GroupTable rows;
  private long[] weights = new long[0];

  /** Creates a buffer of rows of {@code types}, which do not include the weight. */
  ChangeBuffer(List<DataType> types) {
    rows = new GroupTable(types);
  }

  /** Adds rows that end with their weights. */
  void addChanges(RowBatch changes) {
    RowBatches.emitInPieces(
        changes,
        piece -> {
          int[] groupIndexes = new int[piece.getRowCount()];
          rows.findOrAddGroups(Changes.removeWeights(piece), groupIndexes);
          if (weights.length < rows.getGroupCount()) {
            weights = Arrays.copyOf(weights, 2 * rows.getGroupCount());
          }
          long[] pieceWeights = Changes.getWeights(piece);
          for (int rowIndex = 0; rowIndex < groupIndexes.length; rowIndex++) {
            weights[groupIndexes[rowIndex]] += pieceWeights[rowIndex];
          }
        });
  }

  void addRows(RowBatch batch, long weight) {
    addChanges(Changes.addWeights(batch, weight));
  }

  /** Returns the rows whose total weight has the sign of {@code weight}, that many times each. */
  List<RowBatch> getRows(long weight) {
    List<RowBatch> batches = new ArrayList<>();
    emitRows(weight, batches::add);
    return batches;
  }

  void emitRows(long weight, BatchConsumer output) {
    int[] groupIndexes = new int[RowBatch.TARGET_ROW_COUNT];
    int count = 0;
    for (int groupIndex = 0; groupIndex < rows.getGroupCount(); groupIndex++) {
      for (long copy = weights[groupIndex] * weight; copy > 0; copy--) {
        groupIndexes[count++] = groupIndex;
        if (count == groupIndexes.length) {
          output.addBatch(rows.gatherKeys(groupIndexes, count));
          count = 0;
        }
      }
    }
    if (count > 0) {
      output.addBatch(rows.gatherKeys(groupIndexes, count));
    }
  }
}
