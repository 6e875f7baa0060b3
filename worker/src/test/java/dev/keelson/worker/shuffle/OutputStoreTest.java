package dev.keelson.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryBudget;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.memory.MemoryManager;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.plan.ExchangeWriteNode;
import dev.keelson.protocol.shuffle.SliceRead;
import dev.keelson.worker.runtime.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class OutputStoreTest {
  // The last column is the partition, which the first repeats.
  private static final List<DataType> TYPES =
      List.of(DataType.INTEGER, DataType.VARCHAR, DataType.ofDecimal(30, 0), DataType.INTEGER);

  @Property(tries = 60, seed = "1")
  void returnsExactlyTheRowsOfEachSlice(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    int partitionCount = 2 + random.nextInt(1 << random.nextInt(12));
    int mapCount = 1 + random.nextInt(6);
    Path directory = Files.createTempDirectory("outputs");
    try (OutputStore store =
        new OutputStore(directory, 1, createBudget(seed % 2 == 0), 1, Runnable::run, _ -> {})) {
      List<List<Object>> allRows = new ArrayList<>();
      for (int map = 0; map < mapCount; map++) {
        allRows.addAll(writeMap(store, map, partitionCount, random));
      }

      for (int start = 0, end; start < partitionCount; start = end) {
        end = start + 1 + random.nextInt(1 + partitionCount / 4);
        SliceRead read =
            SliceRead.newBuilder()
                .setPartitionStart(start)
                .setPartitionEnd(end)
                .setMapEnd(mapCount)
                .build();
        SliceData data = store.selectData(read);

        assertThat(data.getMapCount()).isEqualTo(mapCount);
        assertThat(formatSorted(readRows(data, 1 + random.nextInt(5000))))
            .isEqualTo(formatSorted(selectRows(allRows, read)));
      }
    } finally {
      LocalDisk.deleteRecursively(directory);
    }
  }

  /** A zeroed index would otherwise describe empty partitions, and lose their rows silently. */
  @Property(tries = 20, seed = "2")
  void reportsAnOutputWithAZeroedIndexAsLost(@ForAll long seed) throws IOException {
    Path directory = Files.createTempDirectory("outputs");
    List<AttemptId> lostOutputs = new ArrayList<>();
    try (OutputStore store =
        new OutputStore(directory, 1, createBudget(false), 1, Runnable::run, lostOutputs::add)) {
      writeMap(store, 0, 1000, new Random(seed));
      SliceRead read = SliceRead.newBuilder().setPartitionEnd(1).setMapEnd(1).build();
      MapOutput output = store.selectOutputs(read).getOutputs().getFirst();
      Files.write(
          output.getFile().getPath(),
          new byte[(int) output.getFileBytes()],
          StandardOpenOption.WRITE);

      assertThat(store.needsDiskAccess(read)).isTrue();
      assertThat(store.selectData(read).getMapCount()).isZero();
      assertThat(lostOutputs).hasSize(1);
    } finally {
      LocalDisk.deleteRecursively(directory);
    }
  }

  /** Returns a budget with small caches, or with none. */
  private static MemoryBudget createBudget(boolean hasCaches) {
    return new MemoryBudget((hasCaches ? 26 : 24) << 20);
  }

  /** Writes a map with a hot partition, in little memory or much, and returns its rows. */
  private static List<List<Object>> writeMap(
      OutputStore store, int mapIndex, int partitionCount, Random random) {
    AttemptId attempt = AttemptId.newBuilder().setTaskIndex(mapIndex).build();
    ExchangeWriteNode node =
        ExchangeWriteNode.newBuilder()
            .setPartitionCount(partitionCount)
            .setHasPartitionColumn(true)
            .build();
    MemoryManager memory = new MemoryManager(random.nextBoolean() ? 0 : 1L << 30, 1);
    int hotPartition = random.nextInt(partitionCount);
    List<List<Object>> rows = new ArrayList<>();
    try (OutputFileWriter file = store.createWriter(attempt, random.nextBoolean());
        ExchangeWriter writer =
            new ExchangeWriter(
                0, node, TYPES, random.nextInt(4) > 0, file, memory.createSharedReservation(""))) {
      for (int batchCount = random.nextInt(6); batchCount > 0; batchCount--) {
        List<List<Object>> batchRows = new ArrayList<>();
        for (int count = random.nextInt(1 << random.nextInt(14)); count >= 0; count--) {
          int partition = random.nextInt(5) == 0 ? hotPartition : random.nextInt(partitionCount);
          String text = random.nextInt(9) == 0 ? null : "text " + random.nextInt(count + 1);
          batchRows.add(Arrays.asList(partition, text, random.nextLong(), partition));
        }
        writer.addBatch(0, ColumnValues.createBatch(TYPES, batchRows));
        rows.addAll(batchRows);
      }
      writer.finishInput(0);
      store.addOutput(
          file.finishFile(AttemptResult.newBuilder().setAttempt(attempt).build(), false));
    }
    return rows;
  }

  /** Decodes {@code data} after cutting it, as frames do, without regard to blocks. */
  private static List<List<Object>> readRows(SliceData data, int pieceBytes) {
    SliceData pieces = new SliceData();
    for (ChunkCursor cursor = new ChunkCursor(data.getChunks()); cursor.hasRemaining(); ) {
      cursor.takeBytes(pieceBytes, pieces::addChunk);
    }
    pieces.addRows(data.getRowCount());
    List<RowBatch> batches = new ArrayList<>();
    BlockReader.decodeRows(pieces, batches::add);
    return batches.stream()
        .flatMap(batch -> ColumnValues.getRows(TYPES.subList(0, 3), batch).stream())
        .toList();
  }

  private static List<List<Object>> selectRows(List<List<Object>> rows, SliceRead read) {
    return rows.stream()
        .filter(row -> (int) row.getFirst() >= read.getPartitionStart())
        .filter(row -> (int) row.getFirst() < read.getPartitionEnd())
        .map(row -> row.subList(0, 3))
        .toList();
  }

  private static List<String> formatSorted(List<List<Object>> rows) {
    return rows.stream().map(Object::toString).sorted().toList();
  }
}
