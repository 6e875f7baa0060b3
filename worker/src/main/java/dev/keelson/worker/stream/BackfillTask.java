package dev.keelson.worker.stream;

import com.google.common.primitives.Ints;
import dev.keelson.columnar.BackgroundThreads;
import dev.keelson.execution.LeafReader;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorFactory;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.stream.BackfillInput;
import dev.keelson.execution.stream.BoundedScans;
import dev.keelson.execution.stream.SourceFilter;
import dev.keelson.execution.stream.StateEnvironment;
import dev.keelson.execution.stream.StreamFragment;
import dev.keelson.execution.stream.state.InlineLimits;
import dev.keelson.execution.stream.state.KeyGroupRange;
import dev.keelson.execution.stream.state.StateFiles;
import dev.keelson.execution.stream.state.StoreSizes;
import dev.keelson.protocol.Backfills;
import dev.keelson.protocol.StreamTopology;
import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.Backfill;
import dev.keelson.protocol.control.OperatorSnapshot;
import dev.keelson.protocol.control.ResultOutput;
import dev.keelson.protocol.control.StageDefinition;
import dev.keelson.protocol.control.StreamTaskId;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.plan.ExchangeSlice;
import dev.keelson.protocol.plan.SourceNode;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.spi.VersionedStream;
import dev.keelson.spi.read.VersionedReader;
import dev.keelson.worker.runtime.LocalDisk;
import dev.keelson.worker.runtime.WorkerServices;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Future;

/**
 * Runs the operators of a stream stage in a batch task, from one checkpoint to the next; see {@code
 * Backfill} in {@code stream_control.proto}.
 *
 * <p>Invariant: the changes that two attempts write to a partition have the same sum. A reader may
 * therefore take each from any attempt, whichever attempt's state the checkpoint gets.
 */
public final class BackfillTask {
  private final WorkerServices services;
  private final StageDefinition stage;
  private final Assignment assignment;
  private final TaskContext context;
  private final Backfill backfill;
  private final StreamPlan plan;
  private final StreamTaskId id;
  private final Stage streamStage;

  public BackfillTask(
      WorkerServices services, StageDefinition stage, Assignment assignment, TaskContext context) {
    this.services = services;
    this.stage = stage;
    this.assignment = assignment;
    this.context = context;
    backfill = Backfills.decodeBackfill(stage.getFragment().getBackfill());
    plan = backfill.getDeployment().getPlan();
    id =
        StreamTopology.createTaskId(
            stage.getStage().getStageId(), assignment.getAttempt().getTaskIndex());
    streamStage = plan.getStages(id.getStageId());
  }

  /**
   * Returns the task's snapshot, or nothing if the attempt only recomputes its exchanges.
   *
   * @param writerFactory creates the exchange writers
   */
  public Optional<ResultOutput> runTask(LeafReader exchanges, OperatorFactory writerFactory) {
    Path directory = services.temporaryDirectory().resolve("backfill-" + UUID.randomUUID());
    StateEnvironment environment =
        new StateEnvironment(
            backfill.getDeployment().getCheckpoint(),
            KeyGroupRange.ofTask(id.getTaskIndex(), stage.getTaskCount()),
            new StateFiles(
                directory,
                services.connectorContext().objectStore(),
                backfill.getDeployment().getStateDirectory(),
                InlineLimits.NONE),
            work -> BackgroundThreads.startTask("backfill-state", work),
            StoreSizes.chooseSizes(id.getTaskIndex(), backfill.getBarrier().getCheckpointId()));
    List<Operator> writers = new ArrayList<>();
    try (TaskSinks sinks =
            new TaskSinks(services, backfill.getExecution(), id, stage.getTaskCount());
        StreamFragment fragment =
            new StreamFragment(
                plan,
                id.getStageId(),
                context,
                environment,
                specification -> {
                  if (!specification.node().hasExchangeWrite()) {
                    return assignment.getSkipsSinks()
                        ? (_, _) -> {}
                        : sinks.createOperator(specification);
                  }
                  writers.add(writerFactory.createOperator(useBatchNode(specification)));
                  return writers.getLast();
                })) {
      fragment.readBoundedInputs(
          new BoundedScans(
              streamStage, id.getTaskIndex(), environment, services.connectorContext()));
      TaskSnapshot.Builder snapshot =
          TaskSnapshot.newBuilder()
              .setTask(id)
              .setCheckpointId(backfill.getBarrier().getCheckpointId());
      SourceFilter.createIfSource(streamStage.getFragment(), fragment)
          .ifPresentOrElse(
              filter -> readRange(filter, snapshot),
              () -> readExchanges(exchanges, environment.keyGroups(), fragment));
      fragment.flushOutput(backfill.getBarrier());
      writers.forEach(writer -> writer.finishInput(0));
      if (assignment.getSkipsSinks()) {
        return Optional.empty();
      }
      Future<List<OperatorSnapshot>> state = fragment.takeSnapshot();
      sinks.prepareCommits(snapshot);
      snapshot
          .addAllTableChecksums(fragment.getTableChecksums())
          .addAllOperators(BackgroundThreads.getResult(state));
      return Optional.of(
          ResultOutput.newBuilder().setContent(snapshot.build().toByteString()).build());
    } finally {
      LocalDisk.deleteRecursively(directory);
    }
  }

  private OperatorSpecification useBatchNode(OperatorSpecification specification) {
    return new OperatorSpecification(
        specification.nodeIndex(),
        stage.getFragment().getNodes(specification.nodeIndex()),
        specification.inputTypes(),
        specification.outputTypes(),
        specification.context(),
        specification.output());
  }

  /** A source without versions keeps its positions, and the stream tasks continue from them. */
  private void readRange(SourceFilter filter, TaskSnapshot.Builder snapshot) {
    SourceNode source = filter.getSource();
    snapshot.addSourcesBuilder().setSourceId(source.getSourceId());
    SourcePositions positions =
        SourceInput.findPositions(backfill.getDeployment(), source.getSourceId());
    if (!positions.hasRange()) {
      return;
    }
    VersionedStream table =
        (VersionedStream)
            SourceInput.openTable(backfill.getDeployment(), source, services.connectors());
    try (VersionedReader reader =
        table.openReader(
            Ints.toArray(source.getColumnsList()),
            id.getTaskIndex(),
            stage.getTaskCount(),
            Map.of(),
            filter)) {
      reader.setRange(positions.getRange());
      while (!reader.isRangeFinished()) {
        context.checkCancellation();
        snapshot.setRecordCount(
            snapshot.getRecordCount()
                + reader.pollRecords(Duration.ZERO, filter.createConsumer(reader)));
      }
    }
    snapshot.getRangeProgressBuilder().setIsFinished(true);
  }

  private void readExchanges(
      LeafReader exchanges, KeyGroupRange keyGroups, StreamFragment fragment) {
    try (BackfillInput input =
        new BackfillInput(
            plan,
            id.getStageId(),
            keyGroups,
            assignment.getTask().getEstimatedRowCount(),
            context)) {
      for (ExchangeSlice slice : assignment.getTask().getSlicesList()) {
        input.readExchange(
            slice.getNodeIndex(), output -> exchanges.readLeaf(slice.getNodeIndex(), output));
      }
      input.drainRows(fragment);
    }
  }
}
