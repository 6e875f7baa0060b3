package dev.keelson.execution.window;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.aggregation.Accumulator;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.sort.RowSet;
import dev.keelson.execution.sort.SortedRows;
import java.util.Arrays;

/**
 * An aggregate with mergeable state over whole partitions. Each partition of a chunk is a group,
 * and only the last one needs rows from beyond the chunk.
 */
final class PartitionAggregate implements WindowFunction {
  private final FrameArguments arguments;
  private final SortedRows rows;
  private final RowSet partitionStarts;

  /** The state of the previous chunk's last partition, which ends at {@code carriedEnd}. */
  private RowBatch carriedState = new RowBatch(0);

  private int carriedEnd;

  PartitionAggregate(FrameArguments arguments, WindowRows window) {
    this.arguments = arguments;
    this.rows = window.getRows();
    this.partitionStarts = window.getPartitionStarts();
  }

  @Override
  public Column computeChunk(Chunk chunk) {
    int offset = chunk.getOffset();
    int count = chunk.getRowCount();
    int[] groupIndexes = partitionStarts.numberRanges(offset, count);
    int lastGroup = groupIndexes[count - 1];
    Accumulator accumulator = arguments.acquireAccumulator();
    accumulator.ensureCapacity(lastGroup + 2);
    int[] inputGroups = groupIndexes;
    if (carriedEnd > offset) {
      accumulator.mergeStates(new int[] {0}, carriedState);
      // The carried state already has these rows, so they go to an unused group.
      inputGroups = groupIndexes.clone();
      Arrays.fill(inputGroups, 0, Math.min(count, carriedEnd - offset), lastGroup + 1);
    }
    if (carriedEnd < offset + count) {
      accumulator.addRows(
          inputGroups,
          arguments.selectArguments(chunk.getBatch().selectColumns(arguments.getColumnIndexes())));
      carriedEnd = partitionStarts.findMember(partitionStarts.countMembersBefore(offset + count));
      addFollowingRows(accumulator, lastGroup, offset + count);
      carriedState =
          new RowBatch(
              1, accumulator.gatherStates(new int[] {lastGroup}, 1).toArray(Column[]::new));
    }
    return accumulator
        .gatherResults(GroupTable.createSequence(0, lastGroup + 1), lastGroup + 1)
        .gather(groupIndexes, 0, count, chunk.getArena());
  }

  private void addFollowingRows(Accumulator accumulator, int groupIndex, int firstRow) {
    int[] groupIndexes = new int[Math.min(rows.getChunkRowCount(), carriedEnd - firstRow)];
    Arrays.fill(groupIndexes, groupIndex);
    for (int start = firstRow; start < carriedEnd; start += groupIndexes.length) {
      int count = Math.min(groupIndexes.length, carriedEnd - start);
      accumulator.addRows(
          groupIndexes,
          arguments.selectArguments(rows.readRange(arguments.getColumnIndexes(), start, count)));
    }
  }
}
