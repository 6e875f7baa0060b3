package dev.keelson.execution.stream;

import dev.keelson.columnar.DataType;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.SpillFile;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.memory.PartitionedSpill;
import java.util.ArrayList;
import java.util.List;

/** Owns the spill files of the buffers of one evaluation. */
final class SpillScope implements AutoCloseable {
  private final OperatorContext context;
  private final List<Runnable> deletions = new ArrayList<>();

  SpillScope(OperatorContext context) {
    this.context = context;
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
