package dev.keelson.planner.job;

import dev.keelson.planner.analysis.ScriptAnalysis;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.optimizer.Optimizer;
import dev.keelson.planner.scan.SplitListing;
import dev.keelson.planner.script.JobOptions;
import dev.keelson.planner.stage.RemainingPlan;
import dev.keelson.planner.stage.StageProfiles;
import dev.keelson.planner.write.ReadSets;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.TableSink;

/** Plans a job whose tables are all bounded. */
record BatchJobPlanner(ScriptAnalysis analysis, OptimizedPlan optimized) {
  /** Completes {@code job}, which has the settings and results. */
  JobPlan planJob(JobPlan.Builder job) {
    LogicalPlan plan = optimized.plan();
    job.addAllWarnings(analysis.getScope().getRandomCalls().listWarnings());
    addSinks(job);
    job.addAllTableCopies(
        SplitListing.listTableCopies(optimized.splits().keySet(), analysis.getScans(), false));
    Optimizer.closeRecursions(plan);
    RemainingPlan state =
        new RemainingPlan(
            plan,
            optimized.splits(),
            JobOptions.getStageOptions(job.getSettings().getOptionsMap()));
    if (analysis.getProfiledStatement().isPresent()) {
      state.startAnalysis();
      job.clearResults()
          .addResultsBuilder()
          .addAllColumns(TypeCodec.encodeFields(StageProfiles.RESULT_COLUMNS));
    }
    return job.setBatchPlannerState(state.encodeState()).build();
  }

  private void addSinks(JobPlan.Builder job) {
    ReadSets readSets = new ReadSets(optimized.plan(), analysis.getScans());
    for (SinkDefinition sink : analysis.getWrites().getSinks()) {
      TableSink table = analysis.getConnectors().createSink(sink);
      job.addSinks(
              readSets.addReadSet(sink, table, optimized.checkedScans().get(job.getSinksCount())))
          .addAllWarnings(table.listWarnings());
    }
  }
}
