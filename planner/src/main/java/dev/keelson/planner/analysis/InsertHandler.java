package dev.keelson.planner.analysis;

import dev.keelson.planner.script.Statement;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;

/** Writes the rows of a query to a declared table. */
record InsertHandler(ScriptAnalysis analysis, QueryAnalyzer queries)
    implements StatementHandler<Statement.Insert> {
  @Override
  public void handleStatement(Statement.Insert statement, WritePlanner writes) {
    Token name = statement.subject();
    Table table = analysis.getInsertTarget(name);
    Mode mode = table.getSinkMode(statement.isOverwrite());
    TableDefinition definition = table.getSinkDefinition();
    if (statement.columnNames().isEmpty()) {
      table.checkPositionalInsert();
    }
    writes.addSink(
        name,
        definition,
        mode,
        statement.columnNames(),
        queries.compileOutput(name, statement.query(), name.value()));
    if (writes.equals(analysis.getWrites())) {
      table.markWritten();
      queries.getStaleReads().addWrite(name, definition);
    }
  }
}
