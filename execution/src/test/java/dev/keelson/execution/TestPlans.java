package dev.keelson.execution;

import dev.keelson.columnar.DataType;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import java.nio.file.Path;
import java.util.List;

/** Builders of plan messages and task contexts. */
public final class TestPlans {
  public static final long UNLIMITED_BYTES = 1L << 40;

  private TestPlans() {}

  /** Returns a context whose operators spill beyond {@code spillLimitBytes}. */
  public static TaskContext createContext(long spillLimitBytes) {
    return TaskContext.createStandalone(spillLimitBytes, Path.of("target", "spill"));
  }

  public static PlanNode.Builder createNode(List<DataType> outputTypes, Integer... inputNodes) {
    return PlanNode.newBuilder()
        .addAllOutputTypes(TypeCodec.encodeTypes(outputTypes))
        .addAllInputNodes(List.of(inputNodes));
  }

  public static AggregateCall.Builder createAggregateCall(
      String name, DataType resultType, List<DataType> inputTypes, Integer... argumentColumns) {
    AggregateCall.Builder call =
        AggregateCall.newBuilder()
            .setFunctionName(name)
            .setResultType(TypeCodec.encodeType(resultType));
    for (int column : argumentColumns) {
      call.addArgumentColumns(column)
          .addArgumentTypes(TypeCodec.encodeType(inputTypes.get(column)));
    }
    return call;
  }

  /** Returns the condition that one BIGINT column is less than another. */
  public static Expression createLessThan(int leftColumn, int rightColumn) {
    Call.Builder call = Call.newBuilder().setFunctionName("less");
    for (int column : List.of(leftColumn, rightColumn)) {
      call.addArguments(
          Expression.newBuilder()
              .setType(TypeCodec.encodeType(DataType.BIGINT))
              .setColumnIndex(column));
    }
    return Expression.newBuilder()
        .setType(TypeCodec.encodeType(DataType.BOOLEAN))
        .setCall(call)
        .build();
  }
}
