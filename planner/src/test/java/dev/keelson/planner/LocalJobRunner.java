package dev.keelson.planner;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.BatchDecoder;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.columnar.ResultFile;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.LeafReader;
import dev.keelson.execution.OperatorFactory;
import dev.keelson.execution.fragment.FragmentRunner;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.hash.BoundsSampler;
import dev.keelson.execution.join.SharedJoinBuilds;
import dev.keelson.execution.memory.MemoryManager;
import dev.keelson.execution.memory.TaskMemory;
import dev.keelson.planner.job.ScriptPlanner;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.PlanPrinter;
import dev.keelson.planner.stage.StagePlanner;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.ExchangeSlice;
import dev.keelson.protocol.plan.ExchangeStatistics;
import dev.keelson.protocol.plan.ExchangeWriteNode;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.JobSettings;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.PlanStep;
import dev.keelson.protocol.plan.ScanSplit;
import dev.keelson.protocol.plan.SinkNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.SubPartitioning;
import dev.keelson.protocol.plan.TableCopy;
import dev.keelson.protocol.plan.Task;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.TaskSplits;
import dev.keelson.spi.function.SqlVersions;
import dev.keelson.spi.read.ScanConsumer;
import dev.keelson.spi.read.TableCopier;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs a batch script on one thread, with the real planner and operators and in-memory exchanges. A
 * seed chooses the order in which stages finish and in which a task receives its blocks. With an
 * odd seed, the exchanges also encode and decode their rows, so that operators get packed rows.
 */
public final class LocalJobRunner {
  private static final int BATCHES_PER_REVOCATION = 23;

  public static final ClusterShape DEFAULT_CLUSTER = new ClusterShape(2, 4, 256 << 20);

  /** The rows of each result and sink by index, and the stages in the order of their ids. */
  public record JobResult(
      JobPlan plan,
      Map<Integer, List<List<Object>>> results,
      Map<Integer, List<List<Object>>> sinks,
      List<SinkInput> sinkInputs,
      List<Stage> stages,
      List<ExchangeStatistics> statistics,
      int stepCount) {
    public List<List<Object>> getRows() {
      return results.getOrDefault(0, List.of());
    }

    public List<PlanNode> listNodes(PlanNode.KindCase kind) {
      return stages.stream()
          .flatMap(stage -> stage.getFragment().getNodesList().stream())
          .filter(node -> node.getKindCase() == kind)
          .toList();
    }

    public String describeStages() {
      StringBuilder text = new StringBuilder();
      for (Stage stage : stages) {
        text.append(
            "stage %d, %d tasks: %s%n"
                .formatted(stage.getStageId(), stage.getTasksCount(), stage.getName()));
        List<LogicalNode> nodes = LogicalPlan.decodeNodes(stage.getFragment());
        PlanPrinter.printPlan(new LogicalPlan(nodes))
            .forEach(line -> text.append("  ").append(line).append('\n'));
      }
      return text.toString();
    }
  }

  /** The rows that one task passes to one sink node. */
  public record SinkInput(SinkNode node, List<RowBatch> batches) {}

  /** Rows that a task emitted while it was processing {@code subPartition}. */
  private record Output(int subPartition, RowBatch batch) {}

  private record Block(int mapIndex, int partition, int subPartition, RowBatch batch) {}

  private final Path directory;
  private final ClusterShape cluster;
  private final Random random;
  private final boolean encodesBlocks;
  private int batchCount;
  private final ConnectorContext context;
  private final Map<ExchangeId, List<Block>> exchanges = new HashMap<>();
  private final Map<Integer, List<List<Object>>> results = new HashMap<>();
  private final Map<Integer, List<List<Object>>> sinks = new HashMap<>();

  private final List<SinkInput> sinkInputs = new ArrayList<>();
  private final List<Stage> stages = new ArrayList<>();
  private boolean injectsFailures;

