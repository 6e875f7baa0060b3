package dev.keelson.worker.shuffle;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.protocol.plan.SubPartitioning;
import dev.keelson.protocol.shuffle.SliceRead;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The second pass of a task whose passes are finer than the sub-partitions that it has fetched. It
 * splits one fetched sub-partition at a time, on the task's thread, into a temporary file. See
 * journal/merged-pull.md. Not thread-safe.
 */
public final class RangeSplitter implements AutoCloseable {
  private final ExchangeInput input;
  // Treats each fetched sub-partition as a partition.
  private final SubPartitioning partitioning;
  private final Path temporaryDirectory;
  private final long maxRunBytes;
  private final Runnable batchListener;
  private @Nullable ChunkStore store;
  private SliceData split = new SliceData();
  private int splitIndex = -1;

  /**
   * Creates a splitter of the complete {@code input} into the passes of {@code passPartitioning}.
   *
   * @param batchListener runs before each batch, and may throw to end the work
   */
  public RangeSplitter(
      ExchangeInput input,
      SubPartitioning passPartitioning,
      Path temporaryDirectory,
      long maxRunBytes,
      Runnable batchListener) {
    int fetchedCount = passPartitioning.getFetchedSubPartitionCount();
    this.input = input;
    this.partitioning =
        passPartitioning.toBuilder()
            .setPartitionCount(passPartitioning.getPartitionCount() * fetchedCount)
            .setSubPartitionCount(passPartitioning.getSubPartitionCount() / fetchedCount)
            .build();
    this.temporaryDirectory = temporaryDirectory;
    this.maxRunBytes = maxRunBytes;
    this.batchListener = batchListener;
  }

  /** Passes the rows of {@code subPartition} to {@code output}. Calls should be in order. */
  public void readSubPartition(int subPartition, BatchConsumer output) {
    int width = partitioning.getSubPartitionCount();
    int fetchedIndex = subPartition / width;
    SliceRead read =
        SliceRead.newBuilder()
            .setSubPartitioning(partitioning)
            .setPartitionStart(subPartition)
            .build();
    if (input.hasSurplusRows()) {
      // A split would keep them. This is rare enough to decode the rows in each pass.
      input.readPartition(
          fetchedIndex, new SubPartitioner(read).createFilter(subPartition, output));
      return;
    }
    if (fetchedIndex != splitIndex) {
      close();
      BitSet allIndexes = new BitSet();
      allIndexes.set(0, width);
      store =
          new ChunkStore(
              new AtomicLong(), temporaryDirectory.resolve("range-" + UUID.randomUUID()));
      List<SliceData> blocks = List.of(input.selectBlocks(fetchedIndex));
      split =
          new SplitWriter(read, allIndexes, store, maxRunBytes, batchListener).splitGroups(blocks);
      splitIndex = fetchedIndex;
    }
    BlockReader.decodeRows(split.selectRows(subPartition % width), output);
  }

  /** Deletes the temporary file. */
  @Override
  public void close() {
    if (store != null) {
      store.closeStore(Runnable::run);
    }
  }
}
