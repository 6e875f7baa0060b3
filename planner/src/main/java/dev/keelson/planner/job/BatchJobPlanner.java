package dev.keelson.planner.job;

import dev.keelson.planner.analysis.ScriptAnalysis;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.optimizer.Optimizer;
import dev.keelson.planner.scan.SplitListing;
import dev.keelson.planner.stage.RemainingPlan;
import dev.keelson.planner.stage.StageProfiles;
import dev.keelson.planner.write.ReadSets;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.planner.PinnedSplit;
import dev.keelson.protocol.planner.StageOptions;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.option.BatchOptions;
import java.util.List;
import java.util.Map;

/** Plans a job whose tables are all bounded. */
record BatchJobPlanner(ScriptAnalysis analysis, OptimizedPlan optimized) {
  /** Completes {@code job}, which has the settings and results. */
  JobPlan planJob(JobPlan.Builder job) {
    LogicalPlan plan = optimized.plan();
    job.addAllWarnings(analysis.getScope().getRandomCalls().listWarnings());
    addSinks(job);
    plan.roots().stream()
        .filter(root -> root.getOperator().getSink().hasRowRemoval())
        .forEach(this::addScannedRowCount);
    job.addAllTableCopies(
        SplitListing.listTableCopies(optimized.splits().keySet(), analysis.getScans(), false));
    DeliveryChecks.attachAssertions(plan, optimized.fileAssertions());
    Optimizer.closeRecursions(plan);
    RemainingPlan state =
        new RemainingPlan(
            plan, optimized.splits(), createStageOptions(job.getSettings().getOptionsMap()));
    if (analysis.getProfiledStatement().isPresent()) {
      state.startAnalysis();
      job.clearResults()
          .addResultsBuilder()
          .addAllColumns(TypeCodec.encodeFields(StageProfiles.RESULT_COLUMNS));
    }
    return job.setBatchPlannerState(state.encodeState()).build();
  }

  private void addScannedRowCount(LogicalNode removal) {
    long rowCount =
        new LogicalPlan(List.of(removal))
            .listNodes().stream()
                .filter(node -> node.getOperator().getScan().getTable().getHasRowIds())
                .flatMap(scan -> optimized.splits().getOrDefault(scan, List.of()).stream())
                .mapToLong(PinnedSplit::getRowCount)
                .sum();
    PlanNode.Builder operator = removal.getOperator().toBuilder();
    operator.getSinkBuilder().getRowRemovalBuilder().setScannedRowCount(rowCount);
    removal.setOperator(operator);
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

  /** Returns what the stage planner reads from {@code options}; 0 stands for an unset option. */
  private static StageOptions createStageOptions(Map<String, String> options) {
    return StageOptions.newBuilder()
        .setFixedPartitionCount(BatchOptions.SHUFFLE_PARTITIONS.getValue(options).orElse(0))
        .setMaxBroadcastRowCount(BatchOptions.BROADCAST_MAX_ROWS.getValue(options))
        .setMaxScanTaskRowCount(BatchOptions.SCAN_MAX_TASK_ROWS.getValue(options).orElse(0))
        .setMinHotRowCount(BatchOptions.SKEW_MIN_ROWS.getValue(options))
        .setLookupMode(
            StageOptions.RuleMode.valueOf(BatchOptions.LOOKUP_JOINS.getValue(options).name()))
        .setFingerprintMode(
            StageOptions.RuleMode.valueOf(
                BatchOptions.DEDUPLICATION_FINGERPRINTS.getValue(options).name()))
        .build();
  }
}
