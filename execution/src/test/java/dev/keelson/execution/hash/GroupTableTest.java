package dev.keelson.execution.hash;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.RandomTable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class GroupTableTest {
  @Property(tries = 150, seed = "1", shrinking = ShrinkingMode.OFF)
  void matchesHashMapWhileValueRangesChange(@ForAll long seed) {
    Random random = new Random(seed);
    List<DataType> types = new ArrayList<>();
    for (int count = random.nextInt(5); count > 0; count--) {
      types.add(RandomTable.chooseElement(random, RandomTable.KEY_TYPES));
    }
    GroupTable table = new GroupTable(types, random.nextBoolean() ? 0 : 1000);
    GroupFinder finder = table.createFinder();
    Map<List<Object>, Integer> expectedGroups = new LinkedHashMap<>();

    for (int phase = 0; phase < 3; phase++) {
      int distinctCount = RandomTable.chooseElement(random, List.of(1, 10, 3000));
      List<Supplier<Object>> generators =
          types.stream()
              .map(type -> RandomTable.createGenerator(random, type, distinctCount))
              .toList();
      RandomTable rows = RandomTable.generate(types, generators, 2500);
      for (RowBatch batch :
          rows.clusterRows(random.nextInt(types.size() + 1), random).createBatches(random)) {
        List<List<Object>> keys = ColumnValues.getRows(types, batch);
        int[] groupIndexes = new int[keys.size()];
        (random.nextBoolean() ? finder : table).findGroups(batch, groupIndexes);
        assertThat(groupIndexes)
            .isEqualTo(
                keys.stream().mapToInt(key -> expectedGroups.getOrDefault(key, -1)).toArray());

        table.findOrAddGroups(batch, groupIndexes);
        keys.forEach(key -> expectedGroups.putIfAbsent(key, expectedGroups.size()));
        assertThat(groupIndexes).isEqualTo(keys.stream().mapToInt(expectedGroups::get).toArray());
      }
    }

    assertThat(ColumnValues.getRows(types, table.getKeys(0, table.getGroupCount())))
        .isEqualTo(List.copyOf(expectedGroups.keySet()));
  }

  @Example
  void keepsGroupsWhenTheHashStopsFittingItsSlot() {
    // 48-bit keys fit a slot beside the group index only up to 2^16 slots.
    long[] keys = new Random(2).longs(0, 1L << 48).distinct().limit(100_000).toArray();
    GroupTable table = new GroupTable(List.of(DataType.BIGINT));
    RowBatch batch = new RowBatch(keys.length, new LongColumn(keys.length, keys, null));
    int[] groupIndexes = new int[keys.length];
    for (int start = 0; start < keys.length; start += 1000) {
      table.findOrAddGroups(batch.slice(start, 1000), groupIndexes);
    }

    table.findGroups(batch, groupIndexes);

    assertThat(groupIndexes).isEqualTo(GroupTable.createSequence(0, keys.length));
  }

  @Example
  void indexesAscendingKeysInFewBytesPerGroup() {
    GroupTable table = new GroupTable(List.of(DataType.BIGINT));
    for (long start = 1L << 50; table.getGroupCount() < 1 << 18; start += 1024) {
      long[] keys = LongStream.range(start, start + 1024).toArray();
      table.findOrAddGroups(new RowBatch(1024, new LongColumn(1024, keys, null)), new int[1024]);
    }

    assertThat(table.getRetainedBytes()).isLessThan(24L << 18);
  }

  @Example
  void numbersGroupsFromZeroAfterClear() {
    List<DataType> types = List.of(DataType.VARCHAR, DataType.BIGINT);
    GroupTable table = new GroupTable(types);
    int[] groupIndexes = new int[2];
    table.findOrAddGroups(
        ColumnValues.createBatch(types, List.of(List.of("a", 1), List.of("b", 2))), groupIndexes);

    table.clear();
    table.findOrAddGroups(
        ColumnValues.createBatch(types, List.of(List.of("b", 2), List.of("b", 2))), groupIndexes);

    assertThat(groupIndexes).containsExactly(0, 0);
    assertThat(ColumnValues.getRows(types, table.getKeys(0, table.getGroupCount())))
        .containsExactly(List.of("b", 2L));
  }
}
