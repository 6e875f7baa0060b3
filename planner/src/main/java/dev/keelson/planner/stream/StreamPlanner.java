package dev.keelson.planner.stream;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.stream.DeadLetterWriter;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.migration.MergedCounts;
import dev.keelson.planner.migration.StoredLayout;
import dev.keelson.planner.scan.TableScans;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.DeadLetterNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.StreamSettings;
import dev.keelson.protocol.planner.PinnedSplit;
import dev.keelson.spi.option.ResumeOptions;
import dev.keelson.spi.option.StreamOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Plans a job that reads an unbounded table. */
public final class StreamPlanner {

  private final LogicalPlan plan;
  private final Sources sources;
  private final Map<String, String> options;
  private final Optional<LogicalNode> deadLetterSink;

  /**
   * Creates a planner.
   *
   * @param plan optimized. A sink with a primary key is an upsert of rows that are unique in it.
   * @param tables the table of each scan
   * @param splits the splits of each scan of a bounded table
   * @param deadLetterSink a sink of {@link #createDeadLetterNode}, which is not in {@code plan}
   */
  public StreamPlanner(
      LogicalPlan plan,
      TableScans tables,
      Map<LogicalNode, List<PinnedSplit>> splits,
      Map<String, String> options,
      Optional<LogicalNode> deadLetterSink) {
    this.plan = plan;
    this.sources = new Sources(plan, tables, splits);
    this.options = options;
    this.deadLetterSink = deadLetterSink;
  }

  /** Returns a node that emits {@link DeadLetterWriter#COLUMNS}. */
  public static LogicalNode createDeadLetterNode() {
    return LogicalNode.create(
        PlanNode.newBuilder()
            .setStream(StreamNode.newBuilder().setDeadLetter(DeadLetterNode.getDefaultInstance())),
        TypeCodec.encodeTypes(DeadLetterWriter.COLUMNS.stream().map(Field::type).toList()));
  }

  /**
   * Plans the stages, and asks each source that is not in {@code resumedSourceIds} where it starts.
   *
   * @param resumedOperatorIds the operators in the checkpoint that the job resumes, if any
   */
  public StreamPlan planStream(
      List<String> resumedOperatorIds, List<String> resumedSourceIds, int sqlVersion) {
    StoredLayout layout = StoredLayout.findLayout(resumedOperatorIds, sqlVersion);
    // Rows that become final need the effective watermark at the watermark. Otherwise a late event
    // corrects the
    // result, unless a retention has expired the state that it belongs to.
    SinkPlanner sinks = createSinkPlanner(OptionalLong.of(0), layout);
    List<LogicalNode> roots = plan.roots().stream().map(sinks::planSink).toList();
    if (!sinks.hasFinalizedRows()) {
      sinks = createSinkPlanner(findRetentionMicros(), layout);
      roots = plan.roots().stream().map(sinks::planSink).toList();
    }
    StageBuilder stages = new StageBuilder(sources);
    stages.addNodes(new LogicalPlan(roots));
    deadLetterSink.ifPresent(stages::addToRejectingStages);
    Duration interval = StreamOptions.CHECKPOINT_INTERVAL.getValue(options);
    StreamSettings.Builder settings = StreamSettings.newBuilder();
    StreamOptions.WATERMARK_RESET.getValue(options).ifPresent(settings::setWatermarkResetMicros);
    if (settings.hasWatermarkResetMicros() && sources.hasVersionedTable()) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Option '%s' cannot be used with FOR SYSTEM_TIME AS OF, which has dropped the versions before the watermark"
              .formatted(StreamOptions.WATERMARK_RESET));
    }
    ResumeOptions.LAST_FINAL_TIME.getValue(options).ifPresent(settings::setLastFinalTimeMicros);
    ResumeOptions.ACCEPT_LATE_VERSIONS_UNTIL
        .getValue(options)
        .ifPresent(settings::setMaxLateVersionTimeMicros);
    StreamPlan result =
        stages.buildPlan(
            settings
                .setCheckpointIntervalMillis(Math.max(1, interval.toMillis()))
                .setParallelism(StreamOptions.PARALLELISM.getValue(options).orElse(0))
                .setMayHaveMergedCounts(
                    plan.listNodes().stream().anyMatch(MergedCounts::mayAffectNode))
                .setIgnoresTableChanges(
                    StreamOptions.ON_TABLE_CHANGE.getValue(options)
                        == StreamOptions.TableChangePolicy.IGNORE)
                .setVerifiesJoinedValues(
                    StreamOptions.ON_TABLE_CHANGE.getValue(options)
                        == StreamOptions.TableChangePolicy.FAIL)
                .setRefusesAmbiguousRecords(true)
                .setHasAllTableChecksums(true)
                .addAllRetainedTableNames(sinks.getRetainedTableNames())
                .addAllStartPositions(sources.resolveStartPositions(resumedSourceIds)));
    Sources.checkTimeColumns(result, !resumedOperatorIds.isEmpty());
    return result;
  }

  private SinkPlanner createSinkPlanner(OptionalLong retentionMicros, StoredLayout layout) {
    Map<String, LogicalNode> sourceNodes =
        sources.createSourceNodes(
            retentionMicros,
            deadLetterSink.isPresent(),
            StreamOptions.IDLE_TIMEOUT.getValue(options).orElse(Duration.ofMillis(Long.MAX_VALUE)),
            StreamOptions.MAX_CLOCK_SKEW.getValue(options),
            StreamOptions.MAX_VERSION_DELAY.getValue(options).orElse(Duration.ZERO));
    List<LogicalNode> upsertSinks =
        plan.roots().stream()
            .filter(
                root ->
                    root.getOperator().getSink().getSink().getMode() == SinkDefinition.Mode.UPSERT)
            .toList();
    Set<LogicalNode> upsertInputs = Set.copyOf(new LogicalPlan(upsertSinks).listNodes());
    return new SinkPlanner(
        sources,
        new RelationPlanner(
            sources,
            sourceNodes,
            retentionMicros.isPresent(),
            layout,
            upsertInputs,
            new InputHolds(sources)));
  }

  private OptionalLong findRetentionMicros() {
    Optional<Duration> retention = StreamOptions.STATE_RETENTION.getValue(options);
    if (retention.isEmpty()) {
      // A temporal join drops the versions before the effective watermark.
      return sources.hasVersionedTable() ? OptionalLong.of(0) : OptionalLong.empty();
    }
    if (!sources.hasWatermark()) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Option '%s' is in event time, but the job reads no column that has a WATERMARK"
              .formatted(StreamOptions.STATE_RETENTION));
    }
    return OptionalLong.of(TimeUnit.MICROSECONDS.convert(retention.get()));
  }
}
