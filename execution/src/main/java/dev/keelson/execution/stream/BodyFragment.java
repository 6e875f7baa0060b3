package dev.keelson.execution.stream;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.fragment.FragmentRunner;
import dev.keelson.protocol.plan.Fragment;
import java.util.List;

/** The batch operators inside a stream operator, which run to completion on each evaluation. */
final class BodyFragment {
  private final Fragment fragment;
  private final OperatorContext context;

  BodyFragment(ByteString body, OperatorContext context) {
    try {
      this.fragment = Fragment.parseFrom(body);
    } catch (InvalidProtocolBufferException e) {
      throw new KeelsonException(ErrorCode.CORRUPT_DATA, "A stream operator's body is invalid", e);
    }
    this.context = context;
  }

  /** Starts an evaluation. In a body with one input, that input is node 0. */
  FragmentRunner createRunner(BatchConsumer output) {
    return new FragmentRunner(
        fragment, 0, context, _ -> (_, batch) -> output.addBatch(batch), null);
  }

  void evaluateBody(List<RowSource> inputs, BatchConsumer output) {
    try (FragmentRunner runner = createRunner(output)) {
      runner.runToCompletion(
          (nodeIndex, leaf) -> {
            int inputIndex =
                fragment.getNodes(nodeIndex).getExchangeRead().getExchange().getNodeIndex();
            inputs.get(inputIndex).emitRows(batch -> RowBatches.emitInPieces(batch, leaf));
          });
    }
  }
}
