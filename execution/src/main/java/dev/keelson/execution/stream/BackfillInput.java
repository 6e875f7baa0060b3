package dev.keelson.execution.stream;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.memory.SpillableBuffer;
import dev.keelson.execution.stream.body.RowSource;
import dev.keelson.execution.stream.change.Changes;
import dev.keelson.execution.stream.state.KeyGroupRange;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.StreamPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Passes the exchanges of a backfill task to its fragment, one range of key hashes after another.
 * An operator then sees all changes of a key at once, so it stores the key once and emits no
 * intermediate result.
 *
 * <p>A batch exchange has no order, so a deletion may arrive before the insertion that it cancels.
 * Each range therefore emits its insertions first.
 */
public final class BackfillInput implements AutoCloseable {
  /** Stays below the row count at which an {@link IncrementalOperator} applies its changes. */
  private static final int TARGET_RANGE_ROW_COUNT = 12_000;

  private static final int MAX_RANGE_COUNT = 128;

  /** Bounds the rows that no reservation covers, over all ranges of one exchange. */
  private static final long MAX_OPEN_BYTES = 8 << 20;

  private record Part(int leafIndex, SpillableBuffer rows) {}

  private final StreamPlan plan;
  private final int stageId;
  private final RelationKinds kinds;
  private final KeyGroupRange keyGroups;
  private final OperatorContext context;
  private final List<List<Part>> insertionsByRange = new ArrayList<>();
  private final List<List<Part>> deletionsByRange = new ArrayList<>();

  public BackfillInput(
      StreamPlan plan,
      int stageId,
      KeyGroupRange keyGroups,
      long estimatedRowCount,
      OperatorContext context) {
    this.plan = plan;
    this.stageId = stageId;
    this.kinds = new RelationKinds(plan);
    this.keyGroups = keyGroups;
    this.context = context;
    int rangeCount =
        Math.clamp(Math.ceilDiv(estimatedRowCount, TARGET_RANGE_ROW_COUNT), 1, MAX_RANGE_COUNT);
    for (int index = 0; index < rangeCount; index++) {
      insertionsByRange.add(new ArrayList<>());
      deletionsByRange.add(new ArrayList<>());
    }
  }

  /** Buffers all rows of the exchange-read node {@code leafIndex}. */
  public void readExchange(int leafIndex, RowSource rows) {
    ExchangeId exchange =
        plan.getStages(stageId).getFragment().getNodes(leafIndex).getExchangeRead().getExchange();
    PlanNode writer =
        plan.getStages(exchange.getStageId()).getFragment().getNodes(exchange.getNodeIndex());
    RangeWriter insertions = new RangeWriter(leafIndex, writer, insertionsByRange);
    RangeWriter deletions = new RangeWriter(leafIndex, writer, deletionsByRange);
    boolean isChanging = kinds.getKind(stageId, leafIndex) == RelationKinds.Kind.CHANGING;
    rows.emitRows(
        batch -> {
          context.checkCancellation();
          if (isChanging && Changes.hasDeletions(batch)) {
            insertions.addBatch(Changes.selectRows(batch, Changes.INSERTION));
            deletions.addBatch(Changes.selectRows(batch, Changes.DELETION));
          } else {
            insertions.addBatch(batch);
          }
        });
    insertions.flushBuilders();
    deletions.flushBuilders();
  }

  /** Passes the buffered rows to {@code fragment}, and releases them. */
  public void drainRows(StreamFragment fragment) {
    for (int index = 0; index < insertionsByRange.size(); index++) {
      for (Part part :
          Iterables.concat(insertionsByRange.get(index), deletionsByRange.get(index))) {
        part.rows().drainBatches(batch -> fragment.addBatch(part.leafIndex(), batch));
      }
      fragment.finishKeys();
    }
  }

  @Override
  public void close() {
    Iterables.concat(Iterables.concat(insertionsByRange, deletionsByRange))
        .forEach(part -> part.rows().close());
  }

  /** Divides rows of one exchange among the ranges. */
  private final class RangeWriter {
    private final int leafIndex;
    private final List<DataType> types;
    private final int[] hashColumns;
    private final List<List<Part>> partsByRange;
    private final RowScatter scatter;

    RangeWriter(int leafIndex, PlanNode writer, List<List<Part>> partsByRange) {
      this.leafIndex = leafIndex;
      this.types = TypeCodec.decodeTypes(writer.getOutputTypesList());
      this.hashColumns = Ints.toArray(writer.getExchangeWrite().getHashColumnsList());
      this.partsByRange = partsByRange;
      this.scatter =
          new RowScatter(
              types,
              IntStream.range(0, partsByRange.size())
                  .<BatchConsumer>mapToObj(index -> rows -> openBuffer(index).addBatch(rows))
                  .toList(),
              RowBatch.TARGET_ROW_COUNT,
              MAX_OPEN_BYTES);
    }

    private SpillableBuffer openBuffer(int rangeIndex) {
      List<Part> parts = partsByRange.get(rangeIndex);
      if (parts.isEmpty() || parts.getLast().leafIndex() != leafIndex) {
        parts.add(
            new Part(leafIndex, new SpillableBuffer("The input of a backfill", types, context)));
      }
      return parts.getLast().rows();
    }

    void addBatch(RowBatch batch) {
      if (hashColumns.length == 0 || partsByRange.size() == 1) {
        scatter.addRows(batch, 0);
        return;
      }
      long[] hashes = RowHasher.hashRows(batch, hashColumns);
      int[] rangeIndexes = new int[batch.getRowCount()];
      keyGroups.divideHashes(hashes, partsByRange.size(), rangeIndexes);
      scatter.addRows(batch, rangeIndexes);
    }

    void flushBuilders() {
      scatter.flushRows();
    }
  }
}
