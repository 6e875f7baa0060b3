package dev.keelson.worker.batch;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.expression.function.text.TaskRandom;
import dev.keelson.execution.fragment.FragmentRunner;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.join.SharedJoinBuilds;
import dev.keelson.execution.memory.MemoryManager;
import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.control.StageDefinition;
import dev.keelson.protocol.plan.ExchangeSlice;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.protocol.plan.ScanSplit;
import dev.keelson.protocol.plan.SubPartitioning;
import dev.keelson.protocol.shuffle.SliceRead;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.TaskSplits;
import dev.keelson.spi.WriterNames;
import dev.keelson.spi.read.ReaderWarnings;
import dev.keelson.spi.read.ScanConsumer;
import dev.keelson.spi.read.SplitReader;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.spi.write.TaskServices;
import dev.keelson.storage.spool.DeferredUploads;
import dev.keelson.storage.spool.UploadSpool;
import dev.keelson.worker.runtime.WorkerServices;
import dev.keelson.worker.shuffle.ExchangeInput;
import dev.keelson.worker.shuffle.ExchangeWriter;
import dev.keelson.worker.shuffle.MapOutput;
import dev.keelson.worker.shuffle.OutputFileWriter;
import dev.keelson.worker.shuffle.OutputStore;
import dev.keelson.worker.shuffle.push.RangeSplitter;
import dev.keelson.worker.stream.BackfillTask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One run of a task's fragment, from its complete inputs to its output file and sinks. */
final class TaskExecution implements AttemptBody {

  /** A task yields its slot only if its sinks buffer at most this fraction of a slot's memory. */
  private static final int UPLOAD_MEMORY_DIVISOR = 16;

  /** A task splits rows in this fraction of a slot's memory, which the budget has set aside. */
  private static final int SPLIT_MEMORY_DIVISOR = 24;

  /** The rows {@code [firstRow, endRow)} of a split, counted from 0. */
  private record ScanPosition(String splitDescription, long firstRow, long endRow) {}

  /** Learns, on the task's thread, that the task mostly waits for storage from now on. */
  interface SinkListener {
    /** The sinks write their last buffers, which are small. */
    void handleLastWrites();

    /**
     * The operators are closed, and only spooled files remain.
     *
     * @param exchanges the task's output, which other tasks may read already
     */
    void handleUploads(AttemptOutcome.@Nullable Succeeded exchanges);
  }

  private final WorkerServices services;
  private final OutputStore outputs;
  private final StageDefinition stage;
  private final StageRuntime stageRuntime;
  private final SharedJoinBuilds sharedBuilds;
  private final Assignment assignment;
  private final Map<Integer, ExchangeInput> inputs;
  private final Map<Integer, SliceRead> sliceReads;
  private final boolean hasManyTasks;
  private final boolean hasExchanges;
  private final int runIndex;
  private final UploadSpool spool;
  private final DeferredUploads uploads;
  private final SinkListener sinkListener;
  private final List<SinkOperator> sinks = new ArrayList<>();
  private final AttemptResult.Builder result = AttemptResult.newBuilder();
  private final OutputDigest digest = new OutputDigest();
  private final Map<Integer, ExchangeWriter> exchangeWriters = new TreeMap<>();
  private final Map<Integer, RangeSplitter> rangeSplitters = new HashMap<>();
  private volatile @Nullable TaskContext context;
  private volatile boolean isUploading;
  private volatile @Nullable ScanPosition scanPosition;
  // Runs from the opening of a table until its first rows.
  private final Stopwatch firstRowsWait = Stopwatch.createUnstarted();

  // Requests that may precede the context. This object's monitor guards them.
  private boolean isCancelled;
  // Runs while the task is suspended.
  private final Stopwatch suspension = Stopwatch.createUnstarted();

  /** Prepares the current run of {@code attempt}, on the event loop. */
  TaskExecution(
      WorkerServices services,
      OutputStore outputs,
      StageDefinition stage,
      boolean hasManyTasks,
      SharedJoinBuilds sharedBuilds,
      Attempt attempt,
      UploadSpool spool,
      SinkListener sinkListener) {
    this.spool = spool;
    this.sinkListener = sinkListener;
    List<PlanNode> nodes = stage.getFragment().getNodesList();
    hasExchanges = nodes.stream().anyMatch(PlanNode::hasExchangeWrite);
    // A job that only copies rows gains nothing from running ahead of the store.
    uploads = spool.createUploads(hasExchanges || nodes.stream().noneMatch(PlanNode::hasScan));
    this.services = services;
    this.outputs = outputs;
    this.stage = stage;
    this.sharedBuilds = sharedBuilds;
    this.assignment = attempt.assignment;
    this.inputs = attempt.getInputs();
    this.sliceReads = attempt.sliceReads;
    this.stageRuntime = requireNonNull(attempt.stage);
    this.hasManyTasks = hasManyTasks;
    this.runIndex = attempt.runCount;
    FetchCounters fetchCost = requireNonNull(attempt.fetchCost);
    result
        .setFetchTimeMicros(TimeUnit.NANOSECONDS.toMicros(fetchCost.nanos()))
        .setFetchRequestCount(fetchCost.requestCount())
        .setFetchByteCount(fetchCost.byteCount())
        .setReadsAhead(stageRuntime.benefitsFromReadAhead());
  }

