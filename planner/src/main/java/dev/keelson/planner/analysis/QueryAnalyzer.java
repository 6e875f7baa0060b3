package dev.keelson.planner.analysis;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.optimizer.SinkOrdering;
import dev.keelson.planner.script.QueryText;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.QueryCompiler;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.planner.sql.ScriptScope;
import dev.keelson.spi.TableSource;
import java.util.List;

/**
 * Compiles the queries in a script's statements, and tracks which tables earlier statements write.
 */
final class QueryAnalyzer {
  private final ScriptAnalysis analysis;
  private final StaleReadCheck staleReads;

  QueryAnalyzer(ScriptAnalysis analysis) {
    this.analysis = analysis;
    this.staleReads = new StaleReadCheck(analysis.getConnectors(), analysis.getScans());
  }

  StaleReadCheck getStaleReads() {
    return staleReads;
  }

  View compileQuery(QueryText query, String name) {
    ScriptScope scope = analysis.getScope();
    int modifiedStarCount = scope.getModifiedStarCount();
    int plainStarCount = scope.getPlainStarCount();
    View view =
        QueryCompiler.compileQuery(
            query,
            name,
            scope,
            analysis.getRequest().submissionTimeMicros(),
            analysis.getStreamFindings());
    if (scope.getModifiedStarCount() > modifiedStarCount) {
      listSources(view).forEach(TableSource::requireCompleteSchema);
    } else if (scope.getPlainStarCount() > plainStarCount) {
      listSources(view).forEach(TableSource::recordStar);
    }
    return view;
  }

  private List<TableSource> listSources(View view) {
    return analysis.getScans().listSources(new LogicalPlan(List.of(view.node())));
  }

  /** Compiles the query of a statement that returns or writes rows. */
  View compileOutput(Token statement, QueryText query, String name) {
    View rows = compileQuery(query, name);
    checkOutput(statement, rows, name);
    return rows;
  }

  void checkOutput(Token statement, View rows, String name) {
    staleReads.checkQuery(statement, rows.node());
    if (SinkOrdering.hasUnlimitedOrder(rows.node())) {
      analysis
          .getStreamFindings()
          .addError(
              statement.createError(
                  ErrorCode.UNSUPPORTED,
                  "A stream job writes its rows as they arrive, so it cannot sort %s; remove the ORDER BY, or add a LIMIT to select the first rows"
                      .formatted(name)));
    }
  }
}
