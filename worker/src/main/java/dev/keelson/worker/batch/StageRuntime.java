package dev.keelson.worker.batch;

import dev.keelson.execution.join.SharedJoinBuilds;
import dev.keelson.execution.memory.MemoryManager;
import dev.keelson.protocol.control.InputStage;
import dev.keelson.protocol.control.PartitionHistogram;
import dev.keelson.protocol.control.StageDefinition;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.ExchangeReadNode;
import dev.keelson.protocol.plan.ExchangeSlice;
import dev.keelson.protocol.plan.Task;
import dev.keelson.protocol.shuffle.SliceRead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the tasks of one stage share on this worker. Belongs to the event loop. */
final class StageRuntime {
  private static final long INITIAL_RUN_MICROS = 4_000;
  private static final int MANY_TASKS_PER_WORKER = 8;

  // A scan starts ahead if the wait for its first rows takes this time and share of its run time.
  private static final long MIN_READ_AHEAD_WAIT_MICROS = 40_000;
  private static final double MIN_READ_AHEAD_WAIT_SHARE = 0.03;

  /** A task that starts ahead takes up to half of its slot's memory. */
  private static final long MIN_READ_AHEAD_SLOT_BYTES = 256 << 20;

  private final StageDefinition definition;
  private final MemoryManager memoryManager;
  private final Map<Integer, long[]> histograms = new HashMap<>();
  private @Nullable SharedJoinBuilds sharedBuilds;
  private int userCount;
  private boolean isFinished;
  private boolean expectsCompletion = true;

  /** The input size of the last task that started, to estimate that of the next. */
  long lastInputBytes;

  /** How long the latest task waited for the first rows of a table. Task threads write it. */
  volatile long firstRowsWaitMicros;

  int assignedTaskCount;
  int unfinishedTaskCount;

  /** A moving average of the run time of its tasks. */
  private long meanRunMicros = INITIAL_RUN_MICROS;

  StageRuntime(StageDefinition definition, MemoryManager memoryManager) {
    this.definition = definition;
    this.memoryManager = memoryManager;
  }

  StageDefinition getDefinition() {
    return definition;
  }

  void recordRunTime(long runMicros) {
    meanRunMicros += (runMicros - meanRunMicros) / 4;
  }

  /**
   * Returns whether this worker runs enough of the tasks to gain by grouping and packing their
   * small outputs. It gets more than the mean if the leader confines the stage to a part of the
   * cluster.
   */
  boolean hasManyTasks(int workerCount) {
    return Math.max(assignedTaskCount, definition.getTaskCount() / Math.max(1, workerCount))
        >= MANY_TASKS_PER_WORKER;
  }

  /** Is false until a task has finished, by when the stage's shared join tables exist. */
  boolean benefitsFromReadAhead() {
    return Math.min(firstRowsWaitMicros, meanRunMicros) >= MIN_READ_AHEAD_WAIT_MICROS
        && firstRowsWaitMicros >= MIN_READ_AHEAD_WAIT_SHARE * meanRunMicros
        && memoryManager.getSlotShareBytes() >= MIN_READ_AHEAD_SLOT_BYTES;
  }

  long getMeanRunMicros() {
    return Math.max(1, meanRunMicros);
  }

  /** Returns the shared join tables, which the caller uses until {@link #releaseSharedBuilds}. */
  SharedJoinBuilds acquireSharedBuilds() {
    if (sharedBuilds == null) {
      sharedBuilds = new SharedJoinBuilds(memoryManager);
    }
    userCount++;
    return sharedBuilds;
  }

  void releaseSharedBuilds() {
    userCount--;
    closeUnusedBuilds();
  }

  /** Drops the shared join tables as soon as no task uses them. */
  void markFinished() {
    isFinished = true;
    closeUnusedBuilds();
  }

  /** A leader announces the completion only of the stages that it has defined on this worker. */
  void setExpectsCompletion(boolean expectsCompletion) {
    this.expectsCompletion = expectsCompletion;
    closeUnusedBuilds();
  }

  void closeUnusedBuilds() {
    if ((isFinished || (!expectsCompletion && unfinishedTaskCount == 0))
        && userCount == 0
        && sharedBuilds != null) {
      sharedBuilds.close();
      sharedBuilds = null;
    }
  }

  /** Returns the reads of the task's slices, by the index of their exchange-read node. */
  Map<Integer, SliceRead> createSliceReads(Task task) {
    Map<Integer, SliceRead> reads = new HashMap<>();
    for (ExchangeSlice slice : task.getSlicesList()) {
      SliceRead.Builder read =
          createExchangeRead(slice.getNodeIndex())
              .setPartitionStart(slice.getPartitionStart())
              .setPartitionEnd(slice.getPartitionEnd())
              .setMapStart(slice.getMapStart())
              .setMapEnd(slice.getMapEnd());
      ExchangeReadNode node =
          definition.getFragment().getNodes(slice.getNodeIndex()).getExchangeRead();
      if (node.hasSubPartitioning()) {
        // A large output is a group of its own, so a reader can drop one that it gets twice.
        read.setSubPartitioning(node.getSubPartitioning())
            .setIncludesCopies(true)
            .setIsDivided(true);
      }
      reads.put(slice.getNodeIndex(), read.build());
    }
    return reads;
  }

  /** Returns the reads of the stage's broadcasts, by the index of their exchange-read node. */
  Map<Integer, SliceRead> createBroadcastReads() {
    Map<Integer, SliceRead> reads = new HashMap<>();
    for (int index = 0; index < definition.getFragment().getNodesCount(); index++) {
      if (definition.getFragment().getNodes(index).getExchangeRead().getIsBroadcast()) {
        reads.put(index, createExchangeRead(index).build());
      }
    }
    return reads;
  }

  /** Returns a read of the whole exchange of node {@code nodeIndex}. */
  private SliceRead.Builder createExchangeRead(int nodeIndex) {
    ExchangeId exchange =
        definition.getFragment().getNodes(nodeIndex).getExchangeRead().getExchange();
    for (InputStage input : definition.getInputStagesList()) {
      if (input.getStage().getStageId() == exchange.getStageId()) {
        return SliceRead.newBuilder()
            .setStage(input.getStage())
            .setNodeIndex(exchange.getNodeIndex())
            .setPartitionEnd(Integer.MAX_VALUE)
            .setMapEnd(input.getTaskCount());
      }
    }
    throw new IllegalArgumentException(
        "Node %d reads stage %d, which is not an input stage"
            .formatted(nodeIndex, exchange.getStageId()));
  }

  void addHistograms(Map<Integer, long[]> taskHistograms) {
    taskHistograms.forEach(
        (nodeIndex, rowCounts) -> {
          long[] sums = histograms.computeIfAbsent(nodeIndex, _ -> new long[rowCounts.length]);
          Arrays.setAll(sums, partition -> sums[partition] + rowCounts[partition]);
        });
  }

  /** Returns the sums since the previous call. */
  List<PartitionHistogram> takeHistograms() {
    List<PartitionHistogram> messages = new ArrayList<>();
    histograms.forEach(
        (nodeIndex, rowCounts) -> {
          PartitionHistogram.Builder message =
              PartitionHistogram.newBuilder()
                  .setStage(definition.getStage())
                  .setNodeIndex(nodeIndex);
          Arrays.stream(rowCounts).forEach(message::addRowCounts);
          messages.add(message.build());
        });
    histograms.clear();
    return messages;
  }
}