  @Override
  public AttemptOutcome.Succeeded runBody() {
    try (uploads) {
      return runTask();
    }
  }

  private AttemptOutcome.Succeeded runTask() {
    long startNanos = getSlotNanos();
    try (OutputFileWriter file =
        hasExchanges ? outputs.createWriter(assignment.getAttempt(), hasManyTasks) : null) {
      if (stage.getIsNondeterministic()) {
        TaskRandom.runTask(
            stage.getSettings().getRandomSeed(),
            stage.getStage().getStageId(),
            assignment.getAttempt().getTaskIndex(),
            () -> runFragment(file));
      } else {
        runFragment(file);
      }
      Map<Integer, long[]> histograms = new HashMap<>();
      exchangeWriters.forEach(
          (nodeIndex, writer) -> {
            result.addExchanges(writer.getSize());
            if (writer.getPartitionRowCounts().length > 1) {
              histograms.put(nodeIndex, writer.getPartitionRowCounts());
            }
          });
      result
          .setAttempt(assignment.getAttempt())
          .setHasRunSinks(!assignment.getSkipsSinks())
          .setDigest(digest.getValue())
          .setRunTimeMicros(
              Math.max(0, TimeUnit.NANOSECONDS.toMicros(getSlotNanos() - startNanos)));
      if (uploads.hasPendingUploads()) {
        return finishUploads(file, histograms);
      }
      MapOutput output =
          file == null ? null : file.finishFile(result.build(), stage.getIsNondeterministic());
      return new AttemptOutcome.Succeeded(result.build(), output, histograms);
    } finally {
      // After an OutOfMemoryError, the buffers must be collectable before the error is reported.
      exchangeWriters.clear();
      sinks.clear();
    }
  }

  /** Hands over the exchanges, and returns a result that has only the sinks. */
  private AttemptOutcome.Succeeded finishUploads(
      @Nullable OutputFileWriter file, Map<Integer, long[]> histograms) {
    AttemptOutcome.Succeeded exchanges = null;
    if (file != null) {
      AttemptResult firstResult =
          result.build().toBuilder()
              .setPrecedesSinks(true)
              .clearHasRunSinks()
              .clearSinkOutputs()
              .clearResultOutputs()
              .build();
      exchanges =
          new AttemptOutcome.Succeeded(
              firstResult, file.finishFile(firstResult, false), histograms);
      file.close();
    }
    exchangeWriters.clear();
    rangeSplitters.clear();
    sinks.clear();
    inputs.clear();
    isUploading = true;
    sinkListener.handleUploads(exchanges);
    uploads.awaitUploads();
    return new AttemptOutcome.Succeeded(result.clearExchanges().build(), null, Map.of());
  }

  private void runFragment(@Nullable OutputFileWriter file) {
    try (TaskContext taskContext =
        services.createTaskContext(getJobId(), stage.getSettings(), MemoryManager.TaskKind.BATCH)) {
      setContext(taskContext);
      if (stage.getFragment().hasBackfill()) {
        runBackfill(taskContext, file);
        return;
      }
      try (FragmentRunner runner =
          new FragmentRunner(
              stage.getFragment(),
              assignment.getAttempt().getTaskIndex(),
              taskContext,
              specification -> createOutputOperator(specification, file),
              sharedBuilds)) {
        ReaderWarnings warnings = new ReaderWarnings();
        warnings.runTask(() -> runPasses(runner, file));
        result.addAllWarnings(warnings.listMessages());
        completeSinks(taskContext);
      }
      result.setSpilledBytes(taskContext.getSpilledBytes());
    }
  }

  private void runBackfill(TaskContext taskContext, @Nullable OutputFileWriter file) {
    ReaderWarnings warnings = new ReaderWarnings();
    warnings.runTask(
        () ->
            new BackfillTask(services, stage, assignment, taskContext)
                .runTask(
                    (nodeIndex, output) -> requireNonNull(inputs.get(nodeIndex)).readRows(output),
                    specification -> createOutputOperator(specification, file))
                .ifPresent(result::addResultOutputs));
    result.addAllWarnings(warnings.listMessages()).setSpilledBytes(taskContext.getSpilledBytes());
  }

