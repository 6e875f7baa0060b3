package dev.keelson.execution.stream;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.stream.RelationKinds.Kind;
import dev.keelson.execution.stream.change.Changes;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Gives a join that can fail only the net changes between two barriers, and the deletions of all
 * inputs before any insertion. The join then pairs only rows that exist together at one of the
 * barriers.
 */
final class NetChangeJoin implements Operator {
  private final OperatorSpecification specification;
  private final List<Kind> inputKinds;
  private final Operator join;
  private final Map<Integer, ChangeBuffer> changesByInput = new TreeMap<>();
  private final SpillScope scope;

  NetChangeJoin(OperatorSpecification specification, List<Kind> inputKinds, Operator join) {
    this.specification = specification;
    this.inputKinds = inputKinds;
    this.join = join;
    this.scope = new SpillScope(specification.context());
  }

  static boolean canFail(PlanNode node) {
    return node.getJoin().getType() == JoinNode.Type.SINGLE
        || ChangeProjection.canFail(node.getJoin().getResidualCondition());
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    List<DataType> types = specification.inputTypes().get(inputIndex);
    switch (inputKinds.get(inputIndex)) {
      case BOUNDED -> join.addBatch(inputIndex, batch);
      case APPEND_ONLY -> getBuffer(inputIndex, types).addRows(batch, Changes.INSERTION);
      case CHANGING -> getBuffer(inputIndex, Changes.removeWeightType(types)).addChanges(batch);
    }
  }

  private ChangeBuffer getBuffer(int inputIndex, List<DataType> types) {
    return changesByInput.computeIfAbsent(inputIndex, _ -> new ChangeBuffer(types, scope));
  }

  @Override
  public void finishInput(int inputIndex) {
    join.finishInput(inputIndex);
  }

  @Override
  public void flushOutput() {
    for (long weight : new long[] {Changes.DELETION, Changes.INSERTION}) {
      changesByInput.forEach(
          (inputIndex, changes) ->
              changes.emitRows(
                  weight,
                  rows ->
                      join.addBatch(
                          inputIndex,
                          inputKinds.get(inputIndex) == Kind.CHANGING
                              ? Changes.addWeights(rows, weight)
                              : rows)));
      join.flushOutput();
    }
    changesByInput.clear();
    scope.close();
  }

  @Override
  public void close() {
    try (scope) {
      join.close();
    }
  }
}
