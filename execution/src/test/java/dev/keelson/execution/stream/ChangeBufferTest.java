package dev.keelson.execution.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.memory.BatchSizes;
import dev.keelson.execution.stream.change.Changes;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ChangeBufferTest {
  private static final List<DataType> TYPES = List.of(DataType.VARCHAR);

  @ParameterizedTest
  @CsvSource({"8, false", "300, true"})
  void spillsEarlierOnAWorkerWithManyStreamTasks(
      int taskCount, boolean expectsSpill, @TempDir Path directory) {
    try (TaskContext context = StreamTaskContexts.createContext(taskCount, directory);
        SpillScope scope = new SpillScope(context)) {
      ChangeBuffer buffer = new ChangeBuffer(TYPES, scope);
      for (int id = 0; id < 2000; id++) {
        buffer.addRows(
            ColumnValues.createBatch(TYPES, List.of(List.of(id + "x".repeat(1000)))),
            Changes.INSERTION);
      }

      assertThat(context.getSpilledBytes() > 0).isEqualTo(expectsSpill);
      assertThat(
              buffer.getRows(Changes.INSERTION).collectBatches().stream()
                  .mapToInt(RowBatch::getRowCount)
                  .sum())
          .isEqualTo(2000);
    }
  }

  @ParameterizedTest
  @CsvSource({"8, true", "256, false"})
  void spillsByMemoryShareAndEmitsBatchesOfBoundedSize(
      long shareMebibytes, boolean expectsSpill, @TempDir Path directory) {
    try (TaskContext context = TaskContext.createStandalone(shareMebibytes << 20, directory);
        SpillScope scope = new SpillScope(context)) {
      ChangeBuffer buffer = new ChangeBuffer(TYPES, scope);
      for (int id = 0; id < 300; id++) {
        buffer.addRows(
            ColumnValues.createBatch(TYPES, List.of(List.of(id + "x".repeat(32 << 10)))),
            Changes.INSERTION);
      }

      List<RowBatch> batches = buffer.getRows(Changes.INSERTION).collectBatches();

      assertThat(context.getSpilledBytes() > 0).isEqualTo(expectsSpill);
      assertThat(batches.stream().mapToInt(RowBatch::getRowCount).sum()).isEqualTo(300);
      assertThat(batches)
          .allMatch(batch -> BatchSizes.computeCopyBytes(batch) <= RowBatch.TARGET_BYTE_COUNT);
    }
  }
}