  private LocalJobRunner(Path directory, ClusterShape cluster, long seed) {
    this.directory = directory;
    this.cluster = cluster;
    this.random = new Random(seed);
    this.encodesBlocks = seed % 2 != 0;
    this.context = createContext(directory);
  }

  public static ConnectorContext createContext(Path directory) {
    return new ConnectorContext(
        new ObjectStores(), ObjectUris.toUri(directory.resolve("storage")), Map.of());
  }

  public static JobPlan planScript(String script, Map<String, String> definitions, Path directory) {
    return ScriptPlanner.planScript(
        new ScriptRequest("job", script, definitions, directory.toString(), 0),
        createContext(directory));
  }

  /** Plans {@code script} as the resume of a job that an earlier release started. */
  public static JobPlan planInitialVersion(String script, Path directory) {
    return ScriptPlanner.planScript(
        new ScriptRequest("job", script, Map.of(), directory.toString(), 0)
            .withResume(new ResumeContext(List.of(), List.of(), false, SqlVersions.INITIAL)),
        createContext(directory));
  }

  public static JobResult runPlan(JobPlan plan, Path directory) {
    return runPlan(plan, directory, DEFAULT_CLUSTER);
  }

  public static JobResult runPlan(JobPlan plan, Path directory, ClusterShape cluster) {
    return new LocalJobRunner(directory, cluster, 0).runJob(plan, UnaryOperator.identity());
  }

  public static JobResult runScript(String script, Path directory) {
    return runScript(script, Map.of(), directory, DEFAULT_CLUSTER, 0);
  }

  public static JobResult runScript(
      String script,
      Map<String, String> definitions,
      Path directory,
      ClusterShape cluster,
      long seed) {
    return new LocalJobRunner(directory, cluster, seed)
        .runJob(planScript(script, definitions, directory), UnaryOperator.identity());
  }

  public static JobResult runScript(
      String script, Path directory, PlanConfiguration configuration, long seed) {
    return runScript(script, directory, configuration.getSettings(), seed);
  }

  public static JobResult runScript(
      String script, Path directory, PlanSettings settings, long seed) {
    LocalJobRunner runner = new LocalJobRunner(directory, settings.cluster(), seed);
    JobPlan plan = planScript(script, settings.options(), directory);
    runner.injectsFailures = settings.injectsFailures();
    if (settings.minDistortedMagnitude().isEmpty()) {
      return runner.runJob(plan, UnaryOperator.identity());
    }
    SizeDistortion distortion =
        new SizeDistortion(seed, settings.minDistortedMagnitude().getAsDouble());
    ByteString state = distortion.distortSplits(plan.getBatchPlannerState());
    return runner.runJob(
        plan.toBuilder().setBatchPlannerState(state).build(), distortion::distortStatistics);
  }

  private void copyTable(TableCopy copy) {
    var source = (TableSource.Copied) new ConnectorRegistry(context).createSource(copy.getTable());
    try (TableCopier copier = source.createCopier(copy)) {
      copier.openSnapshot();
      copier.copyRows(new FixedReservation());
    }
  }

