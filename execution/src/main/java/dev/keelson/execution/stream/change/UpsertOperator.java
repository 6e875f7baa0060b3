package dev.keelson.execution.stream.change;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.stream.BodyFragment;
import dev.keelson.execution.stream.Changes;
import dev.keelson.protocol.plan.PlanNode;
import java.util.List;

/**
 * Reduces the changes between two barriers to one upsert or deletion per primary key. Changes that
 * exceed memory go to the general operator, which has the same result and can spill.
 */
public final class UpsertOperator implements Operator {
  private static final long MAX_BUFFER_BYTES = 256 << 20;
  private static final int MIN_COMPACTED_CHANGE_COUNT = 1 << 15;

  /** A key has two changes, plus those that have overtaken their opposites in other channels. */
  private static final int MAX_LIST_LENGTH = 64;

  private final List<DataType> types;
  private final int[] keyColumns;
  private final Operator generalOperator;
  private final MemoryReservation reservation;
  private final BatchConsumer output;
  private NetChanges changes;
  private boolean usesGeneralOperator;

  /** {@code generalOperator} evaluates the body of the node, which ranks the rows of each key. */
  public UpsertOperator(OperatorSpecification specification, Operator generalOperator) {
    this.generalOperator = generalOperator;
    types = Changes.removeWeightType(specification.inputTypes().getFirst());
    keyColumns =
        BodyFragment.decodeBody(specification.node().getStream().getMiniBatch().getBody())
            .getNodesList()
            .stream()
            .filter(PlanNode::hasTopRank)
            .map(node -> ColumnIndexes.toArray(node.getTopRank().getPartitionColumnsList()))
            .findFirst()
            .orElseThrow();
    reservation = specification.context().createReservation("The buffered upserts");
    output = specification.output();
    changes = new NetChanges(types, keyColumns);
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    addChanges(batch);
    if (changes.getChangeCount()
        > Math.max(MIN_COMPACTED_CHANGE_COUNT, 4L * changes.getLiveChangeCount())) {
      takeChanges().emitChanges(this::addChanges);
    }
    long byteCount = changes.getRetainedBytes();
    if (changes.getMaxListLength() > MAX_LIST_LENGTH
        || byteCount > MAX_BUFFER_BYTES
        || !reservation.tryResize(byteCount)) {
      usesGeneralOperator = true;
      takeChanges().emitChanges(this::addChanges);
      reservation.resize(0);
    }
  }

  private void addChanges(RowBatch batch) {
    if (batch.getRowCount() == 0) {
      return;
    }
    if (usesGeneralOperator) {
      generalOperator.addBatch(0, batch);
    } else {
      changes.addChanges(batch);
    }
  }

  private NetChanges takeChanges() {
    NetChanges result = changes;
    changes = new NetChanges(types, keyColumns);
    return result;
  }

  @Override
  public void flushOutput() {
    takeChanges().emitUpserts(output);
    reservation.resize(0);
    generalOperator.flushOutput();
    usesGeneralOperator = false;
  }

  @Override
  public void close() {
    try (reservation) {
      generalOperator.close();
    }
  }
}
