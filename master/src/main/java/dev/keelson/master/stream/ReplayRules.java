package dev.keelson.master.stream;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.Message;
import dev.keelson.execution.expression.function.FunctionLibrary;
import dev.keelson.execution.stream.body.BodyFragment;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.IncrementalNode;
import dev.keelson.protocol.plan.MiniBatchNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableRefresh;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides when equal input gives equal state. That holds for the operators whose state is a
 * function of the multiset of accepted rows and of the watermark, whatever the order of the rows,
 * the barriers between them and the parallelism. See journal/savepoints.md.
 */
public final class ReplayRules {
  private ReplayRules() {}

  /** Returns why a replay of {@code plan} cannot be proved equal to the original run. */
  public static Optional<String> findObstacle(StreamPlan plan) {
    return streamNodes(plan).flatMap(node -> findObstacle(node).stream()).findFirst();
  }

  private static Stream<PlanNode> streamNodes(StreamPlan plan) {
    return plan.getStagesList().stream()
        .flatMap(stage -> stage.getFragment().getNodesList().stream());
  }

  private static Optional<String> findObstacle(PlanNode node) {
    if (node.hasScan() && TableRefresh.isRefreshed(node.getScan().getTable())) {
      return Optional.of(
          "the earlier versions of the refreshed table %s are not kept"
              .formatted(node.getScan().getTable().getName()));
    }
    return switch (node.getStream().getKindCase()) {
      case SOURCE -> {
        TableDefinition table = node.getStream().getSource().getTable();
        yield table.getIsFinite()
                || !Connectors.hasCapability(table, TableCapability.REPLAYS_RECORDS)
            ? Optional.of(
                "table %s cannot repeat the records between two checkpoints"
                    .formatted(table.getName()))
            : findNondeterministicCall(node);
      }
      case DEAD_LETTER, DISTINCT, INCREMENTAL, MINI_BATCH, FINALIZE, KIND_NOT_SET ->
          findNondeterministicCall(node);
      default ->
          Optional.of(
              "the state of its %s operator depends on the timing of its input"
                  .formatted(node.getStream().getKindCase()));
    };
  }

  private static Optional<String> findNondeterministicCall(Object value) {
    Stream<?> children =
        switch (value) {
          case IncrementalNode node ->
              Stream.of(
                  BodyFragment.decodeBody(node.getBody()),
                  BodyFragment.decodeBody(node.getReducer()));
          case MiniBatchNode node -> Stream.of(BodyFragment.decodeBody(node.getBody()));
          case Message message -> message.getAllFields().values().stream();
          case List<?> elements -> elements.stream();
          default -> Stream.empty();
        };
    return switch (value) {
      case Call call when !FunctionLibrary.isDeterministic(call) ->
          describeFunction(call.getFunctionName());
      case AggregateCall call when !call.getClassName().isEmpty() ->
          describeFunction(call.getFunctionName());
      default -> children.flatMap(child -> findNondeterministicCall(child).stream()).findFirst();
    };
  }

  private static Optional<String> describeFunction(String name) {
    return Optional.of("function %s may return other values".formatted(name));
  }

  /**
   * Returns a digest of what the operators compute from the rows of the tables. It omits the table
   * options, which can hold secrets. Their effect on the rows is covered by the input checksum.
   */
  public static long computePlanDigest(StreamPlan plan) {
    Hasher hasher = Hashing.sha256().newHasher();
    streamNodes(plan)
        .map(ReplayRules::removeOptions)
        .forEach(node -> hasher.putInt(node.getSerializedSize()).putBytes(node.toByteArray()));
    return hasher.hash().asLong();
  }

  private static PlanNode removeOptions(PlanNode node) {
    PlanNode.Builder result = node.toBuilder();
    if (node.hasScan()) {
      result.getScanBuilder().setTable(removeOptions(node.getScan().getTable()));
    } else if (node.hasSink()) {
      SinkDefinition sink = node.getSink().getSink();
      result
          .getSinkBuilder()
          .setSink(
              SinkDefinition.newBuilder()
                  .setMode(sink.getMode())
                  .setTable(removeOptions(sink.getTable())));
    } else if (node.getStream().hasSource()) {
      result
          .getStreamBuilder()
          .getSourceBuilder()
          .setTable(removeOptions(node.getStream().getSource().getTable()))
          .clearIdleTimeoutMillis()
          .clearMaxClockSkewMillis();
    }
    return result.build();
  }

  private static TableDefinition removeOptions(TableDefinition table) {
    return TableDefinition.newBuilder()
        .setName(table.getName())
        .addAllColumns(table.getColumnsList())
        .addAllPrimaryKey(table.getPrimaryKeyList())
        .build();
  }

  /** Adds what a replay needs to {@code next}, which has its id, execution and table checksums. */
  static void addEvidence(
      StreamCheckpoint previous,
      List<TaskSnapshot> snapshots,
      long planDigest,
      StreamCheckpoint.Builder next) {
    next.setPlanDigest(planDigest)
        .setInputChecksum(
            previous.getInputChecksum()
                + snapshots.stream().mapToLong(TaskSnapshot::getInputChecksum).sum())
        .setReplayStartCheckpointId(
            previous.getCheckpointId() == 0 || continuesState(previous, next)
                ? previous.getReplayStartCheckpointId()
                : next.getCheckpointId());
    if (previous.hasEffectiveWatermarkMicros()) {
      next.setBarrierWatermarkMicros(previous.getEffectiveWatermarkMicros());
    }
    // A source learns a watermark with the next barrier, or when it is restored.
    if (previous.getExecution().equals(next.getExecution())) {
      if (previous.hasBarrierWatermarkMicros()) {
        next.setLateWatermarkMicros(previous.getBarrierWatermarkMicros());
      }
    } else if (previous.hasEffectiveWatermarkMicros()) {
      next.setLateWatermarkMicros(previous.getEffectiveWatermarkMicros());
    }
    if (previous.hasReplay()) {
      next.setReplay(previous.getReplay());
    }
  }

  private static boolean continuesState(StreamCheckpoint previous, StreamCheckpoint.Builder next) {
    return previous.hasReplayStartCheckpointId()
        && previous.getPlanDigest() == next.getPlanDigest()
        && Set.copyOf(previous.getTableChecksumsList())
            .equals(Set.copyOf(next.getTableChecksumsList()));
  }

  /**
   * Returns the checkpoint that the sinks show. During a restore, that is the damaged one, with the
   * id and the sequence numbers of {@code checkpoint}.
   */
  public static StreamCheckpoint getVisibleCheckpoint(StreamCheckpoint checkpoint) {
    return checkpoint.getReplay().hasDamagedCheckpoint()
        ? checkpoint.getReplay().getDamagedCheckpoint().toBuilder()
            .setCheckpointId(checkpoint.getCheckpointId())
            .clearSinks()
            .addAllSinks(checkpoint.getSinksList())
            .clearTemporaryFiles()
            .putAllTemporaryFiles(checkpoint.getTemporaryFilesMap())
            .build()
        : checkpoint;
  }
}