  private JobResult runJob(JobPlan plan, UnaryOperator<ExchangeStatistics> reportStatistics) {
    if (plan.hasComputedResults()) {
      for (ByteString file : plan.getComputedResults().getFilesList()) {
        List<DataType> types =
            Lists.transform(
                TypeCodec.decodeFields(plan.getResults(results.size()).getColumnsList()),
                Field::type);
        results.put(
            results.size(),
            ResultFile.decode(file.toByteArray()).stream()
                .flatMap(batch -> ColumnValues.getRows(types, batch).stream())
                .toList());
      }
      return new JobResult(plan, results, sinks, sinkInputs, stages, List.of(), 0);
    }
    plan.getTableCopiesList().forEach(this::copyTable);
    List<Stage> pendingStages = new ArrayList<>();
    List<ExchangeStatistics> statistics = new ArrayList<>();
    ByteString state = plan.getBatchPlannerState();
    Set<Integer> retainedStageIds = Set.of();
    boolean isPlanned = false;
    int stepCount = 0;
    while (true) {
      PlanStep step =
          isPlanned ? null : StagePlanner.planNextStep(state, statistics, cluster).orElse(null);
      if (step != null) {
        requireRetainedInputs(step, retainedStageIds);
        retainedStageIds = Set.copyOf(step.getRetainedStageIdsList());
        state = step.getPlannerState();
        stepCount++;
        isPlanned = step.getIsLast();
        stages.addAll(step.getStagesList());
        pendingStages.addAll(step.getStagesList());
      }
      if (isPlanned && pendingStages.isEmpty()) {
        return new JobResult(plan, results, sinks, sinkInputs, stages, statistics, stepCount);
      }
      List<Stage> readyStages = pendingStages.stream().filter(this::hasInputs).toList();
      Stage stage = readyStages.get(random.nextInt(readyStages.size()));
      pendingStages.remove(stage);
      runStage(stage).stream().map(reportStatistics).forEach(statistics::add);
    }
  }

  private boolean hasInputs(Stage stage) {
    return stage.getFragment().getNodesList().stream()
        .filter(PlanNode::hasExchangeRead)
        .allMatch(node -> exchanges.containsKey(node.getExchangeRead().getExchange()));
  }

  private static void requireRetainedInputs(PlanStep step, Set<Integer> retainedStageIds) {
    for (Stage stage : step.getStagesList()) {
      for (PlanNode node : stage.getFragment().getNodesList()) {
        int inputStageId = node.getExchangeRead().getExchange().getStageId();
        if (node.hasExchangeRead()
            && inputStageId < step.getStages(0).getStageId()
            && !retainedStageIds.contains(inputStageId)) {
          throw new AssertionError(
              "Stage %d reads the released stage %d".formatted(stage.getStageId(), inputStageId));
        }
      }
    }
  }

  private List<ExchangeStatistics> runStage(Stage stage) {
    List<ExchangeId> outputIds =
        IntStream.range(0, stage.getFragment().getNodesCount())
            .filter(nodeIndex -> stage.getFragment().getNodes(nodeIndex).hasExchangeWrite())
            .mapToObj(nodeIndex -> createExchangeId(stage, nodeIndex))
            .toList();
    outputIds.forEach(id -> exchanges.put(id, new ArrayList<>()));
    // The tasks share their broadcast tables, as those of one worker do.
    try (SharedJoinBuilds sharedBuilds =
        new SharedJoinBuilds(new MemoryManager(cluster.taskMemoryBytesPerSlot(), 1))) {
      for (int taskIndex = 0; taskIndex < stage.getTasksCount(); taskIndex++) {
        if (injectsFailures) {
          recomputeRandomInput(stage);
          failAttempt(stage, taskIndex, sharedBuilds);
        }
        commitAttempt(stage, taskIndex, sharedBuilds, true);
      }
    }
    return outputIds.stream().map(id -> measureExchange(stage, id)).toList();
  }

  /** Replaces one map output, so that the tasks of {@code stage} read different attempts of it. */
  private void recomputeRandomInput(Stage stage) {
    for (PlanNode node : stage.getFragment().getNodesList()) {
      if (node.hasExchangeRead() && random.nextBoolean()) {
        Stage producer = stages.get(node.getExchangeRead().getExchange().getStageId());
        commitAttempt(producer, random.nextInt(producer.getTasksCount()), null, false);
      }
    }
  }

  /** Runs an attempt that fails at a random batch of its inputs or outputs, or after the last. */
  private void failAttempt(Stage stage, int taskIndex, SharedJoinBuilds sharedBuilds) {
    int[] remainingBatchCount = {random.nextInt(8)};
    try {
      runAttempt(
          stage,
          taskIndex,
          sharedBuilds,
          () -> {
            if (remainingBatchCount[0]-- == 0) {
              throw new CancellationException("injected failure");
            }
          });
    } catch (CancellationException _) {
      // The next attempt must find no trace of this one.
    }
  }

