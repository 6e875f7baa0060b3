package dev.keelson.execution.stream.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.stream.state.KeyedStateStore.KeyExpiry;
import dev.keelson.execution.stream.state.KeyedStateStore.ValueExpiry;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RowListStateTest {
  private static final List<DataType> TYPES =
      List.of(DataType.ofDecimal(38, 0), DataType.VARCHAR, DataType.BIGINT);
  private static final StateKeys KEY =
      StateKeys.encodeKeys(
          ColumnValues.createBatch(List.of(DataType.VARCHAR), List.of(List.of("hot"))));

  @TempDir Path directory;

  private final ObjectStores objectStore = new ObjectStores();
  private KeyedStateStore store;
  private RowListState lists;

  @BeforeEach
  void openStore() {
    store =
        new KeyedStateStore(
            new StateFiles(
                directory.resolve("local"),
                objectStore,
                ObjectUris.toUri(directory.resolve("durable")),
                InlineLimits.NONE),
            KeyGroupRange.ofTask(0, 1),
            List.of(),
            TaskContext.createStandalone(2 << 20, directory).createReservation("state"),
            Runnable::run,
            StoreSizes.DEFAULT);
    lists = new RowListState(store, TYPES);
  }

  @AfterEach
  void closeStore() {
    store.close();
    objectStore.close();
  }

  @Test
  void appendsToLongListWithoutRewritingIt() {
    for (int start = 0; start < 50_000; start += 500) {
      writeRows(start, 500, 1, false);
    }
    var _ = store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER);

    writeRows(50_000, 1, 1, false);

    assertThat(
            store.takeSnapshot(KeyExpiry.NEVER, ValueExpiry.NEVER).join().getLast().getByteCount())
        .isLessThan(1000);
    List<List<Object>> rows = new ArrayList<>();
    lists
        .openLists(KEY)
        .emitRows(_ -> true, batch -> rows.addAll(ColumnValues.getRows(TYPES, batch)));
    assertThat(Set.copyOf(rows))
        .isEqualTo(Set.copyOf(ColumnValues.getRows(TYPES, createRows(0, 50_001, 1))));
  }

  @Test
  void reportsListWhoseRowsCancelAndRemovesAllItsChunks() {
    assertThat(writeRows(0, 3000, 1, false)).isEmpty();
    assertThat(writeRows(0, 999, -1, false)).isEmpty();
    assertThat(writeRows(999, 1, -1, false)).containsExactly(0);

    writeRows(0, 0, 1, true);

    store.scanKeys(keys -> assertThat(keys.getRowCount()).isZero());
  }

  private int[] writeRows(int start, int count, long weight, boolean replacesList) {
    RowLists list = lists.openLists(KEY);
    BitSet replacedKeys = new BitSet();
    replacedKeys.set(0, replacesList);
    list.writeRows(
        List.of(new KeyedRows(createRows(start, count, weight), new int[count])), replacedKeys);
    return list.listRedundantKeys();
  }

  private static RowBatch createRows(int start, int count, long weight) {
    return ColumnValues.createBatch(
        TYPES,
        IntStream.range(start, start + count)
            .mapToObj(
                index ->
                    Arrays.<Object>asList(
                        BigDecimal.valueOf(index - 7).movePointRight(index % 30),
                        index % 3 == 0 ? null : "row " + index,
                        weight))
            .toList());
  }
}
