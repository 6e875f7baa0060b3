package dev.keelson.master.stream.resume;

import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.control.OperatorSnapshot;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SourceNode;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.option.ResumeOptions;
import dev.keelson.spi.option.ResumeOptions.ReloadMode;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The plan of a job that resumes another, the checkpoint that it starts from, and the warnings for
 * its client.
 */
public record ResumedStream(StreamPlan plan, StreamCheckpoint checkpoint, List<String> warnings) {
  /**
   * Adapts the new plan {@code job} and the predecessor's checkpoint to each other.
   *
   * @param tableOwner the last job of the chain whose retained tables match the checkpoint
   */
  public static ResumedStream resumeJob(
      JobPlan job, Predecessor predecessor, Predecessor tableOwner)
      throws IncompatibleResumeException {
    return resumeJob(job, predecessor, tableOwner, Optional.empty());
  }

  /**
   * Without a {@code transfer}, every stateful operator of {@code job} must equal one of the
   * predecessor.
   */
  public static ResumedStream resumeJob(
      JobPlan job,
      Predecessor predecessor,
      Predecessor tableOwner,
      Optional<StateTransfer> transfer)
      throws IncompatibleResumeException {
    StreamPlan plan = ResumedRanges.continueRanges(choosePlan(job, predecessor), predecessor);
    StreamCheckpoint previous =
        transfer.map(StateTransfer::checkpoint).orElse(predecessor.checkpoint());
    ResumedRanges.requireUnconvertedHolds(predecessor.checkpoint(), previous);
    StreamCheckpoint.Builder checkpoint = previous.toBuilder().clearOperators();
    checkpoint.clearSources().addAllSources(predecessor.indexPositions().values());
    if (checkpoint.getCheckpointId() == 0 && checkpoint.getSourcesCount() == 0) {
      throw new IncompatibleResumeException(
          "that job has neither a checkpoint nor a readable plan");
    }
    Map<String, String> newIdsByOldId = matchOperators(plan, predecessor, transfer);
    for (OperatorSnapshot store : previous.getOperatorsList()) {
      String oldId = StoreNames.getOperatorId(store);
      // An unused store stays until the next checkpoint, which makes its files garbage.
      String newId =
          newIdsByOldId.getOrDefault(
              oldId,
              ResumedRanges.hasHeldChanges(store) && store.getFilesCount() > 0 ? oldId : "unused");
      checkpoint.addOperators(
          store.toBuilder()
              .setOperatorId(StoreNames.formatStoreId(newId, StoreNames.getStoreName(store))));
    }
    if (transfer.isEmpty()
        && !predecessor.isScriptUnchanged()
        && !ResumeOptions.ALLOW_STALE_ROWS.getValue(job.getSettings())) {
      EditedConditions.checkConditions(plan, predecessor, newIdsByOldId);
    }
    StreamPlan retained =
        RetainedTables.applyRetention(plan, tableOwner, getReloadMode(job), checkpoint);
    return new ResumedStream(retained, checkpoint.build(), List.of());
  }

  private static Map<String, String> matchOperators(
      StreamPlan plan, Predecessor predecessor, Optional<StateTransfer> transfer)
      throws IncompatibleResumeException {
    return transfer.isPresent()
        ? transfer.get().newIdsByOldId()
        : ResumeCompatibility.matchState(plan, predecessor);
  }

  /** Returns this job with {@code StreamSettings.added_operator_ids}. */
  public ResumedStream recordAddedOperators(
      Predecessor predecessor, Optional<StateTransfer> transfer)
      throws IncompatibleResumeException {
    Collection<String> completeIds =
        predecessor.listCompleteOperators(matchOperators(plan, predecessor, transfer));
    StreamPlan.Builder result = plan.toBuilder();
    result
        .getSettingsBuilder()
        .setHasAddedOperatorIds(true)
        .clearAddedOperatorIds()
        .addAllAddedOperatorIds(
            StatefulOperator.listIds(plan).stream()
                .filter(id -> !completeIds.contains(id))
                .toList());
    return new ResumedStream(result.build(), checkpoint, warnings);
  }

  /**
   * Returns this job with the start positions of the partitions that its edited table options add,
   * such as those of a further topic. Blocks.
   */
  public ResumedStream addStartPositions(Predecessor predecessor, ConnectorContext context) {
    Map<String, TableDefinition> tablesById = indexSourceTables(plan);
    Map<String, TableDefinition> formerTablesById =
        predecessor.findStoredPlan().map(ResumedStream::indexSourceTables).orElse(Map.of());
    StreamCheckpoint.Builder result = checkpoint.toBuilder();
    for (SourcePositions.Builder source : result.getSourcesBuilderList()) {
      if (tablesById.get(source.getSourceId()) instanceof TableDefinition table) {
        source.putAllPositions(
            Connectors.getConnector(table)
                .resolveAddedPositions(
                    table,
                    Optional.ofNullable(formerTablesById.get(source.getSourceId())),
                    source.getPositionsMap(),
                    context));
      }
    }
    return new ResumedStream(plan, result.build(), warnings);
  }

