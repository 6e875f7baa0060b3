package dev.keelson.planner.job;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.stream.DeadLetterWriter;
import dev.keelson.planner.analysis.ScriptAnalysis;
import dev.keelson.planner.analysis.Table;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.scan.TableScans;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.planner.stream.StreamPlanner;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.MalformedRecords;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.option.BatchOptions;
import dev.keelson.spi.option.JobOption;
import dev.keelson.spi.option.StreamOptions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Adds the sink of a job's dead-letter table. See journal/file-loading.md. */
record DeadLetterSinks(ScriptAnalysis analysis) {
  /**
   * Makes the scans of a batch job skip malformed records, and writes these. Precedes the
   * optimization.
   */
  void addBatchSink() {
    if (BatchOptions.DEAD_LETTER_TABLE.getValue(analysis.getOptions().getValues()).isEmpty()) {
      return;
    }
    TableScans scans = analysis.getScans();
    LogicalPlan plan = analysis.getWrites().getPlan();
    analysis.getOptions().validateJobKind(scans.readsUnboundedTable(plan));
    Map<TableSource, LogicalNode> reportsBySource = new LinkedHashMap<>();
    for (LogicalNode node : plan.listNodes()) {
      TableDefinition table = node.getOperator().getScan().getTable();
      if (scans.getSource(node) instanceof TableSource.Bounded source
          && Connectors.hasConnector(table)
          && Connectors.hasCapability(table, TableCapability.REPORTS_MALFORMED_RECORDS)) {
        reportsBySource.computeIfAbsent(source, _ -> createReport(source, table));
        PlanNode.Builder operator = node.getOperator().toBuilder();
        operator.getScanBuilder().getTableBuilder().setSkipsMalformedRecords(true);
        node.setOperator(operator);
      }
    }
    Table table = getTable(BatchOptions.DEAD_LETTER_TABLE);
    List<LogicalNode> reports = List.copyOf(reportsBySource.values());
    if (!reports.isEmpty()) {
      rejectRead(plan, table);
      rejectLoadKeyWithoutWrite();
      addSink(
          BatchOptions.DEAD_LETTER_TABLE,
          table,
          reports.size() == 1 ? reports.getFirst() : Nodes.createUnion(reports));
    }
  }

  /** A query that previews a load would take its key, and the load itself would then be skipped. */
  private void rejectLoadKeyWithoutWrite() {
    if (analysis.getWrites().getSinks().isEmpty()
        && BatchOptions.LOAD_KEY.getValue(analysis.getOptions().getValues()).isPresent()) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "The script writes only its dead-letter table, but would take its '%s' from the load; remove that option"
              .formatted(BatchOptions.LOAD_KEY));
    }
  }

  private static void rejectRead(LogicalPlan plan, Table table) {
    Map<String, String> location = Connectors.getLocation(table.getSinkDefinition());
    if (plan.listNodes().stream()
        .map(node -> node.getOperator().getScan().getTable())
        .anyMatch(
            scanned ->
                Connectors.hasConnector(scanned)
                    && Connectors.getLocation(scanned).equals(location))) {
      throw table
          .getName()
          .createError(
              ErrorCode.UNSUPPORTED,
              "The script reads its dead-letter table %s, but would not see its own malformed records, because it commits at its end; use two scripts"
                  .formatted(table.getName().value()));
    }
  }

  private LogicalNode createReport(TableSource.Bounded source, TableDefinition table) {
    TableDefinition report = MalformedRecords.createDefinition(table);
    LogicalNode scan = Nodes.createScan(report).setName("malformed records of " + table.getName());
    analysis
        .getScans()
        .addMalformedRecordScan(scan, analysis.getConnectors().createSource(report), source);
    return scan.addProject(
        Nodes.concatenate(List.of(Expressions.createString(table.getName())), scan.getColumns()));
  }

  /** Returns the added sink, if the stream job has a dead-letter table. */
  Optional<LogicalNode> addStreamSink() {
    JobOption<Optional<String>> option = StreamOptions.DEAD_LETTER_TABLE;
    if (option.getValue(analysis.getOptions().getValues()).isEmpty()) {
      return Optional.empty();
    }
    addSink(option, getTable(option), StreamPlanner.createDeadLetterNode());
    return Optional.of(analysis.getWrites().getPlan().roots().getLast());
  }

  private Table getTable(JobOption<Optional<String>> option) {
    return analysis
        .findDeadLetterTable()
        .filter(
            table ->
                table.getSinkDefinition().getPrimaryKeyCount() == 0
                    && List.of(List.of(), DeadLetterWriter.COLUMNS)
                        .contains(
                            TypeCodec.decodeFields(table.getSinkDefinition().getColumnsList())))
        .orElseThrow(() -> createOptionError(option));
  }

  private void addSink(JobOption<Optional<String>> option, Table table, LogicalNode rows) {
    WritePlanner writes = analysis.getWrites();
    int sinkCount = writes.getSinks().size();
    writes.addSink(
        table.getName(),
        table.getSinkDefinition(),
        SinkDefinition.Mode.APPEND,
        List.of(),
        new View(DeadLetterWriter.COLUMNS, rows));
    if (writes.getSinks().size() == sinkCount) {
      throw createOptionError(option);
    }
  }

  private KeelsonException createOptionError(JobOption<Optional<String>> option) {
    return new KeelsonException(
        ErrorCode.INVALID_OPTION,
        "Option '%s' is '%s'; expected a declared table that has no column list and no INSERT"
            .formatted(option, option.getValue(analysis.getOptions().getValues()).orElseThrow()));
  }
}
