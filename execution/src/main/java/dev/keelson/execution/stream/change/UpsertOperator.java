package dev.keelson.execution.stream.change;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.hash.DistinctCounter;
import dev.keelson.execution.memory.BatchSizes;
import dev.keelson.execution.memory.PartitionedSpill;
import dev.keelson.execution.stream.body.BodyFragment;
import dev.keelson.protocol.plan.PlanNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reduces the changes between two barriers to one upsert or deletion per primary key. Changes that
 * exceed memory are spilled, and reduced some keys at a time at the barrier.
 */
public final class UpsertOperator implements Operator {
  private static final long MAX_BUFFER_BYTES = 256 << 20;

  /** Bounds the disk space, and the time that the barrier needs to reduce the spilled changes. */
  private static final long MAX_OVERFLOW_BYTES = 512 << 20;

  private static final int MIN_COMPACTED_CHANGE_COUNT = 1 << 15;

  /** A key has two changes, plus those that have overtaken their opposites in other channels. */
  private static final int MAX_LIST_LENGTH = 64;

  /** Changes that still exceed memory after this many divisions go to the general operator. */
  private static final int MAX_SPILL_LEVEL = 2;

  private final List<DataType> types;
  private final int[] keyColumns;
  private final Operator generalOperator;
  private final OperatorContext context;
  private final MemoryReservation reservation;
  private final BatchConsumer output;
  private Reduction reduction;
  private long flushedKeyCount;

  /**
   * {@code generalOperator} evaluates the body of the node. It hashes whole rows, so it also
   * handles a key with many changes that do not cancel each other soon.
   */
  public UpsertOperator(OperatorSpecification specification, Operator generalOperator) {
    this.generalOperator = generalOperator;
    types = Changes.removeWeightType(specification.inputTypes().getFirst());
    keyColumns =
        BodyFragment.decodeBody(specification.node().getStream().getMiniBatch().getBody())
            .getNodesList()
            .stream()
            .filter(PlanNode::hasTopRank)
            .map(node -> ColumnIndexes.toArray(node.getTopRank().getPartitionColumnsList()))
            .findFirst()
            .orElseThrow();
    context = specification.context();
    reservation = context.createReservation("The buffered upserts");
    output = specification.output();
    reduction = new Reduction(0);
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    reduction.addBatch(batch);
  }

  /** Returns about how many keys have changed since the last barrier. */
  public long estimateKeyCount() {
    return reduction.overflow == null
        ? reduction.changes.getKeyCount()
        : Math.round(reduction.overflowKeys.estimateCount());
  }

  /** Returns the last {@link #estimateKeyCount} before the last barrier. */
  public long getFlushedKeyCount() {
    return flushedKeyCount;
  }

  /** Returns whether the job should stop adding input to this checkpoint. */
  public boolean isFull() {
    return reduction.overflowBytes >= MAX_OVERFLOW_BYTES;
  }

  @Override
  public void flushOutput() {
    flushedKeyCount = estimateKeyCount();
    reduction.emitUpserts();
    reduction.close();
    reduction = new Reduction(0);
  }

  @Override
  public void close() {
    try (reservation;
        generalOperator) {
      reduction.close();
    }
  }

  /** Receives all changes of some keys. Only one reduction at a time holds changes in memory. */
  private final class Reduction implements AutoCloseable {
    private final int spillLevel;
    private NetChanges changes = new NetChanges(types, keyColumns);
    private @Nullable PartitionedSpill spill;

    /** Once present, it receives all changes instead of {@link #changes}. */
    private @Nullable BatchConsumer overflow;

    private final DistinctCounter overflowKeys = new DistinctCounter();
    private long overflowBytes;

    Reduction(int spillLevel) {
      this.spillLevel = spillLevel;
    }

    void addBatch(RowBatch batch) {
      if (overflow != null) {
        overflow.addBatch(batch);
        return;
      }
      changes.addChanges(batch);
      int maxChangeCount =
          tryReserveMemory()
              ? Math.max(MIN_COMPACTED_CHANGE_COUNT, 4 * changes.getLiveChangeCount())
              : 2 * changes.getLiveChangeCount();
      if (changes.getChangeCount() > maxChangeCount) {
        takeChanges().emitChanges(rows -> changes.addChanges(rows));
      }
      boolean exceedsMemory = !tryReserveMemory();
      if (changes.getMaxListLength() > MAX_LIST_LENGTH
          || (exceedsMemory && spillLevel == MAX_SPILL_LEVEL)) {
        redirectChanges(rows -> generalOperator.addBatch(0, rows));
      } else if (exceedsMemory) {
        spill = new PartitionedSpill(Changes.addWeightType(types), keyColumns, spillLevel, context);
        redirectChanges(spill);
      }
    }

    private boolean tryReserveMemory() {
      long byteCount = changes.getRetainedBytes();
      return byteCount <= RowBatch.TARGET_BYTE_COUNT
          || (byteCount <= MAX_BUFFER_BYTES && reservation.tryResize(byteCount));
    }

    private NetChanges takeChanges() {
      NetChanges result = changes;
      changes = new NetChanges(types, keyColumns);
      return result;
    }

    private void redirectChanges(BatchConsumer consumer) {
      BatchConsumer countingConsumer =
          rows -> {
            overflowKeys.addHashes(RowHasher.hashRows(rows, keyColumns), rows.getRowCount());
            overflowBytes += BatchSizes.computeCopyBytes(rows);
            consumer.addBatch(rows);
          };
      overflow = spillLevel == 0 ? countingConsumer : consumer;
      reservation.resize(0);
      takeChanges().emitChanges(overflow);
    }

    void emitUpserts() {
      takeChanges().emitUpserts(output);
      reservation.resize(0);
      generalOperator.flushOutput();
      for (int index = 0; spill != null && index < PartitionedSpill.PARTITION_COUNT; index++) {
        try (Reduction partition = new Reduction(spillLevel + 1)) {
          PartitionedSpill.readCombinedBatches(spill.getFile(index), context)
              .forEachRemaining(partition::addBatch);
          partition.emitUpserts();
        }
      }
    }

    @Override
    public void close() {
      if (spill != null) {
        spill.close();
      }
    }
  }
}
