package dev.keelson.benchmarks.operator;

import static dev.keelson.benchmarks.operator.OperatorBenchmarks.generateLongs;
import static dev.keelson.benchmarks.operator.OperatorBenchmarks.generateStrings;
import static dev.keelson.benchmarks.operator.OperatorBenchmarks.measureCases;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowHasher;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.TypeDescriptor;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Times aggregations and joins. See {@link OperatorBenchmarks} for the arguments. */
public final class HashOperatorBenchmark {
  private static final int LARGE_ROW_COUNT = 30_000_000;
  private static final int TASK_ROW_COUNT = 2_000_000;
  private static final int SMALL_TASK_ROW_COUNT = 400_000;
  private static final int BUILD_ROW_COUNT = 1_000_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Supplier<OperatorWorkload>> cases = new LinkedHashMap<>();

  private HashOperatorBenchmark() {
    for (int groupCount : List.of(1000, 100_000, 10_000_000)) {
      cases.put("group-dense-" + groupCount, () -> sumByKey(_ -> random.nextInt(groupCount)));
      cases.put(
          "group-sparse-" + groupCount,
          () -> sumByKey(_ -> RowHasher.hashLong(random.nextInt(groupCount))));
    }
    cases.put("group-one-key", () -> sumByKey(_ -> 7));
    cases.put("group-three-zipf-keys", () -> sumByKeys(generateZipfKeys(TASK_ROW_COUNT)));
    cases.put("group-three-zipf-small", () -> sumByKeys(generateZipfKeys(SMALL_TASK_ROW_COUNT)));
    cases.put(
        "group-dense-small",
        () -> sumByKeys(generateLongs(SMALL_TASK_ROW_COUNT, _ -> random.nextInt(100_000))));
    cases.put("group-dependent-strings", () -> sumByKeys(generateDependentKeys()));
    cases.put("group-wide-keys", () -> sumByKeys(generateWideKeys()));
    for (int groupCount : List.of(1000, 500_000)) {
      cases.put(
          "group-string-" + groupCount,
          () -> sumByKeys(generateStrings(TASK_ROW_COUNT, _ -> random.nextInt(groupCount))));
    }
    cases.put("group-clustered-distinct", this::countDistinctByClusteredKey);
    cases.put("group-string-distinct-max", this::aggregateStringsByString);
    cases.put("join-dense", () -> joinByKey(row -> row, 1));
    cases.put("join-one-in-16", () -> joinByKey(row -> row * 40_503L % (16 * BUILD_ROW_COUNT), 1));
    cases.put("join-sparse", () -> joinByKey(RowHasher::hashLong, 1));
    cases.put("join-sparse-half", () -> joinByKey(RowHasher::hashLong, 2));
    cases.put("join-40-bit", () -> joinByKey(row -> RowHasher.hashLong(row) >>> 20, 1));
    cases.put("join-four-matches", () -> joinByKey(row -> RowHasher.hashLong(row / 4) >>> 24, 1));
    cases.put("join-selective-21-bit", () -> joinSelectively(key -> key));
    cases.put("join-selective-64-bit", () -> joinSelectively(RowHasher::hashLong));
    cases.put("join-selective-sorted", HashOperatorBenchmark::joinSortedKeysSelectively);
    cases.put("join-build-dense", () -> buildTable(row -> row * 9_999_991L % (1 << 25)));
    cases.put("join-build-sparse", () -> buildTable(RowHasher::hashLong));
    cases.put("join-string", this::joinByString);
  }

  public static void main(String[] arguments) {
    measureCases(new HashOperatorBenchmark().cases, arguments);
  }

  private Column[] generateZipfKeys(int rowCount) {
    IntToLongFunction zipf = _ -> (long) Math.pow(2001, random.nextDouble());
    return new Column[] {
      generateLongs(rowCount, zipf),
      generateLongs(rowCount, zipf),
      generateLongs(rowCount, _ -> 20_000 + random.nextInt(6))
    };
  }

  private Column[] generateWideKeys() {
    int[] groups = random.ints(TASK_ROW_COUNT, 0, 200_000).toArray();
    Column[] columns = new Column[4];
    Arrays.setAll(
        columns,
        index -> generateLongs(groups.length, row -> RowHasher.combine(index, groups[row])));
    return columns;
  }

  /** Seven string keys of which the first determines the others, as the columns of a dimension. */
  private Column[] generateDependentKeys() {
    int[] groups = random.ints(SMALL_TASK_ROW_COUNT, 0, 150_000).toArray();
    Column[] columns = new Column[7];
    Arrays.setAll(
        columns,
        index -> generateStrings(groups.length, row -> RowHasher.combine(index, groups[row])));
    return columns;
  }

