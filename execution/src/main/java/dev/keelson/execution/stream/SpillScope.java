package dev.keelson.execution.stream;

import dev.keelson.columnar.DataType;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.SpillFile;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.memory.PartitionedSpill;
import dev.keelson.execution.stream.change.Changes;
import java.util.ArrayList;
import java.util.List;

/** Sizes the buffers of one evaluation, and owns their spill files. */
final class SpillScope implements AutoCloseable {
  private static final long MIN_RETAINED_BYTES = 256 << 10;
  private static final long MIN_BUFFER_BYTES = 4 << 20;
  private static final long MAX_BUFFER_BYTES = 16 << 20;

  /** An evaluation holds several buffers at once. */
  private static final int BUFFERS_PER_SHARE = 4;

  private final OperatorContext context;
  private final List<Runnable> deletions = new ArrayList<>();

  SpillScope(OperatorContext context) {
    this.context = context;
  }

  /** Returns the bytes of rows that one buffer may hold in memory. */
  long getMaxBufferBytes() {
    return Math.clamp(
        context.getMemoryShareBytes() / BUFFERS_PER_SHARE, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
  }

  /** As {@link #getMaxBufferBytes}, for a buffer that can be held until the next barrier. */
  long getMaxRetainedBytes() {
    return Math.clamp(
        context.getUnreservedLimitBytes() / BUFFERS_PER_SHARE,
        MIN_RETAINED_BYTES,
        getMaxBufferBytes());
  }

  SpillFile createFile(List<DataType> types) {
    SpillFile file = context.createSpillFile(types);
    deletions.add(file::close);
    return file;
  }

  /** Creates files for weighted rows, divided by all columns but the weight. */
  PartitionedSpill createPartitions(List<DataType> types, int level) {
    PartitionedSpill partitions =
        new PartitionedSpill(
            Changes.addWeightType(types),
            GroupTable.createSequence(0, types.size()),
            level,
            context);
    deletions.add(partitions::close);
    return partitions;
  }

  /** Deletes the files so far. The scope stays usable. */
  @Override
  public void close() {
    deletions.forEach(Runnable::run);
    deletions.clear();
  }
}
