package dev.keelson.worker.shuffle;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.memory.MemoryManager;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.plan.ExchangeWriteNode;
import dev.keelson.protocol.shuffle.SliceRead;
import dev.keelson.worker.runtime.LocalDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Prints the CPU time per row of writing and reading one map output, on one thread. The arguments
 * are partition counts. A row has seven integers, two with NULLs, and a string with 8 values.
 */
final class ShuffleBenchmark {
  private static final WriteBufferPool WRITE_BUFFERS = new WriteBufferPool(4 << 20, 1);
  private static final IndexCache INDEX_CACHE = new IndexCache(64 << 20);
  private static final int BATCH_COUNT = 256;
  private static final int ITERATION_COUNT = 51;

  private ShuffleBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Random random = new Random(1);
    List<RowBatch> batches = IntStream.range(0, 16).mapToObj(_ -> createBatch(random)).toList();
    Path directory = Files.createTempDirectory("shuffle-benchmark");
    for (String argument : arguments) {
      measureShuffle(batches, Integer.parseInt(argument), directory.resolve("output"));
    }
    LocalDisk.deleteRecursively(directory);
  }

  private static void measureShuffle(List<RowBatch> batches, int partitionCount, Path path) {
    double rowCount = BATCH_COUNT * RowBatch.TARGET_ROW_COUNT;
    double[] writeNanos = new double[ITERATION_COUNT];
    double[] readNanos = new double[ITERATION_COUNT];
    long fileBytes = 0;
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      long startNanos = getCpuNanos();
      MapOutput output = writeOutput(batches, partitionCount, path);
      long writtenNanos = getCpuNanos();
      SliceData data = new SliceData();
      output.appendSlice(SliceRead.newBuilder().setPartitionEnd(partitionCount).build(), data);
      BlockReader.decodeRows(data, _ -> {});
      readNanos[iteration] = (getCpuNanos() - writtenNanos) / rowCount;
      writeNanos[iteration] = (writtenNanos - startNanos) / rowCount;
      fileBytes = output.getFileBytes();
      output.getFile().releaseFile();
    }
    System.out.printf(
        "%4d partitions: write %.1f ns, read %.1f ns, %.1f bytes per row%n",
        partitionCount, computeMedian(writeNanos), computeMedian(readNanos), fileBytes / rowCount);
  }

  private static MapOutput writeOutput(List<RowBatch> batches, int partitionCount, Path path) {
    List<DataType> types = new ArrayList<>(Collections.nCopies(7, DataType.BIGINT));
    types.add(DataType.VARCHAR);
    ExchangeWriteNode node =
        ExchangeWriteNode.newBuilder().setPartitionCount(partitionCount).addHashColumns(0).build();
    try (OutputFileWriter file = new OutputFileWriter(path, null, WRITE_BUFFERS, INDEX_CACHE);
        ExchangeWriter writer =
            new ExchangeWriter(
                0,
                node,
                types,
                false,
                file,
                new MemoryManager(1L << 32, 1).createSharedReservation(""))) {
      for (int index = 0; index < BATCH_COUNT; index++) {
        writer.addBatch(0, batches.get(index % batches.size()));
      }
      writer.finishInput(0);
      return file.finishFile(AttemptResult.getDefaultInstance(), false);
    }
  }

  private static RowBatch createBatch(Random random) {
    int rowCount = RowBatch.TARGET_ROW_COUNT;
    List<String> names = IntStream.range(0, 8).mapToObj(index -> "TYPE_" + index).toList();
    return new RowBatch(
        rowCount,
        createColumn(random, 0, () -> random.nextInt(100_000_000)),
        createColumn(random, 0, () -> random.nextInt(10_000_000)),
        createColumn(random, 0, () -> random.nextInt(2_000)),
        createColumn(random, 0, () -> random.nextInt(100_000)),
        createColumn(random, 0, () -> (1_800_000_000L + random.nextInt(600_000)) * 1_000_000),
        createColumn(random, 0.05, () -> random.nextInt(30_000)),
        createColumn(random, 0.99, () -> Double.doubleToLongBits(random.nextGaussian())),
        ColumnValues.createColumn(DataType.VARCHAR, names)
            .gather(random.ints(rowCount, 0, names.size()).toArray(), 0, rowCount));
  }

  private static Column createColumn(Random random, double nullRatio, LongSupplier values) {
    LongColumnBuilder builder = new LongColumnBuilder(RowBatch.TARGET_ROW_COUNT);
    for (int row = 0; row < RowBatch.TARGET_ROW_COUNT; row++) {
      if (random.nextDouble() < nullRatio) {
        builder.appendNull();
      } else {
        builder.appendLong(values.getAsLong());
      }
    }
    return builder.build();
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static double computeMedian(double[] values) {
    Arrays.sort(values);
    return values[values.length / 2];
  }
}
