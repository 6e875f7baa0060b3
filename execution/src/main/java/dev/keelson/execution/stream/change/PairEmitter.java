package dev.keelson.execution.stream.change;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.expression.ExpressionCompiler;
import dev.keelson.execution.expression.Filter;
import dev.keelson.execution.stream.state.KeyedRows;
import dev.keelson.execution.stream.state.RowsByKey;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the output rows of a join. It copies no string. */
final class PairEmitter {
  private final int probeColumnCount;
  private final int[] outputColumns;
  private final List<DataType> outputTypes;
  private final OperatorContext context;
  private final @Nullable Filter residualFilter;
  private final BitSet residualColumns = new BitSet();

  // The current pairs: by input, its rows and the index of each pair's row.
  private final RowBatch[] inputs = new RowBatch[2];
  private final int[][] rowIndexes = new int[2][RowBatch.TARGET_ROW_COUNT];

  PairEmitter(JoinNode node, OperatorSpecification specification) {
    boolean isProbeChanging =
        specification.node().getStream().getIncremental().getInputs(0).getIsChanging();
    probeColumnCount = specification.inputTypes().getFirst().size() - (isProbeChanging ? 1 : 0);
    outputColumns = ColumnIndexes.toArray(node.getOutputColumnsList());
    outputTypes = specification.outputTypes();
    context = specification.context();
    residualFilter =
        node.hasResidualCondition()
            ? new ExpressionCompiler(context).compileFilter(node.getResidualCondition())
            : null;
    addResidualColumns(node.getResidualCondition());
  }

  private void addResidualColumns(Expression expression) {
    if (expression.hasColumnIndex()) {
      residualColumns.set(expression.getColumnIndex());
    }
    expression.getCall().getArgumentsList().forEach(this::addResidualColumns);
  }

  /** Emits {@code rows} of one input, with NULL in the columns of the other. */
  void emitSingleRows(int inputIndex, RowBatch rows, BatchConsumer output) {
    Column[] columns = new Column[outputColumns.length];
    for (int index = 0; index < columns.length; index++) {
      int column = outputColumns[index];
      columns[index] =
          getInputIndex(column) == inputIndex
              ? rows.getColumn(column - inputIndex * probeColumnCount)
              : RowBatches.createNullColumn(outputTypes.get(index).getLayout(), rows.getRowCount());
    }
    output.addBatch(new RowBatch(rows.getRowCount(), columns));
  }

  /** Pairs each of {@code rows} of one input with those of {@code otherRows} that have its key. */
  void emitPairs(
      int inputIndex,
      KeyedRows rows,
      RowBatch otherRows,
      RowsByKey otherIndex,
      BatchConsumer output) {
    inputs[inputIndex] = rows.rows();
    inputs[1 - inputIndex] = otherRows;
    int[] ownIndexes = rowIndexes[inputIndex];
    int[] otherIndexes = rowIndexes[1 - inputIndex];
    int count = 0;
    for (int row = 0; row < rows.getRowCount(); row++) {
      int key = rows.keyIndexes()[row];
      for (int position = otherIndex.getStart(key); position < otherIndex.getEnd(key); position++) {
        ownIndexes[count] = row;
        otherIndexes[count++] = RowsByKey.getRowIndex(otherIndex.getReference(position));
        if (count == ownIndexes.length) {
          emitMatches(count, output);
          count = 0;
        }
      }
    }
    if (count > 0) {
      emitMatches(count, output);
    }
    Arrays.fill(inputs, new RowBatch(0));
  }

  private void emitMatches(int pairCount, BatchConsumer output) {
    context.checkCancellation();
    int count = residualFilter == null ? pairCount : retainMatches(residualFilter, pairCount);
    Column[] columns = new Column[outputColumns.length];
    Arrays.setAll(columns, index -> gatherColumn(outputColumns[index], count));
    output.addBatch(new RowBatch(count, columns));
  }

  /** Removes the pairs that fail {@code filter}, and returns the count of the others. */
  private int retainMatches(Filter filter, int pairCount) {
    Column unreadColumn = new LongColumn(pairCount, new long[pairCount], null);
    Column[] columns = new Column[residualColumns.length()];
    Arrays.setAll(
        columns,
        column -> residualColumns.get(column) ? gatherColumn(column, pairCount) : unreadColumn);
    int[] matchIndexes = new int[pairCount];
    int matchCount = filter.selectRows(new RowBatch(pairCount, columns), matchIndexes);
    for (int[] indexes : rowIndexes) {
      for (int index = 0; index < matchCount; index++) {
        indexes[index] = indexes[matchIndexes[index]];
      }
    }
    return matchCount;
  }

  private Column gatherColumn(int column, int pairCount) {
    int inputIndex = getInputIndex(column);
    return inputs[inputIndex]
        .getColumn(column - inputIndex * probeColumnCount)
        .gather(rowIndexes[inputIndex], 0, pairCount);
  }

  private int getInputIndex(int column) {
    return column < probeColumnCount ? 0 : 1;
  }
}
