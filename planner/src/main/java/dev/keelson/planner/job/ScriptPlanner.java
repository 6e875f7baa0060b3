package dev.keelson.planner.job;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.SqlException;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.spi.ConnectorContext;

/** Compiles a script into a job. */
public final class ScriptPlanner {
  private ScriptPlanner() {}

  /**
   * Plans a script and pins its input files. Blocks on storage; thread-safe.
   *
   * @throws SqlException if a statement is invalid
   * @throws KeelsonException if a definition is invalid or an input is unreadable
   */
  public static JobPlan planScript(ScriptRequest request, ConnectorContext context) {
    return new JobCompiler(request, context.withSharedInputVersions()).compileJob();
  }
}