  /** Runs one pass per sub-partition, or a single one if the task has no sub-partitions. */
  private void runPasses(FragmentRunner runner, @Nullable OutputFileWriter file) {
    ExchangeSlice range =
        assignment.getTask().getSlicesList().stream()
            .filter(slice -> getSubPartitioning(slice.getNodeIndex()).getSubPartitionCount() > 0)
            .findAny()
            .orElse(ExchangeSlice.getDefaultInstance());
    try {
      runner.runPasses(
          Math.max(1, range.getPartitionEnd() - range.getPartitionStart()),
          passIndex -> {
            int subPartition = range.getPartitionStart() + passIndex;
            if (file != null) {
              file.setSubPartition(subPartition);
            }
            return (nodeIndex, output) -> readLeaf(runner, nodeIndex, passIndex, output);
          });
    } finally {
      rangeSplitters.values().forEach(RangeSplitter::close);
    }
  }

  private SubPartitioning getSubPartitioning(int nodeIndex) {
    return stage.getFragment().getNodes(nodeIndex).getExchangeRead().getSubPartitioning();
  }

  /** Reads the rows of one pass. The first pass splits what the sources have sent unsplit. */
  private void readPass(int nodeIndex, ExchangeInput input, int passIndex, BatchConsumer output) {
    SliceRead read = requireNonNull(sliceReads.get(nodeIndex));
    // An input without sub-partitions is the same in each pass. Its other partitions belong to the
    // queued tasks that share its fetch.
    input.readPartition(
        read.getPartitionStart() + (read.hasSubPartitioning() ? passIndex : 0), output);
    if (input.getUnsplitData().getRowCount() == 0) {
      return;
    }
    RangeSplitter splitter = rangeSplitters.get(nodeIndex);
    if (splitter == null) {
      splitter = new RangeSplitter(read, services.temporaryDirectory());
      rangeSplitters.put(nodeIndex, splitter);
      splitter.splitRows(
          input.getUnsplitData(),
          services.memoryManager().getSlotShareBytes() / SPLIT_MEMORY_DIVISOR,
          requireNonNull(context)::checkCancellation);
    }
    splitter.readSubPartition(read.getPartitionStart() + passIndex, output);
  }

  private void completeSinks(TaskContext taskContext) {
    long bufferedBytes = sinks.stream().mapToLong(SinkOperator::estimateBufferedBytes).sum();
    if (bufferedBytes > 0
        && bufferedBytes <= services.memoryManager().getSlotShareBytes() / UPLOAD_MEMORY_DIVISOR) {
      taskContext.yieldMemoryShare();
      sinkListener.handleLastWrites();
    }
    sinks.forEach(sink -> result.addSinkOutputs(sink.completeWrites()));
  }

  private Operator createOutputOperator(
      OperatorSpecification specification, @Nullable OutputFileWriter file) {
    PlanNode node = specification.node();
    int nodeIndex = specification.nodeIndex();
    Operator operator;
    if (node.hasExchangeWrite() && file != null) {
      ExchangeWriter writer =
          new ExchangeWriter(
              nodeIndex,
              node.getExchangeWrite(),
              specification.inputTypes().getFirst(),
              hasManyTasks,
              file,
              specification.context().createReservation("Shuffle writer"));
      exchangeWriters.put(nodeIndex, writer);
      operator = writer;
    } else {
      operator = assignment.getSkipsSinks() ? new SkippedSink() : createSinkOperator(specification);
    }
    return stage.getIsNondeterministic() ? digest.wrapOperator(nodeIndex, operator) : operator;
  }

  private Operator createSinkOperator(OperatorSpecification specification) {
    PlanNode node = specification.node();
    AttemptId id = assignment.getAttempt();
    // The padded task index makes the names of files sort in the order of an ORDER BY.
    String name =
        WriterNames.createUniqueName(
            String.join(
                "-",
                "s" + id.getStage().getStageId(),
                "t" + Strings.padStart(Integer.toString(id.getTaskIndex()), 6, '0'),
                "e" + id.getEpoch(),
                "a" + id.getSequenceNumber(),
                "r" + runIndex,
                "n" + specification.nodeIndex()));
    return switch (node.getKindCase()) {
      case SINK -> {
        TableSink sink = services.connectors().createSink(node.getSink().getSink());
        SinkWriter writer =
            sink.createBatchWriter(
                node.getSink(),
                getJobId(),
                name,
                new TaskServices(
                    () -> specification.context().createReservation("File rewrite"),
                    specification.context()::checkCancellation));
        // The leader chooses a nondeterministic task's rows once, for exchanges and sinks alike.
        if (!(stage.getIsNondeterministic() && hasExchanges) && !assignment.getIsIsolated()) {
          writer.deferUploads(uploads);
        }
        sinks.add(
            new SinkOperator(
                services.connectorContext(),
                stage,
                node.getSink(),
                writer,
                specification.context().createReservation("Table writer")));
        yield sinks.getLast();
      }
      case RESULT ->
          new ResultWriter(
              node.getResult().getResultIndex(),
              stage.getTaskCount(),
              services.connectorContext().objectStore(),
              services.connectorContext().getJobDirectory(getJobId()) + "/results/" + name,
              result::addResultOutputs);
      default ->
          throw new IllegalArgumentException(
              "A batch fragment cannot have a node of kind " + node.getKindCase());
    };
  }

