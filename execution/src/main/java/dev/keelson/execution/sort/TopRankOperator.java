package dev.keelson.execution.sort;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.PackedBatch;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowPacker;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.SpillFile;
import dev.keelson.execution.memory.PartitionedSpill;
import dev.keelson.protocol.plan.TopRankNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Emits the rows of each partition up to a rank.
 *
 * <p>It keeps its input as packed batches. A hash filter identifies the rows that are alone in
 * their partition, which is most of them in a deduplication; these have rank 1, and only the others
 * are sorted. While most rows exceed the limit, it reduces the buffer early. If the remaining rows
 * exceed memory, it divides them by hash among spill files, each of which is processed in the same
 * way.
 */
public final class TopRankOperator implements Operator {
  private static final int MIN_REDUCTION_ROW_COUNT = 1 << 14;
  private static final int BACKOFF_FACTOR = 256;

  /**
   * Rows that still exceed memory after this many divisions have few partitions, and are sorted.
   */
  private static final int MAX_SPILL_LEVEL = 2;

  private static final int MAX_BUFFER_ROW_COUNT = 1 << 27;

  /** For the {@link DuplicateFilter}. */
  private static final int OVERHEAD_BYTES_PER_ROW = 12;

  private final TopRankNode node;
  private final List<DataType> types;
  private final int[] partitionColumns;
  private final OperatorContext context;
  private final BatchConsumer output;
  private final int spillLevel;
  private final MemoryReservation reservation;
  private final RankFilter rankFilter;
  private final SortOrder order;
  private final RowPacker packer;
  private final DuplicateFilter duplicateFilter;
  private final @Nullable RankPruner pruner;
  private Deque<PackedBatch> batches = new ArrayDeque<>();
  private long rowCount;
  private long retainedBytes;
  private long reductionRowCount = MIN_REDUCTION_ROW_COUNT;

  // At most one of these exists. It then receives all input.
  private @Nullable PartitionedSpill spill;
  private @Nullable PartitionSorter overflowSorter;

  /** Exists while the partitions are few. */
  private @Nullable RankThresholds thresholds;

  private long[] firstRanks = {};
  private int[] candidateRows = {};

  public TopRankOperator(
      TopRankNode node, List<DataType> inputTypes, OperatorContext context, BatchConsumer output) {
    this(node, inputTypes, context, output, 0);
  }

  private TopRankOperator(
      TopRankNode node,
      List<DataType> types,
      OperatorContext context,
      BatchConsumer output,
      int spillLevel) {
    this.node = node;
    this.types = types;
    this.partitionColumns = ColumnIndexes.toArray(node.getPartitionColumnsList());
    this.context = context;
    this.output = output;
    this.spillLevel = spillLevel;
    this.reservation = context.createReservation("Top rank");
    this.rankFilter = new RankFilter(node, types.size(), context);
    this.packer = RowPacker.forMemory(types);
    this.duplicateFilter = new DuplicateFilter(partitionColumns);
    this.pruner = RankPruner.isSupported(node) ? new RankPruner(node, types, context) : null;
    this.order =
        SortOrder.forPartitions(
            node.getPartitionColumnsList(), node.getOrderList(), node.getTieBreakersList(), types);
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    if (node.getLimit() < 1) {
      return;
    }
    RowBatch candidates = pruner == null ? batch : pruner.selectRows(batch);
    if (thresholds != null && candidates.getRowCount() > 0) {
      candidates = thresholds.selectRows(candidates);
    }
    if (candidates.getRowCount() > 0) {
      bufferBatch(candidates);
    }
    if (rowCount >= reductionRowCount) {
      reduceBuffer();
    }
  }

  @Override
  public boolean retainsInput(int inputIndex) {
    return false;
  }

  @Override
  public boolean prefersPackedRows() {
    return true;
  }

  private void bufferBatch(RowBatch batch) {
    BatchConsumer overflow = spill != null ? spill : overflowSorter;
    if (overflow != null) {
      overflow.addBatch(batch);
      return;
    }
    PackedBatch packedBatch = packer.packBatch(batch);
    batches.add(packedBatch);
    duplicateFilter.addBatch(batch);
    rowCount += batch.getRowCount();
    retainedBytes +=
        packedBatch.getRetainedBytes() + (long) OVERHEAD_BYTES_PER_ROW * batch.getRowCount();
    if (rowCount > MAX_BUFFER_ROW_COUNT || !reservation.tryResize(retainedBytes)) {
      if (spillLevel < MAX_SPILL_LEVEL && partitionColumns.length > 0) {
        spill = new PartitionedSpill(types, partitionColumns, spillLevel, context);
      } else {
        overflowSorter = createSorter();
      }
      Deque<PackedBatch> buffered = takeBatches();
      while (!buffered.isEmpty()) {
        bufferBatch(unpackAndRelease(buffered.remove(), ArrayArena.NO_REUSE));
      }
    }
  }

  private Deque<PackedBatch> takeBatches() {
    Deque<PackedBatch> result = batches;
    batches = new ArrayDeque<>();
    rowCount = 0;
    retainedBytes = 0;
    packer.startRun();
    duplicateFilter.clear();
    return result;
  }

