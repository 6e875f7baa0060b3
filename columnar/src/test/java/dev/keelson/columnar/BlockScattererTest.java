package dev.keelson.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class BlockScattererTest {
  private static final int PARTITION_COUNT = 5;
  private static final int[] KEY_COLUMNS = {3, 2};

  static IntStream generateSeeds() {
    return IntStream.range(0, 50);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void preservesKeptRowsOfEachPartitionInOrder(int seed) {
    Random random = new Random(RowHasher.hashLong(seed));
    List<List<List<Object>>> expectedRows =
        Stream.<List<List<Object>>>generate(ArrayList::new).limit(PARTITION_COUNT).toList();
    try (BlockScatterer scatterer =
        new BlockScatterer(KEY_COLUMNS, PARTITION_COUNT, BlockScattererTest::computePartitions)) {
      for (int blockCount = random.nextInt(8); blockCount > 0; blockCount--) {
        RowBatch batch = RandomBatches.createBatch(random);
        int[] partitions = computePartitions(batch.selectColumns(KEY_COLUMNS));
        List<List<Object>> rows = RandomBatches.getRows(List.of(batch));
        for (int row = 0; row < partitions.length; row++) {
          if (partitions[row] != BlockScatterer.NO_PARTITION) {
            expectedRows.get(partitions[row]).add(rows.get(row));
          }
        }
        assertThat(scatterer.addBlock(new ByteReader(BatchCodec.encode(batch))))
            .isEqualTo(batch.getRowCount());
      }
      try (PartitionedRows rows = scatterer.sortRows()) {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
          List<RowBatch> batches = new ArrayList<>();
          new PackedBlockEncoder()
              .writeBlocks(
                  rows,
                  partition,
                  partition + 1,
                  (bytes, length) -> batches.add(BatchCodec.decode(Arrays.copyOf(bytes, length))));
          assertThat(RandomBatches.getRows(batches)).isEqualTo(expectedRows.get(partition));
        }
      }
    }
  }

  private static int[] computePartitions(RowBatch keys) {
    return Arrays.stream(RowHasher.hashRows(keys, new int[] {0, 1}))
        .mapToInt(hash -> RowHasher.getPartition(hash, PARTITION_COUNT + 1) - 1)
        .toArray();
  }
}
