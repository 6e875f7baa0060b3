package dev.keelson.planner.job;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.SqlException;
import dev.keelson.planner.analysis.ScriptAnalysis;
import dev.keelson.planner.analysis.ScriptAnalyzer;
import dev.keelson.planner.analysis.Table;
import dev.keelson.planner.analysis.ViewFill;
import dev.keelson.planner.catalog.Catalog;
import dev.keelson.planner.scan.SplitListing;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.plan.BoundedView;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.CatalogTransaction;
import dev.keelson.protocol.plan.ComputedResults;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.ViewInput;
import dev.keelson.protocol.plan.ViewJob;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.TableCapability;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Compiles a script into a job. */
public final class ScriptPlanner {
  /**
   * {@code isRepeatable} is false if the plan holds the current time or a description of the
   * catalog.
   */
  record PlannedScript(JobPlan plan, boolean isRepeatable) {}

  private ScriptPlanner() {}

  static ConnectorContext createJobContext(ScriptRequest request, ConnectorContext context) {
    return context
        .withSharedInputVersions()
        .withPlannedJob(request.jobId())
        .withResume(request.resumesUnchangedScript());
  }

  /**
   * Plans a script and pins its input files. Blocks on storage; thread-safe.
   *
   * @throws SqlException if a statement is invalid
   * @throws KeelsonException if a definition is invalid or an input is unreadable
   */
  public static JobPlan planScript(ScriptRequest request, ConnectorContext context) {
    ConnectorContext jobContext = createJobContext(request, context);
    return planScript(request, jobContext, new ConnectorRegistry(jobContext)).plan();
  }

  /**
   * Returns the current columns of the tables and views that {@code view} of {@code catalog} names.
   * Blocks on storage; thread-safe.
   *
   * @throws KeelsonException if the view is unreadable
   */
  public static List<ViewInput> listViewInputs(
      CatalogEntry view, Catalog catalog, ConnectorContext context) {
    ScriptRequest request =
        new ScriptRequest("view-inputs", "", Map.of(), "/", 0).withCatalog(catalog);
    ConnectorContext jobContext = createJobContext(request, context);
    try (ScriptAnalyzer analyzer =
        new ScriptAnalyzer(
            request, jobContext, new ConnectorRegistry(jobContext), OptimizedPlan::optimizePlan)) {
      return analyzer.listViewInputs(view);
    }
  }

  static PlannedScript planScript(
      ScriptRequest request, ConnectorContext jobContext, ConnectorRegistry connectors) {

    try (ScriptAnalyzer analyzer =
        new ScriptAnalyzer(request, jobContext, connectors, OptimizedPlan::optimizePlan)) {
      ScriptAnalysis analysis = analyzer.analyzeScript();
      JobPlan plan =
          analysis
              .findViewJob()
              .map(view -> planViewJob(analysis, view))
              .orElseGet(() -> planJob(analysis));
      if (!plan.hasStream()) {
        plan = plan.toBuilder().putAllLinesByRelation(analyzer.getLinesByRelation()).build();
      }
      CatalogTransaction transaction = analysis.buildCatalogTransaction(plan.hasStream());
      return new PlannedScript(
          transaction.getSerializedSize() == 0
              ? plan
              : plan.toBuilder().setCatalogTransaction(transaction).build(),
          !analysis.readsMetadata() && !analysis.getScope().readsCurrentTime());
    }
  }

  private static JobPlan planViewJob(ScriptAnalysis analysis, ViewJob view) {
    if (analysis.getWrites().getPlan().roots().size() > (view.getIsUnresolved() ? 0 : 1)
        || (view.getIsUnresolved() && analysis.buildCatalogTransaction(false).getHasDdl())) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "A script that fills a materialized view can have no other query or output, and one that refreshes it no other change of the catalog");
    }
    if (!view.getIsUnresolved() && analysis.getRequest().resume().isEmpty()) {
      return new ViewFill(analysis, view).planFill(() -> planJob(analysis));
    }
    JobPlan.Builder job =
        view.getIsUnresolved()
            ? JobPlan.newBuilder()
                .setSettings(analysis.getSettings())
                .setComputedResults(ComputedResults.getDefaultInstance())
            : planJob(analysis).toBuilder();
    return job.setViewJob(view).build();
  }

  private static JobPlan planJob(ScriptAnalysis analysis) {
    new DeadLetterSinks(analysis).addBatchSink();
    WritePlanner writes = analysis.getWrites();
    Map<String, BoundedView> boundedViews = analysis.listBoundedViews();
    OptimizedPlan optimized =
        OptimizedPlan.optimizePlan(analysis, writes.getPlan(), writes.getSinks());
    boolean isStream = analysis.getScans().readsUnboundedTable(optimized.plan());
    if (isStream && writes.findCorrection().orElse(null) instanceof Token table) {
      throw table.createError(
          ErrorCode.UNSUPPORTED,
          "A stream job cannot remove rows of table %s, alter it or maintain it; do that in a script whose tables are all bounded"
              .formatted(table.value()));
    }
    if (isStream) {
      rejectExternalSinks(analysis);
    }
    writes.applyRequiredConditions();
    writes.applyPrimaryKeys(analysis.getScans());
    writes.applyColumnConstraints(isStream);
    if (analysis.getProfiledStatement().orElse(null) instanceof Token statement
        && (isStream || writes.getSinks().size() + writes.getResults().size() > 1)) {
      throw statement.createError(
          ErrorCode.UNSUPPORTED,
          "EXPLAIN ANALYZE expects bounded tables, and no other query or output in its script");
    }

    DeliveryChecks.checkKeyedLoad(optimized.fileSelections());

    JobPlan.Builder job =
        JobPlan.newBuilder().setSettings(analysis.getSettings()).addAllResults(writes.getResults());

    job.addAllWarnings(new ClauseChecks(analysis, optimized.plan()).checkClauses(isStream));
    job.addAllWarnings(SplitListing.listWarnings(optimized.splits().keySet(), analysis.getScans()));
    job.addAllWarnings(analysis.getInformationScans().listWarnings());
    boolean mayNeedNoWorker =
        analysis.getProfiledStatement().isEmpty()
            && (analysis.readsMetadata() || optimized.plan().roots().isEmpty());
    if (mayNeedNoWorker
        && MetadataExecution.computeResults(optimized.plan()).orElse(null)
            instanceof ComputedResults results) {
      return job.setComputedResults(results).build();
    }
    return isStream
        ? new StreamJobPlanner(analysis, optimized, boundedViews).planJob(job)
        : new BatchJobPlanner(analysis, optimized).planJob(job);
  }

  /** Each commit adds a snapshot to such a table, and Keelson does not expire them. */
  private static void rejectExternalSinks(ScriptAnalysis analysis) {
    Stream.concat(
            analysis.getWrites().getSinks().stream().map(SinkDefinition::getTable),
            analysis.findDeadLetterTable().map(Table::getSinkDefinition).stream())
        .filter(table -> Connectors.hasCapability(table, TableCapability.HAS_CATALOG))
        .findFirst()
        .ifPresent(
            table -> {
              throw new KeelsonException(
                  ErrorCode.UNSUPPORTED,
                  "A stream job cannot change %s, which is in an external catalog; use a batch job"
                      .formatted(table.getName()));
            });
  }
}
