package dev.keelson.execution.stream;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.SpillFile;
import dev.keelson.execution.memory.PartitionedSpill;
import dev.keelson.execution.stream.body.RowSource;
import java.util.List;
import java.util.function.Consumer;

/** Holds changes on disk until a barrier, and returns all changes of each key together. */
final class DeferredChanges implements BatchConsumer, AutoCloseable {
  private static final long MAX_GROUP_ROW_COUNT = 16_384;

  private final List<DataType> types;
  private final int[] keyColumns;
  private final OperatorContext context;
  private final SpillFile file;

  DeferredChanges(List<DataType> types, int[] keyColumns, OperatorContext context) {
    this.types = types;
    this.keyColumns = keyColumns;
    this.context = context;
    this.file = context.createSpillFile(types);
  }

  @Override
  public void addBatch(RowBatch batch) {
    file.addBatch(batch);
  }

  /** Passes all changes to {@code consumer}. */
  void emitRows(BatchConsumer consumer) {
    file.readBatches().forEachRemaining(consumer::addBatch);
  }

  /** Passes the changes to {@code consumer} in groups that have no key in common. */
  void emitGroups(Consumer<RowSource> consumer) {
    emitGroups(file, 0, consumer);
  }

  private void emitGroups(SpillFile rows, int level, Consumer<RowSource> consumer) {
    if (rows.getRowCount() <= MAX_GROUP_ROW_COUNT
        || keyColumns.length == 0
        || level == PartitionedSpill.LEVEL_COUNT) {
      consumer.accept(output -> rows.readBatches().forEachRemaining(output::addBatch));
      return;
    }
    try (PartitionedSpill partitions = new PartitionedSpill(types, keyColumns, level, context)) {
      rows.readBatches().forEachRemaining(partitions::addBatch);
      for (int index = 0; index < PartitionedSpill.PARTITION_COUNT; index++) {
        emitGroups(partitions.getFile(index), level + 1, consumer);
      }
    }
  }

  @Override
  public void close() {
    file.close();
  }
}
