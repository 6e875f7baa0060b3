package dev.keelson.columnar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Passes packed rows from blocks of several layouts to another packer, and compares with lists. */
final class RowLayoutTest {
  private static final List<DataType> TYPES =
      List.of(
          DataType.BIGINT,
          DataType.VARCHAR,
          DataType.BIGINT,
          DataType.ofDecimal(38, 0),
          DataType.BIGINT,
          DataType.BIGINT);

  /** Each of these columns is a multiple of column 0, plus a value of its own distribution. */
  private static final List<Integer> CORRELATED_COLUMNS = List.of(2, 5);

  private record Distribution(
      long base, long unit, int width, double nullRatio, double outlierRatio, long factor) {
    static Distribution drawDistribution(Random random) {
      return new Distribution(
          drawElement(random, 0L, 0L, 7L, 1L << 50, Long.MIN_VALUE, Long.MAX_VALUE - 9, -40L),
          drawElement(random, 1L, 1L, 1L, 1_000L, 1_000_000L),
          drawElement(random, 0, 1, 2, 3, 3, 12, 20, 20, 41, 61, 62, 64),
          drawElement(random, 0.0, 0.0, 0.0, 0.0, 0.02, 0.02, 0.5, 0.99, 1.0),
          drawElement(random, 0.0, 0.0, 0.003),
          drawElement(random, 0L, 1L, 8L, 8L));
    }

    /** Changes one property, mostly so little that both distributions have a common layout. */
    Distribution drawChange(Random random) {
      Distribution other = drawDistribution(random);
      return switch (random.nextInt(8)) {
        case 0 -> other;
        case 1 -> new Distribution(base, other.unit, width, nullRatio, outlierRatio, factor);
        case 2 -> new Distribution(base, unit, other.width, nullRatio, outlierRatio, factor);
        case 3 -> new Distribution(base, unit, width, other.nullRatio, outlierRatio, factor);
        case 4 -> new Distribution(base, unit, width, nullRatio, outlierRatio, other.factor);
        case 5 -> new Distribution(base + 1, unit, width, nullRatio, outlierRatio, factor);
        default ->
            new Distribution(
                base + random.nextInt(-5, 6) * unit, unit, width, nullRatio, outlierRatio, factor);
      };
    }

    @Nullable Long drawValue(Random random, long reference) {
      long code = width == 0 ? 0 : random.nextLong() >>> (Long.SIZE - width);
      long outlier = factor != 0 && random.nextDouble() < outlierRatio ? random.nextInt() : 0;
      return random.nextDouble() < nullRatio
          ? null
          : base + code * unit + factor * reference + outlier;
    }
  }

