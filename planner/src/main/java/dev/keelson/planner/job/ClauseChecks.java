package dev.keelson.planner.job;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.analysis.ScriptAnalysis;
import dev.keelson.planner.analysis.Table;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.SinkLoops;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.stream.FiniteScans;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.option.StreamOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Refuses each clause of a script that would not have the effect that its author expects. */
record ClauseChecks(ScriptAnalysis analysis, LogicalPlan plan) {
  /**
   * Returns the refusals as warnings if the job resumes an unchanged script, and otherwise throws
   * the first. A job that reads its own output is always refused.
   */
  List<String> checkClauses(boolean isStream) {
    List<String> warnings = new ArrayList<>();
    for (Runnable check : listChecks(isStream)) {
      try {
        check.run();
      } catch (KeelsonException e) {
        if (!analysis.getRequest().resumesUnchangedScript()) {
          throw e;
        }
        // An error would make the checkpoint of a job that an earlier version accepted unresumable.
        warnings.add(
            "The job resumes, but a new job with this script is refused: " + e.getMessage());
      }
    }
    if (isStream) {
      // An unchanged resume is refused too, because the job would continue to duplicate events.
      rejectDiscoveredSinks();
    }
    return warnings;
  }

  private List<Runnable> listChecks(boolean isStream) {
    List<Runnable> checks = new ArrayList<>();
    if (!analysis.hasExplain()) {
      checks.add(() -> analysis.getOptions().validateJobKind(isStream));
      analysis.getTables().forEach(table -> checks.add(table::validateUse));
    }
    for (SinkDefinition sink : analysis.getWrites().getSinks()) {
      checks.add(() -> Connectors.getConnector(sink.getTable()).validateSubmittedSink(sink));
    }
    for (LogicalNode node : plan.listNodes()) {
      TableDefinition table = node.getOperator().getScan().getTable();
      if (analysis.getScans().getSource(node) != null && Connectors.hasConnector(table)) {
        checks.add(() -> Connectors.getConnector(table).validateSubmittedSource(table));
      }
      if (analysis.getScans().getSource(node) instanceof TableSource.Bounded source
          && !analysis.getWrites().getSinks().isEmpty()) {
        checks.add(source::checkStorableColumns);
      }
    }
    if (isStream) {
      for (KeelsonException error : analysis.getStreamFindings().getErrors()) {
        checks.add(
            () -> {
              throw error;
            });
      }
      checks.add(this::validateSnapshotTables);
    }
    return checks;
  }

  /** A job that reads its own output would process each event again at every checkpoint. */
  private void rejectDiscoveredSinks() {
    SinkLoops loops = new SinkLoops(analysis.getConnectors());
    for (LogicalNode root : plan.roots()) {
      if (root.getOperator().hasSink()) {
        loops.addSink(
            root.getOperator().getSink().getSink().getTable(),
            listUnboundedTables(new LogicalPlan(List.of(root))));
      }
    }
    analysis
        .findDeadLetterTable()
        .ifPresent(table -> loops.addSink(table.getSinkDefinition(), listUnboundedTables(plan)));
    loops.rejectLoops();
  }

  private List<TableDefinition> listUnboundedTables(LogicalPlan subplan) {
    return subplan.listNodes().stream()
        .filter(node -> analysis.getScans().getSource(node) instanceof TableSource.Unbounded)
        .map(node -> node.getOperator().getScan().getTable())
        .toList();
  }

  /**
   * A stream job never sees a change of a bounded table, so the script must say that it means that.
   */
  private void validateSnapshotTables() {
    Set<String> snapshotNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    snapshotNames.addAll(StreamOptions.SNAPSHOT_TABLES.getValue(analysis.getOptions().getValues()));
    Set<LogicalNode> finiteScans = FiniteScans.findScans(plan, analysis.getScans());
    Set<TableSource> scannedSources =
        plan.listNodes().stream()
            .filter(node -> !finiteScans.contains(node))
            .map(analysis.getScans()::getSource)
            .filter(Objects::nonNull)
            .collect(Collectors.toSet());
    for (Table table : analysis.getTables()) {
      Token name = table.getName();
      if (table.isReadAsSnapshot(scannedSources)
          && !snapshotNames.contains(name.value())
          && !snapshotNames.contains(name.getTableName().simpleName())) {
        throw name.createError(
            ErrorCode.UNSUPPORTED,
            ("A stream job reads the bounded table %s once, at submission, and by default fails once it has changed. "
                    + "If that is intended, list the table in SET '%s' = '%1$s'")
                .formatted(name.value(), StreamOptions.SNAPSHOT_TABLES));
      }
    }
  }
}
