package dev.keelson.worker.shuffle;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BlockScatterer;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.PackedBlockEncoder;
import dev.keelson.columnar.PartitionedRows;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.protocol.shuffle.SliceRead;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Merges one partition of several maps, and stores its rows by sub-partition. Within a
 * sub-partition the rows stay in the order of their maps. Not thread-safe.
 */
final class SplitWriter {
  private static final int TARGET_BLOCK_ROW_COUNT = 2048;
  private static final int MIN_RUN_ROW_COUNT = 32 << 10;

  /** The JDK copies each write through a per-thread native buffer of the write's size. */
  private static final int MAX_WRITE_BYTES = 256 << 10;

  private final SubPartitioner partitioner;
  private final ChunkStore store;
  private final long maxRunBytes;
  private final Runnable batchListener;
  // Per sub-partition: its index if a task reads it, otherwise NO_PARTITION.
  private final int[] destinations;
  private final SliceData[] pieces;
  private final ByteWriter[] mapRowCounts;
  private final long[] currentMapRowCounts;
  private final PackedBlockEncoder encoder = new PackedBlockEncoder();
  private final ByteWriter buffer = new ByteWriter(0);
  private final List<Chunk> runChunks = new ArrayList<>();
  private final BlockScatterer scatterer;

  /**
   * Creates a writer of the partition of {@code read}.
   *
   * @param neededIndexes the sub-partitions to keep, counted within the partition
   * @param batchListener runs before each batch, and may throw to end the work
   */
  SplitWriter(
      SliceRead read,
      BitSet neededIndexes,
      ChunkStore store,
      long maxRunBytes,
      Runnable batchListener) {
    int count = read.getSubPartitioning().getSubPartitionCount();
    this.partitioner = new SubPartitioner(read);
    this.store = store;
    this.maxRunBytes = maxRunBytes;
    this.batchListener = batchListener;
    this.destinations = new int[count];
    this.scatterer =
        new BlockScatterer(
            ColumnIndexes.toArray(read.getSubPartitioning().getHashColumnsList()),
            count,
            this::computeDestinations);
    this.pieces = new SliceData[count];
    this.mapRowCounts = new ByteWriter[count];
    this.currentMapRowCounts = new long[count];
    Arrays.setAll(
        destinations, index -> neededIndexes.get(index) ? index : BlockScatterer.NO_PARTITION);
    Arrays.setAll(pieces, _ -> new SliceData());
    Arrays.setAll(mapRowCounts, _ -> new ByteWriter(0));
  }

  /**
   * Returns the rows of {@code groups} as one divided group.
   *
   * @throws InvalidInputException if one of them is corrupt or deleted
   */
  SliceData splitGroups(List<SliceData> groups) {
    for (SliceData group : groups) {
      BlockReader.readBlocks(group, this::addBlock);
      scatterer.flushBlocks();
      for (int index = 0; index < pieces.length; index++) {
        mapRowCounts[index].writeVarint(currentMapRowCounts[index]);
        currentMapRowCounts[index] = 0;
      }
    }
    writeRun();
    int[] maps = groups.stream().flatMapToInt(SliceData::streamMaps).toArray();
    SliceData result = new SliceData();
    for (int index = 0; index < pieces.length; index++) {
      pieces[index].getChunks().forEach(result::addChunk);
      result.addRows(pieces[index].getRowCount());
      ByteWriter counts = mapRowCounts[index];
      result.finishPartition(
          maps.length == groups.size()
              ? ByteString.copyFrom(counts.getArray(), 0, counts.getSize())
              : ByteString.EMPTY);
    }
    result.finishGroup(maps, 0, maps.length);
    return result;
  }

  private int addBlock(ByteReader block) {
    int rowCount = scatterer.addBlock(block);
    if (scatterer.getRetainedBytes() >= maxRunBytes
        || scatterer.getRowCount()
            >= Math.max(MIN_RUN_ROW_COUNT, TARGET_BLOCK_ROW_COUNT * pieces.length)) {
      writeRun();
    }
    return rowCount;
  }

  private int[] computeDestinations(RowBatch keys) {
    batchListener.run();
    int[] indexes = partitioner.computeKeyIndexes(keys);
    for (int row = 0; row < keys.getRowCount(); row++) {
      int index = indexes[row];
      indexes[row] = destinations[index];
      currentMapRowCounts[index] += ~destinations[index] >>> (Integer.SIZE - 1);
    }
    return indexes;
  }

  private void writeRun() {
    long[] byteCounts = new long[pieces.length];
    try (PartitionedRows rows = scatterer.sortRows()) {
      for (int index = 0; index < pieces.length; index++) {
        pieces[index].addRows(rows.getRowCount(index));
        byteCounts[index] = encoder.writeBlocks(rows, index, index + 1, this::writeBlock);
      }
    }
    flushBuffer();
    ChunkCursor cursor = new ChunkCursor(runChunks);
    for (int index = 0; index < pieces.length; index++) {
      cursor.takeBytes(byteCounts[index], pieces[index]::addChunk);
    }
    runChunks.clear();
  }

  private void writeBlock(byte[] bytes, int length) {
    for (int position = 0; position < length; ) {
      int count = Math.min(length - position, MAX_WRITE_BYTES - buffer.getSize());
      buffer.writeBytes(bytes, position, count);
      position += count;
      if (buffer.getSize() == MAX_WRITE_BYTES) {
        flushBuffer();
      }
    }
  }

  private void flushBuffer() {
    if (buffer.getSize() > 0) {
      runChunks.add(store.storeBytes(Unpooled.wrappedBuffer(buffer.getArray()), buffer.getSize()));
      buffer.setSize(0);
    }
  }
}
