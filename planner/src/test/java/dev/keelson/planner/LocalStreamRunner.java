package dev.keelson.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.stream.BoundedScans;
import dev.keelson.execution.stream.PartitionOperator;
import dev.keelson.execution.stream.SourceFilter;
import dev.keelson.execution.stream.StateEnvironment;
import dev.keelson.execution.stream.StreamFragment;
import dev.keelson.execution.stream.state.InlineLimits;
import dev.keelson.execution.stream.state.KeyGroupRange;
import dev.keelson.execution.stream.state.StateFiles;
import dev.keelson.execution.stream.state.StoreSizes;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.PartitionProgress;
import dev.keelson.protocol.control.StateFile;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs the stages of a stream plan on one thread, with real state files. The seed chooses the order
 * in which channels deliver and the task that reads each batch.
 */
public final class LocalStreamRunner implements AutoCloseable {
  private static final long STATE_MEMORY_BYTES = 4 << 20;

  /** What each task has. {@code executor} writes, uploads and merges its state files. */
  public record Resources(
      StoreSizes storeSizes, long memoryBytes, Executor executor, InlineLimits inlineLimits) {}

  private record Channel(RunningTask consumer, int leafIndex, Deque<RowBatch> batches) {}

  private final class RunningTask {
    final Stage stage;
    final int taskIndex;
    final TaskContext context =
        TaskContext.createStandalone(resources.memoryBytes(), directory.resolve("spill"));
    final StreamFragment fragment;
    final BoundedScans scans;
    final Optional<SourceFilter> source;

    RunningTask(Stage stage, int taskIndex, int taskCount) {
      this.stage = stage;
      this.taskIndex = taskIndex;
      StateFiles files =
          new StateFiles(
              directory.resolve("local-" + random.nextInt(2)),
              objectStore,
              ObjectUris.toUri(directory.resolve("state")),
              resources.inlineLimits());
      StateEnvironment environment =
          new StateEnvironment(
              checkpoint,
              KeyGroupRange.ofTask(taskIndex, taskCount),
              files,
              resources.executor(),
              resources.storeSizes());
      fragment =
          new StreamFragment(
              plan.getStream(), stage.getStageId(), context, environment, this::createOutput);
      scans =
          new BoundedScans(
              stage, taskIndex, environment, new ConnectorContext(objectStore, "", Map.of()));
      fragment.readBoundedInputs(scans);
      source = SourceFilter.createIfSource(stage.getFragment(), fragment);
      if (checkpoint.hasEffectiveWatermarkMicros()) {
        source.ifPresent(
            filter -> filter.setEffectiveWatermark(checkpoint.getEffectiveWatermarkMicros()));
      }
    }

    private Operator createOutput(OperatorSpecification specification) {
      if (specification.node().hasSink()) {
        List<List<Object>> rows = pendingRows.get(specification.node().getSink().getSinkIndex());
        return (_, batch) ->
            rows.addAll(ColumnValues.getRows(specification.inputTypes().getFirst(), batch));
      }
      ExchangeId exchange =
          ExchangeId.newBuilder()
              .setStageId(stage.getStageId())
              .setNodeIndex(specification.nodeIndex())
              .build();
      List<BatchConsumer> consumers = new ArrayList<>();
      for (RunningTask task : tasks) {
        List<PlanNode> nodes = task.stage.getFragment().getNodesList();
        for (int leafIndex = 0; leafIndex < nodes.size(); leafIndex++) {
          if (nodes.get(leafIndex).hasExchangeRead()
              && nodes.get(leafIndex).getExchangeRead().getExchange().equals(exchange)) {
            channels.add(new Channel(task, leafIndex, new ArrayDeque<>()));
            consumers.add(channels.getLast().batches()::addLast);
          }
        }
      }
      return new PartitionOperator(specification, taskIndex, consumers);
    }
  }

  private final Path directory;
  private final Random random;
  private final Resources resources;
  private final ObjectStores objectStore = new ObjectStores();

  /** Producers precede their consumers. */
  private final List<RunningTask> tasks = new ArrayList<>();

