package dev.keelson.planner.fuzz;

import dev.keelson.planner.fuzz.FuzzColumn.Kind;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A view whose columns are named c0, c1 and so on.
 *
 * @param referenceQuery the equivalent of {@code query} in DuckDB and PostgreSQL
 * @param uniqueKeyCount the count of leading columns that form a unique key, or 0
 * @param pairCountQuery computes how many pairs of rows the view may have to compare
 */
record FuzzView(
    String query,
    String referenceQuery,
    List<Kind> kinds,
    int uniqueKeyCount,
    String pairCountQuery) {

  static FuzzView createSelect(List<FuzzColumn> outputs, String clauses) {
    String query = "SELECT %s FROM %s".formatted(formatSelectList(outputs), clauses);
    return new FuzzView(
        query, query, outputs.stream().map(FuzzColumn::kind).toList(), 0, "SELECT 0");
  }

  static String formatSelectList(List<FuzzColumn> outputs) {
    return String.join(
        ", ",
        IntStream.range(0, outputs.size())
            .mapToObj(index -> outputs.get(index).sql() + " AS c" + index)
            .toList());
  }

  List<FuzzColumn> listColumns(String alias) {
    return IntStream.range(0, kinds.size())
        .mapToObj(index -> new FuzzColumn(alias + ".c" + index, kinds.get(index)))
        .toList();
  }

  FuzzView withUniqueKey(int keyCount) {
    return new FuzzView(query, referenceQuery, kinds, keyCount, pairCountQuery);
  }

  FuzzView withPairCountQuery(String sql) {
    return new FuzzView(query, referenceQuery, kinds, uniqueKeyCount, sql);
  }

  FuzzView replaceInReference(String text, String replacement) {
    return new FuzzView(
        query, referenceQuery.replace(text, replacement), kinds, uniqueKeyCount, pairCountQuery);
  }
}
