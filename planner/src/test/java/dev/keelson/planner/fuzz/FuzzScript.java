package dev.keelson.planner.fuzz;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.keelson.planner.DuckDbOracle;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Random views over {@link FuzzTables}, and queries of some of them. DuckDB stores each view as a
 * table, which also rejects the views that are empty or too large.
 */
final class FuzzScript {
  private static final int MAX_ROWS_PER_EVENT = 4;
  private static final int MAX_PAIRS_PER_EVENT = 40;
  private static final int REFERENCE_TIMEOUT_SECONDS = 15;

  private final DuckDbOracle duckDb;
  private final FuzzTables tables;
  private final List<FuzzView> views = new ArrayList<>();
  private final List<FuzzView> outputs = new ArrayList<>();

  FuzzScript(
      DuckDbOracle duckDb, FuzzTables tables, Random random, int viewCount, boolean prefersTimeKeys)
      throws SQLException {
    this.duckDb = duckDb;
    this.tables = tables;
    while (views.size() < FuzzTables.TABLE_COUNT) {
      views.add(FuzzTables.createView(views.size(), tables.getRowCount()));
    }
    while (views.size() < FuzzTables.TABLE_COUNT + viewCount) {
      FuzzView view = new ViewFuzzer(random, views, prefersTimeKeys).generateView();
      if (tryStoreView(view, random.nextInt(20) == 0 ? 0 : 1)) {
        views.add(view);
      }
    }
    ExpressionFuzzer expressions = new ExpressionFuzzer(random);
    for (int index = FuzzTables.TABLE_COUNT; index < views.size(); index++) {
      FuzzView view = views.get(index);
      if (!isRead(index) || expressions.drawPercent(15)) {
        List<FuzzColumn> columns =
            expressions.chooseSubset(view.listColumns("x"), view.uniqueKeyCount());
        outputs.add(
            FuzzView.createSelect(columns, "v%d x".formatted(index))
                .withUniqueKey(view.uniqueKeyCount()));
      }
    }
  }

  /** Starts with the views of the tables. */
  List<FuzzView> getViews() {
    return views;
  }

  List<FuzzView> getOutputs() {
    return outputs;
  }

  /** Declares the tables, and the views over the events whose ids are below {@code endId}. */
  String declareViews(boolean isStream, int endId) {
    StringBuilder script = new StringBuilder(tables.declareTables(isStream));
    for (int index = 0; index < views.size(); index++) {
      FuzzView view =
          index < FuzzTables.TABLE_COUNT ? FuzzTables.createView(index, endId) : views.get(index);
      script.append("CREATE VIEW v%d AS %s;%n".formatted(index, view.query()));
    }
    return script.toString();
  }

  private boolean isRead(int viewIndex) {
    return views.stream().anyMatch(view -> view.query().matches(".*\\bv" + viewIndex + "\\b.*"));
  }

  private boolean tryStoreView(FuzzView view, int minRowCount) throws SQLException {
    if (queryCount(view.pairCountQuery()) > (long) MAX_PAIRS_PER_EVENT * tables.getRowCount()) {
      return false;
    }
    String name = "v" + views.size();
    String statement = "CREATE OR REPLACE TABLE %s AS %s".formatted(name, view.referenceQuery());
    assumeTrue(
        duckDb.tryExecute(statement, REFERENCE_TIMEOUT_SECONDS),
        "DuckDB has timed out: " + statement);
    long rowCount = queryCount("SELECT COUNT(*) FROM " + name);
    return rowCount >= minRowCount && rowCount <= (long) MAX_ROWS_PER_EVENT * tables.getRowCount();
  }

  private long queryCount(String query) throws SQLException {
    return ((Number) duckDb.queryRows(query).getFirst().getFirst()).longValue();
  }
}
