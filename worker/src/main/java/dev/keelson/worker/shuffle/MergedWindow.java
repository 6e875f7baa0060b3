package dev.keelson.worker.shuffle;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.PackedBlockEncoder;
import dev.keelson.columnar.PartitionedRows;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowPacker;
import dev.keelson.columnar.RowScatterer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A range of partitions of many grouped segments, with each partition's rows in large blocks. */
final class MergedWindow {
  private static final int MAX_RUN_ROW_COUNT = 64 << 10;
  private static final int CHUNK_OVERHEAD_BYTES = 96;

  private final int firstPartition;
  private final SliceData[] partitions;
  private final AtomicInteger unreadPartitionCount;
  private long memoryBytes;

  /**
   * Reads the partitions {@code [firstPartition, firstPartition + width)} of {@code segments}.
   *
   * @throws InvalidInputException if one of the segments is corrupt or deleted
   */
  MergedWindow(List<Segment> segments, int firstPartition, int width) {
    this.firstPartition = firstPartition;
    this.partitions = new SliceData[width];
    this.unreadPartitionCount = new AtomicInteger(width);
    Arrays.setAll(partitions, _ -> new SliceData());
    SliceData mixedBlocks = new SliceData();
    for (Segment segment : segments) {
      int endPartition = firstPartition + width;
      SegmentIndex index = segment.getIndex(firstPartition, endPartition);
      int entry = index.findEntry(firstPartition);
      // Consecutive entries with several partitions each become one read of the file.
      int firstMixedEntry = entry;
      for (int start; (start = index.getPartitionStart(entry)) < endPartition; entry++) {
        if (index.getPartitionStart(entry + 1) - start == 1) {
          segment.appendEntries(index, firstMixedEntry, entry, mixedBlocks);
          segment.appendEntries(index, entry, entry + 1, partitions[start - firstPartition]);
          firstMixedEntry = entry + 1;
        }
      }
      segment.appendEntries(index, firstMixedEntry, entry, mixedBlocks);
    }
    Splitter splitter = new Splitter();
    BlockReader.decodeRows(mixedBlocks, splitter);
    splitter.encodeRun();
    for (SliceData partition : partitions) {
      memoryBytes += CHUNK_OVERHEAD_BYTES * (2L + partition.getChunks().size());
    }
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  /** Appends this window's part of the partitions {@code [start, end)} to {@code target}. */
  void appendPartitions(int start, int end, boolean isDivided, SliceData target) {
    int endIndex = Math.min(end - firstPartition, partitions.length);
    for (int index = Math.max(0, start - firstPartition); index < endIndex; index++) {
      partitions[index].getChunks().forEach(target::addChunk);
      target.addRows(partitions[index].getRowCount());
      if (isDivided) {
        target.finishPartition();
      }
      unreadPartitionCount.decrementAndGet();
    }
  }

  /** Returns whether as many partitions have been read as this window has. */
  boolean isConsumed() {
    return unreadPartitionCount.get() <= 0;
  }

  /** Sorts rows by their partition column and encodes them without it. */
  private final class Splitter implements BatchConsumer {
    private final PackedBlockEncoder encoder = new PackedBlockEncoder();
    private @Nullable RowScatterer scatterer;

    @Override
    public boolean retainsBatches() {
      return false;
    }

    @Override
    public void addBatch(RowBatch batch) {
      int partitionColumn = batch.getColumnCount() - 1;
      if (scatterer == null) {
        List<ColumnLayout> layouts =
            batch.getColumns().stream().limit(partitionColumn).map(Column::getLayout).toList();
        // The last partition takes the rows of blocks that extend beyond this window.
        scatterer = new RowScatterer(RowPacker.forBlocks(layouts), partitions.length + 1);
      }
      long[] values = batch.getLongColumn(partitionColumn).getValues();
      int[] indexes = new int[batch.getRowCount()];
      for (int row = 0; row < indexes.length; row++) {
        int index = (int) values[row] - firstPartition;
        indexes[row] = Math.min(index & Integer.MAX_VALUE, partitions.length);
      }
      scatterer.addRows(batch, indexes);
      if (scatterer.getRowCount() >= MAX_RUN_ROW_COUNT) {
        encodeRun();
      }
    }

    void encodeRun() {
      if (scatterer == null || scatterer.getRowCount() == 0) {
        return;
      }
      try (PartitionedRows rows = scatterer.sortRows()) {
        for (int index = 0; index < partitions.length; index++) {
          SliceData partition = partitions[index];
          partition.addRows(rows.getRowCount(index));
          memoryBytes +=
              encoder.writeBlocks(
                  rows,
                  index,
                  index + 1,
                  (bytes, length) ->
                      partition.addChunk(
                          new Chunk.InMemory(ByteBuffer.wrap(Arrays.copyOf(bytes, length)))));
        }
      }
    }
  }
}
