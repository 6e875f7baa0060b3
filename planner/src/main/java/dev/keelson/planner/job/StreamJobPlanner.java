package dev.keelson.planner.job;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.ResumeContext;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.analysis.ScriptAnalysis;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.scan.SplitListing;
import dev.keelson.planner.stream.FiniteScans;
import dev.keelson.planner.stream.StreamPlanner;
import dev.keelson.protocol.plan.BoundedView;
import dev.keelson.protocol.plan.JobPlan;
import java.util.Map;

/** Plans a job that reads an unbounded table. */
record StreamJobPlanner(
    ScriptAnalysis analysis, OptimizedPlan optimized, Map<String, BoundedView> boundedViews) {
  /** Completes {@code job}, which has the settings and results. */
  JobPlan planJob(JobPlan.Builder job) {
    LogicalPlan plan = optimized.plan();
    if (plan.listNodes().stream().anyMatch(node -> node.getOperator().hasRecursion())) {
      throw new KeelsonException(ErrorCode.UNSUPPORTED, "A stream job cannot use WITH RECURSIVE");
    }
    ScriptRequest request = analysis.getRequest();
    job.addAllTableCopies(
        SplitListing.listTableCopies(optimized.splits().keySet(), analysis.getScans(), true));
    FiniteScans.convertScans(
        plan, analysis.getScans(), optimized.splits(), analysis.getConnectors());
    StreamPlanner planner =
        new StreamPlanner(
            plan,
            analysis.getScans(),
            optimized.splits(),
            job.getSettings().getOptionsMap(),
            new DeadLetterSinks(analysis).addStreamSink());
    ResumeContext resume = request.resume().orElse(ResumeContext.EMPTY);
    job.setStream(
        planner.planStream(resume.operatorIds(), resume.sourceIds(), resume.rules().sqlVersion()));
    job.getStreamBuilder()
        .getSettingsBuilder()
        .putAllBoundedViews(boundedViews)
        .addAllUnprunedTableNames(resume.columnsByTable().keySet())
        .setMixesTextWithNumbers(analysis.getStreamFindings().mixesTextWithNumbers());
    return job.addAllSinks(analysis.getWrites().getSinks()).build();
  }
}
