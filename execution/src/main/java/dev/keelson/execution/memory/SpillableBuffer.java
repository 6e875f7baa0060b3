package dev.keelson.execution.memory;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.SpillFile;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/** Holds batches without copying them while they fit in memory, and on disk beyond that. */
public final class SpillableBuffer implements BatchConsumer, AutoCloseable {
  private final OperatorContext context;
  private final MemoryReservation reservation;
  private final SpillFile file;
  private final Queue<RowBatch> batches = new ArrayDeque<>();

  /** The byte arrays that are accounted for. Gathered and dictionary columns share theirs. */
  private final Set<byte[]> countedArrays = Collections.newSetFromMap(new IdentityHashMap<>());

  private long retainedBytes;

  public SpillableBuffer(String ownerName, List<DataType> types, OperatorContext context) {
    this.context = context;
    this.reservation = context.createReservation(ownerName);
    this.file = context.createSpillFile(types);
    reservation.setRevocationHandler(this::spillBatches);
  }

  private void spillBatches() {
    batches.forEach(file::addBatch);
    batches.clear();
    countedArrays.clear();
    retainedBytes = 0;
    reservation.resize(0);
  }

  @Override
  public void addBatch(RowBatch batch) {
    long byteCount = batch.getRetainedBytes();
    for (Column column : batch.getColumns()) {
      if (column instanceof BytesColumn bytes && countedArrays.contains(bytes.getData())) {
        byteCount -= bytes.getData().length;
        byteCount -= bytes.getEntryIndexes() == null ? 0 : 4L * bytes.getOffsets().length;
      }
    }
    if (!reservation.tryResize(retainedBytes + byteCount)) {
      file.addBatch(batch);
      return;
    }
    retainedBytes += byteCount;
    batches.add(batch);
    for (Column column : batch.getColumns()) {
      if (column instanceof BytesColumn bytes) {
        countedArrays.add(bytes.getData());
      }
    }
  }

  /** Passes the batches to {@code output} in any order, releasing each, and closes the buffer. */
  public void drainBatches(BatchConsumer output) {
    countedArrays.clear();
    while (!batches.isEmpty()) {
      context.checkCancellation();
      retainedBytes -= retainedBytes / batches.size();
      reservation.resize(retainedBytes);
      output.addBatch(batches.remove());
    }
    PartitionedSpill.readCombinedBatches(file, context).forEachRemaining(output::addBatch);
    close();
  }

  @Override
  public void close() {
    batches.clear();
    countedArrays.clear();
    reservation.close();
    file.close();
  }
}
