package dev.keelson.planner.analysis;

import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.PlanPrinter;
import dev.keelson.planner.script.Statement;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.planner.write.WritePlanner;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Returns the plan of a statement instead of running it, or with ANALYZE runs and profiles it.
 *
 * @param dispatcher handles the explained statement
 */
record ExplainHandler(
    ScriptAnalysis analysis,
    StatementHandler<Statement> dispatcher,
    BiConsumer<ScriptAnalysis, LogicalPlan> optimizer)
    implements StatementHandler<Statement.Explain> {
  @Override
  public void handleStatement(Statement.Explain statement, WritePlanner writes) {
    if (statement.isAnalysis()) {
      analysis.setProfiledStatement(statement.subject());
      dispatcher.handleStatement(statement.statement(), writes);
    } else {
      writes.addResult(explainStatement(statement.statement()));
    }
  }

  private View explainStatement(Statement statement) {
    analysis.markExplained();
    WritePlanner explained = new WritePlanner(analysis.getConnectors(), analysis.getScope());
    dispatcher.handleStatement(statement, explained);
    // The optimizer changes nodes in place, and the job may also use the statement's views.
    LogicalPlan plan = analysis.getScans().copyPlan(explained.getPlan());
    optimizer.accept(analysis, plan);
    return View.createText(
        List.of("plan"), PlanPrinter.printPlan(plan).stream().map(List::of).toList());
  }
}