  private void readLeaf(FragmentRunner runner, int nodeIndex, int passIndex, BatchConsumer output) {
    PlanNode node = stage.getFragment().getNodes(nodeIndex);
    ExchangeInput input = inputs.get(nodeIndex);
    if (node.hasScan()) {
      readSplits(nodeIndex, node.getScan(), runner.listScanConditions(nodeIndex), output);
    } else if (input != null && input.isDivided()) {
      readPass(nodeIndex, input, passIndex, output);
    } else if (input != null) {
      input.readRows(output);
    }
  }

  private void readSplits(
      int nodeIndex, ScanNode scan, List<Expression> conditions, BatchConsumer output) {
    int[] columns = scan.getColumnsList().stream().mapToInt(Integer::intValue).toArray();
    TableSource.Bounded source =
        (TableSource.Bounded) services.connectors().createSource(scan.getTable());
    Predicate<ByteString> canMatch = source.createSplitFilter(conditions);
    List<ScanSplit> splits =
        TaskSplits.listSplits(assignment.getTask(), nodeIndex, scan, source).stream()
            .filter(split -> conditions.isEmpty() || canMatch.test(split.getSplit()))
            .toList();
    firstRowsWait.reset().start();
    try (SplitReader reader =
        source.openSplits(
            splits.stream().map(ScanSplit::getSplit).toList(),
            columns,
            requireNonNull(context).createReservation("Table reader"))) {
      for (ScanSplit split : splits) {
        readNextSplit(
            reader,
            split.getDescription().isEmpty()
                ? "table " + scan.getTable().getName()
                : split.getDescription(),
            output);
      }
    }
  }

  private void readNextSplit(SplitReader reader, String description, BatchConsumer output) {
    ScanConsumer consumer = ScanConsumer.fromConsumer(output);
    long[] firstRow = {0};
    long[] endRow = {0};
    reader.readNextSplit(
        new ScanConsumer(
            batch -> {
              recordFirstRows();
              endRow[0] += batch.getRowCount();
              scanPosition = new ScanPosition(description, firstRow[0], endRow[0]);
              firstRow[0] = endRow[0];
              output.addBatch(batch);
              scanPosition = null;
            },
            consumer.retainsBatches(),
            consumer.filters(),
            droppedRowCount -> {
              recordFirstRows();
              firstRow[0] = endRow[0];
              endRow[0] += droppedRowCount;
              consumer.droppedRowListener().accept(droppedRowCount);
            },
            consumer.unreadFields()));
  }

  private void recordFirstRows() {
    if (firstRowsWait.isRunning()) {
      stageRuntime.firstRowsWaitMicros = firstRowsWait.stop().elapsed(TimeUnit.MICROSECONDS);
    }
  }

  private String getJobId() {
    return stage.getStage().getJobId();
  }

  @Override
  public long getProgressCount() {
    TaskContext current = context;
    // An upload may be queued behind those of other tasks.
    return (current == null ? 0 : current.getProgressCount())
        + (isUploading ? spool.getProgressCount() : 0);
  }

  @Override
  public synchronized void cancelBody() {
    isCancelled = true;
    forwardRequests();
  }

  @Override
  public synchronized void setSuspended(boolean shouldSuspend) {
    if (shouldSuspend != suspension.isRunning()) {
      var _ = shouldSuspend ? suspension.start() : suspension.stop();
    }
    forwardRequests();
  }

  /** Returns the time of a clock that stops while the task is suspended. */
  private synchronized long getSlotNanos() {
    return System.nanoTime() - suspension.elapsed(TimeUnit.NANOSECONDS);
  }

  private synchronized void setContext(TaskContext taskContext) {
    context = taskContext;
    forwardRequests();
  }

  private void forwardRequests() {
    TaskContext current = context;
    if (current != null) {
      current.setSuspended(suspension.isRunning());
      if (isCancelled) {
        current.cancel();
      }
    }
  }

  @Override
  public String describePosition() {
    ScanPosition position = scanPosition;
    return position == null
        ? ""
        : " (in rows %d to %d of %s)"
            .formatted(position.firstRow() + 1, position.endRow(), position.splitDescription());
  }

  /** Stands for a sink whose files exist, so that the operators that only feed it do not run. */
  private static final class SkippedSink implements Operator {
    @Override
    public void addBatch(int inputIndex, RowBatch batch) {}

    @Override
    public boolean isInputNeeded(int inputIndex) {
      return false;
    }
  }
}
