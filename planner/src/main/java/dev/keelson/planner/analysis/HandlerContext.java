package dev.keelson.planner.analysis;

import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.script.Statement;
import java.util.function.BiConsumer;

/**
 * What the statement handlers of one script can use.
 *
 * @param optimizer optimizes, in place, the plan that an EXPLAIN prints
 * @param dispatcher handles a nested statement
 */
record HandlerContext(
    ScriptAnalysis analysis,
    QueryAnalyzer queries,
    UserJars jars,
    BiConsumer<ScriptAnalysis, LogicalPlan> optimizer,
    StatementHandler<Statement> dispatcher) {}
