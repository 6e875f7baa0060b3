package dev.keelson.execution.stream.body;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.fragment.FragmentRunner;
import dev.keelson.protocol.NestedMessages;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SortNode;
import java.util.List;
import java.util.function.Predicate;

/** The batch operators inside a stream operator, which run to completion on each evaluation. */
public final class BodyFragment {
  private final Fragment fragment;
  private final OperatorContext context;

  public BodyFragment(ByteString body, OperatorContext context) {
    this.fragment = decodeBody(body);
    this.context = context;
  }

  public static Fragment decodeBody(ByteString body) {
    try {
      return NestedMessages.parseMessage(Fragment.parser(), body);
    } catch (InvalidProtocolBufferException e) {
      throw new KeelsonException(ErrorCode.CORRUPT_DATA, "A stream operator's body is invalid", e);
    }
  }

  /** Starts an evaluation. In a body with one input, that input is node 0. */
  public FragmentRunner createRunner(BatchConsumer output) {
    return new FragmentRunner(
        fragment, 0, context, _ -> (_, batch) -> output.addBatch(batch), null);
  }

  public void evaluateBody(List<RowSource> inputs, BatchConsumer output) {
    try (FragmentRunner runner = createRunner(output)) {
      runner.runToCompletion(
          (nodeIndex, leaf) -> {
            int inputIndex =
                fragment.getNodes(nodeIndex).getExchangeRead().getExchange().getNodeIndex();
            inputs.get(inputIndex).emitRows(batch -> RowBatches.emitInPieces(batch, leaf));
          });
    }
  }

  public List<AggregateCall> listAggregateCalls() {
    return fragment.getNodesList().stream()
        .flatMap(node -> node.getAggregate().getCallsList().stream())
        .toList();
  }

  /**
   * Returns the operator between the body's input and its result, or the default instance if it has
   * several.
   */
  public PlanNode getOnlyOperator() {
    return fragment.getNodesCount() == 3 ? fragment.getNodes(1) : PlanNode.getDefaultInstance();
  }

  public boolean hasNode(Predicate<PlanNode> isSelected) {
    return fragment.getNodesList().stream().anyMatch(isSelected);
  }

  /** Returns a body whose limit also emits the rows that its offset skips. */
  public BodyFragment removeOffset() {
    Fragment.Builder result = fragment.toBuilder();
    for (PlanNode.Builder node : result.getNodesBuilderList()) {
      SortNode sort = node.getSort();
      if (sort.hasLimit()) {
        node.getSortBuilder().setLimit(sort.getOffset() + sort.getLimit()).clearOffset();
      }
    }
    return new BodyFragment(result.build().toByteString(), context);
  }
}
