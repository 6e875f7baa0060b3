package dev.keelson.planner.expression;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.SqlSyntax;
import org.apache.calcite.sql.validate.SqlNameMatcher;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a name in {@code fallback} only if {@code overrides} has no operator for it. {@code
 * isVisible} selects the operators of {@code fallback}.
 */
record OverridingOperatorTable(
    SqlOperatorTable overrides, SqlOperatorTable fallback, Predicate<SqlOperator> isVisible)
    implements SqlOperatorTable {
  @Override
  public void lookupOperatorOverloads(
      SqlIdentifier name,
      @Nullable SqlFunctionCategory category,
      SqlSyntax syntax,
      List<SqlOperator> result,
      SqlNameMatcher matcher) {
    int previousCount = result.size();
    overrides.lookupOperatorOverloads(name, category, syntax, result, matcher);
    if (result.size() == previousCount) {
      fallback.lookupOperatorOverloads(name, category, syntax, result, matcher);
      result.subList(previousCount, result.size()).removeIf(isVisible.negate());
    }
  }

  @Override
  public List<SqlOperator> getOperatorList() {
    return Stream.concat(
            overrides.getOperatorList().stream(),
            fallback.getOperatorList().stream().filter(isVisible))
        .toList();
  }
}
