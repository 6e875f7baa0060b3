package dev.keelson.planner.stream;

import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Rewrites an aggregation with DISTINCT calls into a plain aggregation of a union. Each list of
 * distinct arguments has a branch that removes duplicates, and the other calls share one branch.
 * The state then has one key per distinct value, instead of all rows of a group under one key. New
 * jobs use it only for changing input; see {@link DistinctCallPlanner}.
 */
final class DistinctCallRewriter {
  /** Whether duplicates are removed, and the input expressions that the branch's calls read. */
  private record Branch(boolean isDistinct, List<Expression> values) {}

  private DistinctCallRewriter() {}

  /** Returns whether a call is DISTINCT, and all calls have partial states apart from that. */
  static boolean hasDecomposableDistinctCalls(AggregateNode aggregate) {
    return aggregate.getCallsList().stream().anyMatch(AggregateCall::getIsDistinct)
        && aggregate.getCallsList().stream()
            .map(call -> call.toBuilder().clearIsDistinct().build())
            .allMatch(AggregateFunctions::isDecomposable);
  }

  /**
   * Returns a node with the rows of {@code aggregate}, or nothing if the rewrite does not apply.
   */
  static Optional<LogicalNode> rewriteAggregate(LogicalNode aggregate) {
    AggregateNode operator = aggregate.getOperator().getAggregate();
    if (!hasDecomposableDistinctCalls(operator)) {
      return Optional.empty();
    }
    LogicalNode input = aggregate.getInput(0);
    List<Expression> keys = operator.getKeyColumnsList().stream().map(input::getColumn).toList();
    List<Expression> plainValues = new ArrayList<>();
    operator.getCallsList().stream()
        .filter(call -> !call.getIsDistinct())
        .forEach(
            call -> listValues(input, call).forEach(value -> Nodes.findOrAdd(plainValues, value)));
    List<Branch> branches = new ArrayList<>();
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : operator.getCallsList()) {
      List<Expression> values = listValues(input, call);
      Branch branch = new Branch(call.getIsDistinct(), call.getIsDistinct() ? values : plainValues);
      int start = keys.size();
      for (Branch earlier : branches.subList(0, Nodes.findOrAdd(branches, branch))) {
        start += earlier.values().size();
      }
      AggregateCall.Builder rewritten = call.toBuilder().clearIsDistinct().clearArgumentColumns();
      for (Expression argument : values.subList(0, values.size() - 1)) {
        rewritten.addArgumentColumns(start + branch.values().indexOf(argument));
      }
      calls.add(
          rewritten.setFilterColumn(start + branch.values().indexOf(values.getLast())).build());
    }
    List<LogicalNode> rows =
        branches.stream().map(branch -> createBranch(input, keys, branch, branches)).toList();
    return Optional.of(
        Nodes.createAggregate(Nodes.createUnion(rows), Nodes.listRange(0, keys.size()), calls));
  }

  /** Returns the call's arguments, then its filter, which is NULL in the rows of other branches. */
  private static List<Expression> listValues(LogicalNode input, AggregateCall call) {
    return Nodes.concatenate(
        call.getArgumentColumnsList().stream().map(input::getColumn).toList(),
        List.of(
            call.hasFilterColumn() ? input.getColumn(call.getFilterColumn()) : Expressions.TRUE));
  }

  private static LogicalNode createBranch(
      LogicalNode input, List<Expression> keys, Branch branch, List<Branch> branches) {
    LogicalNode rows = input.addProject(Nodes.concatenate(keys, branch.values()));
    if (branch.isDistinct()) {
      rows = Nodes.createDistinct(rows);
    }
    List<Expression> outputs = new ArrayList<>(rows.getColumns().subList(0, keys.size()));
    for (Branch other : branches) {
      outputs.addAll(
          other.equals(branch)
              ? rows.getColumns().subList(keys.size(), rows.getColumnCount())
              : other.values().stream()
                  .map(value -> Expressions.createNull(value.getType()))
                  .toList());
    }
    return rows.addProject(outputs);
  }
}
