package dev.keelson.execution.join;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The columns that a join uses. Each input is first reduced to its payload, which is what the
 * output and the residual condition read, followed by any other key columns.
 */
final class JoinSchema {
  /** One reduced input. */
  static final class Side {
    final int[] inputColumns;
    final List<DataType> types;
    final boolean usesMostInputColumns;
    final int payloadColumnCount;
    final int[] keyColumns;

    private Side(List<DataType> inputTypes, List<Integer> payload, List<Integer> inputKeyColumns) {
      List<Integer> columns = new ArrayList<>(payload);
      payloadColumnCount = payload.size();
      keyColumns = new int[inputKeyColumns.size()];
      for (int index = 0; index < keyColumns.length; index++) {
        keyColumns[index] = findOrAdd(columns, inputKeyColumns.get(index));
      }
      inputColumns = ColumnIndexes.toArray(columns);
      usesMostInputColumns = 2 * inputColumns.length > inputTypes.size();
      types = ColumnIndexes.selectTypes(inputTypes, inputColumns);
    }

    private int[] selectPayloadColumns(boolean areBytes) {
      return IntStream.range(0, payloadColumnCount)
          .filter(column -> (types.get(column).getLayout() == ColumnLayout.BYTES) == areBytes)
          .toArray();
    }

    RowBatch createNullRows(int rowCount) {
      Column[] columns = new Column[types.size()];
      for (int index = 0; index < columns.length; index++) {
        columns[index] = RowBatches.createNullColumn(types.get(index).getLayout(), rowCount);
      }
      return new RowBatch(rowCount, columns);
    }
  }

  final JoinNode.Type type;
  final Side probe;
  final Side build;
  final int[] fixedWidthBuildColumns;
  final int[] bytesBuildColumns;
  final ColumnSelection outputColumns;
  final ColumnSelection residualColumns;

  /** Reads the columns of {@link #residualColumns}. */
  final @Nullable Expression residualCondition;

  /** The bounds of an {@link IntervalIndex}. They read the columns of {@link #residualColumns}. */
  final List<JoinInequality> inequalities;

  /** The reduced probe columns in which a NULL matches no row. */
  final int[] nullRejectingColumns;

  /** Runs at least once if a probe row has no match. */
  final @Nullable Runnable unmatchedRowListener;

  private final List<Boolean> nullsMatch;
  private final int probeInputColumnCount;
  private final List<Integer> probePayload = new ArrayList<>();
  private final List<Integer> buildPayload = new ArrayList<>();

  JoinSchema(JoinNode node, List<DataType> probeTypes, List<DataType> buildTypes) {
    this(node, probeTypes, buildTypes, null);
  }

  JoinSchema(
      JoinNode node,
      List<DataType> probeTypes,
      List<DataType> buildTypes,
      @Nullable Runnable unmatchedRowListener) {
    this.unmatchedRowListener = unmatchedRowListener;
    type = node.getType();
    nullsMatch = node.getNullsMatchList();
    probeInputColumnCount = probeTypes.size();
    List<Integer> outputSources = new ArrayList<>();
    for (int column : node.getOutputColumnsList()) {
      outputSources.add(addPayloadColumn(column));
    }

    List<Integer> residualSources = new ArrayList<>();
    residualCondition =
        node.hasResidualCondition()
            ? renumberColumns(node.getResidualCondition(), residualSources)
            : null;

    probe = new Side(probeTypes, probePayload, node.getProbeKeyColumnsList());
    build = new Side(buildTypes, buildPayload, node.getBuildKeyColumnsList());
    fixedWidthBuildColumns = build.selectPayloadColumns(false);
    bytesBuildColumns = build.selectPayloadColumns(true);
    outputColumns = new ColumnSelection(outputSources, fixedWidthBuildColumns, bytesBuildColumns);
    residualColumns =
        new ColumnSelection(residualSources, fixedWidthBuildColumns, bytesBuildColumns);
    inequalities =
        residualCondition == null
            ? List.of()
            : JoinInequality.chooseBounds(
                JoinInequality.findInequalities(residualCondition, residualColumns::isProbeColumn));
    List<Integer> columns = new ArrayList<>();
    for (int index = 0; index < probe.keyColumns.length; index++) {
      if (!matchesNulls(index)) {
        columns.add(probe.keyColumns[index]);
      }
    }
    nullRejectingColumns = ColumnIndexes.toArray(columns);
  }

  private int addPayloadColumn(int column) {
    return column < probeInputColumnCount
        ? findOrAdd(probePayload, column)
        : ~findOrAdd(buildPayload, column - probeInputColumnCount);
  }

  private Expression renumberColumns(Expression expression, List<Integer> sources) {
    Expression.Builder result = expression.toBuilder();
    if (expression.hasColumnIndex()) {
      result.setColumnIndex(findOrAdd(sources, addPayloadColumn(expression.getColumnIndex())));
    } else if (expression.hasCall()) {
      List<Expression> arguments = expression.getCall().getArgumentsList();
      for (int index = 0; index < arguments.size(); index++) {
        result.getCallBuilder().setArguments(index, renumberColumns(arguments.get(index), sources));
      }
    }
    return result.build();
  }

  private static int findOrAdd(List<Integer> values, int value) {
    if (!values.contains(value)) {
      values.add(value);
    }
    return values.indexOf(value);
  }

  boolean matchesNulls(int keyIndex) {
    return !nullsMatch.isEmpty() && nullsMatch.get(keyIndex);
  }

  /** Returns whether the output has probe rows only, each at most once. */
  boolean isFilter() {
    return type == JoinNode.Type.SEMI || type == JoinNode.Type.ANTI;
  }

  /** Returns false if only the presence of a key matters, and not which build rows have it. */
  boolean needsEveryBuildRow() {
    return !isFilter() || residualCondition != null;
  }

  /** Returns whether a probe row without a match is emitted, with NULL build columns. */
  boolean keepsUnmatchedProbeRows() {
    return switch (type) {
      case LEFT, FULL, SINGLE, ANTI -> true;
      default -> false;
    };
  }

  boolean keepsUnmatchedBuildRows() {
    return type == JoinNode.Type.RIGHT || type == JoinNode.Type.FULL;
  }
}
