package dev.keelson.execution.window;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.RowBatch;
import org.jspecify.annotations.Nullable;

/**
 * The consecutive rows that are being computed. Each array has an element per row, and holds
 * indexes into the {@link WindowRows}; an end is exclusive. The calls of a window share the arrays.
 */
final class Chunk {
  private final WindowRows window;
  private final int offset;
  private final RowBatch batch;
  private final ArrayArena arena;
  private int @Nullable [] partitionStarts;
  private int @Nullable [] partitionEnds;
  private int @Nullable [] peerStarts;
  private int @Nullable [] peerEnds;

  Chunk(WindowRows window, int offset, RowBatch batch, ArrayArena arena) {
    this.window = window;
    this.offset = offset;
    this.batch = batch;
    this.arena = arena;
  }

  /** Returns the index of the first row. */
  int getOffset() {
    return offset;
  }

  int getRowCount() {
    return batch.getRowCount();
  }

  RowBatch getBatch() {
    return batch;
  }

  /** Returns the arena for results. Like the batch, they are valid only until the next chunk. */
  ArrayArena getArena() {
    return arena;
  }

  int[] getPartitionStarts() {
    if (partitionStarts == null) {
      partitionStarts = window.getPartitionStarts().findRangeStarts(offset, getRowCount());
    }
    return partitionStarts;
  }

  int[] getPartitionEnds() {
    if (partitionEnds == null) {
      partitionEnds = window.getPartitionStarts().findRangeEnds(offset, getRowCount());
    }
    return partitionEnds;
  }

  int[] getPeerStarts() {
    if (peerStarts == null) {
      peerStarts = window.getPeerStarts().findRangeStarts(offset, getRowCount());
    }
    return peerStarts;
  }

  int[] getPeerEnds() {
    if (peerEnds == null) {
      peerEnds = window.getPeerStarts().findRangeEnds(offset, getRowCount());
    }
    return peerEnds;
  }
}
