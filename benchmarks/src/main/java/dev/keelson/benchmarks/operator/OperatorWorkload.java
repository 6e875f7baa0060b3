package dev.keelson.benchmarks.operator;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.Operator;
import dev.keelson.execution.fragment.FragmentRunner;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ResultNode;
import dev.keelson.protocol.plan.ScanNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One operator with its inputs in memory. */
final class OperatorWorkload {
  private final Fragment.Builder fragment = Fragment.newBuilder();
  private final List<List<RowBatch>> inputs = new ArrayList<>();
  private long inputRowCount;

  private static final class DiscardingOperator implements Operator {
    @Override
    public void addBatch(int inputIndex, RowBatch batch) {}

    @Override
    public boolean retainsInput(int inputIndex) {
      return false;
    }
  }

  /** Adds an input of BIGINT and VARCHAR columns. */
  OperatorWorkload addInput(Column... columns) {
    List<RowBatch> batches = new ArrayList<>();
    RowBatches.emitInPieces(new RowBatch(columns[0].getRowCount(), columns), batches::add);
    inputs.add(batches);
    inputRowCount += columns[0].getRowCount();
    List<DataType> types = Arrays.stream(columns).map(OperatorWorkload::getType).toList();
    fragment.addNodes(
        PlanNode.newBuilder()
            .setScan(ScanNode.getDefaultInstance())
            .addAllOutputTypes(TypeCodec.encodeTypes(types)));
    return this;
  }

  private static DataType getType(Column column) {
    return column.getLayout() == DataType.VARCHAR.getLayout() ? DataType.VARCHAR : DataType.BIGINT;
  }

  /** Sets the operator, which reads all inputs. */
  OperatorWorkload setOperator(PlanNode.Builder node) {
    for (int index = 0; index < inputs.size(); index++) {
      node.addInputNodes(index);
    }
    fragment
        .addNodes(node)
        .addNodes(
            PlanNode.newBuilder()
                .addInputNodes(inputs.size())
                .setResult(ResultNode.getDefaultInstance()));
    return this;
  }

  long getInputRowCount() {
    return inputRowCount;
  }

  /** Runs the operator as one task, and returns its output row count. */
  long runTask(long spillLimitBytes) {
    Path spillDirectory = Path.of(System.getProperty("java.io.tmpdir"));
    try (TaskContext context = TaskContext.createStandalone(spillLimitBytes, spillDirectory);
        FragmentRunner runner =
            new FragmentRunner(fragment.build(), 0, context, _ -> new DiscardingOperator(), null)) {
      runner.runToCompletion((leaf, output) -> inputs.get(leaf).forEach(output::addBatch));
      return runner.getOutputRowCount(inputs.size());
    }
  }
}
