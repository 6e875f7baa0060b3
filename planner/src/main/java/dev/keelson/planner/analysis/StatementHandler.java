package dev.keelson.planner.analysis;

import dev.keelson.planner.script.Statement;
import dev.keelson.planner.write.WritePlanner;

/**
 * Applies one kind of statement to a {@link ScriptAnalysis}. A script may be planned more than
 * once, so a handler only describes a change of stored data and never makes it.
 */
interface StatementHandler<S extends Statement> {
  /**
   * Applies {@code statement}.
   *
   * @param writes receives the statement's outputs: those of the job, or under EXPLAIN ones that
   *     are only printed
   */
  void handleStatement(S statement, WritePlanner writes);
}
