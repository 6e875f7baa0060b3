package dev.keelson.planner.sql;

import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.planner.expression.Coercions;
import dev.keelson.planner.expression.TypeMapping;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.IndexedList;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.relational.BoundRelation.Aggregate;
import dev.keelson.planner.relational.Operation;
import dev.keelson.planner.relational.RexNodes;
import dev.keelson.planner.relational.SortOrder;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.ExpandNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.util.ImmutableBitSet;
import org.apache.calcite.util.Optionality;

/** Translates one GROUP BY, with its grouping sets. */
final class AggregateTranslator {
  private final Aggregate aggregate;
  private final Domain domain;

  /** The keys, the operands of the calls, and then the order keys of nested values. */
  private final List<Expression> fields;

  private final List<RexNode> operands;
  private final LogicalNode input;
  private final List<Integer> keyColumns;
  private final List<AggregateCall> calls = new ArrayList<>();

  AggregateTranslator(RelTranslator translator, Aggregate aggregate, Domain domain) {
    this.aggregate = aggregate;
    this.domain = domain;
    RowScope scope = translator.createScope(aggregate.input(), domain);
    this.operands = new IndexedList<>(aggregate.keys());
    aggregate
        .calls()
        .forEach(call -> call.getOperands().forEach(operand -> Nodes.findOrAdd(operands, operand)));
    this.fields = new IndexedList<>(scope.translateExpressions(operands));
    this.keyColumns = Nodes.listRange(0, aggregate.keys().size());
    for (RexCall call : aggregate.calls()) {
      if (!isGroupingCall(call)) {
        calls.add(
            translator
                .getExpressions()
                .reportErrors(call.getParserPosition(), () -> translateCall(call)));
      }
    }
    this.input = scope.projectRow(fields);
  }

  /** An empty grouping set is a separate aggregation, because it has a row for empty input. */
  LogicalNode translateAggregate() {
    List<LogicalNode> branches = new ArrayList<>();
    List<ImmutableBitSet> sets = new ArrayList<>();
    for (ImmutableBitSet set : aggregate.groupingSets()) {
      if (set.isEmpty()) {
        branches.add(aggregateAllRows());
      } else {
        sets.add(set);
      }
    }
    if (!sets.isEmpty()) {
      branches.add(aggregateGroups(sets));
    }
    return Nodes.createUnion(branches);
  }

  private static SqlAggFunction getFunction(RexCall call) {
    return RexNodes.getOperation(call, Operation.Aggregation.class).function();
  }

  private static boolean isGroupingCall(RexCall call) {
    return getFunction(call).getKind() == SqlKind.GROUPING;
  }

  private List<Integer> listOperandColumns(RexCall call) {
    return call.getOperands().stream().map(operands::indexOf).toList();
  }

  private AggregateCall translateCall(RexCall call) {
    Operation.Aggregation aggregation = RexNodes.getOperation(call, Operation.Aggregation.class);
    List<Integer> columns = listOperandColumns(call);
    int sortKeyStart = columns.size() - aggregation.orders().size();
    int argumentCount = sortKeyStart - (aggregation.hasFilter() ? 1 : 0);
    List<Integer> argumentColumns = new ArrayList<>(columns.subList(0, argumentCount));
    if (aggregation.function().requiresGroupOrder() == Optionality.MANDATORY) {
      // A percentile aggregates the column of its WITHIN GROUP clause.
      argumentColumns.add(columns.getLast());
    }
    List<Expression> values = argumentColumns.stream().map(fields::get).toList();
    List<Expression> arguments = new ArrayList<>();
    for (Expression argument : AggregateCalls.encodeArguments(aggregation.function(), values)) {
      arguments.add(addField(argument, argumentColumns.get(arguments.size())));
    }
    AggregateCall.Builder result =
        AggregateCalls.createCall(aggregation.function(), call.getType(), arguments, false)
            .toBuilder();
    result.setIsDistinct(
        aggregation.isDistinct()
            && !List.of(BuiltInAggregate.MIN, BuiltInAggregate.MAX)
                .contains(BuiltInAggregate.getFunction(result.build())));
    if (aggregation.hasFilter()) {
      result.setFilterColumn(columns.get(argumentCount));
    }
    for (SortOrder order : aggregation.orders()) {
      int column = columns.get(sortKeyStart + result.getOrderCount());
      result.addOrder(
          order.toSortKey(
              addField(Coercions.toOrderKey(fields.get(column)), column).getColumnIndex()));
    }
    return result.build();
  }

  /**
   * Returns a column with {@code value}, which is the operand at {@code operandColumn} or its
   * encoding. Two random operands can be equal expressions, so an operand keeps its own column.
   */
  private Expression addField(Expression value, int operandColumn) {
    return Expressions.createColumn(
        value.equals(fields.get(operandColumn)) ? operandColumn : Nodes.findOrAdd(fields, value),
        value.getType());
  }

