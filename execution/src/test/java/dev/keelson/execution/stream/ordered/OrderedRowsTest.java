package dev.keelson.execution.stream.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.stream.change.Changes;
import dev.keelson.execution.stream.state.InlineLimits;
import dev.keelson.execution.stream.state.KeyGroupRange;
import dev.keelson.execution.stream.state.KeyedStateStore;
import dev.keelson.execution.stream.state.StateFiles;
import dev.keelson.execution.stream.state.StoreSizes;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks what a change of a key with many rows reads, and what remains of its pages. */
final class OrderedRowsTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.BIGINT);
  private static final int ROW_COUNT = 200_000;

  /** Is far below {@link #ROW_COUNT}, and exceeds the fixed cost and one path of full pages. */
  private static final long MAX_READ_ROW_COUNT = 1500;

  private static final RowBatch KEY = new RowBatch(1, new LongColumn(1, new long[1], null));

  @TempDir Path directory;

  private final ObjectStores objectStore = new ObjectStores();
  private final List<List<Object>> newRows = new ArrayList<>();
  private TaskContext context;
  private KeyedStateStore store;
  private PageStore pages;

  @BeforeEach
  void openStore() {
    context = TaskContext.createStandalone(64 << 20, directory);
    store =
        new KeyedStateStore(
            new StateFiles(
                directory.resolve("local"),
                objectStore,
                ObjectUris.toUri(directory.resolve("state")),
                InlineLimits.NONE),
            KeyGroupRange.ofTask(0, 1),
            List.of(),
            context.createReservation("state"),
            Runnable::run,
            StoreSizes.DEFAULT);
    pages = new PageStore(store);
  }

  @AfterEach
  void closeStore() {
    store.close();
    context.close();
    objectStore.close();
  }

  @Test
  void readsOnePathToContinueRunningSum() {
    PlanNode.Builder body = PlanNode.newBuilder();
    WindowCall.Builder call =
        body.getWindowBuilder()
            .addPartitionColumns(0)
            .addOrder(SortKey.newBuilder().setColumnIndex(1))
            .addCallsBuilder();
    call.setFunction(TreeLayout.createCall(BuiltInAggregate.SUM, 1, TYPES))
        .getFrameEndBuilder()
        .setKind(FrameBound.Kind.CURRENT_ROW);
    OrderedRows.KeyTrees trees = createTrees(body, LongStream.range(0, ROW_COUNT));

    assertThat(applyChanges(trees, LongStream.of(ROW_COUNT), Changes.INSERTION))
        .isLessThan(MAX_READ_ROW_COUNT);
    assertThat(newRows)
        .containsExactly(List.of(0L, (long) ROW_COUNT, LongStream.rangeClosed(0, ROW_COUNT).sum()));
  }

  @Test
  void readsOnePathToDeleteMaximumAndLeavesNoPageOfEqualRows() {
    PlanNode.Builder body = PlanNode.newBuilder();
    body.getAggregateBuilder()
        .addKeyColumns(0)
        .addCalls(TreeLayout.createCall(BuiltInAggregate.MAX, 1, TYPES))
        .addCalls(TreeLayout.createCall(BuiltInAggregate.COUNT, 1, TYPES));
    OrderedRows.KeyTrees trees =
        createTrees(body, LongStream.range(0, ROW_COUNT).map(index -> index == 0 ? 9 : index % 2));

    assertThat(applyChanges(trees, LongStream.of(9), Changes.DELETION))
        .isLessThan(MAX_READ_ROW_COUNT);
    assertThat(newRows).containsExactly(List.of(0L, 1L, ROW_COUNT - 1L));

    var _ =
        applyChanges(
            trees, LongStream.range(1, ROW_COUNT).map(index -> index % 2), Changes.DELETION);
    assertThat(newRows).isEmpty();
    pages.flushPages();
    List<BytesColumn> storedKeys = new ArrayList<>();
    store.scanKeys(storedKeys::add);
    assertThat(storedKeys).isEmpty();
  }

  private OrderedRows.KeyTrees createTrees(PlanNode.Builder body, LongStream values) {
    RowBatch rows = createRows(values);
    return new OrderedRows(body.build(), TYPES, StoreSizes.DEFAULT.getLeafRowCount(), context)
        .createTrees(pages, KEY, output -> RowBatches.emitInPieces(rows, output));
  }

  private static RowBatch createRows(LongStream values) {
    long[] array = values.toArray();
    return new RowBatch(
        array.length,
        new LongColumn(array.length, new long[array.length], null),
        new LongColumn(array.length, array, null));
  }

  /** Sets {@link #newRows}, and returns the count of read rows. */
  private long applyChanges(OrderedRows.KeyTrees trees, LongStream values, long weight) {
    newRows.clear();
    return trees.applyChanges(
        Changes.addWeights(createRows(values), weight),
        new OrderedRows.Results() {
          @Override
          public void addOldRows(RowBatch rows) {}

          @Override
          public void addNewRows(RowBatch rows) {
            newRows.addAll(
                ColumnValues.getRows(
                    Collections.nCopies(rows.getColumnCount(), DataType.BIGINT), rows));
          }

          @Override
          public void clearRows() {
            newRows.clear();
          }
        });
  }
}
