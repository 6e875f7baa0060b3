package dev.keelson.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the paths for long runs and for dense selections with moving one row at a time. */
class RowMovementTest {
  private static LongColumn createColumn(
      Random random, int rowCount, int bitCount, double nullShare) {
    long[] values = new long[rowCount];
    boolean[] nulls = new boolean[rowCount];
    for (int row = 0; row < rowCount; row++) {
      nulls[row] = random.nextDouble() < nullShare;
      values[row] = nulls[row] ? 0 : random.nextLong() >>> -bitCount;
    }
    return new LongColumn(rowCount, values, nullShare == 0 ? null : nulls);
  }

  private static long[] listValues(Column column) {
    return IntStream.range(0, column.getRowCount())
        .mapToLong(row -> column.isNull(row) ? -1 : ((LongColumn) column).getLong(row))
        .toArray();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 256, 2000, 5000})
  void sortsARunOfSeveralGroupsStably(int partitionCount) {
    Random random = new Random(partitionCount);
    RowScatterer scatterer =
        new RowScatterer(
            RowPacker.forMemory(Collections.nCopies(3, DataType.BIGINT)), partitionCount);
    for (int rowCount : new int[] {130_000, 900, 70_000}) {
      RowBatch rows =
          new RowBatch(
              rowCount,
              createColumn(random, rowCount, 50, 0),
              createColumn(random, rowCount, 40, 0.1),
              createColumn(random, rowCount, 60, 0.995));
      int[] partitions =
          random
              .ints(rowCount, 0, partitionCount)
              .map(bound -> random.nextInt(bound + 1))
              .toArray();
      for (int start = 0, end; start < rowCount; start = end) {
        end =
            Math.min(rowCount, start + 1 + random.nextInt(random.nextInt(8) == 0 ? 40_000 : 5_000));
        scatterer.addRows(
            rows.slice(start, end - start), Arrays.copyOfRange(partitions, start, end));
      }
      int[] order =
          IntStream.range(0, rowCount)
              .mapToLong(row -> (long) partitions[row] << 32 | row)
              .sorted()
              .mapToInt(key -> (int) key)
              .toArray();

      try (PartitionedRows sorted = scatterer.sortRows()) {
        RowBatch actual = sorted.unpackRows(0, rowCount, ArrayArena.NO_REUSE);
        for (int column = 0; column < 3; column++) {
          assertThat(listValues(actual.getColumn(column)))
              .isEqualTo(listValues(rows.getColumn(column).gather(order, 0, rowCount)));
        }
        assertThat(sorted.getRowCount(0))
            .isEqualTo(Arrays.stream(partitions).filter(partition -> partition == 0).count());
      }
    }
  }

  @Test
  void restoresValuesThatLeaveAStableField() {
    Random random = new Random(1);
    long[] bases = {0, -500, 1_800_000_000_000_000L, Long.MAX_VALUE - 300, Long.MIN_VALUE + 3};
    RowScatterer scatterer =
        new RowScatterer(RowPacker.forMemory(Collections.nCopies(4, DataType.BIGINT)), 1);
    for (int round = 0; round < 600; round++) {
      int rowCount = 100 * (1 + random.nextInt(40));
      Column[] columns = new Column[4];
      for (int index = 0; index < columns.length; index++) {
        LongColumn column =
            createColumn(
                random,
                rowCount,
                1 + random.nextInt(random.nextBoolean() ? 9 : 45),
                random.nextInt(2) * 0.001);
        long base = bases[random.nextInt(bases.length)];
        long unit = (long) Math.pow(1000, random.nextInt(3));
        long[] values = column.getValues();
        for (int row = 0; row < rowCount; row++) {
          long deviation =
              random.nextInt(800) == 0
                  ? (random.nextLong() >> (40 + random.nextInt(24)))
                      * (random.nextBoolean() ? unit : 1)
                  : 0;
          values[row] = column.isNull(row) ? 0 : base + values[row] * unit + deviation;
        }
        columns[index] = column;
      }
      RowBatch rows = new RowBatch(rowCount, columns);
      for (int start = 0, end = 100; end <= rowCount; end += 100) {
        scatterer.addRows(rows.slice(end - 100, 100), new int[100]);
        if (end == rowCount || random.nextInt(12) == 0) {
          RowBatch actual = scatterer.sortRows().unpackRows(0, end - start, ArrayArena.NO_REUSE);
          for (int index = 0; index < columns.length; index++) {
            assertThat(listValues(actual.getColumn(index)))
                .isEqualTo(listValues(columns[index].slice(start, end - start)));
          }
          start = end;
        }
      }
    }
  }

  @Test
  void selectsRangesLikeAGather() {
    Random random = new Random(1);
    int rangeSelectionCount = 0;
    for (int round = 0; round < 1000; round++) {
      LongColumn column = createColumn(random, random.nextInt(1000), 60, random.nextInt(3) * 0.002);
      int droppedPerMille = random.nextInt(50);
      int[] rows =
          IntStream.range(random.nextInt(3), column.getRowCount())
              .filter(_ -> random.nextInt(1000) >= droppedPerMille)
              .toArray();

      RowRanges ranges = RowRanges.findRanges(Arrays.copyOf(rows, rows.length + 3), rows.length);

      if (ranges != null) {
        rangeSelectionCount++;
        assertThat(listValues(ranges.selectRows(column, ArrayArena.NO_REUSE)))
            .isEqualTo(listValues(column.gather(rows, 0, rows.length)));
      }
    }
    assertThat(rangeSelectionCount).isGreaterThan(400);
  }
}
