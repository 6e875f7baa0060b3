package dev.keelson.execution.join;

import static dev.keelson.execution.RandomTable.chooseElement;
import static dev.keelson.execution.RandomTable.countRows;
import static dev.keelson.execution.TestPlans.UNLIMITED_BYTES;
import static dev.keelson.execution.TestPlans.createContext;
import static dev.keelson.execution.TestPlans.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.execution.RandomTable;
import dev.keelson.execution.TestOperators;
import dev.keelson.execution.TestPlans;
import dev.keelson.execution.fragment.FragmentRunner;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.join.page.PageEncoder;
import dev.keelson.execution.join.page.PageFormat;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.ExchangeReadNode;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.JoinPagesNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ResultNode;
import dev.keelson.protocol.plan.ScanNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Compares the join with encoded pages to the join with the rows themselves. */
class PagedJoinTest {
  private static final int PROBE_LEAF = 0;
  private static final List<DataType> PAYLOAD_TYPES =
      List.of(DataType.BIGINT, RandomTable.WIDE_DECIMAL, DataType.BIGINT, DataType.BIGINT);

  @Property(tries = 250, seed = "12", shrinking = ShrinkingMode.OFF)
  void matchesJoinWithRows(@ForAll long seed) {
    Random random = new Random(seed);
    int keyCount = 1 + random.nextInt(3);
    List<DataType> types = new ArrayList<>(Collections.nCopies(keyCount, DataType.BIGINT));
    types.addAll(PAYLOAD_TYPES);
    List<Supplier<Object>> buildGenerators = new ArrayList<>();
    JoinPagesNode.Builder format = JoinPagesNode.newBuilder().setKeyCount(keyCount);
    for (int column = 0; column < types.size(); column++) {
      if (column < keyCount) {
        int valueCount = column < keyCount - 1 ? 3 : chooseElement(random, List.of(1, 70, 7000));
        buildGenerators.add(createKeyGenerator(random, valueCount));
      } else if (types.get(column).equals(DataType.BIGINT)) {
        long base = random.nextLong();
        format.addBases(base + random.nextInt(5) / 4);
        buildGenerators.add(createValueGenerator(random, base));
      } else {
        format.addBases(-1).addBases(0);
        buildGenerators.add(RandomTable.createGenerator(random, types.get(column), 40));
      }
    }
    RandomTable build =
        RandomTable.generate(
            types, buildGenerators, chooseElement(random, List.of(0, 3, 300, 9000)));
    Set<List<Object>> seenKeys = new HashSet<>();
    boolean hasUniqueKeys = random.nextInt(4) > 0;
    build
        .rows()
        .removeIf(
            row ->
                !seenKeys.add(row.subList(0, keyCount))
                    && (hasUniqueKeys || random.nextInt(200) > 0));
    List<Supplier<Object>> probeGenerators = new ArrayList<>(buildGenerators);
    probeGenerators
        .subList(0, keyCount)
        .replaceAll(
            keys ->
                () ->
                    random.nextInt(20) == 0
                        ? (Object) (random.nextLong() >> random.nextInt(64))
                        : keys.get());
    List<RowBatch> probe = RandomTable.generate(types, probeGenerators, 600).createBatches(random);
    PlanNode.Builder join = createJoin(random, types, keyCount);
    PlanNode probeLeaf = createNode(types).setScan(ScanNode.getDefaultInstance()).build();
    List<PlanNode> pagedPlan =
        List.of(
            probeLeaf,
            createNode(PageFormat.listPageTypes(keyCount))
                .setExchangeRead(ExchangeReadNode.newBuilder().setIsBroadcast(true))
                .build(),
            createNode(types, 1).setPageDecode(format).build(),
            join.setInputNodes(1, 2).build());
    List<PlanNode> plainPlan = List.of(probeLeaf, probeLeaf, join.setInputNodes(1, 1).build());
    List<RowBatch> pages = encodePages(random, format.build(), build);
    long memoryBytes =
        chooseElement(random, List.of(1L, 20_000L, UNLIMITED_BYTES, UNLIMITED_BYTES));

    assertThat(countRows(runJoin(pagedPlan, probe, pages, memoryBytes)))
        .isEqualTo(
            countRows(runJoin(plainPlan, probe, build.createBatches(random), UNLIMITED_BYTES)));
  }