  static AggregateCall.Builder createCall(String name, int... argumentColumns) {
    AggregateCall.Builder call =
        AggregateCall.newBuilder()
            .setFunctionName(name)
            .setResultType(TypeCodec.encodeType(DataType.BIGINT));
    for (int column : argumentColumns) {
      call.addArgumentColumns(column).addArgumentTypes(call.getResultType());
    }
    return call;
  }

  private OperatorWorkload sumByKey(IntToLongFunction keyGenerator) {
    return sumByKeys(generateLongs(LARGE_ROW_COUNT, keyGenerator));
  }

  private OperatorWorkload sumByKeys(Column... keys) {
    Column[] columns = Arrays.copyOf(keys, keys.length + 1);
    columns[keys.length] = generateLongs(keys[0].getRowCount(), _ -> random.nextInt(10_000));
    AggregateNode.Builder node =
        AggregateNode.newBuilder()
            .addCalls(createCall("sum", keys.length))
            .addCalls(createCall("count"));
    IntStream.range(0, keys.length).forEach(node::addKeyColumns);
    return new OperatorWorkload()
        .addInput(columns)
        .setOperator(PlanNode.newBuilder().setAggregate(node));
  }

  /** Runs of eight rows per key, as a window operator emits them. */
  private OperatorWorkload countDistinctByClusteredKey() {
    AggregateNode.Builder node =
        AggregateNode.newBuilder()
            .addKeyColumns(0)
            .addCalls(createCall("count"))
            .addCalls(createCall("count", 1).setIsDistinct(true))
            .addCalls(createCall("sum", 1))
            .addCalls(createCall("max", 1));
    return new OperatorWorkload()
        .addInput(
            generateLongs(TASK_ROW_COUNT, row -> RowHasher.hashLong(row / 8) >>> 36),
            generateLongs(TASK_ROW_COUNT, row -> RowHasher.hashLong(row / 2) >>> 53))
        .setOperator(PlanNode.newBuilder().setAggregate(node));
  }

  private OperatorWorkload aggregateStringsByString() {
    TypeDescriptor varchar = TypeCodec.encodeType(DataType.VARCHAR);
    AggregateNode.Builder node =
        AggregateNode.newBuilder()
            .addKeyColumns(0)
            .addCalls(createCall("count", 1).setArgumentTypes(0, varchar).setIsDistinct(true))
            .addCalls(createCall("max", 1).setArgumentTypes(0, varchar).setResultType(varchar));
    return new OperatorWorkload()
        .addInput(
            generateStrings(TASK_ROW_COUNT, _ -> random.nextInt(250_000)),
            generateStrings(TASK_ROW_COUNT, _ -> random.nextInt(20_000)))
        .setOperator(PlanNode.newBuilder().setAggregate(node));
  }

  /** One in {@code probeKeyRatio} probe keys is among the build keys. */
  private OperatorWorkload joinByKey(IntToLongFunction keyGenerator, int probeKeyRatio) {
    return joinColumns(
        generateLongs(
            10 * BUILD_ROW_COUNT,
            _ -> keyGenerator.applyAsLong(random.nextInt(probeKeyRatio * BUILD_ROW_COUNT))),
        generateLongs(BUILD_ROW_COUNT, keyGenerator));
  }

  /** One in 500 probe keys is among the 4,000 build keys. */
  private OperatorWorkload joinSelectively(IntToLongFunction keyGenerator) {
    return joinColumns(
        generateLongs(
            10 * BUILD_ROW_COUNT, _ -> keyGenerator.applyAsLong(random.nextInt(2_000_000))),
        generateLongs(4000, row -> keyGenerator.applyAsLong(500 * row)));
  }

  /** One in 200 of the ascending probe keys is among the build keys. */
  private static OperatorWorkload joinSortedKeysSelectively() {
    return joinColumns(
        generateLongs(LARGE_ROW_COUNT, row -> row),
        generateLongs(LARGE_ROW_COUNT / 200, row -> 200L * row));
  }

  private static OperatorWorkload buildTable(IntToLongFunction keyGenerator) {
    return joinColumns(
        generateLongs(1, keyGenerator), generateLongs(6 * BUILD_ROW_COUNT, keyGenerator));
  }

  private OperatorWorkload joinByString() {
    int buildRowCount = BUILD_ROW_COUNT / 4;
    return joinColumns(
        generateStrings(TASK_ROW_COUNT, _ -> random.nextInt(buildRowCount)),
        generateStrings(buildRowCount, row -> row));
  }

  private static OperatorWorkload joinColumns(Column probeKeys, Column buildKeys) {
    JoinNode.Builder node =
        JoinNode.newBuilder()
            .addProbeKeyColumns(0)
            .addBuildKeyColumns(0)
            .addAllOutputColumns(List.of(1, 3));
    return new OperatorWorkload()
        .addInput(probeKeys, generateLongs(probeKeys.getRowCount(), row -> row))
        .addInput(buildKeys, generateLongs(buildKeys.getRowCount(), row -> row))
        .setOperator(PlanNode.newBuilder().setJoin(node));
  }
}
