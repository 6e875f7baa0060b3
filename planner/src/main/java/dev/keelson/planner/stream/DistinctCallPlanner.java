package dev.keelson.planner.stream;

import dev.keelson.columnar.DataType;
import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.DistinctNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.spi.function.BuiltInAggregate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Plans the partial states of an aggregation of append-only rows that has DISTINCT calls. The calls
 * with the same arguments share one branch and one store, whatever their filters. Each branch
 * aggregates its own calls, and has NULL states for the others.
 */
final class DistinctCallPlanner {
  private static final int MAX_FILTER_COUNT = Long.SIZE;

  /** The DISTINCT calls of {@code argumentColumns}, or, without those, the other calls. */
  private record Branch(
      List<Integer> argumentColumns, List<Expression> filters, List<Integer> callIndexes) {}

  private final LogicalNode logicalInput;
  private final List<Integer> keyColumns;
  private final List<Integer> outputKeyColumns;
  private final List<AggregateCall> calls;
  private final StreamRelation input;
  private final Function<List<Integer>, StreamNode.Builder> operatorFactory;

  /** {@code operatorFactory} gives an operator's id and key expiry for its key columns. */
  DistinctCallPlanner(
      LogicalNode aggregate,
      StreamRelation input,
      Function<List<Integer>, StreamNode.Builder> operatorFactory) {
    this.logicalInput = aggregate.getInput(0);
    this.keyColumns = aggregate.getOperator().getAggregate().getKeyColumnsList();
    this.outputKeyColumns = Nodes.listRange(0, keyColumns.size());
    this.calls = aggregate.getOperator().getAggregate().getCallsList();
    this.input = input;
    this.operatorFactory = operatorFactory;
  }

  /** Returns the keys, followed by the states of all calls. */
  StreamRelation planStates() {
    List<StreamRelation> branches =
        listBranches().stream().map(branch -> padStates(branch, planBranch(branch))).toList();
    if (branches.size() == 1) {
      return branches.getFirst();
    }
    List<LogicalNode> exchanges =
        branches.stream().map(branch -> branch.addExchange(outputKeyColumns).node()).toList();
    return new StreamRelation(
        Nodes.createUnion(exchanges).setName(input.node().getName()), false, outputKeyColumns);
  }

  private List<Branch> listBranches() {
    List<Branch> branches = new ArrayList<>();
    Map<List<Integer>, Branch> latestBranches = new HashMap<>();
    for (int index = 0; index < calls.size(); index++) {
      AggregateCall call = calls.get(index);
      List<Integer> arguments = call.getIsDistinct() ? call.getArgumentColumnsList() : List.of();
      Branch branch = latestBranches.get(arguments);
      if (branch == null || branch.filters().size() == MAX_FILTER_COUNT) {
        branch = new Branch(arguments, new ArrayList<>(), new ArrayList<>());
        latestBranches.put(arguments, branch);
        branches.add(branch);
      }
      Nodes.findOrAdd(branch.filters(), call.getIsDistinct() ? getFilter(call) : Expressions.TRUE);
      branch.callIndexes().add(index);
    }
    // A group exists even if none of its rows passes a filter.
    if (!keyColumns.isEmpty()
        && branches.stream().noneMatch(branch -> branch.filters().contains(Expressions.TRUE))) {
      branches.add(new Branch(List.of(), List.of(), List.of()));
    }
    return branches;
  }

  private Expression getFilter(AggregateCall call) {
    return call.hasFilterColumn()
        ? logicalInput.getColumn(call.getFilterColumn())
        : Expressions.TRUE;
  }

  private StreamRelation planBranch(Branch branch) {
    List<AggregateCall> branchCalls = branch.callIndexes().stream().map(calls::get).toList();
    if (branch.argumentColumns().isEmpty()) {
      return AggregatePlanner.aggregatePartially(input, keyColumns, branchCalls);
    }
    List<Integer> columns = Nodes.concatenate(keyColumns, branch.argumentColumns());
    List<Expression> filters =
        branch.filters().equals(List.of(Expressions.TRUE)) ? List.of() : branch.filters();
    List<AggregateCall> plainCalls = new ArrayList<>();
    for (AggregateCall call : branchCalls) {
      AggregateCall.Builder plain = call.toBuilder().clearIsDistinct().clearArgumentColumns();
      plain.addAllArgumentColumns(Nodes.listRange(keyColumns.size(), columns.size()));
      if (!filters.isEmpty()) {
        plain.setFilterColumn(columns.size() + filters.indexOf(getFilter(call)));
      }
      plainCalls.add(plain.build());
    }
    return AggregatePlanner.aggregatePartially(
        removeDuplicates(columns, filters), outputKeyColumns, plainCalls);
  }

  private StreamRelation padStates(Branch branch, StreamRelation states) {
    Iterator<Expression> columns = states.node().getColumns().iterator();
    List<Expression> outputs = new ArrayList<>();
    keyColumns.forEach(_ -> outputs.add(columns.next()));
    for (int index = 0; index < calls.size(); index++) {
      AggregateCall call = calls.get(index).toBuilder().clearIsDistinct().build();
      for (DataType type : AggregateFunctions.getIntermediateTypes(call)) {
        outputs.add(
            branch.callIndexes().contains(index)
                ? columns.next()
                : Expressions.createNull(TypeCodec.encodeType(type)));
      }
    }
    return states.addProject(List.of(), outputs);
  }

  /** Each task removes the duplicates that it has between two barriers before the exchange. */
  private StreamRelation removeDuplicates(List<Integer> columns, List<Expression> filters) {
    boolean needsAllRows = filters.isEmpty() || filters.contains(Expressions.TRUE);
    StreamRelation rows =
        input.addProject(
            needsAllRows ? List.of() : List.of(Expressions.combineDisjuncts(filters)),
            Nodes.concatenate(columns.stream().map(logicalInput::getColumn).toList(), filters));
    List<Integer> distinctColumns = Nodes.listRange(0, columns.size());
    List<AggregateCall> disjunctions =
        rows.node().getColumns().stream()
            .skip(columns.size())
            .map(
                flag ->
                    Nodes.createAggregateCall(
                        BuiltInAggregate.BOOL_OR, Expressions.BOOLEAN, List.of(flag)))
            .toList();
    StreamRelation partials =
        AggregatePlanner.aggregatePartially(rows, distinctColumns, disjunctions);
    return StreamRelation.createOutput(
        operatorFactory
            .apply(columns)
            .setDistinct(DistinctNode.newBuilder().setFilterCount(filters.size())),
        partials.getTypes(),
        false,
        distinctColumns,
        List.of(partials.partitionBy(distinctColumns)));
  }
}