  private static Supplier<Object> createKeyGenerator(Random random, int valueCount) {
    long minimum =
        chooseElement(random, List.of(0L, -40L, Long.MIN_VALUE, Long.MAX_VALUE - valueCount + 1));
    boolean hasOutliers = random.nextInt(10) == 0;
    return () ->
        switch (random.nextInt(50)) {
          case 0 -> null;
          case 1 -> hasOutliers ? random.nextLong() : minimum;
          default -> minimum + random.nextInt(valueCount);
        };
  }

  private static Supplier<Object> createValueGenerator(Random random, long base) {
    int bitCount = chooseElement(random, List.of(0, 1, 5, 23, 55, 56, 57, 64));
    boolean hasNulls = random.nextInt(3) == 0;
    return () -> {
      long code = bitCount == 0 ? 0 : random.nextLong() >>> (Long.SIZE - bitCount);
      return hasNulls && random.nextInt(30) == 0 ? null : base + code;
    };
  }

  private static PlanNode.Builder createJoin(Random random, List<DataType> types, int keyCount) {
    JoinNode.Type type =
        chooseElement(
            random,
            List.of(
                JoinNode.Type.INNER, JoinNode.Type.LEFT, JoinNode.Type.SEMI, JoinNode.Type.ANTI));
    JoinNode.Builder join = JoinNode.newBuilder().setType(type).setIsBuildShared(true);
    IntStream.range(0, keyCount)
        .forEach(key -> join.addProbeKeyColumns(key).addBuildKeyColumns(key));
    if (random.nextInt(3) == 0) {
      join.setResidualCondition(TestPlans.createLessThan(keyCount, types.size() + keyCount));
    }
    boolean isFilter = type == JoinNode.Type.SEMI || type == JoinNode.Type.ANTI;
    random.ints(8, 0, types.size() * (isFilter ? 1 : 2)).forEach(join::addOutputColumns);
    List<DataType> outputTypes =
        join.getOutputColumnsList().stream()
            .map(column -> types.get(column % types.size()))
            .toList();
    return createNode(outputTypes, PROBE_LEAF, 1).setJoin(join);
  }

  private static List<RowBatch> encodePages(
      Random random, JoinPagesNode format, RandomTable build) {
    Comparator<List<Object>> order = (_, _) -> 0;
    for (int column : IntStream.range(0, format.getKeyCount()).toArray()) {
      order = order.thenComparing(row -> (Long) row.get(column));
    }
    List<List<Object>> rows =
        build.rows().stream()
            .filter(row -> row.stream().limit(format.getKeyCount()).allMatch(Objects::nonNull))
            .sorted(order)
            .toList();
    List<RowBatch> pages = new ArrayList<>();
    Operator encoder = new PageEncoder(new PageFormat(format, build.types()), pages::add);
    for (int start = 0; start < rows.size(); ) {
      int end = Math.min(rows.size(), start + 1 + random.nextInt(200));
      TestOperators.addReusedBatch(
          encoder, 0, ColumnValues.createBatch(build.types(), rows.subList(start, end)));
      start = end;
    }
    encoder.finishInput(0);
    return pages;
  }

  /** Returns the output of the last of {@code nodes}. */
  private static List<List<Object>> runJoin(
      List<PlanNode> nodes, List<RowBatch> probe, List<RowBatch> build, long memoryBytes) {
    Fragment fragment =
        Fragment.newBuilder()
            .addAllNodes(nodes)
            .addNodes(
                createNode(List.of(), nodes.size() - 1).setResult(ResultNode.getDefaultInstance()))
            .build();
    List<List<Object>> rows = new ArrayList<>();
    BatchConsumer collector =
        TestOperators.createRowCollector(
            TypeCodec.decodeTypes(nodes.getLast().getOutputTypesList()), rows);
    try (TaskContext context = createContext(memoryBytes);
        FragmentRunner runner =
            new FragmentRunner(
                fragment, 0, context, _ -> (_, batch) -> collector.addBatch(batch), null)) {
      runner.runToCompletion(
          (leaf, output) -> (leaf == PROBE_LEAF ? probe : build).forEach(output::addBatch));
    }
    return rows;
  }
}
