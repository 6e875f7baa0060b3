package dev.keelson.execution.expression;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.Operator;
import dev.keelson.protocol.plan.ValuesNode;
import java.util.List;

/** Emits constant rows when its empty input ends. */
public final class ValuesOperator implements Operator {
  private final ValuesNode node;
  private final List<DataType> types;
  private final BatchConsumer output;

  public ValuesOperator(ValuesNode node, List<DataType> outputTypes, BatchConsumer output) {
    this.node = node;
    this.types = outputTypes;
    this.output = output;
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    throw new IllegalStateException("VALUES has no input");
  }

  @Override
  public void finishInput(int inputIndex) {
    RowBatchBuilder builder = RowBatchBuilder.forTypes(types, node.getRowsCount());
    for (ValuesNode.Row row : node.getRowsList()) {
      for (int index = 0; index < types.size(); index++) {
        Literals.appendLiteral(
            builder.getColumnBuilder(index), types.get(index), row.getValues(index));
      }
      builder.finishRow();
    }
    RowBatches.emitInPieces(builder.build(), output);
  }
}
