package dev.keelson.execution.stream;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.stream.change.Changes;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Keeps the changes of a part of a source's version from its consumer; see {@code HoldNode} in
 * {@code stream.proto}. A change that begins and ends between two barriers never reaches the store.
 */
final class HoldOperator implements Operator {
  private final List<DataType> types;
  private final HeldChanges heldChanges;
  private final BooleanSupplier isBarrierPartial;
  private final BatchConsumer output;
  private final SpillScope scope;
  private ChangeBuffer changes;

  HoldOperator(
      OperatorSpecification specification, OperatorState state, BooleanSupplier isBarrierPartial) {
    this.isBarrierPartial = isBarrierPartial;
    types = Changes.removeWeightType(specification.outputTypes());
    heldChanges =
        new HeldChanges(
            types, specification.node().getStream().getHold().getRoutingColumnsList(), state);
    output = specification.output();
    scope = new SpillScope(specification.context());
    changes = new ChangeBuffer(types, scope);
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    changes.addChanges(batch);
  }

  @Override
  public void flushOutput() {
    if (isBarrierPartial.getAsBoolean()) {
      heldChanges.addChanges(changes);
    } else {
      heldChanges.moveChanges(changes);
      for (long weight : new long[] {Changes.DELETION, Changes.INSERTION}) {
        changes.emitRows(weight, rows -> output.addBatch(Changes.addWeights(rows, weight)));
      }
    }
    scope.close();
    changes = new ChangeBuffer(types, scope);
  }

  @Override
  public void close() {
    scope.close();
  }
}
