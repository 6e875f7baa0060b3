package dev.keelson.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class RowScattererTest {
  private static final List<DataType> TYPES = RandomBatches.TYPES;
  private static final List<ColumnLayout> LAYOUTS =
      TYPES.stream().map(DataType::getLayout).toList();

  /** The values of a column. It persists for some batches, so that layouts are also kept. */
  private record Distribution(long base, long factor, int shift, double nullRatio) {
    static Distribution drawDistribution(Random random) {
      return new Distribution(
          drawElement(
              random, List.of(0L, 0L, 5L, Long.MIN_VALUE, Long.MAX_VALUE - 9, random.nextLong())),
          drawElement(random, List.of(0L, 1L, 1L, 64L, 1_000L, 1_000_000L)),
          drawElement(random, List.of(63, 62, 61, 2, 1, 0, random.nextInt(64), random.nextInt(64))),
          drawElement(random, List.of(0.0, 0.0, 0.0, 0.02, 0.02, 0.5, 0.99, 1.0)));
    }

    Column createColumn(Random random, DataType type, int rowCount) {
      List<@Nullable Object> values = new ArrayList<>();
      for (int row = 0; row < rowCount; row++) {
        long value = base + (random.nextLong() >>> shift) * factor;
        Object object =
            switch (type.getLayout()) {
              case LONG -> value;
              case INT128 -> new BigDecimal(BigInteger.valueOf(value).shiftLeft(shift % 3 * 30));
              case BYTES -> value % 5 == 0 ? "" : Long.toString(value, 36);
            };
        values.add(random.nextDouble() < nullRatio ? null : object);
      }
      List<@Nullable Object> entries = values.stream().distinct().toList();
      return entries.size() > 20
          ? ColumnValues.createColumn(type, values)
          : ColumnValues.createColumn(type, entries)
              .gather(values.stream().mapToInt(entries::indexOf).toArray(), 0, rowCount);
    }
  }

  static IntStream generateSeeds() {
    return IntStream.range(0, 300);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void preservesRowsOfEachPartitionInOrder(int seed) {
    Random random = new Random(RowHasher.hashLong(seed));
    int partitionCount = drawElement(random, List.of(1, 2, 7, 100));
    boolean isForBlocks = random.nextBoolean();
    RowPacker packer = isForBlocks ? RowPacker.forBlocks(LAYOUTS) : RowPacker.forMemory(TYPES);
    RowScatterer scatterer = new RowScatterer(packer, partitionCount);
    Distribution[] distributions = new Distribution[TYPES.size()];
    for (int run = 0; run < 4; run++) {
      List<List<List<Object>>> expectedRows =
          Stream.<List<List<Object>>>generate(ArrayList::new).limit(partitionCount).toList();
      for (int batchCount = random.nextInt(6); batchCount > 0; batchCount--) {
        RowBatch batch = createBatch(random, distributions);
        int[] partitions = random.ints(batch.getRowCount(), 0, partitionCount).toArray();
        List<List<Object>> rows = ColumnValues.getRows(TYPES, batch);
        for (int row = 0; row < partitions.length; row++) {
          expectedRows.get(partitions[row]).add(rows.get(row));
        }
        // Releasing the arena poisons the input, which the scatterer must not retain.
        ArrayArena arena = ArrayArena.createReusing();
        int[] allRows = IntStream.range(0, partitions.length).toArray();
        scatterer.addRows(batch.gather(allRows, 0, allRows.length, arena), partitions);
        arena.releaseArrays();
      }
      assertPartitions(scatterer.sortRows(), expectedRows, isForBlocks);
    }
  }

  private static RowBatch createBatch(Random random, Distribution[] distributions) {
    int rowCount =
        1 + random.nextInt(drawElement(random, List.of(2, 40, 40, 300, 300, 300, 300, 5000)));
    Column[] columns = new Column[distributions.length];
    for (int index = 0; index < columns.length; index++) {
      if (distributions[index] == null || random.nextInt(6) == 0) {
        distributions[index] = Distribution.drawDistribution(random);
      }
      columns[index] = distributions[index].createColumn(random, TYPES.get(index), rowCount);
    }
    return new RowBatch(rowCount, columns);
  }

  private static void assertPartitions(
      PartitionedRows rows, List<List<List<Object>>> expectedRows, boolean isForBlocks) {
    List<Long> expectedPartitions = new ArrayList<>();
    for (int partition = 0; partition < expectedRows.size(); partition++) {
      assertThat(RandomBatches.getRows(decodePartitions(rows, partition, partition + 1)))
          .isEqualTo(expectedRows.get(partition));
      int rowCount = rows.getRowCount(partition);
      if (rowCount > 0 && !isForBlocks) {
        RowBatch batch =
            rows.unpackRows(rows.getStartRow(partition), rowCount, ArrayArena.createReusing());
        assertThat(ColumnValues.getRows(TYPES, batch)).isEqualTo(expectedRows.get(partition));
        assertNullRowsAreEmpty(batch);
      }
      expectedPartitions.addAll(Collections.nCopies(rowCount, (long) partition));
    }
    if (expectedRows.size() > 1) {
      List<RowBatch> batches = decodePartitions(rows, 0, expectedRows.size());
      assertThat(RandomBatches.getRows(batches))
          .isEqualTo(expectedRows.stream().flatMap(List::stream).toList());
      assertThat(
              batches.stream()
                  .flatMap(
                      batch ->
                          Arrays.stream(
                                  batch.getLongColumn(TYPES.size()).getValues(),
                                  0,
                                  batch.getRowCount())
                              .boxed())
                  .toList())
          .isEqualTo(expectedPartitions);
    }
  }

  private static void assertNullRowsAreEmpty(RowBatch batch) {
    for (int index = 0; index < batch.getColumnCount(); index++) {
      Column column = batch.getColumn(index);
      RowBatch nullRow = new RowBatch(1, RowBatches.createNullColumn(column.getLayout(), 1));
      long nullHash = RowHasher.hashRows(nullRow, new int[] {0})[0];
      long[] hashes = RowHasher.hashRows(batch, new int[] {index});
      assertThat(
              IntStream.range(0, hashes.length)
                  .filter(row -> column.isNull(row) && hashes[row] != nullHash))
          .isEmpty();
    }
  }

  private static List<RowBatch> decodePartitions(PartitionedRows rows, int start, int end) {
    ByteWriter output = new ByteWriter(0);
    new PackedBlockEncoder()
        .writeBlocks(rows, start, end, (bytes, length) -> output.writeBytes(bytes, 0, length));
    List<RowBatch> batches = new ArrayList<>();
    BatchConsumer consumer = batch -> batches.add(RowBatches.compact(batch));
    BatchDecoder decoder = new BatchDecoder(RowBatch.TARGET_ROW_COUNT, ArrayArena.createReusing());
    decoder.readBlocks(new ByteReader(output.toByteArray()), consumer);
    decoder.flush(consumer);
    batches.forEach(RowScattererTest::assertNullRowsAreEmpty);
    return batches;
  }

  @Test
  void decodesBlocksOfDifferentLayoutsIntoOneBatch() {
    Random random = new Random(1);
    Distribution[] distributions = new Distribution[TYPES.size()];
    List<RowBatch> expectedBatches = new ArrayList<>();
    ByteWriter output = new ByteWriter(0);
    for (int index = 0; index < 500; index++) {
      RowBatch batch = createBatch(random, distributions);
      expectedBatches.add(batch);
      new PackedBlockEncoder()
          .writeBlocks(
              sortAsOnePartition(batch),
              0,
              1,
              (bytes, length) -> output.writeBytes(bytes, 0, length));
    }

    List<RowBatch> batches = new ArrayList<>();
    BatchConsumer consumer = batch -> batches.add(RowBatches.compact(batch));
    BatchDecoder decoder = new BatchDecoder(RowBatch.TARGET_ROW_COUNT, ArrayArena.createReusing());
    decoder.readBlocks(new ByteReader(output.toByteArray()), consumer);
    decoder.flush(consumer);

    assertThat(RandomBatches.getRows(batches)).isEqualTo(RandomBatches.getRows(expectedBatches));
    batches.forEach(RowScattererTest::assertNullRowsAreEmpty);
  }

  @Test
  void encodesOnlyTheBitsThatDiffer() {
    int rowCount = RowBatch.TARGET_ROW_COUNT;
    long[] timestamps =
        LongStream.range(0, rowCount).map(second -> (1_800_000_000 + second) * 1_000_000).toArray();
    RowBatch batch =
        new RowBatch(
            rowCount,
            new LongColumn(rowCount, timestamps, null),
            RowBatches.createNullColumn(ColumnLayout.LONG, rowCount),
            ColumnValues.createColumn(DataType.VARCHAR, List.of("ARRIVE", "DEPART", "PICKUP"))
                .gather(new Random(1).ints(rowCount, 0, 3).toArray(), 0, rowCount));
    ByteWriter output = new ByteWriter(0);

    new PackedBlockEncoder()
        .writeBlocks(
            sortAsOnePartition(batch),
            0,
            1,
            (bytes, length) -> output.writeBytes(bytes, 0, length));

    assertThat(output.getSize())
        .isBetween(rowCount * 14 / Byte.SIZE, rowCount * 14 / Byte.SIZE + 64);
  }

  @Test
  void limitsBytesOfBatchWithRareLargeStrings() {
    List<@Nullable Object> values = new ArrayList<>(Collections.nCopies(1000, null));
    values.addAll(Collections.nCopies(5, "x".repeat(RowBatch.TARGET_BYTE_COUNT / 2)));

    PartitionedRows rows =
        sortAsOnePartition(
            new RowBatch(values.size(), ColumnValues.createColumn(DataType.VARCHAR, values)));

    assertThat(rows.countBatchRows(0, values.size())).isEqualTo(1002);
  }

  private static PartitionedRows sortAsOnePartition(RowBatch batch) {
    RowScatterer scatterer =
        new RowScatterer(
            RowPacker.forBlocks(batch.getColumns().stream().map(Column::getLayout).toList()), 1);
    scatterer.addRows(batch, new int[batch.getRowCount()]);
    return scatterer.sortRows();
  }

  private static <T> T drawElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
