package dev.keelson.execution.stream;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.SpillFile;
import dev.keelson.execution.memory.BatchSizes;
import dev.keelson.execution.stream.body.RowSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Holds rows in memory up to its scope's buffer size, and on disk beyond it. */
final class RowBuffer implements BatchConsumer, RowSource {
  private final List<DataType> types;
  private final SpillScope scope;
  private final List<RowBatch> batches = new ArrayList<>();
  private long byteCount;
  private @Nullable SpillFile file;

  RowBuffer(List<DataType> types, SpillScope scope) {
    this.types = types;
    this.scope = scope;
  }

  @Override
  public void addBatch(RowBatch batch) {
    byteCount += BatchSizes.computeCopyBytes(batch);
    if (file == null && byteCount <= scope.getMaxBufferBytes()) {
      batches.add(batch);
      return;
    }
    if (file == null) {
      file = scope.createFile(types);
    }
    file.addBatch(batch);
  }

  @Override
  public void emitRows(BatchConsumer output) {
    batches.forEach(output::addBatch);
    if (file != null) {
      file.readBatches().forEachRemaining(output::addBatch);
    }
  }
}