  private void commitAttempt(
      Stage stage, int taskIndex, SharedJoinBuilds sharedBuilds, boolean isFirstResult) {
    Map<Integer, List<Output>> outputs = runAttempt(stage, taskIndex, sharedBuilds, () -> {});
    outputs.forEach(
        (nodeIndex, nodeOutputs) -> {
          PlanNode node = stage.getFragment().getNodes(nodeIndex);
          if (node.hasExchangeWrite()) {
            List<Block> blocks = exchanges.get(createExchangeId(stage, nodeIndex));
            blocks.removeIf(block -> block.mapIndex() == taskIndex);
            nodeOutputs.forEach(
                output ->
                    blocks.addAll(partitionBatch(node.getExchangeWrite(), taskIndex, output)));
          } else if (isFirstResult) {
            List<RowBatch> batches = nodeOutputs.stream().map(Output::batch).toList();
            if (node.hasSink()) {
              sinkInputs.add(new SinkInput(node.getSink(), batches));
            }
            PlanNode input = stage.getFragment().getNodes(node.getInputNodes(0));
            List<DataType> types = TypeCodec.decodeTypes(input.getOutputTypesList());
            List<List<Object>> rows =
                node.hasResult()
                    ? results.computeIfAbsent(
                        node.getResult().getResultIndex(), _ -> new ArrayList<>())
                    : sinks.computeIfAbsent(node.getSink().getSinkIndex(), _ -> new ArrayList<>());
            batches.forEach(batch -> rows.addAll(ColumnValues.getRows(types, batch)));
          }
        });
  }

  /**
   * Returns the batches of each output node. {@code batchListener} precedes each input and output.
   */
  private Map<Integer, List<Output>> runAttempt(
      Stage stage, int taskIndex, SharedJoinBuilds sharedBuilds, Runnable batchListener) {
    TaskMemory memory =
        new MemoryManager(Long.MAX_VALUE, cluster.taskMemoryBytesPerSlot(), 1)
            .createTaskMemory(MemoryManager.TaskKind.BATCH);
    Runnable onBatch =
        () -> {
          batchListener.run();
          // Another task on the worker may revoke this task's memory at any batch.
          if (++batchCount % BATCHES_PER_REVOCATION == 0) {
            memory.requestRevocation(0);
          }
        };
    Map<Integer, List<Output>> outputs = new HashMap<>();
    ExchangeSlice range = findRange(stage, stage.getTasks(taskIndex));
    int[] subPartition = {0};
    OperatorFactory outputFactory =
        specification -> {
          List<Output> batches = new ArrayList<>();
          outputs.put(specification.nodeIndex(), batches);
          BatchConsumer output =
              batch -> {
                onBatch.run();
                batches.add(new Output(subPartition[0], batch));
              };
          return encodesBlocks
                  && stage.getFragment().getNodes(specification.nodeIndex()).hasExchangeWrite()
              ? BlockRoundTrip.createWriter(specification.inputTypes().getFirst(), output)
              : (_, batch) -> output.addBatch(batch);
        };
    try (TaskContext taskContext =
            new TaskContext(
                JobSettings.getDefaultInstance(), getClass().getClassLoader(), memory, directory);
        FragmentRunner runner =
            new FragmentRunner(
                stage.getFragment(), taskIndex, taskContext, outputFactory, sharedBuilds)) {
      long orderSeed = random.nextLong();
      LeafReader leafReader =
          (nodeIndex, output) ->
              readLeaf(
                  stage,
                  stage.getTasks(taskIndex),
                  runner,
                  nodeIndex,
                  subPartition[0],
                  orderSeed,
                  output,
                  onBatch);
      runner.runPasses(
          Math.max(1, range.getPartitionEnd() - range.getPartitionStart()),
          passIndex -> {
            subPartition[0] = range.getPartitionStart() + passIndex;
            return leafReader;
          });
    }
    return outputs;
  }

