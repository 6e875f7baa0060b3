package dev.keelson.execution.expression.function.kernel;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The compiled form of a string argument, such as a pattern, which is recompiled only when it
 * differs from that of the previous row.
 */
public final class ArgumentCache<T> {
  private final int argumentIndex;
  private final Function<String, T> compiler;
  private final boolean isConstant;
  private byte[] lastText = {};
  private @Nullable T lastValue;

  /** Compiles a constant argument at once, so that an invalid one is refused at submission. */
  public ArgumentCache(CallSignature call, int argumentIndex, Function<String, T> compiler) {
    this.argumentIndex = argumentIndex;
    this.compiler = compiler;
    this.isConstant = call.findConstant(argumentIndex) instanceof BytesColumn;
    if (isConstant) {
      lastValue = compiler.apply(call.getConstantString(argumentIndex));
    }
  }

  public T getValue(Column[] arguments, int rowIndex) {
    if (isConstant && lastValue != null) {
      return lastValue;
    }
    BytesColumn column = (BytesColumn) arguments[argumentIndex];
    if (lastValue == null
        || !Arrays.equals(
            lastText,
            0,
            lastText.length,
            column.getData(),
            column.getStart(rowIndex),
            column.getEnd(rowIndex))) {
      lastValue = compiler.apply(column.getString(rowIndex));
      lastText = column.getBytes(rowIndex);
    }
    return lastValue;
  }
}
