package dev.keelson.planner.binder;

import dev.keelson.columnar.Cancellation;
import dev.keelson.parser.SyntaxNodes;
import dev.keelson.planner.dialect.TrinoSession;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.relational.BoundRelation;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSetOperator;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the names and types of a query's syntax tree, and converts it to relational algebra.
 * Each binder handles a fixed list of node kinds and refuses the rest, so no clause is ignored.
 */
public final class QueryBinder {
  private QueryBinder() {}

  /**
   * Binds the query of a statement. An error is a {@link BindException} or one of Calcite's.
   *
   * @param currentTimeCalls receives each call of a function such as CURRENT_TIMESTAMP
   */
  public static BoundQuery bindStatement(
      SqlNode query, Environment environment, Consumer<SqlCall> currentTimeCalls) {
    return bindQuery(query, QueryContext.createRoot(environment, currentTimeCalls));
  }

  static BoundQuery bindQuery(SqlNode query, QueryContext context) {
    Cancellation.checkInterrupt();
    return switch (query.getKind()) {
      case SELECT -> new SelectBinder((SqlSelect) query, context).bindSelect(null);
      case ORDER_BY -> bindOrderedQuery(((SqlOrderBy) query).query, (SqlOrderBy) query, context);
      case WITH ->
          bindQuery(((SqlWith) query).body, CommonTable.bindItems((SqlWith) query, context));
      case UNION, INTERSECT, EXCEPT -> bindSetOperation((SqlCall) query, context);
      case VALUES -> bindValues((SqlCall) query, context);
      case EXPLICIT_TABLE -> bindQuery(selectAllColumns(((SqlCall) query).operand(0)), context);
      default -> throw new BindException(query, "Expected a query");
    };
  }

  /** The keys of ORDER BY see the tables of a SELECT, but only the outputs of any other query. */
  private static BoundQuery bindOrderedQuery(
      SqlNode query, SqlOrderBy orderBy, QueryContext context) {
    return switch (query) {
      case SqlSelect select -> new SelectBinder(select, context).bindSelect(orderBy);
      case SqlWith with ->
          bindOrderedQuery(with.body, orderBy, CommonTable.bindItems(with, context));
      case SqlOrderBy inner when orderBy.orderList.isEmpty() ->
          bindOrderedQuery(inner.query, applyOuterLimit(inner, orderBy), context);
      default -> bindOrderedQuery(selectAllColumns(query), orderBy, context);
    };
  }

  /** In {@code (query ORDER BY keys) LIMIT n}, the limit counts rows in the order of the keys. */
  private static SqlOrderBy applyOuterLimit(SqlOrderBy inner, SqlOrderBy outer) {
    SqlParserPos position = outer.getParserPosition();
    BigDecimal outerOffset = findCount(outer.offset).orElse(BigDecimal.ZERO);
    Optional<BigDecimal> remainingCount =
        findCount(inner.fetch).map(count -> count.subtract(outerOffset).max(BigDecimal.ZERO));
    Function<BigDecimal, SqlNode> createLiteral =
        count -> SqlLiteral.createExactNumeric(count.toPlainString(), position);
    return new SqlOrderBy(
        position,
        inner.query,
        inner.orderList,
        createLiteral.apply(findCount(inner.offset).orElse(BigDecimal.ZERO).add(outerOffset)),
        Stream.concat(remainingCount.stream(), findCount(outer.fetch).stream())
            .min(Comparator.naturalOrder())
            .map(createLiteral)
            .orElse(null));
  }

  private static Optional<BigDecimal> findCount(@Nullable SqlNode count) {
    return Optional.ofNullable((SqlLiteral) count)
        .map(literal -> literal.getValueAs(BigDecimal.class));
  }

  private static SqlSelect selectAllColumns(SqlNode table) {
    SqlParserPos position = table.getParserPosition();
    return SyntaxNodes.createSelect(position, List.of(SqlIdentifier.star(position)), table, null);
  }

  private static BoundQuery bindSetOperation(SqlCall call, QueryContext context) {
    return combineQueries(
        call, bindQuery(call.operand(0), context), bindQuery(call.operand(1), context), context);
  }

  /** Applies the set operator of {@code call} to its bound operands. */
  static BoundQuery combineQueries(
      SqlCall call, BoundQuery left, BoundQuery right, QueryContext context) {
    List<RelDataType> types =
        findCommonTypes(List.of(left.getTypes(), right.getTypes()), call, context);
    BoundQuery first = left.castColumns(types, context);
    return new BoundQuery(
        new BoundRelation.SetOperation(
            call.getKind(),
            ((SqlSetOperator) call.getOperator()).isAll(),
            first.relation(),
            right.castColumns(types, context).relation()),
        first.columns());
  }

  /** {@code rowTypes} has the column types of each operand of {@code call}. */
  private static List<RelDataType> findCommonTypes(
      List<List<RelDataType>> rowTypes, SqlCall call, QueryContext context) {
    int columnCount = rowTypes.getFirst().size();
    for (int index = 1; index < rowTypes.size(); index++) {
      if (rowTypes.get(index).size() != columnCount) {
        throw new BindException(
            call.operand(index),
            "This operand of %s has %d columns; expected %d"
                .formatted(call.getKind(), rowTypes.get(index).size(), columnCount));
      }
    }
    return IntStream.range(0, columnCount)
        .mapToObj(
            column ->
                context.findCommonType(
                    rowTypes.stream().map(types -> types.get(column)).toList(), call))
        .toList();
  }

  private static BoundQuery bindValues(SqlCall values, QueryContext context) {
    ExpressionBinder expressions = new ExpressionBinder(context.createScope(Namespace.EMPTY));
    List<List<RexNode>> rows = new ArrayList<>();
    for (SqlNode row : values.getOperandList()) {
      rows.add(
          ((SqlCall) row)
              .getOperandList().stream()
                  .map(
                      value ->
                          ExpressionBinder.requireScalar(
                              expressions.bindExpression(value), "VALUES"))
                  .toList());
    }
    if (context.hasTrinoDialect()) {
      rows.replaceAll(TrinoSession::expandRow);
    }
    List<RelDataType> types =
        findCommonTypes(rows.stream().map(RexUtil::types).toList(), values, context);
    List<Integer> indexes = Nodes.listRange(0, types.size());
    rows.replaceAll(
        row ->
            indexes.stream()
                .map(index -> context.castValue(row.get(index), types.get(index)))
                .toList());
    return new BoundQuery(
        new BoundRelation.Values(types, rows),
        indexes.stream()
            .map(
                index ->
                    Column.createField(
                        SqlUtil.deriveAliasFromOrdinal(index), index, types.get(index)))
            .toList());
  }
}
