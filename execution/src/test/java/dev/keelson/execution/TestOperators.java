package dev.keelson.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.columnar.ValueOrder;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.memory.MemoryManager;
import dev.keelson.protocol.plan.JobSettings;
import dev.keelson.protocol.plan.SortKey;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Drives an operator that has one input. */
public final class TestOperators {
  /** Spill limits that force many runs, a few runs, and none. */
  public static final List<Long> SPILL_LIMITS =
      List.of(20_000L, 1_000_000L, TestPlans.UNLIMITED_BYTES);

  private TestOperators() {}

  /** Feeds {@code table} in a random order, and checks that the operator releases its memory. */
  public static List<List<Object>> runOperator(
      BiFunction<OperatorContext, BatchConsumer, Operator> factory,
      RandomTable table,
      List<DataType> outputTypes,
      Random random) {
    List<List<Object>> rows = new ArrayList<>();
    MemoryManager memory =
        new MemoryManager(Long.MAX_VALUE, RandomTable.chooseElement(random, SPILL_LIMITS), 1);
    try (TaskContext context =
        new TaskContext(
            JobSettings.getDefaultInstance(), TestOperators.class.getClassLoader(),
            memory.createTaskMemory(MemoryManager.TaskKind.BATCH), Path.of("target", "spill"))) {
      BatchConsumer output =
          new BatchConsumer() {
            @Override
            public void addBatch(RowBatch batch) {
              rows.addAll(readRows(outputTypes, batch));
            }

            @Override
            public boolean retainsBatches() {
              return false;
            }
          };
      try (Operator operator = factory.apply(context, output)) {
        List<List<Object>> shuffledRows = new ArrayList<>(table.rows());
        Collections.shuffle(shuffledRows, random);
        new RandomTable(table.types(), shuffledRows)
            .createBatches(random)
            .forEach(batch -> addReusedBatch(operator, 0, batch));
        operator.finishInput(0);
      }
      assertThat(memory.getReservedBytes()).isZero();
    }
    return rows;
  }

  /** Adds {@code batch} in arrays that are then overwritten, unless the operator retains them. */
  public static void addReusedBatch(Operator operator, int inputIndex, RowBatch batch) {
    if (operator.retainsInput(inputIndex)) {
      operator.addBatch(inputIndex, batch);
      return;
    }
    ArrayArena arena = ArrayArena.createReusing();
    int[] rowIndexes = IntStream.range(0, batch.getRowCount()).toArray();
    Column[] columns =
        batch.getColumns().stream()
            .map(
                column ->
                    column instanceof BytesColumn
                        ? column
                        : column.gather(rowIndexes, 0, rowIndexes.length, arena))
            .toArray(Column[]::new);
    operator.addBatch(inputIndex, new RowBatch(rowIndexes.length, columns));
    arena.releaseArrays();
  }

  /** Returns a consumer that appends to {@code rows}, and lets the producer reuse its arrays. */
  public static BatchConsumer createRowCollector(List<DataType> types, List<List<Object>> rows) {
    return BatchConsumer.createNonRetaining(batch -> rows.addAll(readRows(types, batch)));
  }

  /** Also checks the invariant that a NULL row holds zero or no bytes. */
  public static List<List<Object>> readRows(List<DataType> types, RowBatch batch) {
    for (Column column : batch.getColumns()) {
      assertThat(column.getRowCount()).isEqualTo(batch.getRowCount());
      Column nullValue = RowBatches.createNullColumn(column.getLayout(), 1);
      assertThat(
              IntStream.range(0, column.getRowCount())
                  .filter(column::isNull)
                  .map(row -> ValueOrder.compareValues(column, row, nullValue, 0, 0))
                  .allMatch(order -> order == 0))
          .as("NULL rows hold zero")
          .isTrue();
    }
    return ColumnValues.getRows(types, batch);
  }

  public static SortKey createRandomKey(int columnIndex, Random random) {
    return SortKey.newBuilder()
        .setColumnIndex(columnIndex)
        .setIsDescending(random.nextBoolean())
        .setNullsFirst(random.nextBoolean())
        .build();
  }
}