  private static Map<String, TableDefinition> indexSourceTables(StreamPlan plan) {
    return plan.getStagesList().stream()
        .map(stage -> stage.getFragment().getNodes(0).getStream())
        .filter(StreamNode::hasSource)
        .map(StreamNode::getSource)
        .collect(Collectors.toMap(SourceNode::getSourceId, SourceNode::getTable));
  }

  /**
   * Returns the joined tables that {@code plan} reads again, although neither a checksum nor their
   * files show that they have the rows which the predecessor has read.
   */
  public static Set<String> listUnverifiableTables(StreamPlan plan, Predecessor predecessor) {
    return RetainedTables.listUnverifiableTables(plan, predecessor);
  }

  public static ReloadMode getReloadMode(JobPlan job) {
    return ResumeOptions.RELOAD_TABLES.getValue(job.getSettings());
  }

  /**
   * Gives the sinks the columns of the previous plan if the job will run that plan. This version
   * may derive other column types for CREATE TABLE AS.
   */
  public static JobPlan keepSinkColumns(JobPlan job, Predecessor predecessor) {
    JobPlan.Builder result = job.toBuilder();
    findKeptPlan(job, predecessor)
        .ifPresent(
            previous -> {
              for (int index = 0;
                  index < Math.min(job.getSinksCount(), previous.getSinksCount());
                  index++) {
                result
                    .getSinksBuilder(index)
                    .getTableBuilder()
                    .clearColumns()
                    .addAllColumns(previous.getSinks(index).getTable().getColumnsList());
              }
            });
    return result.build();
  }

  /**
   * Returns the {@code ScriptRequest.columnsByTable} with which to plan {@code job} again. This
   * version infers other types for PostgreSQL tables than the earlier releases.
   */
  public static Map<String, List<FieldDescriptor>> findFormerColumns(
      JobPlan job, Predecessor predecessor) {
    Map<String, List<FieldDescriptor>> columnsByTable = new TreeMap<>();
    for (TableDefinition table : listUnmatchedTables(job, predecessor)) {
      boolean hasChangedInference =
          Connectors.hasCapability(table, TableCapability.HAS_CHANGED_TYPE_INFERENCE);
      columnsByTable.put(
          table.getName(),
          hasChangedInference || hasColumnsOf(job.getStream(), table)
              ? table.getColumnsList()
              : List.of());
    }
    return columnsByTable;
  }

  /**
   * Returns the tables that the kept plan must read again, and {@code job} reads with other
   * columns.
   */
  private static List<TableDefinition> listUnmatchedTables(JobPlan job, Predecessor predecessor) {
    return findKeptPlan(job, predecessor)
        .map(
            kept ->
                RetainedTables.listUnmatchedTables(
                    job.getStream(), kept.getStream(), predecessor, getReloadMode(job)))
        .orElse(List.of());
  }

  /** Returns whether {@code plan} scans {@code table} with all of its columns, in any order. */
  private static boolean hasColumnsOf(StreamPlan plan, TableDefinition table) {
    return plan.getStagesList().stream()
        .flatMap(stage -> stage.getFragment().getNodesList().stream())
        .map(node -> node.getScan().getTable())
        .anyMatch(
            other ->
                other.getName().equals(table.getName())
                    && other.getColumnsList().containsAll(table.getColumnsList()));
  }

  private static StreamPlan choosePlan(JobPlan job, Predecessor predecessor)
      throws IncompatibleResumeException {
    List<TableDefinition> unmatchedTables = listUnmatchedTables(job, predecessor);
    if (!unmatchedTables.isEmpty()) {
      throw new IncompatibleResumeException(
          "its state was computed from table %s with the columns (%s), and the script now reads other columns or types. Declare those columns if their types hold the current values, or start a new job"
              .formatted(
                  unmatchedTables.getFirst().getName(),
                  TypeCodec.decodeFields(unmatchedTables.getFirst().getColumnsList()).stream()
                      .map(column -> column.name() + " " + column.type())
                      .collect(Collectors.joining(", "))));
    }
    StreamPlan plan = job.getStream();
    Optional<JobPlan> keptPlan = findKeptPlan(job, predecessor);
    if (keptPlan.isPresent()) {
      StreamPlan.Builder adapted = RetainedTables.copySplits(plan, keptPlan.get().getStream());
      copyOptions(plan, adapted);
      return adapted.build();
    }
    return plan;
  }