  private final List<Channel> channels = new ArrayList<>();
  private final List<List<List<Object>>> pendingRows = new ArrayList<>();
  private final List<List<List<Object>>> committedRows = new ArrayList<>();
  private StreamCheckpoint checkpoint = StreamCheckpoint.getDefaultInstance();
  private JobPlan plan;
  private boolean endsWhenCaughtUp;
  private long barrierCount;
  private long readThroughCheckpointId;
  private boolean hasUnreadInput;

  public LocalStreamRunner(JobPlan plan, Path directory, Random random) {
    this(plan, directory, random, StoreSizes.DEFAULT);
  }

  public LocalStreamRunner(JobPlan plan, Path directory, Random random, StoreSizes storeSizes) {
    this(
        plan,
        directory,
        random,
        new Resources(storeSizes, STATE_MEMORY_BYTES, Runnable::run, InlineLimits.NONE));
  }

  public LocalStreamRunner(JobPlan plan, Path directory, Random random, Resources resources) {
    this.resources = resources;
    this.directory = directory;
    this.random = random;
    for (int index = 0; index < plan.getSinksCount(); index++) {
      pendingRows.add(new ArrayList<>());
      committedRows.add(new ArrayList<>());
    }
    restart(plan);
  }

  /** Discards everything after the last checkpoint, and restores it at a random parallelism. */
  public void restart(JobPlan newPlan) {
    stopTasks();
    plan = newPlan;
    int parallelism = 1 + random.nextInt(4);
    for (Stage stage : plan.getStream().getStagesList().reversed()) {
      // The runner divides the events itself, so a source can have more tasks than its table
      // allows.
      boolean isDivisibleSource =
          stage.getFragment().getNodesList().stream()
              .anyMatch(
                  node ->
                      node.getStream().hasSource()
                          && !node.getStream().getSource().hasTimeColumn()
                          && node.getStream().getSource().getTable().getPrimaryKeyCount() == 0);
      int taskCount =
          isDivisibleSource
              ? parallelism
              : Math.min(
                  parallelism,
                  plan.getStream().getSettings().getMaxStageParallelisms(stage.getStageId()));
      tasks.addAll(
          0,
          IntStream.range(0, taskCount)
              .mapToObj(index -> new RunningTask(stage, index, taskCount))
              .toList());
    }
  }

  /**
   * Gives {@code rows}, which have all columns of the table, to one of its readers. The rows of a
   * followed table end with their weight.
   */
  public void addRows(String tableName, RowBatch rows) {
    List<SourceFilter> readers =
        listReaders().filter(reader -> reader.getSource().getSourceId().equals(tableName)).toList();
    if (!readers.isEmpty()) {
      SourceFilter reader = readers.get(random.nextInt(readers.size()));
      List<Integer> columns = new ArrayList<>(reader.getSource().getColumnsList());
      if (reader.getSource().getIsChanging()) {
        columns.add(rows.getColumns().size() - 1);
      }
      reader.addBatch(rows.selectColumns(ColumnIndexes.toArray(columns)), _ -> "partition");
      deliverBatches(_ -> random.nextBoolean());
    }
  }

  public void setEndsWhenCaughtUp(boolean endsWhenCaughtUp) {
    this.endsWhenCaughtUp = endsWhenCaughtUp;
  }

  /** Sets whether the barriers state that a reader is behind. */
  public void setHasUnreadInput(boolean hasUnreadInput) {
    this.hasUnreadInput = hasUnreadInput;
  }

  public JobPlan getPlan() {
    return plan;
  }

  public Stream<SourceFilter> listReaders() {
    return tasks.stream().flatMap(task -> task.source.stream());
  }

  /**
   * Takes a checkpoint and commits it. Its effective watermark is that of the reader that is
   * furthest ahead.
   */
  public void takeCheckpoint() {
    completeBarrier(Barrier.newBuilder());
  }

  /** Takes a checkpoint inside a version of a followed table. */
  public void takePartialCheckpoint() {
    completeBarrier(Barrier.newBuilder().setIsPartial(true));
  }

