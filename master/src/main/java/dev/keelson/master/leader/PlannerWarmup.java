package dev.keelson.master.leader;

import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.job.ScriptPlanner;
import dev.keelson.planner.stage.StagePlanner;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.spi.ConnectorContext;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the planner's classes on every master, so that a new leader's first job does not wait for
 * that.
 */
public final class PlannerWarmup {
  private static final Logger logger = LoggerFactory.getLogger(PlannerWarmup.class);
  private static final int REPETITION_COUNT = 3;
  private static final String SCRIPT =
      """
      CREATE VIEW facts AS SELECT * FROM (VALUES
        (1, 'a', 1.5, TIMESTAMP '2000-01-01 00:00:00'), (2, 'b', 2.5, TIMESTAMP '2000-01-02 00:00:00')) t(id, name, amount, seen);
      SELECT name, total, ROW_NUMBER() OVER (PARTITION BY name ORDER BY total DESC) AS row_index
      FROM (
        SELECT a.name, CAST(a.seen AS DATE) AS seen_date, COUNT(DISTINCT b.id) AS id_count,
          SUM(CASE WHEN b.id > 1 THEN a.amount * 2 ELSE 0 END) AS total
        FROM facts a LEFT JOIN facts b ON a.id = b.id
        WHERE a.name IN ('a', 'b') AND EXISTS (SELECT 1 FROM facts c WHERE c.id = a.id)
        GROUP BY a.name, CAST(a.seen AS DATE)) totals
      ORDER BY total LIMIT 10;
      """;

  private PlannerWarmup() {}

  /** Plans a script that reads no table. Blocks. */
  public static void planSampleJobs(ConnectorContext context) {
    ClusterShape shape = new ClusterShape(2, 4, 1 << 30);
    try {
      for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
        JobPlan plan =
            ScriptPlanner.planScript(
                new ScriptRequest("warmup", SCRIPT, Map.of(), "/", 0), context);
        var _ = StagePlanner.planNextStep(plan.getBatchPlannerState(), List.of(), shape);
      }
    } catch (RuntimeException e) {
      logger.warn("The planner's warm-up failed: {}", e.toString());
    }
  }
}
