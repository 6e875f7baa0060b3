package dev.keelson.execution.stream;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.memory.BatchSizes;
import dev.keelson.execution.memory.PartitionedSpill;
import dev.keelson.execution.stream.body.RowSource;
import dev.keelson.execution.stream.change.Changes;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sums the weights of equal rows, so that an insertion and a deletion cancel each other. Beyond
 * twice its scope's buffer size it divides the rows among spill files.
 */
final class ChangeBuffer {
  private final List<DataType> types;
  private final SpillScope scope;
  private final int spillLevel;
  private GroupTable rows;
  private long[] weights = new long[0];
  private @Nullable PartitionedSpill spill;

  /** Creates a buffer of rows of {@code types}, which do not include the weight. */
  ChangeBuffer(List<DataType> types, SpillScope scope) {
    this(types, scope, 0);
  }

  private ChangeBuffer(List<DataType> types, SpillScope scope, int spillLevel) {
    this.types = types;
    this.scope = scope;
    this.spillLevel = spillLevel;
    this.rows = new GroupTable(types);
  }

  /**
   * Returns a buffer in which {@code added} have positive weights and {@code removed} negative
   * ones.
   */
  static ChangeBuffer subtractRows(
      List<DataType> types, RowSource added, RowSource removed, SpillScope scope) {
    ChangeBuffer buffer = new ChangeBuffer(types, scope);
    added.emitRows(batch -> buffer.addRows(batch, Changes.INSERTION));
    removed.emitRows(batch -> buffer.addRows(batch, Changes.DELETION));
    return buffer;
  }

  boolean isEmpty() {
    return rows.getGroupCount() == 0 && spill == null;
  }

  /** Adds rows that end with their weights. */
  void addChanges(RowBatch changes) {
    RowBatches.emitInPieces(changes, this::addPiece);
  }

  void addRows(RowBatch batch, long weight) {
    addChanges(Changes.addWeights(batch, weight));
  }

  private void addPiece(RowBatch changes) {
    int[] groupIndexes = new int[changes.getRowCount()];
    rows.findOrAddGroups(Changes.removeWeights(changes), groupIndexes);
    if (weights.length < rows.getGroupCount()) {
      weights = Arrays.copyOf(weights, 2 * rows.getGroupCount());
    }
    long[] addedWeights = Changes.getWeights(changes);
    for (int rowIndex = 0; rowIndex < groupIndexes.length; rowIndex++) {
      weights[groupIndexes[rowIndex]] += addedWeights[rowIndex];
    }
    // The buffer of a partition exists only while it is emitted.
    long maxBytes = spillLevel == 0 ? scope.getMaxRetainedBytes() : scope.getMaxBufferBytes();
    if (rows.getRetainedBytes() > 2 * maxBytes
        && rows.getGroupCount() > PartitionedSpill.PARTITION_COUNT
        && spillLevel < PartitionedSpill.LEVEL_COUNT) {
      spillRows();
    }
  }

  private PartitionedSpill spillRows() {
    if (spill == null) {
      spill = scope.createPartitions(types, spillLevel);
    }
    emitTotalsInMemory(spill::addBatch);
    rows = new GroupTable(types);
    weights = new long[0];
    return spill;
  }

  /** Returns the rows whose total weight has the sign of {@code weight}, that many times each. */
  RowSource getRows(long weight) {
    return output -> emitRows(weight, output);
  }

  void emitRows(long weight, BatchConsumer output) {
    visitPartitions(partition -> partition.emitRowsInMemory(weight, output));
  }

  /** Emits each distinct row once, followed by its total weight, which may be 0. */
  void emitTotals(BatchConsumer output) {
    visitPartitions(partition -> partition.emitTotalsInMemory(output));
  }

  /** Passes buffers to {@code visitor} that have all their rows in memory, and no row in common. */
  private void visitPartitions(Consumer<ChangeBuffer> visitor) {
    if (spill == null) {
      visitor.accept(this);
      return;
    }
    PartitionedSpill partitions = spillRows();
    for (int index = 0; index < PartitionedSpill.PARTITION_COUNT; index++) {
      ChangeBuffer partition = new ChangeBuffer(types, scope, spillLevel + 1);
      partitions.getFile(index).readBatches().forEachRemaining(partition::addChanges);
      partition.visitPartitions(visitor);
    }
  }

  private void emitTotalsInMemory(BatchConsumer output) {
    int rowCount = computeBatchRowCount();
    for (int start = 0; start < rows.getGroupCount(); start += rowCount) {
      int count = Math.min(rowCount, rows.getGroupCount() - start);
      output.addBatch(
          Changes.addWeights(
              rows.getKeys(start, count), Arrays.copyOfRange(weights, start, start + count)));
    }
  }

  private int computeBatchRowCount() {
    return BatchSizes.limitRowCount(
        RowBatch.TARGET_ROW_COUNT, rows.getRetainedBytes() / Math.max(1, rows.getGroupCount()));
  }

  private void emitRowsInMemory(long weight, BatchConsumer output) {
    int[] groupIndexes = new int[computeBatchRowCount()];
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
