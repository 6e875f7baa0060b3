package dev.keelson.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.aggregation.AggregateOperator;
import dev.keelson.execution.fragment.FragmentRunner;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.ExchangeReadNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.ResultNode;
import dev.keelson.protocol.plan.UnionNode;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.protocol.plan.WindowNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Compares chains of operators with the same chains in which unions drop the group boundaries. */
class GroupBoundariesTest {
  private static final List<Integer> KEY_COLUMNS = List.of(0, 1, 2);
  private static final int VALUE_COLUMN = 3;

  @Property(tries = 24, seed = "5", shrinking = ShrinkingMode.OFF)
  void boundariesDoNotChangeRows(@ForAll long seed) {
    Random random = new Random(seed);
    List<DataType> types =
        List.of(
            RandomTable.chooseElement(random, RandomTable.KEY_TYPES),
            RandomTable.chooseElement(random, RandomTable.KEY_TYPES),
            DataType.BIGINT,
            DataType.BIGINT);
    Supplier<Object> keys = RandomTable.createGenerator(random, types.getFirst(), 20_000);
    Object hotKey = keys.get();
    double hotFraction = RandomTable.chooseElement(random, List.of(0.0, 0.0, 0.45));
    List<RowBatch> batches =
        RandomTable.generate(
                types,
                List.of(
                    () -> random.nextDouble() < hotFraction ? hotKey : keys.get(),
                    RandomTable.createGenerator(random, types.get(1), 3),
                    () -> random.nextLong(40) << 30,
                    () -> random.nextInt(50) == 0 ? null : random.nextLong(100)),
                80_000)
            .createBatches(random);
    long chainSeed = random.nextLong();
    long memoryBytes =
        RandomTable.chooseElement(
            random, List.of(2L << 20, TestPlans.UNLIMITED_BYTES, TestPlans.UNLIMITED_BYTES));

    assertThat(computeDigest(new Chain(types, chainSeed, true), batches, memoryBytes))
        .isEqualTo(
            computeDigest(new Chain(types, chainSeed, false), batches, TestPlans.UNLIMITED_BYTES));
  }

  @Example
  void aggregationEmitsGroupsAtTheBoundariesOfItsKeys() {
    List<RowBatch> output = new ArrayList<>();
    long[] keys = LongStream.range(0, RowBatch.TARGET_ROW_COUNT).toArray();
    LongColumn column = new LongColumn(keys.length, keys, null);
    try (TaskContext context = TestPlans.createContext(TestPlans.UNLIMITED_BYTES);
        Operator operator =
            AggregateOperator.create(
                AggregateNode.newBuilder().addKeyColumns(0).build(),
                List.of(DataType.BIGINT, DataType.BIGINT),
                context,
                output::add)) {
      operator.addBatch(0, new RowBatch(keys.length, column, column));
      operator.finishGroups(List.of(0, 1));
      assertThat(output).isEmpty();
      operator.finishGroups(List.of(0));
      assertThat(output).extracting(RowBatch::getRowCount).containsExactly(keys.length);
    }
  }

  /** Returns the row count and the sum of the row hashes of the chain's output. */
  private static long[] computeDigest(Chain chain, List<RowBatch> batches, long memoryBytes) {
    long[] digest = new long[2];
    Operator sink =
        (_, batch) -> {
          long[] hashes = RowHasher.hashRows(batch, new int[] {0, 1, 2, 3});
          for (int row = 0; row < hashes.length; row++) {
            for (Column column : batch.getColumns()) {
              hashes[row] = RowHasher.combine(hashes[row], column.isNull(row) ? 1 : 0);
            }
            digest[0]++;
            digest[1] += hashes[row];
          }
        };
    long[] buildKeys = LongStream.range(0, 45).map(index -> (index % 38 + 5) << 30).toArray();
    RowBatch build =
        new RowBatch(buildKeys.length, new LongColumn(buildKeys.length, buildKeys, null));
    try (TaskContext context = TestPlans.createContext(memoryBytes);
        FragmentRunner runner =
            new FragmentRunner(chain.fragment.build(), 0, context, _ -> sink, null)) {
      runner.runToCompletion(
          (leafIndex, output) ->
              (leafIndex == 0 ? batches : List.of(build)).forEach(output::addBatch));
    }
    return digest;
  }

  /** Random operators, each of which emits the three keys and a new value. */
  private static final class Chain {
    private final Fragment.Builder fragment = Fragment.newBuilder();
    private final List<DataType> types;
    private final Random random;

