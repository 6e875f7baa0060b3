package dev.keelson.execution.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.SpillFile;
import dev.keelson.execution.TestOperators;
import dev.keelson.execution.TestPlans;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.memory.MemoryManager;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.JobSettings;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.protocol.plan.WindowNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bounds the work of a growing frame whose ranks or distinct values exceed the spill limit. */
class SpilledFrameTest {
  private static final int ROW_COUNT = 20_000;

  /** Reading every row of every frame takes 48,000 batches. */
  private static final int MAX_BATCH_COUNT = 20_000;

  private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.VARCHAR);

  /** Counts batches by the cancellation checks, of which a long loop has one per batch. */
  private record CountingContext(OperatorContext target, AtomicInteger batchCount)
      implements OperatorContext {
    @Override
    public JobSettings getJobSettings() {
      return target.getJobSettings();
    }

    @Override
    public ClassLoader getUserClassLoader() {
      return target.getUserClassLoader();
    }

    @Override
    public MemoryReservation createReservation(String ownerName) {
      return target.createReservation(ownerName);
    }

    @Override
    public SpillFile createSpillFile(List<DataType> types) {
      return target.createSpillFile(types);
    }

    @Override
    public void checkCancellation() {
      assertThat(batchCount.incrementAndGet()).isLessThan(MAX_BATCH_COUNT);
    }
  }

  @ParameterizedTest
  @CsvSource({"count, 1000000", "max_by, 1000000", "count, 300000", "max_by, 300000"})
  void readsBoundedNumberOfBatches(String name, long spillLimitBytes, @TempDir Path directory) {
    boolean isCount = name.equals("count");
    WindowNode node =
        WindowNode.newBuilder()
            .addOrder(SortKey.getDefaultInstance())
            .addCalls(
                WindowCall.newBuilder()
                    .setFunction(
                        isCount
                            ? TestPlans.createAggregateCall(name, DataType.BIGINT, TYPES, 1)
                                .setIsDistinct(true)
                            : TestPlans.createAggregateCall(name, DataType.BIGINT, TYPES, 0, 1))
                    .setFrameUnit(WindowCall.FrameUnit.ROWS)
                    .setFrameEnd(FrameBound.newBuilder().setKind(FrameBound.Kind.CURRENT_ROW)))
            .build();
    List<List<Object>> rows =
        LongStream.range(0, ROW_COUNT)
            .mapToObj(id -> List.<Object>of(id, "%040d".formatted(id)))
            .toList();
    List<List<Object>> results = new ArrayList<>();
    MemoryManager memory = new MemoryManager(Long.MAX_VALUE, spillLimitBytes, 1);

    try (TaskContext context =
            new TaskContext(
                JobSettings.getDefaultInstance(),
                getClass().getClassLoader(),
                memory.createTaskMemory(MemoryManager.TaskKind.BATCH),
                directory);
        WindowOperator operator =
            new WindowOperator(
                node,
                TYPES,
                new CountingContext(context, new AtomicInteger()),
                TestOperators.createRowCollector(
                    List.of(DataType.BIGINT, DataType.VARCHAR, DataType.BIGINT), results))) {
      operator.addBatch(0, ColumnValues.createBatch(TYPES, rows));
      operator.finishInput(0);
    }

    assertThat(results)
        .hasSize(ROW_COUNT)
        .allMatch(row -> row.getLast().equals((Long) row.getFirst() + (isCount ? 1 : 0)));
  }
}
