package dev.keelson.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowHasherTest {
  @Test
  void keepsTheHashesThatCheckpointsDependOn() {
    RowBatch batch =
        ColumnValues.createBatch(
            List.of(DataType.BIGINT, DataType.VARCHAR), List.of(List.of(42, "twelve bytes")));

    // The first output of SplitMix64 with seed 0.
    assertThat(RowHasher.hashLong(0)).isEqualTo(0xE220A8397B1DCDAFL);
    assertThat(RowHasher.hashRows(batch, new int[] {0})).containsExactly(RowHasher.hashLong(42));
    assertThat(RowHasher.hashRows(batch, new int[] {0, 1})).containsExactly(0x4ECDC6986CB67422L);
  }

  @Test
  void hashesEqualStringsEquallyInAnyEncoding() {
    List<String> strings = IntStream.range(0, 20).mapToObj("x"::repeat).toList();
    int[] rows = IntStream.range(0, 60).map(row -> row % 20).toArray();
    RowBatch dictionary =
        new RowBatch(20, ColumnValues.createColumn(DataType.VARCHAR, strings)).gather(rows, 0, 60);

    long[] hashes = RowHasher.hashRows(dictionary, new int[] {0});

    for (int row = 0; row < 60; row++) {
      RowBatch single =
          new RowBatch(1, ColumnValues.createConstant(DataType.VARCHAR, strings.get(row % 20), 1));
      assertThat(RowHasher.hashRows(single, new int[] {0})).containsExactly(hashes[row]);
    }
    assertThat(Arrays.stream(hashes).distinct()).hasSize(20);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2000, 1L << 32, 1_000_000})
  void spreadsArithmeticSequencesEvenly(long stride) {
    int[] rowCounts = new int[2000];
    for (long index = 0; index < 2_000_000; index++) {
      rowCounts[RowHasher.getPartition(RowHasher.hashLong(index * stride), rowCounts.length)]++;
    }

    assertThat(Arrays.stream(rowCounts)).allMatch(count -> count > 850 && count < 1150);
  }
}
