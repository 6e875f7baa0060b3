package dev.keelson.planner.job;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import dev.keelson.planner.analysis.ScriptAnalysis;
import dev.keelson.planner.logical.CallVersions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.optimizer.Optimizer;
import dev.keelson.planner.scan.FileSelection;
import dev.keelson.planner.scan.RuntimeSelections;
import dev.keelson.planner.scan.SplitListing;
import dev.keelson.planner.scan.SplitStatistics;
import dev.keelson.planner.scan.TableScans;
import dev.keelson.planner.write.OverwrittenScans;
import dev.keelson.protocol.plan.ReadSet;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.planner.PinnedSplit;
import dev.keelson.spi.option.BatchOptions;
import dev.keelson.spi.option.BatchOptions.UnwrittenPartitionPolicy;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * An optimized plan whose input is pinned.
 *
 * @param splits the splits of each scan of a bounded table
 * @param checkedScans by sink index, the scans whose partitions the commit of an overwrite checks
 * @param fileSelections the references to bounded tables, if the job has a load key
 * @param fileAssertions roots outside {@code plan} that read its nodes; see {@link DeliveryChecks}
 */
record OptimizedPlan(
    LogicalPlan plan,
    Map<LogicalNode, List<PinnedSplit>> splits,
    SetMultimap<Integer, ReadSet.Scan> checkedScans,
    List<FileSelection> fileSelections,
    List<LogicalNode> fileAssertions) {
  /** Optimizes {@code plan} in place, and lists its splits. */
  static OptimizedPlan optimizePlan(ScriptAnalysis analysis, LogicalPlan plan) {
    return optimizePlan(analysis, plan, List.of());
  }

  /** Also refuses an empty export that would remove rows of the {@code sinks} of a job. */
  static OptimizedPlan optimizePlan(
      ScriptAnalysis analysis, LogicalPlan plan, List<SinkDefinition> sinks) {
    TableScans scans = analysis.getScans();

    new CallVersions(analysis.getScope().getRules()).markPlan(plan);

    Optimizer.simplifyPlan(plan, scans.readsUnboundedTable());
    analysis.getInformationScans().resolveScans(plan);
    boolean checksOverwrites =
        !scans.readsUnboundedTable()
            && BatchOptions.UNWRITTEN_PARTITIONS.getValue(analysis.getOptions().getValues())
                == UnwrittenPartitionPolicy.FAIL;
    SetMultimap<Integer, ReadSet.Scan> checkedScans =
        checksOverwrites
            ? new OverwrittenScans(analysis.getConnectors(), scans).findScans(plan)
            : ImmutableSetMultimap.of();
    Map<LogicalNode, List<PinnedSplit>> splits =
        SplitListing.listSplits(plan, scans, analysis.getRequest());
    EmptyInputCheck.checkScans(plan, scans, sinks);
    List<FileSelection> fileSelections =
        BatchOptions.LOAD_KEY.getValue(analysis.getOptions().getValues()).isPresent()
            ? FileSelection.listSelections(plan, scans)
            : List.of();
    boolean isBounded =
        plan.listNodes().stream()
            .allMatch(node -> !node.getOperator().hasScan() || splits.containsKey(node));
    List<LogicalNode> fileAssertions =
        isBounded && !fileSelections.isEmpty()
            ? RuntimeSelections.listRequirements(plan, scans).stream()
                .map(DeliveryChecks::createAssertion)
                .toList()
            : List.of();
    Optimizer.finishPlan(
        new LogicalPlan(Nodes.concatenate(plan.roots(), fileAssertions)),
        isBounded ? Optional.of(new SplitStatistics(splits, scans)) : Optional.empty());
    return new OptimizedPlan(plan, splits, checkedScans, fileSelections, fileAssertions);
  }
}
