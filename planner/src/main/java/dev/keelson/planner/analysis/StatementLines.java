package dev.keelson.planner.analysis;

import com.google.common.collect.Iterables;
import dev.keelson.planner.script.QueryText;
import dev.keelson.planner.script.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Locates the queries of a script, for the status of its stages. */
final class StatementLines {
  // Bounds the job's record in the history.
  private static final int MAX_STATEMENT_COUNT = 300;

  private StatementLines() {}

  /** Returns the line ranges by the lower-case name of the view or table that they compute. */
  static Map<String, String> mapRelations(List<Statement> statements) {
    Map<String, String> linesByRelation = new TreeMap<>();
    for (Statement statement : Iterables.limit(statements, MAX_STATEMENT_COUNT)) {
      QueryText query =
          switch (statement) {
            case Statement.CreateView view -> view.query();
            case Statement.CreateTableAs create -> create.query();
            case Statement.Insert insert -> insert.query();
            default -> null;
          };
      if (query != null) {
        int firstLine = statement.subject().line();
        linesByRelation.merge(
            statement.subject().value().toLowerCase(Locale.ROOT),
            firstLine + (query.getLastLine() > firstLine ? "-" + query.getLastLine() : ""),
            (earlier, later) -> earlier + ", " + later);
      }
    }
    return linesByRelation;
  }
}
