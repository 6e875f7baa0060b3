package dev.keelson.execution.sort;

import static dev.keelson.execution.RandomTable.chooseElement;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.Operator;
import dev.keelson.execution.RandomTable;
import dev.keelson.execution.TestOperators;
import dev.keelson.execution.TestPlans;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.protocol.plan.RangeIndexNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.SortNode;
import dev.keelson.protocol.plan.TopRankNode;
import dev.keelson.spi.read.RowFilter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class SortOperatorsTest {
  private static RandomTable generateTable(Random random, int columnCount) {
    List<DataType> types =
        Stream.generate(() -> chooseElement(random, RandomTable.KEY_TYPES))
            .limit(columnCount)
            .toList();
    List<Supplier<Object>> generators =
        types.stream()
            .map(
                type ->
                    RandomTable.createGenerator(
                        random, type, chooseElement(random, List.of(1, 4, 300, 30_000))))
            .toList();
    return RandomTable.generate(
        types, generators, chooseElement(random, List.of(0, 1, 50, 3_000, 3_000, 40_000)));
  }

  private static List<SortKey> createKeys(int start, int end, Random random) {
    return IntStream.range(start, end)
        .mapToObj(index -> TestOperators.createRandomKey(index, random))
        .toList();
  }

  /** The generated strings have no surrogates, so Java's order is the code point order. */
  @SuppressWarnings("unchecked")
  private static Comparator<List<Object>> createComparator(List<SortKey> keys) {
    Comparator<List<Object>> result = (_, _) -> 0;
    for (SortKey key : keys) {
      Comparator<Object> ascending = (left, right) -> ((Comparable<Object>) left).compareTo(right);
      Comparator<Object> values = key.getIsDescending() ? ascending.reversed() : ascending;
      result =
          result.thenComparing(
              row -> row.get(key.getColumnIndex()),
              key.getNullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
    }
    return result;
  }

  private static List<DataType> appendBigint(List<DataType> types) {
    return Stream.concat(types.stream(), Stream.of(DataType.BIGINT)).toList();
  }

  /** Drops the rows that a scan may drop for {@code operator}. */
  private static Operator applyRowFilters(Operator operator) {
    List<RowFilter> filters = operator.createRowFilters();
    return new Operator() {
      @Override
      public void addBatch(int inputIndex, RowBatch batch) {
        RowBatch rows = batch;
        for (RowFilter filter : filters) {
          int[] rowIndexes = new int[rows.getRowCount()];
          RowBatch keys = rows.selectColumns(ColumnIndexes.toArray(filter.columnIndexes()));
          rows = rows.gather(rowIndexes, 0, filter.selector().selectRows(keys, rowIndexes));
        }
        if (rows.getRowCount() > 0) {
          TestOperators.addReusedBatch(operator, inputIndex, rows);
        }
      }

      @Override
      public void finishInput(int inputIndex) {
        operator.finishInput(inputIndex);
      }
    };
  }

  @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
  void sortsLikeAComparatorSort(@ForAll long seed) {
    Random random = new Random(seed);
    RandomTable table = generateTable(random, 1 + random.nextInt(3));
    List<SortKey> keys = createKeys(0, table.types().size(), random);
    SortNode node =
        SortNode.newBuilder()
            .addAllKeys(keys)
            .setOffset(chooseElement(random, List.of(0, 0, 7, 5000)))
            .setLimit(chooseElement(random, List.of(0L, 3L, 6000L, Long.MAX_VALUE, Long.MAX_VALUE)))
            .build();

    List<List<Object>> rows =
        TestOperators.runOperator(
            (context, output) ->
                applyRowFilters(new SortOperator(node, table.types(), context, output)),
            table,
            table.types(),
            random);

    assertThat(rows)
        .isEqualTo(
            table.rows().stream()
                .sorted(createComparator(keys))
                .skip(node.getOffset())
                .limit(node.getLimit())
                .toList());
  }

  @Test
  void sortsStringsWithLongCommonPrefixesAndZeroBytes() {
    Random random = new Random(2);
    List<DataType> types = List.of(DataType.VARCHAR);
    RandomTable table =
        RandomTable.generate(
            types,
            List.of(
                () ->
                    "a".repeat(random.nextInt(40))
                        + "\0".repeat(random.nextInt(10))
                        + "b".repeat(random.nextInt(2))),
            100_000);
    RowBatch batch = ColumnValues.createBatch(types, table.rows());
    List<SortKey> keys = List.of(SortKey.getDefaultInstance());

    PermutedRows sorted = new RowSorter(new SortOrder(keys, types)).sortRows(batch);

    assertThat(
            ColumnValues.getRows(
                types, sorted.readRows(0, batch.getRowCount(), ArrayArena.NO_REUSE)))
        .isEqualTo(table.rows().stream().sorted(createComparator(keys)).toList());
  }

  @Property(tries = 60, seed = "3", shrinking = ShrinkingMode.OFF)
  void keepsTheTopRowsOfEachPartition(@ForAll long seed) {
    Random random = new Random(seed);
    int partitionCount = chooseElement(random, List.of(0, 1, 1, 2));
    RandomTable table = generateTable(random, partitionCount + 2);
    TopRankNode node =
        TopRankNode.newBuilder()
            .addAllPartitionColumns(IntStream.range(0, partitionCount).boxed().toList())
            .addAllOrder(createKeys(partitionCount, partitionCount + 1, random))
            .addAllTieBreakers(createKeys(partitionCount + 1, partitionCount + 2, random))
            .setFunctionValue(random.nextInt(3))
            .setLimit(chooseElement(random, List.of(1, 1, 3, 10_000)))
            .build();

    List<List<Object>> rows =
        TestOperators.runOperator(
            (context, output) -> new TopRankOperator(node, table.types(), context, output),
            table,
            appendBigint(table.types()),
            random);

    List<List<Object>> expectedRows = new ArrayList<>();
    table.rows().stream()
        .collect(Collectors.groupingBy(row -> row.subList(0, partitionCount)))
        .values()
        .forEach(partition -> addTopRows(node, partition, expectedRows));
    assertThat(RandomTable.countRows(rows)).isEqualTo(RandomTable.countRows(expectedRows));
  }

  private static void addTopRows(
      TopRankNode node, List<List<Object>> partition, List<List<Object>> output) {
    Comparator<List<Object>> order = createComparator(node.getOrderList());
    partition.sort(order.thenComparing(createComparator(node.getTieBreakersList())));
    long rank = 0;
    for (int index = 0; index < partition.size(); index++) {
      if (index == 0
          || node.getFunction() == TopRankNode.Function.ROW_NUMBER
          || order.compare(partition.get(index - 1), partition.get(index)) != 0) {
        rank = node.getFunction() == TopRankNode.Function.DENSE_RANK ? rank + 1 : index + 1;
      }
      if (rank <= node.getLimit()) {
        output.add(Stream.concat(partition.get(index).stream(), Stream.of(rank)).toList());
      }
    }
  }

  @Property(tries = 30, seed = "4", shrinking = ShrinkingMode.OFF)
  void countsTheBoundariesThatDoNotFollowARow(@ForAll long seed) {
    Random random = new Random(seed);
    RandomTable table = generateTable(random, 2);
    List<SortKey> keys = createKeys(0, 2, random);
    Comparator<List<Object>> order = createComparator(keys);
    List<List<Object>> boundaries =
        table.rows().stream().limit(random.nextInt(20)).sorted(order).toList();

    long[] counts =
        new SortOrder(keys, table.types())
            .findUpperBounds(
                ColumnValues.createBatch(table.types(), boundaries),
                ColumnValues.createBatch(table.types(), table.rows()));

    assertThat(counts)
        .isEqualTo(
            table.rows().stream()
                .mapToLong(
                    row ->
                        boundaries.stream()
                            .filter(boundary -> order.compare(boundary, row) <= 0)
                            .count())
                .toArray());
  }

  @Test
  void assignsOrderedRangesOfEqualSizeWhenTheSampleArrivesLast() {
    List<DataType> types = List.of(DataType.BIGINT);
    RowBatch batch =
        ColumnValues.createBatch(types, LongStream.range(0, 100).mapToObj(List::of).toList());
    RangeIndexNode node =
        RangeIndexNode.newBuilder()
            .addKeys(SortKey.newBuilder().setIsDescending(true))
            .setRangeCount(4)
            .build();
    List<List<Object>> rows = new ArrayList<>();

    try (TaskContext context = TestPlans.createContext(TestPlans.UNLIMITED_BYTES);
        Operator operator =
            new RangeIndexOperator(
                node,
                types,
                context,
                output -> rows.addAll(ColumnValues.getRows(appendBigint(types), output)))) {
      operator.addBatch(0, batch);
      operator.finishInput(0);
      operator.addBatch(1, batch);
      operator.finishInput(1);
    }

    assertThat(rows)
        .isEqualTo(LongStream.range(0, 100).mapToObj(key -> List.of(key, 3 - key / 25)).toList());
  }
}
