package dev.keelson.execution.aggregation;

import com.sun.management.ThreadMXBean;
import dev.keelson.api.function.AggregateFunction;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ContextLoaderScope;
import dev.keelson.execution.expression.function.JavaType;
import dev.keelson.execution.expression.function.UserFunction;
import dev.keelson.execution.memory.PieceSizer;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Calls a user's {@link AggregateFunction}, of which one instance exists at a time. */
public final class UserAggregator implements RowAggregator {
  private static final long RESERVATION_STEP_BYTES = 1 << 20;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final AggregateCall call;
  private final List<DataType> argumentTypes;
  private final DataType resultType;
  private final JavaType javaResultType;
  private final Constructor<? extends AggregateFunction> constructor;
  private @Nullable AggregateFunction function;

  /** The faster the state grows, the fewer rows lie between two measurements of its size. */
  private final PieceSizer pieceSizer = new PieceSizer();

  private int unmeasuredRowCount;
  private long measuredBytes;
  // The state cannot grow by more than the thread allocates, so this also detects sudden growth.
  private long allocatedBytesAtMeasurement;
  private boolean needsReservation;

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
      this.javaResultType = UserFunction.getAggregateResultType(constructor.getDeclaringClass());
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
    try (var _ = new ContextLoaderScope(constructor.getDeclaringClass())) {
      if (function == null) {
        function = constructor.newInstance();
      }
      function.addRow(values);
    } catch (Exception | LinkageError | AssertionError | StackOverflowError e) {
      throw createFailure(e);
    }
    needsReservation = false;
    long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
    if (++unmeasuredRowCount >= pieceSizer.getRowCount()
        || allocatedBytes - allocatedBytesAtMeasurement >= RESERVATION_STEP_BYTES) {
      allocatedBytesAtMeasurement = allocatedBytes;
      long byteCount = getRetainedBytes();
      pieceSizer.recordPiece(unmeasuredRowCount, Math.max(0, byteCount - measuredBytes));
      needsReservation =
          byteCount / RESERVATION_STEP_BYTES > measuredBytes / RESERVATION_STEP_BYTES;
      measuredBytes = byteCount;
      unmeasuredRowCount = 0;
    }
  }

  @Override
  public boolean needsReservation() {
    return needsReservation;
  }

  @Override
  public void finishGroup(ColumnBuilder results) {
    appendResult(results);
    discardRows();
  }

  /** Appends the result of the rows so far, which is NULL if there are none. */
  public void appendResult(ColumnBuilder results) {
    try (var _ = new ContextLoaderScope(constructor.getDeclaringClass())) {
      ColumnValues.appendObject(
          results,
          resultType,
          function == null ? null : javaResultType.convertRows(function.getResult(), false));
    } catch (Exception | LinkageError | AssertionError | StackOverflowError e) {
      throw createFailure(e);
    }
  }

  public void discardRows() {
    function = null;
    measuredBytes = 0;
  }

  @Override
  public long getRetainedBytes() {
    try (var _ = new ContextLoaderScope(constructor.getDeclaringClass())) {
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
