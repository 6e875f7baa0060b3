package dev.keelson.worker.shuffle.push;

import dev.keelson.columnar.BlockScatterer;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.PackedBlockEncoder;
import dev.keelson.columnar.PartitionedRows;
import dev.keelson.protocol.plan.SubPartitioning;
import dev.keelson.worker.shuffle.BlockReader;
import dev.keelson.worker.shuffle.Chunk;
import dev.keelson.worker.shuffle.SliceData;
import dev.keelson.worker.shuffle.SubPartitioner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Appends fetched blocks of one partition to its runs. Not thread-safe. */
final class RunWriter {
  private final PartitionRuns runs;
  private final SubPartitioning partitioning;
  private final int partition;
  private final int startIndex;
  private final int endIndex;
  private final long maxBufferedBytes;
  private final PackedBlockEncoder encoder = new PackedBlockEncoder();
  private final ByteWriter buffer = new ByteWriter(0);

  /** Creates a writer of the sub-partitions {@code [startIndex, endIndex)} of {@code partition}. */
  RunWriter(
      PartitionRuns runs,
      SubPartitioning partitioning,
      int partition,
      int startIndex,
      int endIndex,
      long maxBufferedBytes) {
    this.startIndex = startIndex;
    this.endIndex = endIndex;
    this.runs = runs;
    this.partitioning = partitioning;
    this.partition = partition;
    this.maxBufferedBytes = maxBufferedBytes;
  }

  /**
   * Appends all rows of {@code pieces}. After an exception the runs are unusable.
   *
   * @param progressListener runs after each piece or block, and may throw to end the work
   */
  void writePieces(List<SliceData> pieces, Runnable progressListener) {
    if (runs.getSubPartitionCount() == 1) {
      byte[] readBuffer = new byte[PartitionRuns.MAX_WRITE_BYTES];
      for (SliceData piece : pieces) {
        copyBlocks(piece, readBuffer);
        progressListener.run();
      }
    } else {
      scatterBlocks(pieces, progressListener);
    }
  }

  /** Leaves the checksums to the task that reads the run. */
  private void copyBlocks(SliceData piece, byte[] readBuffer) {
    long[] position = {runs.reserveBytes(0, piece.getByteCount())};
    runs.addRows(0, piece.getRowCount());
    try {
      for (Chunk chunk : piece.getChunks()) {
        chunk.readBytes(
            readBuffer,
            (bytes, start, end) -> {
              runs.writeBytes(0, position[0], bytes, start, end);
              position[0] += end - start;
            });
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void scatterBlocks(List<SliceData> pieces, Runnable progressListener) {
    int[] keyColumns =
        partitioning.getHashColumnsList().stream().mapToInt(Integer::intValue).toArray();
    SubPartitioner partitioner = new SubPartitioner(partitioning, partition);
    try (BlockScatterer scatterer =
        new BlockScatterer(
            keyColumns,
            runs.getSubPartitionCount(),
            keys -> selectRuns(partitioner.computeIndexes(keys), keys.getRowCount()))) {
      for (SliceData piece : pieces) {
        BlockReader.readBlocks(
            piece,
            block -> {
              if (scatterer.getRetainedBytes() >= maxBufferedBytes) {
                writeRows(scatterer);
              }
              progressListener.run();
              return scatterer.addBlock(block);
            });
      }
      writeRows(scatterer);
    }
  }

  /** Discards the rows of the sub-partitions that have no run. */
  private int[] selectRuns(int[] indexes, int rowCount) {
    if (startIndex > 0 || endIndex < runs.getSubPartitionCount()) {
      for (int row = 0; row < rowCount; row++) {
        // The sign bit of a difference makes the result NO_PARTITION, without a branch.
        indexes[row] |=
            ((indexes[row] - startIndex) | (endIndex - 1 - indexes[row])) >> (Integer.SIZE - 1);
      }
    }
    return indexes;
  }

  private void writeRows(BlockScatterer scatterer) {
    try (PartitionedRows rows = scatterer.sortRows()) {
      for (int index = 0; index < runs.getSubPartitionCount(); index++) {
        writeSubPartition(rows, index);
      }
    }
  }

  private void writeSubPartition(PartitionedRows rows, int index) {
    if (rows.getRowCount(index) == 0) {
      return;
    }
    runs.addRows(index, rows.getRowCount(index));
    encoder.writeBlocks(
        rows,
        index,
        index + 1,
        (bytes, length) -> {
          if (buffer.getSize() >= PartitionRuns.MAX_WRITE_BYTES) {
            flushBuffer(index);
          }
          buffer.writeBytes(bytes, 0, length);
        });
    flushBuffer(index);
  }

  private void flushBuffer(int index) {
    long position = runs.reserveBytes(index, buffer.getSize());
    runs.writeBytes(index, position, buffer.getArray(), 0, buffer.getSize());
    buffer.setSize(0);
  }
}
