package dev.keelson.execution.aggregation;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.SpillFile;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.memory.PartitionedSpill;
import dev.keelson.protocol.plan.AggregateCall;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A hash aggregation of any size. When its table outgrows its memory, it writes the states to hash
 * partitions and starts a new table. At the end it merges each partition in the same way.
 */
final class SpillingAggregation implements AutoCloseable {
  private final List<DataType> keyTypes;
  private final List<AggregateCall> calls;
  private final OperatorContext context;
  private final Consumer<AggregationTable> spillListener;
  private final int level;
  private final MemoryReservation reservation;
  private AggregationTable table;
  private @Nullable PartitionedSpill spill;

  /** Creates an aggregation that passes each table to {@code spillListener} before it spills. */
  SpillingAggregation(
      List<DataType> keyTypes,
      List<AggregateCall> calls,
      OperatorContext context,
      Consumer<AggregationTable> spillListener) {
    this(keyTypes, calls, context, spillListener, 0);
  }

  private SpillingAggregation(
      List<DataType> keyTypes,
      List<AggregateCall> calls,
      OperatorContext context,
      Consumer<AggregationTable> spillListener,
      int level) {
    this.spillListener = spillListener;
    this.keyTypes = keyTypes;
    this.calls = calls;
    this.context = context;
    this.level = level;
    this.table = new AggregationTable(keyTypes, calls);
    this.reservation = context.createReservation("Aggregation");
    reservation.setRevocationHandler(
        () -> {
          if (canSpill()) {
            spillTable();
          } else if (table.getGroupCount() == 0) {
            releaseTable();
          }
        });
  }

  /** Sizes the empty table, if memory allows, so that it does not grow by copying. */
  void expectGroups(int groupCount) {
    // A group has up to four hash slots, and about two words per key and call.
    long byteCount = (long) groupCount * Long.BYTES * (4 + 2L * (keyTypes.size() + calls.size()));
    if (reservation.tryResize(2 * byteCount)) {
      table = new AggregationTable(keyTypes, calls, groupCount);
    }
  }

  /** Returns the number of groups in memory. */
  int getGroupCount() {
    return table.getGroupCount();
  }

  private boolean canSpill() {
    return table.getGroupCount() > 1 && level < PartitionedSpill.LEVEL_COUNT;
  }

  /**
   * Returns the table to which to add the next batch. The table always takes one batch, so a
   * partition of one batch is never spilled again.
   */
  AggregationTable prepareTable() {
    long byteCount = table.getRetainedBytes();
    if (!canSpill()) {
      reservation.resize(byteCount);
    } else if (byteCount > GroupTable.MAX_RETAINED_BYTES
        // The next batch may double the arrays.
        || !reservation.tryResize(2 * byteCount)) {
      spillTable();
    }
    return table;
  }

  private void spillTable() {
    spillListener.accept(table);
    if (spill == null) {
      List<DataType> types = new ArrayList<>(keyTypes);
      calls.forEach(call -> types.addAll(AggregateFunctions.getIntermediateTypes(call)));
      spill =
          new PartitionedSpill(
              types, GroupTable.createSequence(0, keyTypes.size()), level, context);
    }
    table.emitGroups(
        false, PartitionedSpill.PARTITION_COUNT * RowBatch.TARGET_ROW_COUNT / 4, spill);
    releaseTable();
  }

  private void releaseTable() {
    table = new AggregationTable(keyTypes, calls);
    reservation.resize(0);
  }

  /**
   * Emits the keys and the results or states of all groups, and deletes their files. The
   * aggregation is then empty.
   */
  void emitGroups(boolean emitsResults, BatchConsumer output) {
    PartitionedSpill partitions = spill;
    if (partitions == null) {
      long byteCount = table.getRetainedBytes();
      // The output batch of a single group is a copy of the whole table.
      reservation.resize(
          table.getGroupCount() == 1
              ? 2 * byteCount
              : Math.min(reservation.getReservedBytes(), byteCount));
      table.emitGroups(emitsResults, RowBatch.TARGET_ROW_COUNT, output);
      if (!table.tryClear()) {
        releaseTable();
      }
      return;
    }
    spillTable();
    for (int partition = 0; partition < PartitionedSpill.PARTITION_COUNT; partition++) {
      try (SpillingAggregation merge =
          new SpillingAggregation(keyTypes, calls, context, _ -> {}, level + 1)) {
        try (SpillFile file = partitions.getFile(partition)) {
          PartitionedSpill.readCombinedBatches(file, context)
              .forEachRemaining(states -> merge.prepareTable().addStates(states));
        }
        merge.emitGroups(emitsResults, output);
      }
    }
    partitions.close();
    spill = null;
  }

  @Override
  public void close() {
    reservation.close();
    if (spill != null) {
      spill.close();
    }
  }
}
