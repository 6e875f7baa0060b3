package dev.keelson.master.stream.resume;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.SqlException;
import dev.keelson.planner.logical.PlanningRules;
import dev.keelson.planner.state.StateDescriber;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.JobPlan;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Plans the script of a job that resumes another. {@code ScriptRequest} explains the parameters.
 */
public interface SuccessorPlanner {
  JobPlan planScript(
      PlanningRules rules,
      Map<String, List<FieldDescriptor>> columnsByTable,
      Map<String, Set<Expression>> conditionsByTable)
      throws InterruptedException;

  default JobPlan planScript(PlanningRules rules) throws InterruptedException {
    return planScript(rules, Map.of(), Map.of());
  }

  /**
   * Plans the script with the table columns of {@code predecessor}, if it keeps that job's plan.
   */
  default JobPlan planSuccessor(PlanningRules rules, Predecessor predecessor)
      throws InterruptedException {
    JobPlan plan = planScript(rules);
    Map<String, List<FieldDescriptor>> columnsByTable =
        ResumedStream.findFormerColumns(plan, predecessor);
    if (!columnsByTable.isEmpty()) {
      try {
        plan =
            planScript(
                rules,
                columnsByTable,
                StateDescriber.findCommonConditions(predecessor.plan().orElseThrow().getStream()));
      } catch (SqlException e) {
        throw new KeelsonException(
            e.getErrorCode(),
            "The state of job %s needs the former column types of the tables %s. Restore those, or start a new job: %s"
                .formatted(predecessor.job().getJobId(), columnsByTable.keySet(), e.getMessage()),
            e);
      }
    }
    return ResumedStream.keepSinkColumns(plan, predecessor);
  }
}
