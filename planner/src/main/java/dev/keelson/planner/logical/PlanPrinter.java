package dev.keelson.planner.logical;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.ClosureEvaluator;
import dev.keelson.execution.expression.Literals;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SortKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Describes a plan, one line per node. It prints no table options, which may be secret. */
public final class PlanPrinter {
  private PlanPrinter() {}

  /** Inputs come first. {@code #n} is a node, and {@code $n} is a column of the node's input. */
  public static List<String> printPlan(LogicalPlan plan) {
    List<String> lines = new ArrayList<>();
    Map<LogicalNode, String> labels = new HashMap<>();
    for (LogicalNode node : plan.listNodes()) {
      labels.put(node, "#" + lines.size());
      lines.add(
          "%s %s%s%s%s"
              .formatted(
                  labels.get(node),
                  node.getKind(),
                  node.getInputs().isEmpty()
                      ? ""
                      : "("
                          + joinElements(
                              node.getInputs(), input -> String.valueOf(labels.get(input)))
                          + ")",
                  describeOperator(node),
                  node.getName().isEmpty() ? "" : " -- " + node.getName()));
    }
    return lines;
  }

  private static String describeOperator(LogicalNode node) {
    PlanNode operator = node.getOperator();
    return switch (node.getKind()) {
      case SCAN -> {
        var scan = operator.getScan();
        yield " "
            + scan.getTable().getName()
            + printList(
                "columns",
                scan.getColumnsList(),
                index -> scan.getTable().getColumns(index).getName());
      }
      case VALUES -> " rows=" + operator.getValues().getRowsCount();
      case PROJECT ->
          printExpressions("where", Nodes.listConjuncts(operator.getProject()))
              + printExpressions("output", operator.getProject().getProjectionsList());
      case STREAM -> " " + operator.getStream().getKindCase();
      case HEAD -> " limit=" + operator.getHead().getLimit();
      case EXPAND -> " sets=" + operator.getExpand().getProjectionsCount();
      case AGGREGATE ->
          " "
              + operator.getAggregate().getStep()
              + printColumns("keys", operator.getAggregate().getKeyColumnsList())
              + printList("calls", operator.getAggregate().getCallsList(), PlanPrinter::printCall);
      case JOIN ->
          " "
              + operator.getJoin().getType()
              + printExpressions("on", Joins.listConjuncts(node))
              + printColumns("output", operator.getJoin().getOutputColumnsList());
      case SORT -> {
        var sort = operator.getSort();
        yield printOrder(sort.getKeysList())
            + (sort.getOffset() > 0 ? " offset=" + sort.getOffset() : "")
            + (sort.hasLimit() ? " limit=" + sort.getLimit() : "");
      }
      case WINDOW -> {
        var window = operator.getWindow();
        yield printColumns("partition", window.getPartitionColumnsList())
            + printOrder(window.getOrderList())
            + printList("calls", window.getCallsList(), call -> printCall(call.getFunction()));
      }
      case TOP_RANK -> {
        var topRank = operator.getTopRank();
        yield " %s<=%d".formatted(topRank.getFunction(), topRank.getLimit())
            + printColumns("partition", topRank.getPartitionColumnsList())
            + printOrder(topRank.getOrderList());
      }
      case EXCHANGE_READ -> {
        var read = operator.getExchangeRead();
        yield " stage=%d node=%d%s"
            .formatted(
                read.getExchange().getStageId(),
                read.getExchange().getNodeIndex(),
                read.getIsBroadcast() ? " broadcast" : "");
      }
      case EXCHANGE_WRITE ->
          " partitions="
              + operator.getExchangeWrite().getPartitionCount()
              + printColumns("hash", operator.getExchangeWrite().getHashColumnsList());
      case SINK ->
          " "
              + operator.getSink().getSink().getMode()
              + (operator.getSink().hasRowRemoval() ? " removal" : "");
      default -> "";
    };
  }

  private static String printCall(AggregateCall call) {
    return "%s(%s%s)%s"
        .formatted(
            call.getFunctionName(),
            call.getIsDistinct() ? "DISTINCT " : "",
            joinElements(call.getArgumentColumnsList(), column -> "$" + column),
            call.hasFilterColumn() ? " FILTER $" + call.getFilterColumn() : "");
  }

  public static String printExpression(Expression expression) {
    DataType type = TypeCodec.decodeType(expression.getType());
    if (expression.hasColumnIndex()) {
      return "$" + expression.getColumnIndex();
    }
    if (expression.hasLiteral()) {
      String text =
          ColumnValues.getText(type, Literals.createColumn(expression.getLiteral(), type, 1), 0);
      if (text == null) {
        return "NULL";
      }
      return type.kind() == TypeKind.VARCHAR ? "'" + text + "'" : text;
    }
    String name = expression.getCall().getFunctionName();
    List<Expression> arguments = Expressions.getArguments(expression);
    if (ClosureEvaluator.findBody(expression.getCall()).orElse(null) instanceof Expression body) {
      // Within the braces, $n is a parameter of the lambda or one of the later arguments.
      return "%s({%s}%s)"
          .formatted(
              name,
              printExpression(body),
              arguments.stream()
                  .skip(1)
                  .map(argument -> ", " + printExpression(argument))
                  .collect(Collectors.joining()));
    }
    return "%s(%s%s)"
        .formatted(
            name,
            joinElements(arguments, PlanPrinter::printExpression),
            name.endsWith("cast") ? " AS " + type : "");
  }

  private static String printExpressions(String label, List<Expression> expressions) {
    return printList(label, expressions, PlanPrinter::printExpression);
  }

  private static String printOrder(List<SortKey> keys) {
    return printList(
        "order", keys, key -> "$" + key.getColumnIndex() + (key.getIsDescending() ? " DESC" : ""));
  }

  private static String printColumns(String label, List<Integer> columns) {
    return printList(label, columns, column -> "$" + column);
  }

  private static <T> String printList(String label, List<T> elements, Function<T, String> printer) {
    return elements.isEmpty() ? "" : " %s=[%s]".formatted(label, joinElements(elements, printer));
  }

  private static <T> String joinElements(List<T> elements, Function<T, String> printer) {
    return elements.stream().map(printer).collect(Collectors.joining(", "));
  }
}
