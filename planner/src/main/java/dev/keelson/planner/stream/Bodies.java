package dev.keelson.planner.stream;

import com.google.protobuf.ByteString;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.ExchangeReadNode;
import dev.keelson.protocol.plan.IncrementalNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ResultNode;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.TypeDescriptor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the fragments of batch operators inside stream operators; see {@code stream.proto}. */
final class Bodies {
  private Bodies() {}

  static LogicalNode createInput(int inputIndex, List<TypeDescriptor> types) {
    ExchangeReadNode.Builder read =
        ExchangeReadNode.newBuilder().setExchange(ExchangeId.newBuilder().setNodeIndex(inputIndex));
    return LogicalNode.create(PlanNode.newBuilder().setExchangeRead(read), types);
  }

  /** Returns the operator of {@code node} on body inputs. */
  static LogicalNode detachNode(LogicalNode node) {
    List<LogicalNode> inputs = new ArrayList<>();
    for (LogicalNode input : node.getInputs()) {
      inputs.add(createInput(inputs.size(), input.getTypes()));
    }
    return new LogicalNode(node.getOperator(), inputs);
  }

  static ByteString encodeBody(LogicalNode output) {
    LogicalNode result =
        LogicalNode.create(
            PlanNode.newBuilder().setResult(ResultNode.getDefaultInstance()), List.of(), output);
    return new LogicalPlan(List.of(result)).encodeFragment().toByteString();
  }

  static IncrementalNode.Input describeInput(
      StreamRelation input, List<Integer> keyColumns, boolean isLinear) {
    return IncrementalNode.Input.newBuilder()
        .addAllKeyColumns(keyColumns)
        .setIsChanging(input.isChanging())
        .setIsLinear(isLinear)
        .build();
  }

  /**
   * Returns a relation that maintains {@code body} over one input.
   *
   * @param operator has the id and the key expiry
   * @param outputKeyColumns where the output has {@code keyColumns}
   */
  static StreamRelation maintainBody(
      StreamNode.Builder operator,
      StreamRelation input,
      List<Integer> keyColumns,
      LogicalNode body,
      @Nullable LogicalNode reducer,
      List<Integer> outputKeyColumns) {
    operator
        .getIncrementalBuilder()
        .addInputs(describeInput(input, keyColumns, false))
        .setBody(encodeBody(body))
        .setReducer(reducer == null ? ByteString.EMPTY : encodeBody(reducer))
        .setIsOutputChanging(true);
    if (input.isChanging()) {
      OverflowPolicies.findPolicy(body).ifPresent(operator.getIncrementalBuilder()::setOverflow);
    }
    return StreamRelation.createOutput(
        operator, body.getTypes(), true, outputKeyColumns, List.of(input.partitionBy(keyColumns)));
  }
}
