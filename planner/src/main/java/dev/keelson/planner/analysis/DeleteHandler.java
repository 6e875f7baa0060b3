package dev.keelson.planner.analysis;

import dev.keelson.planner.script.Correction;
import dev.keelson.planner.write.WritePlanner;

/** Removes the rows of a table that satisfy a condition. */
record DeleteHandler(ScriptAnalysis analysis, QueryAnalyzer queries)
    implements StatementHandler<Correction.Delete> {
  @Override
  public void handleStatement(Correction.Delete statement, WritePlanner writes) {
    CorrectedTable target = CorrectedTable.resolveTable(analysis, queries, statement.subject());
    target.removeRows(statement.alias(), statement.condition(), writes);
    writes.setStatementName(statement.subject(), "DELETE");
    target.recordWrite(writes);
  }
}
