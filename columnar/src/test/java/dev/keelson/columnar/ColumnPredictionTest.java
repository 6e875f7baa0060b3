package dev.keelson.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class ColumnPredictionTest {
  private static final List<DataType> TYPES = Collections.nCopies(4, DataType.BIGINT);
  private static final List<ColumnLayout> LAYOUTS = Collections.nCopies(4, ColumnLayout.LONG);

  /** A column of {@code factor} times a hidden value of the row, plus noise. */
  private record Model(long factor, long noiseLimit, double outlierRatio, double nullRatio) {
    static Model drawModel(Random random) {
      return new Model(
          drawElement(random, List.of(0L, 1L, 1L, 1L, -1L, 50L, 1_000_000L, Long.MAX_VALUE / 3)),
          drawElement(random, List.of(1L, 1L, 8L, 5_000L, 1L << 55)),
          drawElement(random, List.of(0.0, 0.0, 0.002, 0.01, 0.2)),
          drawElement(random, List.of(0.0, 0.0, 0.0, 0.005, 0.005, 0.15, 0.99, 1.0)));
    }

    Column createColumn(Random random, long[] hiddenValues) {
      LongColumnBuilder column = new LongColumnBuilder(hiddenValues.length);
      for (long hiddenValue : hiddenValues) {
        if (random.nextDouble() < nullRatio) {
          column.appendNull();
        } else if (random.nextDouble() < outlierRatio) {
          column.appendLong(drawElement(random, List.of(0L, Long.MIN_VALUE, random.nextLong())));
        } else {
          column.appendLong(factor * hiddenValue + random.nextLong(noiseLimit));
        }
      }
      return column.build();
    }
  }

  static IntStream generateSeeds() {
    return IntStream.range(0, 200);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void restoresValuesWhileCorrelationsChange(int seed) {
    Random random = new Random(RowHasher.hashLong(seed));
    int partitionCount = drawElement(random, List.of(1, 3, 200));
    RowScatterer scatterer = new RowScatterer(RowPacker.forOrderedBlocks(LAYOUTS), partitionCount);
    List<Model> models = new ArrayList<>();
    TYPES.forEach(_ -> models.add(Model.drawModel(random)));
    int hiddenBitCount = drawElement(random, List.of(10, 30, 63));
    for (int run = 0; run < 3; run++) {
      List<List<List<Object>>> expectedRows =
          Stream.<List<List<Object>>>generate(ArrayList::new).limit(partitionCount).toList();
      for (int batchCount = random.nextInt(4); batchCount > 0; batchCount--) {
        int rowCount = drawElement(random, List.of(1, 256, 300, 1_000, 1_000, 4_500));
        RowBatch batch =
            repeatRows(
                createBatch(random, models, hiddenBitCount, rowCount),
                drawElement(random, List.of(1, 1, 5, 100)));
        int[] partitions = random.ints(rowCount, 0, partitionCount).toArray();
        List<List<Object>> rows = ColumnValues.getRows(TYPES, batch);
        for (int row = 0; row < rowCount; row++) {
          expectedRows.get(partitions[row]).add(rows.get(row));
        }
        scatterer.addRows(batch, partitions);
        models.replaceAll(model -> random.nextInt(5) == 0 ? Model.drawModel(random) : model);
      }
      PartitionedRows rows = scatterer.sortRows();
      for (int partition = 0; partition < partitionCount; partition++) {
        assertThat(decodeRows(encodeRows(rows, partition, partition + 1)))
            .isEqualTo(expectedRows.get(partition));
      }
      assertThat(decodeRows(encodeRows(rows, 0, partitionCount)))
          .isEqualTo(expectedRows.stream().flatMap(List::stream).toList());
    }
  }

  @Test
  void encodesOnlyTheNoiseOfCorrelatedColumns() {
    List<Model> models =
        List.of(
            new Model(1, 1, 0, 0),
            new Model(50, 8, 0.002, 0),
            new Model(-1, 15, 0, 0.02),
            new Model(0, 1 << 10, 0, 0));
    RowScatterer scatterer = new RowScatterer(RowPacker.forBlocks(LAYOUTS), 1);

    assertThat(measureBitsPerRow(scatterer, models)).isEqualTo(30 + 3 + 4 + 10);
  }

  @Test
  void dropsPredictionThatNoLongerHolds() {
    Model reference = new Model(1, 1, 0, 0);
    Model independent = new Model(0, 4, 0, 0);
    RowScatterer scatterer = new RowScatterer(RowPacker.forBlocks(LAYOUTS), 1);
    assertThat(measureBitsPerRow(scatterer, Collections.nCopies(4, reference))).isEqualTo(30);

    List<Model> laterModels = List.of(independent, reference, independent, independent);
    RowBatch batch = createBatch(new Random(1), laterModels, 30, RowBatch.TARGET_ROW_COUNT);
    for (int run = 0; run < 70; run++) {
      scatterer.addRows(batch, new int[batch.getRowCount()]);
      scatterer.sortRows().close();
    }

    assertThat(measureBitsPerRow(scatterer, laterModels)).isEqualTo(30 + 3 * 2);
  }

  @Test
  void encodesRunsOfEqualValuesOnce() {
    List<Model> models = Collections.nCopies(4, new Model(0, 1L << 32, 0, 0));
    RowBatch batch =
        repeatRows(createBatch(new Random(1), models, 1, RowBatch.TARGET_ROW_COUNT), 8);
    RowScatterer scatterer = new RowScatterer(RowPacker.forOrderedBlocks(LAYOUTS), 1);
    scatterer.addRows(batch, new int[batch.getRowCount()]);

    byte[] bytes = encodeRows(scatterer.sortRows(), 0, 1);

    assertThat(decodeRows(bytes)).isEqualTo(ColumnValues.getRows(TYPES, batch));
    assertThat(bytes.length * Byte.SIZE / batch.getRowCount()).isEqualTo(4 * 32 / 8);
  }

  private static RowBatch repeatRows(RowBatch batch, int runLength) {
    int[] rows = IntStream.range(0, batch.getRowCount()).map(row -> row / runLength).toArray();
    return batch.gather(rows, 0, rows.length);
  }

  private static int measureBitsPerRow(RowScatterer scatterer, List<Model> models) {
    RowBatch batch = createBatch(new Random(1), models, 30, RowBatch.TARGET_ROW_COUNT);
    scatterer.addRows(batch, new int[batch.getRowCount()]);
    byte[] bytes = encodeRows(scatterer.sortRows(), 0, 1);
    assertThat(decodeRows(bytes)).isEqualTo(ColumnValues.getRows(TYPES, batch));
    return bytes.length * Byte.SIZE / batch.getRowCount();
  }

  private static RowBatch createBatch(
      Random random, List<Model> models, int hiddenBitCount, int rowCount) {
    long[] hiddenValues = random.longs(rowCount).map(value -> value >>> -hiddenBitCount).toArray();
    return new RowBatch(
        rowCount,
        models.stream()
            .map(model -> model.createColumn(random, hiddenValues))
            .toArray(Column[]::new));
  }

  private static byte[] encodeRows(PartitionedRows rows, int startPartition, int endPartition) {
    ByteWriter output = new ByteWriter(0);
    new PackedBlockEncoder()
        .writeBlocks(
            rows,
            startPartition,
            endPartition,
            (bytes, length) -> output.writeBytes(bytes, 0, length));
    return output.toByteArray();
  }

  private static List<List<Object>> decodeRows(byte[] bytes) {
    List<List<Object>> rows = new ArrayList<>();
    BatchConsumer consumer =
        batch -> {
          for (int index = 0; index < TYPES.size(); index++) {
            LongColumn column = batch.getLongColumn(index);
            assertThat(IntStream.range(0, batch.getRowCount()).filter(column::isNull))
                .allMatch(row -> column.getLong(row) == 0);
          }
          rows.addAll(ColumnValues.getRows(TYPES, batch));
        };
    BatchDecoder decoder = new BatchDecoder(RowBatch.TARGET_ROW_COUNT, ArrayArena.createReusing());
    decoder.readBlocks(new ByteReader(bytes), consumer);
    decoder.flush(consumer);
    return rows;
  }

  private static <T> T drawElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
