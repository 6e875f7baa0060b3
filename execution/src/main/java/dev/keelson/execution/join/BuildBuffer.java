package dev.keelson.execution.join;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BatchCodec;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.BatchDecoder;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.BatchSource;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.SpillFile;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.hash.RowBounds;
import dev.keelson.execution.memory.BatchSizes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Collects reduced build batches and their value ranges, and reserves the memory that it takes to
 * index them. Beyond a few megabytes it keeps them bit-packed, and if only the table fits in
 * memory, on disk.
 */
final class BuildBuffer {
  private static final long MAX_UNENCODED_BYTES = 4 << 20;

  /** The slots of a dictionary. */
  private static final int BYTES_PER_KEY_STRING = 32;

  /** With fewer rows, waking other threads takes longer than building the table. */
  private static final int MIN_PARALLEL_ROW_COUNT = 1 << 15;

  /** A task with less memory keeps no decoded copy of a broadcast. */
  private static final long MIN_RETAINING_SHARE_BYTES = 128 << 20;

  private final JoinSchema schema;
  private final OperatorContext context;
  private final int[] bytesKeyColumns;
  private final List<RowBatch> batches = new ArrayList<>();
  private final List<byte[]> encodedBatches = new ArrayList<>();

  /** Has all the batches while it is set. */
  private @Nullable SpillFile spillFile;

  private MemoryReservation reservation;
  private RowBounds keyBounds;
  private RowBounds fixedWidthBounds;

  private long bufferedBytes;

  /** Whether {@link #batches} lacks some of the measured batches. */
  private boolean hasDroppedBatches;

  /** The table's copies of the byte strings. */
  private long stringBytes;

  /** Whether the reservation covers an {@link IntervalIndex}, whichever keys the rows have. */
  private boolean reservesIndex;

  BuildBuffer(JoinSchema schema, OperatorContext context, MemoryReservation reservation) {
    this.schema = schema;
    this.context = context;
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
    addBounds(batch);
    if (spillFile != null) {
      spillFile.addBatch(batch);
    } else if (bufferedBytes + batch.getRetainedBytes() <= MAX_UNENCODED_BYTES) {
      batches.add(batch.copyReusableArrays());
      bufferedBytes += batch.getRetainedBytes();
    } else {
      byte[] encoded = BatchCodec.encode(batch);
      encodedBatches.add(encoded);
      bufferedBytes += encoded.length;
    }
    if (keyBounds.getRowCount() == batch.getRowCount()) {
      reservation.resize(computeTableBytes() + bufferedBytes);
      return true;
    }
    return tryReserve();
  }

  /**
   * Adds a batch that can be read again, for {@link #tryBuildTable}. It keeps a copy if memory is
   * plentiful and {@code isShared}, so that several threads can build the table.
   */
  void measureBatch(RowBatch batch, boolean isShared) {
    addBounds(batch);
    long byteCount =
        bufferedBytes + batch.getRetainedBytes() + (long) Integer.BYTES * batch.getRowCount();
    long shareBytes = context.getMemoryShareBytes();
    hasDroppedBatches |=
        !isShared || shareBytes < Math.max(MIN_RETAINING_SHARE_BYTES, 2 * byteCount);
    if (!hasDroppedBatches && reservation.tryResize(computeTableBytes() + byteCount)) {
      batches.add(batch.copyReusableArrays());
      bufferedBytes = byteCount;
    } else {
      hasDroppedBatches = true;
      clearBatches();
      reservation.resize(0);
    }
  }

  private void addBounds(RowBatch batch) {
    keyBounds.addBatch(batch.selectColumns(schema.build.keyColumns));
    fixedWidthBounds.addBatch(batch.selectColumns(schema.fixedWidthBuildColumns));
    // Growing arrays of strings may be half empty.
    stringBytes +=
        2 * BatchSizes.computeCopyBytes(batch.selectColumns(schema.bytesBuildColumns))
            + 2 * BatchSizes.computeCopyBytes(batch.selectColumns(bytesKeyColumns))
            + (long) BYTES_PER_KEY_STRING * bytesKeyColumns.length * batch.getRowCount();
  }

  private long computeTableBytes() {
    return JoinTableSize.computeSize(schema, keyBounds, fixedWidthBounds).byteCount()
        + stringBytes
        + (reservesIndex ? computeIndexBytes() : 0);
  }

  private long computeIndexBytes() {
    return (long) JoinTableSize.INTERVAL_INDEX_BYTES_PER_ROW * keyBounds.getRowCount();
  }