  /** Drops the buffered rows that exceed the limit, and backs off if those are few. */
  private void reduceBuffer() {
    Deque<long[]> candidates = duplicateFilter.findCandidates();
    if (candidates.stream().flatMapToLong(Arrays::stream).map(Long::bitCount).sum()
        < rowCount / 2) {
      // Most rows are alone in their partition, so packing them again would free little.
      reductionRowCount = rowCount * BACKOFF_FACTOR;
      return;
    }
    long previousRowCount = rowCount;
    int[] inputColumns = IntStream.range(0, types.size()).toArray();
    List<RowBatch> rankedBatches = new ArrayList<>();
    emitBufferedRows(
        candidates,
        batch -> {
          bufferBatch(batch.selectColumns(inputColumns));
          if (rowCount <= MIN_REDUCTION_ROW_COUNT && spill == null && overflowSorter == null) {
            rankedBatches.add(batch);
          }
        });
    thresholds = null;
    if (rowCount <= Math.min(previousRowCount / 2, MIN_REDUCTION_ROW_COUNT)
        && retainedBytes <= RowBatch.TARGET_BYTE_COUNT) {
      thresholds = new RankThresholds(node, types);
      rankedBatches.forEach(thresholds::addBatch);
    }
    boolean isEffective = rowCount <= previousRowCount / 2;
    reductionRowCount =
        Math.max(MIN_REDUCTION_ROW_COUNT, rowCount * (isEffective ? 4 : BACKOFF_FACTOR));
  }

  @Override
  public void finishInput(int inputIndex) {
    closePruner();
    reservation.resize(retainedBytes);
    if (spill != null) {
      for (int partition = 0; partition < PartitionedSpill.PARTITION_COUNT; partition++) {
        emitSpilledRows(spill.getFile(partition));
      }
    } else if (overflowSorter != null) {
      overflowSorter.drainBuckets(rows -> rankFilter.emitTopRows(rows, output));
    } else {
      emitBufferedRows(duplicateFilter.findCandidates(), output);
    }
    close();
  }

  private void emitSpilledRows(SpillFile file) {
    try (file;
        TopRankOperator child = new TopRankOperator(node, types, context, output, spillLevel + 1)) {
      PartitionedSpill.readCombinedBatches(file, context)
          .forEachRemaining(batch -> child.addBatch(0, batch));
      child.finishInput(0);
    }
  }

  private void emitBufferedRows(Deque<long[]> candidates, BatchConsumer consumer) {
    Deque<PackedBatch> buffered = takeBatches();
    ArrayArena arena = ArrayArena.forConsumer(consumer);
    try (PartitionSorter sorter = createSorter()) {
      while (!buffered.isEmpty()) {
        context.checkCancellation();
        // Each batch is released as it is processed, which makes room for the consumers.
        reservation.resize(
            Math.max(
                retainedBytes,
                reservation.getReservedBytes() / buffered.size() * (buffered.size() - 1)));
        divideBatch(buffered.remove(), candidates.remove(), consumer, sorter, arena);
        arena.releaseArrays();
      }
      sorter.drainBuckets(rows -> rankFilter.emitTopRows(rows, consumer));
    }
  }

  private void divideBatch(
      PackedBatch batch,
      long[] candidateBits,
      BatchConsumer consumer,
      PartitionSorter sorter,
      ArrayArena arena) {
    int batchRowCount = batch.getRowCount();
    if (firstRanks.length < batchRowCount) {
      firstRanks = new long[batchRowCount + batchRowCount / 8];
      Arrays.fill(firstRanks, 1);
      candidateRows = new int[firstRanks.length];
    }
    int candidateCount = listCandidateRows(candidateBits);
    int uniqueCount = batchRowCount - candidateCount;
    // Sorting a few rows that need no sort costs less than copying the others.
    if (uniqueCount <= batchRowCount / 8) {
      sorter.addBatch(unpackAndRelease(batch, arena));
      return;
    }
    if (candidateCount > 0) {
      sorter.addBatch(batch.selectRows(candidateRows, candidateCount, arena).unpackRows(arena));
      arena.releaseArrays();
    }
    PackedBatch uniqueBatch = batch.removeRows(candidateRows, candidateCount);
    RowBatch uniqueRows =
        consumer.retainsBatches() ? uniqueBatch.unpackRows(arena) : uniqueBatch.createView(arena);
    consumer.addBatch(
        uniqueRows.appendPackedColumns(new LongColumn(uniqueCount, firstRanks, null)));
    uniqueBatch.releaseArrays();
  }

  private static RowBatch unpackAndRelease(PackedBatch batch, ArrayArena arena) {
    RowBatch rows = batch.unpackRows(arena);
    batch.releaseArrays();
    return rows;
  }

  /** Fills {@link #candidateRows}, and returns the number of candidates. */
  private int listCandidateRows(long[] candidateBits) {
    int candidateCount = 0;
    for (int index = 0; index < candidateBits.length; index++) {
      for (long bits = candidateBits[index]; bits != 0; bits &= bits - 1) {
        candidateRows[candidateCount++] = index * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return candidateCount;
  }

  private PartitionSorter createSorter() {
    return new PartitionSorter("Top rank", types, partitionColumns, order, context);
  }

  private void closePruner() {
    if (pruner != null) {
      pruner.close();
    }
  }

  @Override
  public void close() {
    closePruner();
    batches.clear();
    duplicateFilter.clear();
    reservation.close();
    if (spill != null) {
      spill.close();
    }
    if (overflowSorter != null) {
      overflowSorter.close();
    }
  }
}
