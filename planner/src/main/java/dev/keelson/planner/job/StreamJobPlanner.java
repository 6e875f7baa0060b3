package dev.keelson.planner.job;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.stream.SourceFilter;
import dev.keelson.planner.ResumeContext;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.analysis.ScriptAnalysis;
import dev.keelson.planner.analysis.Table;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.scan.SplitListing;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.planner.stream.StreamPlanner;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.option.StreamOptions;
import java.util.List;
import java.util.Optional;

/** Plans a job that reads an unbounded table. */
record StreamJobPlanner(ScriptAnalysis analysis, OptimizedPlan optimized) {
  /** Completes {@code job}, which has the settings and results. */
  JobPlan planJob(JobPlan.Builder job) {
    LogicalPlan plan = optimized.plan();
    if (plan.listNodes().stream().anyMatch(node -> node.getOperator().hasRecursion())) {
      throw new KeelsonException(ErrorCode.UNSUPPORTED, "A stream job cannot use WITH RECURSIVE");
    }
    ScriptRequest request = analysis.getRequest();
    job.addAllTableCopies(
        SplitListing.listTableCopies(optimized.splits().keySet(), analysis.getScans(), true));
    StreamPlanner planner =
        new StreamPlanner(
            plan,
            analysis.getScans(),
            optimized.splits(),
            job.getSettings().getOptionsMap(),
            addDeadLetterSink());
    ResumeContext resume = request.resume().orElse(ResumeContext.EMPTY);
    job.setStream(
        planner.planStream(resume.operatorIds(), resume.sourceIds(), resume.rules().sqlVersion()));
    job.getStreamBuilder()
        .getSettingsBuilder()
        .addAllUnprunedTableNames(resume.columnsByTable().keySet())
        .setMixesTextWithNumbers(analysis.getStreamFindings().mixesTextWithNumbers());
    return job.addAllSinks(analysis.getWrites().getSinks()).build();
  }

  /** Adds the sink of the dead-letter table to the outputs, if the job has one, and returns it. */
  private Optional<LogicalNode> addDeadLetterSink() {
    String name =
        StreamOptions.DEAD_LETTER_TABLE.getValue(analysis.getOptions().getValues()).orElse(null);
    if (name == null) {
      return Optional.empty();
    }
    WritePlanner writes = analysis.getWrites();
    int sinkCount = writes.getSinks().size();
    if (analysis.findDeadLetterTable().orElse(null) instanceof Table table
        && table.getSinkDefinition().getPrimaryKeyCount() == 0
        && List.of(List.of(), SourceFilter.DEAD_LETTER_COLUMNS)
            .contains(TypeCodec.decodeFields(table.getSinkDefinition().getColumnsList()))) {
      View deadLetters =
          new View(SourceFilter.DEAD_LETTER_COLUMNS, StreamPlanner.createDeadLetterNode());
      writes.addSink(
          table.getName(), table.getSinkDefinition(), Mode.APPEND, List.of(), deadLetters);
    }
    if (writes.getSinks().size() == sinkCount) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Option '%s' is '%s'; expected a declared table that has no column list and no INSERT"
              .formatted(StreamOptions.DEAD_LETTER_TABLE, name));
    }
    return Optional.of(writes.getPlan().roots().getLast());
  }
}
