package dev.keelson.planner.binder;

import dev.keelson.planner.logical.IndexedList;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.relational.Operation;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/**
 * What a query sees outside itself.
 *
 * @param outerScope resolves the names that the query's own tables lack
 * @param parameters receives the values that the query reads from {@code outerScope}
 * @param commonTables the visible items of WITH, the innermost last
 * @param randomCalls the positions of the nondeterministic calls in the innermost scalar subquery
 *     or the statement. Each scalar subquery numbers its own, so that two with the same text have
 *     equal relations.
 */
record QueryContext(
    Environment environment,
    ScalarConverter converter,
    Consumer<SqlCall> currentTimeCalls,
    @Nullable Scope outerScope,
    Parameters parameters,
    List<CommonTable> commonTables,
    List<SqlParserPos> randomCalls) {
  static QueryContext createRoot(Environment environment, Consumer<SqlCall> currentTimeCalls) {
    return new QueryContext(
        environment,
        new ScalarConverter(environment.getOperators(), environment.getSqlVersion()),
        currentTimeCalls,
        null,
        new Parameters(null),
        List.of(),
        new IndexedList<>(List.of()));
  }

  QueryContext addCommonTable(CommonTable table) {
    return new QueryContext(
        environment,
        converter,
        currentTimeCalls,
        outerScope,
        parameters,
        Nodes.concatenate(commonTables, List.of(table)),
        randomCalls);
  }

  Operation.RandomCall registerRandomCall(SqlParserPos position) {
    return new Operation.RandomCall(Nodes.findOrAdd(randomCalls, position));
  }

  Optional<CommonTable> findCommonTable(String name) {
    return commonTables.reversed().stream()
        .filter(table -> table.name().equalsIgnoreCase(name))
        .findFirst();
  }

  Scope createScope(Namespace namespace) {
    return new Scope(this, namespace, new NamedWindows(List.of()), List.of(), _ -> true, false);
  }

  boolean hasTrinoDialect() {
    return environment.findDialect().isPresent();
  }

  /** Applies {@code operator} to bound values, by the rules of the query's dialect. */
  RexNode applyOperator(SqlOperator operator, SqlParserPos position, List<RexNode> operands) {
    return hasTrinoDialect()
        ? new ExpressionBinder(createScope(Namespace.EMPTY))
            .bindExpression(
                operator.createCall(
                    position,
                    operands.stream().map(value -> new BoundValue(value, position)).toList()))
        : converter.convertCall(operator, position, operands);
  }

  RelDataType findCommonType(List<RelDataType> types, SqlNode position) {
    return environment
        .findDialect()
        .map(dialect -> dialect.getCommonType(types))
        .orElseGet(() -> converter.findCommonType(types, position));
  }

  /** Converts {@code value} implicitly to a result of {@link #findCommonType}. */
  RexNode castValue(RexNode value, RelDataType type) {
    return environment
        .findDialect()
        .map(dialect -> dialect.coerceValue(value, type))
        .orElseGet(() -> ScalarConverter.castValue(value, type));
  }
}
