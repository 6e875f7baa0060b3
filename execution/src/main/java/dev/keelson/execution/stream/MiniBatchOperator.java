package dev.keelson.execution.stream;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.fragment.FragmentRunner;
import dev.keelson.execution.stream.body.BodyFragment;
import org.jspecify.annotations.Nullable;

/** Runs batch operators on the rows between two barriers. It has no state at a barrier. */
final class MiniBatchOperator implements Operator {
  private final BodyFragment body;
  private final BatchConsumer output;
  private @Nullable FragmentRunner runner;

  MiniBatchOperator(OperatorSpecification specification) {
    body =
        new BodyFragment(
            specification.node().getStream().getMiniBatch().getBody(), specification.context());
    output = specification.output();
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    if (runner == null) {
      runner = body.createRunner(output);
    }
    runner.addBatch(0, batch);
  }

  @Override
  public void flushOutput() {
    if (runner != null) {
      runner.finishLeaf(0);
      close();
    }
  }

  @Override
  public void close() {
    if (runner != null) {
      runner.close();
      runner = null;
    }
  }
}
