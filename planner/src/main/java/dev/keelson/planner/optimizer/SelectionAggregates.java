package dev.keelson.planner.optimizer;

import dev.keelson.columnar.DataType;
import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;

/**
 * Rewrites MAX_BY and MIN_BY to their 64-bit forms, or to the MAX or MIN of a key that contains the
 * value. Those have a partial step, whereas the originals shuffle and sort every row.
 */
final class SelectionAggregates {
  private static final TypeDescriptor KEY_TYPE = TypeCodec.encodeType(DataType.VARBINARY);

  private SelectionAggregates() {}

  static void rewriteAggregate(LogicalNode node) {
    AggregateNode aggregate = node.getOperator().getAggregate();
    if (aggregate.getCallsList().stream().noneMatch(SelectionAggregates::isSelection)) {
      return;
    }
    LogicalNode input = node.getInput(0);
    List<Expression> inputs = input.getColumns();
    List<Expression> outputs = node.getColumns();
    List<AggregateCall> calls = new ArrayList<>(aggregate.getCallsList());
    for (int index = 0; index < calls.size(); index++) {
      AggregateCall call = calls.get(index);
      boolean isMaximum = BuiltInAggregate.getFunction(call) == BuiltInAggregate.MAX_BY;
      BuiltInAggregate longFunction =
          isMaximum ? BuiltInAggregate.MAX_BY_LONG : BuiltInAggregate.MIN_BY_LONG;
      if (isSelection(call)
          && AggregateFunctions.isSupported(
              longFunction, TypeCodec.decodeTypes(call.getArgumentTypesList()))) {
        calls.set(
            index,
            call.toBuilder()
                .setFunctionName(longFunction.getPlanName())
                .clearIsDistinct()
                .clearArgumentColumns()
                .addAllArgumentColumns(call.getArgumentColumnsList().reversed())
                .clearArgumentTypes()
                .addAllArgumentTypes(call.getArgumentTypesList().reversed())
                .build());
      } else if (isSelection(call)) {
        calls.set(
            index,
            call.toBuilder()
                .setFunctionName(
                    (isMaximum ? BuiltInAggregate.MAX : BuiltInAggregate.MIN).getPlanName())
                .clearIsDistinct()
                .clearArgumentColumns()
                .addArgumentColumns(inputs.size())
                .clearArgumentTypes()
                .addArgumentTypes(KEY_TYPE)
                .setResultType(KEY_TYPE)
                .build());
        inputs.add(
            Expressions.createCall(
                isMaximum ? BuiltInScalar.MAX_BY_KEY : BuiltInScalar.MIN_BY_KEY,
                KEY_TYPE,
                call.getArgumentColumnsList().stream().map(input::getColumn).toList()));
        int column = aggregate.getKeyColumnsCount() + index;
        outputs.set(
            column,
            Expressions.createCall(
                BuiltInScalar.SELECTED_VALUE,
                call.getResultType(),
                Expressions.createColumn(column, KEY_TYPE)));
      }
    }
    node.replaceWith(
        Nodes.createAggregate(input.addProject(inputs), aggregate.getKeyColumnsList(), calls)
            .setName(node.getName())
            .addProject(List.of(), outputs));
  }

  private static boolean isSelection(AggregateCall call) {
    BuiltInAggregate function = BuiltInAggregate.getFunction(call);
    return (function == BuiltInAggregate.MAX_BY || function == BuiltInAggregate.MIN_BY)
        && call.getResultType().equals(call.getArgumentTypes(0));
  }
}
