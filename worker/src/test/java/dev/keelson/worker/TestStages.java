package dev.keelson.worker;

import dev.keelson.columnar.DataType;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.control.InputStage;
import dev.keelson.protocol.control.StageDefinition;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.ExchangeReadNode;
import dev.keelson.protocol.plan.ExchangeSlice;
import dev.keelson.protocol.plan.ExchangeWriteNode;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ResultNode;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.protocol.plan.ScanSplit;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.protocol.plan.Task;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.TableSource;
import dev.keelson.storage.ObjectStores;
import java.util.List;
import java.util.Map;

/** A job of two stages: map m emits its own range of integers, and the reducers return them. */
record TestStages(int mapCount, int rowsPerMap, int partitionCount, boolean isBroadcast) {
  static final String JOB_ID = "job";
  static final StageKey MAP_STAGE = StageKey.newBuilder().setJobId(JOB_ID).build();
  static final StageKey REDUCE_STAGE = MAP_STAGE.toBuilder().setStageId(1).build();

  StageDefinition createMapStage() {
    ScanNode scan = ScanNode.newBuilder().setTable(createTable(0, mapCount)).addColumns(0).build();
    ExchangeWriteNode write =
        ExchangeWriteNode.newBuilder().setPartitionCount(partitionCount).addHashColumns(0).build();
    return StageDefinition.newBuilder()
        .setStage(MAP_STAGE)
        .setTaskCount(mapCount)
        .setFragment(
            Fragment.newBuilder()
                .addNodes(createLeaf().setScan(scan))
                .addNodes(PlanNode.newBuilder().addInputNodes(0).setExchangeWrite(write)))
        .build();
  }

  StageDefinition createReduceStage() {
    ExchangeReadNode read =
        ExchangeReadNode.newBuilder()
            .setExchange(ExchangeId.newBuilder().setNodeIndex(1))
            .setIsBroadcast(isBroadcast)
            .setBroadcastByteCount(Long.BYTES * getRowCount())
            .build();
    return StageDefinition.newBuilder()
        .setStage(REDUCE_STAGE)
        .setTaskCount(100)
        .addInputStages(InputStage.newBuilder().setStage(MAP_STAGE).setTaskCount(mapCount))
        .setFragment(
            Fragment.newBuilder()
                .addNodes(createLeaf().setExchangeRead(read))
                .addNodes(
                    PlanNode.newBuilder()
                        .addInputNodes(0)
                        .setResult(ResultNode.getDefaultInstance())))
        .build();
  }

  Task createMapTask(int mapIndex) {
    try (ObjectStores stores = new ObjectStores(Map.of())) {
      TableSource.Bounded source =
          (TableSource.Bounded)
              new ConnectorRegistry(new ConnectorContext(stores, "", Map.of()))
                  .createSource(createTable(mapIndex, mapIndex + 1));
      Task.Builder task = Task.newBuilder();
      source
          .listSplits(new int[] {0}, List.of())
          .forEach(split -> task.addSplits(ScanSplit.newBuilder().setSplit(split.descriptor())));
      return task.build();
    }
  }

  /** Returns a task that reads the partitions {@code [start, end)} of all maps. */
  Task createReduceTask(int start, int end) {
    ExchangeSlice slice =
        ExchangeSlice.newBuilder()
            .setPartitionStart(start)
            .setPartitionEnd(end)
            .setMapEnd(mapCount)
            .build();
    return isBroadcast ? Task.getDefaultInstance() : Task.newBuilder().addSlices(slice).build();
  }

  long getRowCount() {
    return (long) mapCount * rowsPerMap;
  }

  private TableDefinition createTable(long firstMap, long endMap) {
    return TableDefinition.newBuilder()
        .setName("numbers")
        .putOptions("connector", "range")
        .putOptions("start", Long.toString(firstMap * rowsPerMap))
        .putOptions("end", Long.toString(endMap * rowsPerMap))
        .build();
  }

  private static PlanNode.Builder createLeaf() {
    return PlanNode.newBuilder().addOutputTypes(TypeCodec.encodeType(DataType.BIGINT));
  }
}
