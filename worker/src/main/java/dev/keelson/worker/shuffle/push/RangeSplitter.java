package dev.keelson.worker.shuffle.push;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.protocol.shuffle.SliceRead;
import dev.keelson.worker.shuffle.BlockReader;
import dev.keelson.worker.shuffle.SliceData;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * The runs that a task writes for itself, if it has fetched rows of its whole partition from the
 * sources instead of from owners. They have only the task's range. Not thread-safe.
 */
public final class RangeSplitter implements AutoCloseable {
  private final SliceRead range;
  private final PartitionRuns runs;

  public RangeSplitter(SliceRead range, Path temporaryDirectory) {
    this.range = range;
    this.runs =
        new PartitionRuns(
            temporaryDirectory.resolve("range-" + UUID.randomUUID()),
            range.getSubPartitioning().getSubPartitionCount(),
            Runnable::run);
  }

  /**
   * Writes the range's rows of {@code partitionRows} to the runs.
   *
   * @param progressListener runs before each block, and may throw to end the work
   */
  public void splitRows(SliceData partitionRows, long maxBufferedBytes, Runnable progressListener) {
    int count = runs.getSubPartitionCount();
    int partition = range.getPartitionStart() / count;
    new RunWriter(
            runs,
            range.getSubPartitioning(),
            partition,
            range.getPartitionStart() - partition * count,
            range.getPartitionEnd() - partition * count,
            maxBufferedBytes)
        .writePieces(List.of(partitionRows), progressListener);
  }

  /** Passes the rows of {@code subPartition}, counted over all partitions, to {@code output}. */
  public void readSubPartition(int subPartition, BatchConsumer output) {
    int index = subPartition % runs.getSubPartitionCount();
    SliceData data = new SliceData();
    runs.appendRuns(index, index + 1, data);
    BlockReader.decodeRows(data, output);
  }

  /** Deletes the runs. */
  @Override
  public void close() {
    runs.releaseRuns();
  }
}