  private void completeBarrier(Barrier.Builder barrier) {
    barrierCount++;
    if (!hasUnreadInput) {
      readThroughCheckpointId = barrierCount;
    }
    barrier
        .setCheckpointId(barrierCount)
        .setReadThroughCheckpointId(readThroughCheckpointId)
        .setEndsWhenCaughtUp(endsWhenCaughtUp)
        .putAllVersionWatermarks(checkpoint.getVersionWatermarksMap())
        .addAllScanCopies(BoundedScans.listBarrierCopies(checkpoint));
    StreamCheckpoint.Builder next =
        checkpoint.toBuilder().clearOperators().clearTableChecksums().clearScanCopies();
    if (checkpoint.hasEffectiveWatermarkMicros()) {
      barrier.setEffectiveWatermarkMicros(checkpoint.getEffectiveWatermarkMicros());
    }
    for (RunningTask task : tasks) {
      TaskSnapshot.Builder snapshot = TaskSnapshot.newBuilder();
      task.source.ifPresent(
          reader -> {
            reader
                .getWatermarkTracker()
                .recordStatus(
                    new ReaderStatus(
                        Map.of(),
                        1,
                        Long.MAX_VALUE,
                        0,
                        OptionalLong.of(0),
                        true,
                        Optional.empty()));
            reader.handleBarrier(barrier.build());
            reader.addToSnapshot(snapshot);
          });
      for (PartitionProgress partition : snapshot.getEventTime().getPartitionsList()) {
        if (!next.hasEffectiveWatermarkMicros()
            || partition.getWatermarkMicros() > next.getEffectiveWatermarkMicros()) {
          next.setEffectiveWatermarkMicros(partition.getWatermarkMicros());
        }
      }
      deliverBatches(channel -> channel.consumer() == task);
      task.fragment.flushOutput(barrier.build());
      task.fragment.updateBoundedInputs();
      next.addAllOperators(task.fragment.takeSnapshot().join())
          .addAllTableChecksums(task.fragment.getTableChecksums())
          .addAllScanCopies(task.scans.listCopies());
    }
    checkpoint = next.build();
    for (int index = 0; index < pendingRows.size(); index++) {
      commitRows(plan.getSinks(index), pendingRows.get(index), committedRows.get(index));
      pendingRows.get(index).clear();
    }
  }

  /** Changes the checkpoint that the next restart restores. */
  public void editCheckpoint(Consumer<StreamCheckpoint.Builder> edit) {
    StreamCheckpoint.Builder builder = checkpoint.toBuilder();
    edit.accept(builder);
    checkpoint = builder.build();
  }

  public List<List<Object>> getCommittedRows(int sinkIndex) {
    return committedRows.get(sinkIndex);
  }

  public long getStateBytes() {
    return checkpoint.getOperatorsList().stream()
        .flatMap(operator -> operator.getFilesList().stream())
        .mapToLong(StateFile::getByteCount)
        .sum();
  }

  private static void commitRows(
      SinkDefinition sink, List<List<Object>> changes, List<List<Object>> rows) {
    if (sink.getMode() != SinkDefinition.Mode.UPSERT) {
      rows.addAll(changes);
      return;
    }
    List<String> names =
        sink.getTable().getColumnsList().stream().map(FieldDescriptor::getName).toList();
    Function<List<Object>, List<Object>> getKey =
        row ->
            sink.getTable().getPrimaryKeyList().stream()
                .map(name -> row.get(names.indexOf(name)))
                .toList();
    Set<List<Object>> changedKeys = changes.stream().map(getKey).collect(Collectors.toSet());
    assertThat(changedKeys).as("the keys of one commit").hasSameSizeAs(changes);
    rows.removeIf(row -> changedKeys.contains(getKey.apply(row)));
    changes.stream()
        .filter(row -> row.getLast().equals(false))
        .forEach(row -> rows.add(row.subList(0, names.size())));
  }

  private void deliverBatches(Predicate<Channel> isSelected) {
    List<Channel> selected = new ArrayList<>(channels.stream().filter(isSelected).toList());
    while (!selected.isEmpty()) {
      int index = random.nextInt(selected.size());
      Channel channel = selected.get(index);
      if (channel.batches().isEmpty()) {
        selected.remove(index);
      } else {
        channel.consumer().fragment.addBatch(channel.leafIndex(), channel.batches().removeFirst());
      }
    }
  }

  private void stopTasks() {
    for (RunningTask task : tasks) {
      task.fragment.close();
      task.context.close();
    }
    tasks.clear();
    channels.clear();
    pendingRows.forEach(List::clear);
  }

  @Override
  public void close() {
    stopTasks();
    objectStore.close();
  }
}
