package dev.keelson.master.simulator;

import dev.keelson.protocol.plan.ExchangeReadNode;
import dev.keelson.protocol.plan.ExchangeWriteNode;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.Task;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Builds the stage DAG of a simulated job. */
final class JobShape {
  static final int RANGES_PER_PARTITION = 16;

  enum Edge {
    /** Each task reads its partition of every map. */
    SHUFFLE,
    /** Each task reads the map with its own index, modulo the number of maps. */
    FORWARD,
    BROADCAST,
    /** Each task reads one sub-partition of every map. */
    RANGES
  }

  record Input(int stageId, Edge edge) {}

  record StageShape(
      int taskCount,
      long taskMillis,
      long outputBytes,
      boolean isNondeterministic,
      List<Input> inputs) {}

  final List<StageShape> stages = new ArrayList<>();
  // Stages that write a sink although other stages read them. Stages without readers always do.
  final Set<Integer> sinkStageIds = new HashSet<>();

  // If above 0, the earlier stages stand for a recursion, and the others are planned only when the
  // job restarts.
  int restartStageId;
  // The consecutive partitions that a task reads of a shuffle without ranges.
  int partitionsPerTask = 1;
  int rangesPerPartition = RANGES_PER_PARTITION;
  // Stages whose outputs have one partition, whatever else their readers read.
  final Set<Integer> storedStageIds = new HashSet<>();

  /** Returns the id of the new stage, whose tasks each take {@code taskMillis}. */
  int addStage(int taskCount, long taskMillis, long outputBytes, Input... inputs) {
    stages.add(new StageShape(taskCount, taskMillis, outputBytes, false, List.of(inputs)));
    return stages.size() - 1;
  }

  void markNondeterministic(int stageId) {
    StageShape stage = stages.get(stageId);
    stages.set(
        stageId,
        new StageShape(
            stage.taskCount(), stage.taskMillis(), stage.outputBytes(), true, stage.inputs()));
  }

  static Input shuffle(int stageId) {
    return new Input(stageId, Edge.SHUFFLE);
  }

  static Input ranges(int stageId) {
    return new Input(stageId, Edge.RANGES);
  }

  static Input forward(int stageId) {
    return new Input(stageId, Edge.FORWARD);
  }

  static Input broadcast(int stageId) {
    return new Input(stageId, Edge.BROADCAST);
  }

  /** Returns a scan and a chain of shuffles, in which every stage has {@code taskCount} tasks. */
  static JobShape createChain(int stageCount, int taskCount, long taskMillis) {
    JobShape shape = new JobShape();
    shape.addStage(taskCount, taskMillis, 100_000_000);
    for (int stageId = 1; stageId < stageCount; stageId++) {
      shape.addStage(taskCount, taskMillis, 100_000_000, shuffle(stageId - 1));
    }
    return shape;
  }

  /** Returns a DAG like the nightly job's: wide stages, a serial run of small ones, wide ones. */
  static JobShape createNightly(int taskCount) {
    JobShape shape = new JobShape();
    int scans = shape.addStage(taskCount, 2_000, 150_000_000);
    int shipments = shape.addStage(Math.max(1, taskCount / 8), 1_000, 60_000_000);
    int unique = shape.addStage(taskCount, 2_500, 60_000_000, shuffle(scans));
    shape.sinkStageIds.add(unique);
    int ordered = shape.addStage(taskCount, 1_500, 50_000_000, shuffle(unique));
    int bias = shape.addStage(4, 200, 100_000, shuffle(ordered));
    int calibrated =
        shape.addStage(taskCount, 1_000, 50_000_000, forward(ordered), broadcast(bias));
    int legs = shape.addStage(taskCount, 1_500, 40_000_000, shuffle(calibrated));
    int rated = shape.addStage(taskCount, 1_200, 8_000_000, shuffle(legs), shuffle(shipments));
    int revenue = shape.addStage(taskCount, 600, 2_000_000, forward(rated), shuffle(legs));
    int smallCount = Math.max(1, taskCount / 20);
    int shares = shape.addStage(smallCount, 300, 1_000_000, shuffle(revenue));
    int overhead = shares;
    for (int round = 0; round < 14; round++) {
      overhead = shape.addStage(smallCount, 100, 10_000, forward(shares), shuffle(overhead));
    }
    int lines = shape.addStage(taskCount, 500, 8_000_000, shuffle(rated), broadcast(overhead));
    shape.sinkStageIds.add(lines);
    shape.addStage(smallCount, 300, 0, shuffle(lines));
    return shape;
  }

  /**
   * Returns the stages of the nightly job that a loss at 75% affects, with the task times and sizes
   * of 6 billion scans on 600 one-core workers.
   */
  static JobShape createMeasuredNightly() {
    JobShape shape = new JobShape();
    int scans = shape.addStage(6_000, 3_000, 17_000_000);
    int shipments = shape.addStage(1_800, 300, 4_000_000);
    int unique = shape.addStage(2_000, 800, 40_000_000, shuffle(scans));
    shape.sinkStageIds.add(unique);
    int ordered = shape.addStage(2_000, 1_000, 46_000_000, shuffle(unique));
    int laneDays = shape.addStage(64, 400, 1_000_000, shuffle(ordered));
    int rated =
        shape.addStage(
            2_000, 1_200, 20_000_000, forward(ordered), broadcast(laneDays), shuffle(shipments));
    int discounts = shape.addStage(64, 200, 500_000, shuffle(rated));
    int priced = shape.addStage(2_000, 400, 7_000_000, forward(rated), broadcast(discounts));
    int overhead = priced;
    for (int round = 0; round < 15; round++) {
      overhead = shape.addStage(64, 200, 100_000, shuffle(overhead));
    }
    int lines = shape.addStage(2_000, 100, 4_000_000, forward(priced), broadcast(overhead));
    shape.addStage(2_000, 700, 0, shuffle(lines));
    return shape;
  }