  /**
   * Returns whether {@code job} can continue the predecessor's state and sinks with its own plan.
   */
  public static boolean canRunOwnPlan(JobPlan job, Predecessor predecessor) {
    boolean isEdited = !predecessor.isScriptUnchanged();
    return ResumeCompatibility.isCompatible(
            job.getStream(),
            predecessor,
            isEdited && ResumeOptions.ALLOW_STALE_ROWS.getValue(job.getSettings()))
        && !keepsPreviousPlan(job, predecessor)
        && (isEdited
            || predecessor.plan().stream()
                .allMatch(previous -> listSinkColumns(previous).equals(listSinkColumns(job))));
  }

  public static boolean keepsPreviousPlan(JobPlan job, Predecessor predecessor) {
    return findKeptPlan(job, predecessor).isPresent();
  }

  private static List<List<FieldDescriptor>> listSinkColumns(JobPlan job) {
    return job.getSinksList().stream().map(sink -> sink.getTable().getColumnsList()).toList();
  }

  /**
   * An unchanged script keeps its previous plan if this version plans its state, conditions or
   * retained scans differently, or if it uses the time of submission. Only that plan retracts
   * exactly the rows that it inserted.
   */
  private static Optional<JobPlan> findKeptPlan(JobPlan job, Predecessor predecessor) {
    return predecessor
        .plan()
        .filter(
            _ ->
                predecessor.isScriptUnchanged()
                    && (!ResumeCompatibility.isCompatible(job.getStream(), predecessor, false)
                        || ResumedRanges.losesHeldChanges(job.getStream(), predecessor.checkpoint())
                        || (getReloadMode(job) == ReloadMode.FALSE
                            && RetainedTables.hasOtherRetainedScans(
                                job.getStream(), predecessor))));
  }

  /**
   * Gives {@code target} the options that may differ between two runs of an unchanged script. They
   * include relative paths, which depend on the client's directory.
   */
  private static void copyOptions(StreamPlan plan, StreamPlan.Builder target) {
    target.setSettings(
        plan.getSettings().toBuilder()
            .clearUnprunedTableNames()
            .clearMaxStageParallelisms()
            .addAllMaxStageParallelisms(target.getSettings().getMaxStageParallelismsList()));
    Map<String, SourceNode> sourcesById = new HashMap<>();
    Map<String, TableDefinition> scannedTablesByName = new HashMap<>();
    Map<Integer, TableDefinition> sinkTablesByIndex = new HashMap<>();
    for (Stage stage : plan.getStagesList()) {
      for (PlanNode node : stage.getFragment().getNodesList()) {
        if (node.getStream().hasSource()) {
          sourcesById.put(node.getStream().getSource().getSourceId(), node.getStream().getSource());
        } else if (node.hasScan()) {
          scannedTablesByName.put(node.getScan().getTable().getName(), node.getScan().getTable());
        } else if (node.hasSink()) {
          sinkTablesByIndex.put(node.getSink().getSinkIndex(), node.getSink().getSink().getTable());
        }
      }
    }
    for (Stage.Builder stage : target.getStagesBuilderList()) {
      for (PlanNode.Builder node : stage.getFragmentBuilder().getNodesBuilderList()) {
        if (sourcesById.get(node.getStream().getSource().getSourceId())
            instanceof SourceNode source) {
          copyTableOptions(
              source.getTable(),
              node.getStreamBuilder()
                  .getSourceBuilder()
                  .setIdleTimeoutMillis(source.getIdleTimeoutMillis())
                  .setMaxVersionDelayMillis(source.getMaxVersionDelayMillis())
                  .setMaxClockSkewMillis(source.getMaxClockSkewMillis())
                  .getTableBuilder());
        } else if (scannedTablesByName.get(node.getScan().getTable().getName())
            instanceof TableDefinition table) {
          copyTableOptions(table, node.getScanBuilder().getTableBuilder());
        } else if (node.hasSink()
            && sinkTablesByIndex.get(node.getSink().getSinkIndex())
                instanceof TableDefinition table) {
          copyTableOptions(table, node.getSinkBuilder().getSinkBuilder().getTableBuilder());
        }
      }
    }
  }

  private static void copyTableOptions(TableDefinition table, TableDefinition.Builder target) {
    target.clearOptions().putAllOptions(table.getOptionsMap());
  }
}
