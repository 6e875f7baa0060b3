package dev.keelson.planner.binder;

import dev.keelson.planner.logical.Nodes;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.calcite.sql.SqlCall;
import org.jspecify.annotations.Nullable;

/**
 * What a query sees outside itself.
 *
 * @param outerScope resolves the names that the query's own tables lack
 * @param parameters receives the values that the query reads from {@code outerScope}
 * @param commonTables the visible items of WITH, the innermost last
 */
record QueryContext(
    Environment environment,
    ScalarConverter converter,
    Consumer<SqlCall> currentTimeCalls,
    @Nullable Scope outerScope,
    Parameters parameters,
    List<CommonTable> commonTables) {
  static QueryContext createRoot(Environment environment, Consumer<SqlCall> currentTimeCalls) {
    return new QueryContext(
        environment,
        new ScalarConverter(environment.getOperators(), environment.getSqlVersion()),
        currentTimeCalls,
        null,
        new Parameters(null),
        List.of());
  }

  QueryContext addCommonTable(CommonTable table) {
    return new QueryContext(
        environment,
        converter,
        currentTimeCalls,
        outerScope,
        parameters,
        Nodes.concatenate(commonTables, List.of(table)));
  }

  Optional<CommonTable> findCommonTable(String name) {
    return commonTables.reversed().stream()
        .filter(table -> table.name().equalsIgnoreCase(name))
        .findFirst();
  }

  Scope createScope(Namespace namespace) {
    return new Scope(this, namespace, new NamedWindows(List.of()), List.of(), _ -> true, false);
  }
}