    Chain(List<DataType> types, long seed, boolean passesBoundaries) {
      this.types = types;
      this.random = new Random(seed);
      addLeaf(types);
      for (int step = 0; step < 4; step++) {
        switch (random.nextInt(5)) {
          case 0, 1 -> addWindow();
          case 2, 3 -> addAggregate();
          default -> addJoin();
        }
        if (!passesBoundaries) {
          fragment.addNodes(createNode(types).setUnion(UnionNode.getDefaultInstance()));
        }
      }
      fragment.addNodes(createNode(List.of()).setResult(ResultNode.getDefaultInstance()));
    }

    private void addLeaf(List<DataType> leafTypes) {
      fragment.addNodes(
          TestPlans.createNode(leafTypes).setExchangeRead(ExchangeReadNode.getDefaultInstance()));
    }

    private PlanNode.Builder createNode(List<DataType> outputTypes) {
      return TestPlans.createNode(outputTypes, fragment.getNodesCount() - 1);
    }

    private List<Integer> chooseKeys() {
      return RandomTable.chooseElement(
          random,
          List.of(
              List.of(0),
              List.of(0),
              List.of(1, 0),
              List.of(0, 2),
              List.of(2, 1),
              List.of(2, 0, 1)));
    }

    private void addProject(List<Integer> columns) {
      ProjectNode.Builder project = ProjectNode.newBuilder();
      for (int index = 0; index < types.size(); index++) {
        project.addProjections(
            Expression.newBuilder()
                .setType(TypeCodec.encodeType(types.get(index)))
                .setColumnIndex(columns.get(index)));
      }
      fragment.addNodes(createNode(types).setProject(project));
    }

    private void addWindow() {
      WindowNode.Builder window = WindowNode.newBuilder().addAllPartitionColumns(chooseKeys());
      IntStream.range(0, types.size())
          .forEach(column -> window.addOrder(TestOperators.createRandomKey(column, random)));
      window.addCalls(
          WindowCall.newBuilder()
              .setFunction(
                  TestPlans.createAggregateCall(
                      random.nextBoolean() ? "sum" : "lag", DataType.BIGINT, types, VALUE_COLUMN))
              .setFrameUnit(WindowCall.FrameUnit.ROWS)
              .setFrameStart(
                  FrameBound.newBuilder()
                      .setKind(FrameBound.Kind.PRECEDING)
                      .setOffset(
                          Expression.newBuilder()
                              .setType(TypeCodec.encodeType(DataType.BIGINT))
                              .setLiteral(Literal.newBuilder().setLongValue(5))))
              .setFrameEnd(FrameBound.newBuilder().setKind(FrameBound.Kind.CURRENT_ROW)));
      List<DataType> outputTypes = new ArrayList<>(types);
      outputTypes.add(DataType.BIGINT);
      fragment.addNodes(createNode(outputTypes).setWindow(window));
      addProject(List.of(0, 1, 2, 4));
    }

    /** The other keys become their maximum. */
    private void addAggregate() {
      List<Integer> sources = new ArrayList<>(chooseKeys());
      AggregateNode.Builder aggregate = AggregateNode.newBuilder().addAllKeyColumns(sources);
      for (int column : KEY_COLUMNS) {
        if (!sources.contains(column)) {
          sources.add(column);
          aggregate.addCalls(
              TestPlans.createAggregateCall("max", types.get(column), types, column));
        }
      }
      sources.add(VALUE_COLUMN);
      aggregate.addCalls(
          TestPlans.createAggregateCall("sum", DataType.BIGINT, types, VALUE_COLUMN)
              .setIsDistinct(random.nextBoolean()));
      fragment.addNodes(
          createNode(sources.stream().map(types::get).toList()).setAggregate(aggregate));
      addProject(IntStream.range(0, types.size()).mapToObj(sources::indexOf).toList());
    }

    private void addJoin() {
      PlanNode.Builder node = createNode(types).addInputNodes(fragment.getNodesCount());
      addLeaf(List.of(DataType.BIGINT));
      fragment.addNodes(
          node.setJoin(
              JoinNode.newBuilder()
                  .setType(
                      RandomTable.chooseElement(
                          random,
                          List.of(JoinNode.Type.INNER, JoinNode.Type.LEFT, JoinNode.Type.FULL)))
                  .addProbeKeyColumns(2)
                  .addBuildKeyColumns(0)
                  .addAllOutputColumns(List.of(0, 1, random.nextBoolean() ? 2 : 4, VALUE_COLUMN))));
    }
  }
}
