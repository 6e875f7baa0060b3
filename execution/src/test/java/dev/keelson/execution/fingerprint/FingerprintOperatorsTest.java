package dev.keelson.execution.fingerprint;

import static dev.keelson.execution.RandomTable.chooseElement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.RandomTable;
import dev.keelson.execution.TestOperators;
import dev.keelson.execution.TestPlans;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.memory.MemoryManager;
import dev.keelson.protocol.plan.FingerprintNode;
import dev.keelson.protocol.plan.JobSettings;
import dev.keelson.protocol.plan.SubtractNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the operators of a deduplication by fingerprints with multisets of Java objects. */
class FingerprintOperatorsTest {
  @TempDir Path directory;

  static IntStream generateSeeds() {
    return IntStream.range(0, 24).map(index -> new Random(index).nextInt());
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void returnsEachRepeatedFingerprintToItsMaps(int seed) {
    Random random = new Random(seed);
    FingerprintNode node =
        FingerprintNode.newBuilder()
            .addKeyColumns(0)
            .setPartitionCount(chooseElement(random, List.of(1, 1, 3, 1000)))
            .setPartitionBitCount(chooseElement(random, List.of(0, 4, 13, 24, 40)))
            .setMapsPerPartition(1 + random.nextInt(2))
            .build();
    long keyCount = chooseElement(random, List.of(5L, 100_000L, 20_000_000L));
    List<RowBatch> blocks = new ArrayList<>();
    Multiset<Long> fingerprints = HashMultiset.create();
    Set<List<Object>> expectedRows = new HashSet<>();
    for (int map = random.nextInt(5); map >= 0; map--) {
      int rowCount = chooseElement(random, List.of(1, 300, 20_000, 140_000));
      long[] keys = random.longs(rowCount, 0, keyCount).toArray();
      RowBatch rows = createBatch(keys);
      int taskIndex = map;
      runOperator(
          context -> new FingerprintEncodeOperator(node, taskIndex, context, blocks::add),
          chooseElement(random, TestOperators.SPILL_LIMITS),
          List.of(
              IntStream.range(0, Math.ceilDiv(rowCount, 5000))
                  .mapToObj(part -> rows.slice(5000 * part, Math.min(5000, rowCount - 5000 * part)))
                  .toList()));
      long[] values = new long[rowCount];
      new FingerprintFormat(node).computeFingerprints(rows, values);
      for (long value : values) {
        fingerprints.add(value);
        expectedRows.add(List.of(value, (long) map / node.getMapsPerPartition()));
      }
    }
    expectedRows.removeIf(row -> fingerprints.count(row.getFirst()) == 1);
    Collections.shuffle(blocks, random);

    assertThat(mergeBlocks(node, blocks, TestPlans.UNLIMITED_BYTES).equals(expectedRows)).isTrue();
    if (node.getPartitionCount() == 1) {
      assertThat(mergeBlocks(node, blocks, 20_000).equals(expectedRows)).isTrue();
    }
  }

  @Test
  void encodesAFingerprintInTwoBitsMoreThanItsGap() {
    int rowCount = 1 << 20;
    FingerprintNode node =
        FingerprintNode.newBuilder()
            .addKeyColumns(0)
            .setPartitionCount(2)
            .setPartitionBitCount(39)
            .setMapsPerPartition(1)
            .build();
    List<RowBatch> blocks = new ArrayList<>();
    long[] keys = LongStream.range(0, rowCount).map(key -> key == 9 ? 7 : key).toArray();
    runOperator(
        context -> new FingerprintEncodeOperator(node, 0, context, blocks::add),
        TestPlans.UNLIMITED_BYTES,
        List.of(List.of(createBatch(keys))));

    long byteCount =
        blocks.stream()
            .mapToLong(
                batch -> batch.getBytesColumn(FingerprintFormat.DATA_COLUMN).computeValueBytes())
            .sum();
    assertThat(8.0 * byteCount / rowCount).isBetween(21.0, 22.1);
    assertThat(mergeBlocks(node, blocks, TestPlans.UNLIMITED_BYTES)).hasSizeBetween(1, 5);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void subtractsOneRowForEachEqualRow(int seed) {
    Random random = new Random(seed);
    List<DataType> types = RandomTable.KEY_TYPES.subList(random.nextInt(6), 5);
    int distinctCount = chooseElement(random, List.of(2, 3000));
    RandomTable table =
        RandomTable.generate(
            types,
            types.stream()
                .map(type -> RandomTable.createGenerator(random, type, distinctCount))
                .toList(),
            chooseElement(random, List.of(1, 500, 20_000)));
    double removedFraction = chooseElement(random, List.of(0.0, 0.02, 0.9, 1.0));
    List<List<Object>> removedRows = new ArrayList<>();
    List<List<Object>> expectedRows = new ArrayList<>();
    table
        .rows()
        .forEach(
            row -> (random.nextDouble() < removedFraction ? removedRows : expectedRows).add(row));
    SubtractNode node =
        SubtractNode.newBuilder()
            .addAllSelectiveColumns(
                IntStream.range(0, random.nextInt(types.size() + 1)).boxed().toList())
            .build();
    List<List<Object>> rows = new ArrayList<>();

    runOperator(
        context ->
            new SubtractOperator(
                node, types, context, TestOperators.createRowCollector(types, rows)),
        chooseElement(random, TestOperators.SPILL_LIMITS),
        List.of(
            table.createBatches(random),
            new RandomTable(types, removedRows).createBatches(random)));

    assertThat(RandomTable.countRows(rows)).isEqualTo(RandomTable.countRows(expectedRows));
  }

  @Test
  void failsIfARowToRemoveIsMissing() {
    SubtractNode node = SubtractNode.newBuilder().addSelectiveColumns(0).build();
    assertThatThrownBy(
            () ->
                runOperator(
                    context ->
                        new SubtractOperator(node, List.of(DataType.BIGINT), context, _ -> {}),
                    TestPlans.UNLIMITED_BYTES,
                    List.of(List.of(createBatch(1, 2)), List.of(createBatch(2, 2)))))
        .hasMessageContaining("A duplicate row to remove is missing");
  }

  @Test
  void filtersMostOtherRowsAlsoIfItsMemoryIsRefused() {
    FingerprintNode node =
        FingerprintNode.newBuilder()
            .addKeyColumns(0)
            .setPartitionCount(7)
            .setPartitionBitCount(30)
            .build();
    long[] keys = LongStream.range(0, 100_000).toArray();
    long[] fingerprints = new long[keys.length];
    new FingerprintFormat(node).computeFingerprints(createBatch(keys), fingerprints);
    for (long limitBytes : TestOperators.SPILL_LIMITS) {
      List<List<Object>> rows = new ArrayList<>();
      BatchConsumer output = TestOperators.createRowCollector(List.of(DataType.BIGINT), rows);
      runOperator(
          context -> new FingerprintFilterOperator(node, context, output),
          limitBytes,
          List.of(
              List.of(createBatch(LongStream.range(0, 300_000).toArray())),
              List.of(createBatch(fingerprints))));

      assertThat(rows.stream().filter(row -> (long) row.getFirst() < keys.length))
          .hasSize(keys.length);
      assertThat(rows.size()).isLessThan(101_000);
    }
  }

  private static RowBatch createBatch(long... values) {
    return new RowBatch(values.length, new LongColumn(values.length, values, null));
  }

  private Set<List<Object>> mergeBlocks(
      FingerprintNode node, List<RowBatch> blocks, long limitBytes) {
    List<List<Object>> rows = new ArrayList<>();
    BatchConsumer output =
        TestOperators.createRowCollector(List.of(DataType.BIGINT, DataType.BIGINT), rows);
    runOperator(
        context -> new FingerprintMergeOperator(node, context, output),
        limitBytes,
        List.of(
            blocks.stream().map(batch -> batch.selectColumns(new int[] {0, 1, 2, 3, 4})).toList()));
    return new HashSet<>(rows);
  }

  /** Feeds the last input first, and checks that the operator releases its memory. */
  private void runOperator(
      Function<OperatorContext, Operator> factory, long limitBytes, List<List<RowBatch>> inputs) {
    MemoryManager memory = new MemoryManager(Long.MAX_VALUE, limitBytes, 1);
    try (TaskContext context =
        new TaskContext(
            JobSettings.getDefaultInstance(),
            getClass().getClassLoader(),
            memory.createTaskMemory(MemoryManager.TaskKind.BATCH),
            directory)) {
      try (Operator operator = factory.apply(context)) {
        for (int inputIndex = inputs.size() - 1; inputIndex >= 0; inputIndex--) {
          for (RowBatch batch : inputs.get(inputIndex)) {
            TestOperators.addReusedBatch(operator, inputIndex, batch);
          }
          operator.finishInput(inputIndex);
        }
      }
      assertThat(memory.getReservedBytes()).isZero();
    }
  }
}