  /**
   * Returns a consumer that runs {@code listener} before each batch, and keeps a scan's filters.
   */
  private static BatchConsumer addListener(BatchConsumer output, Runnable listener) {
    ScanConsumer scan = ScanConsumer.fromConsumer(output);
    BatchConsumer consumer =
        batch -> {
          listener.run();
          output.addBatch(batch);
        };
    return new ScanConsumer(consumer, true, scan.filters(), scan.droppedRowListener(), Set.of());
  }

  /** Returns a slice with the sub-partitions of {@code task}, or an empty one. */
  private static ExchangeSlice findRange(Stage stage, Task task) {
    return task.getSlicesList().stream()
        .filter(
            slice ->
                stage
                    .getFragment()
                    .getNodes(slice.getNodeIndex())
                    .getExchangeRead()
                    .hasSubPartitioning())
        .findFirst()
        .orElse(ExchangeSlice.getDefaultInstance());
  }

  private static ExchangeId createExchangeId(Stage stage, int nodeIndex) {
    return ExchangeId.newBuilder().setStageId(stage.getStageId()).setNodeIndex(nodeIndex).build();
  }

  private ExchangeStatistics measureExchange(Stage stage, ExchangeId id) {
    int partitionCount =
        stage.getFragment().getNodes(id.getNodeIndex()).getExchangeWrite().getPartitionCount();
    ExchangeStatistics.Builder statistics =
        ExchangeStatistics.newBuilder()
            .setExchange(id)
            .addAllPartitionRowCounts(Collections.nCopies(partitionCount, 0L))
            .addAllMapRowCounts(Collections.nCopies(stage.getTasksCount(), 0L));
    PlanNode write = stage.getFragment().getNodes(id.getNodeIndex());
    List<DataType> types =
        TypeCodec.decodeTypes(
            stage.getFragment().getNodes(write.getInputNodes(0)).getOutputTypesList());
    BoundsSampler sampler =
        new BoundsSampler(
            types.subList(
                0, types.size() - (write.getExchangeWrite().getHasPartitionColumn() ? 1 : 0)));
    for (Block block : exchanges.get(id)) {
      sampler.addBatch(block.batch());
      int rowCount = block.batch().getRowCount();
      statistics
          .setRowCount(statistics.getRowCount() + rowCount)
          .setByteCount(statistics.getByteCount() + 4L * rowCount * block.batch().getColumnCount())
          .setPartitionRowCounts(
              block.partition(), statistics.getPartitionRowCounts(block.partition()) + rowCount)
          .setMapRowCounts(
              block.mapIndex(), statistics.getMapRowCounts(block.mapIndex()) + rowCount);
    }
    statistics.setValueBounds(sampler.getBounds());
    return (partitionCount == 1 ? statistics : statistics.clearMapRowCounts()).build();
  }

