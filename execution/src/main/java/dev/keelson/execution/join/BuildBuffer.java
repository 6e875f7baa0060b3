package dev.keelson.execution.join;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.memory.BatchSizes;
import java.util.ArrayList;
import java.util.List;

/** Collects reduced build batches, and reserves the memory that it takes to index them. */
final class BuildBuffer {
  /** Slots, packed keys, group indexes and the row order. */
  private static final int INDEX_BYTES_PER_ROW = 48;

  private final JoinSchema schema;
  private final MemoryReservation reservation;
  private final List<RowBatch> batches = new ArrayList<>();
  private long estimatedBytes;

  BuildBuffer(JoinSchema schema, MemoryReservation reservation) {
    this.schema = schema;
    this.reservation = reservation;
  }

  /** Adds {@code batch} unless it does not fit. An empty buffer accepts any batch. */
  boolean tryAddBatch(RowBatch batch) {
    long copyBytes = BatchSizes.computeCopyBytes(batch);
    long keyBytes = BatchSizes.computeCopyBytes(batch.selectColumns(schema.build.keyColumns));
    long byteCount =
        estimatedBytes
            + 2 * copyBytes
            + keyBytes
            + (long) INDEX_BYTES_PER_ROW * batch.getRowCount();
    if (batches.isEmpty()) {
      reservation.resize(byteCount);
    } else if (byteCount > 2 * GroupTable.MAX_RETAINED_BYTES || !reservation.tryResize(byteCount)) {
      return false;
    }
    estimatedBytes = byteCount;
    batches.add(batch.getRetainedBytes() > 2 * copyBytes ? RowBatches.compact(batch) : batch);
    return true;
  }

  /** Empties the buffer into a table. The reservation covers the table until the next batch. */
  JoinTable buildTable() {
    JoinTable table = new JoinTable(schema, batches);
    batches.clear();
    reservation.resize(Math.min(estimatedBytes, table.getRetainedBytes()));
    estimatedBytes = 0;
    return table;
  }

  /** Empties the buffer into {@code output}. */
  void drainBatches(BatchConsumer output) {
    batches.forEach(output::addBatch);
    batches.clear();
    estimatedBytes = 0;
    reservation.resize(0);
  }
}
