package dev.keelson.connectors.jdbc.metadata;

import com.google.common.collect.ImmutableList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The latest results of the queries of one sequence of transactions. A {@link StatementPipeline}
 * verifies each one that it uses, so a wrong entry costs only time.
 *
 * <p>A query is identified by its text and its text parameters, which name tables and markers. Its
 * other parameters, such as transaction ids, may change without changing the prediction.
 */
public final class ResultPredictions {
  /** The commit to one table has about 40 different queries. */
  private static final int MAX_QUERY_COUNT = 4096;

  private final SequencedMap<List<Object>, List<List<String>>> rowsByQuery = new LinkedHashMap<>();
  private boolean expectsNotices;

  static List<Object> createKey(String sql, Object[] parameters) {
    return ImmutableList.builder()
        .add(sql)
        .addAll(Arrays.stream(parameters).filter(String.class::isInstance).iterator())
        .build();
  }

  Optional<List<List<String>>> findRows(List<Object> key) {
    return Optional.ofNullable(rowsByQuery.get(key));
  }

  void recordRows(List<Object> key, List<List<String>> rows) {
    rowsByQuery.putLast(key, rows);
    if (rowsByQuery.size() > MAX_QUERY_COUNT) {
      rowsByQuery.pollFirstEntry();
    }
  }

  /** Returns whether a statement has raised notices, as a function may do for every row. */
  boolean expectsNotices() {
    return expectsNotices;
  }

  void recordNotices() {
    expectsNotices = true;
  }
}