  /** Makes later reservations cover an {@link IntervalIndex}, if the join can have one. */
  void includeIndexInReservations() {
    reservesIndex = !schema.inequalities.isEmpty();
  }

  /** Returns whether the reservation now covers the table of the rows so far. */
  boolean tryReserve() {
    long tableBytes = computeTableBytes();
    if (tableBytes > 3 * GroupTable.MAX_RETAINED_BYTES
        || stringBytes > 2 * GroupTable.MAX_RETAINED_BYTES) {
      return false;
    }
    if (reservation.tryResize(tableBytes + bufferedBytes)) {
      return true;
    }
    if (encodedBatches.isEmpty() || !reservation.tryResize(tableBytes)) {
      return false;
    }
    SpillFile file = context.createSpillFile(schema.build.types);
    emitBatches(file);
    clearBatches();
    spillFile = file;
    return true;
  }

  /** Releases the current reservation, and returns whether {@code replacement} is large enough. */
  boolean replaceReservation(MemoryReservation replacement) {
    reservation.resize(0);
    reservation = replacement;
    return tryReserve();
  }

  MemoryReservation getReservation() {
    return reservation;
  }

  /**
   * Empties the buffer into a table, after {@link #includeIndexInReservations}. The reservation
   * covers the table until the next batch.
   */
  JoinTable buildTable() {
    return Objects.requireNonNull(tryBuildTable());
  }

  /**
   * Like {@link #buildTable}, but keeps the rows and returns null if the table requires an index
   * for which memory is refused. Later reservations then include that index.
   */
  @Nullable JoinTable tryBuildTable() {
    return tryBuildTable(BuildBatches.forOneThread(this::emitBatches, context));
  }

  private @Nullable JoinTable tryBuildTable(BuildBatches source) {
    JoinTable table =
        new JoinTableBuilder(schema, keyBounds, fixedWidthBounds, source).buildTable();
    boolean hasIndex =
        IntervalIndex.isUseful(schema, table)
            && (reservesIndex
                || reservation.tryResize(
                    Math.max(
                        reservation.getReservedBytes(),
                        table.getRetainedBytes() + computeIndexBytes())));
    if (!hasIndex && IntervalIndex.isRequired(schema, table)) {
      includeIndexInReservations();
      return null;
    }
    clear();
    if (hasIndex) {
      table.setIntervals(IntervalIndex.tryBuildIndex(schema, table, source));
    }
    reservation.resize(Math.min(reservation.getReservedBytes(), table.getRetainedBytes()));
    return table;
  }

  /**
   * Builds the table of the measured batches, which {@code source} emits again. Returns null if it
   * does not fit. Either way the buffer is then empty.
   */
  @Nullable JoinTable tryBuildTable(BatchSource source, ParallelLoop.Runner runner) {
    JoinTable table = null;
    if (tryReserve()) {
      if (hasDroppedBatches) {
        table = tryBuildTable(BuildBatches.forOneThread(source, context));
      } else if (keyBounds.getRowCount() < MIN_PARALLEL_ROW_COUNT) {
        table = tryBuildTable();
      } else {
        table = tryBuildTable(BuildBatches.forSeveralThreads(batches, runner, context));
      }
    }
    if (table == null) {
      clear();
    }
    return table;
  }

  /** Empties the buffer into {@code output}, which must not retain the batches. */
  void drainBatches(BatchConsumer output) {
    emitBatches(output);
    clear();
    reservation.resize(0);
  }

  /** Passes the rows to {@code output} in the same order on each call, in reused arrays. */
  private void emitBatches(BatchConsumer output) {
    if (spillFile != null) {
      spillFile.readBatches().forEachRemaining(output::addBatch);
    }
    batches.forEach(output::addBatch);
    BatchDecoder decoder = new BatchDecoder(RowBatch.TARGET_ROW_COUNT, ArrayArena.createReusing());
    encodedBatches.forEach(bytes -> decoder.readBlocks(new ByteReader(bytes), output));
    decoder.flush(output);
  }

  private void clearBatches() {
    batches.clear();
    encodedBatches.clear();
    bufferedBytes = 0;
    if (spillFile != null) {
      spillFile.close();
      spillFile = null;
    }
  }

  /** Drops the rows, and leaves the reservation as it is. */
  void clear() {
    clearBatches();
    keyBounds = createBounds(schema.build.keyColumns);
    fixedWidthBounds = createBounds(schema.fixedWidthBuildColumns);
    stringBytes = 0;
    hasDroppedBatches = false;
  }
}
