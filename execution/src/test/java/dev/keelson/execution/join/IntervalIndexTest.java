package dev.keelson.execution.join;

import static dev.keelson.execution.RandomTable.chooseElement;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.RandomTable;
import dev.keelson.execution.TestOperators;
import dev.keelson.execution.TestPlans;
import dev.keelson.execution.expression.ExpressionCompiler;
import dev.keelson.execution.expression.Filter;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class IntervalIndexTest {
  private static final List<DataType> TYPES = Collections.nCopies(3, DataType.BIGINT);

  /** The build rows span several chunks, and in some runs one key has half of them. */
  @Property(tries = 20, seed = "1", shrinking = ShrinkingMode.OFF)
  void findsThePairsOfNestedLoops(@ForAll long seed) {
    Random random = new Random(seed);
    int keyCount = chooseElement(random, List.of(1, 3, 2000));
    long firstTime = chooseElement(random, List.of(Long.MIN_VALUE, -500L, Long.MAX_VALUE - 1100));
    RowBatch build =
        generateIntervals(
            random, chooseElement(random, List.of(16_384, 30_000)), keyCount, firstTime);
    RowBatch probe = generateIntervals(random, 100, keyCount + 1, firstTime);
    List<List<Object>> expectedRows = new ArrayList<>();
    List<List<Object>> buildRows = ColumnValues.getRows(TYPES, build);
    for (List<Object> probeRow : ColumnValues.getRows(TYPES, probe)) {
      long time = (Long) probeRow.get(1);
      buildRows.stream()
          .filter(
              row ->
                  row.getFirst().equals(probeRow.getFirst())
                      && (Long) row.get(1) < time
                      && time < (Long) row.get(2))
          .forEach(row -> expectedRows.add(List.of(time, row.get(1), row.get(2))));
    }

    assertThat(RandomTable.countRows(joinRows(probe, build)))
        .isNotEmpty()
        .isEqualTo(RandomTable.countRows(expectedRows));
  }

  /** Returns rows of a key, a start time and an end time. */
  private static RowBatch generateIntervals(
      Random random, int rowCount, int keyCount, long firstTime) {
    boolean hasHotKey = random.nextBoolean();
    List<List<Object>> rows = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      long key = hasHotKey && random.nextBoolean() ? keyCount / 2 : random.nextInt(keyCount);
      long start = firstTime + random.nextInt(1000);
      rows.add(List.of(key, start, start + random.nextInt(50)));
    }
    return ColumnValues.createBatch(TYPES, rows);
  }

  private static List<List<Object>> joinRows(RowBatch probe, RowBatch build) {
    Expression.Builder condition =
        Expression.newBuilder().setType(TypeCodec.encodeType(DataType.BOOLEAN));
    condition
        .getCallBuilder()
        .setFunctionName("and")
        .addArguments(TestPlans.createLessThan(4, 1))
        .addArguments(TestPlans.createLessThan(1, 5));
    JoinNode node =
        JoinNode.newBuilder()
            .addProbeKeyColumns(0)
            .addBuildKeyColumns(0)
            .setResidualCondition(condition)
            .addAllOutputColumns(List.of(1, 4, 5))
            .build();
    JoinSchema schema = new JoinSchema(node, TYPES, TYPES);
    List<List<Object>> rows = new ArrayList<>();
    try (TaskContext context = TestPlans.createContext(TestPlans.UNLIMITED_BYTES);
        MemoryReservation reservation = context.createReservation("Join")) {
      BuildBuffer buffer = new BuildBuffer(schema, context, reservation);
      buffer.addBatch(build.selectColumns(schema.build.inputColumns));
      JoinTable table = buffer.buildTable();
      assertThat(table.getIntervals()).isNotNull();
      Filter filter = new ExpressionCompiler(context).compileFilter(schema.residualCondition);
      new JoinProber(schema, table, filter, context, TestOperators.createRowCollector(TYPES, rows))
          .probeBatch(probe.selectColumns(schema.probe.inputColumns));
    }
    return rows;
  }
}
