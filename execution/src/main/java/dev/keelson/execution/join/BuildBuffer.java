package dev.keelson.execution.join;

import dev.keelson.columnar.BatchCodec;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.hash.DenseKeySet;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.hash.RowBounds;
import dev.keelson.execution.memory.BatchSizes;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;

/**
 * Collects reduced build batches and their value ranges, and reserves the memory that it takes to
 * index them. Beyond a few megabytes it keeps them bit-packed.
 */
final class BuildBuffer {
  private static final long MAX_UNENCODED_BYTES = 4 << 20;

  /** The group of each row and the row order, if keys repeat. */
  private static final int ORDER_BYTES_PER_ROW = 8;

  /** The slots of a dictionary. */
  private static final int BYTES_PER_KEY_STRING = 32;

  private final JoinSchema schema;
  private final int[] bytesKeyColumns;
  private final Queue<RowBatch> batches = new ArrayDeque<>();
  private final Queue<byte[]> encodedBatches = new ArrayDeque<>();
  private MemoryReservation reservation;
  private RowBounds keyBounds;
  private RowBounds fixedWidthBounds;

  /** The batches, and the table's copies of their byte strings. */
  private long bufferedBytes;

  BuildBuffer(JoinSchema schema, MemoryReservation reservation) {
    this.schema = schema;
    this.reservation = reservation;
    this.bytesKeyColumns =
        Arrays.stream(schema.build.keyColumns)
            .filter(column -> schema.build.types.get(column).getLayout() == ColumnLayout.BYTES)
            .toArray();
    this.keyBounds = createBounds(schema.build.keyColumns);
    this.fixedWidthBounds = createBounds(schema.fixedWidthBuildColumns);
  }

  private RowBounds createBounds(int[] columns) {
    return new RowBounds(ColumnIndexes.selectTypes(schema.build.types, columns));
  }

  /**
   * Adds {@code batch}, and returns false if the buffer is now too large for its reservation. One
   * batch is never too large.
   */
  boolean addBatch(RowBatch batch) {
    keyBounds.addBatch(batch.selectColumns(schema.build.keyColumns));
    fixedWidthBounds.addBatch(batch.selectColumns(schema.fixedWidthBuildColumns));
    if (bufferedBytes + batch.getRetainedBytes() <= MAX_UNENCODED_BYTES) {
      batches.add(batch);
      bufferedBytes += batch.getRetainedBytes();
    } else {
      byte[] encoded = BatchCodec.encode(batch);
      encodedBatches.add(encoded);
      bufferedBytes += encoded.length;
    }
    // Growing arrays of strings may be half empty.
    bufferedBytes +=
        2 * BatchSizes.computeCopyBytes(batch.selectColumns(schema.bytesBuildColumns))
            + 2 * BatchSizes.computeCopyBytes(batch.selectColumns(bytesKeyColumns))
            + (long) BYTES_PER_KEY_STRING * bytesKeyColumns.length * batch.getRowCount();
    if (keyBounds.getRowCount() == batch.getRowCount()) {
      reservation.resize(estimateBytes());
      return true;
    }
    return tryReserve();
  }

  private long estimateBytes() {
    // A dense set reorders the payload, which copies it.
    long keyBytes =
        DenseKeySet.isSuitable(keyBounds)
            ? DenseKeySet.computeRetainedBytes(keyBounds) + fixedWidthBounds.computePackedBytes()
            : keyBounds.computeGroupTableBytes();
    return bufferedBytes
        + keyBytes
        + fixedWidthBounds.computePackedBytes()
        + (long) ORDER_BYTES_PER_ROW * keyBounds.getRowCount();
  }

  private boolean tryReserve() {
    long byteCount = estimateBytes();
    return byteCount <= 3 * GroupTable.MAX_RETAINED_BYTES && reservation.tryResize(byteCount);
  }

  /** Releases the current reservation, and returns whether {@code replacement} is large enough. */
  boolean replaceReservation(MemoryReservation replacement) {
    reservation.resize(0);
    reservation = replacement;
    return tryReserve();
  }

  /** Empties the buffer into a table. The reservation covers the table until the next batch. */
  JoinTable buildTable() {
    JoinTableBuilder builder = new JoinTableBuilder(schema, keyBounds, fixedWidthBounds);
    emitBatches(builder::addBatch);
    JoinTable table = builder.buildTable();
    reservation.resize(Math.min(reservation.getReservedBytes(), table.getRetainedBytes()));
    return table;
  }

  /** Empties the buffer into {@code output}. */
  void drainBatches(BatchConsumer output) {
    emitBatches(output);
    reservation.resize(0);
  }

  private void emitBatches(BatchConsumer output) {
    while (!batches.isEmpty()) {
      output.addBatch(batches.remove());
    }
    while (!encodedBatches.isEmpty()) {
      output.addBatch(BatchCodec.decode(encodedBatches.remove()));
    }
    keyBounds = createBounds(schema.build.keyColumns);
    fixedWidthBounds = createBounds(schema.fixedWidthBuildColumns);
    bufferedBytes = 0;
  }
}