  static IntStream generateSeeds() {
    return IntStream.range(0, Integer.getInteger("keelson.test.seed-count", 60));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void preservesRowsThroughProjectionsAndAnotherPacker(int seed) {
    Random random = new Random(RowHasher.hashLong(seed));
    List<List<@Nullable Object>> inputRows = new ArrayList<>();
    byte[] blocks = encodeMaps(random, inputRows);
    int[] columns = random.ints(1 + random.nextInt(8), 0, TYPES.size()).toArray();
    List<DataType> types = new ArrayList<>(Arrays.stream(columns).mapToObj(TYPES::get).toList());
    types.add(DataType.BIGINT);
    boolean isForBlocks = random.nextBoolean();
    int partitionCount = drawElement(random, 1, 3, 70);
    RowPacker packer =
        !isForBlocks
            ? RowPacker.forMemory(types)
            : partitionCount == 1
                ? RowPacker.forOrderedBlocks(getLayouts(types))
                : RowPacker.forBlocks(getLayouts(types));
    RowScatterer scatterer = new RowScatterer(packer, partitionCount);
    List<List<List<@Nullable Object>>> expectedRows =
        Stream.<List<List<@Nullable Object>>>generate(ArrayList::new)
            .limit(partitionCount)
            .toList();
    double keptRatio = drawElement(random, 1.0, 0.995, 0.5);
    int[] readRowCount = {0};
    ArrayArena arena = ArrayArena.createReusing();
    decodeBlocks(
        blocks,
        batch -> {
          List<List<@Nullable Object>> rows =
              inputRows.subList(readRowCount[0], readRowCount[0] += batch.getRowCount());
          int[] keptRows =
              IntStream.range(0, rows.size())
                  .filter(_ -> random.nextDouble() < keptRatio)
                  .toArray();
          int[] partitions = random.ints(keptRows.length, 0, partitionCount).toArray();
          long[] extraValues = random.longs(keptRows.length, 0, 100).toArray();
          for (int index = 0; index < keptRows.length; index++) {
            List<@Nullable Object> row = selectValues(rows.get(keptRows[index]), columns);
            row.add(extraValues[index]);
            expectedRows.get(partitions[index]).add(row);
          }
          scatterer.addRows(
              batch
                  .selectPackedColumns(columns)
                  .selectPackedRows(keptRows, keptRows.length, arena)
                  .appendPackedColumns(new LongColumn(keptRows.length, extraValues, null)),
              partitions);
          arena.releaseArrays();
          assertGather(random, batch, TYPES, rows);
          if (random.nextInt(8) == 0) {
            assertRun(random, scatterer, types, expectedRows, isForBlocks);
          }
        });
    assertThat(readRowCount[0]).isEqualTo(inputRows.size());
    assertRun(random, scatterer, types, expectedRows, isForBlocks);
  }

  @Test
  void keepsRowsPackedAcrossMapsWithDifferentRangesAndDictionaries() {
    List<DataType> types = List.of(DataType.BIGINT, DataType.VARCHAR);
    List<List<@Nullable Object>> expectedRows = new ArrayList<>();
    ByteWriter blocks = new ByteWriter(0);
    for (int map = 0; map < 4; map++) {
      List<List<@Nullable Object>> rows = new ArrayList<>();
      for (long row = 0; row < 500; row++) {
        rows.add(List.of(map * 1_000_000L + row * row % 501, "type" + (map + row % 3)));
      }
      RowScatterer scatterer = new RowScatterer(RowPacker.forBlocks(getLayouts(types)), 1);
      scatterer.addRows(createBatch(types, rows), new int[rows.size()]);
      appendRun(scatterer, blocks);
      expectedRows.addAll(rows);
    }
    List<RowBatch> batches = new ArrayList<>();
    decodeBlocks(
        blocks.toByteArray(),
        batch -> {
          batches.add(batch);
          assertThat(batch.isPacked()).isTrue();
          assertThat(ColumnValues.getRows(types, batch.selectPackedColumns(new int[] {0, 1})))
              .isEqualTo(expectedRows);
        });
    assertThat(batches).hasSize(1);
    assertThatThrownBy(() -> batches.getFirst().getColumn(1))
        .hasMessageContaining("after its arena released it");
  }

  /** Returns the blocks of several maps, and adds their rows to {@code rows}. */
  private static byte[] encodeMaps(Random random, List<List<@Nullable Object>> rows) {
    Distribution[] distributions = new Distribution[TYPES.size()];
    Arrays.setAll(distributions, _ -> Distribution.drawDistribution(random));
    double changeRatio = drawElement(random, 0.002, 0.02, 0.1);
    ByteWriter blocks = new ByteWriter(0);
    for (int mapCount = 1 + random.nextInt(5); mapCount > 0; mapCount--) {
      RowScatterer scatterer = new RowScatterer(RowPacker.forBlocks(getLayouts(TYPES)), 1);
      for (int batchCount = 1 + random.nextInt(14); batchCount > 0; batchCount--) {
        for (int index = 0; index < distributions.length; index++) {
          if (random.nextDouble() < changeRatio) {
            distributions[index] = distributions[index].drawChange(random);
          }
        }
        List<List<@Nullable Object>> batchRows =
            Stream.generate(() -> drawRow(random, distributions))
                .limit(drawElement(random, 2, 300, 300, 900, 2500))
                .toList();
        rows.addAll(batchRows);
        scatterer.addRows(createBatch(TYPES, batchRows), new int[batchRows.size()]);
        if (batchCount == 1 || random.nextBoolean()) {
          appendRun(scatterer, blocks);
        }
      }
    }
    return blocks.toByteArray();
  }

  private static List<@Nullable Object> drawRow(Random random, Distribution[] distributions) {
    List<@Nullable Object> row = new ArrayList<>();
    for (int index = 0; index < distributions.length; index++) {
      long reference =
          CORRELATED_COLUMNS.contains(index) && row.getFirst() instanceof Long first ? first : 0;
      Long value = distributions[index].drawValue(random, reference);
      row.add(
          value == null
              ? null
              : switch (TYPES.get(index).getLayout()) {
                case LONG -> value;
                case INT128 -> new BigDecimal(BigInteger.valueOf(value));
                case BYTES -> value % 11 == 0 ? "" : "s" + value % 9973;
              });
    }
    return row;
  }

  /** Encodes few strings in a dictionary, in the order of their first rows. */
  private static RowBatch createBatch(List<DataType> types, List<List<@Nullable Object>> rows) {
    Column[] columns = new Column[types.size()];
    for (int index = 0; index < columns.length; index++) {
      int columnIndex = index;
      List<@Nullable Object> values = rows.stream().map(row -> row.get(columnIndex)).toList();
      List<@Nullable Object> entries = values.stream().distinct().limit(21).toList();
      columns[index] =
          entries.size() > 20
              ? ColumnValues.createColumn(types.get(index), values)
              : ColumnValues.createColumn(types.get(index), entries)
                  .gather(values.stream().mapToInt(entries::indexOf).toArray(), 0, values.size());
    }
    return new RowBatch(rows.size(), columns);
  }

  private static void decodeBlocks(byte[] blocks, BatchConsumer action) {
    BatchConsumer consumer = BatchConsumer.createPacking(action);
    BatchDecoder decoder = BatchDecoder.forConsumer(RowBatch.TARGET_ROW_COUNT, consumer);
    decoder.readBlocks(new ByteReader(blocks), consumer);
    decoder.flush(consumer);
  }

  private static void appendRun(RowScatterer scatterer, ByteWriter blocks) {
    byte[] bytes = encodePartition(scatterer.sortRows(), 0);
    blocks.writeBytes(bytes, 0, bytes.length);
  }

  private static byte[] encodePartition(PartitionedRows rows, int partition) {
    ByteWriter output = new ByteWriter(0);
    new PackedBlockEncoder()
        .writeBlocks(
            rows, partition, partition + 1, (bytes, length) -> output.writeBytes(bytes, 0, length));
    return output.toByteArray();
  }

  private static void assertRun(
      Random random,
      RowScatterer scatterer,
      List<DataType> types,
      List<List<List<@Nullable Object>>> expectedRows,
      boolean isForBlocks) {
    ArrayArena arena = ArrayArena.createReusing();
    try (PartitionedRows rows = scatterer.sortRows()) {
      for (int partition = 0; partition < expectedRows.size(); partition++) {
        List<List<@Nullable Object>> expected = expectedRows.get(partition);
        assertThat(rows.getRowCount(partition)).isEqualTo(expected.size());
        if (expected.isEmpty()) {
          continue;
        }
        RowBatch batch =
            isForBlocks
                ? BatchCodec.decode(encodePartition(rows, partition))
                : rows.copyPackedRows(rows.getStartRow(partition), expected.size(), arena);
        assertGather(random, batch, types, expected);
        assertThat(ColumnValues.getRows(types, batch)).isEqualTo(expected);
        arena.releaseArrays();
        expected.clear();
      }
    }
  }

  private static void assertGather(
      Random random, RowBatch batch, List<DataType> types, List<List<@Nullable Object>> rows) {
    int[] columns = random.ints(random.nextInt(9), 0, types.size()).toArray();
    int[] rowIndexes = random.ints(50, 0, rows.size()).toArray();
    RowBatch gathered = batch.gatherColumns(columns, rowIndexes, 1, 49, ArrayArena.NO_REUSE);
    assertThat(ColumnValues.getRows(Arrays.stream(columns).mapToObj(types::get).toList(), gathered))
        .isEqualTo(
            Arrays.stream(rowIndexes)
                .skip(1)
                .mapToObj(row -> selectValues(rows.get(row), columns))
                .toList());
  }

  private static List<@Nullable Object> selectValues(List<@Nullable Object> row, int[] columns) {
    List<@Nullable Object> values = new ArrayList<>(Collections.nCopies(columns.length, null));
    for (int index = 0; index < columns.length; index++) {
      values.set(index, row.get(columns[index]));
    }
    return values;
  }

  private static List<ColumnLayout> getLayouts(List<DataType> types) {
    return types.stream().map(DataType::getLayout).toList();
  }

  @SafeVarargs
  private static <T> T drawElement(Random random, T... elements) {
    return elements[random.nextInt(elements.length)];
  }
}
