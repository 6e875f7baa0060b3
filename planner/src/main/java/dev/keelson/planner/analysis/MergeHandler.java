package dev.keelson.planner.analysis;

import dev.keelson.planner.script.Correction;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.Relation;
import dev.keelson.planner.write.ColumnAssignment;
import dev.keelson.planner.write.WritePlanner;

/** Changes the rows of a table by the rows of a source that they match. */
record MergeHandler(ScriptAnalysis analysis, QueryAnalyzer queries)
    implements StatementHandler<Correction.Merge> {
  @Override
  public void handleStatement(Correction.Merge statement, WritePlanner writes) {
    Token name = statement.subject();
    CorrectedTable target = CorrectedTable.resolveTable(analysis, queries, name);
    Relation.View source = queries.compileOutput(name, statement.source(), name.value());
    if (!statement.sourceColumnNames().isEmpty()) {
      source =
          ColumnAssignment.nameColumns(
              statement.sourceAlias().orElseThrow(), statement.sourceColumnNames(), source);
    }
    new MergePlanner(statement, target, source).addWrites(writes);
    writes.setStatementName(statement.subject(), "MERGE");
    target.recordWrite(writes);
  }
}
