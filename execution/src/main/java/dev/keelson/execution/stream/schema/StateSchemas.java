package dev.keelson.execution.stream.schema;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.control.OperatorSnapshot;
import dev.keelson.protocol.control.StateSchema;
import dev.keelson.protocol.plan.AggregateCall;
import java.util.List;

/** Creates the {@link StateSchema} of a store, and compares it with that in a checkpoint. */
public final class StateSchemas {
  private StateSchemas() {}

  /** The argument columns of each of {@code mergeCalls} are its state columns in a stored row. */
  public static StateSchema createSchema(
      String storeName,
      List<DataType> keyTypes,
      List<DataType> rowTypes,
      List<AggregateCall> mergeCalls) {
    StateSchema.Builder schema =
        StateSchema.newBuilder()
            .setStoreName(storeName)
            .addAllKeyTypes(TypeCodec.encodeTypes(keyTypes))
            .addAllRowTypes(TypeCodec.encodeTypes(rowTypes));
    for (AggregateCall call : mergeCalls) {
      schema
          .addAggregatesBuilder()
          .setFunctionName(call.getFunctionName())
          .setClassName(call.getClassName())
          .addAllArgumentTypes(call.getArgumentTypesList())
          .addAllStateColumns(call.getArgumentColumnsList());
    }
    return schema.build();
  }

  /** Throws if {@code store} records another schema than {@code expected}. */
  public static void verifySchema(OperatorSnapshot store, StateSchema expected) {
    if (store.hasSchema() && !store.getSchema().equals(expected)) {
      throw new KeelsonException(
          ErrorCode.INCOMPATIBLE_STATE,
          "Store %s of the checkpoint has %s; the plan expects %s"
              .formatted(
                  store.getOperatorId(), formatSchema(store.getSchema()), formatSchema(expected)));
    }
  }

  /**
   * Throws if an operator would ignore one of its {@code restoredStores}, or would continue them
   * beside an empty store.
   */
  public static void verifyStoreNames(
      List<OperatorSnapshot> restoredStores, List<String> openedNames) {
    List<String> restoredNames =
        restoredStores.stream().map(StoreNames::getStoreName).distinct().toList();
    // A checkpoint without schemas may be older than a store that is correct when it starts empty.
    boolean listsAllStores = restoredStores.stream().anyMatch(OperatorSnapshot::hasSchema);
    if (!openedNames.containsAll(restoredNames)
        || (listsAllStores && !restoredNames.containsAll(openedNames))) {
      throw new KeelsonException(
          ErrorCode.INCOMPATIBLE_STATE,
          "Operator %s has the stores %s in the checkpoint; the plan expects %s"
              .formatted(
                  StoreNames.getOperatorId(restoredStores.getFirst()), restoredNames, openedNames));
    }
  }

  private static String formatSchema(StateSchema schema) {
    return "the key types %s, the row types %s and the aggregate states %s"
        .formatted(
            TypeCodec.decodeTypes(schema.getKeyTypesList()),
            TypeCodec.decodeTypes(schema.getRowTypesList()),
            schema.getAggregatesList().stream()
                .map(
                    call ->
                        "%s of %s in columns %s"
                            .formatted(
                                call.getFunctionName(),
                                TypeCodec.decodeTypes(call.getArgumentTypesList()),
                                call.getStateColumnsList()))
                .toList());
  }
}
