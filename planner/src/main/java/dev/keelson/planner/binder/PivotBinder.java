package dev.keelson.planner.binder;

import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.relational.BoundRelation;
import dev.keelson.planner.relational.Operation;
import dev.keelson.planner.relational.RexNodes;
import dev.keelson.protocol.plan.JoinNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlPivot;
import org.apache.calcite.sql.SqlUnpivot;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/** Binds PIVOT to an aggregation with filters, and UNPIVOT to a join with a list of indexes. */
final class PivotBinder {
  private final FromItem input;
  private final ScalarConverter converter;
  private final ExpressionBinder expressions;

  PivotBinder(FromItem input, QueryContext context) {
    this.input = input;
    this.converter = context.converter();
    this.expressions = new ExpressionBinder(context.createScope(input.namespace()));
  }

  BoundQuery bindPivot(SqlPivot pivot) {
    List<Column> cells = new ArrayList<>();
    pivot.forEachNameValues(
        (name, values) ->
            pivot.forEachAgg(
                (suffix, call) ->
                    cells.add(
                        new Column(
                            suffix == null ? name : name + "_" + suffix,
                            bindCell(call, pivot.axisList, values)))));
    List<RexNode> axes = pivot.axisList.stream().map(expressions::bindExpression).toList();
    List<Column> keys = listUnusedColumns(Nodes.concatenate(axes, Column.listValues(cells)));
    return BoundQuery.createQuery(
        new BoundRelation.Aggregate(
            input.relation(),
            Column.listValues(keys),
            List.of(ImmutableBitSet.range(keys.size())),
            cells.stream().map(cell -> (RexCall) cell.value()).toList()),
        Nodes.concatenate(keys, cells));
  }

  /** Returns {@code call FILTER (WHERE axes = values)}. A NULL value matches NULL. */
  private RexNode bindCell(SqlNode call, SqlNodeList axes, SqlNodeList values) {
    requireSize(values, axes.size());
    SqlParserPos position = values.getParserPosition();
    boolean hasFilter = call.getKind() == SqlKind.FILTER;
    SqlNode function = hasFilter ? ((SqlCall) call).operand(0) : call;
    SqlNode condition = hasFilter ? ((SqlCall) call).operand(1) : null;
    for (int index = 0; index < axes.size(); index++) {
      condition =
          SqlUtil.andExpressions(
              condition,
              RexLiteral.isNullLiteral(expressions.bindExpression(values.get(index)))
                  ? SqlStdOperatorTable.IS_NULL.createCall(position, axes.get(index))
                  : SqlStdOperatorTable.EQUALS.createCall(
                      position, axes.get(index), values.get(index)));
    }
    RexNode cell =
        expressions.bindExpression(
            SqlStdOperatorTable.FILTER.createCall(position, function, condition));
    if (!(RexNodes.findOperation(cell) instanceof Operation.Aggregation aggregation)
        || aggregation.function().getKind() == SqlKind.GROUPING) {
      throw new BindException(call, "PIVOT needs an aggregate function");
    }
    return cell;
  }

  BoundQuery bindUnpivot(SqlUnpivot unpivot) {
    List<List<RexNode>> rows = new ArrayList<>();
    unpivot.forEachNameValues(
        (columns, labels) -> rows.add(bindUnpivotRow(unpivot, columns, labels)));
    List<RexNode> indexes =
        IntStream.range(0, rows.size())
            .<RexNode>mapToObj(
                index -> ScalarConverter.BUILDER.makeExactLiteral(BigDecimal.valueOf(index)))
            .toList();
    RexNode rowIndex =
        new RexInputRef(input.namespace().fieldCount(), indexes.getFirst().getType());
    SqlParserPos position = unpivot.getParserPosition();
    List<RexNode> conditions =
        indexes.stream()
            .map(
                index ->
                    converter.convertCall(
                        SqlStdOperatorTable.EQUALS, position, List.of(rowIndex, index)))
            .toList();

    List<Column> outputs =
        new ArrayList<>(listUnusedColumns(rows.stream().flatMap(List::stream).toList()));
    List<SqlNode> names = Nodes.concatenate(unpivot.axisList, unpivot.measureList);
    for (int column : Nodes.listRange(0, names.size())) {
      outputs.add(
          selectValue(
              (SqlIdentifier) names.get(column),
              conditions,
              rows.stream().map(row -> row.get(column)).toList()));
    }
    BoundRelation indexRows =
        new BoundRelation.Values(
            List.of(rowIndex.getType()), indexes.stream().map(List::of).toList());
    BoundQuery query =
        BoundQuery.createProject(
            new BoundRelation.Join(
                JoinNode.Type.INNER,
                input.relation(),
                input.namespace().fieldCount(),
                indexRows,
                ScalarConverter.BUILDER.makeLiteral(true),
                false),
            outputs);
    if (unpivot.includeNulls) {
      return query;
    }
    List<RexNode> presenceTests =
        query.columns().stream()
            .skip(outputs.size() - unpivot.measureList.size())
            .map(
                measure ->
                    converter.convertCall(
                        SqlStdOperatorTable.IS_NOT_NULL, position, List.of(measure.value())))
            .toList();
    return new BoundQuery(
        new BoundRelation.Filter(
            query.relation(), RexNodes.combineTerms(SqlStdOperatorTable.OR, presenceTests)),
        query.columns());
  }

  /** Returns the labels, then the measures, of one entry in the IN list. */
  private List<RexNode> bindUnpivotRow(
      SqlUnpivot unpivot, SqlNodeList columns, @Nullable SqlNodeList explicitLabels) {
    SqlParserPos position = columns.getParserPosition();
    SqlNodeList labels =
        explicitLabels != null
            ? explicitLabels
            : new SqlNodeList(
                Collections.nCopies(
                    unpivot.axisList.size(),
                    SqlLiteral.createCharString(SqlUnpivot.aliasValue(columns), position)),
                position);
    requireSize(labels, unpivot.axisList.size());
    requireSize(columns, unpivot.measureList.size());
    return Nodes.concatenate(labels, columns).stream()
        .map(node -> ExpressionBinder.requireScalar(expressions.bindExpression(node), "UNPIVOT"))
        .toList();
  }

  /** Returns a column that has the value whose condition holds. */
  private Column selectValue(SqlIdentifier name, List<RexNode> conditions, List<RexNode> values) {
    RelDataType type = converter.findCommonType(RexUtil.types(values), name);
    List<RexNode> operands = new ArrayList<>();
    for (int index = 0; index < values.size(); index++) {
      operands.add(conditions.get(index));
      operands.add(ScalarConverter.castValue(values.get(index), type));
    }
    operands.add(ScalarConverter.BUILDER.makeNullLiteral(type));
    return new Column(
        name.getSimple(),
        ScalarConverter.BUILDER.makeCall(
            name.getParserPosition(), type, SqlStdOperatorTable.CASE, operands));
  }

  private List<Column> listUnusedColumns(List<RexNode> usedValues) {
    List<Integer> usedFields = RexNodes.findFields(usedValues);
    return input.namespace().columns().stream()
        .filter(column -> !usedFields.containsAll(RexNodes.findFields(List.of(column.value()))))
        .toList();
  }

  private static void requireSize(SqlNodeList values, int expectedSize) {
    if (values.size() != expectedSize) {
      throw new BindException(
          values, "The list has %d values; expected %d".formatted(values.size(), expectedSize));
    }
  }
}
