package dev.keelson.benchmarks.operator;

import static dev.keelson.benchmarks.operator.OperatorBenchmarks.generateLongs;
import static dev.keelson.benchmarks.operator.OperatorBenchmarks.generateStrings;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowHasher;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.SortNode;
import dev.keelson.protocol.plan.TopRankNode;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.protocol.plan.WindowNode;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;

/** Times sorts, top ranks and windows. See {@link OperatorBenchmarks} for the arguments. */
public final class SortOperatorBenchmark {
  private static final int ROW_COUNT = 1_000_000;
  private static final int TASK_ROW_COUNT = 400_000;
  private static final int LARGE_ROW_COUNT = 10_000_000;
  private static final long MICROS_PER_WEEK = 7 * 86_400_000_000L;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Supplier<OperatorWorkload>> cases = new LinkedHashMap<>();

  private SortOperatorBenchmark() {
    cases.put("sort-2000-values", () -> sortRows(generateValues(2000), Long.MAX_VALUE));
    cases.put("sort-random", () -> sortRows(generateValues(Long.MAX_VALUE), Long.MAX_VALUE));
    cases.put(
        "sort-string", () -> sortRows(generateStrings(ROW_COUNT, row -> row), Long.MAX_VALUE));
    cases.put("sort-top-100", () -> sortRows(generateValues(Long.MAX_VALUE), 100));
    cases.put(
        "rank-deduplicate",
        () -> keepTopRows(row -> RowHasher.hashLong(row - row / 100) >>> 32, 1));
    cases.put("rank-8-duplicates", () -> keepTopRows(_ -> random.nextInt(TASK_ROW_COUNT / 8), 1));
    cases.put("rank-top-3-of-1000", () -> keepTopRows(_ -> random.nextInt(1000), 3));
    cases.put(
        "window-lag-min",
        () ->
            computeWindow(
                TASK_ROW_COUNT,
                TASK_ROW_COUNT / 8,
                7,
                createLag(2),
                createLag(3),
                createCall("min", DataType.BIGINT, 4)
                    .setFrameEnd(createBound(FrameBound.Kind.UNBOUNDED_FOLLOWING))));
    cases.put(
        "window-one-partition",
        () -> computeWindow(LARGE_ROW_COUNT, 1, 7, createCall("row_number", DataType.BIGINT)));
    cases.put(
        "window-running-sum",
        () -> computeWindow(ROW_COUNT, 100, 3, createCall("sum", DataType.BIGINT, 2)));
    cases.put(
        "window-running-stddev",
        () -> computeWindow(ROW_COUNT, 100, 3, createCall("stddev_samp", DataType.DOUBLE, 2)));
  }

  public static void main(String[] arguments) {
    OperatorBenchmarks.measureCases(new SortOperatorBenchmark().cases, arguments);
  }

  private Column generateValues(long bound) {
    return generateLongs(ROW_COUNT, _ -> random.nextLong(bound));
  }

  private static SortKey.Builder createKey(int columnIndex) {
    return SortKey.newBuilder().setColumnIndex(columnIndex);
  }

  private OperatorWorkload sortRows(Column firstKey, long limit) {
    SortNode.Builder node =
        SortNode.newBuilder().addKeys(createKey(0)).addKeys(createKey(1)).setLimit(limit);
    return new OperatorWorkload()
        .addInput(firstKey, generateValues(Long.MAX_VALUE))
        .setOperator(PlanNode.newBuilder().setSort(node));
  }

  /** Returns a partition key, a time, and more columns. */
  private Column[] generateEvents(int rowCount, IntToLongFunction partitions, int columnCount) {
    Column[] columns = new Column[columnCount];
    columns[0] = generateLongs(rowCount, partitions);
    columns[1] = generateLongs(rowCount, _ -> random.nextLong(MICROS_PER_WEEK));
    for (int index = 2; index < columnCount; index++) {
      columns[index] = generateLongs(rowCount, _ -> random.nextInt(40_000));
    }
    return columns;
  }

  private OperatorWorkload keepTopRows(IntToLongFunction partitions, int limit) {
    TopRankNode.Builder node =
        TopRankNode.newBuilder().addPartitionColumns(0).addOrder(createKey(1)).setLimit(limit);
    return new OperatorWorkload()
        .addInput(generateEvents(TASK_ROW_COUNT, partitions, 10))
        .setOperator(PlanNode.newBuilder().setTopRank(node));
  }

  private static FrameBound.Builder createBound(FrameBound.Kind kind) {
    return FrameBound.newBuilder().setKind(kind);
  }

  private static WindowCall.Builder createLag(int column) {
    return createCall("lag", DataType.BIGINT, column);
  }

  private static WindowCall.Builder createCall(String name, DataType resultType, int... columns) {
    return WindowCall.newBuilder()
        .setFunction(
            HashOperatorBenchmark.createCall(name, columns)
                .setResultType(TypeCodec.encodeType(resultType)))
        .setFrameEnd(createBound(FrameBound.Kind.CURRENT_ROW));
  }

  private OperatorWorkload computeWindow(
      int rowCount, int partitionCount, int columnCount, WindowCall.Builder... calls) {
    WindowNode.Builder node =
        WindowNode.newBuilder()
            .addPartitionColumns(0)
            .addOrder(createKey(1))
            .addOrder(createKey(2));
    Arrays.stream(calls).forEach(node::addCalls);
    return new OperatorWorkload()
        .addInput(
            generateEvents(
                rowCount,
                _ -> RowHasher.hashLong(random.nextInt(partitionCount)) >>> 40,
                columnCount))
        .setOperator(PlanNode.newBuilder().setWindow(node));
  }
}
