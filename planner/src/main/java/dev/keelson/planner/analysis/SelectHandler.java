package dev.keelson.planner.analysis;

import dev.keelson.planner.script.Statement;
import dev.keelson.planner.write.WritePlanner;

/** Returns the rows of a query to the client. */
record SelectHandler(QueryAnalyzer queries) implements StatementHandler<Statement.Select> {
  @Override
  public void handleStatement(Statement.Select statement, WritePlanner writes) {
    writes.addResult(
        queries.compileOutput(statement.subject(), statement.query(), "query").nameResultColumns());
  }
}
