package dev.keelson.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.memory.MemoryManager;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.plan.ExchangeWriteNode;
import dev.keelson.protocol.shuffle.SliceRead;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExchangeWriterTest {
  @TempDir private Path directory;

  /** The small batch has plain strings, and too few rows to find the prediction of column 1. */
  @Test
  void encodesARunEquallyWellAfterASmallFirstBatch() {
    long expectedBytes = writeAndVerifyRows("large", 4096, 4096, 4096);

    assertThat(writeAndVerifyRows("small", 41, 4055, 4096, 4096))
        .isLessThan(expectedBytes * 21 / 20);
  }

  /** Returns the size of the output. */
  private long writeAndVerifyRows(String name, int... batchRowCounts) {
    ExchangeWriteNode node =
        ExchangeWriteNode.newBuilder().setPartitionCount(64).addHashColumns(0).build();
    SplittableRandom random = new SplittableRandom(1);
    List<String> expectedRows = new ArrayList<>();
    try (OutputFileWriter file =
            new OutputFileWriter(
                directory.resolve(name),
                null,
                new WriteBufferPool(4 << 20, 1),
                new IndexCache(1 << 20));
        ExchangeWriter writer =
            new ExchangeWriter(
                0,
                node,
                List.of(DataType.BIGINT, DataType.BIGINT, DataType.VARCHAR),
                false,
                file,
                new MemoryManager(1 << 30, 1).createSharedReservation("test"))) {
      for (int rowCount : batchRowCounts) {
        RowBatch batch = createBatch(rowCount, random);
        addRows(batch, expectedRows);
        writer.addBatch(0, batch);
        // The producer may reuse its arrays.
        Arrays.fill(batch.getLongColumn(0).getValues(), -1);
      }
      writer.finishInput(0);
      MapOutput output = file.finishFile(AttemptResult.getDefaultInstance(), false);
      SliceData data = new SliceData();
      output.appendSlice(SliceRead.newBuilder().setPartitionEnd(64).build(), data);
      List<String> rows = new ArrayList<>();
      BlockReader.decodeRows(data, batch -> addRows(batch, rows));
      output.getFile().releaseFile();

      assertThat(rows.stream().sorted().toList())
          .isEqualTo(expectedRows.stream().sorted().toList());
      return data.getByteCount();
    }
  }

  private static RowBatch createBatch(int rowCount, SplittableRandom random) {
    long[] keys = random.longs(rowCount, 0, 1L << 40).toArray();
    long[] multiples = Arrays.stream(keys).map(key -> 8 * key + key % 5).toArray();
    byte[] letters = "ab".repeat(rowCount).getBytes(StandardCharsets.UTF_8);
    int[] offsets = IntStream.rangeClosed(0, rowCount).toArray();
    BytesColumn strings =
        rowCount < 100
            ? new BytesColumn(rowCount, letters, offsets, null)
            : new BytesColumn(2, letters, new int[] {0, 1, 2}, null)
                .gather(random.ints(rowCount, 0, 2).toArray(), 0, rowCount);
    return new RowBatch(
        rowCount,
        new LongColumn(rowCount, keys, null),
        new LongColumn(rowCount, multiples, null),
        strings);
  }

  private static void addRows(RowBatch batch, List<String> rows) {
    for (int row = 0; row < batch.getRowCount(); row++) {
      rows.add(
          batch.getLongColumn(0).getLong(row)
              + " "
              + batch.getLongColumn(1).getLong(row)
              + " "
              + ((BytesColumn) batch.getColumn(2)).getString(row));
    }
  }
}
