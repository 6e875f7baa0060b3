package dev.keelson.execution.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.RandomTable;
import dev.keelson.execution.TestOperators;
import dev.keelson.execution.TestPlans;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.hash.RowBounds;
import dev.keelson.protocol.plan.JoinNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Compares the join tables that several threads build with those of one thread. */
class ParallelBuildTest {
  private static final ParallelLoop.Runner FOUR_THREADS =
      loop -> {
        for (int index = 0; index < 3; index++) {
          Thread.ofPlatform().start(loop::runIterations);
        }
        ParallelLoop.Runner.SERIAL.runLoop(loop);
      };

  @Property(tries = 40, seed = "1", shrinking = ShrinkingMode.OFF)
  void givesTheRowsOfASerialBuild(@ForAll long seed) {
    Random random = new Random(seed);
    boolean isDense = random.nextInt(3) > 0;
    DataType keyType =
        isDense ? DataType.BIGINT : RandomTable.chooseElement(random, RandomTable.KEY_TYPES);
    AtomicLong sequence = new AtomicLong();
    Supplier<Object> keys =
        !isDense
            ? RandomTable.createGenerator(random, keyType, 30_000)
            : random.nextBoolean()
                ? () -> random.nextLong(100_000)
                : () -> sequence.addAndGet(7919) % 100_003;
    List<DataType> types =
        List.of(
            keyType,
            RandomTable.chooseElement(random, RandomTable.KEY_TYPES),
            RandomTable.chooseElement(random, RandomTable.KEY_TYPES));
    List<RowBatch> batches =
        RandomTable.generate(
                types,
                List.of(
                    keys,
                    RandomTable.createGenerator(random, types.get(1), 2000),
                    RandomTable.createGenerator(random, types.get(2), 5)),
                20_000)
            .createBatches(random);
    JoinSchema schema =
        new JoinSchema(
            JoinNode.newBuilder()
                .setType(JoinNode.Type.RIGHT)
                .addProbeKeyColumns(0)
                .addBuildKeyColumns(0)
                .addAllOutputColumns(List.of(0, 1, 2, 3))
                .build(),
            List.of(keyType),
            types);

    try (TaskContext context = TestPlans.createContext(TestPlans.UNLIMITED_BYTES)) {
      assertThat(
              joinRows(
                  schema, BuildBatches.forSeveralThreads(batches, FOUR_THREADS, context), context))
          .isEqualTo(
              joinRows(
                  schema,
                  BuildBatches.forOneThread(output -> batches.forEach(output::addBatch), context),
                  context));
    }
  }

  /** Probes the table with its first keys, and returns the pairs and all other build rows. */
  private static Map<List<Object>, Long> joinRows(
      JoinSchema schema, BuildBatches batches, OperatorContext context) {
    RowBounds bounds = new RowBounds(schema.build.types);
    batches.visitInOrder((batch, _) -> bounds.addBatch(batch));
    JoinTable table =
        new JoinTableBuilder(
                schema,
                bounds.selectColumns(schema.build.keyColumns),
                bounds.selectColumns(schema.fixedWidthBuildColumns),
                batches)
            .buildTable();
    List<DataType> types = new ArrayList<>(schema.probe.types);
    types.addAll(schema.build.types);
    List<List<Object>> rows = new ArrayList<>();
    JoinProber prober =
        new JoinProber(schema, table, null, context, TestOperators.createRowCollector(types, rows));
    batches.visitInOrder(
        (batch, _) -> {
          if (rows.size() < 5000) {
            prober.probeBatch(
                batch
                    .slice(0, Math.min(20, batch.getRowCount()))
                    .selectColumns(schema.build.keyColumns));
          }
        });
    prober.emitUnmatchedBuildRows();
    return RandomTable.countRows(rows);
  }

  @Example
  void failureOfAnotherThreadFailsTheLoop() throws InterruptedException {
    ParallelLoop loop =
        new ParallelLoop(
            2,
            () ->
                _ -> {
                  throw new OutOfMemoryError("in a helper");
                });
    Thread.ofPlatform().start(loop::runIterations).join();

    assertThatThrownBy(() -> ParallelLoop.Runner.SERIAL.runLoop(loop)).hasMessage("in a helper");
  }
}