  /** The shuffles into stages with an even id are of the kind {@code evenStageShuffle}. */
  static JobShape createRandom(SplittableRandom random, int maxTaskCount, Edge evenStageShuffle) {
    JobShape shape = new JobShape();
    int stageCount = random.nextInt(1, 9);
    for (int stageId = 0; stageId < stageCount; stageId++) {
      List<Input> inputs = new ArrayList<>();
      for (int count = stageId == 0 ? 0 : random.nextInt(3); count > 0; count--) {
        Edge shuffle = stageId % 2 == 0 ? evenStageShuffle : Edge.SHUFFLE;
        Edge edge = List.of(shuffle, Edge.FORWARD, Edge.BROADCAST).get(random.nextInt(3));
        inputs.add(new Input(random.nextInt(Math.max(0, stageId - 3), stageId), edge));
      }
      shape.stages.add(
          new StageShape(
              random.nextInt(1, maxTaskCount + 1),
              random.nextLong(10, 2_000),
              random.nextLong(1_000, 50_000_000),
              random.nextInt(6) == 0,
              inputs));
      if (random.nextInt(4) == 0) {
        shape.sinkStageIds.add(stageId);
      }
    }
    return shape;
  }

  /** Returns the highest id of a stage that reads {@code stageId}, or -1. */
  int findLastReader(int stageId) {
    for (int readerId = stages.size() - 1; readerId > stageId; readerId--) {
      if (stages.get(readerId).inputs().stream().anyMatch(input -> input.stageId() == stageId)) {
        return readerId;
      }
    }
    return -1;
  }

  Stage createStage(int stageId) {
    StageShape shape = stages.get(stageId);
    Fragment.Builder fragment = Fragment.newBuilder();
    for (Input input : shape.inputs()) {
      ExchangeReadNode.Builder read = fragment.addNodesBuilder().getExchangeReadBuilder();
      if (input.edge() == Edge.RANGES) {
        read.getSubPartitioningBuilder()
            .setPartitionCount(Math.ceilDiv(shape.taskCount(), rangesPerPartition))
            .setSubPartitionCount(rangesPerPartition)
            .addHashColumns(0);
      }
      read.setIsBroadcast(input.edge() == Edge.BROADCAST)
          .getExchangeBuilder()
          .setStageId(input.stageId())
          .setNodeIndex(stages.get(input.stageId()).inputs().size());
    }
    boolean hasReader = findLastReader(stageId) >= 0;
    if (hasReader) {
      fragment.addNodesBuilder().setExchangeWrite(createWrite(stageId));
    }
    if (!hasReader || sinkStageIds.contains(stageId)) {
      fragment.addNodesBuilder().getSinkBuilder().setSinkIndex(stageId);
    }
    return Stage.newBuilder()
        .setStageId(stageId)
        .setName("stage_" + stageId)
        .setFragment(fragment)
        .setEstimatedCost(shape.taskCount() * shape.taskMillis() / 1e3)
        .setIsNondeterministic(shape.isNondeterministic())
        .setFeedsRecursion(stageId < restartStageId)
        .addAllTasks(
            IntStream.range(0, shape.taskCount())
                .mapToObj(index -> createTask(shape, index))
                .toList())
        .build();
  }

  private ExchangeWriteNode.Builder createWrite(int stageId) {
    for (StageShape reader : stages) {
      if (reader.inputs().contains(ranges(stageId))) {
        return ExchangeWriteNode.newBuilder()
            .setPartitionCount(Math.ceilDiv(reader.taskCount(), rangesPerPartition))
            .addHashColumns(0);
      }
    }
    boolean isStored =
        stages.get(stageId).inputs().stream().anyMatch(input -> input.edge() == Edge.RANGES)
            && stages.get(findLastReader(stageId)).inputs().equals(List.of(forward(stageId)));
    return ExchangeWriteNode.newBuilder()
        .setPartitionCount(isStored || storedStageIds.contains(stageId) ? 1 : 2_000);
  }

  private Task createTask(StageShape shape, int taskIndex) {
    Task.Builder task = Task.newBuilder();
    for (int nodeIndex = 0; nodeIndex < shape.inputs().size(); nodeIndex++) {
      Input input = shape.inputs().get(nodeIndex);
      int mapCount = stages.get(input.stageId()).taskCount();
      boolean isForward = input.edge() == Edge.FORWARD;
      int width = input.edge() == Edge.SHUFFLE ? partitionsPerTask : 1;
      int partition = input.edge() == Edge.RANGES ? taskIndex : taskIndex * width % 2_000;
      if (input.edge() != Edge.BROADCAST) {
        task.addSlicesBuilder()
            .setNodeIndex(nodeIndex)
            .setPartitionStart(partition)
            .setPartitionEnd(partition + width)
            .setMapStart(isForward ? taskIndex % mapCount : 0)
            .setMapEnd(isForward ? taskIndex % mapCount + 1 : mapCount);
      }
    }
    return task.build();
  }
}
