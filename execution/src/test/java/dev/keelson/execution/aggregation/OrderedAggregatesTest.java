package dev.keelson.execution.aggregation;

import static dev.keelson.execution.TestPlans.createAggregateCall;
import static dev.keelson.execution.TestPlans.createContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.function.AggregateFunction;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.Operator;
import dev.keelson.execution.RandomTable;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.memory.MemoryManager;
import dev.keelson.execution.memory.TaskMemory;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.JobSettings;
import dev.keelson.protocol.plan.SortKey;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class OrderedAggregatesTest {
  /** The key, a value, a separator, an order and a condition. */
  private static final List<DataType> TYPES =
      List.of(
          DataType.BIGINT, DataType.VARCHAR, DataType.VARCHAR, DataType.BIGINT, DataType.BOOLEAN);

  private static final List<List<Object>> ROWS =
      List.of(
          Arrays.asList(1L, "b", "-", 1L, true),
          Arrays.asList(1L, "c", "+", 2L, false),
          Arrays.asList(1L, "a", "/", 1L, true),
          Arrays.asList(1L, "b", "-", 0L, null),
          Arrays.asList(2L, null, "-", 5L, false));

  private static final SortKey DESCENDING =
      SortKey.newBuilder().setColumnIndex(3).setIsDescending(true).build();

  /** Returns the upper median, and fails on a group of one row. */
  public static final class Median implements AggregateFunction {
    private final List<Object> values = new ArrayList<>();

    @Override
    public void addRow(List<Object> arguments) {
      values.add(arguments.getFirst());
    }

    @Override
    public Long getResult() {
      if (values.size() == 1) {
        throw new IllegalStateException("Too few rows");
      }
      return (Long) values.get(values.size() / 2);
    }
  }

  /** Reports a state that no worker can reserve after its first row, and rejects a second row. */
  public static final class HugeState implements AggregateFunction {
    private long rowCount;

    @Override
    public void addRow(List<Object> arguments) {
      if (++rowCount > 1) {
        throw new IllegalStateException("The size was not reserved");
      }
    }

    @Override
    public long getRetainedBytes() {
      return rowCount << 50;
    }

    @Override
    public Long getResult() {
      return rowCount;
    }
  }

  /**
   * Allocates in its third row, then reports a state that no worker can reserve, and rejects a
   * fourth row.
   */
  public static final class SuddenlyHugeState implements AggregateFunction {
    private long rowCount;
    private byte[] state = new byte[0];

    @Override
    public void addRow(List<Object> arguments) {
      if (++rowCount > 3) {
        throw new IllegalStateException("The size was not reserved");
      }
      state = new byte[rowCount == 3 ? 2 << 20 : 0];
    }

    @Override
    public long getRetainedBytes() {
      return (long) state.length << 29;
    }

    @Override
    public Long getResult() {
      return rowCount;
    }
  }

  /** Returns the result for each key, computed with so little memory that large inputs spill. */
  private static Map<Object, Object> aggregateRows(
      AggregateCall.Builder call, List<List<Object>> rows) {
    return aggregateRows(call, rows, createContext(200_000));
  }

  private static Map<Object, Object> aggregateRows(
      AggregateCall.Builder call, List<List<Object>> rows, TaskContext context) {
    List<DataType> types = List.of(DataType.BIGINT, TypeCodec.decodeType(call.getResultType()));
    AggregateNode node = AggregateNode.newBuilder().addKeyColumns(0).addCalls(call).build();
    Map<Object, Object> results = new HashMap<>();
    try (context;
        Operator operator =
            AggregateOperator.create(
                node,
                TYPES,
                context,
                batch ->
                    ColumnValues.getRows(types, batch)
                        .forEach(row -> results.put(row.get(0), row.get(1))))) {
      new RandomTable(TYPES, rows)
          .createBatches(new Random(1))
          .forEach(batch -> operator.addBatch(0, batch));
      operator.finishInput(0);
    }
    return results;
  }

  @Test
  void concatenatesStringsInOrderWithTiesBrokenByTheArguments() {
    AggregateCall.Builder call = createAggregateCall("string_agg", DataType.VARCHAR, TYPES, 1, 2);

    assertThat(aggregateRows(call.addOrder(DESCENDING), ROWS))
        .containsEntry(1L, "c/a-b-b")
        .containsEntry(2L, null);
    assertThat(aggregateRows(call.clearOrder().setIsDistinct(true), ROWS))
        .containsEntry(1L, "a-b+c");
  }

  @Test
  void collectsArraysWithNullElementsAndFilters() {
    DataType arrayType =
        new DataType(TypeKind.ARRAY, 0, 0, List.of(new Field("element", DataType.VARCHAR)));
    AggregateCall.Builder call = createAggregateCall("array_agg", arrayType, TYPES, 1);

    assertThat(aggregateRows(call, ROWS)).containsEntry(2L, Arrays.asList((Object) null));
    assertThat(aggregateRows(call.setFilterColumn(4), ROWS))
        .containsEntry(1L, List.of("a", "b"))
        .containsEntry(2L, null);
  }

  @Test
  void concatenatesGroupsThatSpill() {
    Random random = new Random(2);
    List<List<Object>> rows = new ArrayList<>();
    for (int index = 0; index < 40_000; index++) {
      long key = random.nextBoolean() ? 0 : random.nextLong(10_000);
      rows.add(List.of(key, "v" + random.nextInt(), "", 0L, true));
    }
    Map<Object, Object> expected = new HashMap<>();
    rows.stream()
        .collect(Collectors.groupingBy(List::getFirst))
        .forEach(
            (key, group) ->
                expected.put(
                    key,
                    group.stream()
                        .map(row -> (String) row.get(1))
                        .sorted()
                        .collect(Collectors.joining(","))));

    assertThat(aggregateRows(createAggregateCall("string_agg", DataType.VARCHAR, TYPES, 1), rows))
        .isEqualTo(expected);
  }

  @Test
  void findsPercentilesOfAGroupOnDisk() {
    List<List<Object>> rows = new ArrayList<>();
    for (long index = 0; index < 1 << 17; index++) {
      rows.add(List.of(1L, "", "", index * 7 % (1 << 17), true));
    }

    assertThat(aggregateRows(createAggregateCall("median", DataType.DOUBLE, TYPES, 3), rows))
        .containsEntry(1L, 65535.5);
  }

  @Test
  void breaksTiesOfModeAndMinByTowardTheSmallestValue() {
    List<List<Object>> rows = ROWS.subList(0, 3);

    assertThat(aggregateRows(createAggregateCall("mode", DataType.VARCHAR, TYPES, 1), rows))
        .containsEntry(1L, "a");
    assertThat(aggregateRows(createAggregateCall("min_by", DataType.VARCHAR, TYPES, 1, 3), rows))
        .containsEntry(1L, "a");
  }

  @ParameterizedTest
  @ValueSource(classes = {HugeState.class, SuddenlyHugeState.class})
  void reservesStateOfUserFunctionWithinABatch(Class<?> functionClass, @TempDir Path directory) {
    TaskMemory memory =
        new MemoryManager(64 << 20, 1).createTaskMemory(MemoryManager.TaskKind.BATCH);
    TaskContext context =
        new TaskContext(
            JobSettings.getDefaultInstance(), getClass().getClassLoader(), memory, directory);
    AggregateCall.Builder call =
        createAggregateCall("median", DataType.BIGINT, TYPES, 3)
            .setClassName(functionClass.getName());

    assertThatThrownBy(() -> aggregateRows(call, ROWS, context))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.OUT_OF_MEMORY);
  }

  @Test
  void callsAUserFunctionAndNamesItWhenItFails() {
    AggregateCall.Builder call =
        createAggregateCall("median", DataType.BIGINT, TYPES, 3)
            .setClassName(Median.class.getName());

    assertThat(aggregateRows(call, ROWS.subList(0, 4))).isEqualTo(Map.of(1L, 1L));
    assertThatThrownBy(() -> aggregateRows(call, ROWS))
        .hasMessageContainingAll("median", "Median", "Too few rows");
  }
}