  private LogicalNode aggregateAllRows() {
    LogicalNode node = Nodes.createAggregate(input, domain.listColumnIndexes(input), calls);
    int domainColumnCount = domain.getColumnCount();
    if (!domain.isEmpty()) {
      // An outer row for which the input is empty still has a group.
      List<Expression> columns = Joins.listInputColumns(domain.node(), node);
      List<Expression> equalities =
          Joins.createNullSafeEqualities(
              domain.node().getColumns(), columns.subList(domainColumnCount, columns.size()));
      node = Joins.createJoin(JoinNode.Type.LEFT, domain.node(), node, equalities);
    }
    List<Expression> results = new ArrayList<>();
    for (AggregateCall call : calls) {
      Expression result = node.getColumn(2 * domainColumnCount + results.size());
      results.add(
          !domain.isEmpty() && AggregateFunctions.isCount(call)
              ? Expressions.createCall(
                  BuiltInScalar.COALESCE,
                  result.getType(),
                  result,
                  Expressions.createLiteral(0, result.getType()))
              : result);
    }
    List<Expression> outputs = listKeys(ImmutableBitSet.of());
    outputs.addAll(listResults(results, List.of(ImmutableBitSet.of()), Expressions.TRUE));
    outputs.addAll(node.getColumns().subList(0, domainColumnCount));
    return node.addProject(outputs);
  }

  private LogicalNode aggregateGroups(List<ImmutableBitSet> sets) {
    boolean isExpanded = !sets.equals(List.of(ImmutableBitSet.of(keyColumns)));
    LogicalNode rows = isExpanded ? expandRows(sets) : input;
    List<Integer> groupColumns =
        isExpanded ? Nodes.listRange(input.getColumnCount(), rows.getColumnCount()) : keyColumns;
    LogicalNode node =
        Nodes.createAggregate(
            rows, Nodes.concatenate(groupColumns, domain.listColumnIndexes(input)), calls);
    List<Expression> columns = node.getColumns();
    int resultStart = columns.size() - calls.size();
    List<Expression> outputs = new ArrayList<>(columns.subList(0, keyColumns.size()));
    outputs.addAll(
        listResults(
            columns.subList(resultStart, columns.size()),
            sets,
            columns.get(groupColumns.size() - 1)));
    outputs.addAll(columns.subList(groupColumns.size(), resultStart));
    return node.addProject(outputs);
  }

  /** Emits each row once per set: its columns, the set's keys and the set's index. */
  private LogicalNode expandRows(List<ImmutableBitSet> sets) {
    ExpandNode.Builder expand = ExpandNode.newBuilder();
    for (ImmutableBitSet set : sets) {
      Expression setIndex =
          Expressions.createLiteral(expand.getProjectionsCount(), Expressions.INTEGER);
      expand.addProjections(
          ProjectNode.newBuilder()
              .addAllProjections(input.getColumns())
              .addAllProjections(listKeys(set))
              .addProjections(setIndex));
    }
    return LogicalNode.create(
        PlanNode.newBuilder().setExpand(expand),
        Expressions.getTypes(expand.getProjections(0).getProjectionsList()),
        input);
  }

  /** Returns the input's key columns, with NULL for those that {@code set} lacks. */
  private List<Expression> listKeys(ImmutableBitSet set) {
    List<Expression> keys = new ArrayList<>();
    for (int column : keyColumns) {
      Expression key = input.getColumn(column);
      keys.add(set.get(column) ? key : Expressions.createNull(key.getType()));
    }
    return keys;
  }

  /** Interleaves {@code results} with the values of GROUPING, in the order of the query. */
  private List<Expression> listResults(
      List<Expression> results, List<ImmutableBitSet> sets, Expression setIndex) {
    List<Expression> outputs = new ArrayList<>();
    var remainingResults = results.iterator();
    for (RexCall call : aggregate.calls()) {
      outputs.add(
          isGroupingCall(call)
              ? computeGrouping(
                  listOperandColumns(call),
                  TypeMapping.toDescriptor(call.getType()),
                  sets,
                  setIndex)
              : AggregateCalls.decodeResult(
                  getFunction(call), call.getType(), remainingResults.next()));
    }
    return outputs;
  }

  private static Expression computeGrouping(
      List<Integer> columns, TypeDescriptor type, List<ImmutableBitSet> sets, Expression setIndex) {
    List<Expression> arguments = new ArrayList<>();
    for (int index = 0; index < sets.size(); index++) {
      if (index < sets.size() - 1) {
        arguments.add(Expressions.compareWithInteger(BuiltInScalar.EQUAL, setIndex, index));
      }
      long bits = 0;
      for (int column : columns) {
        bits = bits << 1 | (sets.get(index).get(column) ? 0 : 1);
      }
      arguments.add(Expressions.createLiteral(bits, type));
    }
    return sets.size() == 1
        ? arguments.getFirst()
        : Expressions.createCall(BuiltInScalar.CASE, type, arguments);
  }
}
