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
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Matches the rows of a join's inputs, and builds its output rows without copying a string. */
final class JoinMatcher {
  /**
   * Beyond this many candidate pairs per row, a residual condition is left to the batch join, which
   * can index its ranges.
   */
  private static final int MAX_PAIRS_PER_ROW = 8;

  @FunctionalInterface
  interface MatchVisitor {
    void visitMatch(int row, int otherRow);
  }

  private final JoinNode node;
  private final int probeColumnCount;
  private final int[] outputColumns;
  private final List<DataType> outputTypes;
  private final OperatorContext context;
  private final @Nullable Filter residualFilter;
  private final BitSet residualColumns = new BitSet();

  // The current pairs: by input, its rows and the index of each pair's row.
  private final RowBatch[] inputs = new RowBatch[2];
  private final int[][] rowIndexes = new int[2][RowBatch.TARGET_ROW_COUNT];

  JoinMatcher(JoinNode node, OperatorSpecification specification) {
    this.node = node;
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

  boolean emitsPairs() {
    return node.getType() != JoinNode.Type.SEMI && node.getType() != JoinNode.Type.ANTI;
  }

  /** Returns whether the join emits a row of an input by itself, given whether it has a match. */
  boolean emitsSingleRow(int inputIndex, boolean hasMatch) {
    return switch (node.getType()) {
      case SEMI -> inputIndex == 0 && hasMatch;
      case LEFT, ANTI -> inputIndex == 0 && !hasMatch;
      case FULL -> !hasMatch;
      default -> false;
    };
  }

  boolean emitsSingleRows(int inputIndex) {
    return emitsSingleRow(inputIndex, true) || emitsSingleRow(inputIndex, false);
  }

  /**
   * Returns the weight with which a row is emitted by itself when its match count changes, or 0.
   */
  long getSingleRowWeight(int inputIndex, long oldMatchCount, long newMatchCount) {
    return (emitsSingleRow(inputIndex, oldMatchCount > 0) ? Changes.DELETION : 0)
        + (emitsSingleRow(inputIndex, newMatchCount > 0) ? Changes.INSERTION : 0);
  }

  /**
   * Returns for each of {@code keys} the count of the rows in {@code stored} whose keys match it.
   */
  long[] countCandidates(RowBatch keys, StoredRows stored) {
    long[] counts = stored.countNetRows();
    for (int column = 0; column < node.getProbeKeyColumnsCount(); column++) {
      boolean[] nulls = keys.getColumn(column).getNulls();
      if (nulls != null && (node.getNullsMatchCount() == 0 || !node.getNullsMatch(column))) {
        Arrays.setAll(counts, key -> nulls[key] ? 0 : counts[key]);
      }
    }
    return counts;
  }

  /** Returns whether the residual condition would be evaluated too often for {@code parts}. */
  boolean hasManyPairs(List<KeyedRows> parts, long[] candidateCounts) {
    if (residualFilter == null) {
      return false;
    }
    long rowCount = Arrays.stream(candidateCounts).sum();
    long pairCount = 0;
    for (KeyedRows part : parts) {
      rowCount += part.getRowCount();
      for (int key : part.keyIndexes()) {
        pairCount += candidateCounts[key];
      }
    }
    return pairCount > MAX_PAIRS_PER_ROW * rowCount;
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
    findMatches(
        inputIndex,
        rows,
        otherRows,
        otherIndex,
        count -> {
          Column[] columns = new Column[outputColumns.length];
          Arrays.setAll(columns, index -> gatherColumn(outputColumns[index], count));
          output.addBatch(new RowBatch(count, columns));
        });
  }

  /** Passes the row indexes of the pairs of {@link #emitPairs} to {@code visitor}. */
  void visitMatches(
      int inputIndex,
      KeyedRows rows,
      RowBatch otherRows,
      RowsByKey otherIndex,
      MatchVisitor visitor) {
    findMatches(
        inputIndex,
        rows,
        otherRows,
        otherIndex,
        count -> {
          for (int index = 0; index < count; index++) {
            visitor.visitMatch(rowIndexes[inputIndex][index], rowIndexes[1 - inputIndex][index]);
          }
        });
  }

  /** Calls {@code listener} with a count whenever {@link #rowIndexes} has that many new matches. */
  private void findMatches(
      int inputIndex,
      KeyedRows rows,
      RowBatch otherRows,
      RowsByKey otherIndex,
      IntConsumer listener) {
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
          listener.accept(retainMatches(count));
          count = 0;
        }
      }
    }
    if (count > 0) {
      listener.accept(retainMatches(count));
    }
    Arrays.fill(inputs, new RowBatch(0));
  }

  /** Removes the pairs that fail the residual condition, and returns the count of the others. */
  private int retainMatches(int pairCount) {
    context.checkCancellation();
    if (residualFilter == null) {
      return pairCount;
    }
    Column unreadColumn = new LongColumn(pairCount, new long[pairCount], null);
    Column[] columns = new Column[residualColumns.length()];
    Arrays.setAll(
        columns,
        column -> residualColumns.get(column) ? gatherColumn(column, pairCount) : unreadColumn);
    int[] matchIndexes = new int[pairCount];
    int matchCount = residualFilter.selectRows(new RowBatch(pairCount, columns), matchIndexes);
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
