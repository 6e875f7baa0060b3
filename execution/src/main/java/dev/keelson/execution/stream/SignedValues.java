package dev.keelson.execution.stream;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.stream.change.Changes;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Negates the 64-bit values that a weighted aggregation sums for deleted rows. Its plan does so
 * with {@code CASE WHEN weight > 0 THEN value ELSE -value END}, which overflows for the least
 * value. That negation is emitted here as two rows: the greatest value, and 1.
 */
final class SignedValues implements BatchConsumer {
  private static final Set<String> WIDE_KINDS =
      Set.of(TypeKind.BIGINT.name(), TypeKind.INTERVAL_DAY.name());

  private final OperatorSpecification specification;
  private final int keyCount;
  private final List<Integer> signedColumns = new ArrayList<>();
  private final ProjectNode unsignedProjection;

  /**
   * The projections of {@code node} are {@code keyCount} keys, the summed values, and the weight.
   */
  SignedValues(OperatorSpecification specification, ProjectNode node, int keyCount) {
    this.specification = specification;
    this.keyCount = keyCount;
    ProjectNode.Builder unsigned = node.toBuilder();
    for (int column = keyCount; column < node.getProjectionsCount(); column++) {
      unsigned.setProjections(
          column, removeSign(node.getProjections(column), node.getProjectionsList().getLast()));
      if (!unsigned.getProjections(column).equals(node.getProjections(column))) {
        signedColumns.add(column);
      }
    }
    this.unsignedProjection = unsigned.build();
  }

  /** Returns the projection whose rows this consumer expects. */
  ProjectNode getUnsignedProjection() {
    return unsignedProjection;
  }

  private static Expression removeSign(Expression expression, Expression weight) {
    Call call = expression.getCall();
    if (BuiltInScalar.getFunction(call) != BuiltInScalar.CASE
        || !WIDE_KINDS.contains(expression.getType().getKind())) {
      return expression;
    }
    return call.getArguments(0).getCall().getArgumentsList().contains(weight)
        ? call.getArguments(1)
        : expression.toBuilder()
            .setCall(call.toBuilder().setArguments(1, removeSign(call.getArguments(1), weight)))
            .build();
  }

  @Override
  public void addBatch(RowBatch batch) {
    long[] weights = Changes.getWeights(batch);
    Column[] columns = batch.getColumns().toArray(Column[]::new);
    for (int column : signedColumns) {
      LongColumn unsigned = batch.getLongColumn(column);
      long[] values = new long[batch.getRowCount()];
      for (int rowIndex = 0; rowIndex < values.length; rowIndex++) {
        values[rowIndex] = unsigned.getLong(rowIndex) * weights[rowIndex];
        if (values[rowIndex] == Long.MIN_VALUE
            && weights[rowIndex] < 0
            && !unsigned.isNull(rowIndex)) {
          values[rowIndex] = Long.MAX_VALUE;
          emitRemainder(batch.slice(rowIndex, 1), column);
        }
      }
      columns[column] = new LongColumn(values.length, values, unsigned.getNulls());
    }
    specification.output().addBatch(new RowBatch(batch.getRowCount(), columns));
  }

  private void emitRemainder(RowBatch row, int signedColumn) {
    Column[] columns = row.getColumns().toArray(Column[]::new);
    for (int column = keyCount; column < columns.length; column++) {
      columns[column] =
          RowBatches.createNullColumn(specification.outputTypes().get(column).getLayout(), 1);
    }
    columns[signedColumn] = new LongColumn(1, new long[] {1}, null);
    specification.output().addBatch(new RowBatch(1, columns));
  }
}
