package dev.keelson.execution.aggregation;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The SINGLE, INTERMEDIATE and FINAL steps of an aggregation. Most calls accumulate the input as it
 * arrives; the others accumulate the output of a {@link CallStage} once the input has ended.
 */
public final class AggregateOperator implements Operator {
  private record DirectCall(int callIndex, CallArguments arguments) {}

  private record StagedCalls(
      CallStage stage, Supplier<CallStage> factory, List<Integer> callIndexes) {
    StagedCalls restartStage() {
      if (stage.tryRestart()) {
        return this;
      }
      stage.close();
      return new StagedCalls(factory.get(), factory, callIndexes);
    }
  }

  private final boolean mergesStates;
  private final boolean emitsResults;
  private final int[] keyColumns;
  private final int[] stateColumns;
  private final List<DirectCall> directCalls = new ArrayList<>();

  /** DISTINCT calls that differ only in their function share a stage. */
  private final Map<AggregateCall, StagedCalls> stages = new LinkedHashMap<>();

  private final SpillingAggregation aggregation;
  private final BatchConsumer output;

  /** Creates the operator for the step of {@code node}. */
  public static Operator create(
      AggregateNode node,
      List<DataType> inputTypes,
      OperatorContext context,
      BatchConsumer output) {
    if (node.getStep() == AggregateNode.Step.PARTIAL
        || node.getStep() == AggregateNode.Step.PARTIAL_MERGE) {
      return new PartialAggregateOperator(node, inputTypes, context, output);
    }
    return PartitionedAggregateOperator.isSupported(node, inputTypes)
        ? new PartitionedAggregateOperator(node, inputTypes, context, output)
        : new AggregateOperator(node, inputTypes, 0, context, output);
  }

  AggregateOperator(
      AggregateNode node,
      List<DataType> inputTypes,
      int expectedGroupCount,
      OperatorContext context,
      BatchConsumer output) {
    this.mergesStates = node.getStep() != AggregateNode.Step.SINGLE;
    this.emitsResults = node.getStep() != AggregateNode.Step.INTERMEDIATE;
    this.keyColumns = ColumnIndexes.toArray(node.getKeyColumnsList());
    this.output = output;
    List<Integer> keyAndStateColumns = new ArrayList<>(node.getKeyColumnsList());
    List<AggregateCall> accumulatedCalls = new ArrayList<>();
    for (AggregateCall call : node.getCallsList()) {
      keyAndStateColumns.addAll(call.getArgumentColumnsList());
      accumulatedCalls.add(planCall(call, accumulatedCalls.size(), inputTypes, context));
    }
    this.stateColumns = ColumnIndexes.toArray(keyAndStateColumns);
    this.aggregation =
        new SpillingAggregation(
            ColumnIndexes.selectTypes(inputTypes, keyColumns),
            accumulatedCalls,
            context,
            table -> stages.values().forEach(calls -> calls.stage().detachTable(table)));
    aggregation.expectGroups(expectedGroupCount);
    if (keyColumns.length == 0) {
      aggregation.prepareTable().selectGroups(new RowBatch(1));
    }
  }

  /** Registers the source of a call's arguments, and returns the call that accumulates them. */
  private AggregateCall planCall(
      AggregateCall call, int callIndex, List<DataType> inputTypes, OperatorContext context) {
    if (AggregateFunctions.needsAllRows(call)) {
      registerStage(call, callIndex, () -> new OrderedStage(keyColumns, call, inputTypes, context));
      return OrderedStage.createResultCall(call);
    }
    if (call.getIsDistinct()) {
      registerStage(
          call.toBuilder().clearFunctionName().clearResultType().build(),
          callIndex,
          () -> new DistinctStage(keyColumns, call, inputTypes, context));
    } else {
      directCalls.add(new DirectCall(callIndex, new CallArguments(call)));
    }
    return call;
  }

  private void registerStage(AggregateCall stageKey, int callIndex, Supplier<CallStage> factory) {
    stages
        .computeIfAbsent(stageKey, _ -> new StagedCalls(factory.get(), factory, new ArrayList<>()))
        .callIndexes()
        .add(callIndex);
  }

  @Override
  public boolean retainsInput(int inputIndex) {
    return stages.values().stream().anyMatch(calls -> calls.stage() instanceof OrderedStage);
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    if (mergesStates) {
      aggregation.prepareTable().addStates(batch.selectColumns(stateColumns));
      return;
    }
    AggregationTable table = aggregation.prepareTable();
    table.selectGroups(batch.selectColumns(keyColumns));
    for (DirectCall call : directCalls) {
      table.addSelectedArguments(call.callIndex(), call.arguments().selectArguments(batch));
    }
    for (StagedCalls calls : stages.values()) {
      calls.stage().addBatch(batch, table);
    }
  }

  int getGroupCount() {
    return aggregation.getGroupCount();
  }

  /** Emits the groups. Rows of other groups may follow, and then another call. */
  @Override
  public void finishInput(int inputIndex) {
    for (StagedCalls calls : stages.values()) {
      calls.stage().finishTable(aggregation.prepareTable(), calls.callIndexes());
    }
    stages.replaceAll(
        (_, calls) -> {
          calls.stage().emitArguments(rows -> addStagedArguments(rows, calls.callIndexes()));
          return calls.restartStage();
        });
    aggregation.emitGroups(emitsResults, output);
  }

  private void addStagedArguments(RowBatch rows, List<Integer> callIndexes) {
    AggregationTable table = aggregation.prepareTable();
    int[] groupIndexes = table.selectGroups(StateColumns.sliceColumns(rows, 0, keyColumns.length));
    RowBatch arguments =
        StateColumns.sliceColumns(
            rows, keyColumns.length, rows.getColumnCount() - keyColumns.length);
    for (int callIndex : callIndexes) {
      table.addArguments(callIndex, groupIndexes, arguments);
    }
  }

  @Override
  public void close() {
    aggregation.close();
    stages.values().forEach(calls -> calls.stage().close());
  }
}