  private void readLeaf(
      Stage stage,
      Task task,
      FragmentRunner runner,
      int nodeIndex,
      int subPartition,
      long orderSeed,
      BatchConsumer leaf,
      Runnable listener) {
    BatchConsumer output = addListener(leaf, listener);
    PlanNode node = stage.getFragment().getNodes(nodeIndex);
    if (node.hasScan()) {
      TableSource.Bounded source =
          (TableSource.Bounded)
              new ConnectorRegistry(context).createSource(node.getScan().getTable());
      Predicate<ByteString> canMatch =
          source.createSplitFilter(runner.listScanConditions(nodeIndex));
      for (ScanSplit split : TaskSplits.listSplits(task, nodeIndex, node.getScan(), source)) {
        if (canMatch.test(split.getSplit())) {
          source.readSplit(split.getSplit(), Ints.toArray(node.getScan().getColumnsList()), output);
        }
      }
      return;
    }
    List<Block> blocks = new ArrayList<>(exchanges.get(node.getExchangeRead().getExchange()));
    if (!node.getExchangeRead().getIsBroadcast()) {
      ExchangeSlice slice =
          task.getSlicesList().stream()
              .filter(candidate -> candidate.getNodeIndex() == nodeIndex)
              .findFirst()
              .orElse(ExchangeSlice.getDefaultInstance());
      blocks.removeIf(
          block -> block.mapIndex() < slice.getMapStart() || block.mapIndex() >= slice.getMapEnd());
      if (node.getExchangeRead().hasSubPartitioning()) {
        blocks =
            selectSubPartition(blocks, node.getExchangeRead().getSubPartitioning(), subPartition);
      } else {
        blocks.removeIf(
            block ->
                block.partition() < slice.getPartitionStart()
                    || block.partition() >= slice.getPartitionEnd());
      }
    }
    Collections.shuffle(blocks, new Random(orderSeed + nodeIndex));
    if (!encodesBlocks) {
      blocks.forEach(block -> output.addBatch(block.batch()));
      return;
    }
    List<DataType> types = TypeCodec.decodeTypes(node.getOutputTypesList());
    Map<Integer, BlockRoundTrip> maps = new HashMap<>();
    BatchDecoder decoder = BatchDecoder.forConsumer(RowBatch.TARGET_ROW_COUNT, leaf);
    for (Block block : blocks) {
      maps.computeIfAbsent(block.mapIndex(), _ -> new BlockRoundTrip(types))
          .passBatch(block.batch(), decoder, output);
    }
    decoder.flush(output);
  }

  private static List<Block> selectSubPartition(
      List<Block> blocks, SubPartitioning partitioning, int subPartition) {
    int count = partitioning.getSubPartitionCount();
    int storedCount = partitioning.getStoredSubPartitionCount();
    List<Block> selectedBlocks = new ArrayList<>();
    for (Block block : blocks) {
      if (storedCount >= count && block.subPartition() / (storedCount / count) == subPartition) {
        selectedBlocks.add(block);
      } else if (storedCount < count
          && (storedCount > 0 || block.partition() == subPartition / count)) {
        long[] hashes =
            RowHasher.hashRows(block.batch(), Ints.toArray(partitioning.getHashColumnsList()));
        int[] rows =
            IntStream.range(0, hashes.length)
                .filter(
                    row ->
                        RowHasher.getPartition(
                                hashes[row], partitioning.getPartitionCount() * count)
                            == subPartition)
                .toArray();
        selectedBlocks.add(
            new Block(
                block.mapIndex(),
                block.partition(),
                subPartition,
                block.batch().gather(rows, 0, rows.length)));
      }
    }
    return selectedBlocks;
  }

  private static List<Block> partitionBatch(ExchangeWriteNode write, int mapIndex, Output output) {
    RowBatch batch = output.batch();
    int storedColumnCount = batch.getColumnCount() - (write.getHasPartitionColumn() ? 1 : 0);
    RowBatch storedRows = batch.selectColumns(IntStream.range(0, storedColumnCount).toArray());
    long[] hashes = new long[batch.getRowCount()];
    RowHasher.hashRows(batch, Ints.toArray(write.getHashColumnsList()), hashes);
    Map<Integer, List<Integer>> partitionRows =
        IntStream.range(0, batch.getRowCount())
            .boxed()
            .collect(
                Collectors.groupingBy(
                    row ->
                        write.getHasPartitionColumn()
                            ? (int) batch.getLongColumn(storedColumnCount).getValues()[row]
                            : RowHasher.getPartition(hashes[row], write.getPartitionCount())));
    List<Block> blocks = new ArrayList<>();
    partitionRows.forEach(
        (partition, rows) ->
            blocks.add(
                new Block(
                    mapIndex,
                    partition,
                    output.subPartition(),
                    storedRows.gather(Ints.toArray(rows), 0, rows.size()))));
    return blocks;
  }
}
