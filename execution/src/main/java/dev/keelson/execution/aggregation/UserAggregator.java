package dev.keelson.execution.aggregation;

import dev.keelson.api.function.AggregateFunction;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Calls a user's {@link AggregateFunction}, of which one instance exists at a time. */
public final class UserAggregator implements RowAggregator {
  private final AggregateCall call;
  private final List<DataType> argumentTypes;
  private final DataType resultType;
  private final Constructor<? extends AggregateFunction> constructor;
  private @Nullable AggregateFunction function;

  public UserAggregator(AggregateCall call, ClassLoader loader) {
    this.call = call;
    this.argumentTypes = TypeCodec.decodeTypes(call.getArgumentTypesList());
    this.resultType = TypeCodec.decodeType(call.getResultType());
    try {
      this.constructor =
          loader
              .loadClass(call.getClassName())
              .asSubclass(AggregateFunction.class)
              .getConstructor();
    } catch (ReflectiveOperationException | ClassCastException | LinkageError e) {
      throw createFailure(e);
    }
  }

  @Override
  public void addRow(RowBatch arguments, int rowIndex) {
    List<@Nullable Object> values = new ArrayList<>();
    for (int index = 0; index < argumentTypes.size(); index++) {
      values.add(
          ColumnValues.getObject(argumentTypes.get(index), arguments.getColumn(index), rowIndex));
    }
    try {
      if (function == null) {
        function = constructor.newInstance();
      }
      function.addRow(values);
    } catch (Exception | LinkageError | AssertionError | StackOverflowError e) {
      throw createFailure(e);
    }
  }

  @Override
  public void finishGroup(ColumnBuilder results) {
    appendResult(results);
    discardRows();
  }

  /** Appends the result of the rows so far, which is NULL if there are none. */
  public void appendResult(ColumnBuilder results) {
    try {
      ColumnValues.appendObject(
          results, resultType, function == null ? null : function.getResult());
    } catch (Exception | LinkageError | AssertionError | StackOverflowError e) {
      throw createFailure(e);
    }
  }

  public void discardRows() {
    function = null;
  }

  @Override
  public long getRetainedBytes() {
    try {
      return function == null ? 0 : Math.max(0, function.getRetainedBytes());
    } catch (Exception | LinkageError | AssertionError | StackOverflowError e) {
      throw createFailure(e);
    }
  }

  private KeelsonException createFailure(Throwable failure) {
    Throwable cause = failure instanceof InvocationTargetException ? failure.getCause() : failure;
    return new KeelsonException(
        ErrorCode.FUNCTION_FAILED,
        "The aggregate function %s (%s) failed: %s"
            .formatted(call.getFunctionName(), call.getClassName(), cause),
        cause);
  }
}
