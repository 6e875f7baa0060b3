package dev.keelson.planner.analysis;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.script.Statement;
import dev.keelson.planner.script.Statement.ConflictPolicy;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.List;

/** Writes a new table. Later statements read its rows, although the job has not committed them. */
record CreateTableAsHandler(ScriptAnalysis analysis, QueryAnalyzer queries)
    implements StatementHandler<Statement.CreateTableAs> {
  @Override
  public void handleStatement(Statement.CreateTableAs statement, WritePlanner writes) {
    Token name = statement.subject();
    ConflictPolicy policy = statement.declaration().conflictPolicy();
    if (policy == ConflictPolicy.IGNORE) {
      throw name.createError(
          ErrorCode.UNSUPPORTED, "CREATE TABLE IF NOT EXISTS ... AS is not supported");
    }
    Declarations.acceptRelationName(analysis.getScope(), name, policy);
    TableDefinition table =
        Declarations.resolvePaths(statement.declaration(), analysis.getRequest());
    View rows =
        writes.addSink(
            name,
            table,
            policy == ConflictPolicy.REPLACE ? Mode.REPLACE : Mode.CREATE,
            List.of(),
            queries.compileOutput(name, statement.query(), name.value()));
    if (writes.equals(analysis.getWrites())) {
      analysis.getScope().putRelation(name.value(), rows);
      queries.getStaleReads().addWrite(name, table);
      queries.getStaleReads().addCreatedTable(rows.node());
    }
  }
}
