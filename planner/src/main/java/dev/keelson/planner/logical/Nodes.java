package dev.keelson.planner.logical;

import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.protocol.plan.UnionNode;
import dev.keelson.protocol.plan.UnnestNode;
import dev.keelson.protocol.plan.ValuesNode;
import dev.keelson.protocol.plan.WindowNode;
import dev.keelson.spi.function.BuiltInAggregate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Builds and inspects nodes other than joins. */
public final class Nodes {
  private Nodes() {}

  /** Returns the integers from {@code start} up to and excluding {@code end}. */
  public static List<Integer> listRange(int start, int end) {
    return IntStream.range(start, end).boxed().toList();
  }

  /** Returns a new, mutable list of the elements of {@code first}, then of {@code second}. */
  public static <T> List<T> concatenate(List<T> first, List<T> second) {
    List<T> elements = new ArrayList<>(first);
    elements.addAll(second);
    return elements;
  }

  /** Returns the index of {@code element}, which is appended unless {@code elements} has it. */
  public static <T> int findOrAdd(List<T> elements, T element) {
    int index = elements.indexOf(element);
    if (index < 0) {
      elements.add(element);
    }
    return index < 0 ? elements.size() - 1 : index;
  }

  /** Returns a scan of all columns of {@code table}. */
  public static LogicalNode createScan(TableDefinition table) {
    ScanNode.Builder scan =
        ScanNode.newBuilder().setTable(table).addAllColumns(listRange(0, table.getColumnsCount()));
    return LogicalNode.create(
        PlanNode.newBuilder().setScan(scan),
        table.getColumnsList().stream().map(FieldDescriptor::getType).toList());
  }

  public static LogicalNode createValues(List<TypeDescriptor> types, List<List<Literal>> rows) {
    ValuesNode.Builder values = ValuesNode.newBuilder();
    rows.forEach(row -> values.addRows(ValuesNode.Row.newBuilder().addAllValues(row)));
    return LogicalNode.create(PlanNode.newBuilder().setValues(values), types);
  }

  /** Returns the rows of all inputs, which have the same types. */
  public static LogicalNode createUnion(List<LogicalNode> inputs) {
    if (inputs.size() == 1) {
      return inputs.getFirst();
    }
    return LogicalNode.create(
        PlanNode.newBuilder().setUnion(UnionNode.getDefaultInstance()),
        inputs.getFirst().getTypes(),
        inputs.toArray(LogicalNode[]::new));
  }

  public static LogicalNode createAggregate(
      LogicalNode input, List<Integer> keyColumns, List<AggregateCall> calls) {
    List<TypeDescriptor> types = new ArrayList<>();
    keyColumns.forEach(column -> types.add(input.getTypes().get(column)));
    calls.forEach(call -> types.add(call.getResultType()));
    AggregateNode.Builder aggregate =
        AggregateNode.newBuilder().addAllKeyColumns(keyColumns).addAllCalls(calls);
    return LogicalNode.create(PlanNode.newBuilder().setAggregate(aggregate), types, input)
        .setName(input.getName());
  }

  public static LogicalNode createDistinct(LogicalNode input) {
    return createAggregate(input, listRange(0, input.getColumnCount()), List.of());
  }

  public static AggregateCall createAggregateCall(
      BuiltInAggregate function, TypeDescriptor resultType, List<Expression> argumentColumns) {
    return AggregateCall.newBuilder()
        .setFunctionName(function.getPlanName())
        .setResultType(resultType)
        .addAllArgumentColumns(argumentColumns.stream().map(Expression::getColumnIndex).toList())
        .addAllArgumentTypes(Expressions.getTypes(argumentColumns))
        .build();
  }

  /** Returns a node that appends to each row an element of {@code array}, and its position. */
  public static LogicalNode createUnnest(LogicalNode input, Expression array, boolean isOuter) {
    return LogicalNode.create(
        PlanNode.newBuilder().setUnnest(UnnestNode.newBuilder().setIsOuter(isOuter)),
        concatenate(
            input.getTypes(), List.of(array.getType().getFields(0).getType(), Expressions.INTEGER)),
        input.addProject(concatenate(input.getColumns(), List.of(array))));
  }

  public static LogicalNode createWindow(LogicalNode input, WindowNode.Builder window) {
    List<TypeDescriptor> types = new ArrayList<>(input.getTypes());
    window.getCallsList().forEach(call -> types.add(call.getFunction().getResultType()));
    return LogicalNode.create(PlanNode.newBuilder().setWindow(window), types, input)
        .setName(input.getName());
  }

  /** Makes the projection {@code node} read {@code input}, whose columns {@code mapping} finds. */
  public static void redirectProject(
      LogicalNode node, LogicalNode input, IntUnaryOperator mapping) {
    ProjectNode project = node.getOperator().getProject();
    UnaryOperator<Expression> remap = expression -> Expressions.remapColumns(expression, mapping);
    node.replaceWith(
        input.addProject(
            listConjuncts(project).stream().map(remap).toList(),
            project.getProjectionsList().stream().map(remap).toList()));
  }

  public static AggregateCall remapCall(AggregateCall call, IntUnaryOperator mapping) {
    AggregateCall.Builder result =
        call.toBuilder()
            .clearArgumentColumns()
            .addAllArgumentColumns(
                call.getArgumentColumnsList().stream().map(mapping::applyAsInt).toList())
            .clearOrder()
            .addAllOrder(remapSortKeys(call.getOrderList(), mapping));
    if (call.hasFilterColumn()) {
      result.setFilterColumn(mapping.applyAsInt(call.getFilterColumn()));
    }
    return result.build();
  }

  public static List<SortKey> remapSortKeys(List<SortKey> keys, IntUnaryOperator mapping) {
    return keys.stream()
        .map(
            key -> key.toBuilder().setColumnIndex(mapping.applyAsInt(key.getColumnIndex())).build())
        .toList();
  }

  /** Returns an ascending key with NULLs last. */
  public static SortKey createSortKey(int columnIndex) {
    return SortKey.newBuilder().setColumnIndex(columnIndex).build();
  }

  /** Returns whether {@code node} only drops, repeats or reorders columns. */
  public static boolean isColumnSelection(LogicalNode node) {
    ProjectNode project = node.getOperator().getProject();
    return node.getOperator().hasProject()
        && !project.hasCondition()
        && project.getProjectionsList().stream().allMatch(Expression::hasColumnIndex);
  }

  /** Returns the conjuncts of a projection's condition. */
  public static List<Expression> listConjuncts(ProjectNode project) {
    return project.hasCondition() ? Expressions.splitConjuncts(project.getCondition()) : List.of();
  }

  /** Returns the conjuncts of a projection, then its output expressions. */
  public static List<Expression> listExpressions(ProjectNode project) {
    return concatenate(listConjuncts(project), project.getProjectionsList());
  }

  /** Returns whether every run of {@code operator} on the same rows gives the same rows. */
  public static boolean isDeterministic(PlanNode operator) {
    return switch (operator.getKindCase()) {
      case PROJECT ->
          listExpressions(operator.getProject()).stream().allMatch(Expressions::isDeterministic);
      case JOIN -> Expressions.isDeterministic(operator.getJoin().getResidualCondition());
      case AGGREGATE ->
          operator.getAggregate().getCallsList().stream()
              .allMatch(call -> call.getClassName().isEmpty());
      case WINDOW ->
          operator.getWindow().getCallsList().stream()
              .allMatch(call -> call.getFunction().getClassName().isEmpty());
      default -> true;
    };
  }
}
