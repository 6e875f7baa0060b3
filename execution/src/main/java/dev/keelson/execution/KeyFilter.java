package dev.keelson.execution;

import dev.keelson.columnar.DataType;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.read.RowFilter;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A runtime filter: a row matters only if its value in {@code column} can match a join's build
 * rows.
 *
 * @param conditionFactory returns that condition for a given reference to the column
 * @param selector tests single rows, if that is fast
 */
public record KeyFilter(
    int column, UnaryOperator<Expression> conditionFactory, Optional<RowFilter.Selector> selector) {
  /** Accepts {@code values}, or if {@code isRange} all values from the first to the last. */
  public static KeyFilter ofValues(int column, List<Expression> values, boolean isRange) {
    return new KeyFilter(column, key -> createKeyCondition(key, values, isRange), Optional.empty());
  }

  KeyFilter withColumn(int newColumn) {
    return new KeyFilter(newColumn, conditionFactory, selector);
  }

  public KeyFilter withSelector(RowFilter.Selector newSelector) {
    return new KeyFilter(column, conditionFactory, Optional.of(newSelector));
  }

  public Optional<RowFilter> createRowFilter() {
    return selector.map(keys -> new RowFilter(List.of(column), keys));
  }

  /** Returns the filter as a condition on the column of the table that {@code scan} reads. */
  public Expression createCondition(ScanNode scan) {
    int tableColumn = scan.getColumns(column);
    Expression key =
        Expression.newBuilder()
            .setType(scan.getTable().getColumns(tableColumn).getType())
            .setColumnIndex(tableColumn)
            .build();
    return conditionFactory.apply(key);
  }

  private static Expression createKeyCondition(
      Expression key, List<Expression> values, boolean isRange) {
    return isRange
        ? createCall(
            BuiltInScalar.AND,
            List.of(
                createCall(BuiltInScalar.GREATER_OR_EQUAL, List.of(key, values.getFirst())),
                createCall(BuiltInScalar.LESS_OR_EQUAL, List.of(key, values.getLast()))))
        : createCall(BuiltInScalar.IN, Stream.concat(Stream.of(key), values.stream()).toList());
  }

  private static Expression createCall(BuiltInScalar function, List<Expression> arguments) {
    return Expression.newBuilder()
        .setType(TypeCodec.encodeType(DataType.BOOLEAN))
        .setCall(
            Call.newBuilder().setFunctionName(function.getPlanName()).addAllArguments(arguments))
        .build();
  }

  /**
   * Returns this filter on the output of {@code node} as one on its first input (any input of a
   * union), which has {@code inputColumnCount} columns, or nothing if the rows that it drops there
   * could matter.
   */
  public Optional<KeyFilter> mapToInput(PlanNode node, int inputColumnCount) {
    JoinNode join = node.getJoin();
    int source = -1;
    if (node.hasProject()) {
      source = findSourceColumn(node.getProject().getProjections(column));
    } else if (node.hasUnion()) {
      source = column;
    } else if (node.getAggregate().getStep() == AggregateNode.Step.PARTIAL
        && column < node.getAggregate().getKeyColumnsCount()) {
      // After any other step, an expression could fail on the result of a partly dropped group.
      source = node.getAggregate().getKeyColumns(column);
    } else if (node.hasJoin() && join.getIsBuildShared()) {
      // A join with a shared build never emits unmatched build rows.
      source = join.getOutputColumns(column);
    }
    return source >= 0 && source < inputColumnCount
        ? Optional.of(withColumn(source))
        : Optional.empty();
  }

  /** A cast between integer types keeps the stored value. */
  private static int findSourceColumn(Expression value) {
    Call call = value.getCall();
    if (BuiltInScalar.getFunction(call) == BuiltInScalar.CAST
        && isInteger(value)
        && isInteger(call.getArguments(0))) {
      return findSourceColumn(call.getArguments(0));
    }
    return value.hasColumnIndex() ? value.getColumnIndex() : -1;
  }

  private static boolean isInteger(Expression value) {
    return Set.of("TINYINT", "SMALLINT", "INTEGER", "BIGINT").contains(value.getType().getKind());
  }
}
