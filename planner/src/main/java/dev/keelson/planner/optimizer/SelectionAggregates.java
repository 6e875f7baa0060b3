package dev.keelson.planner.optimizer;

import dev.keelson.columnar.DataType;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TypeDescriptor;
import java.util.ArrayList;
import java.util.List;

/**
 * Rewrites MAX_BY and MIN_BY to the MAX or MIN of a key that contains the value. Those have a
 * partial step, whereas the originals shuffle and sort every row.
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
      if (isSelection(call)) {
        String name = call.getFunctionName();
        calls.set(
            index,
            call.toBuilder()
                .setFunctionName(name.replace("_by", ""))
                .clearIsDistinct()
                .clearArgumentColumns()
                .addArgumentColumns(inputs.size())
                .clearArgumentTypes()
                .addArgumentTypes(KEY_TYPE)
                .setResultType(KEY_TYPE)
                .build());
        inputs.add(
            Expressions.createCall(
                name + "_key",
                KEY_TYPE,
                call.getArgumentColumnsList().stream().map(input::getColumn).toList()));
        int column = aggregate.getKeyColumnsCount() + index;
        outputs.set(
            column,
            Expressions.createCall(
                "selected_value",
                call.getResultType(),
                Expressions.createColumn(column, KEY_TYPE)));
      }
    }
    node.replaceWith(
        Nodes.createAggregate(input.addProject(inputs), aggregate.getKeyColumnsList(), calls)
            .setName(node.getName())
            .addProject(outputs));
  }

  private static boolean isSelection(AggregateCall call) {
    return call.getClassName().isEmpty()
        && call.getFunctionName().matches("(max|min)_by")
        && call.getResultType().equals(call.getArgumentTypes(0));
  }
}
